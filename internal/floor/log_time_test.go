package floor

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// A timer needs one tick more than its duration has seconds, because the first can follow its start at once.
const revealTickCount, removalTickCount = 4, 61

// applyTicks applies count ticks, each of which was proposed after its predecessor was applied.
func (s *testShard) applyTicks(count int) {
	s.t.Helper()
	for range count {
		s.applyBatch(1, Batch{IsTick: true, AppliedIndex: s.lastIndex})
	}
}

func (s *testShard) stampEvents() {
	s.reportStamp(11, s.readClass(testRoute.ID).head.Index, testStamp, true)
}

// requireRevealAfter requires that the newest quiz is revealed by exactly the tickCount-th tick from now.
func (s *testShard) requireRevealAfter(tickCount int) {
	s.t.Helper()
	for tick := 1; tick <= tickCount; tick++ {
		s.applyTicks(1)
		if phase := s.readClass(testRoute.ID).head.Prompts.Quiz.Phase; (phase == class.QuizRevealed) != (tick == tickCount) {
			s.t.Fatalf("the phase after tick %d is %d, expected the reveal at tick %d", tick, phase, tickCount)
		}
	}
}

func (s *testShard) isExcluded(user class.UserID) bool {
	_, isListed := s.readClass(testRoute.ID).head.Exclusions[user]
	return isListed
}

func TestTicksRevealAQuiz(t *testing.T) {
	for name, test := range map[string]struct {
		duration time.Duration
		// The teacher closes the quiz after closeTickCount ticks, unless that is 0.
		closeTickCount, expectedTickCount int
	}{
		"whole seconds":           {duration: 10 * time.Second, expectedTickCount: 10 + revealTickCount},
		"a fraction of a second":  {duration: 10*time.Second + time.Millisecond, expectedTickCount: 11 + revealTickCount},
		"an early close":          {duration: 10 * time.Second, closeTickCount: 2, expectedTickCount: revealTickCount},
		"a close after the end":   {duration: 10 * time.Second, closeTickCount: 12, expectedTickCount: revealTickCount - 2},
		"a close without a limit": {closeTickCount: 100, expectedTickCount: revealTickCount},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t)
			id := s.requireAnswer(teacher, newOpenQuiz(test.duration, 2), 0).Index
			if s.applyTicks(test.closeTickCount); test.closeTickCount > 0 {
				s.requireAnswer(teacher, class.Request{Kind: class.RequestCloseQuiz, QuizID: id}, 0)
			}
			s.requireAnswer(teacher, newOpenQuiz(0, 1), class.RefusalQuizInProgress)
			s.requireRevealAfter(test.expectedTickCount)
		})
	}
}

func TestTimersStandStillUntilTheirEventsHaveStamps(t *testing.T) {
	s := newTestShard(t)
	s.takeOver(teacher)
	s.applyRequest(teacher, newOpenQuiz(5*time.Second, 2))
	s.applyRequest(teacher, class.Request{Kind: class.RequestRemove, User: "a"})
	s.applyTicks(2 * removalTickCount)
	s.stampEvents()
	s.requireRevealAfter(5 + revealTickCount)
	if s.applyTicks(removalTickCount - 5 - revealTickCount - 1); !s.isExcluded("a") {
		t.Error("the removal has ended within a minute of its stamp")
	}
	if s.applyTicks(1); s.isExcluded("a") {
		t.Error("the removal lasts beyond a minute after its stamp")
	}
}

func TestOnlyOneOfTheTicksThatWaitedInAStallCounts(t *testing.T) {
	s := newTestShard(t)
	s.requireAnswer(teacher, newOpenQuiz(5*time.Second, 2), 0)
	appliedIndex := s.lastIndex
	for range 20 {
		s.applyBatch(1, Batch{IsTick: true, AppliedIndex: appliedIndex})
	}
	// This is the first tick of a new leader.
	s.applyBatch(2, Batch{IsTick: true})
	s.requireRevealAfter(5 + revealTickCount - 1)
}

func TestLaterExclusionReplacesTheTimerOfARemoval(t *testing.T) {
	for kind, expected := range map[class.RequestKind][2]bool{
		class.RequestRemove: {true, false}, class.RequestBan: {true, true}, class.RequestUnban: {false, false},
	} {
		s := newTestShard(t)
		s.requireAnswer(teacher, class.Request{Kind: class.RequestRemove, User: "a"}, 0)
		s.applyTicks(removalTickCount / 2)
		s.requireAnswer(teacher, class.Request{Kind: kind, User: "a"}, 0)
		lastIndex := s.readClass(testRoute.ID).head.Index
		s.applyTicks(removalTickCount - 1)
		if head := s.readClass(testRoute.ID).head; s.isExcluded("a") != expected[0] || head.Index != lastIndex {
			t.Errorf("kind %d: the exclusions are %v at event %d, expected no event after %d", kind, head.Exclusions, head.Index, lastIndex)
		}
		if s.applyTicks(1); s.isExcluded("a") != expected[1] {
			t.Errorf("kind %d: a minute later, the student's exclusion is %v", kind, !expected[1])
		}
	}
}

func TestRemovalFromAClassWithoutCoresEnds(t *testing.T) {
	s, unplaced := newTestShard(t), core
	unplaced.Class.Cores = link.Cores{}
	s.applyRequest(unplaced, class.Request{Kind: class.RequestRemove, User: "a"})
	if s.applyTicks(removalTickCount - 1); !s.isExcluded("a") || !s.readClass(testRoute.ID).tracker.IsUnplaced() {
		t.Error("the removal has ended early, or the class has cores")
	}
	if s.applyTicks(1); s.isExcluded("a") {
		t.Error("the removal lasts beyond its minute")
	}
}
