package load

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"html/template"
	"math"
	"os"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/harness/check"
)

//go:embed report.html.tmpl
var htmlSource string

var htmlTemplate = template.Must(
	template.New("report").Funcs(template.FuncMap{"formatValue": formatValue, "join": strings.Join}).Parse(htmlSource),
)

// A plot's area, in the coordinates of its SVG element.
const (
	plotWidth  = 900.0
	plotHeight = 200.0
)

// lineColors are distinguishable with any common deficiency of color vision.
var lineColors = []string{"#0072b2", "#009e73", "#e69f00", "#d55e00", "#cc79a7", "#56b4e9", "#000000", "#8c6d31"}

type plot struct {
	Title          string
	Lines          []plotLine
	XTicks, YTicks []plotLabel
	Faults         []plotLabel
	// Limit is the y of the target's Must, or 0.
	Limit float64
}

type plotLine struct{ Name, Color, Points string }

type plotLabel struct {
	Position float64
	Text     string
}

// axis maps a value to the share of a plot's height.
type axis struct {
	ticks    []float64
	unit     string
	getShare func(value float64) float64
	limit    float64
}

var (
	delayAxis = axis{
		ticks:    []float64{0, 250, 500, 750, 1000},
		unit:     "ms",
		limit:    1000,
		getShare: func(ms float64) float64 { return ms / 1050 },
	}
	// onTimeAxis gives each nine the same height, up to four and a half.
	onTimeAxis = axis{ticks: []float64{0, 90, 99, 99.9, 99.99, 100}, unit: "%", limit: 99.9, getShare: func(percent float64) float64 {
		return min(-math.Log10(1-percent/100), 4.5) / 4.6
	}}
)

func (a *axis) getY(value float64) float64 { return plotHeight * (1 - a.getShare(value)) }

func (r *Report) getX(seconds float64) float64 { return plotWidth * seconds / r.Seconds }

// listFaults returns the faults and the machines' longest stalls in order of time. A mark replaces the planned times of external faults.
func (r *Report) listFaults() (faults []Mark) {
	if p := r.Processes; p != nil {
		stalls := p.listStallMarks()
		faults = slices.Concat(p.Marks, stalls[:min(len(stalls), maxListedCount)])
		for _, record := range p.Faults {
			if record.Skipped == "" && (!p.ExternalFaults || len(p.Marks) == 0) {
				faults = append(faults, Mark{record.Name, record.Seconds})
			}
		}
	}
	slices.SortStableFunc(faults, func(a, b Mark) int { return cmp.Compare(a.Seconds, b.Seconds) })
	return faults
}

func (r *Report) makePlot(title string, series []check.Series, y axis, getValue func(check.SeriesPoint) float64) plot {
	p := plot{Title: title, Limit: y.getY(y.limit)}
	for index, s := range series {
		var points []string
		for _, point := range s.Points {
			points = append(points, fmt.Sprintf("%.1f,%.1f", r.getX(float64(point.Second)+0.5), y.getY(getValue(point))))
		}
		p.Lines = append(p.Lines, plotLine{s.Link + s.Window, lineColors[index%len(lineColors)], strings.Join(points, " ")})
	}
	for _, tick := range y.ticks {
		p.YTicks = append(p.YTicks, plotLabel{y.getY(tick), formatValue(tick, y.unit)})
	}
	step := 5 * math.Ceil(r.Seconds/60)
	for second := 0.0; second <= r.Seconds; second += step {
		p.XTicks = append(p.XTicks, plotLabel{r.getX(second), formatValue(second, "s")})
	}
	for index, mark := range r.listFaults() {
		p.Faults = append(p.Faults, plotLabel{r.getX(mark.Seconds), fmt.Sprint(index + 1)})
	}
	return p
}

func (r *Report) makePlots() []plot {
	var byLink, byFault []check.Series
	for _, series := range r.Series {
		if series.Window == "" {
			byLink = append(byLink, series)
		} else {
			byFault = append(byFault, series)
		}
	}
	getOnTime := func(p check.SeriesPoint) float64 { return p.OnTimePercent }
	getP99 := func(p check.SeriesPoint) float64 { return float64(p.DelayP99Ms) }
	plots := []plot{
		r.makePlot("Teacher audio on time, by link class", byLink, onTimeAxis, getOnTime),
		r.makePlot("Delay from capture to play, p99", byLink, delayAxis, getP99),
		r.makePlot("Delay from capture to play, median", byLink, delayAxis,
			func(p check.SeriesPoint) float64 { return float64(p.DelayP50Ms) }),
	}
	if len(byFault) > 0 {
		plots = append(plots,
			r.makePlot("Teacher audio on time, for those whose node a fault hit", byFault, onTimeAxis, getOnTime),
			r.makePlot("Their delay, p99", byFault, delayAxis, getP99))
	}
	return plots
}

// WriteHTML writes a page that needs no other file.
func (r *Report) WriteHTML(path string) error {
	page := struct {
		*Report
		Plots          []plot
		Faults         []Mark
		Failed, Others []check.Check
		Machines       []machineGroup
		MachineNote    string
	}{Report: r, Plots: r.makePlots(), Faults: r.listFaults()}
	for _, c := range r.Checks {
		if c.HasFailed() {
			page.Failed = append(page.Failed, c)
		}
	}
	page.Others = slices.DeleteFunc(slices.Concat(r.Checks, r.Reported), func(c check.Check) bool { return c.Class != "" || c.HasFailed() })
	if p := r.Processes; p != nil && len(p.Machines) > 1 {
		page.Machines, page.MachineNote = p.groupMachines(), p.describeMachines()
	}
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return errors.Join(htmlTemplate.Execute(file, page), file.Close())
}
