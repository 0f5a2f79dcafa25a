package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant/playout"
	"zuhra.academy/classroom/internal/view"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

const (
	// maxRTPPayloadSize leaves room for the RTP header and the SRTP tag within 1,200 bytes.
	maxRTPPayloadSize = 1172
	// eventQueueLength is half a minute of drawing. A page that falls further behind reconnects.
	eventQueueLength = 1024
	// updateQueueLength holds every page of a board, and the events meanwhile.
	updateQueueLength = 8192
	// stillKeyframeInterval repeats the picture of a still screen, which a new viewer waits for.
	stillKeyframeInterval = 2 * time.Second
	statusInterval        = 250 * time.Millisecond
	// A new event stream encodes the board while the feed's events wait, so their rate is limited.
	subscriptionCost, subscriptionBurst = time.Second, 3 * time.Second
)

type feedKey struct {
	className string
	// classID keeps a feed that has missed its class's end from the next class with that name.
	classID class.ID
	layer   int
}

// feed is one client in a class's audience. It packetizes each frame once for all of its viewers.
type feed struct {
	server *Server
	key    feedKey
	ctx    context.Context
	cancel context.CancelCauseFunc
	// ready is closed once the feed knows who is excluded.
	ready chan struct{}
	// source is set before ready is closed.
	source atomic.Pointer[client.Client]
	// referenceCount is guarded by Server.mutex.
	referenceCount int

	// connectedCount counts viewers, and lateCount those of them whose audio has lately waited too long.
	connectedCount, lateCount atomic.Int64
	// updates holds the changes of model, which take as long as a page is large and so have their own goroutine. Video
	// takes the same path, so that it follows the events before it.
	updates chan func()
	// These belong to that goroutine. videoDue is nil while no frame waits for layerLookahead.
	video    videoSelector
	videoDue <-chan time.Time
	vp8      codecs.VP8Payloader
	// speakers belongs to the client's callbacks.
	speakers speakerTable
	// exclusionIndex is the index of the model's last event, or -1 while the model lacks the exclusions.
	exclusionIndex atomic.Int64

	// modelMutex is taken before mutex, and never for media.
	modelMutex sync.Mutex
	model      view.Model
	board      boardCache
	isReady    bool

	mutex    sync.Mutex
	viewers  map[*viewer]struct{}
	slides   map[client.SlideID]feedSlide
	screen   view.Screen
	presence view.Presence
	// videoCodec is the MIME type of the last keyframe.
	videoCodec string
}

func (s *Server) newFeed(key feedKey) *feed {
	f := &feed{
		server: s, key: key, ready: make(chan struct{}), updates: make(chan func(), updateQueueLength),
		viewers: map[*viewer]struct{}{}, slides: map[client.SlideID]feedSlide{}, vp8: codecs.VP8Payloader{EnablePictureID: true},
	}
	f.ctx, f.cancel = context.WithCancelCause(s.ctx)
	f.model.Emit = func(event []byte) {
		message := encodeEvent(event)
		f.board.addMessage(message)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.broadcastMessage(message)
	}
	return f
}

// acquireFeed returns the feed of key, which lasts at least until ctx is canceled or its class ends.
func (s *Server) acquireFeed(ctx context.Context, key feedKey) (*feed, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := cmp.Or(s.ctx.Err(), s.load.admitViewer(s.countViewers())); err != nil {
		return nil, newError(http.StatusServiceUnavailable, api.CodeUnavailable, "this gateway takes no more WHEP viewers: %s", err)
	}
	f := s.feeds[key]
	if f == nil || f.ctx.Err() != nil {
		f = s.newFeed(key)
		s.feeds[key] = f
		s.tasks.Go(f.runClient)
	}
	f.referenceCount++
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		f.referenceCount--
		if f.referenceCount == 0 {
			f.cancel(nil)
			if s.feeds[key] == f {
				delete(s.feeds, key)
			}
		}
	})
	return f, nil
}

