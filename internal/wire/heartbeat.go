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
	HandCount  uint32
	// UplinkDelay is the age by which nearly all audio of the current publishers reaches the core.
	UplinkDelay time.Duration
	// The remaining fields describe the sender, and each hop rewrites them.

	// TeacherCore is the core that has the teacher, or 0 if the sender's video does not come from it.
	TeacherCore link.NodeID
	// HopCount is the number of relays on the sender's video path, itself included, or MaxHopCount if
	// it has none. It exposes loops.
	HopCount uint8
	// HasChildren is set by a core that serves anyone but the other cores.
	HasChildren bool
}

// MaxHopCount is the Heartbeat.HopCount of a relay without a video path.
const MaxHopCount = 7

// HeartbeatInterval is the period of a core's heartbeats.
const HeartbeatInterval = 20 * time.Millisecond

// AppendHeartbeat appends a ChunkHeartbeat.
func AppendHeartbeat(dst []byte, h *Heartbeat) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkHeartbeat)), h.Time)
	dst = codec.AppendUint(dst, h.EventIndex)
	dst = codec.AppendUint(dst, h.HandCount)
	dst = codec.AppendUint(appendMilliseconds(dst, h.UplinkDelay), h.TeacherCore)
	return append(dst, h.HopCount<<1|packFlags(h.HasChildren))
}

func readHeartbeat(r *codec.Reader) Heartbeat {
	heartbeat := Heartbeat{
		Time:        readClassTime(r),
		EventIndex:  readEventIndex(r),
		HandCount:   uint32(r.ReadUint(math.MaxUint32)),
		UplinkDelay: readMilliseconds(r),
		TeacherCore: link.NodeID(r.ReadUint(math.MaxUint16)),
	}
	path := r.ReadUint(MaxHopCount<<1 | 1)
	heartbeat.HopCount, heartbeat.HasChildren = uint8(path>>1), path&1 != 0
	return heartbeat
}
