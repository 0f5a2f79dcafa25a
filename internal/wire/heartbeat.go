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
	// RefusesPromotions is set by a core that forwards no promotion, because floor control has lately lacked a quorum or a commit.
	RefusesPromotions bool
	Reach             Reach
	// MissesCore is set if the core does not hear one of the class's other cores.
	MissesCore bool
	// TeacherCore is the core that has the teacher, or 0 if the sender's video does not come from it.
	TeacherCore link.NodeID
	// HopCount is the number of relays on the sender's video path, itself included, or MaxHopCount if
	// it has none. It exposes loops.
	HopCount uint8
	// HasChildren is set by a core that serves anyone but the other cores.
	HasChildren bool
	// SplitsStage is set by a core that lacks the teacher and is the primary core of a speaker.
	SplitsStage bool
	// LacksRelays is set by a core that sends the class to no relay, if a core of the class has been replaced.
	LacksRelays bool
	// LosesPackets is set by a node that loses packets from every node that it subscribes to.
	LosesPackets bool
	// DelaysVideo is set if some link on the path to the receiver is too narrow for the video.
	DelaysVideo bool
	// TeacherSession is that of the teacher at TeacherCore. AwaitsEpoch is set if that session has yet to
	// open its epoch. Both are zero unless MissesCore is set.
	TeacherSession uint64
	AwaitsEpoch    bool
}

// TransitAllowance is the time from a core to a node that does not count toward Heartbeat.TeacherAge.
const TransitAllowance = 300 * time.Millisecond

// minStaleAge exceeds the interval at which a teacher without media shows that it is there.
const minStaleAge = 200 * time.Millisecond

// IsStale reports whether the sender's path may be cut off from the teacher.
func (h *Heartbeat) IsStale() bool { return h.TeacherAge > minStaleAge }

// GetTeacherAgeAt returns what TeacherAge implies for a heartbeat whose Time is later.
func (h *Heartbeat) GetTeacherAgeAt(later timeline.ClassTime) time.Duration {
	return h.TeacherAge + max(later.Sub(h.Time), 0)
}

// MayLackEvents reports whether events may have been stamped behind a partition, without reaching the sender.
func (h *Heartbeat) MayLackEvents() bool { return h.MissesCore && !h.HasQuorum }

// Supersedes reports whether the sender of h has a later session of the teacher, or a later epoch, than the sender of other.
func (h *Heartbeat) Supersedes(other *Heartbeat) bool {
	haveSessions := min(h.TeacherCore, other.TeacherCore) != 0 && min(h.TeacherSession, other.TeacherSession) != 0
	if haveSessions && (h.AwaitsEpoch || other.AwaitsEpoch) && h.TeacherSession != other.TeacherSession {
		// A session behind a partition cannot open its epoch, so only the order of the joins shows which one will prevail.
		return h.TeacherSession > other.TeacherSession
	}
	// A core's epoch is no reason to leave a teacher who is cut off.
	return h.Epoch > other.Epoch && (h.TeacherCore != 0 || other.TeacherCore == 0 || other.HasQuorum)
}

// Reach says with which nodes a core exchanges media in both directions.
type Reach uint8

// Values of Reach.
const (
	ReachNone Reach = iota
	ReachRelays
	// ReachCores includes at least one other core whose heartbeats arrive in time for live audio.
	ReachCores
)

// MaxHopCount is the Heartbeat.HopCount of a relay without a video path.
const MaxHopCount = 7

// HeartbeatInterval is the period of a core's heartbeats.
const HeartbeatInterval = 20 * time.Millisecond

// MaxAudioAge is the age after which no receiver plays a frame.
const MaxAudioAge = time.Second

const hopCountShift, reachShift, reachMask, missesCoreShift = 2, 5, 3, 7

// extendedReach in the path's byte says that a second byte has the Reach and six flags, and that TeacherSession follows.
const extendedReach, lacksRelaysShift = 3, 2

// AppendHeartbeat appends a ChunkHeartbeat.
func AppendHeartbeat(dst []byte, h *Heartbeat) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkHeartbeat)), h.Time)
	dst = appendWatermark(codec.AppendUint(dst, h.EventIndex), &h.Watermark)
	dst = codec.AppendUint(dst, h.HandCount)
	dst = codec.AppendUint(dst, h.TeacherCore)
	dst = codec.AppendUint(appendMilliseconds(dst, h.TeacherAge), h.Epoch)
	flags := packFlags(h.MissesCore)<<missesCoreShift | packFlags(h.HasChildren, h.HasQuorum)
	flags |= h.HopCount << hopCountShift
	extension := packFlags(h.LacksRelays, h.AwaitsEpoch, h.LosesPackets, h.DelaysVideo, h.RefusesPromotions, h.SplitsStage)
	if extension != 0 || h.TeacherSession != 0 {
		extension = extension<<lacksRelaysShift | byte(h.Reach)
		return codec.AppendUint(append(dst, extendedReach<<reachShift|flags, extension), h.TeacherSession)
	}
	return append(dst, byte(h.Reach)<<reachShift|flags)
}

// MarkVideoDelay returns a copy of chunk, which AppendHeartbeat has encoded, with DelaysVideo set.
func MarkVideoDelay(chunk []byte) []byte {
	reader := codec.NewReader(chunk[1:])
	heartbeat := readHeartbeat(&reader)
	heartbeat.DelaysVideo = true
	return AppendHeartbeat(nil, &heartbeat)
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
	path := r.ReadByteValue()
	heartbeat.Reach, heartbeat.HopCount = Reach(path>>reachShift&reachMask), path>>hopCountShift&MaxHopCount
	heartbeat.HasChildren, heartbeat.HasQuorum, heartbeat.MissesCore = path&1 != 0, path&2 != 0, path>>missesCoreShift != 0
	if heartbeat.Reach == extendedReach {
		extension := r.ReadByteValue()
		heartbeat.Reach, heartbeat.LacksRelays = Reach(extension&reachMask), extension>>lacksRelaysShift&1 != 0
		heartbeat.AwaitsEpoch = extension>>lacksRelaysShift&2 != 0
		heartbeat.LosesPackets, heartbeat.DelaysVideo = extension>>lacksRelaysShift&4 != 0, extension>>lacksRelaysShift&8 != 0
		heartbeat.RefusesPromotions, heartbeat.SplitsStage = extension>>lacksRelaysShift&16 != 0, extension>>lacksRelaysShift&32 != 0
		heartbeat.TeacherSession = r.ReadUint(math.MaxUint64)
	}
	if heartbeat.Reach > ReachCores {
		r.Fail()
	}
	return heartbeat
}
