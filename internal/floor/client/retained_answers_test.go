package client

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

func TestNodeRetainsOnlyTheFirstAnswerToAQuiz(t *testing.T) {
	s := newScriptedShard(t)
	for choice := class.Choice(1); choice <= 3; choice++ {
		s.Submit(s.now, 1, &student, class.Request{Sequence: uint32(choice), Kind: class.RequestAnswerQuiz, QuizID: 2, Choice: choice})
	}
	s.runFor(callLifetime + time.Second)
	s.replyAsLeader(floor.Reply{})
	if len(s.batches) == 0 || len(s.batches[0].Commands) != 1 {
		t.Fatalf("the batches are %+v, expected one command in each", s.batches)
	}
	command := s.batches[0].Commands[0]
	s.replyAsLeader(floor.Reply{Results: []floor.Result{{Key: command.GetKey()}}})
	if command.Request.Choice != 1 || len(s.shards[0].retained) != 0 {
		t.Errorf("the command is %+v and %v remain, expected the retained choice 1 and none", command, s.shards[0].retained)
	}
}
