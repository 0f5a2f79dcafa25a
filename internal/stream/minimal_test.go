package stream

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// sequenceRecorder is a network that passes each datagram to its own session, and notes the frames' sequence numbers.
type sequenceRecorder struct {
	link.Network
	now       timeline.Instant
	session   Session
	sequences []uint32
}

func (r *sequenceRecorder) Send(_ link.ConnID, datagrams [][]byte) {
	for _, datagram := range datagrams {
		r.session.Receive(r.now, datagram, r)
	}
}

func (*sequenceRecorder) AcceptsChunk(wire.ChunkKind) bool { return true }

func (r *sequenceRecorder) HandleChunk(_ timeline.Instant, chunk *wire.Chunk) {
	r.sequences = append(r.sequences, chunk.Frame.Sequence)
}

func TestFramesBesideABundleKeepTheirHeaders(t *testing.T) {
	now := timeline.Instant(0).Add(time.Minute)
	encodeFrame := func(sequence uint32) []byte {
		capture := timeline.ClassTime(0).Add(time.Duration(sequence) * wire.AudioFrameDuration)
		return wire.AppendFrame(nil, &wire.Frame{Sequence: sequence, Capture: capture, Payload: make([]byte, 30)})
	}
	receiver := &sequenceRecorder{now: now, session: NewSession(now, NewHost(nil), 1, Policy{})}
	sender := NewSession(now, NewHost(receiver), 1, Policy{Delay: MinimalDelay, Tick: wire.MinimalTick, LongTick: wire.MinimalTick})
	var context wire.AudioContext
	sender.QueueChunk(TeacherAudioQueue, encodeFrame(1), now)
	sender.QueueAudioBundle(TeacherAudioQueue, context.AppendAudio(context.AppendAudio(nil, encodeFrame(2)), encodeFrame(3)), now)
	sender.QueueChunk(TeacherAudioQueue, encodeFrame(4), now)
	sender.Flush(now, Annotations{})
	if expected := []uint32{1, 2, 3, 4}; !slices.Equal(receiver.sequences, expected) {
		t.Errorf("the frames %v arrived, expected %v", receiver.sequences, expected)
	}
}
