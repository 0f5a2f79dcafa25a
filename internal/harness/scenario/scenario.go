// Package scenario defines the seeded YAML files that describe a test lesson, and expands a file and
// a seed into a plan. Real processes and the simulator run the same plan.
package scenario

import (
	"time"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/harness/check"
)

// Scenario is the content of a scenario file. Every time in it counts from the teachers' join.
type Scenario struct {
	Name        string               `yaml:"name"`
	Seed        uint64               `yaml:"seed"`
	Duration    time.Duration        `yaml:"duration"`
	Cluster     Cluster              `yaml:"cluster"`
	LinkClasses map[string]LinkClass `yaml:"link_classes"`
	// LinkVariation applies to the students of the reference link classes.
	LinkVariation LinkVariation `yaml:"link_variation"`
	// Links gives the relative share of viewers in each link class.
	Links        map[string]float64 `yaml:"links"`
	Bottlenecks  []Bottleneck       `yaml:"bottlenecks,omitempty"`
	Clocks       Clocks             `yaml:"clocks"`
	Classes      []Class            `yaml:"classes"`
	Faults       []Fault            `yaml:"faults"`
	RandomFaults RandomFaults       `yaml:"random_faults"`
	Fleet        []FleetStep        `yaml:"fleet,omitempty"`
	Checks       Checks             `yaml:"checks"`
	Suite        Suite              `yaml:"suite"`
}

// MaxSeedCount bounds the runs of a suite.
const MaxSeedCount = 100_000

// Suite names the runs whose pooled rows are sufficient: SeedCount consecutive seeds from Scenario.Seed.
type Suite struct {
	SeedCount int `yaml:"seeds"`
	// ViewerCount, if positive, scales the classes to that total.
	ViewerCount int `yaml:"viewers"`
}

// Cluster describes the server processes.
type Cluster struct {
	Regions []string `yaml:"regions"`
	// RoundTrip is drawn once for each pair of regions that RoundTrips does not list.
	RoundTrip  DurationRange     `yaml:"round_trip"`
	RoundTrips []RegionRoundTrip `yaml:"round_trips"`
	// FloorCount and CoreCount are totals, which are spread over the regions.
	FloorCount int `yaml:"floors"`
	CoreCount  int `yaml:"cores"`
	// RecorderCount, if positive, has every class recorded by that many recorders, which are spread over the regions.
	RecorderCount int `yaml:"recorders"`
	// ShardCount is the number of Raft groups over which floor control spreads the classes.
	ShardCount int `yaml:"shards"`
	// RelaysPerRegion includes the hubs: placement makes two of a region's relays the hubs of each class.
	RelaysPerRegion   int `yaml:"relays_per_region"`
	GatewaysPerRegion int `yaml:"gateways_per_region"`
	WorkersPerRelay   int `yaml:"workers_per_relay"`
	// Relays replaces RelaysPerRegion in the regions that it names.
	Relays map[string]int `yaml:"relays"`
	// MachinesPerRegion, if positive, makes the nodes of a region take that many machines in turn.
	// Otherwise each node has its own.
	MachinesPerRegion int `yaml:"machines_per_region"`
	// NodeCPUs confines each real process of a role to that many of the servers' CPUs, taken in turn.
	NodeCPUs map[NodeRole]int `yaml:"node_cpus"`
	// CPUCount confines all server processes together to that many CPUs, and the load generator to
	// the others. With 0 they share every CPU.
	CPUCount int `yaml:"cpus"`
	// ChurnsMembers makes simulated gateways enrol, remove and revoke members all the time, and relays move viewers at random.
	// Real processes ignore it.
	ChurnsMembers bool `yaml:"churn_members,omitempty"`
	// RelaySlowdown, if positive, makes a simulated relay's work take that many times as long as a real one's.
	// With 0 it takes no time. Real processes ignore it.
	RelaySlowdown int `yaml:"relay_slowdown"`
	// CPUQuotas limits each node of a role to that many seconds of CPU time in a second, as a container's quota does.
	CPUQuotas map[NodeRole]float64 `yaml:"cpu_quota,omitempty"`
}

