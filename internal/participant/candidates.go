package participant

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// uplinkDeadline is the age by which published frames must reach the core to be on time for most viewers.
	uplinkDeadline = 350 * time.Millisecond
	// coreLinger keeps the connections to the cores for a student who is invited again.
	coreLinger = 5 * time.Second
)

// Costs of candidates. Home is the relay that the gateway chose or, for a speaker, the teacher's core.
const (
	costHome = iota
	costNearHome
	costElsewhere
)

// candidateState is what routes needs to keep the selector's candidates current.
type candidateState struct {
	isTeacher bool
	// isWatchingStaff is set for a person who takes media from relays, and sends requests only to cores.
	isWatchingStaff bool
	// joinRelays is the list of the join reply, and homeDomain the failure domain of the first.
	joinRelays []link.NodeID
	homeDomain link.Domain
	// cores and generation are the class's newest. teacherCore is 0 until a heartbeat has named it.
	cores       link.Cores
	generation  uint32
	teacherCore link.NodeID
	// coreEndpoints are those of the last notice, and revokedCores those that no later notice has given an address.
	coreEndpoints [link.MaxCoreCount]wire.Endpoint
	revokedCores  []link.NodeID
	// replacedCores are the former cores whose addresses a teacher has received.
	replacedCores []link.NodeID
	// expectsCores is set by the owner, and opens idle connections to the cores.
	expectsCores bool
	// The cores are candidates while hasCores is set, and were last needed at coresNeededAt.
	hasCores      bool
	coresNeededAt timeline.Instant
}

func newRoutes(upstream *stream.Upstream, config *Config) routes {
	r := routes{upstream: upstream}
	r.isTeacher, r.joinRelays, r.cores = config.Identity.Role == link.RoleTeacher, config.Relays, config.Identity.Class.Cores
	// A gateway watches for its WHEP viewers with a moderator's role, and makes no request.
	r.isWatchingStaff = config.Identity.Role.IsWatchingStaff() && config.Identity.Node == 0
	policy := selection.Config{
		Dial: func(c *selection.Candidate) selection.Connection {
			if c.Tier == selection.TierStage {
				return upstream.AddSource(c.Address, stream.Policy{Delay: uplinkDeadline, IsUrgent: true})
			}
			return upstream.AddSource(c.Address, stream.Policy{})
		},
		IsTeacher: r.isTeacher, MaxHopCount: wire.MaxHopCount, StandbyDelay: standbyDelay, MoveHoldTime: moveHoldTime,
		Seed: config.Identity.Session,
	}
	if r.isTeacher {
		policy.MoveHoldTime = coreHoldTime
	} else {
		policy.TreeParentCount = 2
	}
	r.selector = selection.New(policy)
	for _, node := range config.Relays {
		r.addRelay(node, config.RelayDomains[node])
	}
	return r
}

// addRelay ignores a relay that is a candidate already. A teacher dials relays only to learn of new cores.
func (r *routes) addRelay(node link.NodeID, domain link.Domain) {
	candidates := r.selector.GetCandidates()
	if slices.ContainsFunc(candidates, func(c *selection.Candidate) bool { return c.Address.Node == node }) {
		return
	}
	relay := selection.Candidate{Address: link.Address{Node: node}, Domain: domain, Cost: costElsewhere, IsPassive: r.isTeacher}
	if len(r.joinRelays) > 0 && node == r.joinRelays[0] {
		relay.Cost, r.homeDomain = costHome, domain
	} else if domain == r.homeDomain {
		relay.Cost = costNearHome
	}
	r.selector.AddCandidate(relay)
}

// renewRelays adds relays after those of the join, which the gateway chose by their load. It forgets
// earlier renewals unless they are in use, which bounds the list. While isUnserved, any of them may be the only one
// with the teacher, so they stay for as long as a search can list them.
func (r *routes) renewRelays(relays []wire.Endpoint, isUnserved bool) {
	if !isUnserved || len(r.selector.GetCandidates())+len(relays) > wire.MaxNodeListLength {
		r.selector.RemoveCandidates(func(c *selection.Candidate) bool {
			return c.Tier == selection.TierTree && !c.IsDialed() && c.Cost != costHome && !slices.Contains(r.joinRelays, c.Address.Node)
		})
	}
	for _, relay := range relays {
		r.addRelay(relay.Node, relay.Domain)
	}
}

// updateCoreCandidates connects to all of the class's cores, so that media and mutes need no handshake while any lives.
func (r *routes) updateCoreCandidates(now timeline.Instant, needsCores bool) {
	if needsCores || r.isOnCore() {
		r.coresNeededAt = now
	}
	if r.isTeacher && r.current != nil && r.current.GetHeartbeat().LacksRelays {
		// The audience may be at a replaced core, behind a partition.
		r.selector.AddReplacedCores(r.replacedCores, selection.TierStage)
	}
	if len(r.revokedCores) > 0 {
		r.disconnectRevokedCores(now)
	}
	switch isExpected := needsCores || r.expectsCores || r.isWatchingStaff; {
	case isExpected && !r.hasCores:
		r.hasCores = true
		r.addCoreCandidates()
	case !isExpected && r.hasCores && now.Sub(r.coresNeededAt) > coreLinger:
		r.hasCores = false
		r.selector.RemoveCandidates(func(c *selection.Candidate) bool { return c.Tier == selection.TierStage })
	}
}

func (r *routes) addCoreCandidates() {
	for _, node := range r.cores.GetNodes() {
		isCandidate := func(c *selection.Candidate) bool { return c.Address.Node == node && c.Tier == selection.TierStage }
		if !slices.Contains(r.revokedCores, node) && !slices.ContainsFunc(r.selector.GetCandidates(), isCandidate) {
			r.selector.AddCandidate(selection.Candidate{Address: link.Address{Node: node}, Tier: selection.TierStage, IsPinned: true})
		}
	}
	r.updateCoreCosts()
}

// followTeacher makes a student prefer core, unless that is 0.
func (r *routes) followTeacher(core link.NodeID) {
	if core != 0 && core != r.teacherCore {
		r.teacherCore = core
		r.updateCoreCosts()
	}
}

func (r *routes) updateCoreCosts() {
	for _, c := range r.selector.GetCandidates() {
		if c.Tier == selection.TierStage && c.Address.Node == r.teacherCore {
			c.Cost = costHome
		} else if c.Tier == selection.TierStage {
			c.Cost = costElsewhere
		}
	}
}

// changeCores makes the successors of replaced cores candidates.
func (r *routes) changeCores(notice *wire.Notice) {
	for index := range r.cores {
		r.cores[index] = notice.Cores[index].Node
	}
	r.selector.ReplaceCores(r.upstream.SwapCores(r.cores), r.cores)
	r.generation, r.teacherCore = notice.Generation, 0
	r.updateCoreCosts()
}
