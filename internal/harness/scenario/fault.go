package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// Action is what a fault does to its target.
type Action string

// Actions. All but ActionKill, ActionAdd and ActionClockStep last Fault.Duration.
const (
	// ActionKill ends a node silently and for good: its peers get no reset and no ICMP error.
	ActionKill Action = "kill"
	// ActionPause freezes a node.
	ActionPause Action = "pause"
	// ActionRestart crashes a node, applies Fault.Disk, and starts the node again.
	ActionRestart Action = "restart"
	// ActionDrain asks a node to shut down. Fault.Duration counts from its exit.
	ActionDrain Action = "drain"
	// ActionAdd starts a node that has been down since before time 0.
	ActionAdd Action = "add"
	// ActionPartition drops, and ActionImpair applies Fault.Link to, the traffic with Fault.Peers.
	ActionPartition Action = "partition"
	ActionImpair    Action = "impair"
	// ActionSlowDisk makes each sync take Fault.Latency.
	ActionSlowDisk Action = "slow_disk"
	ActionFullDisk Action = "full_disk"
	// ActionClockStep adds Fault.Step to a node's wall clock and, if positive, to its monotonic clock.
	ActionClockStep Action = "clock_step"
	// ActionSlowCPU takes Fault.Share of a node's CPU time.
	ActionSlowCPU Action = "slow_cpu"
	// ActionStall freezes a node for Fault.Stall in every Fault.Period. Unlike ActionPause, it does not count as an outage.
	ActionStall Action = "stall"
)

// DiskDamage is what happens to a floor node's disk while the node is down.
type DiskDamage string

// Disk damages. With the empty value the write in progress completes.
const (
	DiskPowerLoss DiskDamage = "power_loss"
	DiskTornTail  DiskDamage = "torn_tail"
	DiskCorrupt   DiskDamage = "corrupt"
	DiskWiped     DiskDamage = "wiped"
	DiskRestored  DiskDamage = "restored"
)

// Direction selects traffic as seen from a fault's target. The empty value means DirectionBoth.
type Direction string

// Directions.
const (
	DirectionBoth     Direction = "both"
	DirectionOutbound Direction = "outbound"
	DirectionInbound  Direction = "inbound"
)

// Cut selects whom a partition separates from its target. The empty value means CutNodes.
type Cut string

// Cuts.
const (
	CutNodes   Cut = "nodes"
	CutClients Cut = "clients"
	CutAll     Cut = "all"
)

// NodeRole is a node's job.
type NodeRole string

// Node roles.
const (
	RoleFloor    NodeRole = "floor"
	RoleCore     NodeRole = "core"
	RoleRelay    NodeRole = "relay"
	RoleRecorder NodeRole = "recorder"
	RoleGateway  NodeRole = "gateway"
)

// Tier is a node's position in the tree of a class.
type Tier string

// Tiers.
const (
	TierHub         Tier = "hub"
	TierEdge        Tier = "edge"
	TierPrimaryCore Tier = "primary_core"
	TierSecondCore  Tier = "second_core"
)

// ClientKind groups clients by what they do at one time.
type ClientKind string

// Client kinds.
const (
	KindTeacher  ClientKind = "teacher"
	KindSpeakers ClientKind = "speakers"
	KindViewers  ClientKind = "viewers"
)

// Standbys extends a target to the other relays to which the selected relays' viewers are connected.
type Standbys string

// Values of Target.Standbys.
const (
	StandbysAlso Standbys = "also"
	StandbysOnly Standbys = "only"
)

// Selection chooses among the nodes that match a target's other fields.
type Selection string

// Selections. The empty value means SelectRandom.
const (
	SelectRandom  Selection = "random"
	SelectBusiest Selection = "busiest"
	// SelectGainedMost compares each relay's viewers with those at the previous fault.
	SelectGainedMost Selection = "gained_most"
	// SelectLeader takes the leader of the class's shard first, then its other replicas.
	SelectLeader   Selection = "leader"
	SelectFollower Selection = "follower"
	SelectAll      Selection = "all"
)

