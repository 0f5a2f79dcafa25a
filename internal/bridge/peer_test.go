package bridge

import (
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/internal/auth"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// natSocket is a UDP socket whose port can change without its user's knowledge.
type natSocket struct {
	net.PacketConn
	current atomic.Pointer[net.UDPConn]
	// dropsFinished discards the next outgoing Finished message.
	dropsFinished atomic.Bool
	// dropsEveryFinished discards all outgoing Finished messages.
	dropsEveryFinished atomic.Bool
}

func (s *natSocket) changePort() {
	if previous := s.current.Swap(requireValue(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))); previous != nil {
		previous.Close()
	} else {
		s.PacketConn = s.current.Load()
	}
}

func (s *natSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		socket := s.current.Load()
		if size, source, err := socket.ReadFrom(buffer); socket == s.current.Load() {
			return size, source, err
		}
	}
}

func (s *natSocket) WriteTo(packet []byte, to net.Addr) (int, error) {
	if isHandshakeDatagram(packet) && hasFinishedMessage(packet) && (s.dropsFinished.Swap(false) || s.dropsEveryFinished.Load()) {
		return len(packet), nil
	}
	return s.current.Load().WriteTo(packet, to)
}

func (s *natSocket) Close() error { return s.current.Load().Close() }

// peerPair is a session of a server without a class, and its remote peer.
type peerPair struct {
	*session
	server *Server
	remote *webrtc.PeerConnection
	socket natSocket
}

// createPeerPair gives the remote peer a NACK responder, behind which its packets pass through factories.
func createPeerPair(t *testing.T, isPublisher, hasRTX bool, factories ...interceptor.Factory) *peerPair {
	server := requireValue(Listen(Config{
		ListenAddress: netip.MustParseAddrPort("127.0.0.1:0"), Logger: slog.New(slog.DiscardHandler),
		GetCPUTime: func() time.Duration { return 0 },
	}))
	t.Cleanup(func() { requireSuccess(t, server.Close()) })
	server.config.Address = netip.MustParseAddrPort(server.udpMux.GetListenAddresses()[0].String())
	pair := &peerPair{server: server, session: requireValue(server.openSession(auth.Claims{}, isPublisher))}
	pair.socket.changePort()
	settings := webrtc.SettingEngine{LoggerFactory: &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}}
	mux := webrtc.NewICEUDPMux(settings.LoggerFactory.NewLogger("udp"), &pair.socket)
	settings.SetICEUDPMux(mux)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetICETimeouts(disconnectedTimeout, failedTimeout, 200*time.Millisecond)
	settings.DisableSRTPReplayProtection(true)
	var media webrtc.MediaEngine
	var interceptors interceptor.Registry
	for _, factory := range factories {
		interceptors.Add(factory)
	}
	requireSuccess(t, registerCodecs(&media, hasRTX))
	requireSuccess(t, webrtc.ConfigureNack(&media, &interceptors))
	engine := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(&media),
		webrtc.WithInterceptorRegistry(&interceptors))
	pair.remote = requireValue(engine.NewPeerConnection(webrtc.Configuration{}))
	t.Cleanup(func() { _, _ = pair.remote.Close(), mux.Close() })
	return pair
}

func (p *peerPair) exchangeDescriptions(t *testing.T) {
	offer := requireValue(p.remote.CreateOffer(nil))
	requireSuccess(t, p.remote.SetLocalDescription(offer))
	answer := requireValue(p.server.answerOffer(t.Context(), p.peer, offer.SDP))
	requireSuccess(t, p.remote.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
}

func (p *peerPair) connectPeers(t *testing.T) {
	p.exchangeDescriptions(t)
	waitUntil(t, "the peers are connected", func() bool {
		return p.hasConnected.Load() && p.remote.ConnectionState() == webrtc.PeerConnectionStateConnected
	})
}
