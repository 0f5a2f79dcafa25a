package peers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// socketQueueSize holds a second of one viewer's packets.
	socketQueueSize = 256
	taskQueueSize   = 1 << 12
)

// audience is the viewers of a standard server. They are stock pion, on the kind of sockets that the
// load generator has: a server on loopback pays for waking its receivers, so both must wake alike.
type audience struct {
	server  *server
	frames  *frameLog
	viewers []*viewer

	poller     udp.Poller
	tasks      chan func()
	sockets    map[udp.SocketID]*viewerSocket
	queueDrops atomic.Uint64
	stop       context.CancelFunc
	stopped    chan struct{}
}

func newAudience(ctx context.Context, server *server, frames *frameLog, disableGRO bool) (*audience, error) {
	poller, err := udp.NewPoller(udp.Options{DisableGRO: disableGRO, WakeInterval: time.Millisecond})
	if err != nil {
		return nil, err
	}
	// The poller keeps a processor.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 2))
	a := &audience{
		server: server, frames: frames, poller: poller, tasks: make(chan func(), taskQueueSize),
		sockets: map[udp.SocketID]*viewerSocket{}, stopped: make(chan struct{}),
	}
	ctx, a.stop = context.WithCancel(ctx)
	go a.runPoller(ctx)
	return a, nil
}

func (a *audience) runPoller(ctx context.Context) {
	defer close(a.stopped)
	defer context.AfterFunc(ctx, a.poller.Wake)()
	receive := func(packet *udp.Packet) {
		select {
		case a.sockets[packet.Socket].packets <- udp.Packet{Remote: packet.Remote, Payload: bytes.Clone(packet.Payload)}:
		default:
			a.queueDrops.Add(1)
		}
	}
	for ctx.Err() == nil && a.poller.Poll(timeline.Never, receive) == nil {
		for range len(a.tasks) {
			(<-a.tasks)()
		}
	}
}

func (a *audience) postTask(task func()) {
	select {
	case a.tasks <- task:
		a.poller.Wake()
	case <-a.stopped:
	}
}

func (a *audience) countDrops() uint64 { return a.queueDrops.Load() + a.poller.GetStats().ReceiveDrops }

// addViewers starts count joins evenly over duration, and returns when each viewer has received audio.
func (a *audience) addViewers(ctx context.Context, count int, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, duration+joinTimeout)
	defer cancel()
	var (
		group errgroup.Group
		mutex sync.Mutex
	)
	for index := range count {
		group.Go(func() error {
			sleepFor(ctx, duration*time.Duration(index)/time.Duration(count))
			v, err := a.newViewer()
			if err != nil {
				return err
			}
			mutex.Lock()
			a.viewers = append(a.viewers, v)
			mutex.Unlock()
			if err := a.server.subscribe(ctx, index, v.peer); err != nil {
				return err
			}
			select {
			case <-v.hasAudio:
				return nil
			case <-ctx.Done():
				return errors.New("no audio arrived")
			}
		})
	}
	return group.Wait()
}

// measureDelivery evaluates the frames of the next windowDuration.
func (a *audience) measureDelivery(ctx context.Context) float64 {
	first := a.frames.getCount()
	sleepFor(ctx, windowDuration)
	end := a.frames.getCount()
	for deadline := time.Now().Add(maxDelay); time.Now().Before(deadline) && a.frames.getDelivery(first, end, len(a.viewers)) < 1; {
		time.Sleep(maxDelay / 20)
	}
	return a.frames.getDelivery(first, end, len(a.viewers))
}

func (a *audience) close() {
	var group sync.WaitGroup
	for _, v := range a.viewers {
		group.Go(func() { _ = errors.Join(v.peer.Close(), v.mux.Close()) })
	}
	group.Wait()
	a.stop()
	<-a.stopped
	_ = a.poller.Close()
}

type viewer struct {
	peer     *webrtc.PeerConnection
	mux      ice.UDPMux
	hasAudio chan struct{}
}

func newSettings() webrtc.SettingEngine {
	var settings webrtc.SettingEngine
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM)
	return settings
}

