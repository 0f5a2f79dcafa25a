package membership

import (
	"cmp"
	"slices"
)

// mergeCache recovers what the directory has lost from a gateway's roster of an earlier History. The nodes that enrolled after a
// backup thus keep their IDs, and the revocations after it apply again.
func (t *transaction) mergeCache(cache *Roster) {
	t.prepareChange()
	t.Revision = max(t.Revision, cache.Revision+1)
	// A merge can delete records, which a partial Update cannot express.
	t.PurgedRevision = t.Revision
	for _, token := range cache.Tokens {
		if known := t.GetToken(token.ID); known != nil {
			known.IsRevoked = known.IsRevoked || token.IsRevoked
		} else {
			t.Tokens = append(t.Tokens, token)
		}
	}
	for _, cached := range cache.Members {
		t.mergeMember(cached)
	}
}

// mergeMember stores cached if it supersedes both the record with its ID and the one with its key.
func (t *transaction) mergeMember(cached Member) {
	var sameKey *Member
	if cached.IsEnrolled() {
		sameKey = t.FindMemberByKey(cached.KeyDigest)
	}
	if !cached.supersedesRecord(t.GetMember(cached.ID)) || !cached.supersedesRecord(sameKey) {
		return
	}
	if sameKey != nil {
		index, _ := t.searchMember(sameKey.ID)
		t.Members = slices.Delete(t.Members, index, index+1)
	}
	cached.Revision = t.Revision
	t.setMember(cached)
}

// supersedesRecord prefers a revocation, and then the later change. other may be nil.
func (m *Member) supersedesRecord(other *Member) bool {
	if other == nil || m.Status == StatusRevoked || other.Status == StatusRevoked {
		return other == nil || other.Status != StatusRevoked
	}
	return cmp.Or(cmp.Compare(m.ChangedUnixSeconds, other.ChangedUnixSeconds), cmp.Compare(m.Status, other.Status)) > 0
}
