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

// Transmissions draw on a budget of bytes, which final answers restore twice over. So requests flow as fast as floor control
// answers them, and while it does not, any number of them costs only the budget's refill.
const (
	maxBudgetSize = 80_000
	// budgetByteTime refills 2,000 bytes a second.
	budgetByteTime = 500 * time.Microsecond
	// minTransmissionSize stands for a request's share of the headers and of the answer.
	minTransmissionSize = 160
)

// ErrOutboxFull reports that the oldest unanswered request is MaxRequestWindow sequences old.
var ErrOutboxFull = errors.New("request window is full: a request 1024 sequences earlier is unanswered")

// Outbox holds a session's unanswered requests. The zero value is ready for use.
type Outbox struct {
	// HoldsDraws suspends the transmission of draws, which floor control refuses before the class's start.
	HoldsDraws bool
	// HoldsTurns suspends that of page turns, which a start would overrule if it committed after them.
	HoldsTurns bool

	// PromotionDelay postpones the first transmission of each promotion.
	PromotionDelay time.Duration

	lastSequence uint32
	// entries is in sequence order.
	entries []outboxEntry
	// Strokes have their own budget, so that a backlog of them delays the transmission of no other request.
	strokeBudget, otherBudget budget
}

// budget is a token bucket that is full from the instant fullAt.
type budget struct {
	fullAt timeline.Instant
}

// getReadyTime returns when the budget is no longer overdrawn.
func (b *budget) getReadyTime() timeline.Instant {
	return b.fullAt.Add(-maxBudgetSize * budgetByteTime)
}

func (b *budget) charge(now timeline.Instant, size int) {
	b.fullAt = max(b.fullAt, now).Add(time.Duration(size) * budgetByteTime)
}

func (b *budget) credit(size int) { b.fullAt = b.fullAt.Add(-time.Duration(size) * budgetByteTime) }

func (o *Outbox) getBudget(entry *outboxEntry) *budget {
	if entry.request.Kind == RequestBoard {
		return &o.strokeBudget
	}
	return &o.otherBudget
}

type outboxEntry struct {
	request           Request
	due, firstSentAt  timeline.Instant
	size              int
	transmissionCount uint32
	isPending         bool
	// replaced holds the sequences of the earlier changes of the hand that this one stands for.
	replaced []uint32
	// isSuperseded suspends the repetitions of a change of the hand while a later one is unanswered.
	isSuperseded bool
	// isNamedByRaise is set once a later raise can carry out the lowering that this entry is or stands for.
	isNamedByRaise bool
}

// Add validates request, copies it, makes it due at now and returns its sequence.
func (o *Outbox) Add(now timeline.Instant, request Request) (uint32, error) {
	request.Sequence, request.Attempt, request.After, request.Oldest, request.IsWithdrawn = o.lastSequence+1, 0, 0, 0, false
	if err := request.Validate(); err != nil {
		return 0, err
	}
	if len(o.entries) > 0 && request.Sequence-o.entries[0].request.Sequence >= MaxRequestWindow {
		return 0, ErrOutboxFull
	}
	request.Board.Points, request.Quiz = slices.Clone(request.Board.Points), request.Quiz.Clone()
	o.lastSequence = request.Sequence
	if request.Kind == RequestRaiseHand {
		request.After = o.nameUnansweredLowering()
	}
	replaced := o.removeUnsentHands(now, request.Kind)
	for i := range o.entries {
		if entry := &o.entries[i]; isHandChange(request.Kind) && isHandChange(entry.request.Kind) && entry.transmissionCount > 1 {
			entry.isSuperseded = true
		}
	}
	o.entries = append(o.entries, outboxEntry{
		request: request, due: now, replaced: replaced, size: max(len(AppendRequest(nil, &request)), minTransmissionSize),
	})
	return request.Sequence, nil
}

