package view

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
)

func TestCommittedStartWithholdsOnlyABoardThatWasHidden(t *testing.T) {
	for _, wasHidden := range []bool{false, true} {
		var presence Presence
		for _, lifecycle := range []participant.Lifecycle{{NeedsStart: wasHidden}, {IsStartCommitted: true}} {
			presence.Update(1, lifecycle, &class.State{}, func([]byte) {})
		}
		if presence.isBoardWithheld != wasHidden {
			t.Errorf("isBoardWithheld = %t, expected %t", presence.isBoardWithheld, wasHidden)
		}
	}
}
