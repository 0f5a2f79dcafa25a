package stream

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/wire"
)

const audienceDelay = 900 * time.Millisecond

var (
	audience  = Policy{Delay: audienceDelay}
	cleanLink = netem.Params{Delay: 20 * time.Millisecond}
	badLink   = netem.Params{
		Delay: 30 * time.Millisecond, Jitter: 8 * time.Millisecond, LossRate: 0.4, ReorderRate: 0.05, DuplicateRate: 0.02,
	}
)

// setFirstIndex starts an empty ring.Queue at index, which would otherwise take billions of pushes.
func setFirstIndex(queue any, index uint32) {
	for _, name := range []string{"start", "end"} {
		field := reflect.ValueOf(queue).Elem().FieldByName(name)
		reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().SetUint(uint64(index))
	}
}

// checkDelivery sends audio, video and messages for ten seconds, and checks what arrives after the
// first two, in which the session measures the link.
func checkDelivery(t *testing.T, p *pair) {
	t.Helper()
	const frameCount, warmupCount = 500, 100
	getVideoSize := func(sequence uint32) int { return 1 + int(sequence*397%2500) }
	audio, video, messages := map[uint32]bool{}, map[uint32]bool{}, map[uint32]bool{}
	start := p.now
	p.receiver.handle = func(chunk *wire.Chunk) {
		frame := &chunk.Frame
		isCounted := frame.Sequence >= warmupCount && p.now-start-time.Duration(frame.Sequence)*wire.AudioFrameDuration <= audienceDelay
		switch {
		case chunk.Kind == wire.ChunkEvent:
			messages[binary.BigEndian.Uint32(chunk.Body)] = true
		case frame.IsAudio() && bytes.Equal(frame.Payload, makePayload(frame.Sequence, 80)):
			if isCounted {
				audio[frame.Sequence] = true
			}
		case !frame.IsAudio() && !video[frame.Sequence] &&
			bytes.Equal(frame.Payload, makePayload(frame.Sequence, getVideoSize(frame.Sequence))):
			if isCounted {
				video[frame.Sequence] = true
			}
		default:
			t.Fatalf("frame %d of track %d is corrupt or its block was delivered twice", frame.Sequence, frame.Stream.Track)
		}
	}
	sequence, session := uint32(0), &p.sender.session
	p.runFor(frameCount*wire.AudioFrameDuration, func() {
		p.queueTeacherAudio(sequence)
		event := wire.AppendBody(nil, wire.ChunkEvent, binary.BigEndian.AppendUint32(nil, sequence))
		session.QueueChunk(EventQueue, event, p.sender.getNow())
		if sequence%2 == 0 {
			p.queueVideo(sequence, getVideoSize(sequence))
		}
		sequence++
	})
	p.runFor(5*time.Second, nil)
	const countedCount = frameCount - warmupCount
	if len(messages) != frameCount || len(audio) < countedCount*99/100 || len(video) < countedCount/2*9/10 {
		t.Errorf("%d of %d messages arrived; on time: %d of %d audio and %d of %d video frames",
			len(messages), frameCount, len(audio), countedCount, len(video), countedCount/2)
	}
	if session.GetQueueLength(EventQueue)+session.GetQueueLength(TeacherAudioQueue) != 0 ||
		p.receiver.session.host.Stats.MalformedDatagrams+session.host.Stats.MalformedDatagrams != 0 {
		t.Errorf("a queue is not empty or a datagram was malformed: %+v", session.host.Stats)
	}
}

func TestSessionDeliversUnderSeededLoss(t *testing.T) {
	for name, params := range map[string]netem.Params{
		"clean": cleanLink, "independent": badLink, "bursts": {Delay: 30 * time.Millisecond, BurstLossRate: 0.2},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) { checkDelivery(t, newPair(params, audience, seed)) })
		}
	}
}

// Block numbers have 16 bits on the wire, so each of these starts also wraps or changes their sign.
func TestPacketAndBlockNumbersWrapAt40PercentLoss(t *testing.T) {
	for _, first := range []uint32{1<<15 - 150, 1<<31 - 150, math.MaxUint32 - 150} {
		p := newPair(badLink, audience, uint64(first))
		for _, session := range []*Session{&p.sender.session, &p.receiver.session} {
			setFirstIndex(&session.sent, first)
			setFirstIndex(&session.blocks, first)
			for queueID := range session.queues {
				setFirstIndex(&session.queues[queueID].items, first)
			}
		}
		checkDelivery(t, p)
	}
}

func TestReceiveLossIsMeasuredAtHighPacketNumbers(t *testing.T) {
	p := newPair(netem.Params{Delay: 20 * time.Millisecond, LossRate: 0.2}, audience, 1)
	setFirstIndex(&p.sender.session.sent, 3<<30)
	p.runFor(100*time.Second, func() { p.sender.session.QueuePing(0) })
	if rate := p.receiver.session.GetReceiveLoss().GetRate(); math.Abs(rate-0.2) > 0.06 {
		t.Errorf("loss rate = %.2f, expected 0.2", rate)
	}
}

