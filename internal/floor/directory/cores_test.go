package directory

import (
	"testing"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

func TestDirectoryIgnoresACoreChangeFromAnOlderGeneration(t *testing.T) {
	directory := New()
	for index, command := range []Command{
		{Operation: OperationCreate, Name: "physics", Route: link.ClassRoute{ID: 1, Cores: link.Cores{11, 12}}},
		{Operation: OperationChangeCores, Route: link.ClassRoute{ID: 1, Cores: link.Cores{13, 12}}},
		{Operation: OperationChangeCores, Route: link.ClassRoute{ID: 1, Cores: link.Cores{11, 14}}},
	} {
		entry := replicated.AppendConditions(replicated.Encode(&command), replicated.Conditions{RuleVersion: replicated.CurrentRules})
		if _, err := directory.Apply(uint64(index+1), entry); err != nil {
			t.Fatal(err)
		}
	}
	if record := directory.entries[0].Record; record.Generation != 1 || record.Route.Cores != (link.Cores{13, 12}) {
		t.Errorf("record = %+v", record)
	}
}

func TestDirectoryStoresTheReplacedCores(t *testing.T) {
	for rules, expected := range map[replicated.RuleVersion]link.Cores{replicated.RulesOfFormat6: {}, replicated.RulesOfFormat7: {13, 12}} {
		d := testDirectory{Directory: New(), t: t, conditions: replicated.Conditions{RuleVersion: rules}}
		route := link.ClassRoute{ID: 1, Cores: link.Cores{11, 12}}
		route = d.applyCommand(Command{Operation: OperationCreate, Name: "physics", Route: route})[0].Route
		for generation, cores := range []link.Cores{{13, 12}, {13, 14}, {15, 14}} {
			route.Cores = cores
			d.applyCommand(Command{Operation: OperationChangeCores, Route: route, Generation: uint32(generation)})
		}
		if record := d.applyCommand(Command{Operation: OperationList})[0]; record.ReplacedCores != expected {
			t.Errorf("rules %d: ReplacedCores = %v, expected %v", rules, record.ReplacedCores, expected)
		}
	}
}
