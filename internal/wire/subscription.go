package wire

import (
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// VideoSet is a set of video tracks: bit slot*LayerCount + layer.
type VideoSet uint32

// AllVideo holds every layer of every slot.
const AllVideo VideoSet = 1<<(class.SlotCount*LayerCount) - 1

// UpperLayers holds the teacher's layers above the lowest. Students have none.
const UpperLayers VideoSet = 1<<LayerCount - 2

// GetVideoBit returns the set of one layer of one slot.
func GetVideoBit(slot class.Slot, layer int) VideoSet { return 1 << (int(slot)*LayerCount + layer) }

// GetSlotVideo returns the set of all layers of slot.
func GetSlotVideo(slot class.Slot) VideoSet { return (1<<LayerCount - 1) << (int(slot) * LayerCount) }

// GetVideoSet returns the teacher's lowest layerCount layers and, if hasStudents is set, the lowest
// layer of every student slot, which is the only one that students publish.
func GetVideoSet(layerCount int, hasStudents bool) VideoSet {
	set := VideoSet(1)<<min(max(layerCount, 0), LayerCount) - 1
	for slot := class.Slot(1); hasStudents && slot < class.SlotCount; slot++ {
		set |= GetVideoBit(slot, 0)
	}
	return set
}

// Position is how far a subscriber's buffers reach. A parent reads each field only when the
// corresponding part of the subscription turns on.
type Position struct {
	// Audio is the capture time from which audio is needed.
	Audio timeline.ClassTime
	// Held lists later frames that have arrived, at most once for each slot.
	Held []HeldAudio
	// NextEvent is the first missing event, or 0 to ask for a snapshot.
	NextEvent class.EventIndex
	// Decoding holds the tracks that need no keyframe. The teacher's are complete through capture time
	// Video, and the students' through StudentVideo.
	Decoding            VideoSet
	Video, StudentVideo timeline.ClassTime
}

// HeldAudio describes the frames of one voice that a subscriber has. Bit i of Mask stands for the sequence
// number Largest-i.
type HeldAudio struct {
	Slot    class.Slot
	Largest uint32
	Mask    uint64
}

// IsHeld reports whether held lists the frame of slot with sequence.
func IsHeld(held []HeldAudio, slot class.Slot, sequence uint32) bool {
	return slices.ContainsFunc(held, func(h HeldAudio) bool { return h.Slot == slot && h.Mask>>(h.Largest-sequence)&1 != 0 })
}

// Subscription is the whole of what a child asks of its parent. The highest Version applies.
type Subscription struct {
	Version uint32
	// Active turns on audio, events and heartbeats. An inactive subscription is a standby.
	Active bool
	// TeacherOnly omits the speakers' audio, the events, the pages and the slides, which makes a mistaken failover cheap.
	TeacherOnly bool
	// IsBackup marks a subscription beside the one that carries the media. It does not move the teacher.
	IsBackup bool
	// IsSigned asks for signatures on snapshots, events and pages, which the child keeps for a core's recovery. It is the same in
	// all subscriptions of a connection.
	IsSigned bool
	// SilentParent is the primary whose heartbeats a backup's subscriber misses, or 0.
	SilentParent link.NodeID
	// Video holds the acceptable tracks. A node receives all of them, a person one layer per slot.
	Video VideoSet
	// Delay is the subscriber's playout delay, which sets the deadlines of repairs.
	Delay time.Duration
	// LossPercent, and the two rates of the last Report, describe the subscriber's link as measured on an earlier
	// connection, or are 0.
	LossPercent                 uint8
	CapacityKbps, EssentialKbps uint32
	// IsPoliced is that of the same Report.
	IsPoliced bool
	// PrefixKbps is the lowest Report.PrefixKbps of the subscriber's other parents, or 0.
	PrefixKbps uint32
	// MinRoundTrip and MinDownlinkDelay are from the subscriber's pings, because an idle parent measures nothing. The
	// latter includes the offset of the two local clocks. A MinRoundTrip of 0 voids both.
	MinRoundTrip, MinDownlinkDelay time.Duration
	From                           Position
	// Clock is the subscriber's class time at its local time SentAt, or 0. It restores the clock of a
	// parent that has restarted, and lets a parent tell a queue from a long path.
	Clock  timeline.ClassTime
	SentAt timeline.Instant
}

const (
	activeFlag = 1 << iota
	teacherOnlyFlag
	backupFlag
	heldAudioFlag
	silentParentFlag
	signedFlag
	policedFlag
	prefixBoundFlag
)

// AppendSubscription appends a ChunkSubscription.
func AppendSubscription(dst []byte, s *Subscription) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkSubscription)), s.Version)
	flags := packFlags(s.Active, s.TeacherOnly, s.IsBackup, len(s.From.Held) > 0, s.SilentParent != 0, s.IsSigned, s.IsPoliced,
		s.PrefixKbps != 0)
	dst = codec.AppendUint(codec.AppendUint(dst, flags), s.Video)
	dst = append(appendMilliseconds(dst, s.Delay), s.LossPercent)
	dst = codec.AppendUint(codec.AppendUint(dst, s.CapacityKbps), s.EssentialKbps)
	dst = appendOffset(appendMilliseconds(dst, s.MinRoundTrip), s.MinDownlinkDelay)
	dst = codec.AppendUint(dst, max(s.From.Audio, 0))
	dst = codec.AppendUint(dst, s.From.NextEvent)
	dst = codec.AppendUint(dst, s.From.Decoding)
	dst = codec.AppendUint(dst, max(s.From.Video, 0))
	dst = codec.AppendUint(dst, max(s.From.StudentVideo, 0))
	dst = codec.AppendUint(dst, max(s.Clock, 0))
	dst = codec.AppendUint(dst, s.SentAt)
	if len(s.From.Held) > 0 {
		dst = codec.AppendUint(dst, len(s.From.Held))
	}
	for _, held := range s.From.Held {
		dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, held.Slot), held.Largest), held.Mask)
	}
	if s.SilentParent != 0 {
		dst = codec.AppendUint(dst, s.SilentParent)
	}
	if s.PrefixKbps != 0 {
		dst = codec.AppendUint(dst, s.PrefixKbps)
	}
	return dst
}

