package congestion

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// The layers have their keyframes at the same time, so the uplink needs encoderHeadroom times their rate to drain those within
	// the audience's delay. An upper layer starts with startHeadroom, and stops below keepHeadroom. That leaves an encoder the time
	// to give way first, and a sender that is briefly short of capacity drops only discardable frames.
	encoderHeadroom, startHeadroom, keepHeadroom = 1.2, 1.15, 0.9
	// The lowest layer has a low frame rate, so each keyframe is a larger part of its bytes, and needs further headroom.
	lowestLayerHeadroom = 1.3
	// An encoder gives a layer at least minLayerShare of its nominal rate, and minLayerGain times that of the layer below. With
	// fewer bytes, the larger picture would look worse than the smaller one.
	minLayerShare, minLayerGain = 0.45, 1.2
)

// LayerRates holds a media rate for each of a publisher's video layers.
type LayerRates [wire.LayerCount]Rate

// GetEncoderRate returns the media rate that all of a publisher's layers may have together.
func (b *Budget) GetEncoderRate() Rate {
	return max(b.Rate, 0) / GetVideoCost(b.LossRate) / encoderHeadroom
}

// DivideEncoderRate returns the rate at which to encode each layer. Lower layers get their nominal rates first. A layer
// that does not fit gets its minimum, so that it is ready when the uplink widens.
func DivideEncoderRate(total Rate, nominal LayerRates) (rates LayerRates) {
	var lower Rate
	for layer, rate := range nominal {
		room := total
		if layer == 0 {
			room /= lowestLayerHeadroom
		}
		rates[layer] = min(max(room, rate*minLayerShare, lower*minLayerGain), rate)
		total, lower = total-rate, rate
	}
	return rates
}

// ChoosePublisherVideo returns the layers from allowed that fit together, lowest first.
func ChoosePublisherVideo(budget Budget, rates *TrackRates, allowed wire.VideoSet, current Choice) (choice Choice) {
	available := budget.Rate / GetVideoCost(budget.LossRate)
	for slot := range class.Slot(class.SlotCount) {
		var total Rate
		for layer, rate := range rates[slot] {
			bit := wire.GetVideoBit(slot, layer)
			if allowed&bit == 0 || rate == 0 {
				continue
			}
			total += rate
			needed, isCurrent := total*startHeadroom+budget.Backlog, current.Tracks&bit != 0
			if layer == 0 {
				// The sender drops the lowest layer's discardable frames by itself when they do not fit.
				needed = rate * BaseLayerShare * getLeftoverShare(isCurrent)
			} else if isCurrent {
				needed = total*keepHeadroom + budget.Backlog
			}
			if needed > available {
				break
			}
			choice.Tracks |= bit
		}
	}
	return choice
}