func TestPageSurvivesLossAndAnOutage(t *testing.T) {
	p := newPair(badLink, audience, 1)
	outage := badLink
	outage.Outage = true
	p.sender.path.SetParams(200*time.Millisecond, outage)
	p.sender.path.SetParams(4*time.Second, badLink)
	expected := makePayload(1, 60*wire.MaxBodySize+1)
	for index, data := range slices.Collect(slices.Chunk(expected, wire.MaxBodySize)) {
		fragment := wire.PageFragment{Transfer: 1, TotalSize: len(expected), Index: index, Data: data}
		p.sender.session.QueueChunk(BulkQueue, wire.AppendPageFragment(nil, &fragment), OriginBulk)
	}
	var pages [][]byte
	p.receiver.handle = func(chunk *wire.Chunk) { pages = append(pages, chunk.Body) }
	if p.runFor(30*time.Second, nil); len(pages) != 1 || !bytes.Equal(pages[0], expected) {
		t.Errorf("received %d pages, expected one intact", len(pages))
	}
}

func TestPeerThatNeverAcknowledgesCostsBoundedState(t *testing.T) {
	p := newPair(netem.Params{Outage: true}, audience, 1)
	session := &p.sender.session
	p.runFor(time.Minute, func() {
		for queueID := range queueCount {
			session.QueueChunk(queueID, wire.AppendBody(nil, wire.ChunkEvent, []byte{1}), p.sender.getNow())
		}
		p.queueVideo(0, 100)
	})
	if session.sent.Len() > maxSentCount || session.blocks.Len() > maxBlockCount || session.GetQueueLength(EventQueue) > maxQueueLength {
		t.Errorf("the session holds %d packets, %d blocks and %d messages",
			session.sent.Len(), session.blocks.Len(), session.GetQueueLength(EventQueue))
	}
	stats := session.host.Stats
	if stats.OverflowedChunks == 0 || stats.ExpiredAudioFrames == 0 || stats.ExpiredBlocks == 0 || session.TakeLostVideo() == 0 {
		t.Errorf("a drop was not reported: %+v", stats)
	}
}

func TestPeerOffsetIsMeasured(t *testing.T) {
	p := newPair(badLink, audience, 1)
	p.runFor(5*time.Second, func() { p.sender.session.QueuePing(0) })
	expected := p.receiver.origin.Sub(p.sender.origin)
	if offset := p.sender.session.Path.GetPeerOffset(); (offset - expected).Abs() > 5*time.Millisecond {
		t.Errorf("peer offset = %v, expected %v", offset, expected)
	}
}

// FuzzReceive injects datagrams, separated by "\xff\xff", into both ends of a session in full flow.
func FuzzReceive(f *testing.F) {
	separator := []byte{0xff, 0xff}
	f.Add(wire.AppendAck(nil, &wire.Ack{
		Largest: 9, SentAt: 1 << 50, Bitmap: []byte{0x55, 3}, Arrivals: []wire.Arrival{{Distance: 0}, {Distance: 2, Age: time.Hour}},
	}))
	f.Add(bytes.Join([][]byte{
		wire.AppendShard(nil, wire.Shard{Block: 900, Index: 200, SourceCount: 2, Data: []byte{1, 2}}),
		wire.AppendShard(nil, wire.Shard{Block: 900, Index: 201, SourceCount: 2, Data: []byte{3, 4}}),
		wire.AppendPageFragment(nil, &wire.PageFragment{Transfer: 2, TotalSize: 1001, Index: 1, Data: []byte{5}}),
	}, separator))
	f.Fuzz(func(_ *testing.T, input []byte) {
		policy := Policy{Delay: audienceDelay, IsUrgent: len(input)%2 == 0}
		p := newPair(netem.Params{Delay: 10 * time.Millisecond, LossRate: 0.2}, policy, 1)
		produce := func() {
			p.queueVideo(0, 1500)
			p.sender.session.QueueChunk(TeacherAudioQueue, wire.AppendFrame(nil, &wire.Frame{}), p.sender.getNow())
		}
		p.runFor(200*time.Millisecond, produce)
		for _, chunks := range bytes.SplitN(input, separator, 16) {
			for _, e := range []*endpoint{p.sender, p.receiver} {
				header := wire.Header{PacketNumber: e.session.acknowledger.received.largest + 1}
				e.session.Receive(e.getNow(), append(wire.AppendHeader(nil, header), chunks...), e)
				e.session.Receive(e.getNow(), chunks, e)
			}
			p.runFor(60*time.Millisecond, produce)
		}
	})
}
