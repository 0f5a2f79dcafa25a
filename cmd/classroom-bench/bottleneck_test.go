package main

import (
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
)

const bottleneckScenario = `
duration: 11s
cluster: {regions: [west], floors: 1, cores: 1, relays_per_region: 1}
link_classes: {school: {}}
links: {school: 1}
bottlenecks: [{name: line, links: [school], cap: 100000000}, {name: egress, node: relay-1, cap: 100000000}]
classes: [{viewers: 2, stage: {interval: 0s}}]
`

func TestBottlenecksCountTheBytesOfRealProcesses(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, bottleneckScenario)
	report := runForReport(t, "run", path)
	rows := slices.DeleteFunc(report.Reported, func(c check.Check) bool { return c.Metric != "offered_load" })
	if len(rows) != 2 || rows[0].Value == 0 || rows[1].Value == 0 {
		t.Errorf("the rows of the offered load are %+v, expected two with traffic", rows)
	}
	if output, exitCode := runBench(t, "run", path, "--generators", "2"); exitCode == 0 || !strings.Contains(output, "single generator") {
		t.Errorf("with two generators the exit code is %d, expected an error about a single generator:\n%s", exitCode, output)
	}
}
