package core

import (
	"cmp"
	"math/bits"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// waitingDelay outlasts a failover of the teacher.
	waitingDelay = 3 * time.Second
	// From half of maxSearcherCount to that many viewers are expected to search for a teacher who may have joined behind a partition.
	maxSearcherCount = 16
)

// waitingState tells a class that waits for its teacher from one that may have lost the teacher to a partition.
type waitingState struct {
	// teacherAt is when the class last had a teacher, or else this core's first heartbeat.
	teacherAt timeline.Instant
	// isWaiting is set once this core has heard every other without a teacher, and until it learns of one.
	isWaiting bool
}

// describeWaiting completes heartbeat. If a waiting class misses a core, a sample of its viewers is enough to search. A core that
// then gets the teacher attests that, and the first viewer to find it thereby makes all others search.
func (h *hostedClass) describeWaiting(now timeline.Instant, heartbeat *wire.Heartbeat) {
	s := &h.path.waitingState
	s.teacherAt = cmp.Or(s.teacherAt, now)
	hasRecentTeacher := now.Sub(s.teacherAt) < waitingDelay
	switch {
	case heartbeat.TeacherCore != 0:
		if heartbeat.MissesCore && !hasRecentTeacher {
			h.attestTeacher(heartbeat.Time)
		}
		s.teacherAt, s.isWaiting = now, false
	case !heartbeat.MissesCore:
		s.isWaiting = !hasRecentTeacher && h.peers != nil
	case h.upstream.Attestations.HasCutOffTeacher(heartbeat.Time):
		s.isWaiting = false
	case s.isWaiting && h.getSearchLevel() > 1:
		heartbeat.SearchLevel = h.getSearchLevel()
	}
}

func (h *hostedClass) getSearchLevel() uint8 {
	return uint8(1 + bits.Len32(h.channel.GetViewerCount()/maxSearcherCount))
}

func (h *hostedClass) attestTeacher(classNow timeline.ClassTime) {
	if next := wire.NewCutOffTeacherAttestation(classNow); next.Version > h.upstream.Attestations[next.Kind].Version {
		h.channel.SignAttestation(next)
	}
}
