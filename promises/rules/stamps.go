package rules

import (
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// maxStampLead is the time by which a stamp may be ahead of its acknowledgement.
const maxStampLead = 100 * time.Millisecond

// stamps describes the position of one event on the timeline.
type stamps struct {
	// epoch is the index of the epoch that gave the final stamp.
	epoch client.EventIndex
	final client.ClassTime
	// earliest and latest span the final stamp and all that clients saw. They differ only if a later epoch stamped the event again.
	earliest, latest client.ClassTime
}

// collectStamps derives the final stamps from the log: an epoch event stamps all events after its FinalIndex.
func (c *class) collectStamps() map[client.EventIndex]stamps {
	collected := map[client.EventIndex]stamps{}
	var epoch client.EventIndex
	for event := range c.iterateLog() {
		first := event.Index
		if event.Kind == client.EventEpoch {
			epoch, first = event.Index, min(event.FinalIndex+1, event.Index)
		}
		for index := first; index <= event.Index; index++ {
			collected[index] = stamps{epoch, event.Stamp, event.Stamp, event.Stamp}
		}
	}
	for _, event := range c.iterateEvents() {
		if entry := collected[event.Index]; event.Snapshot == nil {
			entry.earliest, entry.latest = min(entry.earliest, event.Stamp), max(entry.latest, event.Stamp)
			collected[event.Index] = entry
		}
	}
	return collected
}

func checkStamps(c *class, r *result) {
	collected := c.collectStamps()
	for event := range c.iterateLog() {
		entry, previous := collected[event.Index], collected[event.Index-1]
		isUnique := entry.epoch > event.Index || entry.earliest == entry.latest
		r.expectTrue(isUnique && (previous.epoch != entry.epoch || previous.final <= entry.final),
			"event %d has stamps %+v after %+v: expected one stamp that does not decrease in an epoch", event.Index, entry, previous)
	}
	epochs := slices.Collect(c.iterateLog(client.EventEpoch))
	acknowledgements := map[client.EventIndex]history.Time{}
	for _, request := range c.selectRequests(history.UpdateBoard) {
		if request.Outcome == history.Accepted {
			acknowledgements[request.Index] = request.End
		}
	}
	for listener, frame := range c.iterateFrames() {
		if frame.Slot != client.TeacherSlot || !frame.IsShown {
			continue
		}
		epoch, next := findEpoch(epochs, frame.Mark), collected[frame.AppliedIndex+1]
		isCurrent := frame.Mark <= frame.AppliedIndex && epoch != nil && epoch == findEpoch(epochs, frame.AppliedIndex) &&
			c.isFromHolder(frame, epoch, next)
		// The acknowledgement bounds the stamp on the recorder's clock, so a product that reports late stamps cannot pass.
		acknowledgedAt, isAcknowledged := acknowledgements[frame.AppliedIndex+1]
		isNextDue := next.final <= frame.Capture || isAcknowledged && acknowledgedAt+maxStampLead <= frame.Captured
		r.expectTrue(isCurrent && (next.epoch != epoch.Index || !isNextDue),
			"%v showed %+v of epoch %+v; its next event has stamps %+v", sessionLabel{listener}, frame, epoch, next)
	}
}

// isFromHolder reports whether frame is from the session that opened epoch, or from one that continued it after that had closed.
// Without a quorum an open session may pass its epoch on too, and must then not stamp the client's next event.
func (c *class) isFromHolder(frame *history.Frame, epoch *history.Event, next stamps) bool {
	maySeal := next.epoch != epoch.Index && c.listFaults(history.NoQuorum, recoveryTime).containsTime(frame.Captured)
	return slices.ContainsFunc(c.Sessions[:frame.Publisher+1], func(opener *history.Session) bool {
		return opener.Number == epoch.Holder && (opener.ID == frame.Publisher || opener.Ended <= frame.Captured || maySeal)
	})
}

// findEpoch returns the last of epochs at or before index, or nil.
func findEpoch(epochs []*history.Event, index client.EventIndex) *history.Event {
	for _, epoch := range slices.Backward(epochs) {
		if epoch.Index <= index {
			return epoch
		}
	}
	return nil
}
