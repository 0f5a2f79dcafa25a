package membership

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// MaxTokenCount bounds the tokens that are valid or have lately expired.
const MaxTokenCount = 1024

// ChangeKind selects the fields of a Change that apply. Every change can be repeated without a further effect.
type ChangeKind uint8

// Kinds of changes.
const (
	// ChangeCreateToken adds Token, and ChangeRevokeToken ends the one with Token.ID.
	ChangeCreateToken ChangeKind = iota + 1
	ChangeRevokeToken
	// ChangeEnrol admits the node with Member.Description by the token Member.TokenID. A node that has a record needs no token.
	ChangeEnrol
	// ChangeRegister records the fixed node Member.ID with Member.Description.
	ChangeRegister
	// ChangeLeave and ChangeRevoke end the membership of the enrolled node with Member.KeyDigest.
	ChangeLeave
	ChangeRevoke
	// ChangeExpire ends that of Member.ID, if its record still has Member.Revision.
	ChangeExpire
	// ChangeConfirm clears Roster.UnconfirmedUnixSeconds.
	ChangeConfirm
	// ChangeRevokeCertificate revokes, for good, the fixed node's certificate with Member.Fingerprint.
	ChangeRevokeCertificate
	// ChangeRaiseKeyGeneration raises Roster.KeyGeneration to KeyGeneration.
	ChangeRaiseKeyGeneration
)

// Change is one step of a Command. The gateway has authenticated its author.
type Change struct {
	Kind   ChangeKind `cbor:"1,keyasint"`
	Member Member     `cbor:"2,keyasint,omitzero"`
	Token  Token      `cbor:"3,keyasint,omitzero"`
	// ReservedIDs, in ChangeEnrol, holds the IDs from FirstEnrolledID up that the cluster file uses.
	ReservedIDs []link.NodeID `cbor:"4,keyasint,omitempty"`
	// KeyGeneration belongs to ChangeRaiseKeyGeneration.
	KeyGeneration uint64 `cbor:"580,keyasint,omitempty"`
}

// Refusal is the reason why a Change has had no effect.
type Refusal uint8

// Refusals.
const (
	RefusalInvalid Refusal = iota + 1
	RefusalFull
	RefusalTokenUnknown
	RefusalTokenExpired
	RefusalTokenRevoked
	RefusalTokenRole
	RefusalMemberUnknown
	RefusalMemberLeft
	RefusalMemberRevoked
)

// CheckToken returns the reason why the token id admits no node with role at unixSeconds, or 0.
func (r *Roster) CheckToken(id uint64, role string, unixSeconds uint32) Refusal {
	switch token := r.GetToken(id); {
	case token == nil:
		return RefusalTokenUnknown
	case token.IsRevoked:
		return RefusalTokenRevoked
	case unixSeconds >= token.ExpiryUnixSeconds:
		return RefusalTokenExpired
	case role != token.Role:
		return RefusalTokenRole
	}
	return 0
}

// CheckReturn returns the reason why the node of m cannot be an active member with role, or 0.
func (m *Member) CheckReturn(role string) Refusal {
	switch {
	case m.Status == StatusRevoked:
		return RefusalMemberRevoked
	case m.Status == StatusLeft:
		return RefusalMemberLeft
	case m.Role != role:
		return RefusalTokenRole
	}
	return 0
}

func (t *transaction) applyChange(change *Change) Refusal {
	switch change.Kind {
	case ChangeCreateToken:
		return t.createToken(change.Token)
	case ChangeRevokeToken:
		return t.revokeToken(change.Token.ID)
	case ChangeEnrol:
		return t.enrolMember(change)
	case ChangeRegister:
		return t.registerMember(&change.Member)
	case ChangeLeave:
		return t.endMembership(t.FindMemberByKey(change.Member.KeyDigest), StatusLeft)
	case ChangeRevoke:
		return t.endMembership(t.FindMemberByKey(change.Member.KeyDigest), StatusRevoked)
	case ChangeExpire:
		if member := t.GetMember(change.Member.ID); member != nil && member.Revision == change.Member.Revision {
			return t.endMembership(member, StatusExpired)
		}
		return RefusalMemberUnknown
	case ChangeConfirm:
		t.prepareChange()
		t.UnconfirmedUnixSeconds = 0
		return 0
	case ChangeRevokeCertificate:
		t.revokeCertificate(change.Member.Fingerprint)
		return 0
	case ChangeRaiseKeyGeneration:
		if change.KeyGeneration > t.KeyGeneration {
			t.prepareChange()
			t.KeyGeneration = change.KeyGeneration
		}
		return 0
	}
	return RefusalInvalid
}

func (t *transaction) createToken(token Token) Refusal {
	switch {
	case token.ID == 0:
		return RefusalInvalid
	case t.GetToken(token.ID) != nil:
	case len(t.Tokens) >= MaxTokenCount:
		return RefusalFull
	default:
		t.prepareChange()
		t.Tokens = append(t.Tokens, token)
	}
	return 0
}

func (t *transaction) revokeToken(id uint64) Refusal {
	if t.GetToken(id) == nil {
		return RefusalTokenUnknown
	}
	t.prepareChange()
	t.GetToken(id).IsRevoked = true
	return 0
}

func (t *transaction) enrolMember(change *Change) Refusal {
	member := Member{Description: change.Member.Description, Status: StatusActive, TokenID: change.Member.TokenID}
	if known := t.FindMemberByKey(member.KeyDigest); known != nil {
		refusal := known.CheckReturn(member.Role)
		if refusal == 0 && (known.Status != StatusActive || known.Description != member.Description) {
			member.ID, member.TokenID = known.ID, known.TokenID
			if known.Status == StatusActive {
				member.FirstRevision = known.FirstRevision
			}
			t.storeMember(member)
		}
		return refusal
	}
	if refusal := t.CheckToken(member.TokenID, member.Role, t.unixSeconds); refusal != 0 {
		return refusal
	}
	for step := range enrolledIDCount {
		offset := (int(t.NextIDOffset) + step) % enrolledIDCount
		member.ID = FirstEnrolledID + link.NodeID(offset)
		if t.GetMember(member.ID) == nil && !slices.Contains(change.ReservedIDs, member.ID) {
			t.storeMember(member)
			t.NextIDOffset = uint16(offset + 1)
			return 0
		}
	}
	return RefusalFull
}

func (t *transaction) registerMember(fixed *Member) Refusal {
	known := t.GetMember(fixed.ID)
	if fixed.ID == 0 || known != nil && known.IsEnrolled() {
		return RefusalInvalid
	}
	if t.IsCertificateRevoked(fixed.Fingerprint) {
		return RefusalMemberRevoked
	}
	if known == nil || known.Status != StatusActive || known.Description != fixed.Description {
		t.storeMember(Member{ID: fixed.ID, Description: fixed.Description, Status: StatusActive})
	}
	return 0
}

func (t *transaction) revokeCertificate(fingerprint [32]byte) {
	if !t.IsCertificateRevoked(fingerprint) {
		t.prepareChange()
		t.RevokedCertificates = append(slices.Clip(t.RevokedCertificates), fingerprint)
	}
	if index := slices.IndexFunc(t.Members, func(m Member) bool { return !m.IsEnrolled() && m.Fingerprint == fingerprint }); index >= 0 {
		t.endMembership(&t.Members[index], StatusRevoked)
	}
}

func (t *transaction) endMembership(member *Member, status Status) Refusal {
	if member == nil {
		return RefusalMemberUnknown
	}
	if ended := *member; status > ended.Status {
		ended.Status = status
		t.storeMember(ended)
	}
	return 0
}
