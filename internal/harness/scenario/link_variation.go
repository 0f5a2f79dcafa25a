package scenario

import (
	"cmp"
	"math/rand/v2"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

// minVariationInterval bounds the number of a client's link periods.
const minVariationInterval = time.Second

// LinkVariation draws the students' reference links from netem.DrawVariedProfile, and again after each Interval.
type LinkVariation struct {
	// Interval is 0 for the constant links of the reference workload.
	Interval DurationRange `yaml:"interval"`
	// End is the time from which the links stay as they are, or 0 if they vary throughout.
	End time.Duration `yaml:"end"`
}

func (v *validator) validateLinkVariation(variation *LinkVariation) {
	if *variation != (LinkVariation{}) {
		requireRange(v, "link_variation.interval", variation.Interval.Min, minVariationInterval, maxDuration)
		v.requireTime("link_variation.end", variation.End)
	}
}

// assignLinkVariation precedes assignLinkChanges, so that the file's own changes apply on top.
func assignLinkVariation(students []Client, s *Scenario) {
	if s.LinkVariation.Interval.Min == 0 {
		return
	}
	end := cmp.Or(s.LinkVariation.End, s.Duration)
	for index := range students {
		student := &students[index]
		// A generator of its own leaves the rest of the plan as it is without the variation.
		random := rand.New(rand.NewPCG(student.LinkSeed, s.Seed))
		for start := time.Duration(0); start < end && student.LinkEdit == nil; {
			next := start + s.LinkVariation.Interval.Draw(random)
			if next >= end {
				next = 2 * maxDuration
			}
			profile := netem.DrawVariedProfile(student.LinkClass, random.Uint64())
			change := &LinkChange{LinkEdit: LinkEdit{Up: getVariedParams(&profile.Up), Down: getVariedParams(&profile.Down)}}
			student.LinkPeriods, start = append(student.LinkPeriods, LinkPeriod{change, start, next}), next
		}
	}
}

// getVariedParams leaves out the delay, the jitter and the queue, which belong to the client's route and not to its signal.
func getVariedParams(params *netem.Params) LinkParams {
	return LinkParams{
		ReorderRate: &params.ReorderRate, DuplicateRate: &params.DuplicateRate, LossRate: &params.LossRate,
		BurstLossRate: &params.BurstLossRate, BurstDuration: &params.BurstDuration, BitsPerSecond: &params.BitsPerSecond,
	}
}
