package class

import (
	"errors"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// RepeatInterval is the time between transmissions of an unanswered request. Each hop repairs its own
// losses, so a repetition only replaces a request that a failed node took with it.
const RepeatInterval = time.Second

// ErrOutboxFull reports that the oldest unanswered request is MaxRequestWindow sequences old.
var ErrOutboxFull = errors.New("request window is full: a request 1024 sequences earlier is unanswered")

// Outbox holds a session's unanswered requests. The zero value is ready for use.
type Outbox struct {
	lastSequence uint32
	// entries is in sequence order.
	entries []outboxEntry
}

type outboxEntry struct {
	request           Request
	due               timeline.Instant
	transmissionCount uint32
	isPending         bool
}

// Add validates request, copies it, makes it due at now and returns its sequence.
func (o *Outbox) Add(now timeline.Instant, request Request) (uint32, error) {
	request.Sequence, request.Attempt, request.After, request.Oldest = o.lastSequence+1, 0, 0, 0
	if err := request.Validate(); err != nil {
		return 0, err
	}
	if len(o.entries) > 0 && request.Sequence-o.entries[0].request.Sequence >= MaxRequestWindow {
		return 0, ErrOutboxFull
	}
	request.Board.Points, request.Quiz = slices.Clone(request.Board.Points), request.Quiz.Clone()
	o.lastSequence = request.Sequence
	o.entries = append(o.entries, outboxEntry{request: request, due: now})
	return request.Sequence, nil
}

// TakeDue returns the requests to transmit now. The caller must send each to one node only: a node
// refuses a request without the log only if it has seen all of its attempts.
func (o *Outbox) TakeDue(now timeline.Instant) []Request {
	var due []Request
	var oldest, previous uint32
	for i := range o.entries {
		entry := &o.entries[i]
		request := &entry.request
		isOrdered := request.Kind.IsOrdered()
		if isOrdered && oldest == 0 {
			oldest = request.Sequence
		}
		if entry.due <= now {
			request.Attempt = entry.transmissionCount
			if isOrdered {
				request.After, request.Oldest = previous, oldest
			}
			due = append(due, *request)
			entry.transmissionCount++
			entry.due = now.Add(RepeatInterval)
		}
		if isOrdered {
			previous = request.Sequence
		}
	}
	return due
}

// HandleAnswer reports whether the application should see answer: it is a request's final answer or
// its first pending one. It can make another request due.
func (o *Outbox) HandleAnswer(answer *Answer) (isNew bool) {
	index := slices.IndexFunc(o.entries, func(entry outboxEntry) bool { return entry.request.Sequence == answer.Sequence })
	if index < 0 {
		return false
	}
	entry := &o.entries[index]
	if answer.Outcome == OutcomePending {
		isNew, entry.isPending = !entry.isPending, true
		return isNew
	}
	if answer.Refusal.IsLocal() && answer.Attempt+1 != entry.transmissionCount {
		// A later attempt may reach the log through another node, so the outcome is still unknown.
		return false
	}
	o.entries = slices.Delete(o.entries, index, index+1)
	if answer.Refusal.IsLocal() || answer.Refusal == RefusalForbidden {
		// The refused request never reaches the log, where its successor would wait for it.
		for i := range o.entries {
			if o.entries[i].request.After == answer.Sequence {
				o.entries[i].due = min(o.entries[i].due, 1)
			}
		}
	}
	return true
}

// RepeatAll makes every unanswered request due at now, after a change of the node that receives them.
func (o *Outbox) RepeatAll(now timeline.Instant) {
	for i := range o.entries {
		o.entries[i].due = min(o.entries[i].due, now)
	}
}

// GetDeadline returns the instant at which TakeDue next returns a request. It can be in the past.
func (o *Outbox) GetDeadline() timeline.Instant {
	deadline := timeline.Never
	for i := range o.entries {
		deadline = min(deadline, o.entries[i].due)
	}
	return deadline
}
