package scenario

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func parseOrFail(t *testing.T, source string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOmittedValuesAreTheReferenceWorkload(t *testing.T) {
	s := parseOrFail(
		t,
		"links: {clean: 1}\nclasses:\n  - viewers: 5\n    stage: {stay: 1s .. 2s}\n    media: {audio: {max_pause: 2s}}\n  - viewers: 1\n",
	)
	first, second := s.Classes[0], s.Classes[1]
	if len(s.Links) != 1 {
		t.Errorf("links = %v, expected only the file's entry", s.Links)
	}
	if expected := (DurationRange{time.Second, 2 * time.Second}); first.Stage.Stay != expected {
		t.Errorf("stay = %v, expected %v", first.Stage.Stay, expected)
	}
	if first.Stage.Interval != second.Stage.Interval || first.Stage.Interval == 0 || first.Media.Audio.Bitrate != 32_000 {
		t.Errorf("a partial section lost its defaults: %+v", first)
	}
	if first.Region != "west" || second.Region != "east" || second.Name != "class-2" {
		t.Errorf("regions %q and %q, name %q", first.Region, second.Region, second.Name)
	}
}

func TestKeywordsIgnoreCase(t *testing.T) {
	s := parseOrFail(
		t,
		"cluster: {node_cpus: {relay: 1}}\nclasses: [{viewers: 1}]\nfaults:\n  - action: Kill # silent\n    target: {role: \"RELAY\"}\n",
	)
	if f := s.Faults[0]; f.Action != ActionKill || f.Target.Role != RoleRelay || s.Cluster.NodeCPUs[RoleRelay] != 1 {
		t.Errorf("fault = %+v, node_cpus = %v", f, s.Cluster.NodeCPUs)
	}
}

func TestErrorsNameLineAndValue(t *testing.T) {
	const oneClass = "classes:\n  - viewers: 5\n"
	tests := map[string]struct {
		source   string
		expected []string
	}{
		"empty file":      {"", []string{"at least one class"}},
		"unknown key":     {oneClass + "    pupils: 3\n", []string{"[3:", "pupils"}},
		"duplicate key":   {"seed: 1\nseed: 2\n" + oneClass, []string{"[2:", "seed"}},
		"wrong type":      {"classes:\n  - viewers: many\n", []string{"[2:", "many"}},
		"missing unit":    {"duration: 40\n" + oneClass, []string{"[1:", "40"}},
		"misspelled unit": {"duration: 40 sec\n" + oneClass, []string{"[1:", "40 sec"}},
		"descending":      {oneClass + "    stage: {stay: 5s..2s}\n", []string{"[3:", "5s..2s"}},
		"negative count":  {oneClass + "  - viewers: -4\n", []string{"line 3", "classes[1].viewers", "-4"}},
		"missing viewers": {oneClass + "  - name: physics\n", []string{"line 3", "classes[1].viewers"}},
		"null class":      {oneClass + "  -\n", []string{"classes[1].viewers"}},
		"unknown region":  {oneClass + "    region: north\n", []string{"line 3", `"north"`}},
		"unknown link":    {oneClass + "links:\n  awful: 1\n", []string{"line 4", "awful"}},
		"not a number":    {oneClass + "links:\n  clean: .nan\n", []string{"line 4", "NaN"}},
		"unknown target":  {oneClass + "checks:\n  enforce:\n    - target: T99\n", []string{"line 5", "T99"}},
		"late fault":      {oneClass + "faults:\n  - action: kill\n    at: 41s\n", []string{"line 5", "41s"}},
		"endless pause":   {oneClass + "faults:\n  - {action: pause, at: 1s}\n", []string{"line 4", "faults[0].duration"}},
		"ignored key":     {oneClass + "faults:\n  - {action: kill, direction: inbound}\n", []string{"line 4", "direction", "kill"}},
		"disk of a relay": {
			oneClass + "faults:\n  - {action: full_disk, duration: 1s, target: {role: relay}}\n",
			[]string{"line 4", `"floor"`},
		},
		"too many added": {oneClass + "faults:\n  - {action: add, target: {role: core, count: 3}}\n", []string{"line 4", "too few"}},
		"unknown class":  {oneClass + "faults:\n  - {action: kill, target: {class: art}}\n", []string{"line 4", `"art"`}},
		"no gap": {
			oneClass + "random_faults: {end: 9s, choices: [{action: kill}]}\n",
			[]string{"line 3", "random_faults.gap"},
		},
		"loss in percent":      {oneClass + "link_classes:\n  lossy: {both: {loss: 40}}\n", []string{"line 4", "40"}},
		"unknown interruption": {oneClass + "    interruptions: [{action: sleep}]\n", []string{"line 3", `"sleep"`}},
		"missing trace":        {oneClass + "link_classes:\n  lte: {down: {trace: absent.mm}}\n", []string{"absent.mm"}},
		"unknown egress":       {oneClass + "bottlenecks:\n  - {name: a, node: relay-99}\n", []string{"line 4", "relay-99"}},
		"bottleneck of nobody": {oneClass + "bottlenecks:\n  - {name: a, cap: 1}\n", []string{"line 4", "links and node"}},
		"two shared lines": {
			oneClass + "bottlenecks:\n  - {name: a, links: [bad]}\n  - {name: b, links: [bad]}\n", []string{"line 5", `"a"`},
		},
		"oversized file": {strings.Repeat("#", maxFileSize+1), []string{"limit"}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			_, err := Parse([]byte(test.source))
			if err == nil {
				t.Fatal("Parse succeeded")
			}
			for _, fragment := range test.expected {
				if !strings.Contains(err.Error(), fragment) {
					t.Errorf("the error lacks %q:\n%v", fragment, err)
				}
			}
		})
	}
}

func TestCommittedScenariosLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d files: %v", len(paths), err)
	}
	for _, path := range paths {
		s, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		invitationCount := 0
		for _, c := range Expand(s).Classes {
			invitationCount += len(c.Invitations)
		}
		if invitationCount < s.Checks.MinPromotions {
			t.Errorf("%s plans %d invitations, and requires %d promotions", path, invitationCount, s.Checks.MinPromotions)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("classes:\n  - viewers: 5\n    stage: {stay: 1s..2s}\n    storms: [{at: 1s, share: 1}]\n"))
	f.Add([]byte("cluster: {round_trips: [{between: [west, east], time: 1s}]}\nclasses: [{viewers: 1}]\n"))
	f.Add([]byte("classes: [{viewers: 2, interruptions: [{at: 9s, action: restart}], link_changes: [{up: {cap: 1}}]}]\n" +
		"random_faults: {end: 9s, gap: 1s, choices: [{action: pause, duration: 1s}]}\n"))
	f.Fuzz(func(t *testing.T, source []byte) {
		s, err := Parse(source)
		if err != nil || s.GetViewerCount() > 1000 {
			return
		}
		if count := len(Expand(s).Clients); count < s.GetViewerCount()+len(s.Classes) {
			t.Errorf("%d clients for %d viewers in %d classes", count, s.GetViewerCount(), len(s.Classes))
		}
	})
}

func TestEmptyKeysAndInvisibleCharactersChangeNothing(t *testing.T) {
	expected, err := Parse([]byte("classes:\n  - viewers: 5\n    name: physics\n"))
	if err != nil {
		t.Fatal(err)
	}
	for _, source := range []string{
		"seed:\nfaults:\nclasses:\n  - viewers: 5\n    small_screen_share:\n    stage:\n      interval:\n    name: physics\n",
		"\ufeffclasses:\n\u00a0\u00a0-\u00a0viewers:\u00a05\n    name: physics\u00a0\n",
	} {
		if parsed, err := Parse([]byte(source)); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("%q gives %+v, expected %+v: %v", source, parsed, expected, err)
		}
	}
}