// GetCPUQuota returns the CPUs that a node of role has without a fault. Without a quota, that is one CPU for each worker.
func (c *Cluster) GetCPUQuota(role NodeRole) float64 {
	if quota, hasQuota := c.CPUQuotas[role]; hasQuota {
		return quota
	}
	if role == RoleRelay {
		return float64(c.WorkersPerRelay)
	}
	return 1
}

// RegionRoundTrip sets the round-trip time between two regions.
type RegionRoundTrip struct {
	Between []string      `yaml:"between"`
	Time    time.Duration `yaml:"time"`
}

// Clocks bounds the error of each client's clock, in either direction.
type Clocks struct {
	MaxOffset   time.Duration `yaml:"max_offset"`
	MaxDriftPPM float64       `yaml:"max_drift_ppm"`
}

// Class describes one class and the behaviour of its people.
type Class struct {
	Name        string `yaml:"name"`
	ViewerCount int    `yaml:"viewers"`
	// Region is the teacher's region. By default classes take the regions in turn.
	Region string `yaml:"region"`
	// ViewerRegions lists the regions that the viewers take in turn, by default all.
	ViewerRegions []string `yaml:"viewer_regions"`
	// SmallScreenShare is the share of viewers that ask for the middle layer at most.
	SmallScreenShare float64     `yaml:"small_screen_share"`
	Media            synth.Media `yaml:"media"`
	Talk             Talk        `yaml:"talk"`
	// DataSaverShare is the share of viewers that ask for audio and the board, and no video.
	DataSaverShare float64       `yaml:"data_saver_share"`
	StrokeBursts   []StrokeBurst `yaml:"stroke_bursts"`
	Stage          Stage         `yaml:"stage"`
	Storms         []Storm       `yaml:"storms"`
	Quizzes        []Quiz        `yaml:"quizzes"`
	// Start is when the teacher begins to join. Viewers who join earlier wait.
	Start time.Duration `yaml:"start"`
	// End, if positive, is when everyone leaves. On real processes a gateway then ends the class.
	End time.Duration `yaml:"end"`
	// SlideInterval, if positive, is the time between two page turns. On real processes each new page has a slide.
	SlideInterval time.Duration `yaml:"slide_interval"`
	// Joins spreads the viewers' joins over waves. The shares are relative.
	Joins         []Wave         `yaml:"joins"`
	Leaves        []Wave         `yaml:"leaves"`
	LinkChanges   []LinkChange   `yaml:"link_changes"`
	Interruptions []Interruption `yaml:"interruptions"`
	// HandAudits lists times at which the teacher reads the whole hand queue, as it does after each storm.
	HandAudits []time.Duration `yaml:"hand_audits"`
}

// Talk decides which of the students on stage speak.
type Talk struct {
	// MaxVoices bounds the people who speak at once, the teacher included.
	MaxVoices int `yaml:"max_voices"`
	// Turn is the time after which other students get to speak.
	Turn time.Duration `yaml:"turn"`
}

// StrokeBurst is Count additional strokes at once.
type StrokeBurst struct {
	At    time.Duration `yaml:"at"`
	Count int           `yaml:"count"`
}

// Stage is the pattern of promotions and demotions.
type Stage struct {
	// Start is the time of the first invitation, and Interval the mean time between two. An Interval
	// of 0 leaves only the Bursts.
	Start    time.Duration `yaml:"start"`
	Interval time.Duration `yaml:"interval"`
	// Stay is the time from a grant to its end.
	Stay DurationRange `yaml:"stay"`
	// AcceptDelay is the time that a student takes to consent to an invitation.
	AcceptDelay DurationRange `yaml:"accept_delay"`
	// LeaveShare is the share of students who leave the stage without waiting for the teacher.
	LeaveShare float64 `yaml:"leave_share"`
	// ToggleShare is the share of promotions that the teacher revokes after ToggleStay and repeats at once.
	ToggleShare float64       `yaml:"toggle_share"`
	ToggleStay  DurationRange `yaml:"toggle_stay"`
	Bursts      []StageBurst  `yaml:"bursts"`
}

