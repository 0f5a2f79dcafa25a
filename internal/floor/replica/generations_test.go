package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// predecessor is a machine that has the ID of a replica, and is accepted in its place by acceptingPeers. It implements link.Mesh.
type predecessor struct {
	cluster        *testCluster
	id             link.NodeID
	node           *Node
	host           *kernel.Host
	acceptingPeers []link.NodeID
	isCutOff       bool
}

// startPredecessor moves replica id, with its disk and witness, to a machine that all peers accept, and leaves it an empty disk.
func (c *testCluster) startPredecessor(id link.NodeID) *predecessor {
	c.killNode(id)
	disk, config := c.disks[id], c.config
	c.disks[id] = kernel.NewDisk(syncLatency)
	config.Self, config.Generation, config.Witness = id, c.generations[id], &disk.Witness
	c.generations[id]++
	host := c.kernel.AddNode(1000+10*link.NodeID(c.generations[id])+id, int(id)-1, kernel.Clock{}).AddHost(0)
	old := &predecessor{cluster: c, id: id, host: host, acceptingPeers: slices.Clone(c.config.Directory)}
	node, err := NewNode(config, disk, old, rand.New(rand.NewPCG(c.random.Uint64(), 0)))
	if err != nil {
		c.t.Fatalf("start the predecessor of node %d: %v", id, err)
	}
	c.predecessors[id], old.node = old, node
	host.Start(old.node)
	return old
}

func (p *predecessor) Send(to link.Address, message []byte) {
	c := p.cluster
	if g := p.node.groups[0]; g.election.isLeader {
		// A predecessor leads rightfully until a marker has admitted its successor.
		c.maxLeaderTerm = max(c.maxLeaderTerm, g.hardState.GetTerm())
	}
	if c.predecessors[p.id] == p && !p.isCutOff && slices.Contains(p.acceptingPeers, to.Node) && !c.acceptsPredecessor(p.id, to.Node) {
		c.deliverAfterDelay(c.receivers[to.Node], p.id, message)
	}
}

func (c *testCluster) deliverAfterDelay(target receiver, from link.NodeID, message []byte) {
	message = slices.Clone(message)
	c.kernel.Schedule(c.kernel.GetTime()+oneWayDelay, func() {
		target.host.Call(func(now timeline.Instant) { target.handler.HandleMessage(now, link.Address{Node: from}, message) })
	})
}

func (c *testCluster) acceptsPredecessor(peer, id link.NodeID) bool {
	return c.predecessors[id] != nil && slices.Contains(c.predecessors[id].acceptingPeers, peer)
}

// divertToPredecessor reports whether one end of a message accepts the other's predecessor, and so not that end itself.
func (c *testCluster) divertToPredecessor(from link.NodeID, to link.Address, message []byte) bool {
	isDiverted, isRefused := c.acceptsPredecessor(from, to.Node), c.acceptsPredecessor(to.Node, from)
	if old := c.predecessors[to.Node]; isDiverted && !isRefused && !old.isCutOff {
		c.deliverAfterDelay(receiver{host: old.host, handler: old.node}, from, message)
	}
	return isDiverted || isRefused
}

// Node 5 is replaced, and only node 4 accepts its predecessor. Both then reach node 3, while the successor reaches nodes 1 and 2.
func TestPredecessorFormsNoSecondQuorum(t *testing.T) {
	for name, changeNode := range map[string]func(*testCluster){
		"running": func(*testCluster) {},
		"restarted": func(c *testCluster) {
			c.killNode(4)
			c.startNode(4)
		},
		"empty": func(c *testCluster) { c.restartEmpty(4) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 61, 5, 1)
			old := c.startPredecessor(5)
			c.kernel.RunFor(2 * time.Second)
			if state := old.node.GetStatus()[0].State; state != StateServing {
				t.Fatalf("the predecessor's state is %s, expected %s", state, StateServing)
			}
			old.acceptingPeers, old.isCutOff = []link.NodeID{4}, true
			c.setIsolated(4, true, true)
			c.startNode(5)
			c.waitUntil(5*time.Second, "the replacement serves", func() bool { return c.isServing(5) })
			c.setIsolated(4, false, false)
			changeNode(c)
			c.kernel.RunFor(2 * time.Second)
			if !c.isServing(4) {
				t.Fatal("node 4 has not caught up")
			}
			old.isCutOff = false
			for _, first := range []link.NodeID{3, 4} {
				for _, second := range []link.NodeID{1, 2, 5} {
					c.setPairBlocked(first, second, true)
				}
			}
			c.kernel.RunFor(5 * time.Second)
			for _, status := range c.nodes[4].GetStatus() {
				if status.IsLeader {
					t.Errorf("group %d: node 4 leads with node 3 and the predecessor", status.Group)
				}
			}
			c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1))
		})
	}
}