// TakeUnsentTurns removes the page turns that have never been transmitted, and returns them in order.
func (o *Outbox) TakeUnsentTurns() (turns []Request) {
	o.entries = slices.DeleteFunc(o.entries, func(entry outboxEntry) bool {
		isUnsentTurn := entry.transmissionCount == 0 && IsTurn(&entry.request)
		if isUnsentTurn {
			turns = append(turns, entry.request)
		}
		return isUnsentTurn
	})
	return turns
}

// WithdrawInvitations sets IsWithdrawn in the further attempts of each unanswered invitation that was first transmitted before sentBefore.
func (o *Outbox) WithdrawInvitations(sentBefore timeline.Instant) {
	for i := range o.entries {
		if entry := &o.entries[i]; entry.request.Kind == RequestInvite && entry.transmissionCount > 0 && entry.firstSentAt < sentBefore {
			entry.request.IsWithdrawn = true
		}
	}
}

// IsEmpty reports whether every request has its final answer.
func (o *Outbox) IsEmpty() bool { return len(o.entries) == 0 }

// ReserveSequence returns a sequence that no request will have.
func (o *Outbox) ReserveSequence() uint32 {
	o.lastSequence++
	return o.lastSequence
}

func isHandChange(kind RequestKind) bool { return kind == RequestRaiseHand || kind == RequestLowerHand }

// nameUnansweredLowering returns the sequence of the last RequestLowerHand that may not have taken effect, or 0.
func (o *Outbox) nameUnansweredLowering() (sequence uint32) {
	for i := range o.entries {
		if request := &o.entries[i].request; request.Kind == RequestLowerHand {
			sequence = request.Sequence
		} else if request.Kind == RequestRaiseHand {
			sequence = max(sequence, request.After)
		}
	}
	for i := range o.entries {
		if entry := &o.entries[i]; entry.request.Sequence == sequence || slices.Contains(entry.replaced, sequence) {
			entry.isNamedByRaise = true
		}
	}
	return sequence
}

// removeUnsentHands lets a change of the hand replace those that have found no connection. Sent together after an
// outage, they would exceed the student's rate, and the node would refuse the last, which alone matters.
func (o *Outbox) removeUnsentHands(now timeline.Instant, kind RequestKind) (sequences []uint32) {
	if !isHandChange(kind) {
		return nil
	}
	o.entries = slices.DeleteFunc(o.entries, func(entry outboxEntry) bool {
		isReplaced := isHandChange(entry.request.Kind) && entry.transmissionCount == 0 && now.Sub(entry.due) >= RepeatInterval &&
			len(entry.replaced) < MaxRequestWindow
		if isReplaced {
			sequences = append(append(sequences, entry.replaced...), entry.request.Sequence)
		}
		return isReplaced
	})
	return sequences
}

// ListSupersededSequences returns the unanswered requests that answer makes void. Floor control would accept each without
// an effect, and a backlog of them would use up the student's rate at a new node.
func (o *Outbox) ListSupersededSequences(answer *Answer) (sequences []uint32) {
	index := o.findEntry(answer.Sequence)
	if index < 0 || answer.Outcome != OutcomeAccepted || !isHandChange(o.entries[index].request.Kind) {
		return nil
	}
	for i := range o.entries[:index] {
		if entry := &o.entries[i]; entry.isSuperseded {
			sequences = append(sequences, entry.request.Sequence)
		}
	}
	return sequences
}

// resumeNewestHandChange follows a refusal, which says nothing about the earlier changes of the hand.
func (o *Outbox) resumeNewestHandChange() {
	for i := len(o.entries) - 1; i >= 0; i-- {
		if isHandChange(o.entries[i].request.Kind) {
			o.entries[i].isSuperseded = false
			return
		}
	}
}

// GetReplacedSequences returns the requests that share the answers of the unanswered request sequence.
func (o *Outbox) GetReplacedSequences(sequence uint32) []uint32 {
	if index := o.findEntry(sequence); index >= 0 {
		return o.entries[index].replaced
	}
	return nil
}

func (o *Outbox) findEntry(sequence uint32) int {
	return slices.IndexFunc(o.entries, func(entry outboxEntry) bool { return entry.request.Sequence == sequence })
}

