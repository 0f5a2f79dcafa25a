package netem

import "math/rand/v2"

// The ranges of DrawVariedProfile. Like the reference workload, they are assumptions and not field data.
var (
	cleanBurstMs, lossyBurstMs = interval{5, 30}, interval{20, 120}
	addedReorderRate           = interval{0, 0.01}
	duplicateRate              = interval{0, 0.02}
	uplinkShare                = interval{0.5, 1}
)

// DrawVariedProfile draws a link with the mean loss and the downlink cap of DrawProfile. Each direction mixes independent loss with
// bursts of its own duration, and reorders and duplicates packets. The uplink has a lower cap.
func DrawVariedProfile(class Class, seed uint64) Profile {
	random := rand.New(rand.NewPCG(hash(seed, 5), hash(seed, 6))) //nolint:gosec // The draw must replay from seed.
	profile, burstMs := DrawProfile(class, seed), lossyBurstMs
	if class == Clean {
		burstMs = cleanBurstMs
	}
	for _, params := range []*Params{&profile.Up, &profile.Down} {
		meanLossRate := params.GetMeanLossRate()
		params.BurstLossRate = meanLossRate * random.Float64()
		params.LossRate = (meanLossRate - params.BurstLossRate) / (1 - params.BurstLossRate)
		params.BurstDuration = convertMilliseconds(burstMs.drawUniform(random))
		params.ReorderRate += addedReorderRate.drawUniform(random)
		params.DuplicateRate = duplicateRate.drawUniform(random)
	}
	profile.Up.BitsPerSecond = int64(float64(profile.Up.BitsPerSecond) * uplinkShare.drawUniform(random))
	return profile
}
