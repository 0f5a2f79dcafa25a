package legacy

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// This file keeps a forward step of the class clock from shortening a quiz.

// minQuizStep is the class time that a step or a core's stall must exceed to extend a quiz. A playout delay varies by as much.
const minQuizStep = 150 * time.Millisecond

// RecordObservedStep takes the Step of each new attendance.VisitReport.
func (b *Quizzes) RecordObservedStep(step *attendance.ClockStep) {
	if step != nil && b.state.Head.Prompts.Quiz.IsInProgress() {
		b.getNewest().Timing.ObservedStep = step
	}
}

// listSteps returns a core's steps and its jump. A pause of the core cannot be told from a step of its clock, which would shorten the
// quiz, so every jump extends it. Before disk format 8, a jump counted only if another node or the log's clock showed it to be a step.
func (b *Quizzes) listSteps(command *QuizCommand) []attendance.ClockStep {
	timing, logClock := &command.Timing, b.getNewest().Timing.LogClock
	if timing.Jump == nil || !b.state.HasRules(replicated.RulesOfFormat8) &&
		!logClock.recordJump(command, b.state.Final.Prompts.Quiz.ClosesAt) && !b.isJumpObserved(timing.Jump) &&
		!b.isJumpMissingFromLog(timing) {
		return timing.Steps
	}
	return append(slices.Clip(timing.Steps), *timing.Jump)
}

func (b *Quizzes) isJumpObserved(jump *attendance.ClockStep) bool {
	observed := b.getNewest().Timing.ObservedStep
	return observed != nil && observed.To > jump.From &&
		(observed.To.Sub(observed.From)-jump.To.Sub(jump.From)).Abs() <= timeline.StepThreshold
}

// isJumpMissingFromLog reports whether the open quiz has lasted longer in class time than in the log, by as much as timing.Jump.
func (b *Quizzes) isJumpMissingFromLog(timing *CommandTiming) bool {
	quiz, openedAt := &b.state.Final.Prompts.Quiz, b.getNewest().Timing.OpenedUnixSeconds
	logged := time.Duration(int64(b.state.UnixSeconds)-int64(openedAt)) * time.Second
	excess := timing.ArrivedAt.Sub(quiz.ClosesAt.Add(-quiz.Quiz.Duration)) - logged
	return openedAt != 0 && quiz.Phase == class.QuizOpen && excess > maxEntryTimeError &&
		(excess-timing.Jump.To.Sub(timing.Jump.From)).Abs() <= maxEntryTimeError
}

// applySteps gives the quiz in progress the time back that steps have skipped, and returns its close.
func (b *Quizzes) applySteps(steps []attendance.ClockStep) timeline.ClassTime {
	quiz, timing := &b.state.Final.Prompts.Quiz, &b.getNewest().Timing
	closesAt, phaseStart := quiz.ClosesAt, quiz.ClosesAt
	if quiz.Phase == class.QuizOpen {
		phaseStart = closesAt.Add(-quiz.Quiz.Duration)
	}
	minStep := minQuizStep
	if !b.state.HasRules(replicated.RulesOfFormat9) {
		minStep = timeline.StepThreshold
	}
	for _, step := range steps {
		if step.To.Sub(max(step.From, phaseStart, timing.SteppedTo)) <= minStep {
			continue
		}
		skipped := step.To.Sub(max(step.From, phaseStart.Add(-stepPropagationTime), timing.SteppedTo))
		timing.SteppedTo = step.To
		// A core that was cut off can take a step after closesAt that other nodes, and their students, took before it.
		if quiz.Phase == class.QuizOpen && (step.From < closesAt || b.state.HasRules(replicated.RulesOfFormat8)) {
			closesAt = min(closesAt.Add(skipped), class.MaxStamp)
		} else if step.From < timing.getArrivalDeadline(closesAt) {
			timing.SkippedAfterClose += skipped
		}
	}
	return closesAt
}
