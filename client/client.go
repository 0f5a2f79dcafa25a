// Package client joins a live class as a student or as its teacher. It delivers encoded frames and
// events at the instants at which they are due; decoding and rendering are the caller's job.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/dial"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/transport"
	"zuhra.academy/classroom/internal/transport/icetcp"
	"zuhra.academy/classroom/internal/transport/udp"
)

// callbackQueueLength holds several seconds of a full stage's frames.
const callbackQueueLength = 8192

// Errors that end a session.
var (
	ErrClosed        = errors.New("client is closed")
	ErrSlowCallbacks = fmt.Errorf("client closed because %d callbacks were waiting to run", callbackQueueLength)
)

// Errors of SetMuted.
var (
	ErrNotTeacher = participant.ErrNotTeacher
	ErrNotOnStage = participant.ErrNotOnStage
)

// ErrClassEnded is returned by calls that are waiting at PhaseEnded or are made after it.
// Status.Dismissal tells whether only this session has ended.
var ErrClassEnded = errors.New("the class, or this session in it, has ended")

// Options configures a session. Every field is optional.
//
// Callbacks run one at a time, in order, on one goroutine. They own their arguments and may call any
// method of the Client, but a callback that blocks delays the frames after it.
type Options struct {
	// Region selects the relays. It defaults to the gateway's region.
	Region string
	// ClassName selects a class of the token's course. It defaults to the current lesson.
	ClassName string
	// Video defaults to all layers of the teacher's video, and the speakers' video.
	Video      *VideoPreference
	HTTPClient *http.Client
	// FallbackGatewayURLs are asked in order when the gateway fails, or has not answered within 300 ms. SetSlide,
	// RemoveSlide and EndClass each select a gateway in that way too.
	FallbackGatewayURLs []string

	// OnAudio plays frame now, time-scaled to last AudioFrameDuration / rate. A frame without a payload stands for
	// the rest of the previous one, an indivisible Opus frame of 40 or 60 ms. Other WHIP audio is regrouped to 20 ms.
	OnAudio func(frame *Frame, rate float64)
	// OnVideo decodes frame with the decoder of frame.Stream, and shows it if display is set.
	OnVideo func(frame *Frame, display bool)
	// OnSnapshot replaces the stage and the board. Pass each later event to state.Apply, and each
	// page to state.ApplyPage. The board's pages are missing until then; the current one comes first.
	OnSnapshot func(state *State)
	OnEvent    func(event *Event)
	OnPage     func(page *PageImage)
	// OnSlide supplies each slide's image once, so keep it. A prefetched image comes just before its page is first shown, or
	// earlier to the teacher. Others come later, because no page turn waits. Only the teacher gets one before a scheduled class
	// starts. It is a JPEG, PNG or WebP file. Without this callback no image is fetched. A restore can give an ID to another
	// image, so after a rejoin each image comes again, and replaces the earlier one.
	OnSlide func(id SlideID, image []byte)
	// OnEncryptedSlide, with OnSlide, lets a proxy pass on the prefetch. It supplies an image that has arrived before its key,
	// which is the image's SHA-256 digest. The cipher is AES-256-CTR from counter 0. Do not modify the bytes.
	OnEncryptedSlide func(id SlideID, encrypted []byte)
	// OnMutes reports a change of the muted slots. Discard their audio that is not yet audible.
	OnMutes func(muted [SlotCount]bool)
	OnPhase func(phase Phase)
}

// Client is one person's session in one class. It is safe for concurrent use.
type Client struct {
	// identity.Session and class.LogEpoch are guarded by mutex.
	identity Identity
	class    Class
	// gateways have the person's token. There are none after Connect.
	gateways []*api.Client
	// statusGateways answer checkTicket.
	statusGateways []*api.Client
	options        Options
	loop           *transport.Loop
	endpoint       *transport.Endpoint
	callbacks      chan func()
	// session is canceled, with the reason as its cause, when the client closes.
	session      context.Context
	endSession   context.CancelCauseFunc
	loopDone     chan struct{}
	callbackDone chan struct{}

	// participant, answers and rejoin belong to the event loop. answers has an entry per unanswered request,
	// and is nil once the session has ended.
	participant currentParticipant
	answers     map[uint32]chan<- class.Answer
	rejoin      rejoinState
	// qualityReporter belongs to the event loop too. It is nil unless a student has joined with a token.
	qualityReporter *qualityReporter

	mutex sync.Mutex
	phase Phase
	// phaseChanged is closed and replaced at each change of phase.
	phaseChanged chan struct{}
}

