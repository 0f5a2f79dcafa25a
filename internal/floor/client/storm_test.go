package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestOnlyCleanLinksOfAClassInAStormWaitForABatch(t *testing.T) {
	s, handCount := newScriptedShard(t), uint64(0)
	raiseHand := func(id class.ID, hasCleanLink bool) (isSent bool) {
		s.runFor(handBatchInterval)
		s.replyAsLeader(floor.Reply{})
		author := student
		author.Class.ID, author.User = id, class.UserID(fmt.Sprint(handCount))
		s.submitRequest(author, class.Request{Sequence: 1, Kind: class.RequestRaiseHand, HasCleanLink: hasCleanLink})
		handCount++
		return s.GetStats().SentCommands == handCount
	}
	if !raiseHand(1, true) {
		t.Error("a lone hand waits")
	}
	const duration = 400 * time.Millisecond
	for range duration / handBatchInterval {
		raiseHand(1, true)
	}
	if count, limit := s.GetStats().SentBatches, uint64(duration/stormBatchInterval+stormBurst/stormRequestInterval+1); count > limit {
		t.Errorf("%d hands took %d batches, expected at most %d", handCount, count, limit)
	}
	if !raiseHand(1, false) || !raiseHand(2, true) {
		t.Error("a hand from a lossy link, or of another class, waits")
	}
	if raiseHand(1, true) {
		t.Error("the storm's last hand does not wait")
	}
	if s.runFor(stormBatchInterval); s.GetStats().SentCommands != handCount {
		t.Errorf("%d of %d hands were sent within stormBatchInterval", s.GetStats().SentCommands, handCount)
	}
}

func TestWaveOfJoinsIsReportedInSmallSteps(t *testing.T) {
	s, clock := newScriptedShard(t), &timeline.Clock{}
	clock.Adjust(s.now, time.Minute)
	s.replyAsLeader(floor.Reply{})
	for conn := link.ConnID(1); conn <= earlyChangeCount; conn++ {
		s.StartVisit(s.now, conn, &student, clock)
		s.runFor(time.Millisecond)
		if isSent := s.GetStats().SentBatches > 0; isSent != (conn == earlyChangeCount) {
			t.Fatalf("%d batches were sent after %d joins", s.GetStats().SentBatches, conn)
		}
	}
}

func TestResultsReplaceProbesUntilTheLeaderIsSilent(t *testing.T) {
	s := newScriptedShard(t)
	s.replyAsLeader(floor.Reply{})
	s.submitRequest(student, class.Request{Sequence: 1, Kind: class.RequestRaiseHand})
	for sequence := uint32(2); sequence < 20; sequence++ {
		s.runFor(probeInterval / 2)
		previous := s.batches[len(s.batches)-1].Commands[0].GetKey()
		s.submitRequest(student, class.Request{Sequence: sequence, Kind: class.RequestRaiseHand})
		s.replyAsLeader(floor.Reply{Results: []floor.Result{{Key: previous}}})
	}
	if len(s.probes) != 0 {
		t.Errorf("%d probes were sent between the results, expected 0", len(s.probes))
	}
	if s.runFor(leaderTimeout); len(s.probes) != 4 {
		t.Errorf("%d probes were sent in leaderTimeout, expected one to the leader and then one to each replica", len(s.probes))
	}
}

func TestWorkersReportTheStartOfAWaveAtDifferentTimes(t *testing.T) {
	const workerCount, step = 100, 100 * time.Millisecond
	random, reportCounts := rand.New(rand.NewPCG(1, 1)), map[time.Duration]int{}
	for range workerCount {
		s, clock, joiner := newScriptedShard(t), &timeline.Clock{}, student
		clock.Adjust(s.now, time.Minute)
		s.replyAsLeader(floor.Reply{})
		joiner.SessionProof = link.Proof(random.Uint64())
		s.StartVisit(s.now, 1, &joiner, clock)
		var elapsed time.Duration
		for ; s.GetStats().SentBatches == 0; elapsed += step {
			s.runFor(step)
		}
		reportCounts[elapsed]++
	}
	for elapsed, count := range reportCounts {
		if elapsed > visitReportDelay || count > workerCount/4 {
			t.Errorf("%d of %d workers reported in the %v before %v", count, workerCount, step, elapsed)
		}
	}
}
