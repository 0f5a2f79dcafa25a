package swarm

import (
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
)

func TestSeedDeterminesAValidCase(t *testing.T) {
	t.Parallel()
	actions := map[string]bool{}
	for seed := range uint64(150) {
		c := DrawCase(seed, 1)
		s, err := c.parseScenario()
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if seed < 10 && c.FormatFile() != DrawCase(seed, 1).FormatFile() {
			t.Errorf("seed %d gave two different files", seed)
		}
		for index := range s.Faults {
			actions[string(s.Faults[index].Action)] = true
		}
		for _, interruption := range s.Classes[0].Interruptions {
			actions["client "+string(interruption.Action)] = true
		}
	}
	const nodeActionCount, clientActionCount = 12, 9
	if len(actions) != nodeActionCount+clientActionCount {
		t.Errorf("the cases have the actions %v, expected %d of nodes and %d of clients", actions, nodeActionCount, clientActionCount)
	}
}

func TestUnrecoverableScenarioIsRejected(t *testing.T) {
	t.Parallel()
	for faults, expected := range map[string]string{
		"{at: 5s, action: kill, target: {names: [core-1]}}":            "",
		"{at: 5s, action: pause, duration: 12s, target: {role: core}}": "the last change at 17s",
		"{at: 5s, action: kill, target: {role: core, select: all}}":    `2 of 2 nodes of the role "core"`,

		"{at: 5s, action: restart, duration: 1s, disk: wiped, target: {role: floor}}": `3 of 3 nodes of the role "floor"`,

		"{at: 5s, action: kill, target: {name: floor-1}}, {at: 6s, action: restart, duration: 1s, target: {role: floor}}": "killed member",
	} {
		s, err := scenario.Parse([]byte("duration: 30s\nclasses: [{viewers: 1}]\nfaults: [" + faults + "]"))
		if err != nil {
			t.Fatal(err)
		}
		if err := validateRecoverable(s); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error of %s = %v, expected %q", faults, err, expected)
		}
	}
}

func TestFloorKillAndRestartAreCombinedWithinAMinority(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`
duration: 30s
cluster: {floors: 5}
classes: [{viewers: 1}]
faults: [{at: 5s, action: kill, target: {name: floor-1}}, {at: 6s, action: restart, duration: 1s, target: {name: floor-2}}]`))
	if err == nil {
		err = validateRecoverable(s)
	}
	if err != nil {
		t.Error(err)
	}
}

// A fault that is not optional fails the run if an earlier one has taken its node.
func TestShrinkingKeepsOnlyTheCause(t *testing.T) {
	t.Parallel()
	newPause := func(at time.Duration, name string) object {
		return newObject("at", at, "action", "pause", "duration", time.Second, "target", nameNodes(name))
	}
	c := Case{newObject(
		"seed", 1, "duration", 17*time.Second, "links", newObject("clean", 1, "bad", 1),
		"classes", list{newObject("viewers", 4, "joins", list{newObject("share", 1)}, "data_saver_share", 0.5)},
		"faults", list{
			newPause(0, "core-1"), newPause(0, "relay-1"), newPause(time.Millisecond, "relay-2"), newPause(time.Millisecond, "relay-1"),
		},
	)}
	shrunk, err := ShrinkCase(t.Context(), c, "error", 100)
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := RunCase(t.Context(), shrunk)
	if err != nil || !outcome.hasFailure("error") {
		t.Fatalf("the shrunk case has the outcome %v and the error %v, expected a failed run", outcome, err)
	}
	if s := shrunk.mustParseScenario(); len(s.Faults) != 2 || s.GetViewerCount() != 1 || len(s.Links) != 1 ||
		s.Classes[0].DataSaverShare != 0 {
		t.Errorf("expected 2 faults, 1 viewer, 1 link class and no data savers:\n%s", shrunk.FormatFile())
	}
}
