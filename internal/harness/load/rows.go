package load

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/netem"
)

func printChecks(table io.Writer, title string, checks []check.Check) {
	if len(checks) == 0 {
		return
	}
	fmt.Fprintf(table, "\n%s\tTARGET\tMETRIC\tSCOPE\tVALUE\tLIMIT\tPLAIN\tEXCUSED + RECOVERING\tSAMPLES\tINDEPENDENT\tNOTE\n", title)
	for _, c := range checks {
		result, plain, shares, independent := string(c.Verdict), "", "", ""
		if c.HasFailed() {
			result = "FAIL"
		}
		if c.ExcusedShare+c.RecoveringShare > 0 {
			plain = formatValue(c.ValueWithoutExcuses, c.Unit)
			shares = formatValue(100*c.ExcusedShare, "+ ") + " " + formatValue(100*c.RecoveringShare, "%")
		}
		if c.RequiredCount > 0 {
			independent = fmt.Sprintf("%d of %d failed", c.FailedCount, c.IndependentCount)
		}
		if c.IndependentCount < c.RequiredCount {
			independent += fmt.Sprintf(", needs %d", c.RequiredCount)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s %s\t%s\t%s\t%d\t%s\t%s\n", result, c.Target, c.Metric, c.Scope,
			formatValue(c.Value, c.Unit), c.Comparison, formatValue(c.Limit, c.Unit), plain, shares, c.SampleCount, independent, c.Note)
	}
}

// printOpenChecks lists the failed rows, and the insufficient ones that miss their limit. It counts the other
// insufficient rows by metric.
func printOpenChecks(table io.Writer, checks []check.Check) {
	var failed, missed []check.Check
	var metrics []string
	others := map[string][]check.Check{}
	for _, c := range checks {
		switch name := c.Target + "\t" + c.Metric; {
		case c.Verdict == check.Fail:
			failed = append(failed, c)
		case c.Verdict == check.Pass:
		case !c.Passed && c.SampleCount > 0:
			missed = append(missed, c)
		default:
			if others[name] == nil {
				metrics = append(metrics, name)
			}
			others[name] = append(others[name], c)
		}
	}
	if len(metrics) > 0 {
		fmt.Fprintln(
			table,
			"\nInsufficient rows that meet their limit or are empty:\nTARGET\tMETRIC\tROWS\tTHE SMALLEST\tSAMPLES\tINDEPENDENT",
		)
	}
	for _, name := range metrics {
		c := slices.MinFunc(others[name], func(a, b check.Check) int { return cmp.Compare(a.SampleCount, b.SampleCount) })
		independent := "-"
		if c.RequiredCount > 0 {
			independent = fmt.Sprintf("%d, needs %d", c.IndependentCount, c.RequiredCount)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%s\n", name, len(others[name]), c.Scope, c.SampleCount, independent)
	}
	printChecks(table, "VERDICT", append(missed, failed...))
}

type metricKey struct{ target, metric, window string }

// linkTable has a row for each metric and window, and a column for each link class.
type linkTable struct {
	keys      []metricKey
	linkNames []string
	// cells holds the worst of the speakers' link classes. The key "" is for a result without a link class.
	cells map[metricKey]map[string]check.Check
}

func (t *linkTable) addCheck(c check.Check) {
	key := metricKey{c.Target, c.Metric, c.Window}
	if c.Link != "" && !slices.Contains(t.linkNames, c.Link) {
		t.linkNames = append(t.linkNames, c.Link)
	}
	if t.cells[key] == nil {
		t.keys, t.cells[key] = append(t.keys, key), make(map[string]check.Check)
	}
	if shown, exists := t.cells[key][c.Link]; !exists || (c.Value < shown.Value) == (c.Comparison == ">=") {
		t.cells[key][c.Link] = c
	}
}

// isEmptyCount reports whether the row is of a count that is 0 in every link class.
func (t *linkTable) isEmptyCount(key metricKey) bool {
	for _, c := range t.cells[key] {
		if c.Unit != "" || c.Value != 0 {
			return false
		}
	}
	return true
}

// printByLinkClass writes the rows over all classes. Of the windows it shows only the metrics of T11 to T15.
func printByLinkClass(table io.Writer, checks []check.Check) {
	t := linkTable{cells: make(map[metricKey]map[string]check.Check)}
	for linkClass := range netem.Class(netem.ClassCount) {
		t.linkNames = append(t.linkNames, linkClass.String())
	}
	for _, c := range checks {
		if c.Class == "" && c.SampleCount > 0 && c.Target != check.LightTarget &&
			(c.Window == "" || slices.Contains(faultTargets, c.Target)) {
			t.addCheck(c)
		}
	}
	keys := slices.DeleteFunc(t.keys, t.isEmptyCount)
	slices.SortStableFunc(keys, func(a, b metricKey) int {
		return cmp.Or(cmp.Compare(a.window, b.window), cmp.Compare(len(a.target), len(b.target)), cmp.Compare(a.target, b.target))
	})
	fmt.Fprintln(table, "\nBy the receiver's link, for the worst link of a speaker. Counts of 0 are left out.")
	fmt.Fprintln(table, "* misses the limit. (x; y) is x without excuses or recovery, with y excused or recovering.")
	for index, key := range keys {
		if index == 0 || key.window != keys[index-1].window {
			if key.window != "" {
				fmt.Fprintln(table, "\nAfter "+key.window)
			}
			fmt.Fprintln(table, "TARGET\tMETRIC\t"+strings.ToUpper(strings.Join(t.linkNames, "\t")))
		}
		fmt.Fprintf(table, "%s\t%s", key.target, key.metric)
		for _, name := range t.linkNames {
			c, exists := t.cells[key][name]
			if !exists {
				c = t.cells[key][""]
			}
			fmt.Fprint(table, "\t", formatCell(c))
		}
		fmt.Fprintln(table)
	}
}

var faultTargets = []string{"T11", "T12", "T13", "T14", "T15"}

func formatCell(c check.Check) string {
	if c.SampleCount == 0 {
		return "-"
	}
	text := formatValue(c.Value, c.Unit)
	if !c.Passed {
		text += " *"
	}
	if share := c.ExcusedShare + c.RecoveringShare; share > 0 {
		text += fmt.Sprintf(" (%s; %s)", formatValue(c.ValueWithoutExcuses, ""), formatValue(100*share, "%"))
	}
	return text
}

// printLightViewers writes a row for each metric, and a column for each link class.
func printLightViewers(table io.Writer, comparisons []check.LightComparison) {
	if len(comparisons) == 0 {
		return
	}
	var links, metrics []string
	cells := map[[2]string]string{}
	for _, c := range comparisons {
		if !slices.Contains(links, c.Link) {
			links, cells[[2]string{"viewers", c.Link}] = append(links, c.Link), fmt.Sprintf("%d / %d", c.SampledCount, c.LightCount)
		}
		metrics = append(metrics, c.Metric)
		cells[[2]string{c.Metric, c.Link}] = fmt.Sprintf("%.3f / %.3f (%.3f)", c.SampledPercent, c.LightPercent, c.Margin)
	}
	fmt.Fprintln(table, "\nThe percentage that a viewer missed: full / light (the most by which light may be lower).")
	fmt.Fprintln(table, "METRIC\t"+strings.ToUpper(strings.Join(links, "\t")))
	for _, metric := range slices.Insert(slices.Compact(metrics), 0, "viewers") {
		fmt.Fprint(table, metric)
		for _, link := range links {
			fmt.Fprint(table, "\t", cmp.Or(cells[[2]string{metric, link}], "-"))
		}
		fmt.Fprintln(table)
	}
}
