package directory

import (
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
)

// MaxClassNameSize bounds a class name, in bytes.
const MaxClassNameSize = 128

// ClassRecord is the directory's entry for a class.
type ClassRecord struct {
	Name  string          `cbor:"1,keyasint"`
	Route link.ClassRoute `cbor:"2,keyasint"`
	Ended bool            `cbor:"3,keyasint,omitempty"`
	// Generation grows with each change of Route.Cores.
	Generation uint32           `cbor:"4,keyasint,omitempty"`
	Schedule   Schedule         `cbor:"20,keyasint,omitzero"`
	Creator    replicated.Actor `cbor:"5,keyasint,omitzero"`
	// EndUnixSeconds is 0 for a class that ended before format version 3.
	EndUnixSeconds uint32 `cbor:"6,keyasint,omitempty"`
	// RetentionUnixSeconds replaces an unknown end in the retention. It is the time of the first check for expired classes, or
	// replicated.Conditions.MaxUnixSeconds of the end.
	RetentionUnixSeconds uint32 `cbor:"150,keyasint,omitempty"`
	// IsDeleted applies to the slides, the board and the attendance.
	IsDeleted bool `cbor:"7,keyasint,omitempty"`
	// MayHaveEnded and MayBeDeleted are set before the shard is asked for that change.
	MayHaveEnded bool `cbor:"110,keyasint,omitempty"`
	MayBeDeleted bool `cbor:"111,keyasint,omitempty"`
	// ReplacedCores holds the last core that each position of Route.Cores has lost since disk format 7, or 0.
	ReplacedCores link.Cores `cbor:"8,keyasint,omitzero"`
	// TeacherRegion is the region that gets the primary core of a class that was created without cores.
	TeacherRegion string `cbor:"270,keyasint,omitempty"`
	// CreatedUnixSeconds is set if Route.StartUnixSeconds is the time of the placement, and not of the creation.
	CreatedUnixSeconds uint32 `cbor:"271,keyasint,omitempty"`
	// Recording applies if Schedule.IsRecorded is set.
	Recording RecordingSettings `cbor:"230,keyasint,omitzero"`
	// ScheduleRevision counts the changes of Schedule, and the attempts to end the class, which conflict with them.
	ScheduleRevision uint32 `cbor:"311,keyasint,omitempty"`
	// Milestones holds those that a gateway has reported.
	Milestones Milestones `cbor:"312,keyasint,omitempty"`
	// IsDormant, in the result of an OperationList, marks a class with cores that nobody can start until it is due.
	IsDormant bool `cbor:"500,keyasint,omitempty"`
	// DormantPeriods is in ascending order. The last can lie in the future.
	DormantPeriods []DormantPeriod `cbor:"700,keyasint,omitempty"`
	Succession     Succession      `cbor:"830,keyasint,omitzero"`
	// LastTombstoneID is that of the newest tombstone at the creation of the class.
	LastTombstoneID tombstone.ID `cbor:"831,keyasint,omitempty"`
	// ErasureCheck identifies a log epoch of the class's shard, and the erasures that a gateway has repeated in it.
	ErasureCheck uint64 `cbor:"832,keyasint,omitempty"`
}

// MayPrecedeAttendance reports whether the class may be from disk format 1, which recorded no visits. Creator exists since format 3.
func (r *ClassRecord) MayPrecedeAttendance() bool {
	return r.Creator == replicated.Actor{} && r.MayHaveRun()
}

func (r *ClassRecord) changeCores(cores link.Cores, conditions replicated.Conditions) {
	for index, core := range r.Route.Cores {
		if core != cores[index] && conditions.HasRules(replicated.RulesOfFormat7) {
			r.ReplacedCores[index] = core
		}
	}
	r.Route.Cores, r.Generation = cores, r.Generation+1
}

// IsAdopted reports whether r replaces a record that a rollback has lost. Every other class has a time of creation.
func (r *ClassRecord) IsAdopted() bool {
	return r.Ended && r.Route.StartUnixSeconds == 0 && r.CreatedUnixSeconds == 0
}

// HasPendingChange reports whether the class's shard may be ahead of Ended or IsDeleted.
func (r *ClassRecord) HasPendingChange() bool {
	return r.MayHaveEnded && !r.Ended || r.MayBeDeleted && !r.IsDeleted
}

// Schedule is stored for the gateways. api.Schedule documents its fields.
type Schedule struct {
	Title               string `cbor:"1,keyasint,omitempty"`
	StartUnixSeconds    int64  `cbor:"2,keyasint,omitempty"`
	AwayTimeoutSeconds  uint32 `cbor:"3,keyasint,omitempty"`
	StartTimeoutSeconds uint32 `cbor:"4,keyasint,omitempty"`
	ExpectedViewerCount uint32 `cbor:"241,keyasint,omitempty"`
	IsRecorded          bool   `cbor:"230,keyasint,omitempty"`
	// MaxLayerCount is MaxVideoLayer + 1, or 0 for no limit.
	MaxLayerCount uint8  `cbor:"310,keyasint,omitempty"`
	Course        string `cbor:"311,keyasint,omitempty"`
	ExternalID    string `cbor:"312,keyasint,omitempty"`

	HasViewerCode    bool `cbor:"860,keyasint,omitempty"`
	RefusesWHEP      bool `cbor:"861,keyasint,omitempty"`
	RefusesDownloads bool `cbor:"862,keyasint,omitempty"`
	// ViewerCodeKey is random. It is set together with HasViewerCode, and stays, so that every code that was shown can be resolved.
	ViewerCodeKey string `cbor:"863,keyasint,omitempty"`
}
