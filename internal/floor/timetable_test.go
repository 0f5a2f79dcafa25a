package floor

import (
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/link"
)

func TestClassWithoutCoresIgnoresTicksAndThenStartsLikeANewOne(t *testing.T) {
	newCommand := func(cores link.Cores, request class.Request) []Command {
		return []Command{NewCommand(&link.Identity{Class: link.ClassRoute{ID: testRoute.ID, Cores: cores}, Role: link.RoleNode}, &request)}
	}
	var expected []availability.Outage
	for caseIndex, preparation := range []Batch{
		{},
		{Slide: &SlideWrite{Class: testRoute.ID, IsScheduled: true}},
		{Quizzes: &QuizzesWrite{Class: testRoute.ID}},
		{Commands: newCommand(link.Cores{}, class.Request{Kind: class.RequestBan, User: "student"})},
	} {
		shard := NewShard()
		placement := Batch{Commands: newCommand(testRoute.Cores, class.Request{Kind: class.RequestSchedule})}
		for index, batch := range []Batch{preparation, {IsTick: true}, placement} {
			conditions := Conditions{RuleVersion: CurrentRules, UnixSeconds: creationUnixSeconds + uint32(index)*86400}
			entry := AppendConditions(EncodeBody(&batch), conditions)
			if err := shard.Apply(uint64(index+1), link.Address{}, entry, &recordedOutput{}); err != nil {
				t.Fatal(err)
			}
			if changed := shard.ListParts(uint64(index)); batch.IsTick && len(changed) > 0 {
				t.Errorf("case %d: the tick has changed the parts %v, expected none", caseIndex, changed)
			}
			for _, id := range shard.ListParts(0) {
				if _, err := shard.RestorePart(new(shard.EncodePart(id))); err != nil {
					t.Fatal(err)
				}
			}
		}
		if outages := shard.readClass(testRoute.ID).tracker.ListOutages(); caseIndex == 0 {
			expected = outages
		} else if !reflect.DeepEqual(outages, expected) {
			t.Errorf("case %d: the outages are %v, expected %v", caseIndex, outages, expected)
		}
	}
}
