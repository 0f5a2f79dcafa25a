package relay

import (
	"cmp"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// maxBanReadCount bounds the callbacks, because a read of an outdated log epoch gets no answer.
	maxBanReadCount = 1024
	// banReadFlag keeps the sequences of reads apart from those of attendance reports.
	banReadFlag = 1 << 31
)

// banReads holds the callback of each unanswered read by its sequence number.
type banReads struct {
	lastSequence uint32
	callbacks    map[uint32]func()
}

// readBan implements fanout.Admission.ReadBan. A relay can reach a quorum while the cores, and so the events, lack an unban.
func (w *Worker) readBan(now timeline.Instant, student *link.Identity, handleLifted func()) {
	if !w.floor.ReachesQuorum(now, student.Class) {
		return
	}
	reads := &w.banReads
	if len(reads.callbacks) >= maxBanReadCount {
		clear(reads.callbacks)
	}
	// The first sequence follows the time, so that no answer to an earlier process matches.
	reads.lastSequence = (cmp.Or(reads.lastSequence, uint32(now)) + 1) | banReadFlag
	reads.callbacks[reads.lastSequence] = handleLifted
	w.floor.Submit(now, 0, &link.Identity{Class: student.Class, Role: link.RoleNode},
		class.Request{Kind: class.RequestListBans, Sequence: reads.lastSequence, User: student.User})
}

func (r *banReads) handleAnswer(answer *class.Answer) {
	if handleLifted := r.callbacks[answer.Sequence]; handleLifted != nil && answer.Outcome == class.OutcomeAccepted {
		handleLifted()
	}
	delete(r.callbacks, answer.Sequence)
}
