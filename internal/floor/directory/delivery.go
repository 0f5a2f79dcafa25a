package directory

import (
	"slices"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// This file decides which gateway sends webhooks, and which events it sends.

const (
	// deliveryLeaseSeconds is the time after its last claim at which another gateway replaces the one that sends webhooks.
	deliveryLeaseSeconds = 4
	// backlogSeconds covers the time between the configuration of webhooks and the first claim.
	backlogSeconds = 3600
)

// applyClaim applies OperationClaimDelivery. The first claim skips the events that are older than backlogSeconds.
func (d *Directory) applyClaim(command *Command, conditions replicated.Conditions, result *Result) {
	l, unixSeconds := &d.events, conditions.UnixSeconds
	for index := 0; l.Sender == 0 && index < len(l.Events) && l.Events[index].UnixSeconds+backlogSeconds < unixSeconds; index++ {
		l.DeliveredID = l.Events[index].ID
	}
	l.recordDelivery(command.AfterEvent)
	if command.FailedEvent != 0 {
		l.recordFailure(command.Gateway, command.FailedEvent)
	}
	result.IsConflict = !l.takeLease(command.Gateway, unixSeconds)
	if result.IsConflict && !conditions.HasRules(replicated.RulesOfFormat9) {
		return
	}
	d.readEvents(l.DeliveredID, 1, result)
}

func (l *eventLog) recordDelivery(id EventID) {
	if id > l.DeliveredID {
		l.DeliveredID, l.FailedSenders = id, nil
	}
}

func (l *eventLog) recordFailure(gateway link.NodeID, id EventID) {
	if next := l.listEventsAfter(l.DeliveredID, 1); len(next) > 0 && next[0].ID == id {
		l.FailedSenders = append(slices.DeleteFunc(l.FailedSenders, func(other link.NodeID) bool { return other == gateway }), gateway)
	}
}

// takeLease prefers the gateway whose last failure is the earliest, because another may be unable to reach the receiver.
func (l *eventLog) takeLease(gateway link.NodeID, unixSeconds uint32) bool {
	isPreferred := slices.Index(l.FailedSenders, gateway) < slices.Index(l.FailedSenders, l.Sender)
	// A clock that has stepped back ends the lease too. Two senders only cause duplicates.
	if l.Sender != gateway && l.Sender != 0 && !isPreferred && unixSeconds-l.ClaimUnixSeconds <= deliveryLeaseSeconds {
		return false
	}
	l.Sender, l.ClaimUnixSeconds = gateway, unixSeconds
	return true
}
