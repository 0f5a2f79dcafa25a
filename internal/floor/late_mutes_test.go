package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestLateUnmuteNeedsItsSessionsTakeover(t *testing.T) {
	for takeoverCount, expected := range map[int]bool{maxTakeoverCount: false, maxTakeoverCount + 1: true} {
		s := newTestShard(t)
		s.requireAnswer(teacher, newInvite("a"), 0)
		for index := 1; index <= takeoverCount; index++ {
			previous := s.readClass(testRoute.ID).head.Epoch.Index
			claim := EpochClaim{Class: testRoute.ID, Previous: previous, Holder: uint64(index), Time: toClassTime(100 * index)}
			claim.User = teacher.User
			s.applyBatch(11, Batch{Claims: []EpochClaim{claim}})
		}
		head := s.readClass(testRoute.ID).head
		slot, _ := head.Stage.FindUser("a")
		for _, mute := range []class.Mute{
			{Version: toClassTime(101), TeacherStamp: toClassTime(100 * takeoverCount), IsMuted: true},
			{Version: toClassTime(102), TeacherStamp: toClassTime(100)},
		} {
			mute.Invitation = head.Stage[slot].Invitation
			s.applyRequest(core, class.Request{Kind: class.RequestMute, Slot: slot, Mute: mute})
		}
		if actual := s.readClass(testRoute.ID).head.Mutes[slot].IsMuted; actual != expected {
			t.Errorf("after %d takeovers, IsMuted = %t, expected %t", takeoverCount, actual, expected)
		}
	}
}
