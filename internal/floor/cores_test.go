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

func TestDirectoryStoresTheReplacedCores(t *testing.T) {
	for rules, expected := range map[RuleVersion]link.Cores{RulesOfFormat6: {}, RulesOfFormat7: {13, 12}} {
		d := testDirectory{Directory: NewDirectory(), t: t, conditions: Conditions{RuleVersion: rules}}
		route := link.ClassRoute{ID: 1, Cores: link.Cores{11, 12}}
		route = d.applyCommand(DirectoryCommand{Operation: DirectoryCreate, Name: "physics", Route: route})[0].Route
		for generation, cores := range []link.Cores{{13, 12}, {13, 14}, {15, 14}} {
			route.Cores = cores
			d.applyCommand(DirectoryCommand{Operation: DirectoryChangeCores, Route: route, Generation: uint32(generation)})
		}
		if record := d.applyCommand(DirectoryCommand{Operation: DirectoryList})[0]; record.ReplacedCores != expected {
			t.Errorf("rules %d: ReplacedCores = %v, expected %v", rules, record.ReplacedCores, expected)
		}
	}
}
