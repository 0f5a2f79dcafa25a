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

func TestCoreSendsToAHubOncePerHeartbeat(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	process := c.AddNode(subtreeNode, 0, c.clock)
	hub := &batchCounter{rawClient: &rawClient{client: client{cluster: c, process: process, host: process.AddHost(0)}}}
	hub.upstream = stream.NewUpstream(stream.NewHost(hub.host.GetNetwork()), c.route, hub.rawClient)
	hub.source = hub.upstream.AddSource(link.Address{Node: firstCore}, stream.Policy{IsProvisioned: true})
	hub.source.SetDemand(stream.Demand{Active: true, Video: wire.AllVideo, Delay: time.Second})
	hub.host.Start(hub)
	c.RunFor(3 * time.Second)
	hub.batchCount, hub.frames = 0, nil
	c.RunFor(2 * time.Second)
	if hub.batchCount > 101 || len(hub.frames) < 150 {
		t.Errorf("%d frames arrived in %d batches in 2 s, expected at least 150 in at most 101", len(hub.frames), hub.batchCount)
	}
}
