package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// churnMemberTimeout is short, so that members also expire within a run.
const churnMemberTimeout = 5 * time.Second

// memberChurn carries out scenario.Cluster.ChurnsMembers. Its members are records without a process, so the viewers move among the
// scenario's own relays.
type memberChurn struct {
	*simulation
	random   *rand.Rand
	keyCount int
	// rosters holds each gateway's cache, which outlasts a restart.
	rosters map[link.NodeID]*membership.Roster
	// versions holds the first roster that any gateway had of each version, and records the newest record of each key.
	versions map[membership.Version]*membership.Roster
	records  map[[32]byte]membership.Member
}

func (s *simulation) startMemberChurn() *memberChurn {
	c := &memberChurn{
		simulation: s, random: rand.New(rand.NewPCG(s.plan.Scenario.Seed, randomStream+1)), rosters: map[link.NodeID]*membership.Roster{},
		versions: map[membership.Version]*membership.Roster{}, records: map[[32]byte]membership.Member{},
	}
	for _, id := range s.cluster.gateways {
		c.rosters[id] = &membership.Roster{}
	}
	if s.plan.Scenario.Cluster.ChurnsMembers {
		c.runStep()
	}
	return c
}

// runStep repeats itself. Viewers move only in the first half of the run, so that its end stays quiet.
func (c *memberChurn) runStep() {
	for _, n := range c.cluster.nodes {
		switch {
		case !n.isResponsive():
		case n.gateway != nil:
			n.gateway.host.Call(func(now timeline.Instant) { c.commitChanges(now, n, c.drawChanges(), true) })
		case len(n.workerHosts) > 0 && c.kernel.GetTime() < c.plan.Scenario.Duration/2 && c.random.IntN(3) == 0:
			relays, index := c.cluster.topology.Relays, c.random.IntN(len(n.workers))
			target := wire.Endpoint{Node: relays[c.random.IntN(len(relays))].ID}
			target.Domain = c.cluster.domains[target.Node]
			n.workerHosts[index].Call(func(now timeline.Instant) { n.workers[index].MoveViewers(now, []wire.Endpoint{target}) })
		}
	}
	c.kernel.Schedule(c.kernel.GetTime()+membership.SyncInterval, c.runStep)
}

// drawChanges enrols a new member, and readmits, removes or revokes an earlier one.
func (c *memberChurn) drawChanges() []membership.Change {
	newChange := func(kind membership.ChangeKind, key int) membership.Change {
		described := membership.Description{KeyDigest: [32]byte{byte(key), byte(key >> 8), byte(key >> 16)}}
		return membership.Change{Kind: kind, Member: membership.Member{TokenID: 1, Description: described}}
	}
	c.keyCount++
	kinds := []membership.ChangeKind{membership.ChangeEnrol, membership.ChangeLeave, membership.ChangeRevoke}
	return []membership.Change{
		{Kind: membership.ChangeCreateToken, Token: membership.Token{ID: 1, ExpiryUnixSeconds: math.MaxUint32}},
		newChange(membership.ChangeEnrol, c.keyCount), newChange(kinds[c.random.IntN(len(kinds))], 1+c.random.IntN(c.keyCount)),
	}
}

func (c *memberChurn) commitChanges(now timeline.Instant, n *node, changes []membership.Change, isPeriodic bool) {
	g := n.gateway
	g.directory.ChangeMembership(now, c.rosters[n.ID], changes, func(result membership.Result, err error) {
		if err != nil {
			return
		}
		roster := c.rosters[n.ID].ApplyUpdate(result.Update)
		c.rosters[n.ID] = roster
		if err := c.checkRoster(roster); err != nil {
			c.err = fmt.Errorf("the roster of gateway %d: %w", n.ID, err)
		}
		if isPeriodic {
			c.commitChanges(g.host.GetInstant(), n, g.liveness.ListExpiries(g.host.GetInstant(), roster, churnMemberTimeout, nil), false)
		}
	})
}

// checkRoster requires that equal versions have equal members, and that no later version loses a member, changes its ID, or undoes
// its departure or revocation.
func (c *memberChurn) checkRoster(roster *membership.Roster) error {
	if first := c.versions[roster.Version]; first != nil && !slices.Equal(first.Members, roster.Members) {
		return fmt.Errorf("another gateway has other members in version %+v", roster.Version)
	}
	c.versions[roster.Version] = roster
	for key, known := range c.records {
		member := roster.FindMemberByKey(key)
		if roster.Revision >= known.Revision &&
			(member == nil || member.ID != known.ID || known.Status >= membership.StatusLeft && member.Status < known.Status) {
			return fmt.Errorf("the record %+v has become %+v", known, member)
		}
	}
	for _, member := range roster.Members {
		if member.Revision > c.records[member.KeyDigest].Revision {
			c.records[member.KeyDigest] = member
		}
	}
	return nil
}

func (c *memberChurn) countMembers() map[membership.Status]int {
	counts := map[membership.Status]int{}
	for _, member := range c.records {
		counts[member.Status]++
	}
	return counts
}
