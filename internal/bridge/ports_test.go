package bridge

import (
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/internal/auth"
)

func TestPeerConnectsToEitherAddressOverUDPAndTCP(t *testing.T) {
	anyPort := netip.MustParseAddrPort("127.0.0.1:0")
	server := requireValue(Listen(Config{
		ListenAddress: anyPort, SecondAddress: anyPort, Logger: slog.New(slog.DiscardHandler),
		GetCPUTime: func() time.Duration { return 0 },
	}))
	defer server.Close()
	for index := range 2 {
		for network, bound := range map[webrtc.NetworkType]string{
			webrtc.NetworkTypeUDP4: server.udpMux.GetListenAddresses()[index].String(),
			webrtc.NetworkTypeTCP4: server.tcpMux[index].LocalAddr().String(),
		} {
			// The answer lists only this address, in the field that has its index.
			var announced [2]netip.AddrPort
			announced[index] = netip.MustParseAddrPort(bound)
			server.config.Address, server.config.SecondAddress = announced[0], announced[1]
			settings := webrtc.SettingEngine{LoggerFactory: &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}}
			settings.SetIncludeLoopbackCandidate(true)
			settings.SetInterfaceFilter(func(name string) bool { return strings.HasPrefix(name, "lo") })
			settings.SetNetworkTypes([]webrtc.NetworkType{network})
			settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
			pair := &peerPair{server: server, session: requireValue(server.openSession(auth.Claims{}, false))}
			pair.remote = requireValue(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
			requireValue(pair.remote.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio))
			pair.connectPeers(t)
			requireSuccess(t, pair.remote.Close())
		}
	}
}
