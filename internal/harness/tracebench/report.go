package tracebench

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// releaseResults holds what Run returned, with the default options, for the media code of release 35f0f1e9 on the public traces
// that docs/performance.md names. It has only figures, and none of the traces' data.
//
//go:embed release_results.json
var releaseResults []byte

// GetReleaseResults returns the baseline of T28.
func GetReleaseResults() (results []Result, err error) {
	err = json.Unmarshal(releaseResults, &results)
	return results, err
}

// Comparison pools some links. Baseline is nil unless each of them has one.
type Comparison struct {
	Result
	Baseline *Figures
}

// Compare returns a comparison for each of results, followed by their pool. It takes the figures with the same key from baselines.
func Compare(results, baselines []Result) []Comparison {
	var comparisons []Comparison
	pool := Comparison{Result: Result{Name: "pooled"}, Baseline: &Figures{}}
	for _, result := range results {
		comparison := Comparison{Result: result}
		if index := slices.IndexFunc(baselines, func(baseline Result) bool { return baseline.Key == result.Key }); index >= 0 {
			comparison.Baseline = &baselines[index].Product
		}
		if pool.add(&result); comparison.Baseline == nil {
			pool.Baseline = nil
		} else if pool.Baseline != nil {
			pool.Baseline.add(comparison.Baseline)
		}
		comparisons = append(comparisons, comparison)
	}
	return append(comparisons, pool)
}

// getLimit returns T28's limit of a figure, which is half way from the baseline to the oracle.
func (c *Comparison) getLimit(getFigure func(*Figures) float64) float64 {
	return (getFigure(c.Baseline) + getFigure(&c.Oracle)) / 2
}

// MissesTarget reports whether the comparison has a baseline, and a figure beyond T28's limit.
func (c *Comparison) MissesTarget() bool {
	return c.Baseline != nil && (c.Product.GetAudioPercent() < c.getLimit((*Figures).GetAudioPercent) ||
		c.Product.GetFrozenPercent() > c.getLimit((*Figures).GetFrozenPercent))
}

func (c *Comparison) formatFigure(format string, getFigure func(*Figures) float64) string {
	baseline := "-"
	if c.Baseline != nil {
		baseline = fmt.Sprintf(format, getFigure(c.Baseline))
	}
	return fmt.Sprintf(format+" / %s / "+format, getFigure(&c.Product), baseline, getFigure(&c.Oracle))
}

// PrintTable prints what Compare returned. The last line has the pooled figures and the verdict.
func PrintTable(output io.Writer, comparisons []Comparison) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "Each cell gives this version / the baseline / the oracle. The figures are simulated, and nothing is excused.")
	fmt.Fprintln(table, "link\taudio on time, %\tvideo frozen, %\tlongest freeze, s\tshown layer, kbit/s")
	for index := range comparisons {
		c := &comparisons[index]
		fmt.Fprintln(table, strings.Join([]string{
			c.Name, c.formatFigure("%.2f", (*Figures).GetAudioPercent), c.formatFigure("%.1f", (*Figures).GetFrozenPercent),
			c.formatFigure("%.1f", (*Figures).getLongestFreezeSeconds), c.formatFigure("%.0f", (*Figures).getMeanKbps),
		}, "\t"))
	}
	pool := &comparisons[len(comparisons)-1]
	verdict := "not judged, because a link has no baseline; pass --baseline"
	if pool.Baseline != nil {
		verdict = fmt.Sprintf("%s, with limits of %.2f%% and %.2f%%", map[bool]string{false: "met", true: "missed"}[pool.MissesTarget()],
			pool.getLimit((*Figures).GetAudioPercent), pool.getLimit((*Figures).GetFrozenPercent))
	}
	fmt.Fprintf(table, "pooled over %d links: %.2f%% of the audio on time, %.2f%% of the video frozen; T28 %s\n",
		len(comparisons)-1, pool.Product.GetAudioPercent(), pool.Product.GetFrozenPercent(), verdict)
	return table.Flush()
}
