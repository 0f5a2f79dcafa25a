package floor

import "zuhra.academy/classroom/internal/class"

func (c *classState) decideInvitation(teacher, student class.UserID) (class.Event, class.Refusal) {
	if _, isFound := c.head.Stage.FindUser(student); isFound || student == teacher {
		return class.Event{}, class.RefusalAlreadyOnStage
	}
	if c.head.Exclusions[student].IsBan {
		return class.Event{}, class.RefusalForbidden
	}
	slot, isFound := c.findFreeSlot()
	if !isFound {
		return class.Event{}, class.RefusalStageFull
	}
	event := class.Event{Kind: class.EventInvite, Slot: slot, User: student}
	if invited, isMember := c.members.FindMember(student); isMember {
		event.Name = c.members.GetPerson(invited).Name
	}
	return event, 0
}

// findFreeSlot returns the slot that has been free longest, because a grant cannot start soon after a release in its slot.
func (c *classState) findFreeSlot() (found class.Slot, isFound bool) {
	for slot := class.Slot(1); slot < class.SlotCount; slot++ {
		if c.head.Stage[slot].User == "" && (found == 0 || c.lastReleases[slot] < c.lastReleases[found]) {
			found = slot
		}
	}
	return found, found != 0
}

func (c *classState) decideRelease(student class.UserID, reason class.ReleaseReason) (class.Event, class.Refusal) {
	slot, isFound := c.head.Stage.FindUser(student)
	if !isFound {
		return class.Event{}, class.RefusalNotOnStage
	}
	return c.newRelease(slot, reason), 0
}

func (c *classState) newRelease(slot class.Slot, reason class.ReleaseReason) class.Event {
	holder := &c.head.Stage[slot]
	return class.Event{Kind: class.EventRelease, Slot: slot, User: holder.User, Name: holder.Name, Reason: reason}
}
