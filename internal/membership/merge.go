package membership

import (
	"cmp"
	"slices"
)

// mergeCache recovers what the directory has lost from a gateway's roster of an earlier History. The nodes that enrolled after a
// backup thus keep their IDs, and the revocations after it apply again. It reports whether it has added a token or an enrolled
// member, of which a later revocation may be lost.
func (t *transaction) mergeCache(cache *Roster) (hasAddedCredential bool) {
	t.prepareChange()
	t.Revision = max(t.Revision, cache.Revision+1)
	// A merge can delete records, which a partial Update cannot express.
	t.PurgedRevision = t.Revision
	for _, token := range cache.Tokens {
		if known := t.GetToken(token.ID); known != nil {
			known.IsRevoked = known.IsRevoked || token.IsRevoked
		} else {
			t.Tokens, hasAddedCredential = append(t.Tokens, token), true
		}
	}
	for _, cached := range cache.Members {
		hasAddedCredential = t.mergeMember(cached) && cached.IsEnrolled() || hasAddedCredential
	}
	for _, fingerprint := range slices.Concat(t.RevokedCertificates, cache.RevokedCertificates) {
		t.revokeCertificate(fingerprint)
	}
	t.KeyGeneration = max(t.KeyGeneration, cache.KeyGeneration)
	return hasAddedCredential
}

// mergeMember stores cached if it supersedes both the record with its ID and the one with its key.
func (t *transaction) mergeMember(cached Member) (isStored bool) {
	var sameKey *Member
	if cached.IsEnrolled() {
		sameKey = t.FindMemberByKey(cached.KeyDigest)
	}
	if !cached.supersedesRecord(t.GetMember(cached.ID)) || !cached.supersedesRecord(sameKey) {
		return false
	}
	if sameKey != nil {
		index, _ := t.searchMember(sameKey.ID)
		t.Members = slices.Delete(t.Members, index, index+1)
	}
	cached.Revision = t.Revision
	t.setMember(cached)
	return true
}

// supersedesRecord prefers a revocation, and then the later change. other may be nil.
func (m *Member) supersedesRecord(other *Member) bool {
	if other == nil || m.Status == StatusRevoked || other.Status == StatusRevoked {
		return other == nil || other.Status != StatusRevoked
	}
	return cmp.Or(cmp.Compare(m.ChangedUnixSeconds, other.ChangedUnixSeconds), cmp.Compare(m.Status, other.Status)) > 0
}
