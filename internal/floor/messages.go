package floor

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Group identifies a Raft group: a shard's index, or DirectoryGroup.
type Group uint8

// DirectoryGroup is the group that holds the directory.
const DirectoryGroup Group = 255

// MessageKind selects the type of a message's body.
type MessageKind uint8

// Message kinds. The values, and the CBOR keys of the bodies, are part of the wire and disk formats.
const (
	// MessageRaft carries a Raft message between replicas, as a protocol buffer.
	MessageRaft MessageKind = iota + 1
	// MessageProposal carries a Batch to a shard, or a directory.Command to the directory.
	MessageProposal
	// MessageProbe carries a Probe.
	MessageProbe
	// MessageReply carries a Reply.
	MessageReply
	// MessageRecoveryQuery and MessageRecoveryReport pass between a restarted replica and its peers.
	MessageRecoveryQuery
	MessageRecoveryReport
	// MessagePartRequest and MessageParts transfer a snapshot between replicas.
	MessagePartRequest
	MessageParts
	// MessageForwarded carries a ForwardedMessage.
	MessageForwarded
	// MessageSlideRead carries a SlideRead.
	MessageSlideRead MessageKind = 20
	// MessageCapacity carries the Conditions of a full replica to its peers.
	MessageCapacity MessageKind = 21
	// MessageCommit carries a leader's term and commit index to a follower that lags.
	MessageCommit MessageKind = 22
	// MessageArchiveDigest carries the digest of an archived class's files from a leader to its followers.
	MessageArchiveDigest MessageKind = 23
	// MessageEndAges tells a replica's peers for how long each ended class that it has in memory has at least been over.
	MessageEndAges MessageKind = 24
	// MessageDelays tells a replica's peers of the delays that its node has measured.
	MessageDelays MessageKind = 25
	// MessageHostRequest carries, from a gateway to a core, the link.ClassRoute of a class with LifecycleReport.NeedsCore.
	MessageHostRequest MessageKind = 30
	// MessageCoreQuery carries a availability.CoreQuery from a shard's leader to a core, and MessageCoreStatus the answer.
	MessageCoreQuery  MessageKind = 31
	MessageCoreStatus MessageKind = 32
	// MessagePacedProposal and MessageDeferredProposal are a MessageProposal that the leader may hold, so that it shares a Raft round.
	// The first waits for at most half of the heartbeat interval, and the second for the next heartbeat.
	MessagePacedProposal    MessageKind = 40
	MessageDeferredProposal MessageKind = 41
)

// IsProposal reports whether the body of a message of this kind becomes a log entry. The lower of two such kinds is the more urgent.
func (k MessageKind) IsProposal() bool {
	return k == MessageProposal || k == MessagePacedProposal || k == MessageDeferredProposal
}

// Key identifies a request in a shard.
type Key struct {
	Class    class.ID     `cbor:"1,keyasint"`
	User     class.UserID `cbor:"2,keyasint,omitempty"`
	Session  uint64       `cbor:"3,keyasint,omitempty"`
	Sequence uint32       `cbor:"4,keyasint,omitempty"`
	// IsStaff keeps a student's ticket, which a relay can seal for any user and session, from sharing the answers of a staff session.
	IsStaff bool `cbor:"310,keyasint,omitempty"`
}

