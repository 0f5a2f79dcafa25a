package class

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// EventEpoch makes Holder the only one who stamps events. For a teacher, User is RedactedTeacher and Name the display name.
// Both are empty for a core. Before disk format 9, User was the teacher's ID.
// Floor control stamps this event itself, and with it the events after FinalIndex. Package stamping has the rules.
const EventEpoch EventKind = 8

// RedactedTeacher replaces the teacher's ID in an EventEpoch, which every student receives.
const RedactedTeacher UserID = "*"

// WatermarkLifetime is how far past the holder's newest watermark a client plays speakers. So a client that
// lacks a release plays its speaker for at most this long, and the slot's next grant starts no sooner.
const WatermarkLifetime = 1500 * time.Millisecond

// Epoch is the result of the EventEpoch events so far. The zero value has no holder.
type Epoch struct {
	// Index, Stamp and FinalIndex are those of the newest.
	Index      EventIndex
	Stamp      timeline.ClassTime
	FinalIndex EventIndex
	// Holder identifies a session of a teacher or a process of a core, and Teacher the last such session.
	Holder, Teacher uint64
	// TeacherStamp is the stamp of the last epoch of Teacher.
	TeacherStamp timeline.ClassTime
}

// IsHeldByTeacher reports whether the holder is a teacher's session.
func (e *Epoch) IsHeldByTeacher() bool { return e.Index != 0 && e.Holder == e.Teacher }

// Apply applies event if it is an EventEpoch.
func (e *Epoch) Apply(event *Event) {
	if event.Kind != EventEpoch {
		return
	}
	e.Index, e.Stamp, e.FinalIndex, e.Holder = event.Index, event.Stamp, event.FinalIndex, event.Holder
	if event.User != "" {
		e.Teacher, e.TeacherStamp = event.Holder, event.Stamp
	}
}

// AppendEpoch appends the encoding of epoch.
func AppendEpoch(dst []byte, epoch *Epoch) []byte {
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, epoch.Index), epoch.Stamp), epoch.FinalIndex)
	// The two are usually equal, which then costs one byte.
	dst = codec.AppendUint(codec.AppendUint(dst, epoch.Holder), epoch.Holder^epoch.Teacher)
	if epoch.Holder == epoch.Teacher {
		return dst
	}
	return codec.AppendUint(dst, epoch.TeacherStamp)
}

// ReadEpoch decodes an Epoch.
func ReadEpoch(reader *codec.Reader) Epoch {
	epoch := Epoch{Index: readIndex(reader), Stamp: readStamp(reader), FinalIndex: readIndex(reader)}
	epoch.Holder = reader.ReadUint(math.MaxUint64)
	epoch.Teacher = epoch.Holder ^ reader.ReadUint(math.MaxUint64)
	epoch.TeacherStamp = epoch.Stamp
	if epoch.Holder != epoch.Teacher {
		epoch.TeacherStamp = readStamp(reader)
	}
	return epoch
}
