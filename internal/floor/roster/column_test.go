package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestViewsKeepTheirValuesAndKnowTheChangedPages(t *testing.T) {
	type frozenColumn struct {
		members  *Roster
		column   Column[[]int]
		expected map[Index]int
	}
	random, members, expected := rand.New(rand.NewPCG(1, 2)), New(), map[Index]int{}
	column := NewColumn(members, slices.Clone[[]int])
	var views []frozenColumn
	for step := 1; step <= 3000; step++ {
		if members.GetCount() < 5*PageLength {
			members.AddMember(Person{User: class.UserID(fmt.Sprint(step))})
		}
		switch member, kind := Index(random.IntN(members.GetCount())), random.IntN(1000); {
		case kind < 2:
			column.Clear()
			clear(expected)
		case kind < 100:
			views = append(views, frozenColumn{members.Freeze(), column, maps.Clone(expected)})
		default:
			// This overwrites the element of an existing slice in place.
			value := column.Modify(member)
			*value, expected[member] = append((*value)[:0], step), step
		}
	}
	for index, view := range views[1:] {
		previous := views[index]
		for member := range Index(view.members.GetCount()) {
			if actual := append(slices.Clone(view.column.Get(member)), 0)[0]; actual != view.expected[member] {
				t.Fatalf("view %d has %d for member %d, expected %d", index+1, actual, member, view.expected[member])
			}
			hasPageChanged := view.members.HasPageChanged(int(member/PageLength), previous.members.GetVersion())
			if view.expected[member] != previous.expected[member] && !hasPageChanged {
				t.Fatalf("view %d does not report the change of member %d", index+1, member)
			}
		}
	}
}