// getTransmissionTime does not depend on the entry's size, so the oldest due entry is never passed by a smaller one.
// A node can refuse a request, or report it as pending, only after its first transmission. So that may overdraw the budget
// by maxBudgetSize, which repetitions cannot use, and a promotion's by any amount.
func (o *Outbox) getTransmissionTime(entry *outboxEntry) timeline.Instant {
	readyAt := o.getBudget(entry).getReadyTime()
	switch kind := entry.request.Kind; {
	case entry.isSuperseded, o.HoldsDraws && kind == RequestBoard && entry.request.Board.Kind == BoardDraw,
		o.HoldsTurns && IsTurn(&entry.request):
		return timeline.Never
	case entry.transmissionCount > 0 || kind == RequestBoard:
		return max(entry.due, readyAt)
	case kind.IsPromotion():
		return entry.due.Add(o.PromotionDelay)
	default:
		return max(entry.due, readyAt.Add(-maxBudgetSize*budgetByteTime))
	}
}

// TakeDue returns the requests to transmit now. The caller must send each to one node only: a node
// refuses a request without the log only if it has seen all of its attempts.
func (o *Outbox) TakeDue(now timeline.Instant) []Request { return o.TakeFirstDue(now, len(o.entries)) }

// TakeFirstDue is TakeDue for at most maxCount requests.
func (o *Outbox) TakeFirstDue(now timeline.Instant, maxCount int) []Request {
	var due []Request
	var oldest, previous uint32
	for i := range o.entries {
		entry := &o.entries[i]
		request := &entry.request
		isOrdered := request.Kind.IsOrdered()
		if isOrdered && oldest == 0 {
			oldest = request.Sequence
		}
		if len(due) < maxCount && o.getTransmissionTime(entry) <= now {
			o.getBudget(entry).charge(now, entry.size)
			request.Attempt = entry.transmissionCount
			if isOrdered {
				request.After, request.Oldest = previous, oldest
			}
			due = append(due, *request)
			if entry.transmissionCount == 0 {
				entry.firstSentAt = now
			}
			entry.transmissionCount++
			entry.due = now.Add(RepeatInterval)
		}
		if isOrdered {
			previous = request.Sequence
		}
	}
	return due
}

// TakeCopy returns the next attempt of request, which TakeFirstDue has just returned, for a second node.
func (o *Outbox) TakeCopy(request Request) Request {
	entry := &o.entries[o.findEntry(request.Sequence)]
	request.Attempt = entry.transmissionCount
	entry.transmissionCount++
	return request
}

// HandleAnswer reports whether the application should see answer: it is a request's final answer or
// its first pending one. It can make another request due.
func (o *Outbox) HandleAnswer(answer *Answer) (isNew bool) {
	index := o.findEntry(answer.Sequence)
	if index < 0 {
		return false
	}
	entry := &o.entries[index]
	if answer.Outcome == OutcomePending {
		if entry.request.Receipt.Time == 0 {
			entry.request.Receipt = answer.Receipt
		}
		isNew, entry.isPending = !entry.isPending, true
		return isNew
	}
	if answer.Refusal.IsLocal() && (answer.Attempt+1 != entry.transmissionCount || entry.isNamedByRaise) {
		// The raise, or a later attempt through another node, may reach the log, so the outcome is still unknown.
		return false
	}
	o.getBudget(entry).credit(2 * entry.size)
	o.entries = slices.Delete(o.entries, index, index+1)
	if answer.Outcome != OutcomeAccepted {
		o.resumeNewestHandChange()
	}
	if answer.Refusal.IsLocal() || answer.Refusal == RefusalForbidden {
		// The refused request never reaches the log, where its successor would wait for it.
		for i := range o.entries {
			if o.entries[i].request.After == answer.Sequence {
				o.entries[i].due = min(o.entries[i].due, 1)
			}
		}
	}
	if answer.Refusal == RefusalWithdrawn {
		answer.Refusal = RefusalNoQuorum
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
		deadline = min(deadline, o.getTransmissionTime(&o.entries[i]))
	}
	return deadline
}
