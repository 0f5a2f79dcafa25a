package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/floor/logtime"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/removals"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// classSnapshot starts a class's part. The encoded class.State of the finally stamped events follows it,
// outside CBOR, so that a large board is not copied. Applying Unstamped to that gives the head state.
type classSnapshot struct {
	snapshotPrefix
	// Members has the HandCount raised hands in queue order, then the other students by row, then everyone else by user ID.
	Members []memberRecord `cbor:"6,keyasint,omitempty"`
	snapshotSuffix
}

// membersKey is the CBOR key of classSnapshot.Members.
const membersKey = 6

// snapshotPrefix holds the fields of a classSnapshot that precede its members.
type snapshotPrefix struct {
	ID        class.ID         `cbor:"1,keyasint"`
	Cores     link.Cores       `cbor:"2,keyasint"`
	Recent    []Event          `cbor:"4,keyasint,omitempty"`
	Unstamped []unstampedEvent `cbor:"5,keyasint,omitempty"`
	legacyStamping
	LastReleases [class.SlotCount]class.EventIndex `cbor:"31,keyasint,omitzero"`
	BoardSession uint64                            `cbor:"96,keyasint,omitempty"`
}

// snapshotSuffix holds the fields of a classSnapshot that follow its members.
type snapshotSuffix struct {
	HandCount int              `cbor:"7,keyasint,omitempty"`
	Quizzes   []quizzes.Record `cbor:"9,keyasint,omitempty"`
	questions.Snapshot
	Recorders      []attendance.Recorder `cbor:"12,keyasint,omitempty"`
	LastHandNumber uint32                `cbor:"50,keyasint,omitempty"`
	Slides         board.Slides          `cbor:"20,keyasint,omitempty"`

	// The keys 8 and 13 belong to version2Class.
	IsArchived bool             `cbor:"60,keyasint,omitempty"`
	FirstFile  FileID           `cbor:"61,keyasint,omitempty"`
	AuditCount uint32           `cbor:"62,keyasint,omitempty"`
	Gaps       []attendance.Gap `cbor:"63,keyasint,omitempty"`

	Lifecycle           lifecycleSnapshot     `cbor:"70,keyasint,omitzero"`
	Writes              fence.History         `cbor:"110,keyasint,omitzero"`
	EpochTeacherSession uint64                `cbor:"111,keyasint,omitempty"`
	Takeovers           []timeline.ClassTime  `cbor:"190,keyasint,omitempty"`
	ShownPages          board.ShownPages      `cbor:"200,keyasint,omitzero"`
	PreparedQuizzes     quizzes.Prepared      `cbor:"350,keyasint,omitzero"`
	Timetable           timetableState        `cbor:"500,keyasint,omitzero"`
	Devices             deviceHistory         `cbor:"620,keyasint,omitzero"`
	Creation            classCreation         `cbor:"830,keyasint,omitzero"`
	KeepsEvents         bool                  `cbor:"700,keyasint,omitempty"`
	MinGeneration       replicated.Generation `cbor:"720,keyasint,omitempty"`
}

// lifecycleSnapshot holds what a classSnapshot stores about the time in which the class ran.
type lifecycleSnapshot struct {
	Teacher class.UserID `cbor:"1,keyasint,omitempty"`
	attendance.Liveness
	Outages availability.OutageHistory `cbor:"4,keyasint,omitzero"`
	attendance.History
	IdleRemovals       []legacy.IdleRemoval     `cbor:"16,keyasint,omitempty"`
	Cores              availability.CoreHistory `cbor:"17,keyasint,omitzero"`
	DelayedRemovals    []legacy.DelayedRemoval  `cbor:"18,keyasint,omitempty"`
	CutOffRemovals     []legacy.DelayedRemoval  `cbor:"710,keyasint,omitempty"`
	RemovalUnixSeconds uint32                   `cbor:"711,keyasint,omitempty"`
	// The four fields of removals above belong to package legacy, and are empty once IsConverted is set.
	IsConverted bool            `cbor:"800,keyasint,omitempty"`
	LogClock    logtime.Clock   `cbor:"801,keyasint,omitzero"`
	Removals    removals.Timers `cbor:"802,keyasint,omitempty"`
}

// memberRecord holds what all components store about one member. The components document the fields.
type memberRecord struct {
	User                 class.UserID            `cbor:"1,keyasint"`
	Name                 string                  `cbor:"2,keyasint,omitempty"`
	HandSession          uint64                  `cbor:"3,keyasint,omitempty"`
	HandSequence         uint32                  `cbor:"4,keyasint,omitempty"`
	Sessions             sessionList             `cbor:"5,keyasint,omitempty"`
	Row                  int                     `cbor:"6,keyasint,omitempty"`
	Visits               attendance.VisitHistory `cbor:"7,keyasint,omitzero"`
	Choices              quizzes.Choices         `cbor:"8,keyasint,omitzero"`
	AskedAt              timeline.ClassTime      `cbor:"9,keyasint,omitempty"`
	QuestionCount        uint32                  `cbor:"10,keyasint,omitempty"`
	WaitingQuestionCount uint32                  `cbor:"11,keyasint,omitempty"`
	HandNumber           uint32                  `cbor:"50,keyasint,omitempty"`
	HandTimeToLive       uint8                   `cbor:"60,keyasint,omitempty"`
	legacy.Sheet
	RefusedSession  uint64               `cbor:"110,keyasint,omitempty"`
	RefusedSequence uint32               `cbor:"111,keyasint,omitempty"`
	VisitSession    uint64               `cbor:"12,keyasint,omitempty"`
	LinkQuality     class.LinkQuality    `cbor:"270,keyasint,omitempty"`
	TurnCount       uint8                `cbor:"271,keyasint,omitempty"`
	ClosedQuestions []questions.Question `cbor:"272,keyasint,omitempty"`
	// Generation is memberGenerations.last, and GenerationSpan its distance from the first.
	Generation     replicated.Generation `cbor:"720,keyasint,omitempty"`
	GenerationSpan replicated.Generation `cbor:"721,keyasint,omitempty"`
	LateChoices    quizzes.Choices       `cbor:"800,keyasint,omitzero"`
}
