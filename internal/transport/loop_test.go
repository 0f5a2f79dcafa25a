package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

type timerFunc func(now timeline.Instant) timeline.Instant

func (f timerFunc) Advance(now timeline.Instant) timeline.Instant { return f(now) }

func TestTimerHeapAgreesWithLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var heap timerHeap
	endpoints, deadlines := make([]Endpoint, 50), make([]timeline.Instant, 50)
	for index := range endpoints {
		endpoints[index].timerIndex, deadlines[index] = noTimerIndex, timeline.Never
	}
	for step := range 50_000 {
		index := random.IntN(len(endpoints))
		deadlines[index] = timeline.Instant(random.IntN(200))
		if random.IntN(3) == 0 {
			deadlines[index] = timeline.Never
		}
		heap.setDeadline(&endpoints[index], deadlines[index])
		if actual, expected := heap.getFirstDeadline(), slices.Min(deadlines); actual != expected {
			t.Fatalf("step %d: first deadline is %d, expected %d", step, actual, expected)
		}
	}
}

func TestTimersNeverRunEarly(t *testing.T) {
	const machineCount, tickCount = 1000, 5
	client := startClient(t)
	var finishedCount atomic.Int64
	for index := range machineCount {
		deadline, remaining := timeline.Instant(0), tickCount
		client.NewEndpoint(DialConfig{}).Attach(timerFunc(func(now timeline.Instant) timeline.Instant {
			if now < deadline {
				t.Errorf("machine %d advanced at %d, before its deadline %d", index, now, deadline)
			}
			if remaining == 0 {
				finishedCount.Add(1)
				return timeline.Never
			}
			remaining--
			deadline = now.Add(time.Duration(1+index) * 10 * time.Microsecond)
			return deadline
		}))
	}
	waitUntil(t, "all timers have finished", func() bool { return finishedCount.Load() == machineCount })
	var sampleCount uint64
	for _, count := range client.GetStats().LagCounts {
		sampleCount += count
	}
	if sampleCount != machineCount*tickCount {
		t.Errorf("the lag histogram has %d samples, expected %d", sampleCount, machineCount*tickCount)
	}
}

func TestBlockedLoopReportsLag(t *testing.T) {
	const blockDuration = 20 * time.Millisecond
	client := startClient(t)
	// A machine that is always due must not starve posts or sockets either.
	e := client.NewEndpoint(DialConfig{})
	e.Attach(timerFunc(func(now timeline.Instant) timeline.Instant { return now }))
	client.connectTo(t, startServer(t, ServerConfig{}))
	callOnLoop(t, e, func() { time.Sleep(blockDuration) })
	waitUntil(t, "the lag is reported", func() bool { return client.TakeMaxLag() >= blockDuration })
	var largestBound time.Duration
	for index, count := range client.GetStats().LagCounts {
		if count > 0 {
			largestBound = GetLagBound(index)
		}
	}
	if largestBound < blockDuration {
		t.Errorf("the largest lag bucket is %v, expected at least %v", largestBound, blockDuration)
	}
}

func TestPostIsBoundedOrderedAndFollowedByAdvance(t *testing.T) {
	client := newTestClient(t, newPoller(t, udp.Options{}))
	e := client.NewEndpoint(DialConfig{})
	runCount := 0
	var countAtAdvance atomic.Int64
	e.Attach(timerFunc(func(timeline.Instant) timeline.Instant {
		countAtAdvance.Store(int64(runCount))
		return timeline.Never
	}))
	for index := range maxQueuedPostCount + 1 {
		isQueued := e.Post(func(timeline.Instant) {
			if runCount == index {
				runCount++
			}
		})
		if isQueued != (index < maxQueuedPostCount) {
			t.Fatalf("Post %d returned %t", index, isQueued)
		}
	}
	if count := client.GetStats().Drops[DropInboxFull]; count != 1 {
		t.Errorf("DropInboxFull is %d, expected 1", count)
	}
	runInBackground(t, client.Run)
	waitUntil(t, "Advance has followed the posts", func() bool { return countAtAdvance.Load() == maxQueuedPostCount })
	e.Post(func(timeline.Instant) { runCount++ })
	waitUntil(t, "Advance has followed a later post", func() bool { return countAtAdvance.Load() == maxQueuedPostCount+1 })
}

func TestStoppedLoopClosesConnectionsAndRefusesTasks(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, newPoller(t, udp.Options{}))
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- client.Run(ctx) }()
	dialed, _ := client.connectTo(t, server)
	cancel()
	requireNoError(t, <-result)
	server.events.expectEvent(t, eventClose)
	if err := dialed.endpoint.Call(t.Context(), func(timeline.Instant) {}); !errors.Is(err, ErrStopped) ||
		client.Post(func(timeline.Instant) {}) {
		t.Errorf("Call returned %v, expected ErrStopped and a refused Post", err)
	}
}
