package directory

import (
	"testing"

	"zuhra.academy/classroom/internal/floor/replicated"
)

func TestSimilarNamesConflictButReplayFromEarlierLogsAsSeparateClasses(t *testing.T) {
	for _, names := range [][]string{
		{"physics", "Physics", "physics "}, {"O‘zbek tili", "o'zbek  tili", "Oʻzbek\u00a0tili"}, {"Й", "и\u0306"},
	} {
		for isFolded, expectedCount := range map[bool]int{true: 1, false: len(names)} {
			directory := New()
			for index, name := range names {
				var result Result
				command := Command{Token: uint64(index + 1), Name: name, IsNameFolded: isFolded}
				directory.createClass(&command, replicated.Conditions{}, &result)
				if result.IsConflict != (isFolded && index > 0) {
					t.Errorf("name %q with IsNameFolded %t: result = %+v", name, isFolded, result)
				}
			}
			restored := restoreSnapshot(t, directory)
			if len(restored.running) != expectedCount {
				t.Errorf("names %q gave %d classes, expected %d", names, len(restored.running), expectedCount)
			}
			for _, name := range names[:expectedCount] {
				if records := restored.lookupClass(name, 0); len(records) != 1 || records[0].Name != name {
					t.Errorf("lookup of %q = %+v", name, records)
				}
			}
		}
	}
}
