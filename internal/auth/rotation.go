package auth

import (
	"crypto/hmac"
	"slices"
)

// AcceptsTicketsOf reports whether s has the key with which other seals.
func (s *TicketSealer) AcceptsTicketsOf(other *TicketSealer) bool {
	sealingKey := &(*other.keys.Load())[0]
	return slices.ContainsFunc(*s.keys.Load(), func(key ticketKey) bool { return hmac.Equal(key.passwordKey, sealingKey.passwordKey) })
}