func (f *feed) runClient() {
	// A moderator watches as a student does, and is not in the attendance report.
	claims := auth.Claims{Class: f.key.className, Role: auth.RoleModerator, User: class.UserID("whep-" + rand.Text())}
	ctx, cancel := context.WithTimeout(f.ctx, requestTimeout)
	defer cancel()
	joined, err := f.server.connectClient(ctx, claims, f.key.classID, client.Options{
		Video:   &client.VideoPreference{LayerCount: f.key.layer + 1},
		OnAudio: func(frame *client.Frame, _ float64) { f.forwardAudio(frame) },
		OnVideo: f.queueVideo,
		OnSnapshot: func(state *client.State) {
			for slot, holder := range &state.Stage {
				f.speakers.recordGrant(client.Slot(slot), holder.Grant, holder.User)
			}
			f.queueUpdate(func() {
				f.model.State = *state
				f.model.EmitState()
			})
		},
		OnEvent: func(event *client.Event) {
			if event.Kind == client.EventGrant {
				f.speakers.recordGrant(event.Slot, event.Index, event.User)
			}
			f.queueUpdate(func() { f.model.ApplyEvent(event) })
		},
		OnPage:  func(page *client.PageImage) { f.queueUpdate(func() { f.applyPage(page) }) },
		OnSlide: f.addSlide, OnEncryptedSlide: f.addEncryptedSlide,
		OnPhase: func(phase client.Phase) {
			if phase == client.PhaseEnded {
				// The last events are ahead of it in the queue.
				f.queueUpdate(func() { f.cancel(f.getEndCause()) })
			}
		},
	})
	if err != nil {
		f.cancel(err)
		return
	}
	f.source.Store(joined)
	defer joined.Close()
	f.server.tasks.Go(f.pollNewestSessions)
	for ticks := time.Tick(statusInterval); f.ctx.Err() == nil; {
		select {
		case update := <-f.updates:
			update()
		case <-f.videoDue:
			f.forwardVideo()
		case <-ticks:
			f.exchangeStatus(joined)
		case <-joined.Done():
			f.cancel(joined.Err())
		case <-f.ctx.Done():
		}
	}
}

// getEndCause returns why the source has reached client.PhaseEnded.
func (f *feed) getEndCause() error {
	switch status, _ := f.source.Load().GetStatus(); status.Dismissal {
	case client.DismissalRolledBack:
		return errRolledBack
	case client.DismissalRevoked:
		return errKeyReplaced
	default:
		return errClassEnded
	}
}

// statusSource is the part of client.Client that exchangeStatus uses.
type statusSource interface {
	GetStatus() (client.Status, error)
	SetProxiedAudience(viewerCount, onTimeCount int) error
}

// exchangeStatus tells the viewers the class's state, and the teacher their number. An error means that source has closed.
func (f *feed) exchangeStatus(source statusSource) {
	status, err := source.GetStatus()
	if err != nil {
		return
	}
	now := client.ReadClock()
	var connectedCount, lateCount int64
	var studentCount, onTimeCount int
	f.modelMutex.Lock()
	f.model.SetFirstPage(status.Lifecycle.FirstPage)
	f.mutex.Lock()
	f.presence.Update(now, status.Lifecycle, &f.model.State, f.broadcastEvent)
	f.modelMutex.Unlock()
	for v := range f.viewers {
		if v.peer.ConnectionState() != webrtc.PeerConnectionStateConnected {
			continue
		}
		isLate := v.isLate(now)
		if connectedCount++; isLate {
			lateCount++
		}
		if v.isStudent {
			if studentCount++; !isLate {
				onTimeCount++
			}
		}
	}
	f.mutex.Unlock()
	f.connectedCount.Store(connectedCount)
	f.lateCount.Store(lateCount)
	_ = source.SetProxiedAudience(studentCount, onTimeCount)
}

