// Package membership is the replicated list of a cluster's nodes and enrolment tokens. The directory applies each Command to its
// Roster, and gateways and nodes follow it by Updates. The package has no clock and no I/O.
package membership

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// Enrolled nodes get their IDs from this range in turn. An ID is free again once the record of its last holder has been purged.
// The IDs above the range stay unused, for placement.Topology.MaskRelays.
const (
	FirstEnrolledID = link.NodeID(0x8000)
	enrolledIDCount = 0x7F00
)

const (
	// departedRetentionSeconds keeps the ID of a departed member unused for longer than any ticket that names it is valid.
	departedRetentionSeconds = 24 * 60 * 60
	// RevokedRetentionSeconds outlasts every certificate of a revoked member.
	RevokedRetentionSeconds = 30 * 24 * 60 * 60
)

// Status says whether a node is a member, or why it is none any more. Of two records from the same second, the higher wins a merge.
type Status uint8

// Statuses.
const (
	StatusActive Status = iota + 1
	// StatusExpired follows a long silence. The node can return with the same ID.
	StatusExpired
	// StatusLeft and StatusRevoked are final for the node's key.
	StatusLeft
	StatusRevoked
)

func (s Status) String() string {
	return map[Status]string{StatusActive: "active", StatusExpired: "expired", StatusLeft: "left", StatusRevoked: "revoked"}[s]
}

// Description is what a node says about itself. config.Node documents the fields that it shares. Addresses have the form "IP:port".
type Description struct {
	// Name is empty for an enrolled node, which is named after its role and ID.
	Name        string   `cbor:"10,keyasint,omitempty"`
	Role        string   `cbor:"11,keyasint"`
	Region      string   `cbor:"12,keyasint"`
	Machine     string   `cbor:"13,keyasint"`
	Fingerprint [32]byte `cbor:"14,keyasint"`
	// KeyDigest identifies an enrolled node's public key, which stays the same when its mesh certificate is renewed.
	KeyDigest          [32]byte `cbor:"15,keyasint,omitzero"`
	ControlAddress     string   `cbor:"16,keyasint"`
	MediaAddress       string   `cbor:"17,keyasint,omitempty"`
	PublicMediaAddress string   `cbor:"18,keyasint,omitempty"`
	SecondMediaAddress string   `cbor:"311,keyasint,omitempty"`
	DebugAddress       string   `cbor:"19,keyasint,omitempty"`
	// URL is the base URL of a gateway.
	URL         string `cbor:"20,keyasint,omitempty"`
	WorkerCount int    `cbor:"21,keyasint,omitempty"`
	EgressMbps  uint32 `cbor:"22,keyasint,omitempty"`
}

// Member is the record of a present or departed node.
type Member struct {
	ID link.NodeID `cbor:"1,keyasint"`
	Description
	Status Status `cbor:"2,keyasint"`
	// TokenID names the token with which the node enrolled. It is 0 for a fixed node, which is one from the cluster file.
	TokenID uint64 `cbor:"3,keyasint,omitempty"`
	// FirstRevision is that of the enrolment, and orders the members by age. Revision is that of the last change.
	FirstRevision uint64 `cbor:"4,keyasint,omitempty"`
	Revision      uint64 `cbor:"5,keyasint"`
	// ChangedUnixSeconds dates the last change. Unlike Revision, a merge keeps it.
	ChangedUnixSeconds uint32 `cbor:"6,keyasint"`
}

// IsEnrolled reports whether the node joined with a token.
func (m *Member) IsEnrolled() bool { return m.TokenID != 0 }

func (m *Member) isPurgeable(unixSeconds uint32) bool {
	retention := int64(departedRetentionSeconds)
	if m.Status == StatusRevoked {
		retention = RevokedRetentionSeconds
	}
	return m.Status != StatusActive && int64(unixSeconds)-int64(m.ChangedUnixSeconds) > retention
}

// Token is the public part of an enrolment token.
type Token struct {
	ID   uint64 `cbor:"1,keyasint"`
	Role string `cbor:"2,keyasint"`
	// PublicKey is the Ed25519 key that verifies the requests of the token's holders.
	PublicKey         [32]byte `cbor:"3,keyasint"`
	ExpiryUnixSeconds uint32   `cbor:"4,keyasint"`
	IsRevoked         bool     `cbor:"5,keyasint,omitempty"`
}

