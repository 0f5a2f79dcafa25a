//go:build !portableudp

package udp

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestPollerThatStopsParkingLeavesAThreadForTheRuntimesTimers(t *testing.T) {
	const timerCount, timerDelay, timeout = 16, 30 * time.Millisecond, 3 * time.Second
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	poller, err := NewPoller(Options{WakeInterval: time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	p := poller.(*epollPoller)
	// The event that ends the parking must not come from a goroutine, whose thread would then watch the timers.
	timerFD, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(timerFD)
	if err := unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, timerFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}); err != nil {
		t.Fatal(err)
	}
	// Without a successor, about one round in six fails.
	for round := range 30 {
		var firedCount atomic.Int32
		start := time.Now()
		for range timerCount {
			go func() {
				for time.Since(start) < time.Millisecond { // The work spreads the timers over the processors.
				}
				time.Sleep(timerDelay)
				firedCount.Add(1)
			}()
		}
		if err := unix.TimerfdSettime(timerFD, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timerDelay / 2))}, nil); err != nil {
			t.Fatal(err)
		}
		for p.receivedAt = Now().Add(-2 * parkDelay); firedCount.Load() < timerCount && time.Since(start) < timeout; {
			if err := p.Poll(Now().Add(timerDelay), nil); err != nil {
				t.Fatal(err)
			}
			p.receivedAt, p.activeAt = Now(), Now()
		}
		if count := firedCount.Load(); count < timerCount {
			t.Fatalf("round %d: %d of %d timers of %v fired within %v", round, count, timerCount, timerDelay, timeout)
		}
	}
}
