package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// UndatedAnswer is a class.RequestAnswerQuiz whose ArrivalTime comes from a clock that may have jumped.
type UndatedAnswer struct {
	Origin  link.ConnID
	Author  link.Identity
	Request class.Request
	// ArrivedAt is the local time of the arrival, and EarliestArrival its class time if the clock has jumped.
	ArrivedAt       timeline.Instant
	EarliestArrival timeline.ClassTime
}

// SubmitUndatedAnswer is Submit, but floor control stores answer as unverified if the jump decides whether it is late.
func (c *Client) SubmitUndatedAnswer(now timeline.Instant, answer *UndatedAnswer) {
	command := floor.NewCommand(&answer.Author, &answer.Request)
	findCall := func() *call {
		if shard := int(answer.Author.Class.Shard); shard < len(c.shards) {
			return c.shards[shard].calls[command.GetKey()]
		}
		return nil
	}
	previous := findCall()
	c.Submit(now, answer.Origin, &answer.Author, answer.Request)
	if started := findCall(); started != nil && started != previous {
		started.arrivedAt, started.command.Timing.EarliestArrival = answer.ArrivedAt, answer.EarliestArrival
	}
}

// DateAnswers gives the undecided answers of SubmitUndatedAnswer in the class of route their arrival times by clock, which is confirmed.
func (c *Client) DateAnswers(route link.ClassRoute, clock *timeline.Clock) {
	if int(route.Shard) >= len(c.shards) {
		return
	}
	shard := c.shards[route.Shard]
	for _, waiting := range shard.order {
		request, timing := &waiting.command.Request, &waiting.command.Timing
		if waiting.isFinished || timing.EarliestArrival == 0 || waiting.command.Class != route.ID || waiting.logEpoch != route.LogEpoch {
			continue
		}
		arrival, isCertain := clock.CorrectTime(waiting.arrivedAt, timing.ArrivedAt)
		if !isCertain || timing.EarliestArrival.Sub(arrival) > timeline.StepThreshold {
			// The step back may include a jump that followed the arrival.
			continue
		}
		if request.Receipt.Time == timing.ArrivedAt {
			request.Receipt = class.Receipt{}
		}
		request.ArrivalTime, timing.EarliestArrival, timing.RepeatedAt = arrival, 0, 0
		c.recordArrival(&waiting.command, route)
		shard.enqueueCall(waiting)
	}
}
