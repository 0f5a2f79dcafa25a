package load

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/scrape"
)

// This file evaluates T22, which limits what the storms of hands and quiz answers do to floor control. It covers the run until the first
// fault, because a fault can cause elections and break connections.

const (
	stormTarget = "T22"
	// stormAftermath extends a storm by the time in which its last requests must be answered.
	stormAftermath = 500 * time.Millisecond
	// stormSampleLead is the time before the first fault at which the nodes' counters are read.
	stormSampleLead = time.Second
)

// StormReport holds the measurements of T22.
type StormReport struct {
	// AnswerDelays covers the students' requests at all relays.
	AnswerDelays       floorclient.AnswerDelays `json:"answer_delay_counts"`
	ElectionCount      int                      `json:"elections"`
	DisconnectionCount int                      `json:"lost_control_connections"`
	// HandoverCount leaders gave their group to another replica, as T29 expects of one on a slow machine.
	HandoverCount int `json:"handovers"`
	// UnreadNodeCount nodes did not report their counters.
	UnreadNodeCount int `json:"unread_nodes"`
	// OwnStrokes are those of the classes with a storm, and OtherStrokes those of the rest. Only the first machine has them.
	OwnStrokes   StrokeDelays `json:"own_strokes"`
	OtherStrokes StrokeDelays `json:"other_strokes"`
}

// StrokeDelays holds the p99 of the acknowledgements of the strokes that were drawn during storms, and of the others.
type StrokeDelays struct {
	InStorms    time.Duration `json:"in_storms_nanoseconds"`
	Otherwise   time.Duration `json:"otherwise_nanoseconds"`
	SampleCount int           `json:"samples_in_storms"`
}

func (s *StormReport) add(other *StormReport) {
	for index, count := range other.AnswerDelays {
		s.AnswerDelays[index] += count
	}
	s.ElectionCount += other.ElectionCount
	s.HandoverCount += other.HandoverCount
	s.DisconnectionCount += other.DisconnectionCount
	s.UnreadNodeCount += other.UnreadNodeCount
}

// getStormsEnd returns the scenario time until which T22 is evaluated.
func getStormsEnd(s *scenario.Scenario) time.Duration {
	end := s.Duration
	for index := range s.Faults {
		end = min(end, s.Faults[index].At)
	}
	return end - stormSampleLead
}

// measureStorms fills the counters of report from this machine's nodes.
func (c *coordinator) measureStorms(ctx context.Context, start time.Time, report *StormReport) {
	if c.owned == nil || !c.plan.Scenario.Checks.Storms || !sleepUntil(ctx, start) {
		return
	}
	firstSamples := c.owned.sampleControl(ctx)
	if !sleepUntil(ctx, start.Add(getStormsEnd(c.plan.Scenario))) {
		return
	}
	lastSamples := c.owned.sampleControl(ctx)
	for _, node := range c.owned.GetOwnNodes() {
		report.addNode(firstSamples[node.ID-1].metrics, lastSamples[node.ID-1].metrics)
	}
}

func (s *StormReport) addNode(first, last map[string]float64) {
	if first == nil || last == nil {
		s.UnreadNodeCount++
		return
	}
	getIncrease := func(name string) int { return int(last[name] - first[name]) }
	s.ElectionCount += getIncrease("classroom_floor_won_elections_total")
	s.HandoverCount += getIncrease("classroom_floor_received_handovers_total")
	s.DisconnectionCount += getIncrease("classroom_mesh_disconnections_total")
	previousCount := 0
	for index := range s.AnswerDelays {
		count := getIncrease(scrape.FormatBucketName("classroom_relay_answer_delay_seconds", getAnswerDelayBound(index)))
		s.AnswerDelays[index] += uint64(count - previousCount)
		previousCount = count
	}
}

// getAnswerDelayBound returns the upper bound of a bucket in seconds.
func getAnswerDelayBound(index int) float64 {
	if index == len(floorclient.AnswerDelayBounds) {
		return math.Inf(1)
	}
	return floorclient.AnswerDelayBounds[index].Seconds()
}

