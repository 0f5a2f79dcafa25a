package transport

import (
	"crypto/x509"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

// firefoxPayloadType differs from defaultPayloadType, so the server has to adopt it.
const firefoxPayloadType = 109

// buildAnswer is the SDP that a browser derives from a join reply.
func buildAnswer(target DialTarget) string {
	return strings.ReplaceAll(fmt.Sprintf(`v=0
o=- 1 1 IN IP4 0.0.0.0
s=-
t=0 0
a=ice-lite
a=group:BUNDLE 0
m=audio 9 UDP/TLS/RTP/SAVPF %[1]d
c=IN IP4 0.0.0.0
a=mid:0
a=sendrecv
a=rtcp-mux
a=setup:passive
a=ice-ufrag:%[2]s
a=ice-pwd:%[3]s
a=fingerprint:sha-256 %[4]s
a=candidate:1 1 udp 2130706431 %[5]s %[6]d typ host
a=rtpmap:%[1]d opus/48000/2
a=ssrc:%[7]d cname:server
`, firefoxPayloadType, target.Ticket, target.Password, strings.ReplaceAll(fmt.Sprintf("% X", target.Fingerprint), " ", ":"),
		target.Address.Addr(), target.Address.Port(), ServerSSRC), "\n", "\r\n")
}

// connectPeer connects a stock PeerConnection to server, and returns the packets that it receives.
func connectPeer(
	t *testing.T, server *testServer, isServerActive bool,
) (*webrtc.PeerConnection, *webrtc.TrackLocalStaticRTP, <-chan *rtp.Packet) {
	t.Helper()
	opus := webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: 48000, Channels: 2}
	var media webrtc.MediaEngine
	requireNoError(t, media.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: opus, PayloadType: firefoxPayloadType},
		webrtc.RTPCodecTypeAudio))
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	// Browsers send no cookie either.
	settings.SetDTLSInsecureSkipHelloVerify(true)
	certificate := generateCertificate(t)
	leaf, err := x509.ParseCertificate(certificate.Certificate[0])
	requireNoError(t, err)
	peer, err := webrtc.NewAPI(webrtc.WithMediaEngine(&media), webrtc.WithSettingEngine(settings)).NewPeerConnection(
		webrtc.Configuration{Certificates: []webrtc.Certificate{webrtc.CertificateFromX509(certificate.PrivateKey, leaf)}})
	requireNoError(t, err)
	t.Cleanup(func() { _ = peer.Close() })

	track, err := webrtc.NewTrackLocalStaticRTP(opus, "audio", "carrier")
	requireNoError(t, err)
	_, err = peer.AddTrack(track)
	requireNoError(t, err)
	packets := make(chan *rtp.Packet, 16)
	peer.OnTrack(func(remote *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for packet, _, err := remote.ReadRTP(); err == nil && len(packets) < cap(packets); packet, _, err = remote.ReadRTP() {
			packets <- packet
		}
	})
	offer, err := peer.CreateOffer(nil)
	requireNoError(t, err)
	requireNoError(t, peer.SetLocalDescription(offer))
	target, _ := server.issueTicket(getFingerprint(certificate))
	answer := buildAnswer(target)
	if isServerActive {
		target.Password += activePasswordSuffix
		answer = strings.Replace(buildAnswer(target), "setup:passive", "setup:active", 1)
	}
	requireNoError(t, peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
	waitUntil(t, "the peer is connected", func() bool { return peer.ConnectionState() == webrtc.PeerConnectionStateConnected })
	return peer, track, packets
}

func TestStockPeerConnectionExchangesDatagramsAndHangsUp(t *testing.T) {
	t.Run("passive server", func(t *testing.T) { checkStockPeerExchange(t, false) })
	t.Run("active server", func(t *testing.T) { checkStockPeerExchange(t, true) })
}

func checkStockPeerExchange(t *testing.T, isServerActive bool) {
	server := startServer(t, ServerConfig{WorkerCount: 2})
	peer, track, packets := connectPeer(t, server, isServerActive)
	accepted := server.events.expectEvent(t, eventOpen)

	// The track discards packets until SRTP has started. Empty payloads must not be delivered.
	header := rtp.Header{Version: 2, SequenceNumber: 40000}
	waitUntil(t, "the server has received SRTP", func() (hasSSRC bool) {
		header.SequenceNumber++
		requireNoError(t, track.WriteRTP(&rtp.Packet{Header: header}))
		callOnLoop(t, accepted.endpoint, func() { hasSSRC = accepted.endpoint.findConnection(accepted.conn).receiver.hasSSRC })
		return hasSSRC
	})
	requireNoError(t, peer.WriteRTCP([]rtcp.Packet{&rtcp.ReceiverReport{SSRC: 1}}))
	header.SequenceNumber++
	requireNoError(t, header.SetExtension(1, []byte("0")))
	requireNoError(t, track.WriteRTP(&rtp.Packet{Header: header, Payload: []byte("request")}))
	server.events.expectDatagram(t, []byte("request"))

	waitUntil(t, "the peer has received SRTP", func() bool {
		sendDatagrams(t, accepted, []byte("answer"))
		time.Sleep(10 * time.Millisecond)
		return len(packets) > 0
	})
	if packet := <-packets; string(packet.Payload) != "answer" || packet.PayloadType != firefoxPayloadType || packet.SSRC != ServerSSRC {
		t.Errorf("received %v with payload %q", packet.Header, packet.Payload)
	}
	if drops := server.GetStats().Drops; drops[DropMalformed]+drops[DropUnauthenticated] > 0 {
		t.Errorf("drops are %v, expected none malformed or unauthenticated", drops)
	}

	// An expiry would take longer than testTimeout.
	requireNoError(t, peer.Close())
	server.events.expectEvent(t, eventClose)
}

func TestStockPeerConnectionUnderstandsClose(t *testing.T) {
	server := startServer(t, ServerConfig{})
	peer, _, _ := connectPeer(t, server, false)
	accepted := server.events.expectEvent(t, eventOpen)
	callOnLoop(t, accepted.endpoint, func() { accepted.endpoint.Close(accepted.conn) })
	waitUntil(t, "the peer is closed", func() bool { return peer.ConnectionState() == webrtc.PeerConnectionStateClosed })
}
