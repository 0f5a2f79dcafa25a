package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

// raiseHands submits the hands of count new students of the class id at one instant.
func (s *scriptedShard) raiseHands(id class.ID, count int) {
	for range count {
		author := student
		author.Class.ID, author.User = id, class.UserID(fmt.Sprintf("student-%08d", s.studentCount))
		s.studentCount++
		s.Submit(s.now, 1, &author, class.Request{Sequence: 1, Kind: class.RequestRaiseHand})
	}
	s.runFor(0)
}

// runWithLeader lets the leader answer probes for duration, without acknowledging a batch.
func (s *scriptedShard) runWithLeader(duration time.Duration) {
	for range duration / probeInterval {
		s.runFor(probeInterval)
		s.replyInTerm(2, floor.Reply{})
	}
}

func (s *scriptedShard) takeUsers() (users []class.UserID) {
	for _, batch := range s.batches {
		for _, command := range batch.Commands {
			users = append(users, command.User)
		}
	}
	s.batches = nil
	return users
}

func TestRequestsWaitForCreditAndAreNotRepeatedWhileTheLeaderHoldsThem(t *testing.T) {
	s := newScriptedShard(t)
	s.replyAsLeader(floor.Reply{})
	s.raiseHands(1, 1000)
	s.runWithLeader(5 * time.Second)
	expectedCount := (floor.MinCreditSize - floor.BatchOverhead) / (requestOverhead + len("student-00000000"))
	if count := len(s.takeUsers()); count != expectedCount {
		t.Errorf("%d hands were sent in 5 s, expected the %d of the first credit", count, expectedCount)
	}
	s.raiseHands(2, 1)
	s.submitRequest(teacher, class.Request{Sequence: 1, Kind: class.RequestReadQuiz, QuizID: 1})
	if users := s.takeUsers(); len(users) != 2 {
		t.Errorf("the requests of %v were sent, expected another class's hand and the teacher's read", users)
	}
}

func TestOnlyAMissingBatchIsSentAgainAndPrecedesNewerRequests(t *testing.T) {
	s := newScriptedShard(t)
	s.replyAsLeader(floor.Reply{})
	s.raiseHands(1, 1000)
	number := s.batches[0].Label.Number
	lost := s.takeUsers()
	s.runWithLeader(retryInterval)
	if probe := s.probes[len(s.probes)-1]; !slices.Equal(probe.OverdueBatches, []uint32{number}) {
		t.Fatalf("the last probe is %+v, expected a question about batch %d", probe, number)
	}
	s.replyInTerm(2, floor.Reply{MissingBatches: []uint32{number}})
	if users := s.takeUsers(); !slices.Equal(users, lost) {
		t.Errorf("the hands of %v were sent, expected those of %v", users, lost)
	}
}

func TestNewLeaderGetsOnlyOneCredit(t *testing.T) {
	s := newScriptedShard(t)
	s.replyAsLeader(floor.Reply{})
	s.raiseHands(1, 1000)
	first := s.takeUsers()
	s.runWithLeader(retryInterval)
	s.replyInTerm(3, floor.Reply{})
	if users := s.takeUsers(); !slices.Equal(users, first) {
		t.Errorf("the new leader got %d hands, expected the first %d again", len(users), len(first))
	}
}

func TestBatchesFollowTheGrantedIntervalAndSlowDownWithTheRoundTrip(t *testing.T) {
	const interval, duration = 100 * time.Millisecond, 4 * time.Second
	for roundTrip, expectedInterval := range map[time.Duration]time.Duration{
		40 * time.Millisecond: interval, 120 * time.Millisecond: 2 * interval * 9 / 10, 400 * time.Millisecond: 600 * time.Millisecond,
	} {
		s := newScriptedShard(t)
		s.replyAsLeader(floor.Reply{})
		sentAt, delay := map[uint32]time.Duration{}, 20*time.Millisecond
		for elapsed := time.Duration(0); elapsed < duration; elapsed += 10 * time.Millisecond {
			s.raiseHands(1, 1)
			s.runFor(10 * time.Millisecond)
			for _, batch := range s.batches[len(sentAt):] {
				sentAt[batch.Label.Number] = elapsed
			}
			var reply floor.Reply
			for _, batch := range s.batches {
				if elapsed+10*time.Millisecond-sentAt[batch.Label.Number] >= delay {
					reply.Acknowledgements = append(reply.Acknowledgements,
						floor.Acknowledgement{Number: batch.Label.Number, Credit: floor.Credit{Interval: interval, Size: 1 << 20}})
					for _, command := range batch.Commands {
						reply.Results = append(reply.Results, floor.Result{Key: command.GetKey()})
					}
				}
			}
			if s.replyInTerm(2, reply); elapsed > interval/2 {
				delay = roundTrip
			}
		}
		if count, expected := len(s.batches), int(duration/expectedInterval); count < expected || count > expected+3 {
			t.Errorf("with a round trip of %v, %d batches were sent in %v, expected about %d", roundTrip, count, duration, expected)
		}
	}
}

func TestOutageOrAbandonedBatchDoesNotDelayLaterHands(t *testing.T) {
	for name, isAcknowledged := range map[string]bool{"long round trip": true, "abandoned batch": false} {
		s, credit := newScriptedShard(t), floor.Credit{Interval: 100 * time.Millisecond, Size: 1 << 20}
		acknowledgeLastBatch := func() {
			batch := s.batches[len(s.batches)-1]
			s.replyInTerm(2, floor.Reply{
				Results:          []floor.Result{{Key: batch.Commands[0].GetKey()}},
				Acknowledgements: []floor.Acknowledgement{{Number: batch.Label.Number, Credit: credit}},
			})
		}
		s.replyAsLeader(floor.Reply{})
		s.raiseHands(1, 1)
		s.runFor(20 * time.Millisecond)
		acknowledgeLastBatch()
		s.runFor(time.Second)
		s.raiseHands(1, 1)
		if s.runFor(callLifetime - time.Second); isAcknowledged {
			acknowledgeLastBatch()
		}
		s.runFor(2 * time.Second)
		if s.raiseHands(1, 1); len(s.batches) != 3 {
			t.Errorf("%s: %d of 3 hands were sent", name, len(s.batches))
		}
	}
}

func TestClientOfASmallClassSearchesQuicklyThroughALongOutage(t *testing.T) {
	s := newScriptedShard(t)
	s.replyAsLeader(floor.Reply{})
	s.raiseHands(1, 1)
	s.runFor(20 * time.Millisecond)
	credit := floor.Credit{Interval: time.Millisecond, Size: 1 << 20}
	s.replyInTerm(2, floor.Reply{Acknowledgements: []floor.Acknowledgement{{Number: s.batches[0].Label.Number, Credit: credit}}})
	s.raiseHands(1, 1)
	s.runFor(callLifetime - 2*time.Second)
	s.probes = nil
	if s.runFor(time.Second); len(s.probes) < int(3*time.Second/searchInterval) {
		t.Errorf("three replicas got %d probes in a second, expected one each in every %v", len(s.probes), searchInterval)
	}
}
