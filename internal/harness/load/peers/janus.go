package peers

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

// Janus ignores loopback interfaces, so it takes its candidate from janusInterface, which
// `make bench-peers` creates in a network namespace of its own.
const janusInterface = "peers"

var janusAddress = netip.AddrFrom4([4]byte{192, 0, 2, 1})

// janusFiles configures only the streaming plugin and the HTTP transport. The arguments are the directory,
// the number of event loops, the HTTP port, and the RTP ports for audio and video.
var janusFiles = map[string]string{
	"janus.jcfg": `general: { plugins_folder = "%[1]s/plugins"; transports_folder = "%[1]s/transports"; events_folder = "%[1]s/none"
  loggers_folder = "%[1]s/none"; debug_level = 2; session_timeout = 0; event_loops = %[2]d }
nat: { ice_lite = true; ice_enforce_list = "` + janusInterface + `"; ignore_mdns = true }`,
	"janus.transport.http.jcfg": `general: { http = true; ip = "127.0.0.1"; port = %[3]d; base_path = "/janus"; json = "compact" }`,
	"janus.plugin.streaming.jcfg": `lecture: { type = "rtp"; id = 1; media = (
  { type = "audio"; mid = "a"; iface = "127.0.0.1"; port = %[4]d; pt = 111; codec = "opus" },
  { type = "video"; mid = "v"; iface = "127.0.0.1"; port = %[5]d; pt = 96; codec = "vp8" } ) }`,
}

func startJanus(ctx context.Context, directory string, cpus []int, ports *localcluster.PortAllocator) (*server, error) {
	if _, err := net.InterfaceByName(janusInterface); err != nil {
		return nil, fmt.Errorf("find the interface %q, which `make bench-peers` creates: %w", janusInterface, err)
	}
	allocatePort := func() int { return int(ports.AllocateAddress().Port()) }
	httpPort, audioPort, videoPort := allocatePort(), allocatePort(), allocatePort()
	err := errors.Join(ports.GetError(),
		linkJanusModule(directory, "plugins", "libjanus_streaming.so"), linkJanusModule(directory, "transports", "libjanus_http.so"))
	for name, text := range janusFiles {
		text = fmt.Sprintf(text, directory, len(cpus), httpPort, audioPort, videoPort)
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	if err != nil {
		return nil, err
	}
	s, err := startProcess(ctx, directory, cpus, httpPort, "janus", "--configs-folder", directory)
	if err != nil {
		return nil, err
	}
	s.viewerAddress = janusAddress
	s.publish = func(ctx context.Context, source *publisher) error {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
		if err != nil {
			return err
		}
		newWriter := func(port int) func(*rtp.Packet) error {
			return func(packet *rtp.Packet) error {
				encoded, err := packet.Marshal()
				if err == nil {
					_, err = socket.WriteToUDPAddrPort(encoded, netip.AddrPortFrom(loopback, uint16(port)))
				}
				return err
			}
		}
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		go source.run(ctx, newWriter(audioPort), newWriter(videoPort))
		return nil
	}
	s.subscribe = func(ctx context.Context, _ int, peer *webrtc.PeerConnection) error {
		return watchJanus(ctx, fmt.Sprintf("http://127.0.0.1:%d/janus", httpPort), peer)
	}
	return s, nil
}

// linkJanusModule keeps Janus from loading its other modules, which would open ports.
func linkJanusModule(directory, kind, name string) error {
	pattern := filepath.Join("/usr/lib/*/janus", kind, name)
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		return fmt.Errorf("no file matches %s; docs/performance.md names its package", pattern)
	}
	return errors.Join(os.Mkdir(filepath.Join(directory, kind), 0o700), os.Symlink(paths[0], filepath.Join(directory, kind, name)))
}

type janusReply struct {
	Janus string                     `json:"janus"`
	Data  struct{ ID uint64 }        `json:"data"`
	JSEP  *webrtc.SessionDescription `json:"jsep"`
}

// callJanus posts the JSON members in fields, or without any, waits for an event.
func callJanus(ctx context.Context, url, fields string) (reply janusReply, err error) {
	method, body := http.MethodGet, ""
	if fields != "" {
		method, body = http.MethodPost, `{"transaction":"t",`+fields+`}`
	}
	encoded, err := sendRequest(ctx, method, url, http.Header{}, body)
	if err == nil {
		err = json.Unmarshal(encoded, &reply)
	}
	if err == nil && (reply.Janus == "error" || strings.Contains(string(encoded), `"error_code"`)) {
		err = fmt.Errorf("%s %s: %s", method, url, encoded)
	}
	return reply, err
}

func watchJanus(ctx context.Context, url string, peer *webrtc.PeerConnection) error {
	reply, err := callJanus(ctx, url, `"janus":"create"`)
	if err != nil {
		return err
	}
	sessionURL := fmt.Sprint(url, "/", reply.Data.ID)
	if reply, err = callJanus(ctx, sessionURL, `"janus":"attach","plugin":"janus.plugin.streaming"`); err != nil {
		return err
	}
	handleURL := fmt.Sprint(sessionURL, "/", reply.Data.ID)
	reply, err = callJanus(ctx, handleURL, `"janus":"message","body":{"request":"watch","id":1}`)
	for err == nil && reply.JSEP == nil {
		reply, err = callJanus(ctx, sessionURL, "")
	}
	if err == nil {
		err = peer.SetRemoteDescription(*reply.JSEP)
	}
	if err != nil {
		return err
	}
	description, err := peer.CreateAnswer(nil)
	description.SDP, err = setLocalDescription(peer, description, err)
	if err != nil {
		return err
	}
	answer, err := json.Marshal(description)
	if err == nil {
		_, err = callJanus(ctx, handleURL, `"janus":"message","body":{"request":"start"},"jsep":`+string(answer))
	}
	return err
}
