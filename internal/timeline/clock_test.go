package timeline

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestClockSlewsMonotonicallyAndConverges(t *testing.T) {
	const base, step = -3 * time.Hour, 20 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 1))
	now := Instant(0).Add(5 * time.Hour)
	var clock Clock
	if clock.IsSet() {
		t.Fatal("the zero Clock is set")
	}
	if clock.Adjust(now, base); !clock.IsSet() || clock.GetOffset(now) != base {
		t.Fatalf("first offset = %v, expected %v", clock.GetOffset(now), base)
	}
	for range 10_000 {
		before := clock.GetClassTime(now)
		clock.Adjust(now, base+time.Duration(random.IntN(200)-100)*time.Millisecond)
		now = now.Add(step)
		if elapsed := clock.GetClassTime(now).Sub(before); (elapsed - step).Abs() > step/20 {
			t.Fatalf("class time advanced by %v in %v", elapsed, step)
		}
	}
	clock.Adjust(now, base)
	if offset := clock.GetOffset(now.Add(time.Minute)); offset != base {
		t.Errorf("offset after a minute = %v, expected %v", offset, base)
	}
}

func TestClockStepsToARestartedClassClock(t *testing.T) {
	var clock Clock
	clock.Adjust(1, 0)
	if clock.Adjust(2, time.Minute); clock.GetOffset(2) != time.Minute {
		t.Errorf("offset = %v, expected 1m", clock.GetOffset(2))
	}
}

func TestBucketAdmitsItsBurstAndThenItsRate(t *testing.T) {
	var bucket Bucket
	takenCount := 0
	for now := Instant(1e6); now <= 2e6; now += 100 {
		if bucket.Take(now, 100*time.Millisecond, 500*time.Millisecond) {
			takenCount++
		}
	}
	if takenCount != 5+10 {
		t.Errorf("takenCount = %d, expected a burst of 5 and 10 in the second", takenCount)
	}
}

func TestUncertainMeasurementReplacesOnlyARefutedOne(t *testing.T) {
	const uncertainty = 100 * time.Millisecond
	for _, test := range []struct{ measured, expectedOffset, expectedMaxLag time.Duration }{
		{-90 * time.Millisecond, 0, 10 * time.Millisecond},
		{120 * time.Millisecond, 20 * time.Millisecond, 30 * time.Millisecond},
		{time.Minute, time.Minute, uncertainty},
	} {
		var clock Clock
		clock.AddMeasurement(1, 0, 10*time.Millisecond)
		clock.AddMeasurement(1, test.measured, uncertainty)
		clock.FinishSlewing(1)
		if offset, maxLag := clock.GetOffset(1), clock.GetMaxLag(1); offset != test.expectedOffset || maxLag != test.expectedMaxLag {
			t.Errorf("%+v: the offset is %v and the maximum lag %v", test, offset, maxLag)
		}
	}
}

func TestOnlyALongLagOfAFollowingClockIsReported(t *testing.T) {
	const now, shortLag, longLag = Instant(1), 30 * time.Millisecond, 80 * time.Millisecond
	var clock Clock
	if clock.AddMeasurement(now, 0, shortLag); clock.GetReportedLag(now) != 0 {
		t.Errorf("a short route reports %v, expected 0", clock.GetReportedLag(now))
	}
	if clock.SetSourceLag(longLag); clock.GetReportedLag(now) != shortLag+longLag {
		t.Errorf("a lagging source reports %v, expected %v", clock.GetReportedLag(now), shortLag+longLag)
	}
	if lag := clock.GetReportedLag(now.Add(2 * maxMeasurementInterval)); lag != 0 {
		t.Errorf("a clock without a source reports %v, expected 0", lag)
	}
}

func TestDiscardedMeasurementKeepsTheSourceLag(t *testing.T) {
	const lag = 200 * time.Millisecond
	var clock Clock
	now := Instant(1).Add(time.Second)
	clock.AddMeasurement(now, -lag, 10*time.Millisecond)
	clock.SetSourceLag(lag)
	// The next parent has the true time, and is measured behind a queue.
	clock.AddMeasurement(now, 0, 300*time.Millisecond)
	clock.SetSourceLag(0)
	if actual := clock.GetMaxLag(now); clock.GetOffset(now) != -lag || actual < lag {
		t.Errorf("offset = %v and GetMaxLag = %v, expected %v and at least %v", clock.GetOffset(now), actual, -lag, lag)
	}
	clock.AddMeasurement(now, 0, 10*time.Millisecond)
	clock.SetSourceLag(0)
	if clock.FinishSlewing(now); clock.GetMaxLag(now) != 10*time.Millisecond {
		t.Errorf("GetMaxLag = %v after a precise measurement, expected 10ms", clock.GetMaxLag(now))
	}
}
