// Package bridge connects standard WebRTC peers to classes: a WHIP publisher (RFC 9725) as the teacher,
// and WHEP players as viewers. It runs in a gateway, on stock pion/webrtc and the public client.
package bridge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/interceptor/pkg/nack"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/cpu/quota"
	"zuhra.academy/classroom/internal/link"
)

const (
	// flightInterval replaces DTLS's timeout of one second. ffmpeg ignores the first flight.
	flightInterval = 100 * time.Millisecond
	// connectTimeout bounds the time from the answer to a connected peer.
	connectTimeout = 20 * time.Second
	// A peer without packets for disconnectedTimeout + failedTimeout loses its session. An ICE lite agent sends no
	// keepalives, and compares the silence with those timeouts every keepaliveInterval.
	disconnectedTimeout, failedTimeout, keepaliveInterval = 5 * time.Second, 10 * time.Second, 500 * time.Millisecond
	socketBufferSize                                      = 8 << 20
	// Queues of one ICE-TCP connection. A packet that finds the write buffer full is dropped.
	tcpReadPacketCount, tcpWriteBufferSize = 256, 256 << 10
	// retransmissionHistorySize is about three seconds of the best layer's packets.
	retransmissionHistorySize = 512
)

// Gateway checks tokens and admits people. Its refusals are of type *api.Error.
type Gateway interface {
	// AuthorizeToken returns the claims of a token that may join a class now.
	AuthorizeToken(ctx context.Context, token, className string) (auth.Claims, error)
	AdmitPerson(ctx context.Context, claims auth.Claims, request api.Request) (*api.Reply, error)
	FindClass(ctx context.Context, name string) (api.Class, error)
	// CheckViewer refuses a person who may not watch running over WHEP. It does not block.
	CheckViewer(claims *auth.Claims, running *api.Class) error
	// CheckEncoderLesson refuses a lesson that an encoder may enter only by its name.
	CheckEncoderLesson(ctx context.Context, lesson api.Class, teacher class.UserID) error
	// NumberSession returns a number above those of earlier sessions.
	NumberSession() uint64
	// ReadEventIndexes returns the index of a class's newest event, and of its newest with a final stamp.
	ReadEventIndexes(ctx context.Context, running api.Class) (index, finalIndex class.EventIndex, err error)
}

// Config describes a Server.
type Config struct {
	// ListenAddress is bound for UDP and TCP. Peers reach it at Address.
	Address, ListenAddress netip.AddrPort
	// SecondAddress, if valid, is bound and announced too, normally for the other IP family.
	SecondAddress netip.AddrPort
	Gateway       Gateway
	Visits        VisitRecorder
	Logger        *slog.Logger
	// Mesh reaches the cores, and is safe for concurrent use. Pass their replies to HandleMessage.
	Mesh link.Mesh
	// ListTURNLinks, if set, returns the values of the Link header that give a WHEP player of user its TURN servers.
	ListTURNLinks func(user class.UserID) ([]string, error)
	// GetCPUTime returns the CPU time that the process has used.
	GetCPUTime func() time.Duration
}

// Stats describes a Server.
type Stats struct {
	// FeedCount is the number of connections to relays that the viewers share.
	PublisherCount, ViewerCount, FeedCount int
	RefusedRequests                        uint64
	// DroppedFrames counts frames that waited too long for a viewer, and LostPackets the packets of
	// publishers that did not arrive in time.
	DroppedFrames, LostPackets uint64
}

// Server is the http.Handler of api.WHIPPath and api.WHEPPath. It is safe for concurrent use.
type Server struct {
	config Config
	mux    *http.ServeMux
	udpMux ice.UDPMux
	tcpMux tcpMuxes
	// settings holds what all sessions have in common.
	settings webrtc.SettingEngine
	// answerSlots leaves half of the cores to the media, whatever offers cost.
	answerSlots *semaphore.Weighted
	bulkLimiter *rate.Limiter
	// ctx is the parent of every session and feed, and tasks counts their goroutines.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mutex sync.Mutex
	// sessions is indexed by the secret ID in a session's URL.
	sessions map[string]*session
	byOwner  map[owner]*session
	feeds    map[feedKey]*feed
	load     loadMeter

	refusedRequests, droppedFrames, lostPackets atomic.Uint64
}