func TestNodeWithALowerGenerationReportsThatItIsReplaced(t *testing.T) {
	c := newTestCluster(t, 62, 3, 1)
	c.generations[3] = 7
	c.restartEmpty(3)
	c.waitUntil(3*time.Second, "the replacement serves", func() bool { return c.isServing(3) })
	c.killNode(3)
	for _, id := range []link.NodeID{1, 2} {
		c.killNode(id)
		c.startNode(id)
	}
	c.generations[3] = 6
	c.restartEmpty(3)
	c.kernel.RunFor(2 * time.Second)
	if state := c.getShardStatus(3).State; state != StateReplaced || c.findLeader() != 0 {
		t.Errorf("state = %s with leader %d, expected %s and no leader", state, c.findLeader(), StateReplaced)
	}
	c.generations[3] = 8
	c.restartEmpty(3)
	c.waitUntil(3*time.Second, "the next replacement serves", func() bool { return c.isServing(3) })
}

func TestRandomFaultsWithReplacements(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runFaultSchedule(t, seed, 300, func(c *testCluster) {
				c.faultKinds = []faultKind{
					faultReplacement, faultReplacement, faultCrash, faultPartition, faultPause,
					faultKind(c.random.IntN(int(faultKindCount))),
				}
			})
		})
	}
}

// injectReplacement replaces a node whose machine goes on. Some peers accept only that machine for a few seconds, in which
// half of the peers, they among them, are cut off from the successor and the other half.
func (s *faultSchedule) injectReplacement(id link.NodeID) {
	s.forgetRecoveredNodes()
	if len(s.predecessors) >= len(s.disks)/2 || s.predecessors[id] != nil || !s.isStale[id] && len(s.isStale) >= len(s.disks)/2 {
		return
	}
	s.isFaulty[id], s.isStale[id], s.oldCopies[id] = true, true, nil
	old := s.startPredecessor(id)
	peers := slices.DeleteFunc(slices.Clone(s.config.Directory), func(peer link.NodeID) bool { return peer == id })
	s.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	setSplit := func(isBlocked bool) {
		for _, first := range peers[:len(peers)/2] {
			for _, second := range append([]link.NodeID{id}, peers[len(peers)/2:]...) {
				s.setPairBlocked(first, second, isBlocked)
			}
		}
	}
	start := s.kernel.GetTime()
	s.kernel.Schedule(start+400*time.Millisecond, func() {
		old.acceptingPeers = peers[:1+s.random.IntN(len(peers)/2)]
		s.startNode(id)
	})
	s.kernel.Schedule(start+time.Duration(500+s.random.IntN(1500))*time.Millisecond, func() { setSplit(true) })
	s.kernel.Schedule(start+4*time.Second, func() {
		setSplit(false)
		delete(s.predecessors, id)
		delete(s.isFaulty, id)
	})
}

// The predecessor has not learned of its successor, so only the receiver can keep it out of a quorum.
func TestReplicaHandlesARaftMessageOnlyOfItsSendersNewestGeneration(t *testing.T) {
	const receiverID, senderID, newestGeneration = 1, 3, 7
	for name, test := range map[string]struct {
		generations map[link.NodeID]uint64
		isHandled   bool
	}{
		"first generation":   {nil, false},
		"earlier generation": {map[link.NodeID]uint64{senderID: newestGeneration - 1}, false},
		"newest generation":  {map[link.NodeID]uint64{senderID: newestGeneration}, true},
		"later generation":   {map[link.NodeID]uint64{senderID: newestGeneration + 1}, true},
		"revoked receiver":   {map[link.NodeID]uint64{senderID: newestGeneration, receiverID: 1}, false},
	} {
		c := newTestCluster(t, 63, 3, 1)
		c.generations[senderID] = newestGeneration
		c.restartEmpty(senderID)
		c.waitUntil(3*time.Second, "the replacement serves", func() bool { return c.isServing(senderID) })
		c.setIsolated(receiverID, true, true)
		sender := &Node{generations: generationTable{byNode: map[link.NodeID]uint64{}}}
		for id, generation := range test.generations {
			sender.generations.raiseGeneration(id, generation)
		}
		g := c.nodes[receiverID].groups[0]
		term := g.hardState.GetTerm() + 100
		body, err := proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: proto.Uint64(senderID), To: proto.Uint64(receiverID), Term: &term,
		})
		if err != nil {
			t.Fatal(err)
		}
		c.receivers[receiverID].host.Call(func(now timeline.Instant) { g.handleRaftMessage(now, senderID, sender.appendGenerations(body)) })
		c.kernel.RunFor(100 * time.Millisecond)
		if actual := g.raft.BasicStatus().GetTerm(); (actual >= term) != test.isHandled {
			t.Errorf("%s: the term is %d after a heartbeat of term %d, expected isHandled = %t", name, actual, term, test.isHandled)
		}
	}
}
