package class

import "zuhra.academy/classroom/internal/codec"

// Event kinds without fields.
const (
	// EventSchedule makes a class that has not started wait for EventStart. Otherwise the teacher's first epoch starts it.
	EventSchedule EventKind = iota + 48
	EventStart
	// EventHandsLowered tells the students that the hand queue was emptied.
	EventHandsLowered
)

// Request kinds of a class's lifecycle.
const (
	// RequestSchedule, from a gateway, and RequestStart, from the teacher or a core, cause the event of the same name.
	RequestSchedule RequestKind = iota + 80
	RequestStart
	// RequestReadLifecycle comes from a gateway.
	RequestReadLifecycle
)

// Lifecycle says whether a class has started and has a teacher. The zero value waits for the first teacher.
type Lifecycle struct {
	// NeedsStart is set from EventSchedule to EventStart.
	NeedsStart, HasStarted bool
	// HasTeacher is set while a teacher holds the epoch. DepartureIndex is the event with which a core last took it from one.
	HasTeacher     bool
	DepartureIndex EventIndex
	// TeacherName is that of the newest teacher.
	TeacherName string
}

// IsAway reports whether the class has started and has no teacher.
func (l *Lifecycle) IsAway() bool { return l.HasStarted && !l.HasTeacher }

// IsLive reports whether the class has started, has a teacher and has not ended.
func (s *State) IsLive() bool { return s.Lifecycle.HasStarted && s.Lifecycle.HasTeacher && !s.Ended }

// Apply applies event if it changes the lifecycle.
func (l *Lifecycle) Apply(event *Event) {
	switch {
	case event.Kind == EventSchedule:
		l.NeedsStart = !l.HasStarted
	case event.Kind == EventStart:
		l.NeedsStart, l.HasStarted = false, true
	case event.Kind == EventEpoch && event.User != "":
		l.HasTeacher, l.HasStarted, l.TeacherName = true, !l.NeedsStart, event.Name
	case event.Kind == EventEpoch && l.HasTeacher:
		l.HasTeacher, l.DepartureIndex = false, event.Index
	}
}

func appendLifecycle(dst []byte, l *Lifecycle) []byte {
	dst = appendBool(appendBool(appendBool(dst, l.NeedsStart), l.HasStarted), l.HasTeacher)
	return codec.AppendBytes(codec.AppendUint(dst, l.DepartureIndex), l.TeacherName)
}

func readLifecycle(reader *codec.Reader) Lifecycle {
	return Lifecycle{
		NeedsStart: readBool(reader), HasStarted: readBool(reader), HasTeacher: readBool(reader),
		DepartureIndex: readIndex(reader), TeacherName: string(reader.ReadBytes(MaxNameSize)),
	}
}
