package floor

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// ReceiptTimeout is how long an answer that presents a receipt after the reveal waits for the copy of the node that signed it.
	ReceiptTimeout = 30 * time.Second
	// stepPropagationTime bounds the time for which the holder of the epoch stamps on the old clock after a core has stepped.
	stepPropagationTime = time.Second
	// maxEntryTimeError bounds the error of a duration between two entries, whose times are whole seconds.
	maxEntryTimeError = 2 * time.Second
)

// ClockStep is the class time that a core's clock has skipped.
type ClockStep struct {
	_        struct{} `cbor:",toarray"`
	From, To timeline.ClassTime
}

// CommandTiming is what the node that sends a command about a quiz has read from its class clock.
type CommandTiming struct {
	// ArrivedAt is when the node got or made the request, and RepeatedAt when the author last repeated it.
	ArrivedAt  timeline.ClassTime `cbor:"1,keyasint,omitempty"`
	RepeatedAt timeline.ClassTime `cbor:"2,keyasint,omitempty"`
	// IsRetained marks a student's first answer at the node, which forwards it whatever the student does later.
	IsRetained bool `cbor:"3,keyasint,omitempty"`
	// Steps holds a core's recent steps, in ascending order. With IsReportOnly, the command does nothing but report them.
	Steps        []ClockStep `cbor:"4,keyasint,omitempty"`
	IsReportOnly bool        `cbor:"5,keyasint,omitempty"`
	// IsAbandoned marks a retained answer whose author has stopped repeating it.
	IsAbandoned bool `cbor:"6,keyasint,omitempty"`
	// ResumedAt follows the last time at which a core lacked a quorum, did not run, or saw a step.
	ResumedAt timeline.ClassTime `cbor:"7,keyasint,omitempty"`
	// Jump is the last time in which a core did not run. It was paused, or its own clock has stepped.
	Jump *ClockStep `cbor:"8,keyasint,omitempty"`
	// Rank accompanies Jump, and is the core's index in Command.Cores.
	Rank uint8 `cbor:"9,keyasint,omitempty"`
}

// quizTiming is what floor control knows of a quiz's close beside class.QuizState.
type quizTiming struct {
	// CloseIndex is that of the EventQuizClose, whose stamp follows CloseRequestedAt, and ExtensionIndex that of the last EventQuizExtend.
	CloseIndex       class.EventIndex   `cbor:"1,keyasint,omitempty"`
	CloseRequestedAt timeline.ClassTime `cbor:"2,keyasint,omitempty"`
	ExtensionIndex   class.EventIndex   `cbor:"3,keyasint,omitempty"`
	// SteppedTo is the end of the last step that has been applied. Each core reports the same step.
	SteppedTo timeline.ClassTime `cbor:"4,keyasint,omitempty"`
	// SkippedAfterClose is the class time that steps have taken from class.RevealDelay.
	SkippedAfterClose time.Duration `cbor:"5,keyasint,omitempty"`
	// ObservedStep is the newest VisitReport.Step.
	ObservedStep *ClockStep `cbor:"6,keyasint,omitempty"`
	// OpenedUnixSeconds dates the commit of the EventQuizOpen, or is 0.
	OpenedUnixSeconds uint32 `cbor:"7,keyasint,omitempty"`
	// LogClock is nil without OpenedUnixSeconds, and for a quiz from before disk format 7.
	LogClock *quizLogClock `cbor:"8,keyasint,omitempty"`
	// DefaultSigner applies to the students who have never had a member.Signer.
	DefaultSigner *answerSigner `cbor:"9,keyasint,omitempty"`
}

// getArrivalDeadline returns the class time from which an answer that reaches a node may have been chosen with the result known.
func (t *quizTiming) getArrivalDeadline(closesAt timeline.ClassTime) timeline.ClassTime {
	return closesAt.Add(class.RevealDelay + t.SkippedAfterClose)
}

type answerTimeliness uint8

const (
	answerChosenLate answerTimeliness = iota
	answerArrivedLate
	// answerTimely has a timely receipt. That does not bind the student, who may hold one for each option.
	answerTimely
	// answerRetained comes from a node that has retained it since a timely arrival, or has the receipt of the student's answerSigner.
	answerRetained
)

func (c *classState) classifyAnswer(quizIndex int, command *Command) answerTimeliness {
	closesAt := c.getQuizClose(quizIndex)
	switch deadline := c.quizzes[quizIndex].Timing.getArrivalDeadline(closesAt); {
	case closesAt == 0:
		return answerTimely
	case command.Request.Time >= closesAt:
		return answerChosenLate
	case command.Request.Receipt.Time >= deadline:
		return answerArrivedLate
	case command.Timing.IsRetained && command.Timing.ArrivedAt < deadline,
		cmp.Or(c.members[command.User].Signer, c.quizzes[quizIndex].Timing.DefaultSigner).hasSigned(&command.Request.Request):
		return answerRetained
	default:
		return answerTimely
	}
}

