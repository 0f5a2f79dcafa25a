package directory

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

// EndedPageLength bounds the records of one OperationListEnded.
const EndedPageLength = 100

// Operation discriminates Command.
type Operation uint8

// Directory operations.
const (
	// OperationCreate binds Name to Route, unless a live class has that name. The class gets the first free ID from Route.ID.
	OperationCreate Operation = iota + 1
	// OperationLookup reads the class with Name and Route.ID or, if that is 0, the newest class with Name.
	OperationLookup
	// OperationList reads the classes that have not ended, in order of creation, unless they have Digest.
	OperationList
	// OperationEnd marks the class Route.ID as ended.
	OperationEnd
	// OperationChangeCores gives the class Route.ID the cores of Route, if it still has Generation.
	OperationChangeCores
	// OperationListEnded reads the newest ended classes that match Ended.
	OperationListEnded
	// OperationMarkDeleted sets IsDeleted of the class Route.ID.
	OperationMarkDeleted
	// OperationPrepareEnd and OperationPrepareDeletion set MayHaveEnded and MayBeDeleted of the class Route.ID.
	OperationPrepareEnd
	OperationPrepareDeletion
	// OperationSetLogEpoch gives Route.LogEpoch to the running classes of Route.Shard. Only logs before disk format 10 have it.
	OperationSetLogEpoch
	// OperationAdopt adds the missing records of Inventory, which is that of Route.Shard.
	OperationAdopt
	// OperationMatchLink adds LinkID to the class Route.ID, if that has Name. It then reads the newest EndedPageLength classes with
	// Name and LinkID, oldest first.
	OperationMatchLink
	// OperationSetRecording gives Recording to the class Route.ID, if that has the previous revision.
	OperationSetRecording
	// OperationAdoptRecording gives the adopted class Route.ID an unpublished recording, unless it has one.
	OperationAdoptRecording
)

// EndedQuery selects ended classes. A zero field selects all.
type EndedQuery struct {
	Name string `cbor:"1,keyasint,omitempty"`
	// Before selects the classes that were created before the one with this ID.
	Before class.ID `cbor:"2,keyasint,omitempty"`
	// ExpiryUnixSeconds selects the classes that are not deleted, and that started and ended before it.
	ExpiryUnixSeconds uint32 `cbor:"3,keyasint,omitempty"`
	// RetentionSeconds accompanies ExpiryUnixSeconds, and is the least age of those classes.
	RetentionSeconds uint32 `cbor:"730,keyasint,omitempty"`
	Filter           Filter `cbor:"311,keyasint,omitzero"`
	// IncludesRunning also selects the classes that have not ended.
	IncludesRunning bool `cbor:"312,keyasint,omitempty"`
	// MayHaveLostRecording selects the classes for which ClassRecord.MayHaveLostRecording is true.
	MayHaveLostRecording bool `cbor:"313,keyasint,omitempty"`
}

// matches ignores ExpiryUnixSeconds and RetentionSeconds.
func (q *EndedQuery) matches(record *ClassRecord) bool {
	isListed := (record.Ended || q.IncludesRunning) && (!q.MayHaveLostRecording || record.MayHaveLostRecording())
	return isListed && (q.Name == "" || q.Name == record.Name) && q.Filter.matchesRecord(record)
}

