package rules

import (
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

const (
	// playoutDeadline is the longest time from a frame's capture to its playout. A fault can thus affect frames captured before it.
	playoutDeadline = time.Second
	// recoveryTime is the time for which a path must have existed before the promises about time apply again.
	recoveryTime      = 3 * time.Second
	lossyRecoveryTime = 5 * time.Second
	// injectionTime bounds the time from Fault.Start until the fault is in effect.
	injectionTime = 500 * time.Millisecond
	steadyState   = "steady state"
)

type interval struct{ from, to history.Time }

type intervals []interval

func (s intervals) overlapsRange(from, to history.Time) bool {
	return slices.ContainsFunc(s, func(i interval) bool { return i.from <= to && i.to >= from })
}

func (s intervals) containsTime(at history.Time) bool { return s.overlapsRange(at, at) }

// fault is a history.Fault on the recorder's clock.
type fault struct {
	label              string
	targets            []string
	impact             history.Impact
	start, repair, end history.Time
	stallDelay         time.Duration
}

func convertFaults(record *history.History) (faults []fault) {
	for _, recorded := range record.Faults {
		start := recorded.Start.GetOffset(record.Origin)
		faults = append(faults, fault{
			label: fmt.Sprintf("%s at %.1fs", recorded.Name, start.Seconds()), targets: recorded.Targets, impact: recorded.Impact,
			start: start, repair: recorded.Repair.GetOffset(record.Origin), end: recorded.End.GetOffset(record.Origin),
			stallDelay: min(recorded.StallDelay, injectionTime),
		})
	}
	return faults
}

func getRecoveryTime(session *history.Session) time.Duration {
	if session.IsLossy {
		return lossyRecoveryTime
	}
	return recoveryTime
}

// findGroup returns the label of the latest fault that can affect a sample at the given time, or steadyState.
func (c *class) findGroup(at history.Time) string {
	for _, fault := range slices.Backward(c.faults) {
		if at >= fault.start-playoutDeadline && at <= fault.end+lossyRecoveryTime {
			return fault.label
		}
	}
	return steadyState
}

// listFaults returns the intervals of the faults with at least impact, each extended by recovery.
func (c *class) listFaults(impact history.Impact, recovery time.Duration) (faults intervals) {
	for _, fault := range c.faults {
		if fault.impact >= impact {
			faults = append(faults, interval{fault.start - playoutDeadline, fault.end + recovery})
		}
	}
	return faults
}

// listFailovers returns the first duration of each fault.
func (c *class) listFailovers(duration time.Duration) (failovers intervals) {
	for _, fault := range c.faults {
		failovers = append(failovers, interval{fault.start - playoutDeadline, fault.start + duration})
	}
	return failovers
}

// listDisturbances returns the first duration of each fault below impact, and the whole of the others with their recovery.
func (c *class) listDisturbances(impact history.Impact, duration time.Duration) intervals {
	return slices.Concat(c.listFailovers(injectionTime+duration), c.listFaults(impact, recoveryTime))
}

// listPathSearches returns the intervals of AnyPath faults in which listener need not hear publisher. A listener may stay with
// a replaced session of the teacher until the repair.
func (c *class) listPathSearches(publisher, listener *history.Session) (searches intervals) {
	for _, fault := range c.listFaults(history.AnyPath, 0) {
		if publisher.Joined+lossyRecoveryTime < fault.from {
			fault.to = fault.from + playoutDeadline + injectionTime
		}
		searches = append(searches, interval{fault.from, fault.to + getRecoveryTime(listener)})
	}
	return searches
}

// findSessionEnd returns the time at which session ended, or at which its user requested a newer one.
func (c *class) findSessionEnd(session *history.Session) history.Time {
	for _, later := range c.Sessions[session.ID+1:] {
		if later.User == session.User {
			return min(session.Ended, later.Requested)
		}
	}
	return session.Ended
}

// listAbsences returns the intervals in which session is owed nothing: while it connects, after its end, and during a ban.
func (c *class) listAbsences(session *history.Session) intervals {
	return append(c.listPossibleBans(session.User),
		interval{0, session.Joined + getRecoveryTime(session)}, interval{c.findSessionEnd(session) - playoutDeadline, history.Never})
}

// listPossibleBans returns the intervals in which some node can consider user banned.
func (c *class) listPossibleBans(user client.UserID) (bans intervals) {
	unbans := c.selectEffective(user, history.Unban)
	for _, ban := range c.selectEffective(user, history.Ban) {
		end := history.Never
		for _, unban := range unbans {
			if unban.Start >= ban.GetLatestEffect() {
				end = min(end, unban.GetLatestEffect())
			}
		}
		// A node that is cut off learns of the unban only after the repair.
		for _, fault := range c.listFaults(history.Tolerated, 0) {
			if fault.from <= end {
				end = max(end, fault.to)
			}
		}
		bans = append(bans, interval{ban.Start - playoutDeadline, end + recoveryTime})
	}
	return bans
}

// findTeacherChanges returns the intervals from the end of one session of the teacher until the next has held an epoch for recoveryTime.
func (c *class) findTeacherChanges() (changes intervals) {
	var previousEnd history.Time
	for _, session := range c.Sessions {
		if session.Role != history.Teacher {
			continue
		}
		epochAt := session.Ended
		for epoch := range c.iterateLog(client.EventEpoch) {
			if epoch.Holder == session.Number {
				epochAt = min(epochAt, epoch.At)
			}
		}
		changes = append(changes, interval{previousEnd - playoutDeadline, epochAt + recoveryTime})
		previousEnd = c.findSessionEnd(session)
	}
	return append(changes, interval{previousEnd - playoutDeadline, history.Never})
}
