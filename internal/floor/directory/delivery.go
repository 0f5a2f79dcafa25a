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
	// deferralSeconds is the age from which a failed attempt defers an event. One that the receiver always refuses would otherwise block
	// all later ones for good.
	deferralSeconds = 24 * 3600
)

// applyClaim applies OperationClaimDelivery. The first claim skips the events that are older than backlogSeconds.
func (d *Directory) applyClaim(command *Command, conditions replicated.Conditions, result *Result) {
	l, unixSeconds := &d.events, conditions.UnixSeconds
	for index := 0; l.Sender == 0 && index < len(l.Events) && l.Events[index].UnixSeconds+backlogSeconds < unixSeconds; index++ {
		l.DeliveredID = l.Events[index].ID
	}
	l.recordDelivery(command.AfterEvent)
	if command.FailedEvent != 0 {
		l.recordFailure(command.Gateway, command.FailedEvent, unixSeconds)
	}
	result.IsConflict = !l.takeLease(command.Gateway, unixSeconds)
	if result.IsConflict && !conditions.HasRules(replicated.RulesOfFormat9) {
		return
	}
	result.DeferredCount = len(l.Deferred)
	if result.DeferredCount > 0 {
		d.readEvents(l.Deferred[0]-1, 1, result)
	}
	d.readEvents(l.DeliveredID, 1, result)
}

func (l *eventLog) recordDelivery(id EventID) {
	if id > l.DeliveredID {
		l.DeliveredID, l.FailedSenders = id, nil
	}
	l.Deferred = removeValue(l.Deferred, id)
}

func (l *eventLog) recordFailure(gateway link.NodeID, id EventID, unixSeconds uint32) {
	next := l.listEventsAfter(l.DeliveredID, 1)
	isNext := len(next) > 0 && next[0].ID == id
	if !isNext && !slices.Contains(l.Deferred, id) {
		return
	}
	l.FailedSenders = append(removeValue(l.FailedSenders, gateway), gateway)
	if !isNext || unixSeconds > next[0].UnixSeconds+deferralSeconds {
		l.Deferred, l.DeliveredID = append(removeValue(l.Deferred, id), id), max(l.DeliveredID, id)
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

func removeValue[T comparable](values []T, removed T) []T {
	return slices.DeleteFunc(values, func(value T) bool { return value == removed })
}
