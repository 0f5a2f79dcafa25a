package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// Plan is the expansion of a scenario and its seed. It is immutable, and every process that expands
// the same scenario gets the same plan.
type Plan struct {
	Scenario *Scenario
	// RoundTrips is the round-trip time between two regions, by their indexes in Cluster.Regions.
	RoundTrips [][]time.Duration
	// Nodes is ordered by ID, from 1.
	Nodes []Node
	// Faults holds the scenario's faults, then the random ones.
	Faults  []Fault
	Classes []ClassPlan
	// Clients holds each class's teacher, followed by its students, then by their further sessions.
	Clients []Client
}

// ClassPlan is the expansion of one class.
type ClassPlan struct {
	*Class
	// Seed seeds the class's media, strokes and turns of speech.
	Seed uint64
	// Teacher is the teacher's index in Plan.Clients.
	Teacher int
	// SessionCount is the number of the class's elements of Plan.Clients.
	SessionCount int
	// Invitations is ordered by time.
	Invitations []Invitation
	// PageTurns holds the time at which each page after the first is shown.
	PageTurns []time.Duration
}

// Client is one session of a person.
type Client struct {
	// Index, ClassIndex and RegionIndex refer to Plan.Clients, Plan.Classes and Cluster.Regions.
	Index, ClassIndex, RegionIndex int
	Role                           link.Role
	User                           class.UserID
	// Person is the Index of the person's first session, and Session counts the earlier ones.
	Person, Session int
	// Seed seeds the client's media and behaviour.
	Seed uint64
	// LinkName is that of LinkClass, unless LinkEdit makes the link one of the scenario's own classes.
	LinkClass netem.Class
	LinkName  string
	LinkEdit  *LinkEdit
	// LinkPeriods apply in order, and may overlap.
	LinkPeriods []LinkPeriod
	// LinkSeed seeds the parameters and the loss trace of the client's link.
	LinkSeed uint64
	// LayerCount is the number of spatial layers that the screen can use.
	LayerCount    int
	ClockOffset   time.Duration
	ClockDriftPPM float64
	// LeaveAt is Class.End or Scenario.Duration for a client that stays to the end.
	JoinAt, LeaveAt time.Duration
	Departure       Departure
	// Steps is ordered by time.
	Steps []ClientStep
	// IsVolunteer is set for a student who raises a hand for one of the planned invitations.
	IsVolunteer bool
	// Hands is ordered by time.
	Hands []HandChange
}

// HandChange raises or lowers a student's hand.
type HandChange struct {
	At     time.Duration
	Raised bool
}

// Random streams. Each part of a plan has its own, so that a change to one part leaves the others.
const (
	streamRegions = iota
	streamFaults
	streamFirstClass
	streamFaultSchedule = 1 << 31
)

// GetViewerCount returns the number of students in all classes.
func (s *Scenario) GetViewerCount() int {
	count := 0
	for index := range s.Classes {
		count += s.Classes[index].ViewerCount
	}
	return count
}

// WithViewerCount returns a copy of s whose classes keep their proportions and hold about total viewers.
// A total of 0 keeps the sizes.
func (s *Scenario) WithViewerCount(total int) *Scenario {
	if total == 0 {
		return s
	}
	scaled := *s
	scaled.Classes = slices.Clone(s.Classes)
	factor := float64(total) / float64(s.GetViewerCount())
	for index := range scaled.Classes {
		c := &scaled.Classes[index]
		c.ViewerCount = max(1, int(math.Round(float64(c.ViewerCount)*factor)))
	}
	return &scaled
}

// Expand draws the plan of a validated scenario from its seed.
func Expand(s *Scenario) *Plan {
	plan := &Plan{Scenario: s, RoundTrips: drawRoundTrips(s), Nodes: layOutNodes(&s.Cluster)}
	plan.Faults = drawFaults(s, rand.New(rand.NewPCG(s.Seed, streamFaultSchedule)))
	markAddedNodes(plan.Nodes, plan.Faults)
	for index := range s.Classes {
		plan.addClass(&s.Classes[index], rand.New(rand.NewPCG(s.Seed, streamFirstClass+uint64(index))))
	}
	return plan
}

// HasNode reports whether Nodes has the node id. It lacks those of the fleet steps.
func (p *Plan) HasNode(id link.NodeID) bool { return id > 0 && int(id) <= len(p.Nodes) }

