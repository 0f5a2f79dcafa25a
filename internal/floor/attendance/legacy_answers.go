package attendance

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// This file is the register's part of the frozen rules in package legacy. It tells a quiz's reveal in an entry before disk format 10
// which recorders may still hold answers that the log lacks.

const (
	// MaxRevealWait bounds the time with a quorum for which a reveal waits for answers, and in which an overdue node counts as alive.
	MaxRevealWait = 10 * time.Second
	// answerRepeatTime is the time in which a client that has changed nodes sends its unanswered requests to the new one.
	answerRepeatTime = 2 * class.RepeatInterval
	// maxPeriodAge is the age up to which a NodePeriod shows that its node is alive, while nodes report for a reveal.
	maxPeriodAge = 2 * time.Second
)

// RevealQuery describes a core's request to reveal the quiz in progress.
type RevealQuery struct {
	Cores link.Cores
	// Now is the core's class time. ResumedAt follows the last time at which it lacked a quorum, did not run, or saw a clock step.
	Now, ResumedAt timeline.ClassTime
	// Deadline is the time before which an answer must have reached a node.
	Deadline    timeline.ClassTime
	HasAnswered func(roster.Index) bool
}

// recordAnswerProgress applies a new report of the recorder with index.
func (a *Register) recordAnswerProgress(index int, report *VisitReport) {
	h := &a.history
	h.AnswersThrough = append(h.AnswersThrough, make([]timeline.ClassTime, max(index+1-len(h.AnswersThrough), 0))...)
	switch {
	case report.IsWHEP:
		// WHEP carries no answers.
		h.AnswersThrough[index] = class.MaxStamp
	case report.QuizID != 0 && report.QuizID == a.state.Head.Prompts.Quiz.ID:
		h.AnswersThrough[index] = min(report.Through, report.OldestAnswer)
	default:
		h.AnswersThrough[index] = report.Through
	}
}

// MayLackAnswers reports whether an answer to the quiz in progress may have reached a node before deadline, and not the log.
func (a *Register) MayLackAnswers(query *RevealQuery) bool {
	h, now, resumedAt, deadline := &a.history, query.Now, query.ResumedAt, query.Deadline
	hasTimedOut := func(dueAt timeline.ClassTime) bool { return now.Sub(max(dueAt, resumedAt)) > MaxRevealWait }
	if !a.state.HasRules(replicated.RulesOfFormat5) || hasTimedOut(deadline) {
		return false
	}
	// Floor control does not know the students who have joined a node since it was cut off.
	if h.hasCutOffNode(now.Add(-maxPeriodAge), deadline) {
		return true
	}
	isAwaited, mayLackStudents := make([]bool, len(a.recorders)), !a.isQuizReported(query.Cores, deadline)
	for index, r := range a.recorders {
		isAwaited[index] = !h.hasForwardedAnswers(index, deadline) &&
			a.state.Final.Prompts.Quiz.ClosesAt.Sub(r.Through) <= maxFailoverGap &&
			!hasTimedOut(r.Through.Add(VisitCheckpointInterval))
		// Nor does it know those of a relay that has died in an outage, or the relays of a core whose report was overdue by then.
		knownThrough := r.Through
		if slices.Contains(query.Cores[:], r.Origin.Node) {
			knownThrough = r.Through.Add(MaxReportDelay)
		}
		if isAwaited[index] && mayLackStudents && knownThrough < resumedAt && !hasTimedOut(resumedAt) {
			return true
		}
	}
	return a.hasAwaitedStudent(isAwaited, query)
}

// hasAwaitedStudent reports whether a student without an answer may have given one to a recorder whose index isAwaited marks.
func (a *Register) hasAwaitedStudent(isAwaited []bool, query *RevealQuery) bool {
	for index, list := range a.visitors {
		mayHoldAnswer := func(member roster.Index) bool {
			return !query.HasAnswered(member) && slices.ContainsFunc(a.students.Get(member).Visits.Open, func(visit openVisit) bool {
				return visit.RecorderIndex == index && !a.hasRepeatedAnswers(member, visit, query.Deadline)
			})
		}
		if isAwaited[index] && slices.ContainsFunc(list.members, mayHoldAnswer) {
			return true
		}
	}
	return false
}

