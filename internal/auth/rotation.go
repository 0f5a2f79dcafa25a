package auth

import (
	"crypto/hmac"
	"errors"
	"slices"
	"time"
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

func (s *TicketSealer) recordPreviousKeys(next *TicketSealer) {
	if !slices.EqualFunc(*s.keys.Load(), *next.keys.Load(), func(a, b ticketKey) bool { return hmac.Equal(a.passwordKey, b.passwordKey) }) {
		previous := &TicketSealer{}
		previous.keys.Store(s.keys.Load())
		previous.previous.Store(s.previous.Load())
		s.previous.Store(previous)
	}
}

// HasHadKeyOf reports whether s or its key file has or has had the key of sealed. Any other key may be newer than those of s.
func (s *TicketSealer) HasHadKeyOf(sealed string) bool {
	if s.hasRetiredKeyOf(sealed) {
		return true
	}
	for ; s != nil; s = s.previous.Load() {
		if _, err := s.Open(sealed, time.Time{}); !errors.Is(err, ErrTicketInvalid) {
			return true
		}
	}
	return false
}

// GetGeneration returns a number that grows with each step of a rotation, and so orders the contents of a key file.
func (s *TicketSealer) GetGeneration() uint64 { return s.generation.Load() }

// SetGeneration sets the result of GetGeneration.
func (s *TicketSealer) SetGeneration(generation uint64) { s.generation.Store(generation) }
