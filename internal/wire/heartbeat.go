package wire

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Heartbeat leaves a core every HeartbeatInterval. A node passes on the newest that it has, so an
// advancing Time proves that the whole path to a core is alive.
type Heartbeat struct {
	Time timeline.ClassTime
	// EventIndex is the last event stamped at or before Time.
	EventIndex class.EventIndex
	// Watermark is the newest that the core has from the holder of an epoch.
	Watermark Watermark
	HandCount uint32
	// The remaining fields describe the sender's path, and each hop may rewrite them.

	// TeacherAge is the time for which the path may have missed the teacher. It is near 0 while the core gets the
	// teacher's stream, and also while it hears every other core, because no other path can then have more.
	TeacherAge time.Duration
	// Epoch is the newest that the core has applied.
	Epoch class.EventIndex
	// HasQuorum is set if requests that are sent to the sender reach a quorum of floor control.
	HasQuorum bool
	Reach     Reach
	// TeacherCore is the core that has the teacher, or 0 if the sender's video does not come from it.
	TeacherCore link.NodeID
	// HopCount is the number of relays on the sender's video path, itself included, or MaxHopCount if
	// it has none. It exposes loops.
	HopCount uint8
	// HasChildren is set by a core that serves anyone but the other cores.
	HasChildren bool
}

// Reach says with which nodes a core exchanges media in both directions.
type Reach uint8

// Values of Reach.
const (
	ReachNone Reach = iota
	ReachRelays
	// ReachCores includes at least one other core.
	ReachCores
)

// MaxHopCount is the Heartbeat.HopCount of a relay without a video path.
const MaxHopCount = 7

// HeartbeatInterval is the period of a core's heartbeats.
const HeartbeatInterval = 20 * time.Millisecond

const hopCountShift, reachShift = 2, 5

// AppendHeartbeat appends a ChunkHeartbeat.
func AppendHeartbeat(dst []byte, h *Heartbeat) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkHeartbeat)), h.Time)
	dst = appendWatermark(codec.AppendUint(dst, h.EventIndex), &h.Watermark)
	dst = codec.AppendUint(dst, h.HandCount)
	dst = codec.AppendUint(dst, h.TeacherCore)
	dst = codec.AppendUint(appendMilliseconds(dst, h.TeacherAge), h.Epoch)
	return append(dst, byte(h.Reach)<<reachShift|h.HopCount<<hopCountShift|packFlags(h.HasChildren, h.HasQuorum))
}

func readHeartbeat(r *codec.Reader) Heartbeat {
	heartbeat := Heartbeat{
		Time:        readClassTime(r),
		EventIndex:  readEventIndex(r),
		Watermark:   readWatermark(r),
		HandCount:   uint32(r.ReadUint(math.MaxUint32)),
		TeacherCore: link.NodeID(r.ReadUint(math.MaxUint16)),
		TeacherAge:  readMilliseconds(r),
		Epoch:       readEventIndex(r),
	}
	path := r.ReadUint(uint64(ReachCores+1)<<reachShift - 1)
	heartbeat.Reach, heartbeat.HopCount = Reach(path>>reachShift), uint8(path>>hopCountShift&MaxHopCount)
	heartbeat.HasChildren, heartbeat.HasQuorum = path&1 != 0, path&2 != 0
	return heartbeat
}
