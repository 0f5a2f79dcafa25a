package check

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// answerRetention is how long an answered request is kept to detect a second answer.
const answerRetention = 10 * time.Second

type pendingRequest struct {
	sequence uint32
	kind     class.RequestKind
	time     timeline.Instant
	// expected holds the fields of the event that the request causes, or is nil if it causes none.
	expected *class.Event
	// answered is the time of the final answer, or timeline.Never.
	answered timeline.Instant
	// isFirstTap marks a raised hand that is unanswered and that no earlier unanswered one precedes.
	isFirstTap bool
	// firstAnswer is the time of the first answer, which may be OutcomePending, or 0.
	firstAnswer timeline.Instant
	isForbidden bool
	// quiz is nil unless the request concerns a quiz.
	quiz *quizCall
}

// handRecord is what a student's hand must be.
type handRecord struct {
	Raised bool
	// Known is false while a request that changes the hand is unanswered, and after an invitation.
	Known bool
	// Requested is the time of the last such request, and Changed that of the last change to this record.
	Requested, Changed timeline.Instant
	// Sequence is that of the request if the student made it. Two changes can have the same time.
	Sequence uint32
}

// RecordRequest notes a request that Submit accepted and numbered sequence.
func (r *Recorder) RecordRequest(now timeline.Instant, sequence uint32, request *class.Request) {
	pending := pendingRequest{
		sequence: sequence,
		kind:     request.Kind,
		time:     now,
		expected: r.predictEvent(request),
		answered: timeline.Never,
	}
	pending.isFirstTap = request.Kind == class.RequestRaiseHand &&
		!slices.ContainsFunc(r.requests, func(p pendingRequest) bool { return p.isFirstTap })
	pending.quiz = r.newQuizCall(now, request)
	r.requests = append(r.requests, pending)
	r.observeFaultRequest(now, request.Kind)
	r.config.Class.updateData(func(data *classData) {
		if pending.expected != nil && isCountedKind(pending.expected.Kind) {
			data.RequestCounts[computeRequestDigest(pending.expected)]++
		}
		switch {
		case isHandRequest(request.Kind):
			isRaised := request.Kind == class.RequestRaiseHand
			data.Hands[r.config.User] = handRecord{Raised: isRaised, Requested: now, Changed: now, Sequence: sequence}
		case request.Kind == class.RequestInvite:
			data.Hands[request.User], data.InvitationAnswers[request.User] = handRecord{Requested: now, Changed: now}, timeline.Never
		case request.Kind == class.RequestLowerAllHands:
			data.HandsLowered = timeline.Never
		}
	})
}

// RecordForbiddenRequest notes a request that the client has no right to make. An event that it causes
// also fails the audit, because no recorded request explains it.
func (r *Recorder) RecordForbiddenRequest(now timeline.Instant, sequence uint32) {
	r.requests = append(r.requests, pendingRequest{sequence: sequence, time: now, answered: timeline.Never, isForbidden: true})
}

func isHandRequest(kind class.RequestKind) bool {
	return kind == class.RequestRaiseHand || kind == class.RequestLowerHand
}

// isCountedKind reports whether only a recorded request can cause an event of kind.
func isCountedKind(kind class.EventKind) bool {
	return kind == class.EventBoard || kind == class.EventInvite
}

func (r *Recorder) predictEvent(request *class.Request) *class.Event {
	switch request.Kind {
	case class.RequestBoard:
		// The encoding drops the fields that the operation's kind does not use, as it does on the wire.
		event, err := class.DecodeEvent(class.AppendEvent(nil, &class.Event{Index: 1, Kind: class.EventBoard, Board: request.Board}))
		if err != nil {
			return nil
		}
		return &event
	case class.RequestInvite:
		return &class.Event{Kind: class.EventInvite, User: request.User}
	case class.RequestAccept:
		return &class.Event{Kind: class.EventGrant, User: r.config.User}
	case class.RequestDemote:
		return &class.Event{Kind: class.EventRelease, User: request.User}
	case class.RequestLeave:
		return &class.Event{Kind: class.EventRelease, User: r.config.User}
	default:
		return nil
	}
}

