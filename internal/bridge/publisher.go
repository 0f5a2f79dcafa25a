package bridge

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// keyframeInterval is the age at which a layer's keyframe is renewed, for viewers who join or change layer.
	keyframeInterval = 2 * time.Second
	// minKeyframeRequestInterval limits the requests for each layer.
	minKeyframeRequestInterval = time.Second
	// maxIgnoredRequestCount allows for a lost request, and for the encoder's delay.
	maxIgnoredRequestCount = 3
)

// publisher passes a WHIP session's tracks to a teacher's client.
type publisher struct {
	*session
	server  *Server
	classID class.ID
	// teacher is set before a track is read.
	teacher *client.Client
	// audio is nil if the offer lacks that section. video has an element for each layer.
	audio  *trackHealth
	video  []*trackHealth
	clocks layerClocks
	// isCutOff is set while no core receives the stream.
	isCutOff atomic.Bool
}

func (s *Server) startPublisher(ctx context.Context, opened *session, received *offer) (string, error) {
	if received.claims.Role != auth.RoleTeacher {
		return "", newError(http.StatusForbidden, api.CodeForbidden, "token has role %s, expected %s", received.claims.Role,
			auth.RoleTeacher)
	}
	if err := received.validateSections(1, "recvonly"); err != nil {
		return "", err
	}
	layers, err := received.getLayerOrder()
	if err != nil {
		return "", err
	}
	answer, err := s.answerOffer(ctx, opened.peer, received.text)
	if err != nil {
		return "", err
	}
	running, err := s.findOfferedClass(ctx, received)
	if err == nil && received.claims.Course != "" && received.query.Get("class") == "" {
		err = s.config.Gateway.CheckEncoderLesson(ctx, running, received.claims.User)
	}
	if err != nil {
		return "", err
	}
	p := &publisher{session: opened, server: s, classID: running.ID}
	if len(received.audio) > 0 {
		p.audio = &trackHealth{kind: "audio", publishedAt: client.ReadClock()}
	}
	if len(received.video) > 0 {
		p.video = newVideoHealth(client.ReadClock(), layers)
	}
	opened.publisher = p
	s.tasks.Go(p.logProblems)
	joined := make(chan struct{})
	s.tasks.Go(func() {
		defer close(joined)
		if err := p.joinClass(received.claims); err != nil {
			opened.cancel(err)
		}
	})
	opened.peer.OnTrack(func(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
		if <-joined; opened.ctx.Err() != nil {
			return
		}
		go drainSenderReports(receiver, track.RID())
		if track.Kind() == webrtc.RTPCodecTypeAudio {
			p.forwardAudio(track)
		} else if layer := slices.Index(layers, track.RID()); layer >= 0 {
			p.forwardVideo(track, layer)
		}
	})
	return answer, nil
}

// joinClass waits for the peer's connection, so that an encoder without a media path neither replaces the teacher nor starts the class.
func (p *publisher) joinClass(claims auth.Claims) (err error) {
	if !p.waitForConnection() {
		return context.Cause(p.ctx)
	}
	p.server.addSession(p.session)
	p.teacher, err = p.server.connectClient(p.ctx, claims, p.classID, client.Options{
		Video: &client.VideoPreference{},
		OnPhase: func(phase client.Phase) {
			if phase == client.PhaseEnded {
				p.cancel(fmt.Errorf("%w, or %w", errClassEnded, errReplaced))
			}
		},
	})
	if err != nil {
		return err
	}
	context.AfterFunc(p.ctx, p.teacher.Close)
	p.server.tasks.Go(p.monitorCores)
	if !p.teacher.GetClass().ScheduledStart.IsZero() {
		// An encoder has no Start button. The request is repeated until it is answered or the session ends.
		p.server.tasks.Go(func() { _ = p.teacher.StartClass(p.ctx) })
	}
	// The first keyframe waits in its stream's buffer meanwhile. After the timeout another one is requested.
	ctx, cancel := context.WithTimeout(p.ctx, minKeyframeRequestInterval)
	defer cancel()
	_ = p.teacher.WaitForPhase(ctx, client.PhaseOnStage)
	return nil
}

// getLayerOrder returns the RIDs of the layers to publish, lowest first. A single stream has RID "".
func (o *offer) getLayerOrder() ([]string, error) {
	var offered []string
	for _, section := range o.video {
		for _, attribute := range section.Attributes {
			if rid, _, _ := strings.Cut(attribute.Value, " "); attribute.Key == "rid" {
				offered = append(offered, rid)
			}
		}
	}
	layers := offered
	if o.query.Has("layers") {
		layers = strings.Split(o.query.Get("layers"), ",")
	}
	if len(layers) > client.LayerCount || slices.ContainsFunc(layers, func(rid string) bool { return !slices.Contains(offered, rid) }) {
		return nil, newError(http.StatusUnprocessableEntity, api.CodeInvalidRequest,
			`the layers are %q; expected the parameter "layers" to list at most %d of the offer's RIDs %q, lowest first`, layers,
			client.LayerCount, offered)
	}
	if len(layers) == 0 {
		layers = []string{""}
	}
	return layers, nil
}

