package relay

import (
	"maps"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/fanout/feed"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// runUntilSend returns the time until the first viewer's next batch.
func (h *harness) runUntilSend() time.Duration {
	start := h.now
	for h.viewers[0].largestSentAt <= start {
		h.runFor(time.Millisecond)
	}
	return h.now.Sub(start)
}

func (h *harness) findLongestInterval() (longest time.Duration) {
	for range 20 {
		longest = max(longest, h.runUntilSend())
	}
	return longest
}

func TestTickIsLongOnlyOnAPathWithSpareCapacity(t *testing.T) {
	for capacityKbps, expected := range map[uint32]time.Duration{10_000: wire.LongTick, 2_000: feed.CleanTick} {
		if longest := newHarnessWithCapacity(1, capacityKbps).findLongestInterval(); longest != expected {
			t.Errorf("at %d kbit/s the longest interval between batches is %v, expected %v", capacityKbps, longest, expected)
		}
	}
}

func TestRepairDoesNotWaitForALongTick(t *testing.T) {
	h := newHarness(1)
	h.runUntilSend()
	// The packet before the newest is missing.
	h.ack.Largest, h.ack.SentAt, h.ack.Arrivals[0].Age, h.ack.Bitmap[0] = h.viewers[0].largest, h.now, 0, 0xfd
	h.worker.HandleDatagram(h.now, 1, wire.AppendAck(h.startDatagram(0), &h.ack))
	if delay, count := h.runUntilSend(), h.worker.GetStats().RepairShards; delay > feed.CleanTick/2 || count != 1 {
		t.Errorf("%d parity shards were sent after %v, expected 1 within %v", count, delay, feed.CleanTick/2)
	}
}

func TestWorkerThatWaitsForItsCPULengthensAndAnnouncesTheTick(t *testing.T) {
	c := newBusyCluster(false, 0)
	c.frameSizes[2] = 4800
	viewers := c.addViewers(100, link.ClassRoute{ID: 1})
	checkTicks := func(expected time.Duration) {
		t.Helper()
		for index, viewer := range viewers {
			if tick, level := viewer.GetPeerLongTick(), c.worker.GetStats().ShedLevel; tick != expected || level != 0 {
				t.Fatalf("viewer %d has a tick of %v at shed level %d, expected %v and 0", index, tick, level, expected)
			}
		}
	}
	c.runFor(5 * time.Second)
	c.wakeDelay += 100 * time.Millisecond
	c.runFor(time.Second)
	checkTicks(wire.LongTick)
	for range 100 {
		c.wakeDelay += 2 * time.Millisecond
		c.runFor(10 * time.Millisecond)
	}
	checkTicks(180 * time.Millisecond)
	c.runFor(5 * time.Second)
	checkTicks(wire.LongTick)
}

// A larger batch makes audio late when a link narrows behind a deep queue.
func TestSaturatedWorkerKeepsTheUsualTickForALargeLayer(t *testing.T) {
	c := newBusyCluster(false, 0)
	viewer := c.addViewers(1, link.ClassRoute{ID: 1})[0]
	for range 500 {
		c.wakeDelay += 2 * time.Millisecond
		c.runFor(10 * time.Millisecond)
	}
	if tick := viewer.GetPeerLongTick(); tick != wire.LongTick {
		t.Errorf("the tick is %v, expected %v", tick, wire.LongTick)
	}
}

func TestAnswerLeavesInTheWakeUpInWhichItArrives(t *testing.T) {
	h := newHarness(1)
	h.runUntilSend()
	h.now = h.now.Add(fanout.WakeInterval + 100*time.Microsecond)
	h.worker.server.SendAnswer(h.now, 1, &class.Answer{Sequence: 1, Outcome: class.OutcomeAccepted})
	if h.worker.Advance(h.now); h.viewers[0].largestSentAt != h.now {
		t.Errorf("the last send was %v ago, expected 0", h.now.Sub(h.viewers[0].largestSentAt))
	}
}

func TestStudentFromTheStageKeepsTheUsualTickAtASaturatedWorker(t *testing.T) {
	c := newBusyCluster(false, 0)
	c.frameSizes[2] = 4800
	c.state.Stage[1].User, c.state.Stage[1].Invitation = "2", 1
	runSaturated := func() {
		for range 500 {
			c.wakeDelay += 2 * time.Millisecond
			c.runFor(10 * time.Millisecond)
		}
	}
	other := c.addViewers(1, link.ClassRoute{ID: 1})[0]
	runSaturated()
	speaker := c.addViewers(1, link.ClassRoute{ID: 1})[0]
	runSaturated()
	if speaker.GetPeerLongTick() != wire.LongTick || other.GetPeerLongTick() <= wire.LongTick {
		t.Errorf("the ticks are %v and %v, expected %v and a longer one", speaker.GetPeerLongTick(), other.GetPeerLongTick(), wire.LongTick)
	}
}

func TestOnlyADenseWorkerLengthensTheTickWithCPUTimeToSpare(t *testing.T) {
	for viewerCount, expected := range map[int]time.Duration{399: wire.LongTick, 400: 160 * time.Millisecond} {
		if longest := newHarness(viewerCount).findLongestInterval(); longest != expected {
			t.Errorf("with %d viewers the longest interval between batches is %v, expected %v", viewerCount, longest, expected)
		}
	}
}

// runUntilBatch is runUntilSend, and counts the batch's chunks by kind.
func (h *harness) runUntilBatch(t *testing.T) (delay time.Duration, chunkCounts map[wire.ChunkKind]int) {
	chunkCounts = map[wire.ChunkKind]int{}
	h.observeBatch = func(datagrams [][]byte) {
		for _, datagram := range datagrams {
			var audio wire.AudioContext
			_, reader, err := wire.ReadHeader(datagram)
			for chunk := (wire.Chunk{}); err == nil && reader.Len() > 0; err = reader.Err() {
				audio.ReadChunk(&reader, &chunk)
				chunkCounts[chunk.Kind]++
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	return h.runUntilSend(), chunkCounts
}

func TestRepairAtADenseWorkerIsPromptAndKeepsThePhase(t *testing.T) {
	// The parent sends an audio frame and a heartbeat every 20 ms. A repair carries a heartbeat that has arrived since the batch.
	for ackDelay, expected := range map[time.Duration]map[wire.ChunkKind]int{
		0:                     {wire.ChunkShard: 1},
		20 * time.Millisecond: {wire.ChunkShard: 1, wire.ChunkHeartbeat: 1},
	} {
		h := newHarness(400)
		if _, counts := h.runUntilBatch(t); counts[wire.ChunkFrame] != 8 || counts[wire.ChunkHeartbeat] != 1 {
			t.Errorf("the batch before the repair has the chunks %v, expected 8 audio frames and a heartbeat", counts)
		}
		h.runFor(ackDelay)
		parityCount := h.worker.GetStats().RepairShards
		h.ack.Largest, h.ack.SentAt, h.ack.Arrivals[0].Age, h.ack.Bitmap[0] = h.viewers[0].largest, h.now, ackDelay, 0xfd
		h.worker.HandleDatagram(h.now, 1, wire.AppendAck(h.startDatagram(0), &h.ack))
		h.ack.Bitmap[0] = 0xff
		delay, counts := h.runUntilBatch(t)
		parityCount = h.worker.GetStats().RepairShards - parityCount
		if delay > fanout.WakeInterval || parityCount != 1 || !maps.Equal(counts, expected) {
			t.Errorf("ackDelay %v: the chunks %v with %d parity shards were sent after %v, expected %v with 1 within %v",
				ackDelay, counts, parityCount, delay, expected, fanout.WakeInterval)
		}
		if interval := ackDelay + delay + h.runUntilSend(); interval != 160*time.Millisecond {
			t.Errorf("ackDelay %v: the batches around the repair are %v apart, expected 160ms", ackDelay, interval)
		}
	}
}
