package system

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/dev/demo"
)

// borrowedSocket uses a socket until isReleased is set, and then behaves like a peer that has crashed.
type borrowedSocket struct {
	net.PacketConn
	isReleased atomic.Bool
}

func (s *borrowedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, source, err := s.PacketConn.ReadFrom(buffer)
	if s.isReleased.Load() {
		return 0, nil, net.ErrClosed
	}
	return size, source, err
}

func (s *borrowedSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	if s.isReleased.Load() {
		return len(packet), nil
	}
	return s.PacketConn.WriteTo(packet, destination)
}

func (*borrowedSocket) Close() error { return nil }

// The first session goes on sending media to the address.
func TestAddressPassesFromOneWebRTCSessionToAnother(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	go func() { _ = demo.PublishRecording(t.Context(), teacher.Client) }() // It ends with an error when the test ends.
	socket := requireValue(net.ListenPacket("udp4", "127.0.0.1:0"))
	defer socket.Close()

	var locations []string
	for _, user := range []client.UserID{"first", "second"} {
		borrowed := &borrowedSocket{PacketConn: socket}
		var settings webrtc.SettingEngine
		settings.SetICEUDPMux(webrtc.NewICEUDPMux(logging.NewDefaultLeveledLoggerForScope("", logging.LogLevelDisabled, nil), borrowed))
		// pion's default of seven checks would also fail on a stalled machine.
		settings.SetICEMaxBindingRequests(uint16(testTimeout / (200 * time.Millisecond)))
		peer := newConfiguredPeer(t, settings)
		requireValue(peer.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio))
		checker := newRecordingChecker(t)
		peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
			for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
				checker.checkFrame(packet.Payload)
			}
		})
		locations = append(locations, negotiateSession(t, peer, cluster.GetGatewayURL("")+api.WHEPPath, issueToken(auth.RoleStudent, user)))
		checker.waitForCount(t, "audio", 25)
		borrowed.isReleased.Store(true)
	}
	if status, _, reply := sendEndpointRequest(t, http.MethodDelete, locations[0], "", "", ""); status != http.StatusOK {
		t.Errorf("the second session played only after the end of the first, whose deletion got status %d, %s", status, reply)
	}
}

func TestOfferThatCannotCarryTheClassIsRefusedOrReported(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	url := cluster.GetGatewayURL("") + api.WHEPPath
	stockOffer := createOffer(t, newPlayerPeer(t))
	h264Offer := strings.Replace(stockOffer, "VP8/90000", "H264/90000\r\na=fmtp:120 packetization-mode=1;profile-level-id=42e01f", 1)
	requireRefusal := func(url string, role auth.Role, offer, expected string) {
		t.Helper()
		status, _, reply := sendEndpointRequest(t, http.MethodPost, url, issueToken(role, "late"), "application/sdp", offer)
		if status != http.StatusUnprocessableEntity || !strings.Contains(reply, expected) {
			t.Errorf("the offer got status %d and %.200s, expected 422 and %q", status, reply, expected)
		}
	}
	requireRefusal(url, auth.RoleStudent, strings.Replace(stockOffer, "VP8/90000", "H264/90000", 1), "packetization-mode=1")
	unbundledOffer := strings.Replace(stockOffer, "a=group:BUNDLE 0 1 2\r\n", "", 1)
	requireRefusal(url, auth.RoleStudent, unbundledOffer, "max-bundle")
	requireRefusal(cluster.GetGatewayURL("")+api.WHIPPath, auth.RoleTeacher, unbundledOffer, "max-bundle")

	// The class has no video yet, so its codec is unknown.
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	player, _ := startPlayer(t, url, issueToken(auth.RoleStudent, "stock"))
	status, _, reply := sendEndpointRequest(t, http.MethodPost, url, issueToken(auth.RoleStudent, "early"), "application/sdp", h264Offer)
	if status != http.StatusCreated {
		t.Fatalf("the offer before the first keyframe got status %d, %s", status, reply)
	}
	go func() { _ = demo.PublishRecording(t.Context(), teacher.Client) }() // It ends with an error when the test ends.
	waitUntil(t, "the status names the player without video", func() bool {
		return slices.ContainsFunc(requireValue(cluster.GetAdminClient().GetStatus(ctx)).Problems, func(problem string) bool {
			return strings.Contains(problem, "publishes VP8, which the offers of 1 WHEP players lack")
		})
	})
	player.waitForCount(t, "audio", 1)
	requireRefusal(url, auth.RoleStudent, h264Offer, "publishes VP8")
}
