package client

import (
	"hash/crc32"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func (s *scriptedShard) confirmLogEpoch(epoch link.LogEpoch) {
	reply := floor.Reply{Term: uint64(epoch) * floor.LogEpochTermCount, LogEpoch: epoch, IsLeader: true, HasQuorum: true}
	s.HandleMessage(s.now, link.Address{Node: 1}, floor.EncodeMessage(floor.MessageReply, 0, &reply))
	s.runFor(2 * sweepInterval)
}

func TestCallsOfARolledBackEpochEndAndShadowNoNewCall(t *testing.T) {
	s := newScriptedShard(t)
	s.submitRequest(student, class.Request{Sequence: 1, Kind: class.RequestAnswerQuiz, QuizID: 2, Choice: 1})
	for _, epoch := range []link.LogEpoch{0, 7} {
		node := link.Identity{Class: link.ClassRoute{ID: 1, LogEpoch: epoch}, Role: link.RoleNode}
		s.Submit(s.now, 0, &node, class.Request{Kind: class.RequestStart})
	}
	s.confirmLogEpoch(7)
	if shard := s.shards[0]; len(s.batches) != 1 || len(shard.calls) != 1 || len(shard.retained) != 0 {
		t.Errorf("%d batches, %d calls and %d retained answers, expected 1, 1 and 0", len(s.batches), len(shard.calls), len(shard.retained))
	}
}

func TestReceiptIsValidOnlyInItsLogEpoch(t *testing.T) {
	submitQuestion := func(epoch link.LogEpoch, request class.Request) class.Receipt {
		s, author := newScriptedShard(t), student
		s.sign = func(message []byte) []uint64 { return []uint64{uint64(crc32.ChecksumIEEE(message))} }
		author.Class.LogEpoch = epoch
		s.submitRequest(author, request)
		s.runFor(pendingTimeout + sweepInterval)
		return s.answers[0].Receipt
	}
	request := class.Request{Sequence: 1, Kind: class.RequestAskQuestion, Text: "Why?", ArrivalTime: 100}
	request.Receipt = submitQuestion(7, request)
	request.ArrivalTime = 200
	if same, other := submitQuestion(7, request).Time, submitQuestion(8, request).Time; same != 100 || other != 200 {
		t.Errorf("the receipt's time is %d in its epoch and %d in another, expected 100 and 200", same, other)
	}
}
