package rules

import (
	"slices"
	"time"

	"zuhra.academy/classroom/promises/history"
)

const (
	answerDeadline = 500 * time.Millisecond
	// quorumDetectionTime is the time after the loss of the quorum from which promotions are refused, and no longer pending.
	quorumDetectionTime = time.Second
)

// writes are the operations whose call returns as soon as floor control answers.
var writes = []history.Operation{
	history.UpdateBoard, history.RaiseHand, history.LowerHand, history.LowerAllHands, history.Invite, history.Demote, history.Leave,
	history.Ban, history.Unban, history.OpenQuiz, history.CloseQuiz, history.AnswerQuiz, history.AskQuestion, history.Reply,
}

// listQuorumLosses returns the intervals without a quorum, each shortened by the margins.
func (c *class) listQuorumLosses(getStartMargin func(fault) time.Duration, endMargin time.Duration) (losses intervals) {
	for _, fault := range c.faults {
		if fault.impact == history.NoQuorum {
			losses = append(losses, interval{fault.start + getStartMargin(fault), fault.repair - endMargin})
		}
	}
	return losses
}

func checkWritesWithoutQuorum(c *class, r *result) {
	for _, loss := range c.listQuorumLosses(func(fault) time.Duration { return injectionTime }, 0) {
		for _, request := range c.selectRequests(writes...) {
			if request.Start >= loss.from && request.Start <= loss.to {
				r.expectTrue(request.Outcome != history.Accepted || request.End >= loss.to, "%+v had no quorum until %v", request, loss.to)
			}
		}
	}
}

// selectOwed returns the requests with one of operations whose author was present from the request until deadline after it.
func (c *class) selectOwed(deadline time.Duration, operations ...history.Operation) []*history.Request {
	absences := make([]intervals, len(c.Sessions))
	for id, session := range c.Sessions {
		absences[id] = c.listAbsences(session)
	}
	return slices.DeleteFunc(c.selectRequests(operations...), func(request *history.Request) bool {
		return absences[request.Session].overlapsRange(request.Start, request.Start+deadline)
	})
}

func (c *class) expectAnswer(r *result, request *history.Request, isExpectedOutcome bool, deadline time.Duration) {
	r.expectIn(c.findGroup(request.Start), isExpectedOutcome && request.End-request.Start <= deadline,
		"%s of %v at %v was %s after %v %s", request.Operation, sessionLabel{c.Sessions[request.Session]},
		request.Start, request.Outcome, request.End-request.Start, request.Error)
}

func checkPromotionRefusals(c *class, r *result) {
	losses := c.listQuorumLosses(func(f fault) time.Duration { return f.stallDelay + quorumDetectionTime }, answerDeadline)
	for _, request := range c.selectOwed(answerDeadline, history.Invite) {
		if losses.containsTime(request.Start) {
			c.expectAnswer(r, request, request.Outcome == history.Refused, answerDeadline)
		}
	}
}

func checkHandLatency(c *class, r *result) {
	faults := c.listDisturbances(history.NoQuorum, recoveryTime)
	for _, request := range c.selectOwed(answerDeadline, history.RaiseHand, history.LowerHand) {
		if !faults.containsTime(request.Start) {
			r.expectTrue(request.Outcome == history.Accepted && request.End-request.Start <= answerDeadline, "%+v", request)
		}
	}
}

func checkWriteLatency(c *class, r *result) {
	exemptions := slices.Concat(c.teacherChanges, c.listFaults(history.NoQuorum, 0), c.listFaults(history.AnyPath, recoveryTime))
	for _, request := range c.selectOwed(recoveryTime, writes...) {
		if !exemptions.overlapsRange(request.Start, min(request.End, request.Start+recoveryTime)) {
			c.expectAnswer(r, request, request.Outcome != history.Unknown, recoveryTime)
		}
	}
}