// computeRequestDigest covers the fields of event that its request determines.
func computeRequestDigest(event *class.Event) uint64 {
	return computeDigest(class.AppendEvent(nil, &class.Event{Kind: event.Kind, User: event.User, Board: event.Board}))
}

// HandleAnswer implements participant.Output.
func (r *Recorder) HandleAnswer(local timeline.Instant, answer *class.Answer) {
	now, present := r.convertTime(local)
	index := slices.IndexFunc(r.requests, func(p pendingRequest) bool { return p.sequence == answer.Sequence })
	if present && index >= 0 {
		r.observeFaultAnswer(now, &r.requests[index], answer)
		r.answerEarlierTaps(now, index)
	}
	if !present || answer.Outcome == class.OutcomePending {
		return
	}
	accepted := answer.Outcome == class.OutcomeAccepted
	acknowledged := acknowledgement{Time: now, Stamp: answer.Stamp}
	if index >= 0 {
		request := &r.requests[index]
		acknowledged.Expected, acknowledged.Submitted = request.expected, request.time
		switch {
		case request.isForbidden:
			r.addVerdict(metricForbiddenRequests, request.time, failIf(accepted))
		case request.quiz != nil:
			r.finishQuizCall(now, request.quiz, answer)
		case isHandRequest(request.kind):
			r.evaluateHandAnswer(now, index, accepted)
		case request.kind == class.RequestLowerAllHands:
			r.config.Class.updateData(func(data *classData) { data.HandsLowered = now })
		case request.expected != nil && request.answered == timeline.Never:
			r.addDuration(metricEventAnswer, request.time, now.Sub(request.time), verdictPassed)
		}
		request.answered = now
		if request.kind == class.RequestInvite {
			r.config.Class.updateData(func(data *classData) { data.InvitationAnswers[request.expected.User] = now })
		}
	}
	if accepted && answer.Index != 0 {
		r.config.Class.updateData(func(data *classData) {
			// Index 0 holds no event, so the audit reports an invalid index as a mismatch.
			index := class.EventIndex(0)
			if isValidIndex(answer.Index) {
				index = answer.Index
			}
			record := data.getEvent(index)
			record.Acknowledgements = append(record.Acknowledgements, acknowledged)
		})
	}
}

// evaluateHandAnswer handles the final answer to r.requests[index]. It also answers the earlier taps, which
// that request supersedes.
func (r *Recorder) evaluateHandAnswer(now timeline.Instant, index int, accepted bool) {
	request := &r.requests[index]
	isSecondAnswer := request.answered != timeline.Never
	mayBeRefused := r.findQuorumLoss(interval{request.time, now}) != nil
	r.addVerdict(metricHandErrors, request.time, failIf(!accepted && !mayBeRefused || isSecondAnswer))
	for earlier := range r.requests[:index+1] {
		if tap := &r.requests[earlier]; tap.isFirstTap {
			r.evaluateTap(tap, now, true)
		}
	}
	r.config.Class.updateData(func(data *classData) {
		hand := data.Hands[r.config.User]
		if accepted && hand.Requested == request.time && hand.Sequence == request.sequence && !r.handoff.holdsSlot {
			hand.Known, hand.Changed = true, now
			data.Hands[r.config.User] = hand
		}
	})
}

// answerEarlierTaps gives the taps that r.requests[index] supersedes their first answer.
func (r *Recorder) answerEarlierTaps(now timeline.Instant, index int) {
	for earlier := range r.requests[:index] {
		if tap := &r.requests[earlier]; tap.isFirstTap && isHandRequest(r.requests[index].kind) {
			tap.firstAnswer = cmp.Or(tap.firstAnswer, now)
		}
	}
}