// FindClient returns the client with the given user ID, or nil.
func (p *Plan) FindClient(user class.UserID) *Client {
	_, suffix, _ := strings.Cut(string(user), "-")
	if index, err := strconv.Atoi(suffix); err == nil && index >= 0 && index < len(p.Clients) && p.Clients[index].User == user {
		return &p.Clients[index]
	}
	return nil
}

// FindClassIndex returns the index in Classes of the class with the given name, or -1.
func (p *Plan) FindClassIndex(name string) int {
	return slices.IndexFunc(p.Classes, func(c ClassPlan) bool { return c.Name == name })
}

// GetRoundTrip returns the round-trip time between two regions.
func (p *Plan) GetRoundTrip(from, to string) time.Duration {
	regions := p.Scenario.Cluster.Regions
	return p.RoundTrips[slices.Index(regions, from)][slices.Index(regions, to)]
}

// NewFaultRandom returns the generator that chooses among the nodes that match a target.
func (p *Plan) NewFaultRandom() *rand.Rand {
	return rand.New(rand.NewPCG(p.Scenario.Seed, streamFaults))
}

// layOutNodes spreads the nodes of each role over the regions in turn.
func layOutNodes(c *Cluster) []Node {
	var nodes []Node
	addNodes := func(role NodeRole, count int) {
		for index := range count {
			nodes = append(nodes, Node{ID: link.NodeID(len(nodes) + 1), Role: role, Region: c.Regions[index%len(c.Regions)]})
		}
	}
	addNodes(RoleGateway, c.GatewaysPerRegion*len(c.Regions))
	addNodes(RoleFloor, c.FloorCount)
	addNodes(RoleCore, c.CoreCount)
	for rank, count := 0, -1; count < len(nodes); rank++ {
		count = len(nodes)
		for _, region := range c.Regions {
			if rank < cmp.Or(c.Relays[region], c.RelaysPerRegion) {
				nodes = append(nodes, Node{ID: link.NodeID(len(nodes) + 1), Role: RoleRelay, Region: region})
			}
		}
	}
	addNodes(RoleRecorder, c.RecorderCount)
	nodeCounts, roleCounts := map[string]int{}, map[NodeRole]int{}
	for index := range nodes {
		node := &nodes[index]
		roleCounts[node.Role]++
		node.Name = fmt.Sprintf("%s-%d", node.Role, roleCounts[node.Role])
		node.Machine = fmt.Sprintf("%s-%d", node.Region, 1+nodeCounts[node.Region]%cmp.Or(c.MachinesPerRegion, len(nodes)))
		nodeCounts[node.Region]++
	}
	return nodes
}

func drawRoundTrips(s *Scenario) [][]time.Duration {
	random := rand.New(rand.NewPCG(s.Seed, streamRegions))
	regions := s.Cluster.Regions
	roundTrips := make([][]time.Duration, len(regions))
	for from := range regions {
		roundTrips[from] = make([]time.Duration, len(regions))
		for to := range from {
			roundTrips[from][to] = s.Cluster.RoundTrip.Draw(random)
			roundTrips[to][from] = roundTrips[from][to]
		}
	}
	for _, pair := range s.Cluster.RoundTrips {
		from, to := slices.Index(regions, pair.Between[0]), slices.Index(regions, pair.Between[1])
		roundTrips[from][to], roundTrips[to][from] = pair.Time, pair.Time
	}
	return roundTrips
}

