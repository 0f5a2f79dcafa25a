package replica

import (
	"math/bits"
	"slices"
	"testing"
)

// recoveryModel is Raft with restarts on any older disk. A request and its response are one step. A
// candidate or leader goes on counting a response after its sender has restarted, which also covers
// responses in flight. The reports of all replicas are read in one step, which the rounds justify.
type recoveryModel struct {
	replicaCount, maxTerm, maxLogLength, maxRestartCount int
	// candidates and restartable limit who campaigns and restarts, to use the symmetry of the others.
	candidates, restartable []int

	// The mutations, each of which must break the protocol.
	skipsRecovery, votesAgain, ignoresPosition, acceptsMajorityOfReports bool
}

// modelLog holds 8*term + leader for each entry, then zeros.
type modelLog [3]uint8

func (l modelLog) getLength() int { return slices.Index(append(l[:], 0), 0) }

// getPosition returns a number whose order is Raft's "more up-to-date".
func (l modelLog) getPosition() uint8 {
	if length := l.getLength(); length > 0 {
		return l[length-1]&^7 + uint8(length)
	}
	return 0
}

func (l modelLog) hasPrefix(prefix modelLog) bool {
	return slices.Equal(l[:prefix.getLength()], prefix[:prefix.getLength()])
}

func (l modelLog) getPrefix(length int) modelLog {
	clear(l[length:])
	return l
}

type modelReplica struct {
	term, required                         uint8
	log                                    modelLog
	hasVoted, isWaiting, isStale, isLeader bool
	// votes is a candidate's bit set. A leader has the length that each replica has acknowledged, and the
	// position in its log of the marker of each replica's current incarnation.
	votes          uint8
	match, markers [5]uint8
}

type recoveryState struct {
	replicas     [5]modelReplica
	restartCount uint8
	// committed was first committed in commitTerm. leaderTerms is the bit set of terms with a leader.
	committed               modelLog
	commitTerm, leaderTerms uint8
	isViolation             bool
}

func (r *modelReplica) adoptTerm(term uint8) {
	if term > r.term {
		*r = modelReplica{term: term, required: r.required, log: r.log, isWaiting: r.isWaiting, isStale: r.isStale}
	}
}

func (r *modelReplica) updateCaughtUp() {
	if !r.isWaiting && r.log.getPosition() >= r.required {
		r.isStale, r.required = false, 0
	}
}

func (m *recoveryModel) admitReplica(r *modelReplica, term, required uint8) {
	r.adoptTerm(term)
	r.hasVoted, r.isWaiting = r.hasVoted || (r.term == term && !m.votesAgain), false
	if !m.ignoresPosition {
		r.required = required
	}
	r.updateCaughtUp()
}

func (m *recoveryModel) expandState(state recoveryState, emit func(modelStep, recoveryState)) {
	for self := range m.replicaCount {
		replica := &state.replicas[self]
		if slices.Contains(m.candidates, self) && !replica.isWaiting && replica.required == 0 && int(replica.term) < m.maxTerm {
			next := state
			next.replicas[self].adoptTerm(replica.term + 1)
			next.replicas[self].hasVoted, next.replicas[self].votes = true, 1<<self
			emit(modelStep{"campaign", self, int(replica.term) + 1}, next)
		}
		for other := range m.replicaCount {
			if other != self && replica.votes != 0 {
				m.requestVote(state, self, other, emit)
			} else if other != self && replica.isLeader {
				m.replicateLog(state, self, other, emit)
			}
		}
		if replica.isWaiting {
			m.collectReports(state, self, emit)
		}
		if slices.Contains(m.restartable, self) && int(state.restartCount) < m.maxRestartCount {
			m.restartReplica(state, self, emit)
		}
	}
}

func (m *recoveryModel) requestVote(state recoveryState, self, other int, emit func(modelStep, recoveryState)) {
	candidate, voter := &state.replicas[self], &state.replicas[other]
	if voter.isWaiting || voter.term > candidate.term || candidate.log.getPosition() < voter.required {
		return
	}
	if voter.adoptTerm(candidate.term); !voter.hasVoted && candidate.log.getPosition() >= voter.log.getPosition() {
		voter.hasVoted, candidate.votes = true, candidate.votes|1<<other
	}
	if length := candidate.log.getLength(); bits.OnesCount8(candidate.votes) > m.replicaCount/2 {
		lacksCommitted := candidate.term >= state.commitTerm && !candidate.log.hasPrefix(state.committed)
		state.isViolation = lacksCommitted || state.leaderTerms&(1<<candidate.term) != 0
		candidate.isLeader, candidate.votes, state.leaderTerms = true, 0, state.leaderTerms|1<<candidate.term
		if length < m.maxLogLength {
			candidate.log[length] = 8*candidate.term + uint8(self)
		}
	}
	emit(modelStep{"requestVote", self, other}, state)
}