func (f *feed) applyPage(page *client.PageImage) {
	if err := f.model.ApplyPage(page); err != nil {
		f.cancel(fmt.Errorf("apply page %d: %w", page.Page, err))
	}
}

func (f *feed) queueUpdate(update func()) {
	f.queueCall(func() { f.updateModel(update) })
}

// queueCall never blocks, because the client's callbacks for audio wait for it.
func (f *feed) queueCall(call func()) {
	select {
	case f.updates <- call:
	default:
		f.cancel(fmt.Errorf("%d changes of the board and video frames are waiting", updateQueueLength))
	}
}

// updateModel calls update, and then ends the sessions of excluded students.
func (f *feed) updateModel(update func()) {
	f.modelMutex.Lock()
	defer f.modelMutex.Unlock()
	update()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.model.State.Board.IsPageMissing(class.ExclusionsPage) {
		f.exclusionIndex.Store(-1)
		return
	}
	f.exclusionIndex.Store(int64(f.model.State.Index))
	if !f.isReady {
		f.isReady = true
		// A snapshot is older than the newest bans, which playout applies within MaxDelay.
		time.AfterFunc(playout.MaxDelay, func() { close(f.ready) })
	}
	f.cancelExcludedViewers()
}

// cancelExcludedViewers needs both mutexes.
func (f *feed) cancelExcludedViewers() {
	if len(f.model.State.Exclusions) > 0 {
		for v := range f.viewers {
			if err := f.checkExclusion(v); err != nil {
				v.cancel(err)
			}
		}
	}
}

func (f *feed) checkExclusion(v *viewer) error {
	switch exclusion, isListed := f.model.State.Exclusions[v.owner.user]; {
	case !isListed || !v.isStudent:
		return nil
	case exclusion.IsBan:
		return errBanned
	default:
		return errRemoved
	}
}

// addViewer sends v media until its session or the feed ends.
func (f *feed) addViewer(ctx context.Context, v *viewer) error {
	select {
	case <-f.ready:
	case <-f.ctx.Done():
		if refusal, isRefusal := errors.AsType[*api.Error](context.Cause(f.ctx)); isRefusal {
			return refusal
		}
		return newError(http.StatusServiceUnavailable, api.CodeUnavailable, "cannot receive class %q: %s", f.key.className,
			context.Cause(f.ctx))
	case <-ctx.Done():
		return newError(http.StatusServiceUnavailable, api.CodeUnavailable, "no relay delivered class %q within %v", f.key.className,
			requestTimeout)
	}
	if v.isStudent {
		if err := f.waitForLog(ctx, f.source.Load().GetClass()); err != nil {
			return err
		}
	}
	f.modelMutex.Lock()
	defer f.modelMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := cmp.Or(f.checkExclusion(v), f.checkVideoCodec(v)); err != nil {
		return err
	}
	f.viewers[v] = struct{}{}
	stop := context.AfterFunc(f.ctx, func() { v.cancel(context.Cause(f.ctx)) })
	context.AfterFunc(v.ctx, func() {
		stop()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.viewers, v)
		v.queueEvent(encodeEvent(getEndEvent(context.Cause(v.ctx))))
		v.closeEvents()
	})
	return nil
}

// getEndEvent returns the last event of a session that ended because of cause.
func getEndEvent(cause error) []byte {
	reason := "disconnected"
	names := map[error]string{errClassEnded: "classEnded", errReplaced: "replaced", errRemoved: "removed", errBanned: "banned"}
	for known, name := range names {
		if errors.Is(cause, known) {
			reason = name
		}
	}
	return fmt.Appendf(nil, `{"type":"end","reason":%q}`, reason)
}

func encodeEvent(event []byte) []byte { return fmt.Appendf(nil, "data: %s\n\n", event) }

func (f *feed) broadcastEvent(event []byte) { f.broadcastMessage(encodeEvent(event)) }

