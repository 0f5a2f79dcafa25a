package participant

import (
	"cmp"
	"math/rand/v2"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// searchSpread spreads the searches of the waiting viewers outside the sample. They may reach a relay that none in it does.
const searchSpread = time.Minute

// teacherSearchState decides when a viewer searches for a teacher who may have joined behind a partition.
type teacherSearchState struct {
	searchRank    uint64
	hasHadTeacher bool
	// deferredSince is 0 unless the class waits for its teacher and misses a core.
	deferredSince timeline.Instant
}

func (s *teacherSearchState) isSampled(heartbeat *wire.Heartbeat) bool {
	return s.searchRank%(1<<(heartbeat.SearchLevel-1)) == 0
}

// defersSearch returns selection.Conditions.AcceptsStaleParents.
func (r *routes) defersSearch(now timeline.Instant) bool {
	if r.current == nil || r.isOnCore() || r.current.GetHeartbeat().SearchLevel == 0 || !r.current.GetHeartbeat().MissesCore {
		r.deferredSince = 0
		return false
	}
	r.deferredSince = cmp.Or(r.deferredSince, now)
	return !r.isSampled(r.current.GetHeartbeat()) && now.Sub(r.deferredSince) < time.Duration(r.searchRank%uint64(searchSpread))
}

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
	if heartbeat.SearchLevel == 0 || heartbeat.MissesCore {
		return false
	}
	return !r.hasHadTeacher && r.isSampled(heartbeat) || r.upstream.Attestations.HasCutOffTeacher(heartbeat.Time)
}
