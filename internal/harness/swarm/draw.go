package swarm

import (
	"math"
	"math/rand/v2"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
)

const (
	// randomStream differs from the streams of the scenario and sim packages.
	randomStream = 1 << 33
	// limitProbability is that of each feature that a seed has to be pushed to its limit.
	limitProbability = 0.2
	// recordingProbability is that of a seed to have recorders.
	recordingProbability = 0.25
	// linkVariationProbability is that of a seed to vary its reference links.
	linkVariationProbability = 0.4
	// firstChangeTime lets some faults meet a class that is still starting.
	firstChangeTime = time.Second
	// faultsPerIntensity about doubles the mean number of faults.
	faultsPerIntensity = 7
)

// generator draws one case. Each seed leaves out about half of the features, because features suppress each
// other's faults: a class that loses its cores every second never fills its hand queue.
type generator struct {
	*rand.Rand
	intensity int
	regions   []string
	nodes     []scenario.Node
	// Faults and other changes start before chaosEnd, and last up to maxOutage.
	chaosEnd, maxOutage time.Duration
	// focusTimes attract half of the changes, so that they overlap within milliseconds.
	focusTimes []time.Duration
}

// DrawCase returns the case of seed. Each step of intensity above 1 adds faultsPerIntensity faults, and another chance
// of each kind of change to a class.
func DrawCase(seed uint64, intensity int) Case {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, randomStream)), intensity: intensity}
	g.chaosEnd, g.maxOutage = g.drawDuration(7*time.Second, 16*time.Second), 9*time.Second
	if g.drawBool(0.08) {
		g.maxOutage = 40 * time.Second // It outlasts the replacement of a core and a connection's idle timeout.
	}
	for range g.drawInt(1, 3) {
		g.focusTimes = append(g.focusTimes, g.drawDuration(4*time.Second, g.chaosEnd))
	}
	// The duration is set last, when the end of the last change is known.
	cluster := g.drawCluster()
	c := Case{newObject("seed", seed, "duration", time.Hour, "cluster", cluster)}
	c.root = append(c.root, g.drawLinks()...)
	if g.drawLimit() {
		c.root = addKeys(c.root, "clocks", newObject("max_offset", 10*time.Minute, "max_drift_ppm", 200))
	}
	classes := list{g.drawClass()}
	if g.drawBool(0.15) {
		classes = append(classes, g.drawClass())
	}
	c.root = addKeys(c.root, "classes", classes)
	s := c.mustParseScenario()
	g.nodes = scenario.Expand(s).Nodes
	c.root = addKeys(c.root, "faults", g.drawFaults(cluster))
	if g.drawBool(recordingProbability) {
		g.addRecorders(c.root)
	}
	if g.drawBool(memberChurnProbability) {
		addMemberChurn(c.root)
	}
	if g.drawBool(linkVariationProbability) {
		c.root = addKeys(c.root, "link_variation", newObject("interval", "1s..8s", "end", g.chaosEnd))
	}
	if g.drawBool(slowdownProbability) {
		g.addSlowdowns(c.root)
	}
	duration := g.chaosEnd.Truncate(time.Second) + settleDuration
	// The clients' links depend on the duration, and the time for the board on the links.
	for s = c.mustParseScenario(); s.Duration != duration; {
		s.Duration = duration
		duration = max(duration, (findMinDuration(scenario.Expand(s)) + time.Second).Truncate(time.Second))
	}
	c.root[1].Value = duration
	for index := range classes {
		classes[index] = addKeys(classes[index].(object), "hand_audits", list{duration - 3*time.Second})
	}
	return c
}

func (c Case) mustParseScenario() *scenario.Scenario {
	s, err := c.parseScenario()
	if err != nil {
		panic("swarm: the generator drew an invalid scenario: " + err.Error() + "\n" + c.FormatFile())
	}
	return s
}

