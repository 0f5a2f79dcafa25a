package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"zuhra.academy/classroom/internal/timeline"
)

var (
	testMasterKey  = []byte("0123456789abcdef")
	testMasterSalt = []byte("salt-of-12-b")
)

func newTestCipher(t testing.TB) srtpCipher {
	t.Helper()
	cipher, err := newSRTPCipher(testMasterKey, testMasterSalt)
	requireNoError(t, err)
	return cipher
}

func newReferenceContext(t testing.TB) *srtp.Context {
	t.Helper()
	context, err := srtp.CreateContext(testMasterKey, testMasterSalt, srtp.ProtectionProfileAeadAes128Gcm)
	requireNoError(t, err)
	return context
}

func sealWithReference(t testing.TB, reference *srtp.Context, header rtp.Header, payload []byte) []byte {
	t.Helper()
	header.Version = 2
	plaintext, err := (&rtp.Packet{Header: header, Payload: payload}).Marshal()
	requireNoError(t, err)
	packet, err := reference.EncryptRTP(nil, plaintext, nil)
	requireNoError(t, err)
	return packet
}

func openTestPacket(receiver *srtpReceiver, packet []byte) ([]byte, srtpVerdict) {
	return receiver.openPacket(nil, packet, new([srtpSaltSize]byte))
}

func TestSenderEqualsPionAcrossRollovers(t *testing.T) {
	sender := srtpSender{srtpCipher: newTestCipher(t), ssrc: ServerSSRC, payloadType: 109}
	reference := newReferenceContext(t)
	for index := 1; index < 140_000; index++ {
		payload := bytes.Repeat([]byte{byte(index)}, 1+index%40)
		now := timeline.Instant(0).Add(time.Duration(index) * time.Second) // The timestamp wraps too.
		actual := sender.appendPacket(nil, payload, now, new([srtpSaltSize]byte))
		header := rtp.Header{PayloadType: 109, SequenceNumber: uint16(index), Timestamp: uint32(index) * 48001, SSRC: ServerSSRC}
		if expected := sealWithReference(t, reference, header, payload); !bytes.Equal(actual, expected) {
			t.Fatalf("packet %d is %x, expected %x", index, actual, expected)
		}
	}
}

func TestReceiverSurvivesRolloverUnderLossAndReordering(t *testing.T) {
	const firstSequenceNumber = 65530
	random := rand.New(rand.NewPCG(3, 4))
	reference, receiver := newReferenceContext(t), srtpReceiver{srtpCipher: newTestCipher(t)}
	type sealed struct{ packet, payload []byte }
	var window []sealed
	for index := range 200_000 {
		payload := []byte{byte(index), byte(index >> 8), byte(index >> 16)}
		packet := sealWithReference(t, reference,
			rtp.Header{SequenceNumber: uint16(firstSequenceNumber + index), SSRC: 0xfedcba98}, payload)
		// Everything before the first wrap is lost.
		if index >= 10 && random.Float64() >= 0.4 {
			window = append(window, sealed{packet, payload})
		}
		if index%1000 != 999 {
			continue
		}
		random.Shuffle(len(window), func(i, j int) { window[i], window[j] = window[j], window[i] })
		for _, expected := range window {
			if payload, verdict := openTestPacket(&receiver, expected.packet); !bytes.Equal(payload, expected.payload) {
				t.Fatalf("payload is %x with verdict %d, expected %x", payload, verdict, expected.payload)
			}
		}
		for _, duplicate := range window {
			if _, verdict := openTestPacket(&receiver, duplicate.packet); verdict != srtpReplayed {
				t.Fatalf("the verdict on duplicate %x is %d, expected srtpReplayed", duplicate.payload, verdict)
			}
		}
		window = window[:0]
	}
}

