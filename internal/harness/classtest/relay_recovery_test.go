package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/wire"
)

// connectForgingRelay returns a relay's connection to core that claims to have state, and returns it with signature.
func (c *cluster) connectForgingRelay(core link.NodeID, state *class.State, signature uint64) *rawClient {
	base := c.addClient(link.RoleNode, "", cleanLink)
	base.identity.Node = secondRelay
	r := &rawClient{client: base}
	r.upstream = stream.NewUpstream(stream.NewHost(r.host.GetNetwork()), c.route, r)
	r.upstream.SignedLog = stream.NewSignedLog()
	snapshot := class.AppendState(nil, state)
	if err := r.upstream.Merger.AddSnapshot(0, snapshot); err != nil {
		c.t.Fatal(err)
	}
	r.source = r.upstream.AddSource(link.Address{Node: core}, stream.Policy{IsProvisioned: true})
	r.source.SetDemand(stream.Demand{Active: true, Delay: time.Second})
	r.host.Start(r)
	c.RunFor(4 * time.Second)
	r.sendChunks(wire.AppendBody(nil, wire.ChunkSnapshot, wire.AppendSignature(snapshot, signature)))
	return r
}

func TestCoresRecoverFromAnHonestRelayBesideOneThatClaimsMoreEvents(t *testing.T) {
	for name, signature := range map[string]uint64{"a relay's signature": 0, "a guessed signature": 1} {
		t.Run(name, func(t *testing.T) {
			c, teacher, _, viewer := startSettledClass(t, clusterOptions{})
			c.joinAt("resident", firstRelay).waitUntilPlaying()
			teacher.commitRequest(makeDraw(1, 0, 4))
			c.RunFor(2 * time.Second)
			teacher.process.Kill()
			c.processes[floorNode].Kill()
			c.setPartition(true, c.processes[firstRelay], firstCore, secondCore)
			c.restartNodes(firstCore, secondCore, secondRelay)
			c.connectForgingRelay(firstCore, &class.State{Index: 1000}, signature)
			c.setPartition(false, c.processes[firstRelay], firstCore, secondCore)
			joiner := c.joinAt("joiner", secondRelay)
			c.RunFor(8 * time.Second)
			joiner.failIf(joiner.state.Index != teacher.state.Index, "has another event than the teacher's last", joiner.state.Index)
			joiner.failIf(!joiner.hasStateOf(viewer), "the state differs from an earlier viewer's", joiner.state.Index)
		})
	}
}

func TestCoresRecoverFromARelayThatHasHadEventsFromAnotherRelay(t *testing.T) {
	for name, isCutOffAtJoin := range map[string]bool{"snapshot": true, "later events": false} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{hasFallbackParents: true})
			c.joinAt("resident", secondRelay).waitUntilPlaying()
			teacher.commitRequest(makeDraw(1, 0, 4))
			c.RunFor(4 * time.Second)
			c.setPartition(isCutOffAtJoin, c.processes[firstRelay], firstCore, secondCore)
			viewer := c.joinAt("viewer", firstRelay)
			c.RunFor(6 * time.Second)
			c.setPartition(true, c.processes[firstRelay], firstCore, secondCore)
			c.RunFor(8 * time.Second)
			teacher.commitRequest(makeDraw(2, 0, 4))
			c.RunFor(time.Second)
			viewer.failIf(!viewer.hasStateOf(teacher), "lacks events from the other relay", viewer.state.Index)
			c.setPartition(false, c.processes[firstRelay], firstCore, secondCore)
			c.processes[secondRelay].Kill()
			c.RunFor(8 * time.Second)
			teacher.commitRequest(makeDraw(3, 0, 4))
			c.RunFor(time.Second)

			teacher.process.Kill()
			c.processes[floorNode].Kill()
			c.restartNodes(firstCore, secondCore)
			c.RunFor(6 * time.Second)
			c.processes[firstRelay].Kill()
			c.starters[secondRelay]()
			joiner := c.joinAt("joiner", secondRelay)
			c.RunFor(8 * time.Second)
			joiner.failIf(!joiner.hasStateOf(viewer), "the state differs from an earlier viewer's", joiner.readStatus())
		})
	}
}