// Listen binds the media ports. The caller must call Close.
func Listen(config Config) (*Server, error) {
	// A session's failure is logged once, with its cause. pion's own messages would repeat it per packet.
	loggers := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	s := &Server{
		config: config, load: loadMeter{coreCount: min(float64(runtime.GOMAXPROCS(0)), quota.ReadCPUCount())},
		sessions: map[string]*session{}, byOwner: map[owner]*session{}, feeds: map[feedKey]*feed{},
	}
	if err := s.bindPorts(loggers); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.mux, s.answerSlots = s.newMux(), semaphore.NewWeighted(max(int64(s.load.coreCount)/2, 1))
	s.bulkLimiter = rate.NewLimiter(rate.Limit(s.load.coreCount*bulkRatePerCore), channelWindowSize)

	settings := webrtc.SettingEngine{LoggerFactory: loggers}
	settings.SetLite(true)
	settings.DisableActiveTCP(true)
	settings.SetNetworkTypes([]webrtc.NetworkType{
		webrtc.NetworkTypeUDP4, webrtc.NetworkTypeUDP6, webrtc.NetworkTypeTCP4, webrtc.NetworkTypeTCP6,
	})
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetICETimeouts(disconnectedTimeout, failedTimeout, keepaliveInterval)
	settings.SetDTLSRetransmissionInterval(flightInterval)
	settings.SetSCTPRTOMax(maxRetransmissionTimeout)
	settings.SetSCTPMinCwnd(minCongestionWindow)
	settings.SetSCTPFastRtxWnd(minCongestionWindow)
	s.settings = settings
	s.tasks.Go(s.measureLoad)
	return s, nil
}

// registerCodecs registers the codecs that the browser client decodes.
func registerCodecs(media *webrtc.MediaEngine, hasRetransmissionStreams bool) error {
	err := media.RegisterCodec(webrtc.RTPCodecParameters{PayloadType: 111, RTPCodecCapability: webrtc.RTPCodecCapability{
		MimeType: webrtc.MimeTypeOpus, ClockRate: audioClockRate, Channels: 2,
	}}, webrtc.RTPCodecTypeAudio)
	codecs := []webrtc.RTPCodecCapability{{MimeType: webrtc.MimeTypeVP8, ClockRate: videoClockRate}}
	// Constrained baseline, baseline, main and high.
	for _, profile := range []string{"42e01f", "42001f", "4d001f", "64001f"} {
		codecs = append(codecs, webrtc.RTPCodecCapability{
			MimeType: webrtc.MimeTypeH264, ClockRate: videoClockRate,
			SDPFmtpLine: "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=" + profile,
		})
	}
	for index, codec := range codecs {
		payloadType := webrtc.PayloadType(96 + 2*index)
		err = errors.Join(err, media.RegisterCodec(webrtc.RTPCodecParameters{PayloadType: payloadType, RTPCodecCapability: codec},
			webrtc.RTPCodecTypeVideo))
		if hasRetransmissionStreams {
			repair := webrtc.RTPCodecCapability{
				MimeType: webrtc.MimeTypeRTX, ClockRate: videoClockRate, SDPFmtpLine: fmt.Sprint("apt=", payloadType),
			}
			err = errors.Join(err, media.RegisterCodec(webrtc.RTPCodecParameters{PayloadType: payloadType + 1, RTPCodecCapability: repair},
				webrtc.RTPCodecTypeVideo))
		}
	}
	return err
}

