package rules

import (
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

const (
	studentSlotCount = 6
	// watermarkLifetime is the time after a release's stamp for which a client without the release may play the speaker.
	watermarkLifetime = 1500 * time.Millisecond
)

// applyToStage returns the stage after event, and whether the event is legal on stage.
func applyToStage(stage history.Stage, event *history.Event) (next history.Stage, isLegal bool) {
	slot := findSlot(stage, event.User)
	switch event.Kind {
	case client.EventInvite:
		if event.Slot < 1 || event.Slot > studentSlotCount || stage[event.Slot].User != "" || slot > 0 {
			return stage, false
		}
		stage[event.Slot] = history.Occupant{User: event.User, Invitation: event.Index}
	case client.EventGrant:
		if slot != int(event.Slot) || stage[slot].Grant != 0 {
			return stage, false
		}
		stage[slot].Grant = event.Index
	case client.EventRelease:
		if slot != int(event.Slot) {
			return stage, false
		}
		stage[slot] = history.Occupant{}
	case client.EventEnd:
		stage = history.Stage{}
	}
	return stage, true
}

// findSlot returns the first student slot that user holds, or -1. The empty user finds a free slot.
func findSlot(stage history.Stage, user client.UserID) int {
	for slot := 1; slot <= studentSlotCount; slot++ {
		if stage[slot].User == user {
			return slot
		}
	}
	return -1
}

func checkSlots(c *class, r *result) {
	for event := range c.iterateLog(client.EventInvite, client.EventGrant, client.EventRelease) {
		if stage, isKnown := c.stages[event.Index-1]; isKnown {
			_, isLegal := applyToStage(stage, event)
			r.expectTrue(isLegal, "event %+v is illegal on stage %v", event, stage)
		}
	}
	for session, event := range c.iterateEvents() {
		if event.Snapshot != nil {
			r.expectTrue(*event.Snapshot == c.stages[event.Index],
				"%v got snapshot %d with stage %v: expected %v", sessionLabel{session}, event.Index, event.Snapshot, c.stages[event.Index])
		}
	}
	checkSlotsInMedia(c, r)
}

// checkSlotsInMedia checks that the played capture times of a slot's grants do not overlap, over all listeners together.
func checkSlotsInMedia(c *class, r *result) {
	first, last := map[client.EventIndex]client.ClassTime{}, map[client.EventIndex]client.ClassTime{}
	for _, frame := range c.iterateFrames() {
		if capture, isPlayed := first[frame.Grant]; !isPlayed || frame.Capture < capture {
			first[frame.Grant] = frame.Capture
		}
		last[frame.Grant] = max(last[frame.Grant], frame.Capture)
	}
	previousGrants := map[client.Slot]client.EventIndex{}
	for grant := range c.iterateLog(client.EventGrant) {
		capture, isPlayed := first[grant.Index]
		if !isPlayed {
			continue
		}
		previous := previousGrants[grant.Slot]
		r.expectTrue(previous == 0 || last[previous] < capture,
			"slot %d played grant %d until class time %d, and grant %d from %d", grant.Slot, previous, last[previous], grant.Index, capture)
		previousGrants[grant.Slot] = grant.Index
	}
}

// mapReleases returns the index of the release of each grant that has one.
func (c *class) mapReleases() map[client.EventIndex]client.EventIndex {
	releases, grants := map[client.EventIndex]client.EventIndex{}, map[client.Slot]client.EventIndex{}
	for event := range c.iterateLog(client.EventGrant, client.EventRelease) {
		if event.Kind == client.EventGrant {
			grants[event.Slot] = event.Index
		} else if grant := grants[event.Slot]; grant != 0 {
			releases[grant], grants[event.Slot] = event.Index, 0
		}
	}
	return releases
}

func checkGrants(c *class, r *result) {
	releases, stamps := c.mapReleases(), c.collectStamps()
	for listener, frame := range c.iterateFrames() {
		publisher := c.Sessions[frame.Publisher]
		if publisher.Role == history.Teacher && frame.Slot == client.TeacherSlot {
			continue
		}
		grant := c.log[frame.Grant]
		if grant == nil && frame.Grant != 0 && frame.Grant <= frame.AppliedIndex {
			continue // Every client got the grant in a snapshot.
		}
		isGranted := grant != nil && grant.Kind == client.EventGrant && grant.User == publisher.User && grant.Slot == frame.Slot &&
			frame.AppliedIndex >= grant.Index && frame.Capture >= stamps[grant.Index].earliest
		release := releases[frame.Grant]
		r.expectTrue(isGranted && (release == 0 || isBeforeRelease(frame, release, stamps[release].latest)),
			"%v played %+v of %s; the grant is %+v, and release %d has stamps %+v",
			sessionLabel{listener}, frame, publisher.User, grant, release, stamps[release])
	}
}

func isBeforeRelease(frame *history.Frame, release client.EventIndex, stamp client.ClassTime) bool {
	if frame.AppliedIndex < release {
		stamp = stamp.Add(watermarkLifetime)
	}
	return frame.Capture < stamp
}

// checkConsent looks, for each grant under which a session was played, for its AcceptInvitation
// between the invitation and the first frame.
func checkConsent(c *class, r *result) {
	type turn struct {
		publisher int32
		grant     client.EventIndex
	}
	firstCaptures := map[turn]history.Time{}
	for _, frame := range c.iterateFrames() {
		key := turn{frame.Publisher, frame.Grant}
		if first, isPlayed := firstCaptures[key]; frame.Slot != client.TeacherSlot && (!isPlayed || frame.Captured < first) {
			firstCaptures[key] = frame.Captured
		}
	}
	accepts := c.selectRequests(history.Accept)
	for key, first := range firstCaptures {
		var invitedAt history.Time
		if grant := c.log[key.grant]; grant != nil && int(grant.Slot) < client.SlotCount {
			if invitation := c.log[c.stages[key.grant][grant.Slot].Invitation]; invitation != nil {
				invitedAt = invitation.At
			}
		}
		r.expectTrue(slices.ContainsFunc(accepts, func(accept *history.Request) bool {
			return accept.Session == key.publisher && accept.LastPublished < first && accept.End >= invitedAt-playoutDeadline
		}), "%v was played under grant %d from %v without AcceptInvitation", sessionLabel{c.Sessions[key.publisher]}, key.grant, first)
	}
}