// Version identifies the content of a Roster.
type Version struct {
	// History is a random number that changes whenever the directory may have lost changes, as in the restore of a backup.
	History uint64 `cbor:"1,keyasint,omitempty"`
	// Revision grows with each change. Its high bits follow the wall clock, so that it also grows from one History to the next.
	Revision uint64 `cbor:"2,keyasint,omitempty"`
}

// Roster is one version of the membership. It is never modified, so goroutines can share it. The zero value is empty.
type Roster struct {
	Version
	// UnixSeconds dates the last change. It stands still without a quorum.
	UnixSeconds uint32 `cbor:"3,keyasint,omitempty"`
	// Members is sorted by ID.
	Members []Member `cbor:"4,keyasint,omitempty"`
	Tokens  []Token  `cbor:"5,keyasint,omitempty"`
	// PurgedRevision is the highest of the purged records. A follower that is behind it needs the whole roster.
	PurgedRevision uint64 `cbor:"6,keyasint,omitempty"`
	// NextIDOffset, from FirstEnrolledID, starts the search for a free ID.
	NextIDOffset uint16 `cbor:"7,keyasint,omitempty"`
	// LogEpoch is that of the directory in which History began.
	LogEpoch link.LogEpoch `cbor:"8,keyasint,omitempty"`
	// UnconfirmedUnixSeconds is set by a restore, until ChangeConfirm. Revocations after that time may have been lost.
	UnconfirmedUnixSeconds uint32 `cbor:"9,keyasint,omitempty"`
	// RevokedCertificates holds the fingerprints that a gateway's cluster file has lost. Unlike the records they are never purged,
	// because a fixed node's certificate lasts ten years.
	RevokedCertificates [][32]byte `cbor:"580,keyasint,omitempty"`
	// KeyGeneration is that of the newest ticket keys that any gateway has loaded.
	KeyGeneration uint64 `cbor:"581,keyasint,omitempty"`
}

// IsCertificateRevoked reports whether fingerprint is in RevokedCertificates.
func (r *Roster) IsCertificateRevoked(fingerprint [32]byte) bool {
	return slices.Contains(r.RevokedCertificates, fingerprint)
}

func (r *Roster) searchMember(id link.NodeID) (index int, isFound bool) {
	return slices.BinarySearchFunc(r.Members, id, func(m Member, id link.NodeID) int { return cmp.Compare(m.ID, id) })
}

// GetMember returns the record with id, or nil.
func (r *Roster) GetMember(id link.NodeID) *Member {
	if index, isFound := r.searchMember(id); isFound {
		return &r.Members[index]
	}
	return nil
}

// FindMemberByKey returns the record of the enrolled node with keyDigest, or nil. No two records have the same key.
func (r *Roster) FindMemberByKey(keyDigest [32]byte) *Member {
	for index := range r.Members {
		if member := &r.Members[index]; member.IsEnrolled() && member.KeyDigest == keyDigest {
			return member
		}
	}
	return nil
}

// GetToken returns the token with id, or nil.
func (r *Roster) GetToken(id uint64) *Token {
	if index := slices.IndexFunc(r.Tokens, func(t Token) bool { return t.ID == id }); index >= 0 {
		return &r.Tokens[index]
	}
	return nil
}

func (r *Roster) cloneRoster() *Roster {
	clone := *r
	clone.Members, clone.Tokens = slices.Clone(r.Members), slices.Clone(r.Tokens)
	return &clone
}

// setMember and purgeRecords apply only to a roster that is not shared yet.
func (r *Roster) setMember(member Member) {
	if index, isFound := r.searchMember(member.ID); isFound {
		r.Members[index] = member
	} else {
		r.Members = slices.Insert(r.Members, index, member)
	}
}

// purgeRecords depends only on the roster, so a follower repeats it instead of being told.
func (r *Roster) purgeRecords() {
	r.Members = slices.DeleteFunc(r.Members, func(m Member) bool {
		isPurgeable := m.isPurgeable(r.UnixSeconds)
		if isPurgeable {
			r.PurgedRevision = max(r.PurgedRevision, m.Revision)
		}
		return isPurgeable
	})
	r.Tokens = slices.DeleteFunc(r.Tokens, func(t Token) bool {
		return int64(r.UnixSeconds)-int64(t.ExpiryUnixSeconds) > RevokedRetentionSeconds
	})
}
