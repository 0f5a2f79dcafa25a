package scenario

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

const (
	// bottleneckSettleTime is the time that T27 gives the servers to adapt to a cap.
	bottleneckSettleTime = 8 * time.Second
	// maxBottleneckCount leaves each bottleneck an address of its own.
	maxBottleneckCount = 250
	// The caps, in bit/s, are bounded so that their sum cannot overflow.
	maxBottleneckCap = 1_000_000_000_000
	maxCapPerStudent = 1_000_000_000
)

// Bottleneck is a cap that many students share. It is either the line in front of the students of some link classes, who then
// also share an IP address, or the egress of one node toward all clients.
type Bottleneck struct {
	Name string `yaml:"name"`
	// Exactly one of Links and Node is set.
	Links []string `yaml:"links"`
	Node  string   `yaml:"node"`
	// IncludesNodes makes the cap of Node cover its media to other nodes too.
	IncludesNodes bool `yaml:"includes_nodes"`
	// The cap applies from At, for Duration or, if that is 0, until the end.
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
	// The cap toward the clients is Cap plus CapPerStudent for each student behind it, in IP bit/s. 0 is no cap.
	Cap           int64 `yaml:"cap"`
	CapPerStudent int64 `yaml:"cap_per_student"`
	// UpCapPerStudent caps the other direction of a shared line.
	UpCapPerStudent int64         `yaml:"up_cap_per_student"`
	QueueDepth      time.Duration `yaml:"queue"`
	Policer         bool          `yaml:"policer"`
}

// IsBefore reports whether client's packets can pass b. Any student may use the node of an egress.
func (b *Bottleneck) IsBefore(client *Client) bool {
	return client.Role != link.RoleTeacher && (b.Node != "" || slices.Contains(b.Links, client.LinkName))
}

// GetCheckedInterval returns the interval in which T27 applies to b.
func (b *Bottleneck) GetCheckedInterval(s *Scenario) (start, end time.Duration) {
	return b.At + bottleneckSettleTime, min(b.At+cmp.Or(b.Duration, s.Duration), s.Duration)
}

// NewQueues returns the models of both directions of b. up is nil without a cap.
func (b *Bottleneck) NewQueues(plan *Plan) (down, up *netem.Bottleneck) {
	var studentCount int64
	for index := range plan.Clients {
		if client := &plan.Clients[index]; client.Session == 0 && b.IsBefore(client) {
			studentCount++
		}
	}
	config := netem.BottleneckConfig{
		BitsPerSecond: b.Cap + b.CapPerStudent*studentCount, QueueDepth: b.QueueDepth, Policer: b.Policer, Start: b.At,
	}
	config.CountStart, config.End = b.GetCheckedInterval(plan.Scenario)
	down = netem.NewBottleneck(config)
	if b.UpCapPerStudent > 0 {
		config.BitsPerSecond = b.UpCapPerStudent * studentCount
		up = netem.NewBottleneck(config)
	}
	return down, up
}

// FindSharedLine returns the index in Scenario.Bottlenecks of the line in front of client, or -1.
func (p *Plan) FindSharedLine(client *Client) int {
	return slices.IndexFunc(p.Scenario.Bottlenecks, func(b Bottleneck) bool { return b.Node == "" && b.IsBefore(client) })
}

// GetAddress returns the loopback address from which the nodes see client. The students behind one line share theirs, and
// everybody else has one of their own, which also lifts the limit of about 28,000 ephemeral ports.
func (p *Plan) GetAddress(client *Client) netip.Addr {
	if index := p.FindSharedLine(client); index >= 0 {
		return netip.AddrFrom4([4]byte{127, 254, byte(index), 1})
	}
	return netip.AddrFrom4([4]byte{127, byte(1 + client.Index>>16), byte(client.Index >> 8), byte(client.Index)})
}

func (v *validator) validateBottlenecks(s *Scenario) {
	if len(s.Bottlenecks) > maxBottleneckCount {
		v.reject("bottlenecks", "there are %d, and the limit is %d", len(s.Bottlenecks), maxBottleneckCount)
	}
	if len(s.Bottlenecks) == 0 || len(v.violations) > 0 {
		return // The layout of the nodes needs a valid cluster.
	}
	var nodeNames []string
	for _, node := range layOutNodes(&s.Cluster) {
		if node.Role == RoleRelay || node.Role == RoleCore {
			nodeNames = append(nodeNames, node.Name)
		}
	}
	for index := range s.Bottlenecks {
		path, b := fmt.Sprintf("bottlenecks[%d]", index), &s.Bottlenecks[index]
		v.validateBottleneck(path, b, nodeNames)
		for _, other := range s.Bottlenecks[:index] {
			sharesLink := slices.ContainsFunc(b.Links, func(name string) bool { return slices.Contains(other.Links, name) })
			if other.Name == b.Name || b.Node != "" && other.Node == b.Node || sharesLink {
				v.reject(path, "its name, its node or one of its links also belongs to the bottleneck %q", other.Name)
			}
		}
	}
}

func (v *validator) validateBottleneck(path string, b *Bottleneck, nodeNames []string) {
	if b.Name == "" {
		v.reject(path+".name", "a bottleneck needs a name, which labels its rows")
	}
	if (b.Node == "") == (len(b.Links) == 0) {
		v.reject(path, "exactly one of links and node is required")
	}
	if b.Node != "" && b.UpCapPerStudent != 0 {
		v.reject(path+".up_cap_per_student", "it applies only to a bottleneck with links")
	}
	if b.Node == "" && b.IncludesNodes {
		v.reject(path+".includes_nodes", "it applies only to a bottleneck with a node")
	}
	requireOptional(v, path+".node", b.Node, nodeNames...)
	for _, name := range b.Links {
		v.requireLinkClass(path+".links", name)
	}
	v.requireTime(path+".at", b.At)
	requireRange(v, path+".duration", b.Duration, 0, maxDuration)
	requireRange(v, path+".cap", b.Cap, 0, maxBottleneckCap)
	requireRange(v, path+".cap_per_student", b.CapPerStudent, 0, maxCapPerStudent)
	requireRange(v, path+".up_cap_per_student", b.UpCapPerStudent, 0, maxCapPerStudent)
	requireRange(v, path+".queue", b.QueueDepth, 0, time.Minute)
}
