package floor

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
)

func TestSnapshotEncodesOnlyChangedPagesOfMembers(t *testing.T) {
	c := &largeClass{Shard: NewShard(), tb: t, studentCount: 4 * roster.PageLength, seconds: 1}
	c.reportVisits(newVisitStart)
	c.storeSnapshot()
	state := c.classes[testRoute.ID]
	previous := state.storedMembers
	c.applyRequest(newStudent(fmt.Sprint("student-", 2*roster.PageLength)), class.Request{Kind: class.RequestRaiseHand})
	c.storeSnapshot()
	var encodedPages []int
	for index, page := range state.storedMembers.pages {
		if &page.data[0] != &previous.pages[index].data[0] {
			encodedPages = append(encodedPages, index)
		}
	}
	if !slices.Equal(encodedPages, []int{2}) {
		t.Errorf("the second snapshot encoded the pages %v, expected only page 2", encodedPages)
	}
}

func TestEncodingIgnoresLaterChangesOfMembers(t *testing.T) {
	c := &largeClass{Shard: NewShard(), tb: t, studentCount: 3 * roster.PageLength, seconds: 1}
	changeMembers := func(handRequest class.RequestKind) {
		c.seconds += 60
		c.reportVisits(newVisitEnd)
		c.reportVisits(newVisitStart)
		c.applyStudentRequests(1, class.Request{Kind: handRequest})
		c.applyStudentRequests(1, newQuestion("why?", time.Duration(c.seconds)*time.Second))
	}
	changeMembers(class.RequestRaiseHand)
	expected := c.EncodePart(PartID(testRoute.ID))
	_, encoding := c.PreparePart(expected.ID)
	changeMembers(class.RequestLowerHand)
	if !bytes.Equal(encoding.Encode(), expected.Data) {
		t.Error("the encoding includes a later entry")
	}
}

func TestFullClassRefusesOnlyNewStudents(t *testing.T) {
	for rules, maxCount := range map[replicated.RuleVersion]int{replicated.RulesOfFormat7: 200_000, CurrentRules: MaxMemberCount} {
		shard, output := NewShard(), &recordedOutput{}
		state := shard.getOrCreateClass(testRoute.ID, testRoute.Cores)
		for range maxCount - 1 {
			state.members.AddMember(roster.Person{})
		}
		batch := Batch{}
		for _, author := range []link.Identity{newStudent("last"), newStudent("excess"), newStudent("last")} {
			batch.Commands = append(batch.Commands, NewCommand(&author, &class.Request{Sequence: 1, Kind: class.RequestRaiseHand}))
		}
		batch.Commands = append(batch.Commands, NewCommand(&teacher, &class.Request{Sequence: 1, Kind: class.RequestListHands}),
			newVisitBatch(1, 20, newVisitStart("excess", 1, 10)).Commands[0])
		if err := shard.Apply(1, link.Address{}, AppendConditions(EncodeBody(&batch), Conditions{RuleVersion: rules}), output); err != nil {
			t.Fatal(err)
		}
		var refusals []class.Refusal
		for _, result := range output.results {
			refusals = append(refusals, result.Answer.Refusal)
		}
		if expected := []class.Refusal{0, class.RefusalClassFull, 0, 0, 0}; !slices.Equal(refusals, expected) {
			t.Errorf("rules %d: the refusals are %v, expected %v", rules, refusals, expected)
		}
		if gaps := state.register.ListGaps(); (len(gaps) > 0) != (rules == CurrentRules) {
			t.Errorf("rules %d: the gaps are %v, expected one for the omitted visit only with the current rules", rules, gaps)
		}
	}
}

// The runtime cannot preempt the copy of a large part, and a collection that waits for it stops all shards.
func TestEncodingAllocatesThePartOnce(t *testing.T) {
	c := &largeClass{Shard: NewShard(), tb: t, studentCount: 20_000, seconds: 1}
	c.reportVisits(newVisitStart)
	c.storeSnapshot()
	_, encoding := c.PreparePart(PartID(testRoute.ID))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	size := uint64(len(encoding.Encode()))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 2*size {
		t.Errorf("a part of %d bytes allocated %d, expected at most twice its size", size, allocated)
	}
}