// Command is a request and its authenticated author.
type Command struct {
	Class   class.ID     `cbor:"1,keyasint"`
	Cores   link.Cores   `cbor:"2,keyasint"`
	Role    link.Role    `cbor:"3,keyasint"`
	User    class.UserID `cbor:"4,keyasint,omitempty"`
	Name    string       `cbor:"5,keyasint,omitempty"`
	Session uint64       `cbor:"6,keyasint,omitempty"`
	Request Request      `cbor:"7,keyasint"`
	// Visits belongs to class.RequestRecordAttendance. Session is then the ID of the recorder.
	Visits *attendance.VisitReport `cbor:"8,keyasint,omitempty"`
	// Timing, ArrivalTime and RepeatedStamp are set only in entries before disk format 10, for package legacy.
	Timing legacy.CommandTiming `cbor:"80,keyasint,omitzero"`
	// Actor is the person on whose behalf a node makes the request.
	Actor Actor `cbor:"60,keyasint,omitzero"`
	// ArrivalTime was that of a class.RequestInvite.
	ArrivalTime timeline.ClassTime `cbor:"96,keyasint,omitempty"`
	// LinkQuality is that of a class.RequestRaiseHand, whose encoding lacks it.
	LinkQuality class.LinkQuality `cbor:"270,keyasint,omitempty"`
	// Fence belongs to a gateway's requests for which NeedsFence is true. Session is then the write's token.
	Fence *fence.Fence `cbor:"110,keyasint,omitzero"`
	// ExpectedLifecycle makes class.RequestEnd conditional, so that a timeout spares a class whose teacher has returned.
	ExpectedLifecycle *class.Lifecycle `cbor:"111,keyasint,omitzero"`
	// ScheduleRevision is the directory's when it prepared an end. A class.RequestReadLifecycle cancels the ends up to its own.
	ScheduleRevision uint32 `cbor:"500,keyasint,omitempty"`
	// KeepsEvents, in the class.RequestEnd of a recorded class, keeps the files of its events beyond the archival, until a
	// class.RequestReadLifecycle with ReleasesEvents.
	KeepsEvents    bool `cbor:"700,keyasint,omitempty"`
	ReleasesEvents bool `cbor:"701,keyasint,omitempty"`
	// RepeatedStamp made a core's class.RequestRemove start the minute of the removal with that stamp again.
	RepeatedStamp timeline.ClassTime `cbor:"760,keyasint,omitempty"`
	// HasStaffKey is Key.IsStaff. Role does not imply it, because logs before format 8 lack it.
	HasStaffKey bool `cbor:"310,keyasint,omitempty"`
}

// NewCommand returns the command for a request of author.
func NewCommand(author *link.Identity, request *class.Request) Command {
	command := Command{Class: author.Class.ID, Cores: author.Class.Cores, Role: author.Role, Request: Request{*request}}
	if author.Role == link.RoleNode {
		// A node has no session. Its requests are idempotent by their fence.
		command.Session = uint64(request.Fence)
	} else {
		command.User, command.Name, command.Session = author.User, author.Name, author.Session
		command.HasStaffKey = author.Role.IsStaff()
	}
	if request.Kind == class.RequestRaiseHand {
		command.LinkQuality = request.LinkQuality
	}
	return command
}

// GetKey returns the command's idempotency key.
func (c *Command) GetKey() Key {
	return Key{Class: c.Class, User: c.User, Session: c.Session, Sequence: c.Request.Sequence, IsStaff: c.HasStaffKey}
}

// Check returns the refusal that the command earns whatever the state of its class, or 0.
func (c *Command) Check() class.Refusal {
	request := &c.Request.Request
	isPerson := c.Role != link.RoleNode
	if c.Class == 0 || request.Validate() != nil || len(c.User) > class.MaxUserIDSize || len(c.Name) > class.MaxNameSize ||
		(isPerson && (c.User == "" || request.Sequence == 0)) {
		return class.RefusalInvalid
	}
	if !isPermitted(c.Role, request.Kind) {
		return class.RefusalForbidden
	}
	return 0
}

func isPermitted(role link.Role, kind class.RequestKind) bool {
	if role == link.RoleTablet {
		return kind == class.RequestBoard || kind == class.RequestCloseSession || kind == class.RequestCheckSession
	}
	switch kind {
	case class.RequestRaiseHand, class.RequestLowerHand, class.RequestAccept, class.RequestLeave, class.RequestAnswerQuiz,
		class.RequestAskQuestion, class.RequestReadHand, class.RequestListOwnQuestions:
		return role == link.RoleStudent
	case class.RequestRelease, class.RequestEnd, class.RequestMute, class.RequestRevealQuiz, class.RequestSchedule,
		class.RequestReadLifecycle, class.RequestRecordAttendance, class.RequestReadAttendance, class.RequestDeleteAttendance,
		class.RequestAcceptLateAnswers:
		return role == link.RoleNode
	case class.RequestStart:
		return role == link.RoleTeacher || role == link.RoleNode
	case class.RequestCloseSession:
		return role == link.RoleTeacher || role == link.RoleStudent
	case class.RequestReadQuiz:
		return role != link.RoleNode
	case class.RequestRemove, class.RequestBan, class.RequestUnban, class.RequestCloseQuiz, class.RequestListBans:
		return role == link.RoleTeacher || role == link.RoleModerator || role == link.RoleNode
	case class.RequestInvite, class.RequestDemote, class.RequestListHands, class.RequestLowerAllHands, class.RequestListQuestions,
		class.RequestPublishQuestion, class.RequestHideQuestion, class.RequestDismissQuestion, class.RequestDismissQuestions,
		class.RequestCancelQuiz, class.RequestFindStudents:
		return role == link.RoleTeacher || role == link.RoleModerator
	case class.RequestBoard, class.RequestOpenQuiz:
		return role == link.RoleTeacher
	default:
		return kind.IsModeration() && (role == link.RoleTeacher || role == link.RoleModerator)
	}
}

