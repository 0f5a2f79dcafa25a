package legacy

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// receiptTimeout is how long an answer that presents a receipt after the reveal waits for the copy of the node that signed it.
	receiptTimeout = 30 * time.Second
	// revealDelay is the least class time from a quiz's close to its reveal.
	revealDelay = 3 * time.Second
	// stepPropagationTime bounds the time for which the holder of the epoch stamps on the old clock after a core has stepped.
	stepPropagationTime = time.Second
	// maxEntryTimeError bounds the error of a duration between two entries, whose times are whole seconds.
	maxEntryTimeError = 2 * time.Second
)

// CommandTiming is what the node that sends a command about a quiz has read from its class clock.
type CommandTiming struct {
	// ArrivedAt is when the node got or made the request, and RepeatedAt when the author last repeated it.
	ArrivedAt  timeline.ClassTime `cbor:"1,keyasint,omitempty"`
	RepeatedAt timeline.ClassTime `cbor:"2,keyasint,omitempty"`
	// IsRetained marks a student's first answer at the node, which forwards it whatever the student does later.
	IsRetained bool `cbor:"3,keyasint,omitempty"`
	// Steps holds a core's recent steps, in ascending order. With IsReportOnly, the command does nothing but report them.
	Steps        []attendance.ClockStep `cbor:"4,keyasint,omitempty"`
	IsReportOnly bool                   `cbor:"5,keyasint,omitempty"`
	// IsAbandoned marks a retained answer whose author has stopped repeating it.
	IsAbandoned bool `cbor:"6,keyasint,omitempty"`
	// ResumedAt follows the last time at which a core lacked a quorum, did not run, or saw a step.
	ResumedAt timeline.ClassTime `cbor:"7,keyasint,omitempty"`
	// Jump is the last time in which a core did not run. It was paused, or its own clock has stepped. Since disk format 8,
	// cores report such times in Steps.
	Jump *attendance.ClockStep `cbor:"8,keyasint,omitempty"`
	// Rank accompanies Jump, and is the core's index in Command.Cores.
	Rank uint8 `cbor:"9,keyasint,omitempty"`
	// EarliestArrival is set while the clock of an answer's node may have jumped. The answer arrived between it and ArrivedAt.
	EarliestArrival timeline.ClassTime `cbor:"10,keyasint,omitempty"`
}

// quizTiming is what floor control knows of a quiz's close beside class.QuizState.
type quizTiming struct {
	// CloseIndex is that of the EventQuizClose, whose stamp follows CloseRequestedAt, and ExtensionIndex that of the last event
	// that has moved the close.
	CloseIndex       class.EventIndex   `cbor:"1,keyasint,omitempty"`
	CloseRequestedAt timeline.ClassTime `cbor:"2,keyasint,omitempty"`
	ExtensionIndex   class.EventIndex   `cbor:"3,keyasint,omitempty"`
	// SteppedTo is the end of the last step that has been applied. Each core reports the same step.
	SteppedTo timeline.ClassTime `cbor:"4,keyasint,omitempty"`
	// SkippedAfterClose is the class time that steps have taken from revealDelay.
	SkippedAfterClose time.Duration `cbor:"5,keyasint,omitempty"`
	// ObservedStep is the newest VisitReport.Step.
	ObservedStep *attendance.ClockStep `cbor:"6,keyasint,omitempty"`
	// OpenedUnixSeconds dates the commit of the EventQuizOpen, or is 0.
	OpenedUnixSeconds uint32 `cbor:"7,keyasint,omitempty"`
	// LogClock is nil without OpenedUnixSeconds, and for a quiz from before disk format 7.
	LogClock *quizLogClock `cbor:"8,keyasint,omitempty"`
	// DefaultSigner applies to the students who have never had a Sheet.Signer.
	DefaultSigner *Signer `cbor:"9,keyasint,omitempty"`
	// RestartIndex is that of the last EventQuizRestart.
	RestartIndex class.EventIndex `cbor:"540,keyasint,omitempty"`
}

// getArrivalDeadline returns the class time from which an answer that reaches a node may have been chosen with the result known.
func (t *quizTiming) getArrivalDeadline(closesAt timeline.ClassTime) timeline.ClassTime {
	return closesAt.Add(revealDelay + t.SkippedAfterClose)
}

// isQuizTimeUnknown reports whether the quiz id has a duration, and its opening no final stamp. No answer can be decided
// then. Logs without epochs have accepted such answers.
func (b *Quizzes) isQuizTimeUnknown(id class.EventIndex) bool {
	quiz := &b.state.Head.Prompts.Quiz
	return quiz.ID == id && quiz.Quiz.Duration != 0 && id > b.state.Final.Index && b.state.Head.Epoch.Index != 0
}