// newPeer returns a connection without interceptors, so a server gets no feedback to process.
func newPeer(settings webrtc.SettingEngine) (*webrtc.PeerConnection, error) {
	var media webrtc.MediaEngine
	err := errors.Join(
		media.RegisterCodec(
			webrtc.RTPCodecParameters{PayloadType: audioPayloadType, RTPCodecCapability: opusCodec},
			webrtc.RTPCodecTypeAudio,
		),
		media.RegisterCodec(
			webrtc.RTPCodecParameters{PayloadType: videoPayloadType, RTPCodecCapability: vp8Codec},
			webrtc.RTPCodecTypeVideo,
		),
	)
	if err != nil {
		return nil, err
	}
	api := webrtc.NewAPI(
		webrtc.WithSettingEngine(settings),
		webrtc.WithMediaEngine(&media),
		webrtc.WithInterceptorRegistry(&interceptor.Registry{}),
	)
	return api.NewPeerConnection(webrtc.Configuration{})
}

var (
	opusCodec = webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: 48000, Channels: 2}
	vp8Codec  = webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8, ClockRate: 90000}
)

func (a *audience) newViewer() (*viewer, error) {
	socket, err := a.openSocket()
	if err != nil {
		return nil, err
	}
	v := &viewer{mux: ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: socket}), hasAudio: make(chan struct{})}
	settings := newSettings()
	settings.SetICEUDPMux(v.mux)
	v.peer, err = newPeer(settings)
	if err != nil {
		return nil, errors.Join(err, v.mux.Close())
	}
	signalAudio := sync.OnceFunc(func() { close(v.hasAudio) })
	v.peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		if track.Kind() == webrtc.RTPCodecTypeAudio {
			signalAudio()
		}
		a.readFrames(track)
	})
	return v, nil
}

// readFrames relies on loopback keeping the order of packets.
func (a *audience) readFrames(track *webrtc.TrackRemote) {
	var packet rtp.Packet
	buffer, current, size, isComplete := make([]byte, 1500), -1, 0, false
	for {
		packetSize, _, err := track.Read(buffer)
		if err != nil || packet.Unmarshal(buffer[:packetSize]) != nil {
			return
		}
		number, isValid := getFrameNumber(packet.Payload)
		if isValid && number != current {
			current, size, isComplete = number, 0, false
		}
		if size += len(packet.Payload); current >= 0 && !isComplete {
			isComplete = a.frames.recordDelivery(current, size)
		}
	}
}

// viewerSocket is a net.PacketConn on the audience's poller.
type viewerSocket struct {
	audience  *audience
	id        udp.SocketID
	address   netip.AddrPort
	packets   chan udp.Packet
	closed    chan struct{}
	closeOnce sync.Once
}

func (a *audience) openSocket() (*viewerSocket, error) {
	s := &viewerSocket{audience: a, packets: make(chan udp.Packet, socketQueueSize), closed: make(chan struct{})}
	result := make(chan error, 1)
	a.postTask(func() {
		var err error
		s.id, s.address, err = a.poller.Open(
			udp.SocketConfig{Local: netip.AddrPortFrom(cmp.Or(a.server.viewerAddress, loopback), 0), BufferSize: 2 << 20},
		)
		a.sockets[s.id] = s
		result <- err
	})
	select {
	case err := <-result:
		return s, err
	case <-a.stopped:
		return nil, net.ErrClosed
	}
}

func (s *viewerSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-s.packets:
		return copy(buffer, packet.Payload), net.UDPAddrFromAddrPort(packet.Remote), nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *viewerSocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	remote, err := netip.ParseAddrPort(address.String())
	if err != nil {
		return 0, err
	}
	messages := []udp.Message{{Socket: s.id, Remote: remote, Payload: bytes.Clone(payload)}}
	s.audience.postTask(func() { s.audience.poller.Send(messages) })
	return len(payload), nil
}

func (s *viewerSocket) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	return nil
}

func (s *viewerSocket) LocalAddr() net.Addr            { return net.UDPAddrFromAddrPort(s.address) }
func (*viewerSocket) SetDeadline(time.Time) error      { return nil }
func (*viewerSocket) SetReadDeadline(time.Time) error  { return nil }
func (*viewerSocket) SetWriteDeadline(time.Time) error { return nil }