// StageBurst is Count invitations at once. Floor control must refuse those beyond the free slots.
type StageBurst struct {
	At    time.Duration `yaml:"at"`
	Count int           `yaml:"count"`
}

// Storm makes Share of a class raise their hands between At and At+Over, and lower them Hold later.
type Storm struct {
	At    time.Duration `yaml:"at"`
	Over  time.Duration `yaml:"over"`
	Share float64       `yaml:"share"`
	Hold  time.Duration `yaml:"hold"`
	// TapCount is the number of times that each student raises the hand, TapInterval apart.
	TapCount    int           `yaml:"taps"`
	TapInterval DurationRange `yaml:"tap_interval"`
	// WithdrawShare of the students lower the hand WithdrawAfter after their last tap.
	WithdrawShare float64       `yaml:"withdraw_share"`
	WithdrawAfter DurationRange `yaml:"withdraw_after"`
}

// GetEnd returns the time of the last possible tap or withdrawal.
func (s *Storm) GetEnd() time.Duration {
	return s.At + s.Over + time.Duration(max(s.TapCount-1, 0))*s.TapInterval.Max + s.WithdrawAfter.Max
}

// Wave makes Share of a class join, or leave, between At and At+Over.
type Wave struct {
	At    time.Duration `yaml:"at"`
	Over  time.Duration `yaml:"over"`
	Share float64       `yaml:"share"`
}

// Checks selects the results that decide whether a run passes. All others are only reported.
type Checks struct {
	check.Policy `yaml:",inline"`
	// MinPromotions and MinDemotions fail a run that exercised too few stage changes.
	MinPromotions int `yaml:"min_promotions"`
	MinDemotions  int `yaml:"min_demotions"`
	// Surges lists the intervals in which T20 is evaluated.
	Surges []Surge `yaml:"surges"`
	// Storms enforces T22 until the first fault, on real processes.
	Storms bool `yaml:"storms"`
}

// getDefaultScenario returns the reference workload without classes. Parse fills in Links,
// because it must not be merged with a file's entries.
func getDefaultScenario() Scenario {
	return Scenario{
		Seed:     1,
		Duration: 40 * time.Second,
		Cluster: Cluster{
			Regions:    []string{"west", "east"},
			RoundTrip:  DurationRange{20 * time.Millisecond, 70 * time.Millisecond},
			FloorCount: 3, CoreCount: 2, ShardCount: 2, RelaysPerRegion: 4, GatewaysPerRegion: 1, WorkersPerRelay: 1,
		},
		Clocks: Clocks{MaxOffset: 10 * time.Second, MaxDriftPPM: 100},
	}
}

// UnmarshalYAML decodes a class over the values of the reference workload.
func (c *Class) UnmarshalYAML(decode func(any) error) error {
	type plainClass Class
	*c = Class{
		SmallScreenShare: 0.5,
		Media:            synth.GetReferenceMedia(),
		Talk:             Talk{MaxVoices: 3, Turn: 3 * time.Second},
		Stage: Stage{
			Start: 8 * time.Second, Interval: 4 * time.Second,
			Stay:        DurationRange{6 * time.Second, 10 * time.Second},
			AcceptDelay: DurationRange{200 * time.Millisecond, 800 * time.Millisecond},
			LeaveShare:  0.25,
			ToggleStay:  DurationRange{100 * time.Millisecond, 500 * time.Millisecond},
		},
		Joins: []Wave{{At: time.Second, Over: 5 * time.Second, Share: 1}},
	}
	return decode((*plainClass)(c))
}
