package wire

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// VideoSet is a set of video tracks: bit slot*LayerCount + layer.
type VideoSet uint32

// AllVideo holds every layer of every slot.
const AllVideo VideoSet = 1<<(class.SlotCount*LayerCount) - 1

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
	// NextEvent is the first missing event, or 0 to ask for a snapshot.
	NextEvent class.EventIndex
	// Decoding holds the tracks that are complete through capture time Video, and so need no keyframe.
	Decoding VideoSet
	Video    timeline.ClassTime
}

// Subscription is the whole of what a child asks of its parent. The highest Version applies.
type Subscription struct {
	Version uint32
	// Active turns on audio, events and heartbeats. An inactive subscription is a standby.
	Active bool
	// TeacherOnly omits the speakers' audio, which makes a mistaken failover cheap.
	TeacherOnly bool
	// Video holds the acceptable tracks. A node receives all of them, a person one layer per slot.
	Video VideoSet
	// Delay is the subscriber's playout delay, which sets the deadlines of repairs.
	Delay time.Duration
	// LossPercent and CapacityKbps describe the subscriber's link as measured on an earlier connection,
	// or are 0.
	LossPercent  uint8
	CapacityKbps uint32
	From         Position
}

const (
	activeFlag = 1 << iota
	teacherOnlyFlag
)

// AppendSubscription appends a ChunkSubscription.
func AppendSubscription(dst []byte, s *Subscription) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkSubscription)), s.Version)
	flags := byte(0)
	if s.Active {
		flags |= activeFlag
	}
	if s.TeacherOnly {
		flags |= teacherOnlyFlag
	}
	dst = codec.AppendUint(append(dst, flags), s.Video)
	dst = append(appendMilliseconds(dst, s.Delay), s.LossPercent)
	dst = codec.AppendUint(dst, s.CapacityKbps)
	dst = codec.AppendUint(dst, max(s.From.Audio, 0))
	dst = codec.AppendUint(dst, s.From.NextEvent)
	dst = codec.AppendUint(dst, s.From.Decoding)
	return codec.AppendUint(dst, max(s.From.Video, 0))
}

func readSubscription(r *codec.Reader) Subscription {
	version, flags := uint32(r.ReadUint(math.MaxUint32)), r.ReadUint(activeFlag|teacherOnlyFlag)
	return Subscription{
		Version:      version,
		Active:       flags&activeFlag != 0,
		TeacherOnly:  flags&teacherOnlyFlag != 0,
		Video:        VideoSet(r.ReadUint(uint64(AllVideo))),
		Delay:        readMilliseconds(r),
		LossPercent:  uint8(r.ReadUint(100)),
		CapacityKbps: uint32(r.ReadUint(math.MaxUint32)),
		From: Position{
			Audio:     readClassTime(r),
			NextEvent: readEventIndex(r),
			Decoding:  VideoSet(r.ReadUint(uint64(AllVideo))),
			Video:     readClassTime(r),
		},
	}
}

// Heartbeat leaves a core every HeartbeatInterval. A node passes on the newest that it has, so an
// advancing Time proves that the whole path to a core is alive.
type Heartbeat struct {
	Time timeline.ClassTime
	// EventIndex is the last event stamped at or before Time.
	EventIndex class.EventIndex
	HandCount  uint32
	// UplinkDelay is the age by which nearly all audio of the current publishers reaches the core.
	UplinkDelay time.Duration
}

// HeartbeatInterval is the period of a core's heartbeats.
const HeartbeatInterval = 20 * time.Millisecond

// AppendHeartbeat appends a ChunkHeartbeat.
func AppendHeartbeat(dst []byte, h *Heartbeat) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkHeartbeat)), h.Time)
	dst = codec.AppendUint(dst, h.EventIndex)
	dst = codec.AppendUint(dst, h.HandCount)
	return appendMilliseconds(dst, h.UplinkDelay)
}

func readHeartbeat(r *codec.Reader) Heartbeat {
	return Heartbeat{
		Time:        readClassTime(r),
		EventIndex:  readEventIndex(r),
		HandCount:   uint32(r.ReadUint(math.MaxUint32)),
		UplinkDelay: readMilliseconds(r),
	}
}
