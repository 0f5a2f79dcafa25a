package auth

import (
	"crypto/rand"
	"slices"
)

// MaxRetiredKeyCount is half of the one-byte key IDs. A gateway must miss 127 rotations to take a new key for a retired one.
const MaxRetiredKeyCount = 128

// GetTicketKeyID returns the byte that starts each ticket of key.
func GetTicketKeyID(key []byte) (byte, error) {
	derived, err := deriveTicketKey(key)
	return derived.id, err
}

// GenerateNextTicketKey returns a random key with the first ID after that of current that is not in retiredIDs,
// of which there are at most MaxRetiredKeyCount.
func GenerateNextTicketKey(current, retiredIDs []byte) ([]byte, error) {
	nextID, err := GetTicketKeyID(current)
	if err != nil {
		return nil, err
	}
	nextID++
	for slices.Contains(retiredIDs, nextID) {
		nextID++
	}
	key := make([]byte, TicketKeySize)
	for {
		rand.Read(key)
		if id, err := GetTicketKeyID(key); err != nil || id == nextID {
			return key, err
		}
	}
}

// SetRetiredKeyIDs takes the IDs of the keys that preceded those of s.
func (s *TicketSealer) SetRetiredKeyIDs(ids []byte) { s.retiredIDs.Store(&ids) }

func (s *TicketSealer) hasRetiredKeyOf(sealed string) bool {
	id, isValid := readKeyID(sealed)
	retiredIDs := s.retiredIDs.Load()
	return isValid && retiredIDs != nil && slices.Contains(*retiredIDs, id)
}

// HaveSameKeyID reports whether two sealed tickets name one key. It verifies neither.
func HaveSameKeyID(first, second string) bool {
	firstID, isFirstValid := readKeyID(first)
	secondID, isSecondValid := readKeyID(second)
	return isFirstValid && isSecondValid && firstID == secondID
}

func readKeyID(sealed string) (id byte, isValid bool) {
	start, err := ticketEncoding.DecodeString(sealed[:min(4, len(sealed))])
	if err != nil || len(start) == 0 {
		return 0, false
	}
	return start[0], true
}
