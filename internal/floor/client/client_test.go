package client

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// These tests script the replicas. Package replica tests the client against real ones.

var (
	testRoute = link.ClassRoute{ID: 1}
	teacher   = link.Identity{Class: testRoute, Role: link.RoleTeacher, User: "teacher", Session: 1}
	student   = link.Identity{Class: testRoute, Role: link.RoleStudent, User: "student", Session: 1}
)

type scriptedShard struct {
	*Client
	t   *testing.T
	now timeline.Instant

	batches []floor.Batch
	probes  []floor.Probe
	answers []class.Answer
	indexes []class.EventIndex
	// unacknowledged holds the numbers of batches.
	unacknowledged []uint32
	studentCount   int
}

func newScriptedShard(t *testing.T) *scriptedShard {
	s := &scriptedShard{t: t, now: 1}
	s.Client = New(Config{Shards: [][]link.NodeID{{1, 2, 3}}, Sign: func([]byte) []uint64 { return []uint64{1} }}, s, s)
	return s
}

func (s *scriptedShard) Send(_ link.Address, data []byte) {
	message, err := floor.ParseMessage(data)
	if message.Kind == floor.MessageProbe {
		s.probes = append(s.probes, floor.Probe{})
		err = floor.DecodeBody(message.Body, &s.probes[len(s.probes)-1])
	} else if err == nil && message.Kind != floor.MessageForwarded {
		s.batches = append(s.batches, floor.Batch{})
		batch := &s.batches[len(s.batches)-1]
		err = floor.DecodeBody(message.Body, batch)
		var commands []floor.Command
		for command := range batch.ListCommands(new(floor.Command)) {
			commands = append(commands, *command)
		}
		batch.Commands, batch.Packed = commands, nil
		s.unacknowledged = append(s.unacknowledged, batch.Label.Number)
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scriptedShard) HandleAnswer(_ timeline.Instant, _ link.ConnID, answer *class.Answer) {
	s.answers = append(s.answers, *answer)
}

func (s *scriptedShard) HandleEvent(_ timeline.Instant, _ class.ID, event *class.Event) {
	s.indexes = append(s.indexes, event.Index)
}

func (s *scriptedShard) HandleSnapshot(timeline.Instant, class.ID, []byte) {
	s.t.Error("unexpected snapshot")
}

func (*scriptedShard) HandleProgress(timeline.Instant, *floor.Update)     {}
func (*scriptedShard) HandleHandCount(timeline.Instant, class.ID, uint32) {}

func (s *scriptedShard) runFor(duration time.Duration) {
	end := s.now.Add(duration)
	for deadline := s.Advance(s.now); deadline <= end; deadline = s.Advance(s.now) {
		s.now = deadline
	}
	s.now = end
}

func (s *scriptedShard) submitRequest(author link.Identity, request class.Request) {
	s.Submit(s.now, 1, &author, request)
	s.runFor(0)
}

// replyAsLeader also acknowledges every batch so far.
func (s *scriptedShard) replyAsLeader(reply floor.Reply) {
	for _, number := range s.unacknowledged {
		reply.Acknowledgements = append(reply.Acknowledgements, floor.Acknowledgement{Number: number, Credit: floor.Credit{Size: 1 << 20}})
	}
	s.unacknowledged = nil
	s.replyInTerm(2, reply)
}

func (s *scriptedShard) replyInTerm(term uint64, reply floor.Reply) {
	reply.Term, reply.IsLeader, reply.HasQuorum = term, true, true
	s.HandleMessage(s.now, link.Address{Node: 1}, floor.EncodeMessage(floor.MessageReply, 0, &reply))
	s.runFor(0)
}

func (s *scriptedShard) requireLastAnswer(outcome class.Outcome, refusal class.Refusal, attempt uint32) {
	s.t.Helper()
	if len(s.answers) != 1 || s.answers[0].Outcome != outcome || s.answers[0].Refusal != refusal || s.answers[0].Attempt != attempt {
		s.t.Fatalf("answers are %+v, expected outcome %d, refusal %d and attempt %d", s.answers, outcome, refusal, attempt)
	}
	s.answers = nil
}

func TestHandsAreBatchedAndAnswersCached(t *testing.T) {
	s := newScriptedShard(t)
	s.replyAsLeader(floor.Reply{})
	for sequence := uint32(1); sequence <= 4; sequence++ {
		s.submitRequest(student, class.Request{Sequence: sequence, Kind: class.RequestRaiseHand})
	}
	s.runFor(handBatchInterval)
	s.submitRequest(teacher, class.Request{Sequence: 1, Kind: class.RequestListHands})
	var sizes []int
	var results []floor.Result
	for _, batch := range s.batches {
		sizes = append(sizes, len(batch.Commands))
		for _, command := range batch.Commands {
			results = append(results, floor.Result{
				Key: command.GetKey(), Answer: &floor.Answer{Answer: class.Answer{Outcome: class.OutcomeAccepted}},
			})
		}
	}
	if !slices.Equal(sizes, []int{1, 3, 1}) {
		t.Fatalf("batch sizes are %v", sizes)
	}
	s.replyAsLeader(floor.Reply{Results: results})
	s.answers = nil
	s.submitRequest(student, class.Request{Sequence: 2, Attempt: 1, Kind: class.RequestRaiseHand})
	s.requireLastAnswer(class.OutcomeAccepted, 0, 0)
	s.runFor(time.Second)
	if deadline := s.Advance(s.now); len(s.batches) != 3 || len(s.probes) != 0 || deadline != timeline.Never {
		t.Errorf("the idle client has sent %d batches and %d probes, and has deadline %d", len(s.batches), len(s.probes), deadline)
	}
}

func TestPromotionIsRefusedOnlyIfEveryAttemptWasWithheld(t *testing.T) {
	s := newScriptedShard(t)
	submitAttempt := func(sequence, attempt uint32) {
		s.submitRequest(teacher, class.Request{Sequence: sequence, Attempt: attempt, Kind: class.RequestInvite, User: "student"})
		s.runFor(promotionTimeout + sweepInterval)
	}
	submitAttempt(1, 0)
	s.requireLastAnswer(class.OutcomeRefused, class.RefusalNoQuorum, 0)
	submitAttempt(1, 1)
	s.requireLastAnswer(class.OutcomeRefused, class.RefusalNoQuorum, 1)
	submitAttempt(1, 3)
	s.requireLastAnswer(class.OutcomePending, 0, 0)
	submitAttempt(2, 1)
	s.requireLastAnswer(class.OutcomePending, 0, 0)
	submitAttempt(3, 0)
	s.requireLastAnswer(class.OutcomeRefused, class.RefusalNoQuorum, 0)
	s.replyAsLeader(floor.Reply{})
	if len(s.batches) != 1 || len(s.batches[0].Commands) != 2 || s.batches[0].Commands[1].Request.Sequence != 2 {
		t.Errorf("batches are %+v, expected the two pending promotions", s.batches)
	}
}

func TestStudentLimitAndLocalChecks(t *testing.T) {
	s := newScriptedShard(t)
	s.submitRequest(student, class.Request{Sequence: 1, Kind: class.RequestLowerAllHands})
	s.requireLastAnswer(class.OutcomeRefused, class.RefusalForbidden, 0)
	misrouted := student
	misrouted.Class.Shard = 1
	s.submitRequest(misrouted, class.Request{Sequence: 2, Kind: class.RequestRaiseHand})
	s.requireLastAnswer(class.OutcomeRefused, class.RefusalInvalid, 0)

	s.runFor(time.Second)
	for sequence := uint32(3); sequence < 1000; sequence++ {
		s.submitRequest(student, class.Request{Sequence: sequence, Kind: class.RequestRaiseHand})
	}
	// A second connection shares the limit, and another student does not.
	s.Submit(s.now, 2, &student, class.Request{Sequence: 1000, Kind: class.RequestRaiseHand})
	other := student
	other.User = "other"
	s.Submit(s.now, 3, &other, class.Request{Sequence: 1, Kind: class.RequestRaiseHand})
	if callCount := len(s.shards[0].calls); callCount != studentBurst+1 || len(s.answers) != studentBurst ||
		s.answers[0].Refusal != class.RefusalRateLimited {
		t.Errorf("%d calls and %d answers", callCount, len(s.answers))
	}
	s.runFor(callLifetime + sweepInterval)
	if expired := s.GetStats().ExpiredRequests; expired != studentBurst+1 {
		t.Errorf("%d requests expired", expired)
	}
}

func TestWatchRepairsGapOnce(t *testing.T) {
	s := newScriptedShard(t)
	s.Watch(s.now, testRoute, 1)
	sendEvent := func(generation uint32, index class.EventIndex) {
		event := floor.Event{Event: class.Event{Index: index, Kind: class.EventBoard, Board: class.BoardOperation{Kind: class.BoardUndo}}}
		s.replyAsLeader(floor.Reply{Updates: []floor.Update{{
			Class: testRoute.ID, Generation: generation, First: index, Events: []floor.Event{event},
		}}})
	}
	sendEvent(1, 1)
	s.probes = nil
	sendEvent(1, 3)
	sendEvent(1, 4)
	if expected := (floor.Watch{Class: testRoute.ID, Next: 2, Generation: 2}); len(s.probes) != 1 || s.probes[0].Watches[0] != expected {
		t.Fatalf("probes are %+v, expected one with %+v", s.probes, expected)
	}
	sendEvent(2, 2)
	sendEvent(1, 2)
	sendEvent(2, 3)
	s.Unwatch(testRoute.ID)
	sendEvent(2, 4)
	if !slices.Equal(s.indexes, []class.EventIndex{1, 2, 3}) {
		t.Errorf("delivered events are %v", s.indexes)
	}
}

func TestForeignMessagesAreCounted(t *testing.T) {
	s := newScriptedShard(t)
	s.HandleMessage(s.now, link.Address{Node: 1}, []byte("text"))
	s.HandleMessage(s.now, link.Address{Node: 9}, floor.EncodeMessage(floor.MessageReply, 0, &floor.Reply{IsLeader: true}))
	s.HandleMessage(s.now, link.Address{Node: 1}, floor.EncodeMessage(floor.MessageReply, 5, &floor.Reply{IsLeader: true}))
	if count := s.GetStats().MalformedMessages; count != 3 || s.shards[0].tracker.leader != 0 {
		t.Errorf("%d malformed messages, leader %d", count, s.shards[0].tracker.leader)
	}
}

// On a link with a long round trip, the stream repeats a request dozens of times before its acknowledgement arrives.
func TestCopiesOfARequestDoNotUseUpTheLimit(t *testing.T) {
	s := newScriptedShard(t)
	for range 10 * studentBurst {
		s.submitRequest(student, class.Request{Sequence: 1, Kind: class.RequestRaiseHand})
	}
	s.submitRequest(student, class.Request{Sequence: 2, Kind: class.RequestAnswerQuiz, QuizID: 1, Choice: 1})
	if callCount := len(s.shards[0].calls); callCount != 2 || len(s.answers) > 0 {
		t.Errorf("%d calls and the answers %+v, expected 2 calls and no refusal", callCount, s.answers)
	}

	s.runFor(limitLifetime / 2)
	if len(s.answers) != 2 || s.answers[0].Outcome != class.OutcomePending || s.answers[1].Outcome != class.OutcomePending {
		t.Errorf("the answers are %+v, expected one pending answer for each call", s.answers)
	}
	s.answers = nil
	key := floor.Key{Class: testRoute.ID, User: student.User, Session: student.Session, Sequence: 1}
	s.replyAsLeader(floor.Reply{Results: []floor.Result{{
		Key: key, Answer: &floor.Answer{Answer: class.Answer{Outcome: class.OutcomeAccepted}},
	}}})
	for range 10 * studentBurst {
		s.submitRequest(student, class.Request{Sequence: 1, Kind: class.RequestRaiseHand})
	}
	if len(s.answers) != 1+studentBurst {
		t.Errorf("%d answers, expected the first and %d repetitions", len(s.answers), studentBurst)
	}
}

func TestCopiesOfAForbiddenRequestDoNotUseUpTheLimit(t *testing.T) {
	s := newScriptedShard(t)
	for range 2 * studentBurst {
		s.submitRequest(student, class.Request{Sequence: 1, Kind: class.RequestLowerAllHands})
	}
	s.submitRequest(student, class.Request{Sequence: 2, Kind: class.RequestRaiseHand})
	if callCount := len(s.shards[0].calls); callCount != 1 {
		t.Errorf("%d calls, expected that of the hand", callCount)
	}
}

// A stamp that overtook an earlier one would give that event a second stamp.
func TestEachReportStartsAtTheFirstStampThatIsNotFinal(t *testing.T) {
	s := newScriptedShard(t)
	s.Watch(s.now, testRoute, 4)
	s.replyAsLeader(floor.Reply{Updates: []floor.Update{{Class: testRoute.ID, First: 4, Head: floor.Head{Head: wire.Head{FinalIndex: 1}}}}})
	stamps := wire.Stamps{Recent: []wire.Stamp{{Index: 1, Time: 1}}}
	for stamps.Index = 2; stamps.Index < 4; stamps.Index++ {
		stamps.Recent = append(stamps.Recent, wire.Stamp{Index: stamps.Index, Time: 1})
		s.ReportStamps(testRoute.ID, &stamps, true)
		if due := s.watches[testRoute.ID].appendDueReports(s.now, nil); len(due) != int(stamps.Index)-1 || due[0].Index != 2 {
			t.Errorf("the reports are %+v, expected those from 2 through %d", due, stamps.Index)
		}
	}
}
