package core

import (
	"zuhra.academy/classroom/internal/class"
)

// retainedMutes passes a class's mutes to its next log epoch. They are confirmed without floor control, so no rollback may undo them.
type retainedMutes struct {
	mutes class.Mutes
	stage class.Stage
}

// retainMutes precedes the close of the class for another log epoch.
func (h *hostedClass) retainMutes() {
	if mutes, version := h.upstream.Merger.GetMutes(); version != 0 {
		h.core.retainedMutes[h.route.ID] = &retainedMutes{*mutes, h.stage}
	}
}

// restoreMutes takes the retained mutes of the turns that header still has. The new log reuses the indexes of other invitations.
func (h *hostedClass) restoreMutes(header *class.State) {
	retained := h.core.retainedMutes[h.route.ID]
	if retained == nil {
		return
	}
	delete(h.core.retainedMutes, h.route.ID)
	var mutes class.Mutes
	for slot, mute := range &retained.mutes {
		if holder := &header.Stage[slot]; holder.Invitation == mute.Invitation && holder.User == retained.stage[slot].User {
			mute.TeacherStamp = min(mute.TeacherStamp, header.Epoch.TeacherStamp)
			mutes[slot] = mute
		}
	}
	h.upstream.Merger.AddMutes(&mutes)
}