// Join presents token to the gateway and starts connecting to the class. ctx bounds only that HTTP
// request. If the gateway refuses, the error is a *GatewayError. The caller must call Close.
func Join(ctx context.Context, gatewayURL, token string, options Options) (*Client, error) {
	var gateways, writers []*api.Client
	for _, url := range append([]string{gatewayURL}, options.FallbackGatewayURLs...) {
		gateways = append(gateways, &api.Client{GatewayURL: url, HTTPClient: options.HTTPClient})
		writers = append(writers, &api.Client{GatewayURL: url, HTTPClient: options.HTTPClient, AdminToken: token})
	}
	return connectClient(options, writers, func(fingerprint Fingerprint) (*JoinReply, error) {
		request := api.Request{Token: token, Class: options.ClassName, Fingerprint: fingerprint, Region: options.Region}
		reply, _, err := api.JoinAny(ctx, gateways, request)
		return reply, err
	})
}

// Connect is Join for a caller that reaches the gateway by its own means. requestJoin returns the reply
// to a join request with fingerprint. Options.Region is not used. While no node serves the client, it asks
// Options.FallbackGatewayURLs, or else the reply's GatewayURLs, for new addresses and whether its ticket is still valid.
func Connect(options Options, requestJoin func(fingerprint Fingerprint) (*JoinReply, error)) (*Client, error) {
	return connectClient(options, nil, requestJoin)
}

func connectClient(options Options, gateways []*api.Client, requestJoin func(Fingerprint) (*JoinReply, error)) (*Client, error) {
	certificate, err := auth.NewClientCertificate(time.Now())
	if err != nil {
		return nil, err
	}
	fingerprint := auth.GetFingerprint(certificate.Leaf.Raw)
	reply, err := requestJoin(fingerprint)
	if err != nil {
		return nil, fmt.Errorf("join class: %w", err)
	}
	poller, err := udp.NewPoller(udp.Options{})
	if err != nil {
		return nil, err
	}
	loop := transport.NewLoop(icetcp.NewFallbackPoller(poller, reply.FindTCPAddress))
	dialConfig := dial.NewTransportConfig(reply, certificate)
	dialConfig.FindSourceAddress = udp.FindSourceAddress
	c := &Client{
		identity:     reply.Identity,
		class:        reply.Class,
		gateways:     gateways,
		options:      options,
		loop:         loop,
		endpoint:     loop.NewEndpoint(dialConfig),
		callbacks:    make(chan func(), callbackQueueLength),
		loopDone:     make(chan struct{}),
		callbackDone: make(chan struct{}),
		phaseChanged: make(chan struct{}),
	}
	c.session, c.endSession = context.WithCancelCause(context.Background())
	video := cmp.Or(options.Video, &VideoPreference{LayerCount: LayerCount, Students: true})
	c.rejoin = rejoinState{reply: reply, fingerprint: fingerprint, video: *video}
	c.statusGateways = c.listStatusGateways(reply)
	c.startParticipant()
	c.endpoint.Attach(&c.participant)
	go func() {
		defer close(c.loopDone)
		c.endSession(loop.Run(c.session))
	}()
	go c.runCallbacks()
	return c, nil
}

func (c *Client) startParticipant() {
	config := dial.NewParticipantConfig(c.rejoin.reply, c.rejoin.video)
	if joinTicket := c.rejoin.reply.Ticket; len(c.statusGateways) > 0 {
		config.CheckTicket = func() { c.checkTicket(joinTicket) }
	}
	if c.options.OnSlide != nil {
		config.HandleSlide = output{c}.handleSlide
	}
	c.participant.Participant, c.answers = participant.New(config, c.endpoint, output{c}), make(map[uint32]chan<- class.Answer)
	if c.options.OnEncryptedSlide != nil {
		c.participant.ObserveEncryptedSlides(output{c}.handleEncryptedSlide)
	}
	if c.identity.Role == auth.RoleStudent && len(c.gateways) > 0 {
		c.startQualityReports()
	}
}

func (c *Client) runCallbacks() {
	defer close(c.callbackDone)
	for c.session.Err() == nil {
		select {
		case callback := <-c.callbacks:
			callback()
		case <-c.session.Done():
		}
	}
}

