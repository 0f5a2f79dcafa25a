package link

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/primitive"
)

// MaxTicketPersonSize is the room for a user ID and a name in a student's ticket, which is an ICE username.
const MaxTicketPersonSize = 88

// TicketSignatureSize is that of the Ed25519 signature that staff's tickets have instead of Identity.CertificateProof.
const TicketSignatureSize = 64

// IsStaff reports whether r is a role for which no relay can vouch. Its tickets have a signature that a relay can verify but not
// create, and its requests reach floor control only through cores.
func (r Role) IsStaff() bool { return r != RoleStudent && r != RoleNode }

// FitsTicket reports whether a ticket holds User and Name themselves, and not their digest.
func (i *Identity) FitsTicket() bool {
	size := len(i.User) + len(i.Name)
	if i.Role.IsStaff() {
		size += TicketSignatureSize - ProofSize
	}
	return size <= MaxTicketPersonSize
}

// IsStudentDevice reports whether the peer is a student's own client. Only those are so many that they may have to wait for a node.
func (i *Identity) IsStudentDevice() bool { return i.Role == RoleStudent && i.Node == 0 }

// GetDigest returns the digest of User and Name.
func (i *Identity) GetDigest() class.UserID {
	digest := primitive.SumSHA256(codec.AppendBytes(codec.AppendBytes(make([]byte, 0, 128), i.User), i.Name))
	return class.UserID(digest[:])
}

// IsWatchingStaff reports whether a person with this role takes media from relays, and sends requests only to cores.
func (r Role) IsWatchingStaff() bool { return r == RoleModerator || r == RoleTablet }