// drainSenderReports reads RTCP, which the interceptors see only when it is read.
func drainSenderReports(receiver *webrtc.RTPReceiver, rid string) {
	buffer := make([]byte, maxRTCPSize)
	for err := error(nil); err == nil; {
		if rid == "" {
			_, _, err = receiver.Read(buffer)
		} else {
			_, _, err = receiver.ReadSimulcast(buffer, rid)
		}
	}
}

func (p *publisher) forwardAudio(track *webrtc.TrackRemote) {
	var pacer audioPacer
	framer := opusFramer{emit: func(input client.AudioInput) {
		if !pacer.scheduleFrame(&input) {
			p.server.lostPackets.Add(1)
			return
		}
		switch isSent, err := p.teacher.PublishAudio(input); {
		case err != nil:
			p.cancel(err)
		case isSent:
			p.audio.recordFrame(client.ReadClock())
		case len(input.Payload) > wire.MaxTeacherAudioPayloadSize:
			p.audio.recordDefect(client.ReadClock(), "20 ms of audio exceed %d bytes; lower the bitrate", wire.MaxTeacherAudioPayloadSize)
		}
	}}
	p.readPackets(track, audioClockRate, audioReorderTimeout, func(packet *rtp.Packet, clock *captureClock, lostCount int) {
		// A packet leaves its encoder after its last sample.
		if len(packet.Payload) > 0 && !framer.addPacket(packet.Payload, clock.getCapture(packet.Timestamp), lostCount > 0) {
			p.audio.recordDefect(client.ReadClock(), "an audio packet is not valid Opus")
		}
	})
}

// keyframeRequester decides when to request a keyframe of one layer.
type keyframeRequester struct {
	health                  *trackHealth
	keyframeAt, requestedAt client.Instant
	// ignoredCount counts the requests since the last keyframe, while the layer plays.
	ignoredCount int
}

func (r *keyframeRequester) recordKeyframe(now client.Instant) { r.keyframeAt, r.ignoredCount = now, 0 }

// takeRequest follows each frame, and reports whether a request is due.
func (r *keyframeRequester) takeRequest(now client.Instant, hasReferences bool) bool {
	if hasReferences && now.Sub(r.keyframeAt) < keyframeInterval || now.Sub(r.requestedAt) < minKeyframeRequestInterval {
		return false
	}
	r.requestedAt = now
	if hasReferences {
		r.ignoredCount++
		if r.ignoredCount > maxIgnoredRequestCount {
			r.health.recordDefect(now, "the video has too few keyframes for viewers who join; set their interval to %v, "+
				"and turn intra refresh off", keyframeInterval)
		}
	}
	return true
}

func (p *publisher) forwardVideo(track *webrtc.TrackRemote, layer int) {
	var assembler frameAssembler
	health := p.video[layer]
	keyframes := keyframeRequester{health: health}
	p.readPackets(track, videoClockRate, videoReorderTimeout, func(packet *rtp.Packet, clock *captureClock, lostCount int) {
		now := client.ReadClock()
		if isH264 := strings.EqualFold(track.Codec().MimeType, webrtc.MimeTypeH264); isH264 != assembler.isH264 {
			assembler = frameAssembler{isH264: isH264}
		}
		if lostCount > 0 {
			assembler.discardReferences()
		}
		if len(packet.Payload) > 0 {
			health.recordPacket(now)
		}
		frame, isComplete := assembler.addPacket(packet)
		if defect := assembler.takeDefect(); defect != "" {
			health.recordDefect(now, "%s", defect)
		}
		if isComplete {
			frame.Capture, frame.Layer = p.clocks.alignPicture(layer, *clock, assembler.lastTimestamp), layer
			if isSent, err := p.teacher.PublishVideo(frame); err != nil {
				p.cancel(err)
			} else if !isSent {
				assembler.discardReferences()
			} else if health.recordFrame(now); frame.Keyframe {
				keyframes.recordKeyframe(now)
			}
		}
		if packet.Marker && keyframes.takeRequest(now, assembler.hasReferences) {
			// A request that fails is repeated like one that is lost.
			_ = p.peer.WriteRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{MediaSSRC: uint32(track.SSRC())}})
		}
	})
}
