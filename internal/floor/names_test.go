package floor

import "testing"

func TestSimilarNamesConflictButReplayFromEarlierLogsAsSeparateClasses(t *testing.T) {
	for _, names := range [][]string{
		{"physics", "Physics", "physics "}, {"O‘zbek tili", "o'zbek  tili", "Oʻzbek\u00a0tili"}, {"Й", "и\u0306"},
	} {
		for isFolded, expectedCount := range map[bool]int{true: 1, false: len(names)} {
			directory := NewDirectory()
			for index, name := range names {
				var result DirectoryResult
				command := DirectoryCommand{Token: uint64(index + 1), Name: name, IsNameFolded: isFolded}
				directory.createClass(&command, Conditions{}, &result)
				if result.IsConflict != (isFolded && index > 0) {
					t.Errorf("name %q with IsNameFolded %t: result = %+v", name, isFolded, result)
				}
			}
			restored := NewDirectory()
			if _, err := restored.RestorePart(new(directory.EncodePart(0))); err != nil || len(restored.running) != expectedCount {
				t.Errorf("names %q gave %d classes and error %v, expected %d", names, len(restored.running), err, expectedCount)
			}
			for _, name := range names[:expectedCount] {
				if records := restored.lookupClass(name, 0); len(records) != 1 || records[0].Name != name {
					t.Errorf("lookup of %q = %+v", name, records)
				}
			}
		}
	}
}
