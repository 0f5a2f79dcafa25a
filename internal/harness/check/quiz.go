package check

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// quizTarget is the target of the checks of quizzes.
const quizTarget = "quiz"

// quizCall is one request about a quiz, and its outcome.
type quizCall struct {
	User class.UserID
	Kind class.RequestKind
	// Quiz is the quiz's ID, which is 0 for an opening that was not accepted.
	Quiz     class.EventIndex
	Choice   class.Choice       `json:",omitempty"`
	Position timeline.ClassTime `json:",omitempty"`
	// SentClassTime is the class time of Sent, or 0 if the client has played nothing.
	SentClassTime timeline.ClassTime `json:",omitempty"`
	// Answered is timeline.Never for a request without a final answer.
	Sent, Answered timeline.Instant
	Refusal        class.Refusal     `json:",omitempty"`
	Status         *class.QuizStatus `json:",omitempty"`
	// HadResults is set if the client had applied the quiz's reveal when it sent the request.
	HadResults bool `json:",omitempty"`
	// IsExcused is set if a blackout or the lack of any path kept the request from every node for deliveryTimeout.
	IsExcused bool `json:",omitempty"`
	// oldClosesAt is the quiz's close on the clock of Position, if a step has moved it since. The audit sets it.
	oldClosesAt timeline.ClassTime
	// earliestCloseAt is the true time before which the quiz must be open, or 0 if that is unknown. The audit sets it.
	earliestCloseAt timeline.Instant
}

func (c *quizCall) isAccepted() bool { return c.Answered != timeline.Never && c.Refusal == 0 }

// mayFollowReveal reports whether the call was still unanswered when the reveal of quiz was due.
func (c *quizCall) mayFollowReveal(quiz *class.QuizState) bool {
	return quiz.IsLate(c.getAnswerTime().Add(-class.RevealDelay))
}

// isTimelyInTrueTime reports whether the tap must count, whatever the class clock and the quiz's events say.
func (c *quizCall) isTimelyInTrueTime() bool {
	return c.Sent < c.earliestCloseAt && (!c.IsExcused || c.Answered < c.earliestCloseAt.Add(class.RevealDelay))
}

// getAnswerTime returns the class time of Answered. SentClassTime follows the last played frame, so it lags Position after a step.
func (c *quizCall) getAnswerTime() timeline.ClassTime {
	return max(cmp.Or(c.SentClassTime, c.Position.Add(liveDeadline)), c.Position).Add(c.Answered.Sub(c.Sent))
}

func (r *Recorder) newQuizCall(now timeline.Instant, request *class.Request) *quizCall {
	if !request.Kind.IsQuiz() {
		return nil
	}
	call := &quizCall{
		User: r.config.User, Kind: request.Kind, Quiz: request.QuizID, Choice: request.Choice, Position: request.Time,
		Sent: now, Answered: timeline.Never, HadResults: request.QuizID < r.events.revealIndex,
	}
	if r.hasClockOffset {
		call.SentClassTime = timeline.ClassTime(now) + r.clockOffset
	}
	return call
}

// finishQuizCall records the final answer to call, which is nil if the client leaves without one.
func (r *Recorder) finishQuizCall(now timeline.Instant, call *quizCall, answer *class.Answer) {
	if call.Answered != timeline.Never {
		r.addVerdict(metricQuizAnswerErrors, call.Sent, verdictFailed)
		return
	}
	d := now.Sub(call.Sent)
	if answer != nil {
		call.Answered, call.Refusal, call.Status, call.Quiz = now, answer.Refusal, answer.Quiz, max(call.Quiz, answer.Index)
	}
	if call.Kind == class.RequestAnswerQuiz {
		call.IsExcused = d > deliveryTimeout && (r.config.Link.isRequestExcused(call.Sent, deliveryTimeout) || r.lacksPath(call.Sent))
		wait := timedAnswer{interval{call.Sent, now}, answer != nil, metricQuizAnswer, metricQuizAnswerFailover}
		r.timedAnswers = append(r.timedAnswers, wait)
	}
	r.config.Class.updateData(func(data *classData) { data.QuizCalls = append(data.QuizCalls, *call) })
}

// computePageDigest ignores the close of a quiz, which comes from a stamp that may be provisional.
func computePageDigest(page uint16, data []byte) uint64 {
	if page != class.PromptsPage {
		return computeDigest(data)
	}
	prompts, err := class.DecodePrompts(data)
	if err != nil {
		return 0
	}
	prompts.Quiz.ClosesAt = 0
	return computeDigest((&class.State{Prompts: prompts}).AppendPage(nil, page))
}