// Close leaves the class and releases the client's sockets. It does not wait for a running callback. A teacher's
// Close waits up to a second for a core's acknowledgement, so that the next session can continue without a quorum.
func (c *Client) Close() {
	c.deliverSeal()
	// The call fails only if the session has already ended.
	_ = c.callParticipant(context.Background(), func(now Instant) { c.participant.Close(now) })
	c.endSession(ErrClosed)
	<-c.loopDone
}

// Done returns a channel that is closed once Close or a failure has stopped the client, and its last callback has returned.
// PhaseEnded does not stop it, so that GetStatus can tell the reason. To wait for that phase, call WaitForPhase.
func (c *Client) Done() <-chan struct{} { return c.callbackDone }

// Err returns the reason why the client has stopped, or nil until then.
func (c *Client) Err() error { return context.Cause(c.session) }

// GetIdentity returns the person that the token named.
func (c *Client) GetIdentity() Identity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.identity
}

// GetClass returns the class's name and ID.
func (c *Client) GetClass() Class {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.class
}

// GetStatus returns the phase, the delay and the quality of the connection.
func (c *Client) GetStatus() (Status, error) {
	return callForValue(c, func(now Instant) Status {
		if c.rejoin.isInProgress {
			return Status{Phase: PhaseConnecting}
		}
		return c.participant.GetStatus(now)
	})
}

// SetVideoPreference limits the video that the client receives.
func (c *Client) SetVideoPreference(preference VideoPreference) error {
	return c.callParticipant(context.Background(), func(now Instant) {
		c.rejoin.video = preference
		c.participant.SetVideoPreference(now, preference)
	})
}

// SetMuted mutes or unmutes a student who is invited or on stage, until the slot is released. Only the
// teacher may call it. It works without floor control. The change is in Status.PendingMutes until a core enforces it,
// which Options.OnMutes then reports. Close discards a pending change.
func (c *Client) SetMuted(user UserID, isMuted bool) error {
	refusal, err := callForValue(c, func(now Instant) error {
		if phase, _ := c.watchPhase(); phase == PhaseEnded {
			return ErrClassEnded
		}
		return c.participant.SetMuted(now, user, isMuted)
	})
	return cmp.Or(err, refusal)
}

// PublishAudio sends one frame and reports whether it was sent, which requires PhaseOnStage and no mute, also at its capture.
func (c *Client) PublishAudio(input AudioInput) (sent bool, err error) {
	return callForValue(c, func(now Instant) bool {
		_, _, sent := c.participant.PublishAudio(now, input)
		return sent
	})
}

// PublishVideo sends one frame and reports whether it was sent, which requires PhaseOnStage.
func (c *Client) PublishVideo(input VideoInput) (sent bool, err error) {
	return callForValue(c, func(now Instant) bool {
		_, _, sent := c.participant.PublishVideo(now, input)
		return sent
	})
}

// GetVideoBitrates returns the bitrate at which to encode each video layer now, so that the layers fit the uplink. nominal holds
// their bitrates on a wide uplink, lowest layer first, in bit/s. Call it several times a second while publishing video.
func (c *Client) GetVideoBitrates(nominal [LayerCount]int) ([LayerCount]int, error) {
	return callForValue(c, func(now Instant) [LayerCount]int { return c.participant.GetVideoBitrates(now, nominal) })
}

// WaitForPhase returns once the client is in phase. It can miss a phase that lasts only an instant;
// Options.OnPhase reports every change.
func (c *Client) WaitForPhase(ctx context.Context, phase Phase) error {
	for {
		current, changed := c.watchPhase()
		switch current {
		case phase:
			return nil
		case PhaseEnded:
			return ErrClassEnded
		}
		if _, err := receiveValue(ctx, c, changed); err != nil {
			return err
		}
	}
}

// watchPhase returns the phase, and a channel that closes at its next change.
func (c *Client) watchPhase() (Phase, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.phase, c.phaseChanged
}

// callParticipant runs call on the event loop and waits for it.
func (c *Client) callParticipant(ctx context.Context, call func(now Instant)) error {
	if err := c.endpoint.Call(ctx, call); err != nil {
		return cmp.Or(c.Err(), err)
	}
	return nil
}

func callForValue[T any](c *Client, call func(now Instant) T) (value T, err error) {
	err = c.callParticipant(context.Background(), func(now Instant) { value = call(now) })
	return value, err
}

// receiveValue waits for values until ctx is canceled or the session ends.
func receiveValue[T any](ctx context.Context, c *Client, values <-chan T) (value T, err error) {
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	case <-c.session.Done():
		return value, c.Err()
	}
}
