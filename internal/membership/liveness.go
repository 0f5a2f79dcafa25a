package membership

import (
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// SyncInterval is the period at which a node asks a gateway for changes, and a gateway the directory.
	SyncInterval = time.Second
	// quorumGap is the time without an answer from the directory after which all silences count from zero again.
	quorumGap = 4 * SyncInterval
	// unlistedTimeout applies to a fixed node that the gateway's cluster file lacks. Gateways refuse such a node, so it is silent as
	// soon as it has left the files of all of them.
	unlistedTimeout = 4 * SyncInterval
)

// Liveness is a gateway's record of when each member was last heard. The zero value is ready to use.
type Liveness struct {
	heardAt map[link.NodeID]timeline.Instant
	// unreported holds the nodes that have contacted this gateway since TakeDirectContacts.
	unreported map[link.NodeID]bool
	// The directory has answered without a quorumGap from quorumSince to quorumAt.
	quorumSince, quorumAt timeline.Instant
}

// RecordContact notes that this gateway has heard id if isDirect is set, and otherwise that another has.
func (l *Liveness) RecordContact(now timeline.Instant, id link.NodeID, isDirect bool) {
	if l.heardAt == nil {
		l.heardAt, l.unreported = map[link.NodeID]timeline.Instant{}, map[link.NodeID]bool{}
	}
	l.heardAt[id] = now
	if isDirect {
		l.unreported[id] = true
	}
}

// TakeDirectContacts returns the nodes that this gateway has heard since the last call, for the other gateways.
func (l *Liveness) TakeDirectContacts() []link.NodeID {
	defer clear(l.unreported)
	return slices.Sorted(maps.Keys(l.unreported))
}

// ListExpiries must follow each periodic answer of the directory. It returns a ChangeExpire for each enrolled member that has been
// silent for timeout, and for each silent fixed one that isListed denies. Silence counts only while the gateway reaches a quorum.
func (l *Liveness) ListExpiries(
	now timeline.Instant, roster *Roster, timeout time.Duration, isListed func(link.NodeID) bool,
) (changes []Change) {
	if l.quorumAt == 0 || now.Sub(l.quorumAt) > quorumGap {
		l.quorumSince = now
	}
	l.quorumAt = now
	maps.DeleteFunc(l.heardAt, func(id link.NodeID, _ timeline.Instant) bool {
		member := roster.GetMember(id)
		return member == nil || member.Status != StatusActive
	})
	for index := range roster.Members {
		member := &roster.Members[index]
		if member.Status != StatusActive {
			continue
		}
		if l.heardAt[member.ID] == 0 {
			l.RecordContact(now, member.ID, false)
		}
		silence := now.Sub(max(l.heardAt[member.ID], l.quorumSince))
		if member.IsEnrolled() && silence > timeout || !member.IsEnrolled() && silence > unlistedTimeout && !isListed(member.ID) {
			changes = append(changes, Change{Kind: ChangeExpire, Member: Member{ID: member.ID, Revision: member.Revision}})
		}
	}
	return changes
}