// isQuizReported reports whether cores, and every relay that a parent has seen, have reported on the quiz's time up to deadline.
// A silent recorder then had no part in the quiz: it had stopped, or had dropped the class.
func (a *Register) isQuizReported(cores link.Cores, deadline timeline.ClassTime) bool {
	h, quiz := &a.history, &a.state.Final.Prompts.Quiz
	period := Interval{Start: max(quiz.ClosesAt.Add(-cmp.Or(quiz.Quiz.Duration, maxFailoverGap)), 0), End: deadline}
	lacksRelay := slices.ContainsFunc(h.Nodes, func(n nodeCoverage) bool {
		return !n.IsGateway && measureOverlap(n.Unreported, period) > 0
	})
	return a.state.HasRules(replicated.RulesOfFormat6) && h.haveCoresReportedPeriod(cores, period) && !lacksRelay
}

func (h *History) hasForwardedAnswers(recorderIndex int, through timeline.ClassTime) bool {
	return recorderIndex < len(h.AnswersThrough) && h.AnswersThrough[recorderIndex] >= through
}

// hasRepeatedAnswers reports whether member has left the silent node of visit for another, which has forwarded any repeated answer.
func (a *Register) hasRepeatedAnswers(member roster.Index, visit openVisit, deadline timeline.ClassTime) bool {
	student := a.students.Get(member)
	newest := student.Visits.Open[len(student.Visits.Open)-1]
	if newest == visit {
		// A later visit has ended.
		return visit.ResumedAt > a.recorders[visit.RecorderIndex].Through
	}
	// A node takes no answer until it has the class clock, which it has had since its first report.
	start := max(newest.Start, timeline.ClassTime(a.recorders[newest.RecorderIndex].ID))
	return newest.Session == visit.Session &&
		a.history.hasForwardedAnswers(newest.RecorderIndex, max(deadline, start.Add(answerRepeatTime)))
}

// ListAnswerHolders yields each member who has no answer, and has an open visit at a recorder that has not forwarded its answers
// through deadline. The second value is the Recorder.ID of the newest such visit. A member can be yielded more than once.
func (a *Register) ListAnswerHolders(deadline timeline.ClassTime, hasAnswered func(roster.Index) bool) iter.Seq2[roster.Index, uint64] {
	return func(yield func(roster.Index, uint64) bool) {
		for index, list := range a.visitors {
			if a.history.hasForwardedAnswers(index, deadline) {
				continue
			}
			for _, member := range list.members {
				if !hasAnswered(member) && a.findAnswerHolder(member, deadline) == index && !yield(member, a.recorders[index].ID) {
					return
				}
			}
		}
	}
}

// findAnswerHolder returns the index of the recorder of the newest visit of member that may hold an answer from before deadline, or -1.
func (a *Register) findAnswerHolder(member roster.Index, deadline timeline.ClassTime) int {
	for _, visit := range slices.Backward(a.students.Get(member).Visits.Open) {
		if !a.history.hasForwardedAnswers(visit.RecorderIndex, deadline) {
			return visit.RecorderIndex
		}
	}
	return -1
}

// FindDefaultAnswerHolder returns the ID of the relay's recorder that fell silent last before deadline. It may have had unreported visits.
func (a *Register) FindDefaultAnswerHolder(deadline timeline.ClassTime) (recorderID uint64, isFound bool) {
	var newest timeline.ClassTime
	for index, r := range a.recorders {
		if !a.tracker.IsCore(r.Origin.Node) && !a.history.hasForwardedAnswers(index, deadline) && r.Through > newest {
			recorderID, newest = r.ID, r.Through
		}
	}
	return recorderID, newest != 0
}
