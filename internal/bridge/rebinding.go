package bridge

import (
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/stun/v4"
)

// rebindingSilence outlasts the checks that a peer's other candidates have in flight at the nomination.
const rebindingSilence = 500 * time.Millisecond

// pairSelector follows a peer whose address changes without a new nomination. It belongs to the ICE agent's goroutine.
type pairSelector struct{ selected ice.Candidate }

// handleCheck takes an authenticated binding request, and reports whether media must move to remote.
func (s *pairSelector) handleCheck(request *stun.Message, _, remote ice.Candidate, _ *ice.CandidatePair) bool {
	if request.Contains(stun.AttrUseCandidate) {
		s.selected = remote // The agent has selected it.
	}
	if s.selected == nil || s.selected == remote {
		return false
	}
	// A candidate keeps its priority through a NAT rebinding. One with another priority is a backup.
	timeout := disconnectedTimeout
	if remote.Priority() == s.selected.Priority() {
		timeout = rebindingSilence
	}
	if time.Since(s.selected.LastReceived()) < timeout {
		return false
	}
	s.selected = remote
	return true
}
