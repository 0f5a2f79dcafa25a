package participant

import "math/rand/v2"

// getSearchRank returns the number by which wire.Heartbeat.SearchLevel selects session. Its bits are uniform, unlike the session's.
func getSearchRank(session uint64) uint64 { return rand.NewPCG(session, 0).Uint64() }

// searchesTeacher returns selection.Conditions.SearchesTeacher. In each absence of the teacher, a sample of the viewers searches
// unasked. One who finds a teacher carries the attestation to all others.
func (r *routes) searchesTeacher() bool {
	if r.current == nil || r.isOnCore() {
		return false
	}
	heartbeat := r.current.GetHeartbeat()
	if heartbeat.SearchLevel == 0 {
		return false
	}
	isSampled := r.searchRank%(1<<(heartbeat.SearchLevel-1)) == 0
	return isSampled || r.upstream.Attestations.HasCutOffTeacher(heartbeat.Time)
}
