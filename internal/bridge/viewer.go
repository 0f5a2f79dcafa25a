package bridge

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// frameQueueLength is about a second of frames. Video may fill only half, so audio is dropped last.
	frameQueueLength = 128
	// A frame is late after maxQueueDelay in the queue. Late audio marks its viewer for latenessLifetime, and late video is
	// dropped, which leaves a saturated gateway's time to the audio.
	maxQueueDelay, latenessLifetime = 200 * time.Millisecond, 3 * time.Second
	// speakerHoldTime is how long a silent speaker keeps an audio track that another speaker needs.
	speakerHoldTime = 300 * time.Millisecond
)

// packetizedFrame is immutable.
type packetizedFrame struct {
	codec                string
	slot                 client.Slot
	capture              client.ClassTime
	queuedAt             client.Instant
	isKeyframe, isSilent bool
	payloads             [][]byte
	// speaker is the student whose voice this is, or "".
	speaker client.UserID
}

// viewer is a WHEP session.
type viewer struct {
	*session
	feed      *feed
	isStudent bool
	frames    chan *packetizedFrame
	// audio starts with the teacher's track. video is nil if the offer has none.
	audio []*outputTrack
	video *outputTrack
	// videoCodecs holds the MIME types that the offer's video section can play.
	videoCodecs []string
	// sessionNumber orders a student's sessions on all nodes. It is set before the session is listed.
	sessionNumber atomic.Uint64

	// lateUntil is a client.Instant.
	lateUntil atomic.Int64
	// isSkippingVideo belongs to writeFrames, and subscriptions is guarded by feed.modelMutex.
	isSkippingVideo bool
	subscriptions   timeline.Bucket

	// The remaining fields are guarded by feed.mutex. stream is nil without a request for events, and events
	// is its queue while that is open.
	hasReferences bool
	heldVideo     []heldFrame
	stream        *eventStream
	events        chan []byte
}

func (v *viewer) isLate(now client.Instant) bool { return int64(now) < v.lateUntil.Load() }

// admitFrame reports whether a frame that leaves the queue at now is sent.
func (v *viewer) admitFrame(now client.Instant, frame *packetizedFrame) bool {
	isLate := now.Sub(frame.queuedAt) > maxQueueDelay
	if frame.codec != webrtc.MimeTypeOpus {
		v.isSkippingVideo = isLate || v.isSkippingVideo && !frame.isKeyframe
		return !v.isSkippingVideo
	}
	if isLate {
		v.lateUntil.Store(int64(now.Add(latenessLifetime)))
	}
	return true
}

func (s *Server) startViewer(ctx context.Context, opened *session, received *offer) (string, error) {
	if err := received.validateSections(client.SlotCount, "sendonly"); err != nil {
		return "", err
	}
	layer, err := strconv.Atoi(cmp.Or(received.query.Get("layer"), strconv.Itoa(client.LayerCount-1)))
	if err != nil || layer < 0 || layer >= client.LayerCount {
		return "", newError(http.StatusBadRequest, api.CodeInvalidRequest, `parameter "layer" is %q, expected 0 to %d`,
			received.query.Get("layer"), client.LayerCount-1)
	}
	hasChannel := received.query.Has("events")
	if hasChannel && (received.query.Get("events") != "channel" || !received.hasDataChannel) {
		return "", newError(http.StatusBadRequest, api.CodeInvalidRequest,
			`parameter "events" is %.40q, expected "channel" and an offer with a data channel`, received.query.Get("events"))
	}
	running, err := s.findOfferedClass(ctx, received)
	if err == nil {
		err = s.config.Gateway.CheckViewer(&received.claims, &running)
	}
	if err != nil {
		return "", err
	}
	v := &viewer{
		session: opened, isStudent: received.claims.Role == auth.RoleStudent, frames: make(chan *packetizedFrame, frameQueueLength),
	}
	for _, section := range received.video {
		v.videoCodecs = listCodecs(section)
	}
	opened.viewer = v
	v.feed, err = s.acquireFeed(opened.ctx, feedKey{received.claims.Class, running.ID, layer})
	if err != nil {
		return "", err
	}
	if err := v.addTracks(len(received.audio), len(received.video) > 0); err != nil {
		return "", fmt.Errorf("add tracks: %w", err)
	}
	if hasChannel {
		channel, err := createEventChannel(opened, s.bulkLimiter)
		if err != nil {
			return "", fmt.Errorf("create data channel: %w", err)
		}
		opened.channel.Store(channel)
	}
	answer, err := s.answerOffer(ctx, opened.peer, received.text)
	if err != nil {
		return "", err
	}
	go v.writeFrames()
	if err := v.feed.addViewer(ctx, v); err != nil {
		return "", err
	}
	if channel := opened.channel.Load(); channel != nil {
		stream := v.feed.subscribeEvents(v)
		go func() { v.cancel(channel.sendEvents(v, stream)) }()
	}
	if source := v.feed.source.Load(); v.isStudent && source != nil {
		v.sessionNumber.Store(s.config.Gateway.NumberSession())
		go v.recordVisits(link.Identity{
			Class: source.GetClass().GetRoute(), Role: link.RoleStudent, User: received.claims.User, Name: received.claims.Name,
			Session: v.sessionNumber.Load(),
		}, source)
	}
	return answer, nil
}

