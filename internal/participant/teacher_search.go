package participant

import "math/rand/v2"

// getSearchRank returns the number by which wire.Heartbeat.SearchLevel selects session. Its bits are uniform, unlike the session's.
func getSearchRank(session uint64) uint64 { return rand.NewPCG(session, 0).Uint64() }

// searchesTeacher returns selection.Conditions.SearchesTeacher. A sample of the viewers who have yet to get a teacher searches
// unasked. One who finds a teacher carries the attestation to all others.
func (r *routes) searchesTeacher() bool {
	if r.current == nil || r.isOnCore() {
		return false
	}
	heartbeat := r.current.GetHeartbeat()
	r.hasHadTeacher = r.hasHadTeacher || heartbeat.TeacherCore != 0
	if heartbeat.SearchLevel == 0 {
		return false
	}
	isSampled := !r.hasHadTeacher && r.searchRank%(1<<(heartbeat.SearchLevel-1)) == 0
	return isSampled || r.upstream.Attestations.HasTeacherAtReplacedCore(heartbeat.Time)
}
