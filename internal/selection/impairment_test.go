package selection

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

func TestViewerLeavesALossyRelayOnlyForABetterOne(t *testing.T) {
	for name, test := range map[string]struct {
		isOwnLinkLossy, isStandbyLosing, isStandbyOverloaded bool
		expectedPrimary                                      link.NodeID
	}{
		"the viewer loses packets too":        {isOwnLinkLossy: true, expectedPrimary: 2},
		"only the relay's input is lossy":     {expectedPrimary: 1},
		"the standby loses packets too":       {isOwnLinkLossy: true, isStandbyLosing: true, expectedPrimary: 1},
		"the standby has no room for viewers": {isOwnLinkLossy: true, isStandbyOverloaded: true, expectedPrimary: 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newViewer(t, 4)
			n.nodes[2].heartbeat.LosesPackets, n.nodes[2].state.IsOverloaded = test.isStandbyLosing, test.isStandbyOverloaded
			n.runFor(pingInterval)
			n.nodes[1].heartbeat.LosesPackets, n.nodes[1].observation.IsLossy = true, test.isOwnLinkLossy
			n.runFor(lossyParentSpread + time.Second)
			n.expectPrimary(test.expectedPrimary)
			if n.countDials() != 2 {
				t.Errorf("%d dials, expected only those of the join", n.countDials())
			}
		})
	}
}

func TestViewersLeaveALossyRelayAtDifferentTimes(t *testing.T) {
	const viewerCount = 60
	var countBySecond [4]int
	for seed := range uint64(viewerCount) {
		n := newViewer(t, 2)
		n.config.Seed, n.nodes[1].heartbeat.LosesPackets, n.nodes[1].observation.IsLossy = seed, true, true
		for second := range countBySecond {
			if n.runFor(time.Second); n.changeCount > 0 {
				countBySecond[second]++
				break
			}
		}
	}
	if total := countBySecond[0] + countBySecond[1] + countBySecond[2] + countBySecond[3]; total != viewerCount ||
		max(countBySecond[0], countBySecond[1], countBySecond[2], countBySecond[3]) > viewerCount/2 {
		t.Errorf("departures by second = %v, expected %d in all, and at most half in any", countBySecond, viewerCount)
	}
}

// newHub returns a relay whose pinned parents are nodes 1 and 2, and whose primary is node 1.
func newHub(t *testing.T) *fakeNetwork {
	n := newNetwork(t, Config{TreeParentCount: 2, FollowsVideo: true})
	n.policy.MoveDelay, n.policy.MaxBackoffCount = time.Second, 0
	for index := range uint8(4) {
		n.addNode(Candidate{Address: link.Address{Node: link.NodeID(index + 1)}, Cost: index, IsPinned: index < 2})
	}
	n.runFor(2 * time.Second)
	n.expectPrimary(1)
	return n
}

func TestRelayDialsAThirdParentWhenBothDelayTheVideo(t *testing.T) {
	n := newHub(t)
	n.nodes[1].heartbeat.DelaysVideo, n.nodes[2].heartbeat.DelaysVideo = true, true
	n.runFor(2 * time.Second)
	n.expectPrimary(3)
	if n.nodes[4].dialCount > 0 {
		t.Error("node 4 was dialed, although node 3 delivers")
	}
}

func TestRelayRetriesANarrowPathLessAndLessOften(t *testing.T) {
	n := newHub(t)
	returnCount := 0
	for end := n.now.Add(4 * time.Minute); n.now < end; n.runFor(wire.HeartbeatInterval) {
		// The link is too narrow only while it carries the video.
		isPrimary := n.GetPrimary().Address.Node == 1
		if isPrimary && !n.nodes[1].heartbeat.DelaysVideo {
			returnCount++
		}
		n.nodes[1].heartbeat.DelaysVideo = isPrimary
	}
	if returnCount < 2 || returnCount > 5 {
		t.Errorf("node 1 was the primary %d times in four minutes, expected 2 to 5", returnCount)
	}
}

func TestRepeatedStallsCauseOneFailoverAndADeathAnother(t *testing.T) {
	n := newViewer(t, 2)
	for range 20 {
		primary := n.nodes[n.GetPrimary().Address.Node]
		primary.isDead = true
		n.runFor(400 * time.Millisecond)
		primary.isDead = false
		n.runFor(600 * time.Millisecond)
	}
	if n.changeCount != 1 {
		t.Fatalf("the primary changed %d times, expected once", n.changeCount)
	}
	n.nodes[2].isDead = true
	if n.runFor(300 * time.Millisecond); n.GetTrial() == nil {
		t.Error("the standby sends no audio 300 ms after the primary's death")
	}
	n.runFor(maxToleratedStall - 250*time.Millisecond)
	n.expectPrimary(1)
}