func newPublisherAPI(settings webrtc.SettingEngine) (*webrtc.API, error) {
	var media webrtc.MediaEngine
	var interceptors interceptor.Registry
	// A retransmission without RTX has its original sequence number, and pion's default window is 64 packets.
	settings.SetSRTPReplayProtectionWindow(maxReorderCount)
	// pion would never announce a track whose first packet has an unknown payload type.
	settings.SetFireOnTrackBeforeFirstRTP(true)
	err := errors.Join(
		registerCodecs(&media, true),
		webrtc.ConfigureNackWithOptions(&media, &interceptors, []nack.GeneratorOption{
			nack.GeneratorInterval(nackInterval), nack.GeneratorMaxNacksPerPacket(uint16(videoReorderTimeout / nackInterval)),
			nack.GeneratorSize(maxReorderCount),
		}),
		webrtc.ConfigureRTCPReports(&interceptors),
		webrtc.ConfigureSimulcastExtensionHeaders(&media),
		webrtc.ConfigureTWCCSender(&media, &interceptors),
	)
	return webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(&media), webrtc.WithInterceptorRegistry(&interceptors)),
		err
}

func newViewerAPI(settings webrtc.SettingEngine) (*webrtc.API, error) {
	var media webrtc.MediaEngine
	var interceptors interceptor.Registry
	interceptors.Add(&retransmissionLimiter{})
	err := errors.Join(
		registerCodecs(&media, false),
		// A payload is immutable and shared by the viewers, so their histories need no copies.
		webrtc.ConfigureNackWithOptions(&media, &interceptors, nil, nack.ResponderSize(retransmissionHistorySize), nack.DisableCopy()),
		webrtc.ConfigureRTCPReports(&interceptors),
	)
	return webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(&media), webrtc.WithInterceptorRegistry(&interceptors)),
		err
}

// createPeer sets the peer connection of opened, which has its own limits.
func (s *Server) createPeer(opened *session) error {
	createAPI, packets := newViewerAPI, &packetLimiter{unitCost: viewerUnitCost}
	udpMux := s.udpMux
	if opened.owner.isPublisher {
		createAPI, packets.unitCost, udpMux = newPublisherAPI, publisherUnitCost, lastFlightMux{udpMux}
	}
	settings, streams := s.settings, &streamLimiter{session: opened, acceptsRTP: opened.owner.isPublisher}
	settings.SetICEUDPMux(limitedUDPMux{udpMux, packets})
	settings.SetICETCPMux(limitedTCPMux{s.tcpMux, packets})
	settings.SetICEBindingRequestHandler(new(pairSelector).handleCheck)
	settings.BufferFactory = streams.createBuffer
	engine, err := createAPI(settings)
	if err != nil {
		return err
	}
	opened.peer, err = engine.NewPeerConnection(webrtc.Configuration{})
	if err == nil {
		opened.peer.OnDataChannel(streams.refuseDataChannel)
	}
	return err
}

// Close ends every session and releases the port.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.tasks.Wait()
	return errors.Join(s.udpMux.Close(), s.tcpMux.Close())
}

// GetStats returns the current counts and the counters since Listen.
func (s *Server) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := Stats{
		FeedCount: len(s.feeds), ViewerCount: s.countViewers(),
		RefusedRequests: s.refusedRequests.Load(), DroppedFrames: s.droppedFrames.Load(), LostPackets: s.lostPackets.Load(),
	}
	for key := range s.byOwner {
		if key.isPublisher {
			stats.PublisherCount++
		}
	}
	return stats
}

// connectClient joins a class as the person that claims names. Unless id is 0, it joins no class with another ID.
func (s *Server) connectClient(ctx context.Context, claims auth.Claims, id class.ID, options client.Options) (*client.Client, error) {
	return client.Connect(options, func(fingerprint client.Fingerprint) (*client.JoinReply, error) {
		reply, err := s.config.Gateway.AdmitPerson(ctx, claims, api.Request{Fingerprint: fingerprint, IsProxied: true})
		if err == nil && id != 0 && reply.Class.ID != id {
			return nil, errClassEnded
		}
		return reply, err
	})
}

// removeCandidates returns offer without its candidates, because a lite agent learns the peer's addresses from its checks.
func removeCandidates(offer string) string {
	isCandidate := func(line string) bool { return strings.HasPrefix(line, "a=candidate:") }
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(offer)), isCandidate), "")
}
