package node

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway/join"
)

func TestStoredSessionClockCountsOnlyTimeThatHasPassed(t *testing.T) {
	stored := storedSessionClock{Reading: 1000 * time.Hour, Uptime: time.Hour}
	for name, test := range map[string]struct{ uptime, expected time.Duration }{
		"a restart":       {time.Hour + time.Second, time.Second},
		"a reboot":        {20 * time.Second, 20 * time.Second},
		"another machine": {500 * time.Hour, maxCountedDowntime},
	} {
		if downtime := stored.getReading(test.uptime) - stored.Reading; downtime != test.expected {
			t.Errorf("%s: counted %v, expected %v", name, downtime, test.expected)
		}
	}
}

func TestSessionClockSurvivesARebootWithoutTheDirectory(t *testing.T) {
	stateDirectory := t.TempDir()
	runGateway := func(clock *join.SessionClock) time.Duration {
		p := &process{self: &config.Node{Name: "gateway-1"}, logger: slog.New(slog.DiscardHandler), tasks: new(errgroup.Group)}
		p.settings.Store(&settings{cluster: &config.Cluster{DataDirectory: stateDirectory}})
		ctx, cancel := context.WithCancel(t.Context())
		p.startSessionClockFile(ctx, clock)
		for len(newCoreFile[storedSessionClock](filepath.Join(stateDirectory, "gateway-1.session-clock"), p.logger).loadEntries()) == 0 {
			time.Sleep(time.Millisecond)
		}
		cancel()
		if err := p.tasks.Wait(); err != nil {
			t.Fatal(err)
		}
		return clock.Merge(0)
	}
	before := runGateway(join.NewSessionClock(time.Now().Add(10 * time.Minute)))
	if after := runGateway(join.NewSessionClock(time.Now())); after < before {
		t.Errorf("the session clock went back by %v", before-after)
	}
}

// A bound on the recovery of real processes would depend on the machine's load.
func TestSessionClockIsSentFourTimesASecond(t *testing.T) {
	if sessionClockInterval > time.Second/4 {
		t.Errorf("sessionClockInterval = %v, expected at most 250 ms, because it bounds the race of K261", sessionClockInterval)
	}
}
