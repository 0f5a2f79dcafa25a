package node

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/gateway/join"
)

const (
	sessionClockSaveInterval = time.Second
	// maxCountedDowntime bounds the clock's step after the file has moved to a machine with a longer uptime.
	maxCountedDowntime = time.Minute
)

// storedSessionClock states that the session clock read Reading at the machine's Uptime.
type storedSessionClock struct {
	Reading time.Duration `cbor:"1,keyasint"`
	Uptime  time.Duration `cbor:"2,keyasint"`
}

// getReading returns a reading that the clock would have reached at uptime, with or without a reboot in between.
func (s storedSessionClock) getReading(uptime time.Duration) time.Duration {
	downtime := uptime
	if uptime >= s.Uptime {
		downtime -= s.Uptime
	}
	return s.Reading + min(downtime, maxCountedDowntime)
}

// startSessionClockFile continues clock from the gateway's disk, and saves it there. That covers the sessions of all gateways that the
// directory has missed, whatever any wall clock does.
func (p *process) startSessionClockFile(ctx context.Context, clock *join.SessionClock) {
	file := startCoreFile[storedSessionClock](ctx, p, "session-clock")
	for _, stored := range file.loadEntries() {
		clock.Merge(stored.getReading(readUptime()))
	}
	p.startTask(ctx, func(ctx context.Context) error {
		return repeatUntilDone(ctx, func() time.Duration {
			file.saveEntries([]storedSessionClock{{Reading: clock.Merge(0), Uptime: readUptime()}})
			return sessionClockSaveInterval
		})
	})
}
