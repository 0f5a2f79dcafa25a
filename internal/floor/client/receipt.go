package client

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/timeline"
)

// getReceipt returns the receipt that a quiz's answer carries if a node has signed it, and otherwise a new one.
func (c *Client) getReceipt(command *floor.Command) class.Receipt {
	request := &command.Request
	sign := func(arrival timeline.ClassTime) []uint64 {
		message := codec.AppendBytes(codec.AppendUint(nil, command.Class), command.User)
		return c.sign(codec.AppendUint(codec.AppendUint(codec.AppendUint(message, request.QuizID), request.Choice), arrival))
	}
	if presented := request.Receipt; presented.Time != 0 && slices.Contains(sign(presented.Time), presented.Signature) {
		return presented
	}
	return class.Receipt{Time: request.ArrivalTime, Signature: sign(request.ArrivalTime)[0]}
}
