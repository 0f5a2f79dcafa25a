package client

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/timeline"
)

// refuseVisits refuses each proposal for duration, as a leader does that lacks the key of its route's proof.
func (s *scriptedShard) refuseVisits(duration time.Duration) (refusalCount int) {
	refusal := &floor.Answer{Answer: class.Answer{Outcome: class.OutcomeRefused, Refusal: class.RefusalForbidden}}
	for end := s.now.Add(duration); s.now < end; {
		s.runFor(50 * time.Millisecond)
		var reply floor.Reply
		for _, batch := range s.batches {
			for _, command := range batch.Commands {
				reply.Results = append(reply.Results, floor.Result{Key: command.GetKey(), Answer: refusal})
			}
		}
		s.batches, refusalCount = nil, refusalCount+len(reply.Results)
		s.replyAsLeader(reply)
	}
	return refusalCount
}

func startRefusedVisit(t *testing.T) *scriptedShard {
	s, clock := newScriptedShard(t), &timeline.Clock{}
	clock.Adjust(s.now, time.Hour)
	s.StartVisit(s.now, 1, &student, clock)
	if s.refuseVisits(7*time.Second) == 0 {
		t.Fatal("no report was sent")
	}
	return s
}

func TestRefusedReportIsRepeatedUntilTheLeaderHasItsKey(t *testing.T) {
	reports, _ := startRefusedVisit(t).commitVisits(20 * time.Second)
	if len(reports) == 0 || len(reports[0].Changes) != 1 || reports[0].Changes[0].User != student.User {
		t.Errorf("the first of %d reports lacks the start of the visit", len(reports))
	}
}

func TestReportThatIsAlwaysRefusedExpiresWithItsRecorder(t *testing.T) {
	s := startRefusedVisit(t)
	s.EndVisit(s.now, 1, &student, s.now)
	s.refuseVisits(recorderLifetime + time.Second)
	if count := s.refuseVisits(time.Minute); count > 0 || s.HasUnreportedVisits() {
		t.Errorf("after recorderLifetime, %d reports were sent and HasUnreportedVisits is %t", count, s.HasUnreportedVisits())
	}
}

func TestReportUnderANewRouteMarksTheRefusedVisitsOfTheOldOne(t *testing.T) {
	s := startRefusedVisit(t)
	s.EndVisit(s.now, 1, &student, s.now)
	rejoined, clock := student, s.visits.recorders[0].clock
	rejoined.Class.Proof[0]++
	endedAt := clock.GetClassTime(s.now)
	// Only a relay keeps routes apart, and the scripted shard cannot read its proofs.
	s.visits.isRelay = true
	s.StartVisit(s.now, 2, &rejoined, clock)
	s.visits.isRelay = false
	s.runFor(2 * time.Second)
	gap := s.visits.recorders[1].unanswered.command.Visits.Gap
	if gap.End != endedAt || gap.End.Sub(gap.Start) < 6*time.Second {
		t.Errorf("the gap is %+v, expected the 7 s before %d", gap, endedAt)
	}
}

func TestReportOfAnotherWorkerMarksTheRefusedVisitsOfAnotherRoute(t *testing.T) {
	for name, test := range map[string]struct {
		continueRefused func(s *scriptedShard)
		proofChange     byte
		expectsGap      bool
	}{
		"an open visit": {func(*scriptedShard) {}, 1, true},
		"an expired recorder": {func(s *scriptedShard) {
			s.EndVisit(s.now, 1, &student, s.now)
			s.refuseVisits(recorderLifetime + time.Second)
		}, 1, true},
		"the same route":     {func(*scriptedShard) {}, 0, false},
		"an accepted report": {func(s *scriptedShard) { s.commitVisits(20 * time.Second) }, 1, false},
	} {
		refused, other := startRefusedVisit(t), newScriptedShard(t)
		rejoined, clock, refusedAt := student, refused.visits.recorders[0].clock, refused.now
		test.continueRefused(refused)
		other.now, other.visits.refused = refused.now, refused.visits.refused
		rejoined.Class.Proof[0] += test.proofChange
		other.StartVisit(other.now, 2, &rejoined, clock)
		other.runFor(2 * time.Second)
		gap, visitTime := other.visits.recorders[0].unanswered.command.Visits.Gap, clock.GetClassTime(refusedAt)
		if isMarked := gap.Start <= visitTime.Add(-6*time.Second) && gap.End >= visitTime; isMarked != test.expectsGap {
			t.Errorf("%s: the gap is %+v for a visit in the 7 s before %d, expectsGap = %t", name, gap, visitTime, test.expectsGap)
		}
	}
}
