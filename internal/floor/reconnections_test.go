package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
)

func TestOnlyAShortLossOfASessionsConnectionIsAttended(t *testing.T) {
	newLoss := func(user class.UserID) attendance.VisitChange {
		end := newVisitEnd(user, 1, 20)
		end.Session = 1
		return end
	}
	s := newTestShard(t)
	s.applyBatch(21, newVisitBatch(1, 22,
		newVisitStart("end first", 1, 10), newLoss("end first"), newVisitStart("start first", 1, 10),
		newVisitStart("long outage", 1, 10), newLoss("long outage"), newVisitStart("new session", 1, 10), newLoss("new session"),
		newVisitStart("left", 1, 10), newVisitEnd("left", 1, 20)))
	s.applyBatch(22, newVisitBatch(1, 40,
		newVisitStart("end first", 1, 26), newVisitStart("start first", 1, 26), newVisitStart("long outage", 1, 29),
		newVisitStart("new session", 2, 26), newVisitStart("left", 1, 26)))
	s.applyBatch(21, newVisitBatch(2, 40, newLoss("start first")))
	s.requireAttended(map[class.UserID]int{"end first": 30, "start first": 30, "long outage": 21, "new session": 24, "left": 24})
}
