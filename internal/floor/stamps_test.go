package floor

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func (s *testShard) claimEpoch(previous class.EventIndex, holder uint64, time timeline.ClassTime) []Result {
	s.t.Helper()
	return s.applyBatch(11, Batch{Claims: []EpochClaim{{Class: testRoute.ID, Previous: previous, Holder: holder, Time: time}}})
}

func requireStamps(t *testing.T, description string, results []Result, expected ...timeline.ClassTime) {
	t.Helper()
	var actual []timeline.ClassTime
	for _, result := range results {
		actual = append(actual, result.Answer.Stamp)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s: the answers have stamps %v, expected %v", description, actual, expected)
	}
}

func TestOnlyTheCurrentEpochStamps(t *testing.T) {
	s := newTestShard(t)
	report := func(epoch, index class.EventIndex, stamp timeline.ClassTime) []Result {
		return s.applyBatch(12, Batch{Stamps: []StampReport{{Class: testRoute.ID, Epoch: epoch, Index: index, Stamp: stamp}}})
	}
	s.claimEpoch(0, 7, 100)
	for sequence := range uint32(4) {
		requireStamps(t, "a request", s.applyRequest(teacher, newDraw(sequence+1, sequence, 1)))
	}
	requireStamps(t, "no epoch", report(0, 2, 200))
	requireStamps(t, "an event that is not committed", report(1, 6, 200))
	requireStamps(t, "a stamp for two events", report(1, 3, 200), 200, 200)
	requireStamps(t, "a repeated stamp", report(1, 3, 250))
	requireStamps(t, "a stamp before the last", report(1, 4, 150), 200)
	requireStamps(t, "a claim that names an earlier epoch", s.claimEpoch(0, 8, 300))
	requireStamps(t, "a claim", s.claimEpoch(1, 9, 400), 400)
	s.applyRequest(teacher, newDraw(5, 0, 5))
	requireStamps(t, "the replaced epoch", report(1, 7, 500))
	requireStamps(t, "the new epoch", report(6, 7, 600), 600)
	state, err := class.DecodeState(s.PrepareSnapshot(testRoute.ID).Encode())
	if expected := (class.Epoch{Index: 6, Stamp: 400, FinalIndex: 4, Holder: 9}); err != nil || state.Epoch != expected {
		t.Errorf("the snapshot's epoch is %+v, expected %+v: %v", state.Epoch, expected, err)
	}
}

func TestClaimAfterTheEndStampsWithoutAnEvent(t *testing.T) {
	s := newTestShard(t)
	s.claimEpoch(0, 7, 100)
	s.applyRequest(teacher, newDraw(1, 0, 1))
	s.applyRequest(core, class.Request{Kind: class.RequestEnd})
	requireStamps(t, "a claim", s.claimEpoch(1, 8, 300), 300)
	update := s.ReadUpdate(testRoute.ID, 3)
	if update.Head.FinalIndex != 3 || len(update.Events) != 1 || update.Events[0].Kind != class.EventEnd {
		t.Errorf("the update is %+v, expected the end as the last event, with its final stamp", update)
	}
}

func TestInvitationTakesTheSlotThatHasBeenFreeLongest(t *testing.T) {
	s := newTestShard(t)
	s.claimEpoch(0, 7, 100)
	var slots []class.Slot
	for range class.StudentSlotCount + 1 {
		index := s.requireAnswer(teacher, newInvite("student"), 0).Index
		slots = append(slots, s.ReadUpdate(testRoute.ID, index).Events[0].Slot)
		s.requireAnswer(teacher, class.Request{Kind: class.RequestDemote, User: "student"}, 0)
	}
	if expected := []class.Slot{1, 2, 3, 4, 5, 6, 1}; !slices.Equal(slots, expected) {
		t.Errorf("the slots are %v, expected %v", slots, expected)
	}
}