func arePromptsEqual(a, b *class.Event) bool {
	encodeFields := func(event *class.Event) []byte {
		return class.AppendEvent(nil, &class.Event{
			Kind: event.Kind, Quiz: event.Quiz, Results: event.Results, Question: event.Question,
			Counts: event.Counts, ClosesAt: event.ClosesAt, QuizID: event.QuizID,
		})
	}
	return !a.Kind.IsPrompt() || bytes.Equal(encodeFields(a), encodeFields(b))
}

// auditQuizzes compares the calls with the quizzes that the class's events describe.
func (a *audit) auditQuizzes() {
	quizzes := map[class.EventIndex]class.QuizState{}
	var current class.QuizState
	for index := range a.Events {
		if a.Events[index].Event == nil {
			continue
		}
		event := *a.Events[index].Event
		event.Stamp = a.Events[index].getStamp()
		if event.Kind == class.EventQuizReveal {
			a.evaluateEvent(metricQuizLeaks, event.Index, current.Phase != class.QuizClosed || !current.IsLate(event.Stamp))
		}
		if event.Kind == class.EventQuizExtend && event.ClosesAt != class.MaxStamp {
			a.markTapsOnTheOldClock(&current, event.ClosesAt)
		}
		if earlier, isKnown := quizzes[event.QuizID]; isKnown && event.Kind == class.EventEarlierRecount {
			a.evaluateEvent(metricQuizLeaks, event.Index, earlier.Phase != class.QuizRevealed)
			earlier.Results = *event.Results
			quizzes[event.QuizID] = earlier
		}
		current.Apply(&event)
		quizzes[current.ID] = current
	}
	calls := map[class.EventIndex][]*quizCall{}
	for index := range a.QuizCalls {
		call := &a.QuizCalls[index]
		calls[call.Quiz] = append(calls[call.Quiz], call)
	}
	delete(calls, 0)
	for _, id := range slices.Sorted(maps.Keys(calls)) {
		// metricLostEvents evaluates an opening that no client has applied, as at the end of a run.
		if len(calls[id]) > 1 || calls[id][0].Kind != class.RequestOpenQuiz || a.findReplayEvent(id) != nil {
			a.auditQuiz(id, new(quizzes[id]), calls[id])
		}
	}
}

// markTapsOnTheOldClock precedes the extension of quiz to closesAt. A position before the quiz's opening on the
// new clock was read before the client's clock stepped. So was one that seems timely although the quiz's true time was over.
func (a *audit) markTapsOnTheOldClock(quiz *class.QuizState, closesAt timeline.ClassTime) {
	overAt := timeline.Never
	for _, call := range a.QuizCalls {
		// The opening has its final stamp before any call is accepted.
		if call.Quiz == quiz.ID && call.Kind != class.RequestReadQuiz && call.isAccepted() {
			overAt = min(overAt, call.Answered.Add(quiz.Quiz.Duration+liveDeadline))
		}
	}
	for index := range a.QuizCalls {
		call := &a.QuizCalls[index]
		if call.Quiz == quiz.ID && call.oldClosesAt == 0 && (call.Position < closesAt.Add(-quiz.Quiz.Duration) || call.Sent > overAt) {
			call.oldClosesAt = min(quiz.ClosesAt, closesAt)
		}
	}
}

// choiceEvidence bounds when floor control recorded one student's choice of one option.
type choiceEvidence struct {
	// sent is the first tap that was not refused, and acknowledged the first answer that named the choice, or Never.
	sent, acknowledged timeline.Instant
	// isInResults is set if floor control had recorded the choice before the reveal was due, or in time for a recount.
	isInResults bool
}

type studentChoice struct {
	user   class.UserID
	choice class.Choice
}

// collectEvidence also returns the choice that each student's answers first named.
func (a *audit) collectEvidence(
	quiz *class.QuizState,
	calls []*quizCall,
) (map[studentChoice]choiceEvidence, map[class.UserID]class.Choice) {
	evidence, recorded := map[studentChoice]choiceEvidence{}, map[class.UserID]class.Choice{}
	for _, call := range calls {
		if call.Kind != class.RequestAnswerQuiz {
			continue
		}
		key := studentChoice{call.User, call.Choice}
		if call.Refusal == class.RefusalAlreadyAnswered && call.Status != nil {
			key.choice = call.Status.Choice
		}
		known, isKnown := evidence[key]
		if !isKnown {
			known = choiceEvidence{sent: timeline.Never, acknowledged: timeline.Never}
		}
		if call.Refusal == 0 {
			known.sent = min(known.sent, call.Sent)
		}
		if call.isAccepted() || key.choice != call.Choice {
			known.acknowledged = min(known.acknowledged, call.Answered)
			isRecounted := call.getAnswerTime() < a.End.Add(-2*writeDeadline)
			known.isInResults = known.isInResults || !call.mayFollowReveal(quiz) || isRecounted
			if recorded[call.User] == 0 {
				recorded[call.User] = key.choice
			}
		}
		evidence[key] = known
	}
	return evidence, recorded
}

