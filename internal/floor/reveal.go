package floor

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// MaxRevealWait bounds the time with a quorum for which a reveal waits for answers, and in which an overdue node counts as alive.
	MaxRevealWait = 10 * time.Second
	// answerRepeatTime is the time in which a client that has changed nodes sends its unanswered requests to the new one.
	answerRepeatTime = 2 * class.RepeatInterval
	// maxPeriodAge is the age up to which a NodePeriod shows that its node is alive, while nodes report for a reveal.
	maxPeriodAge = 2 * time.Second
)

// recordAnswerProgress applies a new report of the recorder with index.
func (c *classState) recordAnswerProgress(index int, report *VisitReport) {
	h := &c.lifecycle
	h.AnswersThrough = append(h.AnswersThrough, make([]timeline.ClassTime, max(index+1-len(h.AnswersThrough), 0))...)
	switch {
	case report.IsWHEP:
		// WHEP carries no answers.
		h.AnswersThrough[index] = class.MaxStamp
	case report.QuizID != 0 && report.QuizID == c.head.Prompts.Quiz.ID:
		h.AnswersThrough[index] = min(report.Through, report.OldestAnswer)
	default:
		h.AnswersThrough[index] = report.Through
	}
}

// mayLackAnswers reports whether an answer to the quiz in progress may have reached a node before deadline, and not the log.
// command is a core's class.RequestRevealQuiz.
func (c *classState) mayLackAnswers(command *Command, deadline timeline.ClassTime) bool {
	h, now, resumedAt := &c.lifecycle, command.Timing.ArrivedAt, command.Timing.ResumedAt
	hasTimedOut := func(dueAt timeline.ClassTime) bool { return now.Sub(max(dueAt, resumedAt)) > MaxRevealWait }
	if !c.shard.conditions.HasRules(RulesOfFormat5) || hasTimedOut(deadline) {
		return false
	}
	// Floor control does not know the students who have joined a node since it was cut off.
	if h.hasCutOffNode(now.Add(-maxPeriodAge), deadline) {
		return true
	}
	isAwaited, mayLackStudents := make([]bool, len(c.recorders)), !c.isQuizReported(command.Cores, deadline)
	for index, r := range c.recorders {
		isAwaited[index] = !h.hasForwardedAnswers(index, deadline) && c.final.Prompts.Quiz.ClosesAt.Sub(r.Through) <= maxFailoverGap &&
			!hasTimedOut(r.Through.Add(VisitCheckpointInterval))
		// Nor does it know those of a relay that has died in an outage, or the relays of a core whose report was overdue by then.
		knownThrough := r.Through
		if slices.Contains(command.Cores[:], r.Origin.Node) {
			knownThrough = r.Through.Add(MaxReportDelay)
		}
		if isAwaited[index] && mayLackStudents && knownThrough < resumedAt && !hasTimedOut(resumedAt) {
			return true
		}
	}
	return slices.Contains(isAwaited, true) && slices.ContainsFunc(c.students, func(student *member) bool {
		return student.getChoice(len(c.quizzes)-1) == 0 && slices.ContainsFunc(student.Visits.Open, func(visit openVisit) bool {
			return isAwaited[visit.RecorderIndex] && !c.hasRepeatedAnswers(student, visit, deadline)
		})
	})
}

// isQuizReported reports whether cores, and every relay that a parent has seen, have reported on the quiz's time up to deadline.
// A silent recorder then had no part in the quiz: it had stopped, or had dropped the class.
func (c *classState) isQuizReported(cores link.Cores, deadline timeline.ClassTime) bool {
	h, quiz := &c.lifecycle, &c.final.Prompts.Quiz
	period := interval{Start: max(quiz.ClosesAt.Add(-cmp.Or(quiz.Quiz.Duration, maxFailoverGap)), 0), End: deadline}
	lacksCore := slices.ContainsFunc(cores.GetNodes(), func(core link.NodeID) bool {
		index, isFound := h.findNode(core)
		return !isFound || len(subtractIntervals([]interval{period}, h.Nodes[index].Reported)) > 0
	})
	lacksRelay := slices.ContainsFunc(h.Nodes, func(n nodeCoverage) bool {
		return !n.IsGateway && measureOverlap(n.Unreported, period) > 0
	})
	return c.shard.conditions.HasRules(RulesOfFormat6) && !lacksCore && !lacksRelay
}

func (h *lifecycleHistory) hasForwardedAnswers(recorderIndex int, through timeline.ClassTime) bool {
	return recorderIndex < len(h.AnswersThrough) && h.AnswersThrough[recorderIndex] >= through
}

// hasRepeatedAnswers reports whether student has left the silent node of visit for another, which has forwarded any repeated answer.
func (c *classState) hasRepeatedAnswers(student *member, visit openVisit, deadline timeline.ClassTime) bool {
	newest := student.Visits.Open[len(student.Visits.Open)-1]
	if newest == visit {
		// A later visit has ended.
		return visit.ResumedAt > c.recorders[visit.RecorderIndex].Through
	}
	// A node takes no answer until it has the class clock, which it has had since its first report.
	start := max(newest.Start, timeline.ClassTime(c.recorders[newest.RecorderIndex].ID))
	return newest.Session == visit.Session &&
		c.lifecycle.hasForwardedAnswers(newest.RecorderIndex, max(deadline, start.Add(answerRepeatTime)))
}