// listStorms returns the start and the end of each storm of class. The joins of a class with hands or answers count as one.
func listStorms(class *scenario.Class) (storms [][2]time.Duration) {
	for _, storm := range class.Storms {
		storms = append(storms, [2]time.Duration{storm.At, storm.GetEnd() + stormAftermath})
	}
	for _, quiz := range class.Quizzes {
		storms = append(storms, [2]time.Duration{quiz.Answers.At, quiz.Answers.At + quiz.Answers.Over + stormAftermath})
	}
	if len(storms) == 0 {
		return nil
	}
	for _, wave := range class.Joins {
		storms = append(storms, [2]time.Duration{wave.At, wave.At + wave.Over + stormAftermath})
	}
	return storms
}

// addStrokes compares the strokes during the storms of any class with the others. getDelays takes an index in s.Classes.
func (s *StormReport) addStrokes(plan *scenario.Scenario, getDelays func(classIndex int) []check.StrokeDelay) {
	var storms [][2]time.Duration
	for index := range plan.Classes {
		storms = append(storms, listStorms(&plan.Classes[index])...)
	}
	type group struct{ hasStorm, isDuringStorm bool }
	delays := map[group][]time.Duration{}
	for index := range plan.Classes {
		hasStorm := len(listStorms(&plan.Classes[index])) > 0
		for _, stroke := range getDelays(index) {
			if at := stroke.Submitted; at < getStormsEnd(plan) {
				containsStroke := func(storm [2]time.Duration) bool { return storm[0] <= at && at < storm[1] }
				key := group{hasStorm, slices.ContainsFunc(storms, containsStroke)}
				delays[key] = append(delays[key], stroke.Delay)
			}
		}
	}
	summarize := func(hasStorm bool) StrokeDelays {
		inStorms := delays[group{hasStorm, true}]
		return StrokeDelays{computeP99(inStorms), computeP99(delays[group{hasStorm, false}]), len(inStorms)}
	}
	s.OwnStrokes, s.OtherStrokes = summarize(true), summarize(false)
}

func computeP99(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(delays))[int(math.Ceil(0.99*float64(len(delays))))-1]
}

// getAnswerQuantile returns the upper bound in milliseconds of the bucket that holds the quantile, and the number of requests.
func (s *StormReport) getAnswerQuantile(quantile float64) (milliseconds float64, total uint64) {
	for _, count := range s.AnswerDelays {
		total += count
	}
	var sum uint64
	for index, bound := range floorclient.AnswerDelayBounds {
		if sum += s.AnswerDelays[index]; total > 0 && float64(sum) >= quantile*float64(total) {
			return float64(bound.Milliseconds()), total
		}
	}
	return check.MaxMilliseconds + 1, total
}

func (s *StormReport) getChecks() []check.Check {
	p99, requestCount := s.getAnswerQuantile(0.99)
	median, _ := s.getAnswerQuantile(0.5)
	answers := newUpperBoundCheck(stormTarget, "relay_answer_p99", "ms", p99, 500)
	answers.SampleCount, answers.Note = requestCount, fmt.Sprintf("a bucket's upper bound; the median's is %g ms", median)
	handovers := newUpperBoundCheck(stormTarget, "handovers", "", float64(s.HandoverCount), 0)
	handovers.Enforced = false
	checks := []check.Check{
		answers, handovers,
		newUpperBoundCheck(stormTarget, "elections", "", float64(s.ElectionCount), 0),
		newUpperBoundCheck(stormTarget, "lost_control_connections", "", float64(s.DisconnectionCount), 0),
		newUpperBoundCheck(stormTarget, "unread_nodes", "", float64(s.UnreadNodeCount), 0),
	}
	// A group of classes that draws at other times, but has no acknowledged stroke in any storm, fails.
	addGrowth := func(metric string, delays StrokeDelays, limit float64) {
		if delays.Otherwise > 0 {
			if delays.SampleCount == 0 {
				delays.InStorms = (check.MaxMilliseconds + 1) * time.Millisecond
			}
			growth := newUpperBoundCheck(stormTarget, metric, "ms", float64((delays.InStorms - delays.Otherwise).Milliseconds()), limit)
			growth.SampleCount, growth.Note = uint64(delays.SampleCount), fmt.Sprintf("from %d ms", delays.Otherwise.Milliseconds())
			checks = append(checks, growth)
		}
	}
	addGrowth("own_strokes_p99_growth", s.OwnStrokes, 100)
	addGrowth("other_strokes_p99_growth", s.OtherStrokes, 50)
	return checks
}
