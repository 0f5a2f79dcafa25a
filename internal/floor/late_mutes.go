package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// maxTakeoverCount bounds classState.takeovers. The oldest is dropped.
const maxTakeoverCount = 32

// recordTakeover follows the final stamp of an epoch. previousTeacher is Epoch.Teacher from before it.
func (c *classState) recordTakeover(previousTeacher uint64) {
	if epoch := &c.final.Epoch; epoch.Teacher != previousTeacher && c.state.HasRules(replicated.RulesOfFormat7) {
		c.takeovers = append(c.takeovers[max(len(c.takeovers)+1-maxTakeoverCount, 0):], epoch.TeacherStamp)
	}
}

// restampLateMute gives the current TeacherStamp to a decision that is later than the recorded one, and that a partition has
// delayed past a teacher's epoch. It leaves an unmute unchanged if another session had taken over when it was decided.
func (c *classState) restampLateMute(slot class.Slot, mute class.Mute) class.Mute {
	// A session without an epoch is the successor of every takeover before its start, even if it has learned of none.
	recorded, sessionStamp := c.head.Mutes[slot], max(mute.TeacherStamp, mute.JoinedAt)
	mute.JoinedAt = 0
	if !c.state.HasRules(replicated.RulesOfFormat7) || mute.Invitation != recorded.Invitation ||
		mute.Version <= recorded.Version {
		return mute
	}
	// With nextIndex 0, the first takeover after the mute's epoch may have been dropped.
	nextIndex, _ := slices.BinarySearch(c.takeovers, sessionStamp+1)
	if mute.IsMuted || nextIndex > 0 && (nextIndex == len(c.takeovers) || mute.Version < c.takeovers[nextIndex]) {
		mute.TeacherStamp = max(mute.TeacherStamp, c.final.Epoch.TeacherStamp)
	}
	return mute
}