func (v *viewer) addTracks(audioCount int, hasVideo bool) error {
	var tracks []*outputTrack
	for index := range audioCount {
		// A player synchronizes the tracks of one stream, and plays only one audio track of each.
		track := &outputTrack{kind: webrtc.RTPCodecTypeAudio, id: "audio", streamID: "teacher"}
		if index > 0 {
			track.id, track.streamID = fmt.Sprint("audio-", index), fmt.Sprint("speaker-", index)
		}
		v.audio, tracks = append(v.audio, track), append(tracks, track)
	}
	if hasVideo {
		v.video = &outputTrack{kind: webrtc.RTPCodecTypeVideo, id: "video", streamID: "teacher"}
		tracks = append(tracks, v.video)
	}
	for _, track := range tracks {
		track.sequenceNumber, track.timestamp = uint16(rand.N(1<<15)), rand.Uint32()
		sender, err := v.peer.AddTrack(track)
		if err != nil {
			return err
		}
		go func() {
			// Reading drives the NACK responder. Keyframe requests are ignored.
			buffer := make([]byte, maxRTCPSize)
			for err := error(nil); err == nil; {
				_, _, err = sender.Read(buffer)
			}
		}()
	}
	return nil
}

// queueFrame returns false if the queue has no room for frame.
func (v *viewer) queueFrame(frame *packetizedFrame) bool {
	if v.isStudent && frame.speaker == v.owner.user {
		return true
	}
	v.releaseVideo(frame.queuedAt)
	if frame.codec != webrtc.MimeTypeOpus {
		v.hasReferences = v.hasReferences || frame.isKeyframe && v.hasConnected.Load()
		if !v.hasReferences || v.video == nil {
			return true
		}
		if len(v.frames)+len(v.heldVideo) >= frameQueueLength/2 {
			v.hasReferences = false
			return false
		}
		v.holdVideo(frame)
		v.releaseVideo(frame.queuedAt)
		return true
	}
	select {
	case v.frames <- frame:
		return true
	default:
		return false
	}
}

// queueEvent ends the event stream on overflow, because a skipped event would corrupt the page's board.
func (v *viewer) queueEvent(message []byte) {
	if v.events != nil && !v.stream.queueMessage(message) {
		v.closeEvents()
	}
}

func (v *viewer) closeEvents() {
	if v.events != nil {
		close(v.events)
		v.events = nil
	}
}

func (v *viewer) writeFrames() {
	for {
		select {
		case frame := <-v.frames:
			if !v.admitFrame(client.ReadClock(), frame) {
				v.feed.server.droppedFrames.Add(1)
			} else if track := v.selectTrack(frame); track != nil {
				track.writeFrame(frame)
			}
		case <-v.ctx.Done():
			return
		}
	}
}