// Batch is what one relay worker or core proposes at a time. It becomes one log entry.
type Batch struct {
	Commands []Command     `cbor:"1,keyasint,omitempty"`
	Stamps   []StampReport `cbor:"2,keyasint,omitempty"`
	Claims   []EpochClaim  `cbor:"31,keyasint,omitempty"`
	// Packed holds further commands, which follow Commands. AddCommand and ListCommands cover both.
	Packed []PackedRequests `cbor:"21,keyasint,omitempty"`
	// Label is set if the batch is subject to flow control.
	Label BatchLabel `cbor:"20,keyasint,omitzero"`
	legacyBatch
	// LogEpoch is the one that the proposer assumes. The batch has no effect in another.
	LogEpoch link.LogEpoch `cbor:"100,keyasint,omitempty"`
	// Archivals names ended classes that are to move from memory to files. The leader proposes them.
	Archivals []class.ID `cbor:"60,keyasint,omitempty"`
	// IsTick marks a leader's periodic entry, by whose absence the running classes learn of an outage. Ticks also make log time.
	IsTick bool `cbor:"80,keyasint,omitempty"`
	// AppliedIndex and CoreStatuses belong to a tick. logtime.Clock.CountTick explains the first.
	AppliedIndex uint64                    `cbor:"800,keyasint,omitempty"`
	CoreStatuses []availability.CoreStatus `cbor:"81,keyasint,omitempty"`
	// BackloggedClasses belongs to a tick too. Flow control may still hold timely answers of those classes, so their reveals wait.
	BackloggedClasses []class.ID `cbor:"880,keyasint,omitempty"`
	// Only logs of format version 2 have these. Some replicas may have carried them out before the upgrade.
	Version2BoardDeletions  []class.ID `cbor:"3,keyasint,omitempty"`
	Version2ReportDeletions []class.ID `cbor:"4,keyasint,omitempty"`
	// Slide, Quizzes, Read, Erasure and Inventory come from a gateway, each in a batch of its own.
	Slide     *SlideWrite    `cbor:"8,keyasint,omitempty"`
	Quizzes   *QuizzesWrite  `cbor:"350,keyasint,omitempty"`
	Read      *FileRead      `cbor:"61,keyasint,omitempty"`
	Erasure   *Erasure       `cbor:"311,keyasint,omitzero"`
	Inventory *InventoryRead `cbor:"160,keyasint,omitzero"`
	// Inheritance comes from a gateway too, in a batch of its own.
	Inheritance *Inheritance `cbor:"830,keyasint,omitzero"`
}

// Result ends the retries of a command.
type Result struct {
	Key Key `cbor:"1,keyasint"`
	// Answer is nil for a late copy of a request whose answer has been discarded.
	Answer *Answer `cbor:"2,keyasint,omitempty"`
	// Data answers a FileRead, and is empty if the file does not exist. If Source is set, the leader completes the result.
	Data   []byte      `cbor:"3,keyasint,omitempty"`
	Source *DataSource `cbor:"-"`
	// Slide replaces Answer for a SlideWrite that was not refused.
	Slide *SlideProgress `cbor:"8,keyasint,omitempty"`
	// NextOffset replaces Answer for a QuizzesWrite whose upload is not whole yet.
	NextOffset int `cbor:"350,keyasint,omitempty"`
	// Inventory answers an InventoryRead.
	Inventory *directory.Inventory `cbor:"160,keyasint,omitzero"`
	// Lifecycle and IsDeleted replace Answer for class.RequestReadLifecycle.
	Lifecycle LifecycleReport `cbor:"70,keyasint,omitzero"`
	IsDeleted bool            `cbor:"112,keyasint,omitempty"`
	// Fence replaces Answer for a gateway's write that has had no effect, and will have none. The gateway proposes it again, with
	// Fence and a new token. IsOutcomeUnknown does so for a write of which an earlier copy may have taken effect.
	Fence            *fence.Fence `cbor:"110,keyasint,omitzero"`
	IsOutcomeUnknown bool         `cbor:"111,keyasint,omitempty"`
}

