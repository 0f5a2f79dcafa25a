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

// NewAuditedUpdate is NewUpdate, but returns the whole roster if the follower admits a gateway whose certificate is revoked.
func (r *Roster) NewAuditedUpdate(known Version, admittedGateways [][32]byte) *Update {
	if slices.ContainsFunc(admittedGateways, r.IsCertificateRevoked) {
		return &Update{Roster: *r}
	}
	return r.NewUpdate(known)
}

// isOutdatedBy trusts a revocation more than a revision, which a stolen gateway can raise.
func (r *Roster) isOutdatedBy(update *Update) bool {
	isMissing := func(fingerprint [32]byte) bool { return !r.IsCertificateRevoked(fingerprint) }
	return update.Roster.Revision > r.Revision ||
		update.BaseRevision == 0 && slices.ContainsFunc(update.Roster.RevokedCertificates, isMissing)
}

// ApplyUpdate returns the roster that update describes. It returns r if update is nil, is not newer, or builds on changes that r lacks.
func (r *Roster) ApplyUpdate(update *Update) *Roster {
	if update == nil || !r.isOutdatedBy(update) {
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
