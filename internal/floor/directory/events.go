package directory

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// This file keeps the log of milestones that the academy's systems follow. Gateways observe the milestones in shards and recorders.
// The directory stores each once, and remembers which ended classes still await one, so no gateway's death loses any.

// Operations on the event log.
const (
	// OperationAddMilestones appends an event for each of Milestones that the class Route.ID lacks.
	OperationAddMilestones Operation = iota + 60
	// OperationListUnsettled reads up to maxUnsettledCount ended classes that lack MilestoneSettled, the least advanced first.
	OperationListUnsettled
	// OperationListEvents reads up to EventPageLength events after AfterEvent.
	OperationListEvents
	// OperationClaimDelivery records that AfterEvent is delivered, or that an attempt of FailedEvent has failed. It then gives or renews
	// the lease of Gateway, or sets IsConflict, and reads the first undelivered event, if there is one.
	OperationClaimDelivery
)

const (
	// EventPageLength bounds the events of one OperationListEvents.
	EventPageLength   = 100
	maxUnsettledCount = 500
)

// Milestones is a set of steps in a class's life. Events of one command are appended in ascending order of their values.
type Milestones uint8

// Milestones. The values are part of the disk format.
const (
	MilestoneStarted Milestones = 1 << iota
	MilestoneEnded
	MilestoneAttendanceFinal
	MilestoneRecordingReady
	// MilestoneSettled has no event, and says that none follows.
	MilestoneSettled
)

// EventID grows with each event. Its high 32 bits are the log epoch, so it also grows across the restore of a backup.
type EventID uint64

// Event says that a class has reached one milestone. UnixSeconds is when the directory stored it.
type Event struct {
	_           struct{} `cbor:",toarray"`
	ID          EventID
	Class       class.ID
	Milestone   Milestones
	UnixSeconds uint32
}

// eventLog is the replicated state of this file.
type eventLog struct {
	// Events is in ascending order of ID, and Unsettled in order of the classes' ends.
	Events    []Event    `cbor:"1,keyasint,omitempty"`
	Unsettled []class.ID `cbor:"2,keyasint,omitempty"`
	// DeliveredID is the last event that is delivered.
	DeliveredID EventID `cbor:"3,keyasint,omitempty"`
	// Sender is the gateway that last claimed the delivery, at ClaimUnixSeconds. It is 0 before the first claim.
	Sender           link.NodeID `cbor:"4,keyasint,omitempty"`
	ClaimUnixSeconds uint32      `cbor:"5,keyasint,omitempty"`
	// FailedSenders holds the gateways that have had a failed attempt since the last delivery, in the order of their last ones.
	FailedSenders []link.NodeID `cbor:"501,keyasint,omitempty"`
}

func (l *eventLog) getLastID() EventID {
	if len(l.Events) == 0 {
		return 0
	}
	return l.Events[len(l.Events)-1].ID
}

func (d *Directory) applyEventCommand(entryIndex uint64, command *Command, conditions replicated.Conditions, result *Result) {
	switch command.Operation {
	case OperationAddMilestones:
		d.version.AdmitEntry(entryIndex)
		d.addMilestones(command.Route.ID, command.Milestones, conditions)
	case OperationListUnsettled:
		for _, id := range d.events.Unsettled {
			result.Records = append(result.Records, d.entries[d.indexByID[id]].Record)
		}
		slices.SortStableFunc(result.Records, func(a, b ClassRecord) int { return cmp.Compare(a.Milestones, b.Milestones) })
		result.Records = result.Records[:min(len(result.Records), maxUnsettledCount)]
	case OperationClaimDelivery:
		d.version.AdmitEntry(entryIndex)
		d.applyClaim(command, conditions, result)
	default:
		d.readEvents(command.AfterEvent, EventPageLength, result)
	}
}

// addMilestones ignores a start after the end, so a delayed command cannot put the events of a class out of order.
func (d *Directory) addMilestones(id class.ID, added Milestones, conditions replicated.Conditions) {
	index, isFound := d.indexByID[id]
	if !isFound {
		return
	}
	record := &d.entries[index].Record
	if record.Milestones&MilestoneEnded != 0 {
		added &^= MilestoneStarted
	}
	for milestone := MilestoneStarted; milestone <= MilestoneSettled; milestone <<= 1 {
		if added&^record.Milestones&milestone == 0 {
			continue
		}
		record.Milestones, d.digest = record.Milestones|milestone, 0
		d.continueDormantPeriods(&d.entries[index], conditions)
		if milestone == MilestoneSettled {
			d.events.Unsettled = slices.DeleteFunc(d.events.Unsettled, func(other class.ID) bool { return other == id })
		} else if !record.IsPlaceholder() {
			eventID := max(d.events.getLastID(), EventID(conditions.LogEpoch)<<32) + 1
			d.events.Events = append(d.events.Events,
				Event{ID: eventID, Class: id, Milestone: milestone, UnixSeconds: conditions.UnixSeconds})
		}
	}
}

// listEventsAfter returns up to maxCount events, which alias l.
func (l *eventLog) listEventsAfter(after EventID, maxCount int) []Event {
	start, isFound := slices.BinarySearchFunc(l.Events, after, func(event Event, id EventID) int { return cmp.Compare(event.ID, id) })
	if isFound {
		start++
	}
	return l.Events[start:min(start+maxCount, len(l.Events))]
}

// readEvents appends to result.
func (d *Directory) readEvents(after EventID, maxCount int, result *Result) {
	for _, event := range d.events.listEventsAfter(after, maxCount) {
		result.Events, result.Records = append(result.Events, event), append(result.Records, d.entries[d.indexByID[event.Class]].Record)
	}
}