func TestReceiverVerdicts(t *testing.T) {
	reference, receiver := newReferenceContext(t), srtpReceiver{srtpCipher: newTestCipher(t)}
	decorated := rtp.Header{SSRC: 5, SequenceNumber: 100, CSRC: []uint32{1, 2}, Padding: true, PaddingSize: 7}
	requireNoError(t, decorated.SetExtension(1, []byte("mid")))
	for _, step := range []struct {
		name     string
		header   rtp.Header
		payload  string
		expected srtpVerdict
	}{
		{"padding probe", rtp.Header{SSRC: 0, SequenceNumber: 9000, Padding: true, PaddingSize: 200}, "", srtpProbe},
		{"extension, CSRCs and padding", decorated, "payload", srtpNewest},
		{"second SSRC", rtp.Header{SSRC: 6, SequenceNumber: 100}, "other", srtpNewest},
		{"jump past the window", rtp.Header{SSRC: 5, SequenceNumber: 2000 + replayWindowSize}, "new", srtpNewest},
		{"oldest in the window", rtp.Header{SSRC: 5, SequenceNumber: 2001}, "old", srtpReordered},
		{"older than the window", rtp.Header{SSRC: 5, SequenceNumber: 1999}, "", srtpReplayed},
	} {
		payload, verdict := openTestPacket(&receiver, sealWithReference(t, reference, step.header, []byte(step.payload)))
		if verdict != step.expected || string(payload) != step.payload {
			t.Errorf("%s: verdict %d and payload %q, expected %d and %q", step.name, verdict, payload, step.expected, step.payload)
		}
	}
}

func TestReceiverKeepsOneReplayWindowForEachSSRC(t *testing.T) {
	reference, receiver := newReferenceContext(t), srtpReceiver{srtpCipher: newTestCipher(t)}
	for index := range uint16(100) {
		for ssrc := range uint32(maxSSRCCount + 1) {
			// Each SSRC wraps at another index.
			header := rtp.Header{SSRC: ssrc, SequenceNumber: 65500 + 3*uint16(ssrc) + index}
			packet := sealWithReference(t, reference, header, []byte("payload"))
			expected := [2]srtpVerdict{srtpNewest, srtpReplayed}
			if ssrc == maxSSRCCount {
				expected = [2]srtpVerdict{srtpUnauthenticated, srtpUnauthenticated}
			}
			_, first := openTestPacket(&receiver, packet)
			_, second := openTestPacket(&receiver, packet)
			if actual := [2]srtpVerdict{first, second}; actual != expected {
				t.Fatalf("the verdicts on two copies of packet %d of SSRC %d are %v, expected %v", index, ssrc, actual, expected)
			}
		}
	}
}

// FuzzOpenPacket seals arbitrary headers and payloads with the right key, as a hostile client can.
func FuzzOpenPacket(f *testing.F) {
	f.Add([]byte{0x80, 111, 0, 1, 0, 0, 0, 0, 0, 0, 0, 5}, []byte("payload"))
	f.Add([]byte{0xa0, 111, 0, 0, 0, 0, 0, 0, 0, 0, 0, 5}, []byte{1, 200})
	f.Add([]byte{0xb0, 111, 0, 1, 0, 0, 0, 0, 0, 0, 0, 5, 0xbe, 0xde, 0, 0}, []byte{})
	cipher := newTestCipher(f)
	f.Fuzz(func(t *testing.T, header, plaintext []byte) {
		if len(header) < rtpHeaderSize {
			return
		}
		nonce := cipher.fillNonce(new([srtpSaltSize]byte), getSSRC(header), uint64(header[2])<<8|uint64(header[3]))
		packet := cipher.aead.Seal(bytes.Clone(header), nonce, plaintext, header)
		receiver := srtpReceiver{srtpCipher: cipher}
		payload, verdict := openTestPacket(&receiver, packet)
		if !bytes.HasPrefix(plaintext, payload) {
			t.Fatalf("payload %x is not a prefix of %x", payload, plaintext)
		}
		if _, second := openTestPacket(&receiver, packet); verdict == srtpNewest && second != srtpReplayed {
			t.Fatalf("the verdict on a duplicate is %d, expected srtpReplayed", second)
		}
	})
}
