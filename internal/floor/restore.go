package floor

import (
	"errors"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/hands"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

// RestorePart implements StateMachine.
func (s *Shard) RestorePart(part *Part) (bool, error) {
	install, err := s.DecodePart(part)
	return err == nil && install(), err
}

// DecodePart is the step of RestorePart that may run on any goroutine. install is the rest. The shard retains part.Data.
func (s *Shard) DecodePart(part *Part) (install func() (isRestored bool), err error) {
	var snapshot classSnapshot
	final, err := replicated.DecodeFirst(part.Data, &snapshot)
	if err != nil {
		return nil, fmt.Errorf("decode class %d: %w", part.ID, err)
	}
	state, err := s.restoreClass(&snapshot, final)
	if err != nil {
		return nil, fmt.Errorf("restore class %d: %w", part.ID, err)
	}
	part.finalIndex, part.auditCount = state.final.Index, state.auditCount
	state.id, state.version = class.ID(part.ID), replicated.NewRestoredVersion(part.Index)
	return func() bool {
		if s.readClass(class.ID(part.ID)).version.ChangedIndex > part.Index {
			return false
		}
		if state.firstFile != 0 {
			state.changeFiles(FileChange{DeleteBelow: state.firstFile})
		}
		if state.isArchived && !state.keepsEvents && (s.classes[state.id] != nil || s.archives[state.id].keepsEvents) {
			state.changeFiles(FileChange{DeletesEvents: true})
		}
		s.classes[state.id] = state
		delete(s.archives, state.id)
		if state.isArchived {
			s.compactArchive(state)
		}
		return true
	}, nil
}

// newClassFromSnapshot returns the class of snapshot without its events, members and questions.
func (s *Shard) newClassFromSnapshot(snapshot *classSnapshot) *classState {
	state, members, lifecycle := &replicated.Class{Conditions: &s.conditions}, roster.New(), &snapshot.Lifecycle
	state.MinGeneration = snapshot.MinGeneration
	state.Head.Board.OmitPoints()
	tracker := availability.New(state, lifecycle.Outages, lifecycle.Cores)
	register := attendance.New(state, members, tracker,
		&attendance.Snapshot{Recorders: snapshot.Recorders, Gaps: snapshot.Gaps, Liveness: lifecycle.Liveness, History: lifecycle.History})
	book := quizzes.New(state, members, register, snapshot.Quizzes)
	return &classState{
		shard: s, id: snapshot.ID, cores: snapshot.Cores, legacy: snapshot.legacyStamping, creation: snapshot.Creation,
		isArchived: snapshot.IsArchived, firstFile: snapshot.FirstFile, auditCount: snapshot.AuditCount, keepsEvents: snapshot.KeepsEvents,
		state: state, head: &state.Head, final: &state.Final, lastReleases: snapshot.LastReleases,
		teacher: lifecycle.Teacher, teacherSession: snapshot.EpochTeacherSession, takeovers: snapshot.Takeovers,
		shownPages: snapshot.ShownPages, slides: snapshot.Slides, boardSession: snapshot.BoardSession, devices: snapshot.Devices,
		members: members, sessions: roster.NewColumn(members, cloneSessions), banRefusals: roster.NewColumn[roster.Counter](members, nil),
		generations: roster.NewColumn[memberGenerations](members, nil),

		hands: hands.New(state, members), questions: questions.New(state, members), register: register, tracker: tracker,
		quizzes: book, preparedQuizzes: snapshot.PreparedQuizzes,
		writes: snapshot.Writes, timetable: snapshot.Timetable,
		removals: lifecycle.Removals, logClock: lifecycle.LogClock, isConverted: lifecycle.IsConverted,
		legacyQuizzes: legacy.NewQuizzes(state, members, register, book),
		legacyRemovals: legacy.Removals{
			Idle: lifecycle.IdleRemovals, Delayed: lifecycle.DelayedRemovals, CutOff: lifecycle.CutOffRemovals,
			UnixSeconds: lifecycle.RemovalUnixSeconds,
		},
	}
}

// restoreClass returns the class of snapshot. final is the encoded class.State that follows snapshot.
func (s *Shard) restoreClass(snapshot *classSnapshot, final []byte) (*classState, error) {
	c := s.newClassFromSnapshot(snapshot)
	if err := c.restoreEvents(snapshot, final); err != nil {
		return nil, err
	}
	return c, c.restoreMembers(snapshot)
}

// restoreMembers follows the restoration of the events.
func (c *classState) restoreMembers(snapshot *classSnapshot) error {
	for index := range snapshot.Members {
		if err := c.restoreMember(&snapshot.Members[index], index < snapshot.HandCount); err != nil {
			return fmt.Errorf("member %d: %w", index, err)
		}
	}
	c.hands.FinishRestore(snapshot.LastHandNumber, c.register)
	return errors.Join(c.register.FinishRestore(), c.questions.Restore(&snapshot.Snapshot), c.quizzes.CheckRestored())
}

func (c *classState) restoreEvents(snapshot *classSnapshot, final []byte) error {
	c.recent, c.unstamped = snapshot.Recent, snapshot.Unstamped
	if err := c.restoreStates(final); err != nil {
		return err
	}
	for i := range c.recent {
		if index, expected := c.recent[i].Index, int64(c.final.Index)-int64(len(c.recent)-1-i); index == 0 ||
			int64(index) != expected {
			return fmt.Errorf("recent event %d has index %d, expected %d", i, index, expected)
		}
	}
	for i := range c.unstamped {
		if index := c.unstamped[i].Event.Index; index == 0 || index != c.head.Index+1 {
			return fmt.Errorf("unstamped event %d has index %d, expected %d", i, index, c.head.Index+1)
		}
		c.head.Apply(&c.unstamped[i].Event.Event)
	}
	return nil
}

func (c *classState) restoreMember(record *memberRecord, isHandRaised bool) error {
	if _, isRepeated := c.members.FindMember(record.User); isRepeated || slices.Contains(record.Sessions, nil) {
		return fmt.Errorf("user %q is repeated, or has a null session", record.User)
	}
	member := c.members.AddMember(roster.Person{User: record.User, Name: record.Name})
	if len(record.Sessions) > 0 {
		*c.sessions.Modify(member) = record.Sessions
	}
	if refused := (roster.Counter{Session: record.RefusedSession, Sequence: record.RefusedSequence}); refused != (roster.Counter{}) {
		*c.banRefusals.Modify(member) = refused
	}
	if record.Generation != 0 {
		*c.generations.Modify(member) = memberGenerations{first: record.Generation - record.GenerationSpan, last: record.Generation}
	}
	c.questions.RestoreAuthor(member, questions.Author{
		AskedAt: record.AskedAt, AskedCount: record.QuestionCount, WaitingCount: record.WaitingQuestionCount,
		Closed: record.ClosedQuestions,
	})
	c.legacyQuizzes.RestoreSheet(member, record.Sheet)
	hand := hands.Hand{Number: record.HandNumber}
	hand.LinkQuality, hand.TurnCount = record.LinkQuality, record.TurnCount
	hand.Newest, hand.TimeToLive = roster.Counter{Session: record.HandSession, Sequence: record.HandSequence}, record.HandTimeToLive
	return errors.Join(
		c.hands.RestoreHand(member, hand, isHandRaised),
		c.register.RestoreStudent(member, attendance.Student{Row: record.Row, Visits: record.Visits, VisitSession: record.VisitSession}),
		c.quizzes.RestoreAnswers(member, record.Choices, record.LateChoices),
	)
}
