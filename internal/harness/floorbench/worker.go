package floorbench

import (
	"fmt"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// wakeInterval is the period at which a worker reads its messages and submits the requests that are due.
	wakeInterval = 5 * time.Millisecond
	// One student in lossyLinkPeriod has a lossy link, as in the reference mix, so that its requests wait for no batch.
	// Half of those links are poor.
	lossyLinkPeriod = 3
)

// worker runs the product's floor client as a relay's worker does, for students who have no connection and no media.
type worker struct {
	// Sink is nil, because its other methods serve only watched classes.
	floorclient.Sink
	mesh          link.Mesh
	inbox, outbox delayQueue

	mutex  sync.Mutex
	client *floorclient.Client
	// A student's link.ConnID is its index plus 1.
	students   []*student
	schedules  []*schedule
	nextRepeat timeline.Instant
}

type student struct {
	identity   link.Identity
	requestKey string
	conn       link.ConnID
	clock      *timeline.Clock
	isRaised   bool
	choice     class.Choice
	// schedule is set while request has no final answer.
	schedule      *schedule
	request       class.Request
	dueAt, sentAt timeline.Instant
}

// sample is one answered request. Its latency counts from dueAt, so a late worker does not hide a delay.
type sample struct {
	dueAt   timeline.Instant
	latency time.Duration
}

// requestSource returns the next request of a student. It runs on the student's worker.
type requestSource func(now timeline.Instant, w *worker, s *student) class.Request

// schedule makes students take turns, one every interval, until remainingCount is 0. A student's turn waits for the answer to the
// last one, and for pendingCount to be below maxPendingCount.
type schedule struct {
	students                      []*student
	newRequest                    requestSource
	nextAt                        timeline.Instant
	interval                      time.Duration
	sentCount, remainingCount     int
	pendingCount, maxPendingCount int
	samples                       []sample
	// err describes the first wrong answer.
	err error
}

// runStep does what a relay's worker does in one wake-up.
func (w *worker) runStep() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := udp.Now()
	w.inbox.deliverDue(now, func(from link.Address, message []byte) { w.client.HandleMessage(now, from, message) })
	for _, s := range w.schedules {
		w.submitDueRequests(now, s)
	}
	w.repeatRequests(now)
	w.client.Advance(now)
	w.outbox.deliverDue(udp.Now(), w.mesh.Send)
}

func (w *worker) submitDueRequests(now timeline.Instant, s *schedule) {
	for s.remainingCount > 0 && s.nextAt <= now && s.pendingCount < s.maxPendingCount {
		next := s.students[s.sentCount%len(s.students)]
		if next.schedule != nil {
			return
		}
		sequence := next.request.Sequence + 1
		next.schedule, next.dueAt, next.request = s, s.nextAt, s.newRequest(now, w, next)
		next.request.Sequence = sequence
		if next.request.Kind.IsOrdered() {
			next.request.Oldest = sequence
		}
		s.nextAt = s.nextAt.Add(s.interval)
		s.sentCount, s.remainingCount, s.pendingCount = s.sentCount+1, s.remainingCount-1, s.pendingCount+1
		w.submitRequest(now, next)
	}
}

// repeatRequests does what each student's class.Outbox does.
func (w *worker) repeatRequests(now timeline.Instant) {
	if now < w.nextRepeat {
		return
	}
	w.nextRepeat = now.Add(class.RepeatInterval / 4)
	for _, s := range w.students {
		if s.schedule != nil && now.Sub(s.sentAt) >= class.RepeatInterval {
			s.request.Attempt++
			w.submitRequest(now, s)
		}
	}
}

func (w *worker) submitRequest(now timeline.Instant, s *student) {
	s.sentAt, s.request.ArrivalTime = now, s.clock.GetClassTime(now)
	s.request.HasCleanLink = s.conn%lossyLinkPeriod != 0
	if s.conn%(2*lossyLinkPeriod) == 0 {
		s.request.LinkQuality = class.LinkPoor
	}
	s.request.Signature = link.SignRequest(s.requestKey, s.request)
	w.client.Submit(now, s.conn, &s.identity, s.request)
}

// HandleAnswer implements floorclient.Sink.
func (w *worker) HandleAnswer(now timeline.Instant, origin link.ConnID, answer *class.Answer) {
	if origin == 0 {
		// The answer is that of a report of visits.
		return
	}
	author := w.students[origin-1]
	s := author.schedule
	switch {
	case s == nil || answer.Sequence != author.request.Sequence:
	case answer.Outcome == class.OutcomePending:
		author.request.Receipt = answer.Receipt
	default:
		if s.err == nil && !isAnswerCorrect(&author.request, answer) {
			s.err = fmt.Errorf("request %+v of %s has the answer %+v", author.request, author.identity.User, *answer)
		}
		author.schedule, s.pendingCount = nil, s.pendingCount-1
		s.samples = append(s.samples, sample{author.dueAt, now.Sub(author.dueAt)})
	}
}

func isAnswerCorrect(request *class.Request, answer *class.Answer) bool {
	switch {
	case answer.Outcome != class.OutcomeAccepted:
		return false
	case request.Kind == class.RequestAnswerQuiz:
		return answer.Quiz != nil && answer.Quiz.Choice == request.Choice
	default:
		// No student's hand is raised when it is read.
		return len(answer.Hands) == 0
	}
}

// joinClass starts a visit, and reads the hand as a page does after its join.
func joinClass(now timeline.Instant, w *worker, s *student) class.Request {
	w.client.StartVisit(now, s.conn, &s.identity, s.clock)
	return class.Request{Kind: class.RequestReadHand}
}

func toggleHand(_ timeline.Instant, _ *worker, s *student) class.Request {
	s.isRaised = !s.isRaised
	if s.isRaised {
		return class.Request{Kind: class.RequestRaiseHand}
	}
	return class.Request{Kind: class.RequestLowerHand}
}

func newQuizAnswers(id class.EventIndex) requestSource {
	return func(now timeline.Instant, _ *worker, s *student) class.Request {
		return class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: s.choice, Time: s.clock.GetClassTime(now)}
	}
}