// findEarliestClose returns a lower bound of the true time of quiz's close, or 0 if calls lack its opening.
func findEarliestClose(quiz *class.QuizState, calls []*quizCall) timeline.Instant {
	expiresAt, requestedAt := timeline.Instant(0), timeline.Never
	for _, call := range calls {
		switch call.Kind {
		case class.RequestOpenQuiz:
			expiresAt = call.Sent.Add(quiz.Quiz.Duration)
		case class.RequestCloseQuiz:
			requestedAt = min(requestedAt, call.Sent)
		}
	}
	return min(expiresAt, requestedAt)
}

func (a *audit) auditQuiz(id class.EventIndex, quiz *class.QuizState, calls []*quizCall) {
	evidence, recorded := a.collectEvidence(quiz, calls)
	earliestCloseAt := findEarliestClose(quiz, calls)
	var correct class.Choice
	for _, call := range calls {
		switch call.Kind {
		case class.RequestOpenQuiz:
			correct = call.Choice
		case class.RequestAnswerQuiz:
			call.earliestCloseAt = earliestCloseAt
			a.auditQuizAnswer(quiz, call, recorded[call.User], evidence[studentChoice{call.User, call.Choice}].sent)
		}
	}
	evaluateResults := func(results *class.QuizResults, from, until timeline.Instant) {
		a.evaluateEvent(
			metricQuizHistogram,
			id,
			correct != 0 && results.Correct != correct || !matchesEvidence(results, evidence, from, until),
		)
	}
	for _, call := range calls {
		if call.Kind == class.RequestReadQuiz && call.Status != nil {
			evaluateResults(&call.Status.Results, call.Sent, call.Answered)
		}
	}
	if quiz.Phase == class.QuizRevealed {
		evaluateResults(&quiz.Results, timeline.Never, timeline.Never)
	} else if quiz.ID == 0 || quiz.IsLate(a.End.Add(-a.getRevealDeadline())) {
		a.evaluateEvent(metricQuizHistogram, id, true)
	}
}

// getRevealDeadline returns the longest time from a quiz's close to its reveal, which waits up to 10 s for a failed node.
func (d *classData) getRevealDeadline() time.Duration {
	if d.HasFault {
		return 14 * time.Second
	}
	return 2 * writeDeadline
}

// auditQuizAnswer evaluates one tap. recorded is the choice that the student's answers first named, and firstSent the
// student's first tap of this option.
func (a *audit) auditQuizAnswer(quiz *class.QuizState, call *quizCall, recorded class.Choice, firstSent timeline.Instant) {
	if call.Answered == timeline.Never {
		return
	}
	sample, isRepetition, isLate := Sample{User: call.User, Time: call.Sent}, firstSent < call.Sent, quiz.IsLate(call.Position)
	hasLeaked := call.Status != nil && call.Status.Results != class.QuizResults{} || call.HadResults && call.isAccepted() && !isRepetition
	a.measures[metricQuizLeaks].addVerdict(failIf(hasLeaked), sample)
	v := verdictFailed
	switch call.Refusal {
	case 0:
		v = failIf(recorded != call.Choice || isLate && !isRepetition)
	case class.RefusalAlreadyAnswered:
		v = failIf(call.Status == nil || call.Status.Choice != recorded || recorded == call.Choice)
	case class.RefusalQuizClosed, class.RefusalAnswerUnverified:
		if call.isTimelyInTrueTime() {
			break
		}
		quiz = &class.QuizState{ClosesAt: cmp.Or(call.oldClosesAt, quiz.ClosesAt)}
		if v = verdictPassed; !quiz.IsLate(call.Position) {
			// No playout is further behind than liveDeadline, so a later tap is that of a suspended or disconnected client.
			isStale := quiz.IsLate(call.SentClassTime.Add(-liveDeadline))
			v = excuseIf(call.mayFollowReveal(quiz) && (call.IsExcused || isStale))
		}
	}
	a.measures[metricQuizAnswerErrors].addVerdict(v, sample)
}

// matchesEvidence reports whether results count every choice acknowledged before from, and none that was first sent
// after until. Once every tap is answered, both bounds are equal.
func matchesEvidence(results *class.QuizResults, evidence map[studentChoice]choiceEvidence, from, until timeline.Instant) bool {
	var least, most [class.MaxOptionCount + 1]uint32
	for key, known := range evidence {
		if known.acknowledged < from && (from != timeline.Never || known.isInResults) {
			least[key.choice]++
		}
		if known.sent != timeline.Never && known.sent <= until {
			most[key.choice]++
		}
	}
	for index, count := range results.Counts {
		if count < least[index+1] || count > most[index+1] {
			return false
		}
	}
	return true
}
