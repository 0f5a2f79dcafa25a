package participant

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/participant/playout"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const unqueuedTransit, queuedTransit = 90 * time.Millisecond, 400 * time.Millisecond

// limitDriver feeds a videoLimit with periods that lose a third of their packets.
type limitDriver struct {
	videoLimit
	now    timeline.Instant
	sample receptionSample
}

func (d *limitDriver) runPeriods(periodCount int, missedCount uint32, transit time.Duration) {
	for range periodCount {
		s := &d.sample
		s.packetCount, s.lostCount, s.missedCount, s.transit = s.packetCount+30, s.lostCount+10, s.missedCount+missedCount, transit
		d.now = d.now.Add(starvationPeriod)
		d.finishPeriod(d.now, *s, 1)
	}
}

// waitForVideo returns the time until the lowest layer returns, on a link that loses no audio.
func (d *limitDriver) waitForVideo(transit time.Duration) time.Duration {
	start := d.now
	for d.removedCount == wire.LayerCount && d.now.Sub(start) < time.Hour {
		d.runPeriods(1, 0, transit)
	}
	return d.now.Sub(start)
}

func TestVideoReturnsSoonAfterStarvationOfAnyDuration(t *testing.T) {
	// A muted teacher sends no frame, which gives the transit time playout.MaxDelay.
	for _, transit := range []time.Duration{unqueuedTransit, playout.MaxDelay} {
		var d limitDriver
		for _, periodCount := range []int{starvedPeriodLimit, 20, 600} {
			if d.runPeriods(periodCount, 25, queuedTransit); d.removedCount != wire.LayerCount {
				t.Fatalf("video continues after %d starved periods", periodCount)
			}
			if wait := d.waitForVideo(transit); wait > 2*time.Second {
				t.Errorf("video returned %v after %d starved periods, expected at most 2s", wait, periodCount)
			}
			if d.runPeriods(12, 0, transit); d.removedCount != 0 {
				t.Errorf("6s later, removedCount = %d, expected 0", d.removedCount)
			}
			if d.runPeriods(48, 0, transit); d.removedCount != 0 || d.backoff != 0 {
				t.Errorf("30s later, removedCount = %d and backoff = %v, expected 0", d.removedCount, d.backoff)
			}
		}
	}
}

func TestVideoThatBuildsAQueueStopsBeforeAudioIsLostAndBacksOff(t *testing.T) {
	var d limitDriver
	d.runPeriods(starvedPeriodLimit, 25, queuedTransit)
	for _, minWait := range []time.Duration{minVideoBackoff, 4 * time.Second, maxVideoBackoff, maxVideoBackoff} {
		if wait := d.waitForVideo(unqueuedTransit); wait < minWait || wait > 3*minWait {
			t.Errorf("video returned after %v, expected %v to %v", wait, minWait, 3*minWait)
		}
		d.runPeriods(1, 0, queuedTransit)
	}
}

func TestLossWithoutAQueueStopsNoVideo(t *testing.T) {
	var d limitDriver
	if d.runPeriods(20, 25, unqueuedTransit); d.removedCount != 0 {
		t.Errorf("removedCount = %d, expected 0", d.removedCount)
	}
}

func TestVideoReturnsOnALossyLinkUnlessItHadFilledAQueue(t *testing.T) {
	const transit = 300 * time.Millisecond
	for drainedDelay, expectsVideo := range map[time.Duration]bool{0: true, 2 * minQueueDelay: false} {
		var d limitDriver
		if d.runPeriods(starvedPeriodLimit, 25, transit); d.removedCount == 0 {
			t.Fatalf("video continues after %d starved periods", starvedPeriodLimit)
		}
		d.runPeriods(4, 0, transit-drainedDelay)
		if hasVideo := d.removedCount == 0; hasVideo != expectsVideo {
			t.Errorf("transit time fell by %v: hasVideo = %t, expected %t", drainedDelay, hasVideo, expectsVideo)
		}
	}
}

