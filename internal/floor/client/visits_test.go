package client

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/hands"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// commitVisits answers each proposal within 10 ms for duration, and returns the reports and their bytes.
func (s *scriptedShard) commitVisits(duration time.Duration) (reports []*attendance.VisitReport, size int) {
	for end := s.now.Add(duration); s.now < end; {
		s.runFor(10 * time.Millisecond)
		var reply floor.Reply
		for _, batch := range s.batches {
			size += len(floor.EncodeBody(&batch))
			for _, command := range batch.Commands {
				if (command.Visits != nil) != (batch.Commands[0].Visits != nil) {
					s.t.Fatalf("a batch mixes visits and other commands: %+v", batch)
				}
				reply.Results = append(reply.Results, floor.Result{Key: command.GetKey()})
				if command.Visits != nil {
					reports = append(reports, command.Visits)
				}
			}
		}
		s.batches = nil
		s.replyAsLeader(reply)
	}
	return reports, size
}

func TestSteadyAudienceCostsTheLogOneSmallEntryPerCheckpoint(t *testing.T) {
	const viewerCount, offset = 8000, time.Hour
	s := newScriptedShard(t)
	var clock timeline.Clock
	for conn := range link.ConnID(viewerCount) {
		s.StartVisit(s.now, conn, &student, &clock)
	}
	joinedAt := timeline.ClassTime(s.now.Add(offset))
	if reports, _ := s.commitVisits(2 * time.Second); len(reports) > 0 {
		t.Fatalf("%d reports were sent without the class clock", len(reports))
	}
	clock.Adjust(s.now, offset)
	s.Submit(s.now, 1, &student, class.Request{Sequence: 1, Kind: class.RequestRaiseHand})
	reports, _ := s.commitVisits(2 * time.Second)
	changeCount := 0
	for _, report := range reports {
		changeCount += len(report.Changes)
		if report.Changes[0].Time != joinedAt || changeCount < viewerCount && report.Through != joinedAt {
			t.Fatalf("a report starts at %d and is complete through %d, expected %d", report.Changes[0].Time, report.Through, joinedAt)
		}
	}
	if changeCount != viewerCount {
		t.Errorf("%d starts were reported, expected %d", changeCount, viewerCount)
	}
	if reports, size := s.commitVisits(time.Minute); len(reports) != 6 || size > 6*50 {
		t.Errorf("a minute took %d reports of %d bytes in all, expected 6 of at most 50 bytes", len(reports), size)
	}
	for conn := range link.ConnID(viewerCount) {
		s.EndVisit(s.now, conn, &student, s.now)
	}
	s.commitVisits(3 * time.Second)
	if reports, _ := s.commitVisits(hands.ExpiryDuration); len(reports) != 4 {
		t.Errorf("%d reports followed the last visit, expected the 4 that lower its hand", len(reports))
	}
	if reports, _ := s.commitVisits(recorderLifetime); len(reports) > 0 || len(s.visits.recorders) > 0 {
		t.Errorf("without visits, %d reports were sent and %d recorders remain", len(reports), len(s.visits.recorders))
	}
}

func TestShortWaitAfterAnIdlePeriodIsNoGap(t *testing.T) {
	s := newScriptedShard(t)
	var clock timeline.Clock
	clock.Adjust(s.now, time.Hour)
	s.StartVisit(s.now, 1, &student, &clock)
	s.commitVisits(5 * time.Second)
	s.EndVisit(s.now, 1, &student, s.now)
	s.commitVisits(54 * time.Second)
	s.StartVisit(s.now, 2, &student, &clock)
	s.runFor(visitReportDelay + 2*time.Second)
	reports, _ := s.commitVisits(attendance.VisitCheckpointInterval)
	for _, report := range reports {
		if report.Gap != (attendance.Gap{}) || len(report.Periods) > 0 {
			t.Errorf("a wait of 2 s is reported: %+v", report)
		}
	}
}