// Command is one log entry of the directory. Reads are entries too, which makes them
// linearizable.
type Command struct {
	// Token is the idempotency key. The client makes it unique across clients and restarts.
	Token      uint64           `cbor:"1,keyasint"`
	Operation  Operation        `cbor:"2,keyasint"`
	Name       string           `cbor:"3,keyasint,omitempty"`
	Route      link.ClassRoute  `cbor:"4,keyasint"`
	Generation uint32           `cbor:"5,keyasint,omitempty"`
	Schedule   Schedule         `cbor:"20,keyasint,omitzero"`
	Creator    replicated.Actor `cbor:"6,keyasint,omitzero"`
	Digest     uint64           `cbor:"7,keyasint,omitempty"`
	Ended      EndedQuery       `cbor:"8,keyasint,omitzero"`
	// IsNameFolded makes OperationCreate compare names by FoldClassName. The logs of earlier formats lack it, and must
	// replay with the same IDs.
	IsNameFolded bool `cbor:"9,keyasint,omitempty"`
	// SessionTime, in OperationList, is that of the gateway's newest session.
	SessionTime time.Duration `cbor:"111,keyasint,omitempty"`
	// SessionClock, in OperationList, is the current reading of the gateway's session clock.
	SessionClock time.Duration `cbor:"760,keyasint,omitempty"`
	Inventory    Inventory     `cbor:"160,keyasint,omitzero"`
	// LinkID is a digest of a teacher's or moderator's token.
	LinkID uint64 `cbor:"170,keyasint,omitempty"`
	// Recording holds the new settings of OperationSetRecording.
	Recording RecordingSettings `cbor:"230,keyasint,omitzero"`
	// Usage belongs to OperationUsage.
	Usage []Usage `cbor:"242,keyasint,omitempty"`
	// Membership belongs to OperationMembership.
	Membership *membership.Command `cbor:"240,keyasint,omitzero"`
	// ScheduleRevision belongs to OperationSetSchedule.
	ScheduleRevision uint32 `cbor:"311,keyasint,omitempty"`
	// Milestones, AfterEvent, FailedEvent and Gateway belong to the operations on the event log.
	Milestones  Milestones  `cbor:"312,keyasint,omitempty"`
	AfterEvent  EventID     `cbor:"313,keyasint,omitempty"`
	FailedEvent EventID     `cbor:"500,keyasint,omitempty"`
	Gateway     link.NodeID `cbor:"314,keyasint,omitempty"`
	// SuccessorID belongs to OperationSucceed.
	SuccessorID class.ID `cbor:"830,keyasint,omitempty"`
	// Tombstones and ErasureCheck belong to the operations on the tombstones.
	Tombstones   tombstone.Request `cbor:"831,keyasint,omitzero"`
	ErasureCheck uint64            `cbor:"832,keyasint,omitempty"`
	// CourseBan belongs to the operations on the course bans.
	CourseBan CourseBan `cbor:"860,keyasint,omitzero"`
	// TeacherRegion belongs to OperationCreate, and Fence also to the commands for which NeedsFence is true.
	TeacherRegion string       `cbor:"270,keyasint,omitempty"`
	Fence         *fence.Fence `cbor:"110,keyasint,omitzero"`
}

// Result answers the Command with the same Token.
type Result struct {
	Token uint64 `cbor:"1,keyasint"`
	// Records is empty if the class was not found.
	Records []ClassRecord `cbor:"2,keyasint,omitempty"`
	// IsConflict reports that another command created the live class in Records, or that a precondition has refused a write to it.
	IsConflict bool `cbor:"3,keyasint,omitempty"`
	// IsOutcomeUnknown reports that the directory has discarded its decision on a write. No further copy takes effect.
	IsOutcomeUnknown bool `cbor:"500,keyasint,omitempty"`
	// IsFull reports that replicated.Conditions refused a creation.
	IsFull bool `cbor:"4,keyasint,omitempty"`
	// IsBeforeUnknown reports that no class has the ID in EndedQuery.Before.
	IsBeforeUnknown bool `cbor:"161,keyasint,omitempty"`
	// Digest identifies the content of a OperationList. Unlike a counter, it stays right after the restore of a backup.
	Digest uint64 `cbor:"5,keyasint,omitempty"`
	// SessionTime is a reading that the session clock has reached, so that session numbers grow across a restart.
	SessionTime time.Duration `cbor:"111,keyasint,omitempty"`
	// Events has one element for each of Records, which holds its class.
	Events []Event `cbor:"311,keyasint,omitempty"`
	// Tombstones and the directory's LogEpoch answer an operation on the tombstones.
	Tombstones tombstone.Reply `cbor:"830,keyasint,omitzero"`
	LogEpoch   link.LogEpoch   `cbor:"831,keyasint,omitempty"`
	// RepeatedDeletionCount, in the result of an OperationList, changes when a merge of tombstones has deleted a class.
	RepeatedDeletionCount uint32 `cbor:"832,keyasint,omitempty"`
	// CourseBans, like Records, answers an OperationList whose Digest has changed.
	CourseBans CourseBans `cbor:"860,keyasint,omitempty"`
	// Usage answers OperationUsage.
	Usage Usage `cbor:"242,keyasint,omitzero"`
	// Membership answers OperationMembership.
	Membership *membership.Result `cbor:"240,keyasint,omitzero"`
	// Fence answers a fenced write that has had no effect, and must be repeated with it. OperationList returns one for later creations.
	Fence *fence.Fence `cbor:"110,keyasint,omitzero"`
}