func TestFirstLossBehindAStandingQueueStopsVideo(t *testing.T) {
	var d limitDriver
	d.runPeriods(4, 0, unqueuedTransit)
	if d.runPeriods(queuedPeriodLimit, 0, queuedTransit); d.removedCount != 0 {
		t.Fatalf("removedCount = %d without lost audio, expected 0", d.removedCount)
	}
	// The next period loses no packet.
	d.sample.lostCount -= 10
	if d.runPeriods(1, 1, queuedTransit); d.removedCount != wire.LayerCount {
		t.Errorf("removedCount = %d, expected %d", d.removedCount, wire.LayerCount)
	}
}

func TestLongRouteOfAJoinerIsNoQueue(t *testing.T) {
	const transit = 200 * time.Millisecond
	var d limitDriver
	d.runPeriods(2*queuedPeriodLimit, 0, transit)
	if d.runPeriods(1, 1, transit); d.removedCount != 0 {
		t.Errorf("removedCount = %d after one missed frame, expected 0", d.removedCount)
	}
}

func TestOnlyAQueueOfOthersTrafficLengthensTheBackoff(t *testing.T) {
	const bottleneck, periodSize = 500 * congestion.Kbps, 30_000
	for name, test := range map[string]struct {
		sample       receptionSample
		expectsVideo bool
	}{
		"own queue":         {receptionSample{bottleneck: bottleneck}, true},
		"overloaded parent": {receptionSample{isParentOverloaded: true}, true},
		"shared link":       {receptionSample{bottleneck: 4 * bottleneck}, false},
	} {
		d := limitDriver{sample: test.sample}
		runCongested := func(missedCount uint32) {
			d.sample.receivedSize += periodSize
			d.runPeriods(1, missedCount, queuedTransit)
		}
		for range 3 {
			for range starvedPeriodLimit {
				runCongested(25)
			}
			d.waitForVideo(unqueuedTransit)
		}
		runCongested(0)
		if hasVideo := d.removedCount < wire.LayerCount && d.backoff == minVideoBackoff; hasVideo != test.expectsVideo {
			t.Errorf("%s: removedCount = %d and backoff = %v, expected hasVideo = %t", name, d.removedCount, d.backoff, test.expectsVideo)
		}
	}
}

func TestVideoReturnsSoonAfterRepeatedDownloads(t *testing.T) {
	var d limitDriver
	d.runPeriods(4, 0, unqueuedTransit)
	d.runPeriods(starvedPeriodLimit, 25, queuedTransit)
	for index := range 4 {
		d.runPeriods(foreignPeriodCount+1, 0, queuedTransit)
		if d.removedCount != wire.LayerCount {
			t.Fatalf("download %d: removedCount = %d, expected %d", index, d.removedCount, wire.LayerCount)
		}
		if wait := d.waitForVideo(unqueuedTransit); wait > 3*time.Second {
			t.Errorf("download %d: video returned after %v, expected at most 3s", index, wait)
		}
	}
}

func TestVideoReturnsSoonAfterOtherTrafficHasLeftTheLink(t *testing.T) {
	var d limitDriver
	d.runPeriods(starvedPeriodLimit, 25, queuedTransit)
	for range 2 {
		d.waitForVideo(unqueuedTransit)
		d.runPeriods(1, 0, queuedTransit)
	}
	var err error
	if wait := d.waitForVideo(unqueuedTransit); wait > 3*time.Second {
		err = fmt.Errorf("video returned after %v, expected at most 3s", wait)
	}
	knownbug.ExpectFailure(t, "K132", err)
}

func TestShortQueueWithoutLossKeepsTheBackoff(t *testing.T) {
	var d limitDriver
	d.runPeriods(4, 0, unqueuedTransit)
	d.runPeriods(starvedPeriodLimit, 25, queuedTransit)
	d.waitForVideo(unqueuedTransit)
	d.runPeriods(1, 0, queuedTransit)
	expected := d.backoff
	for range 2 * foreignPeriodCount {
		d.now, d.sample.transit = d.now.Add(starvationPeriod), unqueuedTransit+minFullQueueDelay*3/4
		d.sample.packetCount += 30
		d.finishPeriod(d.now, d.sample, 1)
	}
	if d.backoff != expected || expected <= minVideoBackoff {
		t.Errorf("backoff = %v, expected that of a failed trial, %v", d.backoff, expected)
	}
}