func (f *feed) broadcastMessage(message []byte) {
	for v := range f.viewers {
		v.queueEvent(message)
	}
}

// subscribeEvents replaces the event stream of v. The result is nil if v subscribes too often.
func (f *feed) subscribeEvents(v *viewer) *eventStream {
	f.modelMutex.Lock()
	defer f.modelMutex.Unlock()
	if !v.subscriptions.Take(client.ReadClock(), subscriptionCost, subscriptionBurst) {
		return nil
	}
	var messages [][]byte
	reader := view.Model{State: f.model.State, FirstPage: f.model.FirstPage}
	reader.Emit = func(event []byte) { messages = append(messages, encodeEvent(event)) }
	if len(f.board.messages) < minCachedBoardSize {
		reader.EmitState()
		for _, message := range messages {
			f.board.addMessage(message)
		}
	} else {
		reader.EmitStateWithBoard(func() { messages = append(messages, f.board.messages) })
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reader.Emit(f.screen.EncodeEvent())
	f.presence.EmitState(reader.Emit)
	if v.lacksCodec(f.videoCodec) {
		reader.Emit(encodeVideoState(false))
	}
	v.closeEvents()
	if v.stream != nil {
		v.stream.abort()
	}
	v.stream = newEventStream()
	v.events = v.stream.messages
	if _, isListed := f.viewers[v]; !isListed {
		v.closeEvents()
	}
	for _, message := range messages {
		v.queueEvent(message)
	}
	return v.stream
}

func (f *feed) forwardAudio(frame *client.Frame) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.presence.RecordAudio(client.ReadClock(), frame)
	if f.screen.RecordAudio(frame) {
		f.broadcastEvent(f.screen.EncodeEvent())
	}
	if len(frame.Payload) == 0 {
		return // The previous packet covers this frame.
	}
	f.broadcastFrame(&packetizedFrame{
		codec: webrtc.MimeTypeOpus, slot: frame.Stream.Slot, capture: frame.Capture, isSilent: frame.Silent,
		speaker: f.speakers.findUser(frame.Stream.Slot, frame.Stream.Grant), payloads: [][]byte{frame.Payload},
	})
}

func (f *feed) queueVideo(frame *client.Frame, display bool) {
	if frame.Stream.Slot != client.TeacherSlot {
		return
	}
	f.queueCall(func() {
		if f.video.addFrame(frame, display); f.videoDue == nil {
			f.videoDue = time.After(layerLookahead)
		}
	})
}

// forwardVideo sends the frames that are due.
func (f *feed) forwardVideo() {
	for range len(f.updates) {
		(<-f.updates)()
	}
	f.videoDue = nil
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, frame := range f.video.takeFrames() {
		f.broadcastVideo(frame)
	}
}

func (f *feed) broadcastVideo(frame *client.Frame) {
	if frame.IsKeyframe() {
		codec := webrtc.MimeTypeVP8
		if bitstream.IsH264(frame.Payload) {
			codec = webrtc.MimeTypeH264
		}
		f.setVideoCodec(codec)
	}
	var payloader rtp.Payloader = &f.vp8
	if f.videoCodec == webrtc.MimeTypeH264 {
		// With STAP-A, pion sends only the last SPS and PPS, and no PPS without an SPS.
		payloader = &codecs.H264Payloader{DisableStapA: true}
	}
	f.broadcastFrame(&packetizedFrame{
		codec: f.videoCodec, capture: frame.Capture, isKeyframe: frame.IsKeyframe(),
		payloads: payloader.Payload(maxRTPPayloadSize, frame.Payload),
	})
}

func (f *feed) broadcastFrame(frame *packetizedFrame) {
	frame.queuedAt = client.ReadClock()
	for v := range f.viewers {
		if !v.queueFrame(frame) {
			f.server.droppedFrames.Add(1)
		}
	}
}
