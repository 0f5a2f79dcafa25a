package view

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
)

func TestBoardIsWithheldUntilTheStartOrTheRevealIndexIsPlayed(t *testing.T) {
	for name, test := range map[string]struct {
		played     class.State
		isWithheld bool
	}{
		"no snapshot":      {isWithheld: true},
		"before the index": {played: class.State{Index: 6}, isWithheld: true},
		"at the index":     {played: class.State{Index: 7}},
		"started":          {played: class.State{Index: 6, Lifecycle: class.Lifecycle{HasStarted: true}}},
	} {
		var presence Presence
		presence.Update(1, participant.Lifecycle{RevealIndex: 7}, &test.played, func([]byte) {})
		if presence.isBoardWithheld != test.isWithheld {
			t.Errorf("%s: isBoardWithheld = %t, expected %t", name, presence.isBoardWithheld, test.isWithheld)
		}
	}
}
