package classtest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// sendChunks does nothing while the client is disconnected.
func (r *rawClient) sendChunks(chunks []byte) {
	r.host.Call(func(timeline.Instant) {
		if r.source.Session != nil {
			r.source.Session.QueueChunk(stream.MessageQueue, chunks, stream.OriginBulk)
			r.source.RequestFlush()
		}
	})
}

// countLimitedConnections returns the number of connections that any core or relay has closed at a limit.
func (c *cluster) countLimitedConnections() (count uint64) {
	for _, core := range c.cores {
		count += core.GetStats().RateLimitedConnections
	}
	for _, relay := range c.relays {
		count += relay.GetStats().RateLimitedConnections
	}
	return count
}

// encodeShards returns a datagram's chunks: shards of the largest block, of which shardsPerBlock from firstIndex on share a block.
func encodeShards(datagramIndex, firstIndex, shardsPerBlock int) (chunks []byte) {
	const shardCount = 100
	for index := datagramIndex * shardCount; index < (datagramIndex+1)*shardCount; index++ {
		chunks = wire.AppendShard(chunks, wire.Shard{
			Block: uint16(index / shardsPerBlock), Index: uint8(firstIndex + index%shardsPerBlock), SourceCount: wire.MaxSourceShardCount,
			Data: []byte{0}, OmittedSize: wire.LargeShardSize - 1,
		})
	}
	return chunks
}

func TestStudentWhoseChunksCauseExcessiveWorkIsDisconnected(t *testing.T) {
	for name, encodeChunks := range map[string]func(index int) []byte{
		"acknowledgements": func(int) []byte { return bytes.Repeat(wire.AppendAck(nil, &wire.Ack{SentAt: 1}), 230) },
		"new blocks":       func(index int) []byte { return encodeShards(index, 0, 1) },
		"parity":           func(index int) []byte { return encodeShards(index, 64, wire.MaxSourceShardCount) },
		"page requests": func(index int) (chunks []byte) {
			for offset := range 50 {
				chunks = wire.AppendPageRequest(chunks, &wire.PageRequest{Version: uint32(1 + 50*index + offset)})
			}
			return chunks
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
			speaker.process.Kill()
			raw := connectRaw(speaker.client, firstCore)
			for index := 0; index < 500 && c.countLimitedConnections() == 0; index++ {
				raw.sendChunks(encodeChunks(index))
				c.RunFor(time.Millisecond)
			}
			if viewer.checkHears(teacher); c.countLimitedConnections() == 0 {
				t.Error("no connection was closed")
			}
		})
	}
}

func TestNewConnectionGetsNoNewWorkBudget(t *testing.T) {
	c, _, speaker, _ := startSettledClass(t, clusterOptions{})
	speaker.host.Call(speaker.Close)
	// Each connection takes over half of the budget.
	for index := range uint64(2) {
		raw := connectRaw(speaker.client, firstCore)
		for datagramIndex := range 6 {
			raw.sendChunks(encodeShards(datagramIndex, 0, 1))
		}
		c.RunFor(50 * time.Millisecond)
		raw.host.Call(func(timeline.Instant) { raw.upstream.Close() })
		if count := c.countLimitedConnections(); count != index {
			t.Fatalf("%d connections were closed after connection %d, expected %d", count, index, index)
		}
	}
}

func TestSubscriptionsOfAllConnectionsShareTheWorkBudget(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	clients := []*rawClient{c.addObserver()}
	for range 7 {
		clients = append(clients, connectRaw(clients[0].client, firstRelay))
	}
	// Each connection stays within its own burst.
	for index := range uint32(80) {
		for _, raw := range clients {
			raw.sendChunks(wire.AppendSubscription(nil, &wire.Subscription{Version: 10 + index, Active: index%2 == 0}))
		}
		c.RunFor(time.Millisecond)
	}
	if c.RunFor(100 * time.Millisecond); c.countLimitedConnections() == 0 {
		t.Error("no connection was closed")
	}
}

func TestHonestClientsAtHighLossStayWithinTheirBudgets(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
	// The teacher sends 9.6 Mbit/s, and each speaker 0.9.
	teacher.layerCount, teacher.videoSize = wire.LayerCount, 8000
	students := c.joinStudents(class.StudentSlotCount+1, cleanLink)
	for _, student := range students[1:] {
		teacher.promoteStudent(student)
		student.videoSize = 4500
	}
	c.RunFor(5 * time.Second)
	for _, p := range append(students, teacher) {
		p.allowsEarlyStamps = true
		p.setLink(badLink)
	}
	for stroke := range uint64(200) {
		teacher.submitRequest(makeDraw(stroke, 0, 100))
		c.RunFor(50 * time.Millisecond)
	}
	if students[0].checkHears(teacher); c.countLimitedConnections() > 0 {
		t.Errorf("%d connections were closed", c.countLimitedConnections())
	}
}

func TestFramesWithWrappingSequenceNumbersAreForwardedOnce(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
	speaker, id := startSpeaker(c, teacher)
	speaker.process.Kill()
	observer, raw := c.addObserver(), connectRaw(speaker.client, firstCore)
	const frameCount, marker = 6, 200
	for index := range uint32(frameCount) {
		raw.sendFrame(wire.Frame{Stream: id, Sequence: index * 0x55555555, Capture: timeline.ClassTime(index)}, marker, 40)
	}
	if c.RunFor(time.Second); observer.countFrames(marker) == 0 || observer.countFrames(marker) > frameCount {
		t.Errorf("the viewer got %d frames, expected 1 to %d", observer.countFrames(marker), frameCount)
	}
}

func TestPublishingLimitHoldsAcrossAllCores(t *testing.T) {
	for role, framesPerSecond := range map[link.Role]int{link.RoleStudent: 100, link.RoleTeacher: 200} {
		t.Run(fmt.Sprint("role ", role), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
			publisher, id := startSpeaker(c, teacher)
			if role == link.RoleTeacher {
				publisher, id = teacher, wire.StreamID{}
			}
			publisher.publishAt = timeline.Never
			observer := c.addObserver()
			var clients []*rawClient
			for _, node := range c.route.Cores {
				clients = append(clients, connectRaw(publisher.client, node))
			}
			const seconds, burstSeconds, marker = 10, 6, 200
			for index := range 1000 * seconds {
				clients[index%len(clients)].sendFrame(wire.Frame{Stream: id, Sequence: uint32(1<<20 + index)}, marker, 40)
				c.RunFor(time.Millisecond)
			}
			if count := observer.countFrames(marker); count < framesPerSecond*seconds/2 || count > framesPerSecond*(seconds+burstSeconds) {
				t.Errorf("the viewer got %d frames in %d s, at a limit of %d a second", count, seconds, framesPerSecond)
			}
		})
	}
}

func TestStudentWhoMayGetOnlyTheTeachersAudioGetsNoPage(t *testing.T) {
	c, teacher, _, _ := startSettledClass(t, clusterOptions{})
	for stroke := range uint64(100) {
		teacher.submitRequest(makeDraw(stroke, 0, 180))
	}
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[firstRelay], firstCore, secondCore)
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "observer"})
	c.RunFor(time.Second)
	raw, request := c.addObserver(), wire.PageRequest{Version: 1}
	request.Pages.Add(0)
	raw.sendChunks(wire.AppendPageRequest(nil, &request))
	if c.RunFor(5 * time.Second); raw.link.Down.GetStats().SentBytes > 30_000 {
		t.Errorf("the banned student got %d bytes, expected no part of a page of 90,000", raw.link.Down.GetStats().SentBytes)
	}
}
