package relay

import (
	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// No core follows a relay's clock. So a relay whose local clock has jumped steps back, and until then it dates no answer as late.

// maxHeldRequestCount exceeds the requests that a worker's viewers make while its clock is unconfirmed. A client repeats any other.
const maxHeldRequestCount = 1 << 14

// detectGap relies on the deadline of parentSet.updateDemand, which runs the worker every 30 ms while it has a class.
func (w *Worker) detectGap(now timeline.Instant) {
	if now.Sub(w.runningAt) > timeline.StepThreshold {
		for _, c := range w.classes {
			if c.upstream.Clock.IsSet() {
				c.upstream.Clock.RecordGap(w.runningAt, now)
			}
		}
	}
	w.runningAt = now
}

// isLateByUnconfirmedClock reports whether request is an answer that a jump of the clock may have made late. No other request
// waits, because floor control would not know of it if the class ended meanwhile.
func (c *relayedClass) isLateByUnconfirmedClock(now timeline.Instant, request *class.Request) bool {
	return request.Kind == class.RequestAnswerQuiz && c.upstream.Clock.GetMaxJump() > 0 &&
		c.channel.GetState(now).Prompts.Quiz.IsLate(request.ArrivalTime.Add(-class.RevealDelay))
}

func (c *relayedClass) submitRequest(now timeline.Instant, conn link.ConnID, author *link.Identity, request class.Request) {
	switch {
	case !c.isLateByUnconfirmedClock(now, &request):
		c.worker.floor.Submit(now, conn, author, request)
	case len(c.heldRequests) < maxHeldRequestCount:
		c.heldRequests = append(c.heldRequests, floorclient.UndatedAnswer{
			Origin: conn, Author: *author, Request: request,
			ArrivedAt: now, EarliestArrival: max(request.ArrivalTime.Add(-c.upstream.Clock.GetMaxJump()), 1),
		})
	}
}

func (c *relayedClass) advanceClock(now timeline.Instant) {
	c.upstream.TakeRewind(now)
	clock := &c.upstream.Clock
	if clock.IsUnconfirmed(now) {
		return
	}
	isConfirmed := clock.GetMaxJump() == 0
	if isConfirmed && c.hasUndatedAnswers {
		c.hasUndatedAnswers = false
		c.worker.floor.DateAnswers(c.route, clock)
	}
	for index := range c.heldRequests {
		held := &c.heldRequests[index]
		arrival, isCertain := clock.CorrectTime(held.ArrivedAt, held.Request.ArrivalTime)
		held.Request.ArrivalTime = arrival
		if isConfirmed && isCertain {
			c.worker.floor.Submit(now, held.Origin, &held.Author, held.Request)
		} else {
			c.hasUndatedAnswers = true
			c.worker.floor.SubmitUndatedAnswer(now, held)
		}
	}
	c.heldRequests = nil
}