// isAnswerUndecided reports whether a later entry can still change the outcome of a student's answer.
func (c *classState) isAnswerUndecided(student *member, command *Command) bool {
	id := command.Request.QuizID
	if !c.shard.conditions.HasRules(RulesOfFormat4) {
		return c.isQuizTimeUnknown(id)
	}
	quizIndex := c.findQuiz(id)
	if quizIndex < 0 || c.head.Ended || student.getChoice(quizIndex) != 0 || student.LateQuiz >= id {
		return false
	}
	timing, current, timeliness := &c.quizzes[quizIndex].Timing, &c.head.Prompts.Quiz, c.classifyAnswer(quizIndex, command)
	mayFollowClose := timing.CloseIndex > c.final.Index && c.head.Epoch.Index != 0 && command.Request.Time >= timing.CloseRequestedAt
	switch {
	case c.isQuizTimeUnknown(id) || timing.ExtensionIndex > c.final.Index || mayFollowClose:
		return true
	case current.ID == id && current.IsInProgress():
		// The answer may only seem late because of a step that no core has reported yet.
		return timeliness == answerArrivedLate || timeliness == answerChosenLate && current.Phase == class.QuizOpen
	default:
		return timeliness == answerTimely && command.Request.Receipt.Time != 0 &&
			command.Timing.RepeatedAt.Sub(command.Timing.ArrivedAt) < ReceiptTimeout
	}
}

// isAnswerAbandoned reports whether an undecided answer has no author to refuse, and waits only for the copy of the node that signed it.
func (c *classState) isAnswerAbandoned(student *member, command Command) bool {
	command.Timing.RepeatedAt = command.Timing.ArrivedAt.Add(ReceiptTimeout)
	return command.Timing.IsAbandoned && !c.isAnswerUndecided(student, &command)
}

// applyQuizTimer applies the steps of a core's command, and then closes or reveals the quiz if that is still due.
func (c *classState) applyQuizTimer(command *Command, output Output) {
	// A command of formats 1 to 3 has no time.
	if now := command.Timing.ArrivedAt; now != 0 {
		if c.head.Prompts.Quiz.ID != command.Request.QuizID || !c.hasFinalQuizClose() {
			return
		}
		closesAt := c.applyUnreportedStep(c.applySteps(c.listSteps(command)), &command.Timing)
		if closesAt != c.final.Prompts.Quiz.ClosesAt {
			extension := class.Event{Kind: class.EventQuizExtend, ClosesAt: closesAt}
			c.quizzes[len(c.quizzes)-1].Timing.ExtensionIndex = c.appendEvent(extension, nil, output)
		}
		dueAt := closesAt
		if command.Request.Kind == class.RequestRevealQuiz {
			dueAt = c.quizzes[len(c.quizzes)-1].Timing.getArrivalDeadline(closesAt)
		}
		if now < dueAt || command.Timing.IsReportOnly ||
			command.Request.Kind == class.RequestRevealQuiz && c.mayLackAnswers(command, dueAt) {
			return
		}
	}
	if event := c.decideQuizPhase(command); event.Kind != 0 {
		c.appendEvent(event, nil, output)
	}
}

func (c *classState) recordObservedStep(step *ClockStep) {
	if step != nil && c.head.Prompts.Quiz.IsInProgress() {
		c.quizzes[len(c.quizzes)-1].Timing.ObservedStep = step
	}
}

// listSteps returns a core's steps and its jump. A pause of the core cannot be told from a step of its clock, which would shorten the
// quiz, so every jump extends it. Before disk format 8, a jump counted only if another node or the log's clock showed it to be a step.
func (c *classState) listSteps(command *Command) []ClockStep {
	timing, logClock := &command.Timing, c.quizzes[len(c.quizzes)-1].Timing.LogClock
	if timing.Jump == nil || !c.shard.conditions.HasRules(RulesOfFormat8) &&
		!logClock.recordJump(command, c.final.Prompts.Quiz.ClosesAt) && !c.isJumpObserved(timing.Jump) && !c.isJumpMissingFromLog(timing) {
		return timing.Steps
	}
	return append(slices.Clip(timing.Steps), *timing.Jump)
}

