package recorder

import (
	"fmt"
	"slices"
	"testing"
	"time"

	floorclient "zuhra.academy/classroom/internal/floor/client"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestRecorderThatWasDownThroughTwoReplacementsAsksEveryCore(t *testing.T) {
	directory := floordirectory.New()
	var records []floordirectory.ClassRecord
	for index, command := range []floordirectory.Command{
		{Operation: floordirectory.OperationCreate, Name: "physics", Route: link.ClassRoute{ID: 1, Cores: link.Cores{1, 2}}},
		{Operation: floordirectory.OperationChangeCores, Route: link.ClassRoute{ID: 1, Cores: link.Cores{3, 2}}},
		{Operation: floordirectory.OperationChangeCores, Route: link.ClassRoute{ID: 1, Cores: link.Cores{4, 2}}, Generation: 1},
		{Operation: floordirectory.OperationList},
	} {
		entry := replicated.AppendConditions(replicated.Encode(&command), replicated.Conditions{RuleVersion: replicated.CurrentRules})
		applied, err := directory.Apply(uint64(index+1), entry)
		if err != nil {
			t.Fatal(err)
		}
		records = applied.Records
	}
	mesh := &backlogMesh{}
	r := New(Config{
		Archive: &finishedObjectList{}, Floor: floorclient.Config{Shards: [][]link.NodeID{{9}}, Directory: []link.NodeID{9}},
		GetUnixTime: func(timeline.Instant) time.Time { return time.Unix(0, 0) },
	}, silentNetwork{}, mesh, mesh)
	r.captureRunningClass(1, &records[0])
	r.Advance(1)
	asked := slices.Compact(slices.Sorted(slices.Values(mesh.askedCores)))
	var err error
	if slices.Equal(asked, []link.NodeID{2, 3, 4}) {
		err = fmt.Errorf("the recorder asks the cores %v for their backlogs, but not core 1", asked)
	} else if !slices.Equal(asked, []link.NodeID{1, 2, 3, 4}) {
		t.Fatalf("the recorder asks the cores %v, expected 1 to 4", asked)
	}
	knownbug.ExpectFailure(t, "K103", err)
}
