package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/fence"
)

// prepareWrite returns a gateway's command with a current fence.
func (s *testShard) prepareWrite(request class.Request) Command {
	command := NewCommand(&core, &request)
	command.Session, command.Fence = s.lastIndex+1, &fence.Fence{}
	command.Fence = s.applyCopy(command).Fence
	command.Fence.LifetimeSeconds = 5
	return command
}

func (s *testShard) applyCopy(command Command) Result {
	return s.applyBatch(30, Batch{Commands: []Command{command}})[0]
}

func TestTeachersBanFencesAnEarlierUnban(t *testing.T) {
	s := newTestShard(t)
	unban := s.prepareWrite(class.Request{Kind: class.RequestUnban, User: "a"})
	s.requireAnswer(teacher, class.Request{Kind: class.RequestBan, User: "a"}, 0)
	if result := s.applyCopy(unban); result.Fence == nil || !s.readClass(testRoute.ID).head.Exclusions["a"].IsBan {
		t.Fatalf("result is %+v, expected a new fence and the ban", result)
	}
}

func TestTimeoutSparesAClassWhoseTeacherHasReturned(t *testing.T) {
	s := newTestShard(t)
	end := s.prepareWrite(class.Request{Kind: class.RequestEnd})
	end.ExpectedLifecycle = &class.Lifecycle{}
	s.applyBatch(11, Batch{Claims: []EpochClaim{{Class: testRoute.ID, Holder: 1, Time: 1, User: "teacher"}}})
	if result := s.applyCopy(end); result.Answer.Outcome != class.OutcomeRefused || s.readClass(testRoute.ID).head.Ended {
		t.Fatalf("answer is %+v, expected a refusal and a running class", result.Answer)
	}
}

func TestCopyGetsTheFirstAnswerUntilThatIsDiscarded(t *testing.T) {
	s := newTestShard(t)
	ban := s.prepareWrite(class.Request{Kind: class.RequestBan, User: "a"})
	s.applyCopy(ban)
	deletion := s.prepareWrite(class.Request{Kind: class.RequestDeleteAttendance})
	s.applyCopy(deletion)
	s.applyCopy(s.prepareWrite(class.Request{Kind: class.RequestEnd}))
	if answer := s.applyCopy(ban).Answer; answer.Outcome != class.OutcomeAccepted {
		t.Fatalf("answer after the end is %+v, expected the first one", answer)
	}
	s.applyBatch(1, Batch{Archivals: []class.ID{testRoute.ID}})
	s.applyCopy(deletion)
	if result := s.applyCopy(ban); !result.IsOutcomeUnknown || s.readClass(testRoute.ID).firstFile != 0 {
		t.Fatalf("result after the archival is %+v, expected an unknown outcome and no deletion", result)
	}
}