func readSubscription(r *codec.Reader) Subscription {
	version, flags := uint32(r.ReadUint(math.MaxUint32)), r.ReadUint(prefixBoundFlag<<1-1)
	subscription := Subscription{
		Version:          version,
		Active:           flags&activeFlag != 0,
		TeacherOnly:      flags&teacherOnlyFlag != 0,
		IsBackup:         flags&backupFlag != 0,
		IsSigned:         flags&signedFlag != 0,
		IsPoliced:        flags&policedFlag != 0,
		Video:            VideoSet(r.ReadUint(uint64(AllVideo))),
		Delay:            readMilliseconds(r),
		LossPercent:      uint8(r.ReadUint(100)),
		CapacityKbps:     uint32(r.ReadUint(math.MaxUint32)),
		EssentialKbps:    uint32(r.ReadUint(math.MaxUint32)),
		MinRoundTrip:     readMilliseconds(r),
		MinDownlinkDelay: readOffset(r),
		From: Position{
			Audio:        readClassTime(r),
			NextEvent:    readEventIndex(r),
			Decoding:     VideoSet(r.ReadUint(uint64(AllVideo))),
			Video:        readClassTime(r),
			StudentVideo: readClassTime(r),
		},
		Clock:  readClassTime(r),
		SentAt: readInstant(r),
	}
	if flags&heldAudioFlag != 0 {
		for range r.ReadUint(class.SlotCount) {
			subscription.From.Held = append(subscription.From.Held, HeldAudio{
				Slot: class.Slot(r.ReadUint(class.SlotCount - 1)), Largest: uint32(r.ReadUint(math.MaxUint32)),
				Mask: r.ReadUint(math.MaxUint64),
			})
		}
	}
	if flags&silentParentFlag != 0 {
		subscription.SilentParent = link.NodeID(r.ReadUint(math.MaxUint16))
	}
	if flags&prefixBoundFlag != 0 {
		subscription.PrefixKbps = uint32(r.ReadUint(math.MaxUint32))
	}
	return subscription
}
