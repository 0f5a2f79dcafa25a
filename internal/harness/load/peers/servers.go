package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

const (
	startTimeout = 10 * time.Second
	streamName   = "lecture"
	// keyframeInterval is that of the reference workload.
	keyframeInterval = 2 * time.Second
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// server is a running server that speaks standard WebRTC.
type server struct {
	pids []int
	// viewerAddress is the address of the viewers' sockets, or zero for loopback.
	viewerAddress netip.Addr
	// publish starts the stream, which lasts until ctx is done.
	publish func(ctx context.Context, source *publisher) error
	// subscribe negotiates peer as the viewer at index.
	subscribe func(ctx context.Context, index int, peer *webrtc.PeerConnection) error
	stop      func()
}

func startServer(
	ctx context.Context,
	name, classroomBinary, directory string,
	cpus []int,
	ports *localcluster.PortAllocator,
) (*server, error) {
	switch name {
	case MediaMTX:
		return startMediaMTX(ctx, directory, cpus, ports)
	case Janus:
		return startJanus(ctx, directory, cpus, ports)
	case WHEP:
		return startClassroom(ctx, classroomBinary, directory, cpus)
	default:
		return nil, fmt.Errorf("server is %q, expected %s, %s, %s or %s", name, MediaMTX, Janus, WHEP, Stream)
	}
}

// startProcess runs a program on cpus and waits until it accepts connections on port.
func startProcess(ctx context.Context, directory string, cpus []int, port int, program string, arguments ...string) (*server, error) {
	path, err := exec.LookPath(program)
	if err != nil {
		return nil, fmt.Errorf("%w; docs/performance.md names its package", err)
	}
	log, err := os.Create(filepath.Join(directory, program+".log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	var cpuList []string
	for _, cpu := range cpus {
		cpuList = append(cpuList, strconv.Itoa(cpu))
	}
	command := exec.CommandContext(ctx, "taskset", append([]string{"-c", strings.Join(cpuList, ","), path}, arguments...)...)
	command.Dir, command.Stdout, command.Stderr = directory, log, log
	if err := command.Start(); err != nil {
		return nil, err
	}
	s := &server{pids: []int{command.Process.Pid}, stop: func() { _ = errors.Join(command.Process.Kill(), command.Wait()) }}
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline) && sleepFor(ctx, 50*time.Millisecond); {
		if connection, err := net.Dial("tcp", netip.AddrPortFrom(loopback, uint16(port)).String()); err == nil {
			return s, connection.Close()
		}
	}
	s.stop()
	output, _ := os.ReadFile(log.Name())
	return nil, fmt.Errorf("%s did not listen on port %d within %v:\n%s", program, port, startTimeout, output)
}

const mediaMTXConfig = `logLevel: error
rtsp: false
rtmp: false
hls: false
srt: false
webrtcAddress: 127.0.0.1:%[1]d
webrtcLocalUDPAddress: 127.0.0.1:%[1]d
webrtcIPsFromInterfaces: false
webrtcAdditionalHosts: [127.0.0.1]
webrtcICEServers2: []
paths:
  all_others:
`

func startMediaMTX(ctx context.Context, directory string, cpus []int, ports *localcluster.PortAllocator) (*server, error) {
	port := int(ports.AllocateAddress().Port())
	err := ports.GetError()
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, "mediamtx.yml"), fmt.Appendf(nil, mediaMTXConfig, port), 0o600)
	}
	if err != nil {
		return nil, err
	}
	s, err := startProcess(ctx, directory, cpus, port, "mediamtx", "mediamtx.yml")
	if err != nil {
		return nil, err
	}
	s.useWHIPAndWHEP(fmt.Sprintf("http://127.0.0.1:%d/%s", port, streamName), func(auth.Role, int) (string, error) { return "", nil })
	return s, nil
}

// startClassroom runs one node of each role on cpus. The gateway serves WHIP and WHEP.
func startClassroom(ctx context.Context, binary, directory string, cpus []int) (*server, error) {
	const region = "west"
	options := localcluster.Options{Directory: directory, Binary: binary}
	for _, role := range []config.Role{config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleRelay} {
		options.Nodes = append(options.Nodes, localcluster.NodeSpec{Role: role, Region: region, CPUs: cpus})
	}
	cluster, err := localcluster.Create(options)
	if err != nil {
		return nil, err
	}
	if err = cluster.Start(ctx); err == nil {
		_, err = cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: streamName, Region: region})
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	s := &server{stop: func() { _ = cluster.Stop() }}
	for _, node := range cluster.Config.Nodes {
		s.pids = append(s.pids, cluster.GetPID(node.ID))
	}
	s.useWHIPAndWHEP(cluster.GetGatewayURL(region)+"/v1", func(role auth.Role, index int) (string, error) {
		return cluster.IssueToken(streamName, role, class.UserID(fmt.Sprint(role, "-", index)), "")
	})
	return s, nil
}

// useWHIPAndWHEP sets publish and subscribe. An empty token is not sent.
func (s *server) useWHIPAndWHEP(baseURL string, issueToken func(role auth.Role, index int) (string, error)) {
	s.subscribe = func(ctx context.Context, index int, peer *webrtc.PeerConnection) error {
		receiveOnly := webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}
		_, audioErr := peer.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio, receiveOnly)
		_, videoErr := peer.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, receiveOnly)
		token, err := issueToken(auth.RoleStudent, index)
		if err = errors.Join(audioErr, videoErr, err); err != nil {
			return err
		}
		return postOffer(ctx, peer, baseURL+"/whep", token)
	}
	s.publish = func(ctx context.Context, source *publisher) error {
		peer, peerErr := newPeer(newSettings())
		audio, audioErr := webrtc.NewTrackLocalStaticRTP(opusCodec, "audio", streamName)
		video, videoErr := webrtc.NewTrackLocalStaticRTP(vp8Codec, "video", streamName)
		token, err := issueToken(auth.RoleTeacher, 0)
		if err = errors.Join(peerErr, audioErr, videoErr, err); err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = peer.Close() })
		sendOnly := webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}
		_, audioErr = peer.AddTransceiverFromTrack(audio, sendOnly)
		_, videoErr = peer.AddTransceiverFromTrack(video, sendOnly)
		if err = errors.Join(audioErr, videoErr, postOffer(ctx, peer, baseURL+"/whip", token)); err != nil {
			return err
		}
		go source.run(ctx, audio.WriteRTP, video.WriteRTP)
		// A server offers the stream once it has seen both tracks.
		sleepFor(ctx, keyframeInterval)
		return nil
	}
}

// setLocalDescription returns description with its candidates.
func setLocalDescription(peer *webrtc.PeerConnection, description webrtc.SessionDescription, err error) (string, error) {
	gathered := webrtc.GatheringCompletePromise(peer)
	if err == nil {
		err = peer.SetLocalDescription(description)
	}
	if err != nil {
		return "", err
	}
	<-gathered
	return peer.LocalDescription().SDP, nil
}

func postOffer(ctx context.Context, peer *webrtc.PeerConnection, url, token string) error {
	description, err := peer.CreateOffer(nil)
	offer, err := setLocalDescription(peer, description, err)
	if err != nil {
		return err
	}
	header := http.Header{"Content-Type": {"application/sdp"}}
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	answer, err := sendRequest(ctx, http.MethodPost, url, header, offer)
	if err != nil {
		return err
	}
	return peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(answer)})
}

func sendRequest(ctx context.Context, method, url string, header http.Header, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header, request.Close = header, true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s: %s", method, url, response.Status, reply)
	}
	return reply, err
}
