package floor

import (
	"cmp"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// PartID names a part of a StateMachine: a class's ID in a shard, and 0 in the directory.
type PartID uint64

// Part is the state of one part after the log entry at Index, which is the last that changed it.
type Part struct {
	ID    PartID `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
	Data  []byte `cbor:"3,keyasint"`
	// finalIndex is the last event in the board of Data. PreparePart and DecodePart set it.
	finalIndex class.EventIndex
	// auditCount is the number of audit records that Data refers to. DecodePart sets it.
	auditCount uint32
}

// partVersion is the position of a part in the log.
type partVersion struct {
	changedIndex, restoredIndex uint64
}

// admitEntry reports whether the part lacks the entry at index, and if so records the change.
func (v *partVersion) admitEntry(index uint64) bool {
	if index <= v.restoredIndex {
		return false
	}
	v.changedIndex = index
	return true
}

// classSnapshot starts a class's part. The encoded class.State of the finally stamped events follows it,
// outside CBOR, so that a large board is not copied. Applying Unstamped to that gives the head state.
type classSnapshot struct {
	ID        class.ID         `cbor:"1,keyasint"`
	Cores     link.Cores       `cbor:"2,keyasint"`
	Recent    []Event          `cbor:"4,keyasint,omitempty"`
	Unstamped []unstampedEvent `cbor:"5,keyasint,omitempty"`
	legacyStamping
	LastReleases [class.SlotCount]class.EventIndex `cbor:"31,keyasint,omitzero"`
	BoardSession uint64                            `cbor:"96,keyasint,omitempty"`
	// Members starts with the HandCount members whose hands are raised, in queue order.
	Members   []*member `cbor:"6,keyasint,omitempty"`
	HandCount int       `cbor:"7,keyasint,omitempty"`

	Quizzes        []QuizRecord      `cbor:"9,keyasint,omitempty"`
	Questions      []waitingQuestion `cbor:"10,keyasint,omitempty"`
	LastQuestionID class.QuestionID  `cbor:"11,keyasint,omitempty"`
	Recorders      []recorder        `cbor:"12,keyasint,omitempty"`

	LastHandNumber uint32 `cbor:"50,keyasint,omitempty"`

	Slides []slideRecord `cbor:"20,keyasint,omitempty"`

	// The keys 8 and 13 belong to version2Class.
	IsArchived bool       `cbor:"60,keyasint,omitempty"`
	FirstFile  FileID     `cbor:"61,keyasint,omitempty"`
	AuditCount uint32     `cbor:"62,keyasint,omitempty"`
	Gaps       []interval `cbor:"63,keyasint,omitempty"`

	Lifecycle lifecycleHistory `cbor:"70,keyasint,omitzero"`

	Writes         writeHistory `cbor:"110,keyasint,omitzero"`
	TeacherSession uint64       `cbor:"111,keyasint,omitempty"`

	Takeovers []timeline.ClassTime `cbor:"190,keyasint,omitempty"`

	ShownPages ShownPages `cbor:"200,keyasint,omitzero"`
}

// ListParts implements StateMachine.
func (s *Shard) ListParts(afterIndex uint64) []PartID {
	var ids []PartID
	for id, state := range s.classes {
		if state.version.changedIndex > afterIndex {
			ids = append(ids, PartID(id))
		}
	}
	for id, archived := range s.archives {
		if archived.version.changedIndex > afterIndex {
			ids = append(ids, PartID(id))
		}
	}
	slices.Sort(ids)
	return ids
}

// EncodePart implements StateMachine.
func (s *Shard) EncodePart(id PartID) Part {
	part, encoding := s.PreparePart(id)
	part.Data = encoding.Encode()
	return part
}

// PreparePart is EncodePart in steps. The Encoding yields the part's Data.
func (s *Shard) PreparePart(id PartID) (Part, Encoding) {
	state := s.readClass(class.ID(id))
	part := Part{ID: id, Index: state.version.changedIndex, finalIndex: state.final.Index}
	return part, state.prepareFinalState(EncodeBody(state.takeSnapshot()))
}

// RestorePart implements StateMachine.
func (s *Shard) RestorePart(part *Part) (bool, error) {
	install, err := s.DecodePart(part)
	return err == nil && install(), err
}

// DecodePart is the step of RestorePart that may run on any goroutine. install is the rest. The shard retains part.Data.
func (s *Shard) DecodePart(part *Part) (install func() (isRestored bool), err error) {
	var snapshot classSnapshot
	final, err := decodeMode.UnmarshalFirst(part.Data, &snapshot)
	if err != nil {
		return nil, fmt.Errorf("decode class %d: %w", part.ID, err)
	}
	state, err := s.restoreClass(&snapshot, final)
	if err != nil {
		return nil, fmt.Errorf("restore class %d: %w", part.ID, err)
	}
	part.finalIndex, part.auditCount = state.final.Index, state.auditCount
	state.id, state.version = class.ID(part.ID), partVersion{changedIndex: part.Index, restoredIndex: part.Index}
	return func() bool {
		if s.readClass(class.ID(part.ID)).version.changedIndex > part.Index {
			return false
		}
		if state.firstFile != 0 {
			state.changeFiles(FileChange{DeleteBelow: state.firstFile})
		}
		s.classes[state.id] = state
		delete(s.archives, state.id)
		if state.isArchived {
			s.compactArchive(state)
		}
		return true
	}, nil
}

func (c *classState) takeSnapshot() classSnapshot {
	snapshot := classSnapshot{
		ID: c.id, Cores: c.cores, legacyStamping: c.legacy, LastReleases: c.lastReleases, Slides: c.slides,
		Recent: c.recent, Unstamped: c.unstamped, HandCount: len(c.hands), BoardSession: c.boardSession,
		Quizzes: c.quizzes, Questions: c.questions, LastQuestionID: c.lastQuestionID, Recorders: c.recorders,
		IsArchived: c.isArchived, FirstFile: c.firstFile, AuditCount: c.auditCount, Gaps: c.gaps, Lifecycle: c.lifecycle,
	}
	snapshot.Members, snapshot.LastHandNumber, snapshot.Writes = slices.Clone(c.hands), c.lastHandNumber, c.writes
	snapshot.TeacherSession, snapshot.Takeovers = c.teacherSession, c.takeovers
	snapshot.ShownPages = c.shownPages
	// Sorting the students too would take a third of the time for a large class.
	var others []*member
	for _, listed := range c.members {
		if listed.Row == 0 {
			others = append(others, listed)
		}
	}
	slices.SortFunc(others, func(a, b *member) int { return cmp.Compare(a.User, b.User) })
	for _, listed := range slices.Concat(c.students, others) {
		if listed.HandNumber == 0 {
			snapshot.Members = append(snapshot.Members, listed)
		}
	}
	return snapshot
}

func (s *Shard) restoreClass(snapshot *classSnapshot, final []byte) (*classState, error) {
	state := s.newClassState(snapshot.ID, snapshot.Cores)
	state.legacy, state.lastReleases = snapshot.legacyStamping, snapshot.LastReleases
	state.slides, state.lifecycle, state.writes = snapshot.Slides, snapshot.Lifecycle, snapshot.Writes
	state.teacherSession, state.takeovers = snapshot.TeacherSession, snapshot.Takeovers
	state.quizzes, state.questions, state.lastQuestionID = snapshot.Quizzes, snapshot.Questions, snapshot.LastQuestionID
	state.recorders, state.gaps, state.shownPages = snapshot.Recorders, snapshot.Gaps, snapshot.ShownPages
	state.isArchived, state.firstFile, state.auditCount = snapshot.IsArchived, snapshot.FirstFile, snapshot.AuditCount
	state.recent, state.unstamped, state.boardSession = snapshot.Recent, snapshot.Unstamped, snapshot.BoardSession
	if err := state.restoreStates(final); err != nil {
		return nil, err
	}
	for i := range state.recent {
		if index, expected := state.recent[i].Index, int64(state.final.Index)-int64(len(state.recent)-1-i); index == 0 ||
			int64(index) != expected {
			return nil, fmt.Errorf("recent event %d has index %d, expected %d", i, index, expected)
		}
	}
	for i := range state.unstamped {
		if index := state.unstamped[i].Event.Index; index == 0 || index != state.head.Index+1 {
			return nil, fmt.Errorf("unstamped event %d has index %d, expected %d", i, index, state.head.Index+1)
		}
		state.head.Apply(&state.unstamped[i].Event.Event)
	}
	for i, restored := range snapshot.Members {
		if restored == nil {
			return nil, fmt.Errorf("member %d is null", i)
		}
		state.members[restored.User] = restored
		if i < snapshot.HandCount {
			state.hands = append(state.hands, restored)
		} else if restored.HandNumber != 0 {
			return nil, fmt.Errorf("member %d has hand number %d, but the queue has %d hands", i, restored.HandNumber, snapshot.HandCount)
		}
	}
	if err := state.restoreHandNumbers(snapshot.LastHandNumber); err != nil {
		return nil, err
	}
	return state, state.restoreReferences()
}