// evaluateTap evaluates a first tap at its final answer or, unless isAnswered, at Leave. T12 replaces T8 without a quorum.
func (r *Recorder) evaluateTap(tap *pendingRequest, now timeline.Instant, isAnswered bool) {
	tap.isFirstTap = !isAnswered
	w := r.findQuorumLoss(interval{tap.time, min(now, tap.time.Add(answerDeadline))})
	if w == nil {
		r.timedAnswers = append(r.timedAnswers, timedAnswer{interval{tap.time, now}, isAnswered, metricHandAnswer, metricHandsResumed})
		return
	}
	first := timedAnswer{interval: interval{tap.time, cmp.Or(tap.firstAnswer, now)}, isAnswered: tap.firstAnswer != 0}
	if sample, v, isDue := r.evaluateWait(&first, interval{tap.time, tap.time.Add(answerDeadline)}); isDue {
		w.group.Measures[metricQuorumlessHandAnswer].addDuration(v, sample)
	}
}

func (r *Recorder) evaluateUnansweredRequests(now timeline.Instant) {
	for index := range r.requests {
		request := &r.requests[index]
		r.evaluateUnansweredPromotion(request)
		if request.quiz != nil && request.answered == timeline.Never {
			r.finishQuizCall(now, request.quiz, nil)
		}
		if request.isFirstTap {
			r.evaluateTap(request, now, false)
		}
		if request.expected != nil && request.answered == timeline.Never && now.Sub(request.time) > deliveryTimeout {
			r.addDuration(metricEventAnswer, request.time, neverDuration, verdictFailed)
		}
	}
}

// evaluateLostAnswers evaluates the taps of hands and of quizzes that had no final answer at Leave.
func (r *Recorder) evaluateLostAnswers() {
	for _, request := range r.requests {
		id := metricHandErrors
		if request.kind == class.RequestAnswerQuiz && request.answered == timeline.Never {
			id = metricQuizAnswerErrors
		} else if !request.isFirstTap {
			continue
		}
		if r.isAnswerLost(request.time, request.firstAnswer != 0) {
			r.addVerdict(id, request.time, excuseIf(r.config.Link.isRequestExcused(request.time, r.end.Sub(request.time))))
		}
	}
	r.requests = nil
}

func (r *Recorder) dropAnsweredRequests(now timeline.Instant) {
	r.requests = slices.DeleteFunc(r.requests, func(p pendingRequest) bool { return p.answered < now.Add(-answerRetention) })
}

// RecordHandQueue compares the hand queue with the hands that were acknowledged. hands holds all pages
// of one listing, whose first request the teacher submitted at started. If students record into other
// ClassRecords, call it after Merge; it then evaluates only the hands that never changed again.
func (r *Recorder) RecordHandQueue(started timeline.Instant, hands []class.Hand) {
	record := r.config.Class
	record.mutex.RLock()
	defer record.mutex.RUnlock()
	measure := &r.config.Summary.getGroup(Scope{Class: record.data.Name}).Measures[metricHandQueue]
	listedCounts := map[class.UserID]int{}
	for _, hand := range hands {
		listedCounts[hand.User]++
	}
	for user, count := range listedCounts {
		_, requested := record.data.Hands[user]
		measure.addVerdict(failIf(count > 1 || !requested), Sample{User: user})
	}
	for user, hand := range record.data.Hands {
		mayBeLowered := hand.Raised && hand.Requested <= record.data.HandsLowered
		// An invitation lowers the hand when it commits, which can be long after its request.
		mayBeInvited := record.data.InvitationAnswers[user] > hand.Requested
		if hand.Known && hand.Changed <= started && !mayBeLowered && !mayBeInvited {
			measure.addVerdict(failIf(hand.Raised != (listedCounts[user] > 0)), Sample{User: user})
		}
	}
}
