package netem

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Class is a reference link class.
type Class uint8

// Link classes, from best to worst.
const (
	Clean Class = iota
	Fair
	Poor
	Bad
	// ClassCount is the number of link classes.
	ClassCount = 4
)

var classNames = [ClassCount]string{"clean", "fair", "poor", "bad"}

// String returns the name that scenario files and reports use.
func (c Class) String() string { return classNames[c] }

// ParseClass is the inverse of Class.String.
func ParseClass(name string) (Class, error) {
	index := slices.Index(classNames[:], name)
	if index < 0 {
		return 0, fmt.Errorf("link class %q is not one of %v", name, classNames)
	}
	return Class(index), nil
}

// interval is a closed range from which a parameter is drawn.
type interval struct{ low, high float64 }

func (i interval) drawUniform(random *rand.Rand) float64 {
	return i.low + (i.high-i.low)*random.Float64()
}

func (i interval) drawLogUniform(random *rand.Rand) float64 {
	return i.low * math.Pow(i.high/i.low, random.Float64())
}

// classRanges holds the distributions of one class. journal/decisions/link-model.md gives the reasons.
type classRanges struct {
	lossRate, roundTripMs, bitsPerSecond interval
	// jitterShare is Params.Jitter as a share of the one-way delay.
	jitterShare, reorderRate interval
	burstyShare              float64
}

func makeLossyRanges(lossRate interval) classRanges {
	return classRanges{
		lossRate: lossRate, roundTripMs: interval{40, 160}, bitsPerSecond: interval{400e3, 5e6},
		jitterShare: interval{0.1, 0.4}, reorderRate: interval{0.005, 0.03}, burstyShare: 0.5,
	}
}

var (
	rangesByClass = [ClassCount]classRanges{
		Clean: {
			lossRate: interval{0, 0.01}, roundTripMs: interval{10, 60}, bitsPerSecond: interval{2e6, 50e6},
			jitterShare: interval{0.05, 0.2},
		},
		Fair: makeLossyRanges(interval{0.05, 0.15}),
		Poor: makeLossyRanges(interval{0.15, 0.25}),
		Bad:  makeLossyRanges(interval{0.25, 0.40}),
	}
	queueDepthMs = interval{100, 400}
)

// DrawProfile draws a link of the class from seed. Both directions get the same parameters.
func DrawProfile(class Class, seed uint64) Profile {
	random := rand.New(rand.NewPCG(hash(seed, 3), hash(seed, 4))) //nolint:gosec // The draw must replay from seed.
	ranges := &rangesByClass[class]
	delayMs := ranges.roundTripMs.drawUniform(random) / 2
	params := Params{
		Delay:         convertMilliseconds(delayMs),
		Jitter:        convertMilliseconds(delayMs * ranges.jitterShare.drawUniform(random)),
		ReorderRate:   ranges.reorderRate.drawUniform(random),
		LossRate:      ranges.lossRate.drawUniform(random),
		BitsPerSecond: int64(ranges.bitsPerSecond.drawLogUniform(random)),
		QueueDepth:    convertMilliseconds(queueDepthMs.drawLogUniform(random)),
	}
	if random.Float64() < ranges.burstyShare {
		params.LossRate, params.BurstLossRate = 0, params.LossRate
	}
	return Profile{Up: params, Down: params}
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds*1000) * time.Microsecond
}