// Watch subscribes the sender of a Probe to a class's events for a limited time.
type Watch struct {
	Class class.ID `cbor:"1,keyasint"`
	// Next is the first event that the watcher lacks, or 0 if it needs a snapshot.
	Next class.EventIndex `cbor:"2,keyasint,omitempty"`
	// Generation changes when the leader must send again from Next, after a lost Update.
	Generation uint32 `cbor:"3,keyasint,omitempty"`
	// HolderTime is the time of the newest watermark that the watcher has.
	HolderTime timeline.ClassTime `cbor:"4,keyasint,omitempty"`
	// HeardSlots names the speakers whom the watcher has just heard.
	HeardSlots wire.SlotSet `cbor:"80,keyasint,omitempty"`
}

// Probe asks a group's leader for a Reply, and renews the sender's watches. Other replicas stay silent.
type Probe struct {
	Watches []Watch `cbor:"1,keyasint,omitempty"`
	// HasLostQuorum also asks the other replicas for the committed events that the sender lacks.
	HasLostQuorum bool `cbor:"2,keyasint,omitempty"`
	// OverdueBatches holds the numbers of the sender's batches whose acknowledgements are late.
	OverdueBatches []uint32 `cbor:"20,keyasint,omitempty"`
}

// Update continues a Watch.
type Update struct {
	Class      class.ID `cbor:"1,keyasint"`
	Generation uint32   `cbor:"2,keyasint,omitempty"`
	// Snapshot, if present, is the encoded class.State at First-1.
	Snapshot []byte `cbor:"3,keyasint,omitempty"`
	// First is the index of Events[0], or of the next event if there are no Events.
	First  class.EventIndex `cbor:"4,keyasint"`
	Events []Event          `cbor:"5,keyasint,omitempty"`
	// Head is the state after Events.
	Head      Head   `cbor:"31,keyasint"`
	HandCount uint32 `cbor:"7,keyasint,omitempty"`
	// HolderTime is the highest Watch.HolderTime, so that a core that is cut off from the holder leaves it the epoch.
	HolderTime timeline.ClassTime `cbor:"30,keyasint,omitempty"`
	// HeardSlots is the union of every Watch.HeardSlots.
	HeardSlots wire.SlotSet `cbor:"80,keyasint,omitempty"`
	// TaughtThrough accompanies a Snapshot, and is the last time at which a core has reported the teacher.
	TaughtThrough timeline.ClassTime `cbor:"540,keyasint,omitempty"`
}

// ForwardedMessage is a probe, a proposal or a reply that passes through a follower, around a partition between
// a client and the leader. The follower sets Client.
type ForwardedMessage struct {
	Client  link.Address `cbor:"1,keyasint"`
	Message []byte       `cbor:"2,keyasint"`
}

// Reply is every message from a replica to a client.
type Reply struct {
	Term uint64 `cbor:"1,keyasint"`
	// LogEpoch is that of the last entry that the replica has applied.
	LogEpoch link.LogEpoch `cbor:"100,keyasint,omitempty"`
	// UnixSeconds is the wall time on which a majority of the replicas agrees, or 0.
	UnixSeconds uint32 `cbor:"9,keyasint,omitempty"`
	// IsLeader is unset in the reply to a proposal that a follower discarded.
	IsLeader bool `cbor:"2,keyasint,omitempty"`
	// Sender is set if the reply takes a ForwardedMessage.
	Sender link.NodeID `cbor:"30,keyasint,omitempty"`
	// CommitAge is the time since the leader's last commit, or 0 if it expects none. A majority that answers may be unable to write.
	CommitAge time.Duration `cbor:"540,keyasint,omitempty"`
	// HasQuorum reports that the leader has recently heard from a majority.
	HasQuorum bool               `cbor:"3,keyasint,omitempty"`
	Updates   []Update           `cbor:"4,keyasint,omitempty"`
	Results   []Result           `cbor:"5,keyasint,omitempty"`
	Directory []directory.Result `cbor:"6,keyasint,omitempty"`
	Slides    []SlideChunk       `cbor:"8,keyasint,omitempty"`
	// PackedResults is written by AddResult, and is empty after DecodeReply.
	PackedResults    []byte            `cbor:"20,keyasint,omitempty"`
	Acknowledgements []Acknowledgement `cbor:"21,keyasint,omitempty"`
	// MissingBatches holds those of Probe.OverdueBatches that the leader does not hold. They or their acknowledgements were lost.
	MissingBatches []uint32 `cbor:"22,keyasint,omitempty"`
}
