package class

import "zuhra.academy/classroom/internal/timeline"

// State is the result of a prefix of a class's events. The zero value is a new class. A copy of a
// State shares its Board's memory, so only one of the two may be used afterwards.
type State struct {
	// Index is the index of the last applied event, and Stamp the highest stamp so far.
	Index EventIndex
	Stamp timeline.ClassTime
	Ended bool
	Epoch Epoch
	Stage Stage
	Mutes Mutes
	Board Board

	Lifecycle Lifecycle
	// Exclusions is part of every snapshot, so that a node also refuses a student who was banned while offline.
	Exclusions Exclusions
	Prompts    Prompts
	// deferredEvents holds the events that changed a missing ExclusionsPage or PromptsPage.
	deferredEvents []Event
}

// Apply applies event, which the caller has checked to follow s.Index. It retains only
// those parts of event that nobody modifies.
func (s *State) Apply(event *Event) {
	s.Index = event.Index
	s.Stamp = max(s.Stamp, event.Stamp)
	s.Epoch.Apply(event)
	s.Stage.Apply(event)
	s.Mutes.Apply(event)
	s.Lifecycle.Apply(event)
	s.Exclusions.Apply(event)
	s.Prompts.Apply(event)
	if page, hasPage := event.Kind.GetExtraPage(); hasPage && s.Board.IsPageMissing(page) {
		s.deferredEvents = append(s.deferredEvents, *event)
	}
	if event.Kind == EventBoard {
		s.Board.applyEvent(event)
	}
	if event.Kind == EventEnd {
		s.Ended = true
	}
}

// Apply applies event if it changes the stage. EventEnd frees every slot.
func (s *Stage) Apply(event *Event) {
	if event.Kind == EventEnd {
		*s = Stage{}
	}
	if !event.Slot.isStudent() {
		return
	}
	slot := &s[event.Slot]
	switch event.Kind {
	case EventInvite:
		*slot = SlotState{User: event.User, Name: event.Name, Invitation: event.Index, Since: max(slot.Since, event.Stamp)}
	case EventGrant:
		slot.User, slot.Name, slot.Grant, slot.Since = event.User, event.Name, event.Index, max(slot.Since, event.Stamp)
	case EventRelease:
		if slot.Grant != 0 && event.Stamp != 0 {
			slot.Since = min(event.Stamp.Add(WatermarkLifetime), MaxStamp)
		}
		*slot = SlotState{Since: slot.Since}
	case EventBoard, EventEnd, EventMute, EventRemove, EventBan, EventUnban:
	}
}

// FindUser returns the slot that user is invited to or speaks in.
func (s *Stage) FindUser(user UserID) (Slot, bool) {
	for slot := Slot(1); user != "" && slot <= StudentSlotCount; slot++ {
		if s[slot].User == user {
			return slot, true
		}
	}
	return 0, false
}

// GetFence returns the index of the event that holds the slot: its grant, else its invitation, else 0.
func (s *SlotState) GetFence() EventIndex { return max(s.Invitation, s.Grant) }

func (s Slot) isStudent() bool { return s >= 1 && s <= StudentSlotCount }