// selectTrack returns nil if no track is free for frame.
func (v *viewer) selectTrack(frame *packetizedFrame) *outputTrack {
	switch {
	case frame.codec != webrtc.MimeTypeOpus:
		return v.video
	case len(v.audio) == 0:
		return nil
	case frame.slot == client.TeacherSlot:
		return v.audio[0]
	}
	speakers := v.audio[1:]
	index := slices.IndexFunc(speakers, func(track *outputTrack) bool { return track.slot == frame.slot })
	if index < 0 && !frame.isSilent && len(speakers) > 0 {
		// The longest silent track is taken, so with a track for each slot nobody loses one.
		oldest := slices.MinFunc(speakers, func(a, b *outputTrack) int { return cmp.Compare(a.soundAt, b.soundAt) })
		if frame.capture.Sub(oldest.soundAt).Abs() > speakerHoldTime {
			index, oldest.slot = slices.Index(speakers, oldest), frame.slot
		}
	}
	if index < 0 {
		return nil
	}
	if !frame.isSilent {
		speakers[index].soundAt = frame.capture
	}
	return speakers[index]
}

// outputTrack is a webrtc.TrackLocal that sends any negotiated codec, because the teacher's is not known
// before the first keyframe and can change during a class.
type outputTrack struct {
	kind         webrtc.RTPCodecType
	id, streamID string
	binding      atomic.Pointer[trackBinding]

	// The remaining fields belong to viewer.writeFrames. timestamp is that of the frame captured at capture.
	sequenceNumber uint16
	timestamp      uint32
	capture        client.ClassTime
	// slot is the speaker of an audio track, who last made a sound at soundAt.
	slot    client.Slot
	soundAt client.ClassTime
}

type trackBinding struct {
	writer       webrtc.TrackLocalWriter
	ssrc         uint32
	payloadTypes map[string]uint8
}

func (t *outputTrack) ID() string                { return t.id }
func (t *outputTrack) RID() string               { return "" }
func (t *outputTrack) StreamID() string          { return t.streamID }
func (t *outputTrack) Kind() webrtc.RTPCodecType { return t.kind }

func (t *outputTrack) Bind(track webrtc.TrackLocalContext) (first webrtc.RTPCodecParameters, err error) {
	binding := &trackBinding{writer: track.WriteStream(), ssrc: uint32(track.SSRC()), payloadTypes: map[string]uint8{}}
	err = webrtc.ErrUnsupportedCodec
	for _, codec := range slices.Backward(track.CodecParameters()) {
		if name := findCodec(codec.MimeType, codec.SDPFmtpLine); name != "" {
			binding.payloadTypes[name], first, err = uint8(codec.PayloadType), codec, nil
		}
	}
	t.binding.Store(binding)
	return first, err
}

func (t *outputTrack) Unbind(webrtc.TrackLocalContext) error {
	t.binding.Store(nil)
	return nil
}

// advanceTimestamp follows capture times, by whole frames for audio, and always moves forward.
func (t *outputTrack) advanceTimestamp(capture client.ClassTime) {
	elapsed := capture.Sub(cmp.Or(t.capture, capture))
	if t.kind == webrtc.RTPCodecTypeAudio {
		elapsed = max(elapsed.Round(client.AudioFrameDuration), client.AudioFrameDuration)
		t.timestamp, t.capture = t.timestamp+uint32(elapsed.Microseconds()*audioClockRate/1_000_000), capture
		return
	}
	// Rounding each interval down would make the RTP clock slow.
	countTicks := func(at client.ClassTime) int64 { return at.Sub(0).Microseconds() * (videoClockRate / 1000) / 1000 }
	t.timestamp += uint32(max(countTicks(capture)-countTicks(capture.Add(-elapsed)), 1))
	t.capture = capture
}

func (t *outputTrack) writeFrame(frame *packetizedFrame) {
	binding := t.binding.Load()
	if binding == nil {
		return
	}
	payloadType, isNegotiated := binding.payloadTypes[frame.codec]
	if !isNegotiated {
		return
	}
	t.advanceTimestamp(frame.capture)
	// The NACK responder keeps each header.
	headers := make([]rtp.Header, len(frame.payloads))
	for index, payload := range frame.payloads {
		t.sequenceNumber++
		headers[index] = rtp.Header{
			Version: 2, PayloadType: payloadType, SequenceNumber: t.sequenceNumber, Timestamp: t.timestamp, SSRC: binding.ssrc,
			Marker: t.kind == webrtc.RTPCodecTypeVideo && index == len(frame.payloads)-1,
		}
		// A failed write is a lost packet. A failed connection ends the session by itself.
		_, _ = binding.writer.WriteRTP(&headers[index], payload)
	}
}