func (p *Plan) addClass(c *Class, random *rand.Rand) {
	s := p.Scenario
	classPlan := ClassPlan{Class: c, Seed: random.Uint64(), Teacher: len(p.Clients)}
	end := cmp.Or(c.End, s.Duration)
	classPlan.Invitations = drawInvitations(&c.Stage, end, random)
	for at := c.Start + c.SlideInterval; c.SlideInterval > 0 && at < end; at += c.SlideInterval {
		classPlan.PageTurns = append(classPlan.PageTurns, at)
	}

	teacher := p.addClient(link.RoleTeacher, random)
	teacher.RegionIndex, teacher.JoinAt = slices.Index(s.Cluster.Regions, c.Region), c.Start
	for range c.ViewerCount {
		p.addClient(link.RoleStudent, random)
	}
	students := p.Clients[classPlan.Teacher+1:]
	assignLinkClasses(students, s, random)
	assignJoins(students, c.Joins, random)
	for index := range students {
		students[index].RegionIndex = index % len(s.Cluster.Regions)
		if len(c.ViewerRegions) > 0 {
			students[index].RegionIndex = slices.Index(s.Cluster.Regions, c.ViewerRegions[index%len(c.ViewerRegions)])
		}
	}
	for _, index := range drawSample(len(students), c.SmallScreenShare, random) {
		students[index].LayerCount = wire.LayerCount - 1
	}
	if c.DataSaverShare > 0 {
		for _, index := range drawSample(len(students), c.DataSaverShare, random) {
			students[index].LayerCount = 0
		}
	}
	for _, wave := range c.Leaves {
		for _, index := range drawSample(len(students), wave.Share, random) {
			if at := drawWaveTime(wave.At, wave.Over, random); at > students[index].JoinAt {
				students[index].LeaveAt = min(students[index].LeaveAt, at)
			}
		}
	}
	assignVolunteers(students, classPlan.Invitations, p.Scenario.Seed, random)
	assignStorms(students, c.Storms, random)
	for index := range students {
		slices.SortStableFunc(students[index].Hands, func(a, b HandChange) int { return cmp.Compare(a.At, b.At) })
	}
	assignLinkVariation(students, p.Scenario)
	assignLinkChanges(p.Clients[classPlan.Teacher:], c.LinkChanges, random)
	p.applyInterruptions(classPlan.Teacher, c.Interruptions, random)
	classPlan.SessionCount = len(p.Clients) - classPlan.Teacher
	p.Classes = append(p.Classes, classPlan)
}

func (p *Plan) addClient(role link.Role, random *rand.Rand) *Client {
	clocks, prefix := p.Scenario.Clocks, "student"
	if role == link.RoleTeacher {
		prefix = "teacher"
	}
	p.Clients = append(p.Clients, Client{
		Index: len(p.Clients), ClassIndex: len(p.Classes), Role: role, Person: len(p.Clients), LinkName: netem.Clean.String(),
		User: class.UserID(fmt.Sprintf("%s-%d", prefix, len(p.Clients))),
		Seed: random.Uint64(), LinkClass: netem.Clean, LinkSeed: random.Uint64(), LayerCount: wire.LayerCount,
		ClockOffset:   DurationRange{-clocks.MaxOffset, clocks.MaxOffset}.Draw(random),
		ClockDriftPPM: (2*random.Float64() - 1) * clocks.MaxDriftPPM,
		LeaveAt:       cmp.Or(p.Scenario.Classes[len(p.Classes)].End, p.Scenario.Duration),
	})
	return &p.Clients[len(p.Clients)-1]
}

func assignJoins(students []Client, waves []Wave, random *rand.Rand) {
	shares := make([]float64, len(waves))
	for index, wave := range waves {
		shares[index] = wave.Share
	}
	for index, group := range drawGroups(len(students), shares, random) {
		students[index].JoinAt = drawWaveTime(waves[group].At, waves[group].Over, random)
	}
}

func assignStorms(students []Client, storms []Storm, random *rand.Rand) {
	for _, storm := range storms {
		for _, index := range drawSample(len(students), storm.Share, random) {
			student, at := &students[index], drawWaveTime(storm.At, storm.Over, random)
			if at < student.JoinAt {
				continue
			}
			student.Hands = append(student.Hands, HandChange{At: at, Raised: true})
			lowerAt := at + storm.Hold
			for range storm.TapCount - 1 {
				at += storm.TapInterval.Draw(random)
				student.Hands = append(student.Hands, HandChange{At: at, Raised: true})
			}
			if storm.WithdrawShare > 0 && random.Float64() < storm.WithdrawShare {
				student.Hands = append(student.Hands, HandChange{At: at + storm.WithdrawAfter.Draw(random)})
			} else if storm.Hold > 0 {
				student.Hands = append(student.Hands, HandChange{At: max(lowerAt, at)})
			}
		}
	}
}

// drawGroups assigns count elements to groups in random order. The groups' sizes follow the relative
// shares to within one element, so that a small class still has every link class.
func drawGroups(count int, shares []float64, random *rand.Rand) []int {
	total := 0.0
	for _, share := range shares {
		total += share
	}
	groups, cumulative := make([]int, 0, count), 0.0
	for group, share := range shares {
		cumulative += share
		for len(groups) < int(math.Round(cumulative/total*float64(count))) {
			groups = append(groups, group)
		}
	}
	random.Shuffle(count, func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	return groups
}

// drawSample returns the given share of the indexes below count.
func drawSample(count int, share float64, random *rand.Rand) []int {
	return random.Perm(count)[:int(math.Round(share*float64(count)))]
}

func drawWaveTime(at, over time.Duration, random *rand.Rand) time.Duration {
	return DurationRange{at, at + over}.Draw(random)
}