// Fault is one failure of nodes.
type Fault struct {
	// At is the fault's time or, with After, the time from which the trigger is armed.
	At       time.Duration `yaml:"at"`
	After    *Trigger      `yaml:"after"`
	Action   Action        `yaml:"action"`
	Duration DurationRange `yaml:"duration"`
	Target   Target        `yaml:"target"`
	// Repeat, if above 1, applies the action that many times to the same nodes, Interval apart.
	Repeat   int           `yaml:"repeat"`
	Interval time.Duration `yaml:"interval"`
	// Stagger, if positive, applies the action to one node after another, that far apart.
	Stagger time.Duration `yaml:"stagger"`

	// Peers selects all matching nodes by default, and every other node if it is nil.
	Peers     *Target    `yaml:"peers"`
	Direction Direction  `yaml:"direction"`
	Cut       Cut        `yaml:"cut"`
	Link      LinkParams `yaml:"link"`
	// ClientRegions limits Cut to the clients of those regions. Real processes skip such a fault.
	ClientRegions []string `yaml:"client_regions"`

	Disk DiskDamage `yaml:"disk"`
	// CopyAge is the time from the copy that DiskRestored restores until At.
	CopyAge time.Duration `yaml:"copy_age"`
	Latency time.Duration `yaml:"latency"`
	Step    time.Duration `yaml:"step"`

	Share  float64       `yaml:"share,omitempty"`
	Stall  DurationRange `yaml:"stall,omitempty"`
	Period time.Duration `yaml:"period,omitempty"`

	// Check replaces the targets, from T11 to T15, that follow from the nodes hit.
	Check string `yaml:"check"`
	// SimulatedOnly skips the fault on real processes.
	SimulatedOnly bool `yaml:"simulated_only"`
	// IsOptional skips the fault if no node matches or its trigger never occurs. Random faults are optional.
	IsOptional bool `yaml:"optional"`
}

// IsPathFault reports whether the fault acts on traffic, and leaves the nodes' processes and disks alone.
func (f *Fault) IsPathFault() bool { return f.Action == ActionPartition || f.Action == ActionImpair }

// IsSlowdown reports whether the fault only makes its nodes slower, so that other faults can hit them too.
func (f *Fault) IsSlowdown() bool { return f.Action == ActionSlowCPU || f.Action == ActionStall }

// GetEnd returns the latest time at which a fault without a trigger ends on nodeCount nodes, apart from their drains.
func (f *Fault) GetEnd(nodeCount int) time.Duration {
	return f.At + time.Duration(max(nodeCount-1, 0))*f.Stagger + time.Duration(max(f.Repeat-1, 0))*f.Interval + f.Duration.Max
}

// Trigger starts a fault Delay after a client of Class has sent a request, or had it acknowledged.
type Trigger struct {
	Request TriggerRequest `yaml:"request"`
	Phase   TriggerPhase   `yaml:"phase"`
	// Class defaults to any class.
	Class string        `yaml:"class"`
	Delay time.Duration `yaml:"delay"`
	// Within, if positive, disarms the trigger that long after Fault.At.
	Within time.Duration `yaml:"within"`
}

// TriggerRequest names a kind of request.
type TriggerRequest string

// Requests that can trigger a fault.
const (
	TriggerInvite    TriggerRequest = "invite"
	TriggerAccept    TriggerRequest = "accept"
	TriggerDemote    TriggerRequest = "demote"
	TriggerStroke    TriggerRequest = "stroke"
	TriggerRaiseHand TriggerRequest = "raise_hand"
)

// TriggerPhase is a step of a request.
type TriggerPhase string

// Trigger phases.
const (
	PhaseSent         TriggerPhase = "sent"
	PhaseAcknowledged TriggerPhase = "acknowledged"
)

