package fanout

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestBanHoldsWhileANewSnapshotLacksItsExclusions(t *testing.T) {
	var state class.State
	state.Apply(&class.Event{Index: 1, Stamp: 1, Kind: class.EventBan, User: "banned"})
	channel := NewChannel(&timeline.Clock{}, nil, nil)
	for _, snapshot := range [][]byte{class.AppendState(nil, &state), class.AppendStateHeader(nil, &state)} {
		if err := channel.SetSnapshot(snapshot); err != nil {
			t.Fatal(err)
		}
		if !channel.admissionState.exclusions["banned"].IsBan {
			t.Fatalf("no ban after a snapshot of %d bytes", len(snapshot))
		}
	}
}
