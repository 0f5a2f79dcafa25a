package legacy

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// minRemovalEnforcement is the time in which relays find a restarted core, and dismiss a student who has stayed connected.
const minRemovalEnforcement = 5 * time.Second

// DelayedRemoval is a removal from a class that may be going on, whose stamp may be late. Its minute counts from the commit if the
// class's cores prove to have been down or paused, and the student has heard no teacher. If one has kept running, it counts from the
// student's last attendance.
type DelayedRemoval struct {
	_     struct{} `cbor:",toarray"`
	User  class.UserID
	Index class.EventIndex
	// UnstampedUnixSeconds dates the last tick at which the event had no final stamp.
	UnixSeconds, UnstampedUnixSeconds uint32
	HasCoreRestarted                  bool
}

// RecordRemoval precedes a class.EventRemove for user.
func (t *Removals) RecordRemoval(state *replicated.Class, user class.UserID) {
	if now := state.UnixSeconds; state.HasRules(replicated.RulesOfFormat7) && now != 0 {
		t.alignTimes(state, 0)
		t.Delayed = append(t.Delayed, DelayedRemoval{User: user, Index: state.Head.Index + 1, UnixSeconds: now, UnstampedUnixSeconds: now})
	}
}

func (t *Removals) discardDelayedRemoval(user class.UserID) {
	for _, list := range []*[]DelayedRemoval{&t.Delayed, &t.CutOff} {
		*list = append([]DelayedRemoval(nil),
			slices.DeleteFunc(*list, func(removal DelayedRemoval) bool { return removal.User == user })...)
	}
}

// expireDelayedRemovals applies a tick with statuses.
func (t *Removals) expireDelayedRemovals(
	state *replicated.Class, statuses []availability.CoreStatus, watchedCores []link.NodeID, hasMissedTeacher absenceCheck,
) (expired []class.UserID) {
	var remaining []DelayedRemoval
	now := state.UnixSeconds
	for _, removal := range t.Delayed {
		isStamped := removal.Index <= state.Final.Index
		if !isStamped {
			removal.UnstampedUnixSeconds = now
		}
		hasSurvivor := removal.applyStatuses(statuses, watchedCores, now)
		sinceStamp := replicated.SubtractSeconds(now, removal.UnstampedUnixSeconds)
		switch {
		case sinceStamp > class.RemovalDuration:
		case isStamped && replicated.SubtractSeconds(removal.UnstampedUnixSeconds, removal.UnixSeconds) < maxRemovalStampDelay:
		case hasSurvivor:
			if state.HasRules(replicated.RulesOfFormat9) {
				t.CutOff = append(t.CutOff, removal)
			}
		case removal.HasCoreRestarted && removal.isDue(now) &&
			(!state.HasRules(replicated.RulesOfFormat9) || removal.isAbsenceProven(state, hasMissedTeacher)):
			expired = append(expired, removal.User)
		default:
			remaining = append(remaining, removal)
		}
	}
	t.Delayed = remaining
	return expired
}

// isDue reports whether the removal has been enforced, and its minute has passed since the commit.
func (r *DelayedRemoval) isDue(nowUnixSeconds uint32) bool {
	return replicated.SubtractSeconds(nowUnixSeconds, r.UnstampedUnixSeconds) > minRemovalEnforcement &&
		replicated.SubtractSeconds(nowUnixSeconds, r.UnixSeconds) > class.RemovalDuration
}

// isAbsenceProven applies isAbsent to the part of the last class.RemovalDuration that precedes the removal's stamp.
func (r *DelayedRemoval) isAbsenceProven(state *replicated.Class, isAbsent absenceCheck) bool {
	exclusion, isListed := state.Final.Exclusions[r.User]
	// Any removal may take maxRemovalStampDelay to apply. That margin also covers the error of sinceStamp.
	end, sinceStamp := exclusion.Since.Add(-maxRemovalStampDelay), replicated.SubtractSeconds(state.UnixSeconds, r.UnstampedUnixSeconds)
	return isListed && isAbsent(r.User, max(end.Add(sinceStamp-class.RemovalDuration), 0), end)
}

// applyStatuses reports whether one of cores has run from before the removal until its stamp was due. A pause counts as a restart.
func (r *DelayedRemoval) applyStatuses(statuses []availability.CoreStatus, cores []link.NodeID, nowUnixSeconds uint32) (hasSurvivor bool) {
	for _, status := range statuses {
		if slices.Contains(cores, status.Node) &&
			replicated.SubtractSeconds(status.Query.UnixSeconds, r.UnixSeconds) > maxRemovalStampDelay {
			hasRestarted := status.GetStartUnixSeconds(nowUnixSeconds) > r.UnixSeconds || r.isStampDueInPause(&status, nowUnixSeconds)
			r.HasCoreRestarted, hasSurvivor = r.HasCoreRestarted || hasRestarted, hasSurvivor || !hasRestarted
		}
	}
	return hasSurvivor
}

func (r *DelayedRemoval) isStampDueInPause(status *availability.CoreStatus, nowUnixSeconds uint32) bool {
	age := replicated.SubtractSeconds(nowUnixSeconds, r.UnixSeconds) - maxRemovalStampDelay
	return age > time.Duration(status.ResumeAgeSeconds)*time.Second && age <= time.Duration(status.PauseAgeSeconds)*time.Second
}