// RandomFaults draws faults from Choices between Start and End.
type RandomFaults struct {
	Start time.Duration `yaml:"start"`
	End   time.Duration `yaml:"end"`
	// Gap counts from the end of the previous fault or, with Overlap, from its start.
	Gap     DurationRange `yaml:"gap"`
	Overlap bool          `yaml:"overlap"`
	Choices []Fault       `yaml:"choices"`
}

// Target describes the nodes that a fault hits. An empty field matches any node.
type Target struct {
	// Name is that of one node, such as "relay-3". Names selects several, and replaces Select and Count.
	Name   string   `yaml:"name"`
	Names  []string `yaml:"names"`
	Role   NodeRole `yaml:"role"`
	Region string   `yaml:"region"`
	// Class is the class to which Tier, Serves and the leader refer, by default the first. If it is
	// set, floor nodes must be replicas of its shard.
	Class  string     `yaml:"class"`
	Tier   Tier       `yaml:"tier"`
	Serves ClientKind `yaml:"serves"`
	Select Selection  `yaml:"select"`
	// Count is the number of nodes, by default 1.
	Count int `yaml:"count"`
	// ViewerShare replaces Count: relays are taken until they serve that share of the scenario's viewers.
	ViewerShare float64  `yaml:"viewer_share"`
	Standbys    Standbys `yaml:"standbys"`
	// WholeMachine adds the nodes that share a machine with a selected one.
	WholeMachine bool `yaml:"whole_machine"`
}

// Node is one server process of a plan.
type Node struct {
	ID link.NodeID
	// Name is the role and the node's number among those of the role, such as "relay-3".
	Name   string
	Role   NodeRole
	Region string
	// Machine is shared by the nodes that fail together. Placement keeps a node's backup off it.
	Machine string
	// AddedBy is 1 plus the index of the ActionAdd that starts the node, or 0 if it runs from the start.
	AddedBy int
}

// TakesAllMatches reports whether the target is every node that matches, and not a choice among them.
func (t *Target) TakesAllMatches() bool { return t.Select == SelectAll || len(t.Names) > 0 }

// MatchesNode applies Name, Names, Role and Region.
func (t *Target) MatchesNode(node Node) bool {
	return (t.Name == "" || node.Name == t.Name) && (len(t.Names) == 0 || slices.Contains(t.Names, node.Name)) &&
		(t.Role == "" || node.Role == t.Role) && (t.Region == "" || node.Region == t.Region)
}

// drawFaults returns the file's faults followed by the random ones, each with a constant Duration.
func drawFaults(s *Scenario, random *rand.Rand) []Fault {
	faults := slices.Clone(s.Faults)
	drawDuration := func(fault *Fault) time.Duration {
		duration := fault.Duration.Draw(random)
		fault.Duration = DurationRange{duration, duration}
		return duration
	}
	for index := range faults {
		drawDuration(&faults[index])
	}
	r := &s.RandomFaults
	for at := r.Start; len(r.Choices) > 0; at += r.Gap.Draw(random) {
		fault := r.Choices[random.IntN(len(r.Choices))]
		fault.At, fault.IsOptional = at.Truncate(time.Millisecond), true
		end := at + drawDuration(&fault) + time.Duration(max(fault.Repeat-1, 0))*fault.Interval
		if at >= r.End {
			break
		}
		if end > r.End {
			continue
		}
		if faults = append(faults, fault); !r.Overlap {
			at = end
		}
	}
	return faults
}

// markAddedNodes gives each ActionAdd the last matching nodes that no earlier one has taken. It returns
// the index of the first fault that finds too few, or -1.
func markAddedNodes(nodes []Node, faults []Fault) int {
	for index := range faults {
		if faults[index].Action != ActionAdd {
			continue
		}
		missingCount := max(faults[index].Target.Count, 1)
		for position := len(nodes) - 1; position >= 0 && missingCount > 0; position-- {
			if node := &nodes[position]; node.AddedBy == 0 && faults[index].Target.MatchesNode(*node) {
				node.AddedBy = index + 1
				missingCount--
			}
		}
		if missingCount > 0 {
			return index
		}
	}
	return -1
}
