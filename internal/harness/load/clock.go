package load

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"time"
)

const (
	clockProbeCount = 48
	// clockProbeSpacing is the mean time between two probes at the first machine, where they would otherwise queue.
	clockProbeSpacing     = 400 * time.Microsecond
	minClockProbeInterval = 5 * time.Millisecond
	// clockDriftAllowance is added to the uncertainty of a clock at the start. A run in which a clock
	// drifts further is void, so the machines need a service such as chrony that corrects their clocks' rates.
	clockDriftAllowance = 2 * time.Millisecond
)

var clockOrigin = time.Now()

// readClock returns the time since the Unix epoch, which no step of the wall clock changes once the process runs.
func readClock() time.Duration {
	return time.Duration(clockOrigin.UnixNano()) + time.Since(clockOrigin)
}

// ClockReading compares a machine's clock with that of the first machine.
type ClockReading struct {
	// Offset is the first machine's clock minus this one's, by the probe with the shortest RoundTrip.
	Offset    time.Duration `json:"offset_nanoseconds"`
	RoundTrip time.Duration `json:"round_trip_nanoseconds"`
	// Uncertainty bounds the error of Offset. It is half of RoundTrip, without the scenario's delay between
	// the two machines' regions, which is taken to be the same in both directions.
	Uncertainty time.Duration `json:"uncertainty_nanoseconds"`
}

func (e *exchange) probeClock(ctx context.Context, regionRoundTrip time.Duration, machineCount int) (ClockReading, error) {
	if e.machineIndex == 0 {
		return ClockReading{}, nil
	}
	best := ClockReading{RoundTrip: math.MaxInt64}
	interval := max(minClockProbeInterval, clockProbeSpacing*time.Duration(machineCount))
	sleepUntil(ctx, time.Now().Add(clockProbeSpacing*time.Duration(e.machineIndex)))
	for range clockProbeCount {
		sent := readClock()
		reply, err := e.sendRequest(ctx, "/clock", nil)
		roundTrip := readClock() - sent
		var remote int64
		if err == nil {
			remote, err = strconv.ParseInt(string(reply), 10, 64)
		}
		if err != nil {
			return best, fmt.Errorf("probe the clock of the first machine: %w", err)
		}
		if roundTrip < best.RoundTrip {
			best = ClockReading{
				Offset:      time.Duration(remote) - sent - roundTrip/2,
				RoundTrip:   roundTrip,
				Uncertainty: (roundTrip - regionRoundTrip).Abs() / 2,
			}
		}
		sleepUntil(ctx, time.Now().Add(interval))
	}
	return best, nil
}

// toLocalTime converts a reading of the first machine's clock.
func (r ClockReading) toLocalTime(reading time.Duration) time.Time {
	return time.Now().Add(reading - r.Offset - readClock())
}

// getErrorAt bounds the error of r.Offset at the time of a later reading.
func (r ClockReading) getErrorAt(later ClockReading) time.Duration {
	return (later.Offset - r.Offset).Abs() + later.Uncertainty
}
