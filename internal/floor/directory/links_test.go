package directory

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

func TestDirectoryRemembersTheLinksOfEachClass(t *testing.T) {
	d := testDirectory{Directory: New(), t: t, conditions: replicated.Conditions{RuleVersion: replicated.CurrentRules}}
	checkMatch := func(name string, linkID uint64, joinedID class.ID, expected ...class.ID) {
		t.Helper()
		var actual []class.ID
		command := Command{Operation: OperationMatchLink, Name: name, LinkID: linkID, Route: link.ClassRoute{ID: joinedID}}
		for _, record := range d.applyCommand(command) {
			actual = append(actual, record.Route.ID)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("link %d has the classes %v, expected %v", linkID, actual, expected)
		}
	}
	for _, id := range []class.ID{9000, 5000, 7000} {
		d.applyCommand(Command{Operation: OperationCreate, Name: "physics", Route: link.ClassRoute{ID: id}})
		d.applyCommand(Command{Operation: OperationEnd, Route: link.ClassRoute{ID: id}})
	}
	checkMatch("physics", 1, 5000, 5000)
	checkMatch("physics", 1, 9000, 9000, 5000)
	changedIndex := d.lastIndex
	checkMatch("physics", 1, 9000, 9000, 5000)
	checkMatch("chemistry", 1, 7000)
	checkMatch("physics", 2, 0)
	d.Directory = restoreSnapshot(t, d.Directory)
	if index := d.GetChangedIndex(); index != changedIndex {
		t.Fatalf("the snapshot has index %d, expected %d", index, changedIndex)
	}
	checkMatch("physics", 1, 0, 9000, 5000)
	for linkID := range uint64(maxLinkCount) {
		checkMatch("physics", 2+linkID, 9000, 9000)
	}
	checkMatch("physics", 1, 0, 5000)
}

func TestEntriesOfFormat6KeepOnly32Links(t *testing.T) {
	for version, expected := range map[replicated.RuleVersion]int{replicated.RulesOfFormat6: 0, replicated.RulesOfFormat7: 1} {
		d := testDirectory{Directory: New(), t: t, conditions: replicated.Conditions{RuleVersion: version}}
		route := link.ClassRoute{ID: 5000}
		d.applyCommand(Command{Operation: OperationCreate, Name: "physics", Route: route})
		for linkID := range uint64(33) {
			d.applyCommand(Command{Operation: OperationMatchLink, Name: "physics", LinkID: 1 + linkID, Route: route})
		}
		if count := len(d.applyCommand(Command{Operation: OperationMatchLink, Name: "physics", LinkID: 1})); count != expected {
			t.Errorf("with rules %d, the first of 33 links has %d classes, expected %d", version, count, expected)
		}
	}
}
