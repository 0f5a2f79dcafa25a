package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
)

func TestHandIsLoweredOnlyAfterItsStudentHasLeft(t *testing.T) {
	const liveRelay, silentRelay = 21, 22
	s := newTestShard(t)
	s.applyBatch(liveRelay, newVisitBatch(1, 1, newVisitStart("left", 1, 1), newVisitStart("reloaded", 1, 1), newVisitStart("kept", 1, 1)))
	s.applyBatch(silentRelay, newVisitBatch(1, 1, newVisitStart("cut off", 1, 1), newVisitStart("failed over", 1, 1)))
	users := []class.UserID{"left", "reloaded", "kept", "cut off", "failed over"}
	for _, user := range users {
		s.requireAnswer(newStudent(string(user)), class.Request{Kind: class.RequestRaiseHand, LowersWhenAbsent: user != "kept"}, 0)
	}
	sequence := uint32(1)
	reportVisits := func(throughSeconds int, changes ...attendance.VisitChange) {
		sequence++
		s.applyBatch(liveRelay, newVisitBatch(sequence, throughSeconds, changes...))
	}
	reportVisits(9, newVisitEnd("left", 1, 8), newVisitEnd("reloaded", 1, 8), newVisitEnd("kept", 1, 8), newVisitStart("failed over", 1, 8))
	for seconds := 10; seconds < 40; seconds++ {
		reportVisits(seconds)
	}
	s.requireHands(users...)
	reportVisits(40, newVisitStart("reloaded", 2, 39))
	s.requireHands(users[1:]...)
	// After ten minutes without a quorum, the end of a visit arrives before the start of the next.
	reportVisits(640, newVisitEnd("reloaded", 2, 50), newVisitEnd("failed over", 1, 50))
	s.requireHands(users[1:]...)
	reportVisits(650, newVisitStart("reloaded", 3, 50))
	reportVisits(660)
	reportVisits(670)
	s.requireHands("reloaded", "kept", "cut off")
}
