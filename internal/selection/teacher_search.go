package selection

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// teacherSearchInterval, times a random factor from 1 to 3, separates the dials of a teacherSearch.
const teacherSearchInterval = time.Second

// teacherSearch finds a teacher who joins at a replaced core behind a partition. The class's present cores hear each other,
// so their heartbeats show no defect. Only a relay without a quorum can have such a teacher, so a search dials each
// relay once, and stays connected to those that have not shown a quorum.
type teacherSearch struct {
	// teacherSearchAt is the time of the next dial, or 0 without a search.
	teacherSearchAt timeline.Instant
	quorumRelays    []link.NodeID
}

// planTeacherSearch returns the candidate to dial now, or nil.
func (s *Selector) planTeacherSearch(now timeline.Instant) *Candidate {
	if !s.conditions.SearchesTeacher {
		s.teacherSearch = teacherSearch{}
		return nil
	}
	for _, p := range s.parents {
		if p.observed.Heartbeat.HasQuorum && s.mayHaveTeacher(p.Candidate) {
			s.quorumRelays = append(s.quorumRelays, p.Address.Node)
		}
	}
	if now < s.teacherSearchAt {
		return nil
	}
	isStart := s.teacherSearchAt == 0
	s.teacherSearchAt = now.Add(s.drawDelay(teacherSearchInterval))
	if isStart {
		return nil
	}
	return s.findUndialed(s.mayHaveTeacher)
}

func (s *Selector) mayHaveTeacher(c *Candidate) bool {
	return s.conditions.SearchesTeacher && c.Tier == TierTree && !slices.Contains(s.quorumRelays, c.Address.Node)
}