// getQuizClose returns the playout position from which an answer is late, or 0 while that has no final stamp.
func (b *Quizzes) getQuizClose(quizIndex int) timeline.ClassTime {
	if stamped := &b.state.Final.Prompts.Quiz; stamped.ID == b.getRecord(quizIndex).ID {
		return stamped.ClosesAt
	}
	return b.getRecord(quizIndex).ClosesAt
}

// answerLimits holds the class times by which an answer is classified.
type answerLimits struct {
	// closesAt is 0 while it has no final stamp.
	closesAt, arrivalDeadline timeline.ClassTime
	// secretUntil precedes arrivalDeadline if the end of the class has published the result earlier. It is 0 while that time is unknown.
	secretUntil timeline.ClassTime
}

func (b *Quizzes) getAnswerLimits(quizIndex int) answerLimits {
	quiz, closesAt, publishedAt := b.getRecord(quizIndex), b.getQuizClose(quizIndex), class.MaxStamp
	if b.state.Head.Ended && b.isUnrevealed(quiz.ID) {
		closesAt, publishedAt = cmp.Or(closesAt, class.MaxStamp), b.register.FindEndTime()
		if b.state.Final.Ended {
			closesAt = min(closesAt, b.state.Final.Stamp)
		}
	}
	deadline := quiz.Timing.getArrivalDeadline(closesAt)
	return answerLimits{closesAt: closesAt, arrivalDeadline: deadline, secretUntil: min(deadline, publishedAt)}
}

// ApplyTimer applies the steps of a core's command, and then closes or reveals the quiz if that is still due.
func (b *Quizzes) ApplyTimer(command *QuizCommand, appendEvent func(class.Event) class.EventIndex) {
	// A command of formats 1 to 3 has no time.
	if now := command.Timing.ArrivedAt; now != 0 {
		if b.state.Head.Prompts.Quiz.ID != command.Request.QuizID || !b.hasFinalQuizClose() {
			return
		}
		closesAt := b.applyUnreportedStep(b.applySteps(b.listSteps(command)), &command.Timing)
		if closesAt != b.state.Final.Prompts.Quiz.ClosesAt {
			extension := class.Event{Kind: class.EventQuizExtend, ClosesAt: closesAt}
			b.getNewest().Timing.ExtensionIndex = appendEvent(extension)
		}
		dueAt := closesAt
		if command.Request.Kind == class.RequestRevealQuiz {
			dueAt = b.getNewest().Timing.getArrivalDeadline(closesAt)
		}
		if now < dueAt || command.Timing.IsReportOnly ||
			command.Request.Kind == class.RequestRevealQuiz && b.mayLackAnswers(command, dueAt) {
			return
		}
	}
	if event := b.DecidePhase(command); event.Kind != 0 {
		appendEvent(event)
	}
}

// hasFinalQuizClose reports whether a quiz is in progress, and has a close that no unstamped event changes.
func (b *Quizzes) hasFinalQuizClose() bool {
	head, final := &b.state.Head.Prompts.Quiz, &b.state.Final.Prompts.Quiz
	return head.IsInProgress() && head.ID == final.ID && head.Phase == final.Phase && final.ClosesAt != 0 &&
		b.getNewest().Timing.ExtensionIndex <= b.state.Final.Index
}

// AnnounceClose returns the event that must precede an epoch which opens at epochTime, or a zero event. A client that has applied the
// opening with an earlier stamp would keep an earlier close. The claimant serves the quiz servedID, if any, with servedClose.
func (b *Quizzes) AnnounceClose(epochTime timeline.ClassTime, servedID class.EventIndex, servedClose timeline.ClassTime) class.Event {
	if b.needsRestart(servedID) {
		// The quiz must not seem closed until playout reaches the restart.
		return class.Event{Kind: class.EventQuizExtend, ClosesAt: class.MaxStamp}
	}
	quiz := &b.state.Head.Prompts.Quiz
	if !b.state.HasRules(replicated.RulesOfFormat6) || quiz.Phase != class.QuizOpen || !b.isQuizTimeUnknown(quiz.ID) {
		return class.Event{}
	}
	closesAt := min(max(epochTime, b.state.Final.Stamp).Add(quiz.Quiz.Duration), class.MaxStamp)
	if b.state.HasRules(replicated.RulesOfFormat7) && servedID == quiz.ID && servedClose > 0 {
		closesAt = min(closesAt, servedClose)
	}
	return class.Event{Kind: class.EventQuizExtend, ClosesAt: closesAt}
}
