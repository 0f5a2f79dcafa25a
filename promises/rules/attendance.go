package rules

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

const (
	// maxSpeechPause exceeds the workload's pauses between two sentences.
	maxSpeechPause = 1200 * time.Millisecond
	// undeductedOutage is the outage that the documentation allows a visit to include.
	undeductedOutage = 8 * time.Second
)

// measureUnion returns the time that is in at least one of s.
func (s intervals) measureUnion() (total time.Duration) {
	var end history.Time
	for _, i := range slices.SortedFunc(slices.Values(s), func(a, b interval) int { return cmp.Compare(a.from, b.from) }) {
		total, end = total+max(0, i.to-max(i.from, end)), max(end, i.to)
	}
	return total
}

// listHeardPeriods returns the periods in which session played the teacher, by the time of capture.
func listHeardPeriods(session *history.Session) (periods intervals) {
	for _, frame := range session.Frames {
		if frame.Slot != client.TeacherSlot || frame.Track != history.AudioTrack || frame.IsCorrupt {
			continue
		}
		if last := len(periods) - 1; last >= 0 && frame.Captured-periods[last].to <= maxSpeechPause {
			periods[last].to = max(periods[last].to, frame.Captured)
		} else {
			periods = append(periods, interval{frame.Captured, frame.Captured})
		}
	}
	return periods
}

// checkAttendance bounds each time attended by what the student heard, and by the duration of the student's sessions.
func checkAttendance(c *class, r *result) {
	heard, visits := map[client.UserID]intervals{}, map[client.UserID]intervals{}
	for _, session := range c.Sessions {
		if session.Role != history.Student {
			continue
		}
		visits[session.User] = append(visits[session.User], interval{session.Requested, session.Ended + undeductedOutage})
		for _, period := range listHeardPeriods(session) {
			// A joiner plays speech from before the visit.
			heard[session.User] = append(heard[session.User], interval{period.from + playoutDeadline, period.to})
		}
	}
	var gaps intervals
	for _, gap := range c.AttendanceGaps {
		gaps = append(gaps, interval{gap.Start, gap.End})
	}
	const rounding = time.Second
	for user := range visits {
		row := c.AuditVisits[user]
		minimum := slices.Concat(heard[user], gaps).measureUnion() - gaps.measureUnion() - row.Uncertain - rounding
		maximum := slices.Concat(visits[user], gaps).measureUnion() + row.Uncertain + rounding
		r.expectTrue(minimum <= row.Attended && row.Attended <= maximum, "%s has %+v: expected %v to %v", user, row, minimum, maximum)
	}
}

func checkErasure(c *class, r *result) {
	if c.Erasure == nil {
		return
	}
	before, after := maps.Clone(c.Erasure.Before), maps.Clone(c.Erasure.After)
	_, isListed := after[c.Erasure.User]
	r.expectTrue(!isListed || c.Erasure.IsPending, "the report lists %s after an erasure that is not pending", c.Erasure.User)
	delete(before, c.Erasure.User)
	delete(after, c.Erasure.User)
	r.expectTrue(maps.Equal(before, after), "the erasure of %s changed the other rows from %v to %v", c.Erasure.User, before, after)
}