// replicateLog sends the whole log to a follower or, if that is waiting, proposes or reports its marker.
func (m *recoveryModel) replicateLog(state recoveryState, self, other int, emit func(modelStep, recoveryState)) {
	leader, follower := &state.replicas[self], &state.replicas[other]
	length := leader.log.getLength()
	isCommitted := func(length uint8) bool {
		count := 1
		for _, match := range leader.match {
			if match >= length {
				count++
			}
		}
		return count > m.replicaCount/2 && leader.log[length-1]>>3 == leader.term
	}
	switch marker := leader.markers[other]; {
	case follower.isWaiting && marker == 0 && length < m.maxLogLength:
		leader.log[length], leader.markers[other] = 8*leader.term+uint8(self), uint8(length+1)
		emit(modelStep{"proposeMarker", self, other}, state)
	case follower.isWaiting && marker != 0 && isCommitted(marker):
		m.admitReplica(follower, leader.term, 8*leader.term+marker)
		emit(modelStep{"reportMarker", self, other}, state)
	case !follower.isWaiting && follower.term <= leader.term:
		follower.adoptTerm(leader.term)
		follower.votes, follower.hasVoted = 0, true
		if !follower.log.hasPrefix(leader.log) {
			follower.log = leader.log
		}
		follower.updateCaughtUp()
		leader.match[other] = uint8(length)
		if isCommitted(uint8(length)) && !state.committed.hasPrefix(leader.log) {
			state.isViolation = !leader.log.hasPrefix(state.committed)
			state.committed, state.commitTerm = leader.log, leader.term
		}
		emit(modelStep{"replicate", self, other}, state)
	}
}

func (m *recoveryModel) collectReports(state recoveryState, self int, emit func(modelStep, recoveryState)) {
	// absent is the replica that is not heard. With five replicas, the other three are a majority.
	for absent := range m.replicaCount {
		if absent != self && !m.acceptsMajorityOfReports {
			continue
		}
		next, term, required := state, uint8(0), uint8(0)
		for index, replica := range state.replicas[:m.replicaCount] {
			if index != absent || index == self {
				term, required = max(term, replica.term), max(required, replica.log.getPosition())
			}
		}
		m.admitReplica(&next.replicas[self], term, required)
		emit(modelStep{"collectReportsWithout", self, absent}, next)
	}
}

// restartReplica keeps the disk, or rolls it back to each shorter log and lower term without a vote.
func (m *recoveryModel) restartReplica(state recoveryState, self int, emit func(modelStep, recoveryState)) {
	old, staleCount := state.replicas[self], 1
	state.restartCount++
	for index := range state.replicas {
		state.replicas[index].markers[self] = 0
		if index != self && state.replicas[index].isStale {
			staleCount++
		}
	}
	state.replicas[self] = modelReplica{
		term: old.term, log: old.log, hasVoted: old.hasVoted, isStale: old.isStale, isWaiting: !m.skipsRecovery,
	}
	emit(modelStep{"restart", self, 0}, state)
	for length := 0; staleCount <= m.replicaCount/2 && length <= old.log.getLength(); length++ {
		log := old.log.getPrefix(length)
		for term := log.getPosition() >> 3; term <= old.term; term++ {
			state.replicas[self] = modelReplica{term: term, log: log, isStale: true, isWaiting: !m.skipsRecovery}
			emit(modelStep{"rollBack", self, length}, state)
		}
	}
}

// TestRecoveryModel checks that a term has one leader, and that no committed entry is lost.
func TestRecoveryModel(t *testing.T) {
	t.Parallel()
	three := recoveryModel{
		replicaCount: 3, maxTerm: 2, maxLogLength: 2, maxRestartCount: 2, candidates: []int{0, 2}, restartable: []int{0, 1, 2},
	}
	five := recoveryModel{replicaCount: 5, maxTerm: 2, maxLogLength: 2, maxRestartCount: 1, candidates: []int{0, 4}, restartable: []int{1}}
	for _, test := range []struct {
		name              string
		model             recoveryModel
		change            func(*recoveryModel)
		isMutant, isLarge bool
	}{
		{"three replicas", three, func(*recoveryModel) {}, false, false},
		{"five replicas", five, func(*recoveryModel) {}, false, false},
		{"no recovery", three, func(m *recoveryModel) { m.skipsRecovery = true }, true, false},
		{"second vote in a term", five, func(m *recoveryModel) { m.votesAgain = true }, true, false},
		{"no required position", three, func(m *recoveryModel) { m.ignoresPosition = true }, true, false},
		{"reports of a majority", five, func(m *recoveryModel) { m.acceptsMajorityOfReports = true }, true, false},
		{"three replicas, large", three, func(m *recoveryModel) {
			m.maxTerm, m.maxLogLength, m.maxRestartCount, m.candidates = 3, 3, 3, m.restartable
		}, false, true},
		{"five replicas, large", five, func(m *recoveryModel) { m.maxRestartCount, m.restartable = 2, []int{0, 1, 2} }, false, true},
	} {
		if test.isLarge && !*largeModels {
			continue
		}
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			test.change(&test.model)
			stateCount, trace := searchStates(recoveryState{}, test.model.expandState, func(s *recoveryState) bool { return s.isViolation })
			requireSearchResult(t, stateCount, trace, test.isMutant)
		})
	}
}
