package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
)

// findWebRTCProblems connects over TCP to the webrtc_address of each gateway that has answered in current.
// A failure that a NAT may cause is returned in unverified.
func findWebRTCProblems(ctx context.Context, cluster *config.Cluster, current *api.ClusterStatus) (problems, unverified []string) {
	var probes sync.WaitGroup
	problems, unverified = make([]string, len(cluster.Nodes)), make([]string, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		hasAnswered := slices.ContainsFunc(current.Nodes, func(n api.NodeStatus) bool { return n.ID == node.ID && n.Report != nil })
		if !hasAnswered || !node.WebRTCAddress.IsValid() {
			continue
		}
		probes.Go(func() {
			if err := probeTCP(ctx, node.WebRTCAddress); err != nil && mayLackHairpinning(ctx, cluster, &node) {
				unverified[index] = fmt.Sprintf("the webrtc_address of %s is unverified from this machine; run selftest", node.Name)
			} else if err != nil {
				problems[index] = fmt.Sprintf("the webrtc_address of %s is unreachable from this machine: %s", node.Name, err)
			}
		})
	}
	probes.Wait()
	isEmpty := func(text string) bool { return text == "" }
	return slices.DeleteFunc(problems, isEmpty), slices.DeleteFunc(unverified, isEmpty)
}

// mayLackHairpinning reports whether the IP of the gateway's webrtc_address is that of a NAT, at which no core or relay
// answers either. Some NATs forward nothing from inside, and status must work there.
func mayLackHairpinning(ctx context.Context, cluster *config.Cluster, gateway *config.Node) bool {
	isNAT := gateway.WebRTCAddress.Addr() != gateway.ControlAddress.Addr() && !gateway.WebRTCAddress.Addr().IsLoopback()
	for _, node := range cluster.Nodes {
		if public := node.GetPublicMediaAddress(); public.Addr() == gateway.WebRTCAddress.Addr() && public != node.MediaAddress {
			if probeTCP(ctx, public) == nil {
				return false
			}
			isNAT = true
		}
	}
	return isNAT
}

// probeWebRTC connects to the gateway's webrtc_address over TCP, and opens a WHEP session of the class name over UDP.
func probeWebRTC(ctx context.Context, gateway *config.Node, admin *api.Client, name string) error {
	token, err := admin.IssueToken(ctx, api.TokenRequest{Class: name, Role: auth.RoleStudent, User: class.UserID("probe-" + gateway.Name)})
	if err := errors.Join(err, probeTCP(ctx, gateway.WebRTCAddress)); err != nil {
		return err
	}
	socket, err := listenToward(gateway.WebRTCAddress)
	if err != nil {
		return err
	}
	loggers := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	mux := webrtc.NewICEUDPMux(loggers.NewLogger("udp"), socket)
	defer mux.Close()
	settings := webrtc.SettingEngine{LoggerFactory: loggers}
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEUDPMux(mux)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeUDP6})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	peer, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	if err != nil {
		return err
	}
	// The gateway ends the session when its DTLS connection closes, or does not open in time.
	defer peer.Close()
	connected := make(chan struct{})
	signalConnection := sync.OnceFunc(func() { close(connected) })
	peer.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateConnected {
			signalConnection()
		}
	})
	if err := negotiateWHEP(ctx, peer, admin, token); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	select {
	case <-connected:
		return nil
	case <-ctx.Done():
		return errors.New("no handshake over UDP")
	}
}

// listenToward binds a UDP port at the source address of the route to remote. pion's own choice omits some, such as ::1.
func listenToward(remote netip.AddrPort) (*net.UDPConn, error) {
	route, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(remote))
	if err != nil {
		return nil, err
	}
	defer route.Close()
	return net.ListenUDP("udp", &net.UDPAddr{IP: route.LocalAddr().(*net.UDPAddr).IP})
}

func negotiateWHEP(ctx context.Context, peer *webrtc.PeerConnection, gateway *api.Client, token string) error {
	direction := webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}
	if _, err := peer.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio, direction); err != nil {
		return err
	}
	offer, err := peer.CreateOffer(nil)
	if err != nil {
		return err
	}
	url := strings.TrimSuffix(gateway.GatewayURL, "/") + api.WHEPPath
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(offer.SDP))
	if err := errors.Join(err, peer.SetLocalDescription(offer)); err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/sdp")
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := cmp.Or(gateway.HTTPClient, http.DefaultClient).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusCreated {
		return fmt.Errorf("POST %s: status %s: %s", url, response.Status, answer)
	}
	return peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(answer)})
}
