package client

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// recordArrival gives a question the time by which floor control limits its author's rate.
func (c *Client) recordArrival(command *floor.Command, route link.ClassRoute) {
	if request := &command.Request; request.Kind.HasReceipt() {
		request.Receipt = c.getReceipt(command, route)
		request.Time = cmp.Or(request.Receipt.Time, request.Time)
	}
}

// getReceipt returns the receipt that a question carries if a node has signed it, and otherwise a new one.
func (c *Client) getReceipt(command *floor.Command, route link.ClassRoute) class.Receipt {
	request := &command.Request
	sign := func(receipt class.Receipt) []uint64 {
		message := codec.AppendBytes(codec.AppendUint(codec.AppendUint(nil, command.Class), route.LogEpoch), command.User)
		message = codec.AppendUint(codec.AppendUint(message, command.Session), request.Sequence)
		return c.sign(codec.AppendUint(message, receipt.Time))
	}
	if presented := request.Receipt; presented.Time != 0 && slices.Contains(sign(presented), presented.Signature) {
		return presented
	}
	receipt := class.Receipt{Time: request.ArrivalTime}
	receipt.Signature = sign(receipt)[0]
	return receipt
}
