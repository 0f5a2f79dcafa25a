package floor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
)

func TestBanOfALongIDIsListed(t *testing.T) {
	s, user := newTestShard(t), class.UserID("a"+strings.Repeat("я", 127))
	s.requireAnswer(teacher, class.Request{Kind: class.RequestListBans}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestBan, User: user}, 0)
	sent := s.requireAnswer(teacher, class.Request{Kind: class.RequestListBans}, 0)
	answer, err := class.DecodeAnswer(class.AppendAnswer(nil, &sent))
	if err != nil || len(answer.Hands) != 1 || answer.Hands[0].User != user || !utf8.ValidString(answer.Hands[0].Name) {
		t.Fatalf("bans are %q with error %v, expected one with a valid name", answer.Hands, err)
	}
}

func TestSearchesOfAClassAreBoundedInEachSecond(t *testing.T) {
	const studentCount, expectedCount = 30_000, 4
	shard := NewShard()
	state := shard.getOrCreateClass(testRoute.ID, testRoute.Cores)
	for index := range studentCount {
		state.register.EnrollStudent(state.members.AddMember(roster.Person{User: class.UserID(fmt.Sprint(index))}))
	}
	var batch Batch
	for sequence := range uint32(100) {
		search := class.Request{Sequence: sequence + 1, Kind: class.RequestFindStudents, Text: "nobody"}
		batch.Commands = append(batch.Commands, NewCommand(&teacher, &search))
	}
	for second := uint32(1); second <= 2; second++ {
		var output recordedOutput
		err := shard.Apply(uint64(second), link.Address{}, AppendConditions(EncodeBody(&batch), Conditions{UnixSeconds: second}), &output)
		if err != nil || len(output.results) != expectedCount {
			t.Fatalf("second %d: %d searches were answered with error %v, expected %d", second, len(output.results), err, expectedCount)
		}
	}
}

func TestMalformedResultSparesTheRestOfItsReply(t *testing.T) {
	sent := Reply{Term: 7, Results: []Result{{Answer: &Answer{}}, {Key: Key{Class: 2}}}}
	reply, err := DecodeReply(EncodeBody(&sent))
	if err != nil || reply.Term != 7 || len(reply.Results) != 1 || reply.Results[0].Key.Class != 2 {
		t.Fatalf("reply is %+v with error %v, expected only the second result", reply, err)
	}
}

func TestSearchOfALargeClassFinishesOnAView(t *testing.T) {
	c := &largeClass{Shard: NewShard(), tb: t, studentCount: 2 * maxInlineScanCount, seconds: 1}
	c.reportVisits(newVisitStart)
	result := c.applyRequest(teacher, class.Request{Kind: class.RequestFindStudents, Text: "999"})[0]
	if result.Source == nil {
		t.Fatalf("the result is %+v, expected one with a source", result)
	}
	// This changes the student's name after the search's entry.
	c.applyRequest(newStudent("student-3999"), class.Request{Kind: class.RequestRaiseHand})
	var expected []class.Hand
	for _, user := range []class.UserID{"student-999", "student-1999", "student-2999", "student-3999"} {
		expected = append(expected, class.Hand{User: user, Name: "Name of " + string(user)})
	}
	if !result.Source.Complete(&result) || !slices.Equal(result.Answer.Hands, expected) || result.Answer.Sequence != result.Key.Sequence {
		t.Errorf("the answer is %+v, expected sequence %d and the students %v", result.Answer, result.Key.Sequence, expected)
	}
}
