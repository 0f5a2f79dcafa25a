package legacy

import (
	"math/bits"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// This file measures a quiz's age by the times of the log's entries, which no step of the class clock affects.

// quizLogClock belongs to the quiz in progress.
type quizLogClock struct {
	// AgeSeconds is the sum of the intervals between the entries since the opening. A step of a wall clock only adds to it.
	AgeSeconds uint32 `cbor:"1,keyasint,omitempty"`
	// OutageSeconds is the last of those intervals that exceeded availability.MaxEntryInterval. It includes those that directly preceded
	// it.
	OutageSeconds uint32 `cbor:"2,keyasint,omitempty"`
	// JumpedRanks has a bit for each core that has reported a jump within that outage.
	JumpedRanks uint8 `cbor:"3,keyasint,omitempty"`
	// RecoveryAgeSeconds is the AgeSeconds of that outage's end.
	RecoveryAgeSeconds uint32 `cbor:"4,keyasint,omitempty"`
}

// AdvanceLogClock takes the time of the class's previous entry.
func (b *Quizzes) AdvanceLogClock(previousUnixSeconds uint32) {
	if !b.state.Head.Prompts.Quiz.IsInProgress() || b.state.Head.Ended {
		return
	}
	if clock := b.getNewest().Timing.LogClock; clock != nil {
		interval := replicated.SubtractSeconds(b.state.UnixSeconds, previousUnixSeconds).Abs()
		clock.AgeSeconds += uint32(interval / time.Second)
		if interval > availability.MaxEntryInterval {
			clock.recordOutage(clock.AgeSeconds - uint32(interval/time.Second))
		}
	}
}

// recordOutage records the outage from startAgeSeconds to AgeSeconds.
func (l *quizLogClock) recordOutage(startAgeSeconds uint32) {
	if l.OutageSeconds != 0 && replicated.SubtractSeconds(startAgeSeconds, l.RecoveryAgeSeconds) <= availability.MaxEntryInterval {
		startAgeSeconds = l.RecoveryAgeSeconds - l.OutageSeconds
	}
	l.OutageSeconds, l.RecoveryAgeSeconds, l.JumpedRanks = l.AgeSeconds-startAgeSeconds, l.AgeSeconds, 0
}

// recordJump reports whether floor control and every core have jumped past closesAt, as in command. Their clocks have stepped
// together, or they were paused together. Timely answers would be refused in either case.
func (l *quizLogClock) recordJump(command *QuizCommand, closesAt timeline.ClassTime) (isSharedByAll bool) {
	jump := command.Timing.Jump.To.Sub(command.Timing.Jump.From)
	if l == nil || jump <= maxEntryTimeError || command.Timing.Jump.To < closesAt || !l.isJumpWithinOutage(&command.Timing) {
		return false
	}
	l.JumpedRanks |= 1 << command.Timing.Rank
	return bits.OnesCount8(l.JumpedRanks) == len(command.Cores.GetNodes())
}

// isJumpWithinOutage reports whether the last outage is as long as timing.Jump, or contains it, as after a restart or an election.
func (l *quizLogClock) isJumpWithinOutage(timing *CommandTiming) bool {
	outage, sinceRecovery := time.Duration(l.OutageSeconds)*time.Second, replicated.SubtractSeconds(l.AgeSeconds, l.RecoveryAgeSeconds)
	containsStart := timing.ArrivedAt.Sub(timing.Jump.From)-sinceRecovery-outage <= maxEntryTimeError
	containsEnd := sinceRecovery-timing.ArrivedAt.Sub(timing.Jump.To) <= maxEntryTimeError
	return (outage-timing.Jump.To.Sub(timing.Jump.From)).Abs() <= maxEntryTimeError || containsStart && containsEnd
}

// applyUnreportedStep postpones closesAt by the time that a core's clock has skipped, if neither the log's clock nor an applied step
// accounts for it.
func (b *Quizzes) applyUnreportedStep(closesAt timeline.ClassTime, reading *CommandTiming) timeline.ClassTime {
	quiz, timing := &b.state.Final.Prompts.Quiz, &b.getNewest().Timing
	if timing.LogClock == nil || quiz.Phase != class.QuizOpen || reading.Jump == nil && len(reading.Steps) == 0 {
		return closesAt
	}
	age := time.Duration(timing.LogClock.AgeSeconds) * time.Second
	skipped := reading.ArrivedAt.Sub(closesAt) + quiz.Quiz.Duration - timing.SkippedAfterClose - age
	if skipped <= maxEntryTimeError {
		return closesAt
	}
	timing.SteppedTo = max(timing.SteppedTo, reading.ArrivedAt)
	// The rounding of age must not shorten the quiz.
	return min(closesAt.Add(skipped+time.Second), class.MaxStamp)
}
