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

// HasSealingKey reports whether the valid ticket sealed has the key with which s seals.
func (s *TicketSealer) HasSealingKey(sealed string) bool {
	return s.findKey(sealed).id == (*s.keys.Load())[0].id
}