func (g *generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawFeature reports whether the seed has a feature, and drawLimit whether it pushes one to its limit.
func (g *generator) drawFeature() bool { return g.drawBool(0.5) }
func (g *generator) drawLimit() bool   { return g.drawBool(limitProbability) }

// drawChange is drawBool with one attempt for each step of intensity.
func (g *generator) drawChange(probability float64) bool {
	return g.drawBool(1 - math.Pow(1-probability, float64(g.intensity)))
}

func (g *generator) drawInt(minimum, maximum int) int { return minimum + g.IntN(maximum-minimum+1) }

// drawShare returns a multiple of 0.01.
func (g *generator) drawShare(minimum, maximum float64) float64 {
	return math.Round(100*(minimum+g.Float64()*(maximum-minimum))) / 100
}

// drawDuration is log-uniform, so that short and long values are equally likely.
func (g *generator) drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), g.Float64())).Round(time.Millisecond)
}

// drawBitrate is log-uniform, in whole kbit/s.
func (g *generator) drawBitrate(minimum, maximum int) int {
	return int(float64(minimum)*math.Pow(float64(maximum)/float64(minimum), g.Float64())) / 1000 * 1000
}

// drawTime returns the start of a change.
func (g *generator) drawTime() time.Duration {
	if g.drawBool(0.5) {
		return max(firstChangeTime, drawElement(g, g.focusTimes...)-g.drawDuration(time.Millisecond, 2*time.Second))
	}
	return scenario.DurationRange{Min: firstChangeTime, Max: g.chaosEnd}.Draw(g.Rand).Round(time.Millisecond)
}

// drawOutage returns the duration of a change. Half are long enough for T19 to apply meanwhile.
func (g *generator) drawOutage() time.Duration {
	if g.drawBool(0.5) {
		return g.drawDuration(g.maxOutage/2, g.maxOutage)
	}
	return g.drawDuration(50*time.Millisecond, 5*time.Second)
}

func drawElement[T any](g *generator, elements ...T) T { return elements[g.IntN(len(elements))] }

// drawSubset keeps each element with probability one half, and at least one.
func drawSubset[T any](g *generator, elements ...T) (subset []T) {
	for _, element := range elements {
		if g.drawFeature() {
			subset = append(subset, element)
		}
	}
	if len(subset) == 0 {
		return []T{drawElement(g, elements...)}
	}
	return subset
}

// drawList returns from 1 to maxCount results of draw.
func (g *generator) drawList(maxCount int, draw func() object) (elements list) {
	for range g.drawInt(1, maxCount) {
		elements = append(elements, draw())
	}
	return elements
}

func convertToList[T any](elements []T) (converted list) {
	for _, element := range elements {
		converted = append(converted, element)
	}
	return converted
}

func (g *generator) drawCluster() object {
	g.regions = []string{"west", "east", "north", "south", "centre", "coast"}[:drawElement(g, 1, 2, 2, 3, 3, 3, 3, 3, 4, 6)]
	cluster := newObject(
		"regions", convertToList(g.regions), "floors", drawElement(g, 1, 3, 3, 3, 5, 5), "cores", drawElement(g, 1, 2, 3, 3, 3, 3, 4, 6),
		"shards", drawElement(g, 1, 1, 2), "relays_per_region", g.drawInt(1, min(5, 12/len(g.regions))),
	)
	if g.drawLimit() {
		cluster = addKeys(cluster, "round_trip", drawElement(g, "1ms..5ms", "1ms..100ms", "70ms..100ms"))
	}
	if g.drawLimit() {
		cluster = addKeys(cluster, "relays", newObject(drawElement(g, g.regions...), g.drawInt(1, 6)))
	}
	if g.drawLimit() {
		cluster = addKeys(cluster, "machines_per_region", g.drawInt(1, 3))
	}
	if g.drawLimit() {
		cluster = addKeys(cluster, "workers_per_relay", g.drawInt(2, 3))
	}
	if g.drawLimit() {
		cluster = addKeys(cluster, "gateways_per_region", 2)
	}
	return cluster
}