func (c *classState) isJumpObserved(jump *ClockStep) bool {
	observed := c.quizzes[len(c.quizzes)-1].Timing.ObservedStep
	return observed != nil && observed.To > jump.From &&
		(observed.To.Sub(observed.From)-jump.To.Sub(jump.From)).Abs() <= timeline.StepThreshold
}

// isJumpMissingFromLog reports whether the open quiz has lasted longer in class time than in the log, by as much as timing.Jump.
func (c *classState) isJumpMissingFromLog(timing *CommandTiming) bool {
	quiz, openedAt := &c.final.Prompts.Quiz, c.quizzes[len(c.quizzes)-1].Timing.OpenedUnixSeconds
	logged := time.Duration(int64(c.shard.conditions.UnixSeconds)-int64(openedAt)) * time.Second
	excess := timing.ArrivedAt.Sub(quiz.ClosesAt.Add(-quiz.Quiz.Duration)) - logged
	return openedAt != 0 && quiz.Phase == class.QuizOpen && excess > maxEntryTimeError &&
		(excess-timing.Jump.To.Sub(timing.Jump.From)).Abs() <= maxEntryTimeError
}

// announceQuizClose precedes claim's epoch. A client that has applied the opening with an earlier stamp would keep an earlier close.
func (c *classState) announceQuizClose(claim *EpochClaim, output Output) {
	quiz := &c.head.Prompts.Quiz
	if c.shard.conditions.HasRules(RulesOfFormat6) && quiz.Phase == class.QuizOpen && c.isQuizTimeUnknown(quiz.ID) {
		closesAt := min(max(claim.Time, c.final.Stamp).Add(quiz.Quiz.Duration), class.MaxStamp)
		if c.shard.conditions.HasRules(RulesOfFormat7) && claim.QuizID == quiz.ID && claim.QuizClosesAt > 0 {
			closesAt = min(closesAt, claim.QuizClosesAt)
		}
		c.appendEvent(class.Event{Kind: class.EventQuizExtend, ClosesAt: closesAt}, nil, output)
	}
}

// hasFinalQuizClose reports whether a quiz is in progress, and has a close that no unstamped event changes.
func (c *classState) hasFinalQuizClose() bool {
	head, final := &c.head.Prompts.Quiz, &c.final.Prompts.Quiz
	return head.IsInProgress() && head.ID == final.ID && head.Phase == final.Phase && final.ClosesAt != 0 &&
		c.quizzes[len(c.quizzes)-1].Timing.ExtensionIndex <= c.final.Index
}

// applySteps gives the quiz in progress the time back that steps have skipped, and returns its close.
func (c *classState) applySteps(steps []ClockStep) timeline.ClassTime {
	quiz, timing := &c.final.Prompts.Quiz, &c.quizzes[len(c.quizzes)-1].Timing
	closesAt, phaseStart := quiz.ClosesAt, quiz.ClosesAt
	if quiz.Phase == class.QuizOpen {
		phaseStart = closesAt.Add(-quiz.Quiz.Duration)
	}
	for _, step := range steps {
		if step.To.Sub(max(step.From, phaseStart, timing.SteppedTo)) <= timeline.StepThreshold {
			continue
		}
		skipped := step.To.Sub(max(step.From, phaseStart.Add(-stepPropagationTime), timing.SteppedTo))
		timing.SteppedTo = step.To
		// A core that was cut off can take a step after closesAt that other nodes, and their students, took before it.
		if quiz.Phase == class.QuizOpen && (step.From < closesAt || c.shard.conditions.HasRules(RulesOfFormat8)) {
			closesAt = min(closesAt.Add(skipped), class.MaxStamp)
		} else if step.From < timing.getArrivalDeadline(closesAt) {
			timing.SkippedAfterClose += skipped
		}
	}
	return closesAt
}

// scheduleRecount follows a change of the counts of the quiz id.
func (c *classState) scheduleRecount(id class.EventIndex) {
	s, quiz := c.shard, &c.head.Prompts.Quiz
	if quiz.ID == id && quiz.Phase == class.QuizRevealed && s.conditions.HasRules(RulesOfFormat4) && !slices.Contains(s.recounted, c) {
		s.recounted = append(s.recounted, c)
	}
}

// appendRecounts appends one event for all of an entry's answers to a revealed quiz.
func (s *Shard) appendRecounts(output Output) {
	for _, c := range s.recounted {
		if c.head.Prompts.Quiz.Phase == class.QuizRevealed && !c.head.Ended {
			c.appendEvent(class.Event{Kind: class.EventQuizRecount, Counts: new(c.quizzes[len(c.quizzes)-1].Counts)}, nil, output)
		}
	}
	s.recounted = nil
}
