package bridge

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func newDTLSRecord(contentType, epoch byte, body []byte) []byte {
	header := [recordHeaderSize]byte{0: contentType, recordEpochOffset + 1: epoch}
	header[recordLengthOffset], header[recordLengthOffset+1] = byte(len(body)>>8), byte(len(body))
	return slices.Concat(header[:], body)
}

func TestOnlyTheLastFlightIsNotRepeatedWithinASecond(t *testing.T) {
	// The body resembles the header of a Finished message.
	plain := newDTLSRecord(contentHandshake, 0, bytes.Repeat([]byte{contentHandshake}, 300))
	finished := slices.Concat(newDTLSRecord(contentChangeCipherSpec, 0, []byte{1}), newDTLSRecord(contentHandshake, 1, []byte{1, 2}))
	var conn lastFlightConn
	for index, step := range []struct {
		at         time.Duration
		datagram   []byte
		isAdmitted bool
	}{
		{0, plain, true}, {flightInterval, plain, true},
		{time.Second, plain, true}, {time.Second, finished, true},
		{time.Second + flightInterval, plain, false}, {2*time.Second - 1, finished, false},
		{2 * time.Second, slices.Concat(plain, finished), true}, {2*time.Second + flightInterval, plain, false},
	} {
		if !isHandshakeDatagram(step.datagram) || conn.admitHandshake(client.Instant(1).Add(step.at), step.datagram) != step.isAdmitted {
			t.Errorf("datagram %d at %v: expected admitHandshake = %t", index, step.at, step.isAdmitted)
		}
	}
	for _, firstByte := range []byte{0, 1, 21, 23, 128} {
		if isHandshakeDatagram([]byte{firstByte}) {
			t.Errorf("a datagram with the first byte %d counts as part of the handshake", firstByte)
		}
	}
}

// The publisher repeats its lost answer only when the gateway repeats its last flight.
func TestGatewayWaitsASecondForAPublishersLastFlight(t *testing.T) {
	t.Parallel()
	pair := createPeerPair(t, true, false)
	requireValue(pair.remote.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio))
	pair.socket.dropsFinished.Store(true)
	startedAt := time.Now()
	pair.connectPeers(t)
	if elapsed := time.Since(startedAt); elapsed < lastFlightInterval {
		t.Errorf("the peers connected after %v, expected at least %v", elapsed, lastFlightInterval)
	}
}

// The publisher behaves as ffmpeg does after the loss of its last flight: it sends media, and answers no repeated flight.
func TestPublisherConnectsWithoutRepeatingItsLostLastFlight(t *testing.T) {
	t.Parallel()
	const timeout, frameDuration = 2 * lastFlightInterval, 20 * time.Millisecond
	pair := createPeerPair(t, true, false)
	track := requireValue(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus}, "audio", "encoder"))
	requireValue(pair.remote.AddTrack(track))
	pair.socket.dropsEveryFinished.Store(true)
	pair.exchangeDescriptions(t)
	waitUntil(t, "the publisher is connected", func() bool { return pair.remote.ConnectionState() == webrtc.PeerConnectionStateConnected })
	for deadline := time.Now().Add(timeout); !pair.hasConnected.Load() && time.Now().Before(deadline); time.Sleep(frameDuration) {
		requireSuccess(t, track.WriteSample(media.Sample{Data: []byte{0xf8, 0xff, 0xfe}, Duration: frameDuration}))
	}
	var err error
	if !pair.hasConnected.Load() {
		err = fmt.Errorf("the gateway's session is not connected after %v of media", timeout)
	}
	knownbug.ExpectFailure(t, "K388", err)
}

func FuzzHasFinishedMessage(f *testing.F) {
	f.Add(newDTLSRecord(contentHandshake, 1, nil))
	f.Add(newDTLSRecord(contentHandshake, 0, make([]byte, 40))[:20])
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if hasFinishedMessage(slices.Concat(newDTLSRecord(contentHandshake, 0, []byte{1}), datagram)) != hasFinishedMessage(datagram) {
			t.Errorf("a leading record of epoch 0 changes the result for %x", datagram)
		}
	})
}
