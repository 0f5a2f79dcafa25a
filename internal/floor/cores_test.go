package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestDirectoryIgnoresACoreChangeFromAnOlderGeneration(t *testing.T) {
	directory := NewDirectory()
	for index, command := range []DirectoryCommand{
		{Operation: DirectoryCreate, Name: "physics", Route: testRoute},
		{Operation: DirectoryChangeCores, Route: link.ClassRoute{ID: 1, Cores: link.Cores{13, 12}}},
		{Operation: DirectoryChangeCores, Route: link.ClassRoute{ID: 1, Cores: link.Cores{11, 14}}},
	} {
		if err := directory.Apply(uint64(index+1), link.Address{}, encodeEntry(&command), &recordedOutput{}); err != nil {
			t.Fatal(err)
		}
	}
	if record := directory.entries[0].Record; record.Generation != 1 || record.Route.Cores != (link.Cores{13, 12}) {
		t.Errorf("record = %+v", record)
	}
}
