package congestion

import (
	"math/bits"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// upgradeMargin is the hysteresis between adding a track and keeping it.
	upgradeMargin = 1.12
	// Every track but the teacher's lowest leaves headroom for keyframes and repairs. A lossy link's
	// demand varies more.
	cleanHeadroom   = 1.1
	headroomPerLoss = 0.5
	// baseLayerShare is the share of a track's bytes without its discardable frames.
	baseLayerShare = 0.65
)

// TrackRates holds the media rate of each video track by slot and layer, 0 if it is not live.
type TrackRates [class.SlotCount][wire.LayerCount]Rate

// Choice is the video that a receiver gets.
type Choice struct {
	Tracks wire.VideoSet
	// IsBaseOnly omits the discardable frames.
	IsBaseOnly bool
}

// IsBelow reports whether c is less video than other, counting only the tracks in live.
func (c Choice) IsBelow(other Choice, live wire.VideoSet) bool {
	tracks, otherTracks := c.Tracks&live, other.Tracks&live
	if teacher := wire.GetSlotVideo(class.TeacherSlot); tracks&teacher != otherTracks&teacher {
		return tracks&teacher < otherTracks&teacher
	}
	return c.IsBaseOnly && !other.IsBaseOnly || c.IsBaseOnly == other.IsBaseOnly && bits.OnesCount32(uint32(tracks)) < bits.OnesCount32(uint32(otherTracks))
}

// Budget is the part of a path that video may use.
type Budget struct {
	// Rate is the capacity less what audio and events use.
	Rate     Rate
	LossRate float64
}

// GetVideoCost returns the IP bytes sent per byte of video at lossRate: headers, the parity that
// replaces lost shards, and the parity that arrives after its block is complete.
func GetVideoCost(lossRate float64) Rate { return Rate((1.1 + 0.4*lossRate) / (1 - lossRate)) }

// take subtracts the cost of a track from the budget if it fits.
func (b *Budget) take(mediaRate Rate, isCurrent, needsHeadroom bool) bool {
	cost := mediaRate * GetVideoCost(b.LossRate)
	if needsHeadroom {
		cost *= Rate(cleanHeadroom + headroomPerLoss*b.LossRate)
	}
	required := cost
	if !isCurrent {
		required *= upgradeMargin
	}
	if mediaRate == 0 || required > b.Rate {
		return false
	}
	b.Rate -= cost
	return true
}

// ChooseViewerVideo returns one layer per slot from allowed: the teacher's best layer that fits, then
// as many students as fit in the rest. Below the teacher's lowest layer it halves the frame rate,
// then returns no video.
func ChooseViewerVideo(budget Budget, rates *TrackRates, allowed wire.VideoSet, current Choice) Choice {
	var choice Choice
	lowestLayer := -1
	for layer := wire.LayerCount - 1; layer >= 0 && choice.Tracks == 0; layer-- {
		bit, rate := wire.GetVideoBit(class.TeacherSlot, layer), rates[class.TeacherSlot][layer]
		if allowed&bit == 0 || rate == 0 {
			continue
		}
		lowestLayer = layer
		if budget.take(rate, current.Tracks&bit != 0 && !current.IsBaseOnly, layer > 0) {
			choice.Tracks = bit
		}
	}
	if choice.Tracks == 0 && lowestLayer >= 0 {
		bit := wire.GetVideoBit(class.TeacherSlot, lowestLayer)
		if budget.take(rates[class.TeacherSlot][lowestLayer]*baseLayerShare, current.Tracks&bit != 0, false) {
			return Choice{Tracks: bit, IsBaseOnly: true}
		}
		return Choice{}
	}
	for slot := class.Slot(1); slot < class.SlotCount; slot++ {
		if bit := wire.GetVideoBit(slot, 0); allowed&bit != 0 && budget.take(rates[slot][0], current.Tracks&bit != 0, true) {
			choice.Tracks |= bit
		}
	}
	return choice
}

// ChoosePublisherVideo returns the layers from allowed that fit together, lowest first.
func ChoosePublisherVideo(budget Budget, rates *TrackRates, allowed wire.VideoSet, current Choice) Choice {
	var choice Choice
	for slot := range class.Slot(class.SlotCount) {
		for layer, rate := range rates[slot] {
			if bit := wire.GetVideoBit(slot, layer); allowed&bit != 0 && budget.take(rate, current.Tracks&bit != 0, false) {
				choice.Tracks |= bit
			}
		}
	}
	return choice
}
