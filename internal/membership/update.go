package membership

import "slices"

// Update brings a follower to a newer Roster.
type Update struct {
	// BaseRevision is 0 if Roster is whole. Otherwise Roster.Members holds only the records that changed after that revision.
	BaseRevision uint64 `cbor:"1,keyasint,omitempty"`
	Roster       Roster `cbor:"2,keyasint"`
}

// NewUpdate returns what a follower with version known lacks, or nil if r is not newer.
func (r *Roster) NewUpdate(known Version) *Update {
	if r.Revision <= known.Revision {
		return nil
	}
	update := &Update{Roster: *r}
	if known.History == r.History && known.Revision >= r.PurgedRevision {
		update.BaseRevision, update.Roster.Members = known.Revision, nil
		for index := range r.Members {
			if member := &r.Members[index]; member.Revision > known.Revision {
				update.Roster.Members = append(update.Roster.Members, *member)
			}
		}
	}
	return update
}

// ApplyUpdate returns the roster that update describes. It returns r if update is nil, is not newer, or builds on changes that r lacks.
func (r *Roster) ApplyUpdate(update *Update) *Roster {
	if update == nil || update.Roster.Revision <= r.Revision {
		return r
	}
	next := update.Roster
	next.Members, next.Tokens = nil, slices.Clone(next.Tokens)
	if update.BaseRevision != 0 {
		if next.History != r.History || update.BaseRevision > r.Revision {
			return r
		}
		next.Members = slices.Clone(r.Members)
	}
	for _, member := range update.Roster.Members {
		next.setMember(member)
	}
	next.purgeRecords()
	return &next
}
