package rules

import (
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func checkSessions(c *class, r *result) {
	remaining := map[client.UserID][]int32{}
	for _, session := range c.Sessions {
		if session.Final != nil {
			remaining[session.User] = append(remaining[session.User], session.ID)
		}
		r.expectTrue(session.Failure == "" && c.hasCauseOfDismissal(session),
			"%v ended at %v with dismissal %d and error %q", sessionLabel{session}, session.Ended, session.Dismissal, session.Failure)
	}
	for user, ids := range remaining {
		r.expectTrue(len(ids) == 1, "sessions %v of %s all remained until the audit", ids, user)
	}
	causes := slices.Concat(c.teacherChanges, c.listFaults(history.Tolerated, recoveryTime+playoutDeadline))
	for epoch := range c.iterateLog(client.EventEpoch) {
		r.expectTrue(causes.containsTime(epoch.At), "epoch %+v began without a fault or a change of the teacher's session", epoch)
	}
}

func (c *class) hasCauseOfDismissal(session *history.Session) bool {
	switch session.Dismissal {
	case 0:
		return true
	case client.DismissalBanned:
		return c.listPossibleBans(session.User).overlapsRange(session.Joined, session.Ended)
	case client.DismissalReplaced:
		return slices.ContainsFunc(c.Sessions, func(other *history.Session) bool {
			// The log decides between two sessions of a teacher, so the older one wins if its claim commits later.
			canWin := other.ID > session.ID || session.Role == history.Teacher && other != session && other.Ended > session.Requested
			return other.User == session.User && other.Requested < session.Ended && canWin
		})
	default:
		return false
	}
}
