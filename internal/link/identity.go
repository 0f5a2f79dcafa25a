package link

import (
	"crypto/sha256"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
)

// MaxTicketPersonSize is the room for a user ID and a name in a ticket, which is an ICE username.
const MaxTicketPersonSize = 111

// FitsTicket reports whether a ticket holds User and Name themselves, and not their digest.
func (i *Identity) FitsTicket() bool { return len(i.User)+len(i.Name) <= MaxTicketPersonSize }

// GetDigest returns the digest of User and Name.
func (i *Identity) GetDigest() class.UserID {
	digest := sha256.Sum256(codec.AppendBytes(codec.AppendBytes(nil, i.User), i.Name))
	return class.UserID(digest[:])
}
