package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// batchCounter counts the instants at which datagrams arrive.
type batchCounter struct {
	*rawClient
	arrivedAt  timeline.Instant
	batchCount int
}

func (b *batchCounter) HandleDatagram(now timeline.Instant, conn link.ConnID, datagram []byte) {
	if now.Sub(b.arrivedAt) > time.Millisecond {
		b.batchCount++
	}
	b.arrivedAt = now
	b.rawClient.HandleDatagram(now, conn, datagram)
}

// countBatchesToNode returns the frames that a child of a core gets in 2 s, and the batches in which they arrive.
func countBatchesToNode(t *testing.T, options clusterOptions) (frameCount, batchCount int) {
	c, _ := startClass(t, options)
	process := c.AddNode(subtreeNode, 0, c.clock)
	hub := &batchCounter{rawClient: &rawClient{client: client{cluster: c, process: process, host: process.AddHost(0)}}}
	hub.upstream = stream.NewUpstream(stream.NewHost(hub.host.GetNetwork()), c.route, hub.rawClient)
	hub.source = hub.upstream.AddSource(link.Address{Node: firstCore}, stream.Policy{IsProvisioned: true})
	hub.source.SetDemand(stream.Demand{Active: true, Video: wire.AllVideo, Delay: time.Second})
	hub.host.Start(hub)
	c.RunFor(3 * time.Second)
	hub.batchCount, hub.frames = 0, nil
	c.RunFor(2 * time.Second)
	return len(hub.frames), hub.batchCount
}

func TestCoreSendsToAHubOncePerHeartbeat(t *testing.T) {
	if frameCount, batchCount := countBatchesToNode(t, clusterOptions{}); batchCount > 101 || frameCount < 150 {
		t.Errorf("%d frames arrived in %d batches in 2 s, expected at least 150 in at most 101", frameCount, batchCount)
	}
}

func TestCoreSendsToARecorderWithEverySecondHeartbeat(t *testing.T) {
	if frameCount, batchCount := countBatchesToNode(t, clusterOptions{recorder: subtreeNode}); batchCount > 51 || frameCount < 149 {
		t.Errorf("%d frames arrived in %d batches in 2 s, expected at least 149 in at most 51", frameCount, batchCount)
	}
}

func TestCoresBatchTheirFramesOnlyWhileNoVoiceOnStageDependsOnThem(t *testing.T) {
	// Each second has 50 heartbeats, 13 keepalives and 10 watermarks. Frames that leave at once take 100 further packets.
	const maxPacedCount, minUnpacedCount = 75, 110
	for name, injectFault := range map[string]func(c *cluster, speaker *person){
		"steady": nil,
		"the speaker does not reach the teacher's core": func(c *cluster, speaker *person) {
			c.setPartition(true, speaker.process, firstCore)
		},
		"two other cores are cut off from each other": func(c *cluster, _ *person) {
			c.setPartition(true, c.processes[secondCore], thirdCore)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
			speaker, _ := startSpeaker(c, teacher)
			if injectFault != nil {
				injectFault(c, speaker)
			}
			c.RunFor(3 * time.Second)
			path := c.GetNodePath(firstCore, secondCore)
			earlierCount := path.GetStats().SentPackets
			c.RunFor(time.Second)
			switch count := path.GetStats().SentPackets - earlierCount; {
			case injectFault == nil && count > maxPacedCount:
				t.Errorf("the teacher's core sent a peer %d packets in 1 s, expected at most %d", count, maxPacedCount)
			case injectFault != nil && count < minUnpacedCount:
				t.Errorf("the teacher's core sent a peer %d packets in 1 s, expected at least %d", count, minUnpacedCount)
			}
			teacher.checkHears(speaker)
		})
	}
}

func TestSpareCoreTakesVideoOnlyOnceAnotherCoreHasFailed(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
	// The video has 800 kbit/s, and its keyframes are 10 s apart.
	teacher.videoSize, teacher.keyframeInterval = 4000, 250
	viewer := c.joinAt("aziz", firstRelay)
	c.RunFor(3 * time.Second)
	measureRate := func(from link.NodeID) uint64 {
		path := c.GetNodePath(from, thirdCore)
		earlierSize := path.GetStats().SentBytes
		c.RunFor(time.Second)
		return 8 * (path.GetStats().SentBytes - earlierSize) / 1000
	}
	if rate := measureRate(firstCore); rate > 200 {
		t.Errorf("the spare core gets %d kbit/s while all cores work, expected at most 200", rate)
	}
	c.RunFor(6500 * time.Millisecond)
	c.processes[firstCore].Kill()
	if rate := measureRate(secondCore); rate < 600 {
		t.Errorf("the spare core gets %d kbit/s after a failure, expected at least 600", rate)
	}
	c.processes[secondCore].Kill()
	c.RunFor(2 * time.Second)
	shownCount := len(viewer.shown)
	if c.RunFor(time.Second); len(viewer.shown)-shownCount < 20 {
		t.Errorf("%d frames were shown in the third second after the next failure, expected at least 20", len(viewer.shown)-shownCount)
	}
}
