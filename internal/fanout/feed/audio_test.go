package feed

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestFeedSelectsTheAudioLayerOfItsLink(t *testing.T) {
	const now = timeline.Instant(1e6)
	buffer := NewBuffer(new(timeline.Clock))
	buffer.AddFrame(now, &wire.Frame{LowSize: 3, Payload: []byte("full+low")}, false)
	buffer.AddFrame(now, &wire.Frame{Sequence: 1, Payload: []byte("only")}, false)
	getPayload := func(feed *Feed, at timeline.Instant, index uint32) string {
		reader := codec.NewReader(feed.selectAudioChunk(buffer.audio.At(index), feed.selectsLowAudio(at)))
		return string(wire.ReadFrame(&reader).Payload)
	}
	for name, test := range map[string]struct {
		mode                     Mode
		kbps                     congestion.Rate
		lossRate                 float64
		isUrgent, keepsFullAudio bool
		expected                 string
	}{
		"narrow and lossy": {kbps: 450, lossRate: 0.2, expected: "low"},
		"narrow and clean": {kbps: 450, expected: "full+"},
		"wide and lossy":   {kbps: 1200, lossRate: 0.2, expected: "full+"},
		"that, on stage":   {kbps: 1200, lossRate: 0.2, isUrgent: true, expected: "low"},
		"a gateway":        {kbps: 450, lossRate: 0.2, keepsFullAudio: true, expected: "full+"},
		"a node":           {mode: ModeNode, kbps: 450, lossRate: 0.2, expected: "full+low"},
	} {
		session := stream.NewSession(now, stream.NewHost(link.Network(nil)), 1, stream.Policy{IsUrgent: test.isUrgent})
		session.AssumeLoss(test.lossRate)
		session.Path.AssumeCapacity(test.kbps * congestion.Kbps)
		feed := NewFeed(test.mode, buffer, &session)
		feed.KeepsFullAudio = test.keepsFullAudio
		if layered, plain := getPayload(&feed, now, 0), getPayload(&feed, now, 1); layered != test.expected || plain != "only" {
			t.Errorf("%s: the payloads are %q and %q, expected %q and \"only\"", name, layered, plain, test.expected)
		}
		session.Path.AssumeCapacity(10_000 * congestion.Kbps)
		soon, later := getPayload(&feed, now.Add(time.Second), 0), getPayload(&feed, now.Add(lowAudioHold), 0)
		if soon != test.expected || later == "low" {
			t.Errorf("%s: after the link has widened, the payloads are %q and then %q", name, soon, later)
		}
	}
}
