package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Barrier is a core's linearizable read of a class's event count. It also fences the confirmations of
// every session of a teacher before TeacherSession.
type Barrier struct {
	Class          class.ID   `cbor:"1,keyasint"`
	Cores          link.Cores `cbor:"2,keyasint"`
	TeacherSession uint64     `cbor:"3,keyasint,omitempty"`
	// SentAt is returned in the result.
	SentAt timeline.ClassTime `cbor:"4,keyasint"`
}

// BarrierResult is the state of a class at the log entry of a Barrier.
type BarrierResult struct {
	// TeacherSession is the newest that any barrier has named.
	TeacherSession uint64             `cbor:"1,keyasint,omitempty"`
	SentAt         timeline.ClassTime `cbor:"2,keyasint"`
	// HeadIndex is the last committed event, and FinalIndex the last one with a final stamp.
	HeadIndex  class.EventIndex `cbor:"3,keyasint,omitempty"`
	FinalIndex class.EventIndex `cbor:"4,keyasint,omitempty"`
}

func (s *Shard) applyBarrier(index uint64, origin link.Address, barrier *Barrier, output Output) {
	if barrier.Class == 0 {
		return
	}
	if state := s.getOrCreateClass(barrier.Class, barrier.Cores); state.version.admitEntry(index) {
		state.teacherSession = max(state.teacherSession, barrier.TeacherSession)
		output.SendResult(origin, Result{Key: Key{Class: state.id}, Barrier: &BarrierResult{
			TeacherSession: state.teacherSession, SentAt: barrier.SentAt, HeadIndex: state.head.Index, FinalIndex: state.final.Index,
		}})
	}
}
