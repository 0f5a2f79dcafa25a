package floor

import (
	"errors"
	"testing"
)

func TestProgramsWithDifferentRulesExchangeNoMessage(t *testing.T) {
	for name, marker := range map[string]byte{"format 3": 0xF2, "formats 4 to 6": 0xF3, "the next format": 0xF1 + byte(CurrentRules)} {
		message := NewMessageHeader(MessageParts, 0)
		message[0] = marker
		if _, err := ParseMessage(message); !errors.Is(err, ErrMessageHeader) {
			t.Errorf("a message of %s has error %v, expected ErrMessageHeader", name, err)
		}
	}
}
