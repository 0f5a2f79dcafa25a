package stream

import (
	"bytes"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/wire"
)

// The block needs more shards than it has indexes.
func TestLargestFrameArrivesAtHeavyLoss(t *testing.T) {
	for seed := range uint64(10) {
		p := newPair(netem.Params{Delay: 20 * time.Millisecond, LossRate: 0.4}, Policy{Delay: MaxAudioAge}, seed)
		p.sender.session.AssumeLink(p.sender.getNow(), &wire.Subscription{LossPercent: 40, CapacityKbps: 10_000})
		var payload []byte
		p.receiver.handle = func(chunk *wire.Chunk) { payload = bytes.Clone(chunk.Frame.Payload) }
		p.queueVideo(1, wire.MaxVideoPayloadSize)
		p.runFor(2*time.Second, func() {})
		if !bytes.Equal(payload, makePayload(1, wire.MaxVideoPayloadSize)) || p.sender.session.TakeLostVideo() != 0 {
			t.Errorf("seed %d: %d bytes arrived, expected an acknowledged frame of %d", seed, len(payload), wire.MaxVideoPayloadSize)
		}
	}
}
