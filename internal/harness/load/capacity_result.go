package load

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"zuhra.academy/classroom/internal/harness/check"
)

// Capacity is the result of MeasureCapacity.
type Capacity struct {
	Fit CPUFit `json:"fit"`
	// IsConfirmed is set if the runs at the capacity fail no row but those of speakers.
	IsConfirmed bool `json:"confirmed"`
	// FailedMusts names the target and the metric of each row that fails in any of the pools of real runs.
	FailedMusts []string `json:"failed_musts"`
	// DisturbedCount is the number of Runs that the host or the load generator disturbed in every repetition.
	DisturbedCount int       `json:"disturbed_runs"`
	Runs           []*Report `json:"runs"`
	// Small pools the small runs, Loaded all others, and Confirmation those at the capacity.
	Small        *Report `json:"small"`
	Loaded       *Report `json:"loaded"`
	Confirmation *Report `json:"confirmation"`
	// Simulated may be set by the caller. It shows which rows of speakers fail on servers that take no time.
	Simulated *Report `json:"simulated,omitempty"`
}

// IsHeadline reports whether the capacity is the headline number.
func (c *Capacity) IsHeadline() bool { return c.IsConfirmed && len(c.FailedMusts) == 0 }

// listFailures returns the failed rows of a pool. Two or three runs may lack a rare pair of links, so only Loaded needs every row.
func (c *Capacity) listFailures(pool *Report) []check.Check {
	return slices.DeleteFunc(slices.Clone(pool.Checks), func(row check.Check) bool {
		return !row.HasFailed() || pool != c.Loaded && row.Note == check.NoSamplesNote
	})
}

func (c *Capacity) findFailures() {
	c.IsConfirmed = !slices.ContainsFunc(c.listFailures(c.Confirmation), func(row check.Check) bool { return !row.IsSpeakerRow })
	for _, row := range slices.Concat(c.listFailures(c.Loaded), c.listFailures(c.Confirmation), c.listFailures(c.Small)) {
		if name := row.Target + " " + row.Metric; !slices.Contains(c.FailedMusts, name) {
			c.FailedMusts = append(c.FailedMusts, name)
		}
	}
	for _, run := range c.Runs {
		if isDisturbed(run) {
			c.DisturbedCount++
		}
	}
}

// PrintTable writes the pool at the capacity, the rows that fail in any pool, and last the line of FormatResult.
func (c *Capacity) PrintTable(w io.Writer, showsDetails bool) error {
	if err := c.Confirmation.PrintTable(w, showsDetails); err != nil {
		return err
	}
	var failures []check.Check
	for _, row := range slices.Concat(c.listFailures(c.Loaded), c.listFailures(c.Confirmation), c.listFailures(c.Small)) {
		if !slices.ContainsFunc(failures, func(other check.Check) bool { return isSameRow(&row, &other) }) {
			failures = append(failures, row)
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if len(failures) > 0 {
		fmt.Fprintln(table, "\nThe failed rows in each pool. * misses the limit. A row that also misses it in the small runs or in the")
		fmt.Fprintln(table, "simulator does not fail because of the load.")
		fmt.Fprintln(table, "OF\tTARGET\tMETRIC\tSCOPE\tLIMIT\tAT THE CAPACITY\tALL LOADED RUNS\tSMALL RUNS\tSIMULATED")
	}
	for _, row := range failures {
		subject := "audience"
		if row.IsSpeakerRow {
			subject = "speakers"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s %s",
			subject, row.Target, row.Metric, row.Scope, row.Comparison, formatValue(row.Limit, row.Unit))
		for _, pool := range []*Report{c.Confirmation, c.Loaded, c.Small, c.Simulated} {
			fmt.Fprint(table, "\t", formatCell(pool.findRow(&row)))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintf(table, "\n%s\n%s\n", c.Fit.describe(), c.FormatResult())
	return table.Flush()
}

// findRow returns the row of r that corresponds to row, or one without samples. r may be nil.
func (r *Report) findRow(row *check.Check) check.Check {
	if r != nil {
		for _, other := range slices.Concat(r.Checks, r.Reported) {
			if isSameRow(row, &other) {
				return other
			}
		}
	}
	return check.Check{}
}

// FormatResult returns one line with every failed Must, which ends with the audience per server core.
func (c *Capacity) FormatResult() string {
	name, failures := "capacity", "failed Musts: "+strings.Join(c.FailedMusts, ", ")
	if c.IsHeadline() {
		name, failures = "headline", "no failed Must"
	} else if !c.IsConfirmed {
		name = "unconfirmed capacity"
	}
	if c.DisturbedCount > 0 {
		failures += fmt.Sprintf("; %d runs were disturbed", c.DisturbedCount)
	}
	return fmt.Sprintf("%s of %d viewers on %d server cores, %.0f MB per viewer-hour, receivers %s; %s: %d viewers per server core",
		name, c.Fit.ViewerCount, c.Fit.CPUCount, c.Confirmation.EgressBytesPerViewerHour/1e6, c.Runs[0].Processes.Receivers, failures,
		c.Fit.ViewerCount/c.Fit.CPUCount)
}
