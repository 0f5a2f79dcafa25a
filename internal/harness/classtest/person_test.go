package classtest

import (
	"bytes"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/testpoints"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

type frameID struct {
	stream   wire.StreamID
	sequence uint32
}

// releasedGrant is a slot's last holder, whose last words before end may follow the release.
type releasedGrant struct {
	holder class.SlotState
	end    timeline.ClassTime
}

// person is a real participant. It publishes whenever it may, and fails the test if its output
// breaks an invariant of playout.
type person struct {
	*participant.Participant
	client
	network countingNetwork

	// A video frame follows every second audio frame. Payloads are filled with the low byte of the session.
	layerCount, keyframeInterval, videoSize int
	publishAt                               timeline.Instant
	invitationCount                         int
	tickCount                               int
	// screen, if set, is published in place of the camera.
	screen     *screen
	screenView screenView
	// allowsEarlyStamps is for partitions, in which only an event's final stamp orders it with the video.
	allowsEarlyStamps bool
	store             stamping.Store
	// observeFrame, if set, receives each frame that is played or shown.
	observeFrame func(*wire.Frame)

	phase         participant.Phase
	state         class.State
	muted         [class.SlotCount]bool
	events        []class.Event
	answers       map[uint32]class.Answer
	played, shown []wire.Frame
	slides        map[class.SlideID]bool
	seen          map[frameID]bool
	released      [class.SlotCount]releasedGrant
	lastCaptures  [class.SlotCount][2]timeline.ClassTime
	// audioLag is the age of a captured audio frame when it is published.
	audioLag      time.Duration
	isAudioPaused bool
}

func (c *cluster) join(role link.Role, user class.UserID, params netem.Params) *person {
	return c.joinWithConfig(role, user, params, participant.Config{Relays: []link.NodeID{firstRelay, secondRelay}})
}

// joinWithConfig fills in the identity and the video preference of config.
func (c *cluster) joinWithConfig(role link.Role, user class.UserID, params netem.Params, config participant.Config) *person {
	p := &person{
		client: c.addClient(role, user, params), layerCount: 1, keyframeInterval: 50, videoSize: 200,
		answers: map[uint32]class.Answer{}, seen: map[frameID]bool{}, slides: map[class.SlideID]bool{},
	}
	config.Identity, config.Video = p.identity, participant.VideoPreference{LayerCount: wire.LayerCount, Students: true}
	if config.EpochStore == nil {
		config.EpochStore = &memoryStore{}
	}
	config.HandleSlide, p.store = p.handleSlide, config.EpochStore
	p.network.Network = p.host.GetNetwork()
	p.Participant = participant.New(config, &p.network, p)
	p.host.Start(p)
	return p
}

func (p *person) Advance(now timeline.Instant) timeline.Instant {
	if now >= p.publishAt {
		p.publishAt = now.Add(wire.AudioFrameDuration)
		if p.phase == participant.PhaseOnStage {
			p.publishFrames(now)
		}
	}
	return min(p.Participant.Advance(now), p.publishAt)
}

func (p *person) publishFrames(now timeline.Instant) {
	fill := []byte{byte(p.identity.Session)}
	if !p.isAudioPaused {
		capture := now.Add(-wire.AudioFrameDuration - p.audioLag)
		p.PublishAudio(now, participant.AudioInput{Capture: capture, Payload: bytes.Repeat(fill, 40)})
	}
	if p.screen != nil {
		p.screen.publishFrames(now, p.Participant)
	}
	for layer := 0; p.screen == nil && layer < p.layerCount && p.tickCount%2 == 0; layer++ {
		index := p.tickCount / 2 % p.keyframeInterval
		p.PublishVideo(now, participant.VideoInput{
			Capture: now, Layer: layer, Keyframe: index == 0, Discardable: index%2 == 1, Payload: bytes.Repeat(fill, p.videoSize*(layer+1)),
		})
	}
	p.tickCount++
}

func (p *person) failIf(isBroken bool, description string, value any) {
	if isBroken {
		p.cluster.t.Fatalf("at %v, %s: %s: %+v", p.cluster.GetTime(), p.identity.User, description, value)
	}
}

// checkFrame returns frame with only the first byte of its payload.
func (p *person) checkFrame(frame *wire.Frame) wire.Frame {
	brief := *frame
	brief.Payload = []byte{frame.Payload[0]}
	id, holder := frameID{frame.Stream, frame.Sequence}, p.state.Stage[frame.Stream.Slot]
	if released := &p.released[frame.Stream.Slot]; frame.IsAudio() && frame.Capture < released.end {
		holder = released.holder
	}
	p.failIf(p.seen[id], "frame played twice", &brief)
	p.failIf(bytes.Count(frame.Payload, brief.Payload) != len(frame.Payload), "corrupt payload", &brief)
	p.failIf(frame.Stream.Grant != holder.Grant ||
		frame.Stream.Slot != class.TeacherSlot && holder.Grant == 0, "frame without a grant", &brief)
	p.failIf(holder.User == p.identity.User || brief.Payload[0] == byte(p.identity.Session), "own frame", &brief)
	p.seen[id] = true
	return brief
}

func (p *person) checkOrder(frame *wire.Frame) {
	last := &p.lastCaptures[frame.Stream.Slot][min(frame.Stream.Track, 1)]
	p.failIf(frame.Capture <= *last, "frame out of order", frame)
	*last = frame.Capture
	if p.observeFrame != nil {
		p.observeFrame(frame)
	}
}

func (p *person) PlayAudio(_ timeline.Instant, frame *wire.Frame, rate float64) {
	p.played = append(p.played, p.checkFrame(frame))
	p.checkOrder(&p.played[len(p.played)-1])
	p.failIf(rate < 0.8 || rate > 1.25, "rate out of range", rate)
}

func (p *person) PlayVideo(_ timeline.Instant, frame *wire.Frame, display bool) {
	if frame.IsScreen {
		p.playScreen(frame, display)
		return
	}
	brief := p.checkFrame(frame)
	p.failIf(!p.seen[frameID{frame.Stream, frame.Sequence - uint32(frame.ReferenceDistance)}], "frame without its reference", &brief)
	if display {
		p.checkOrder(&brief)
		p.failIf(frame.EventIndex > p.state.Index, "frame shown before its event", &brief)
		p.failIf(frame.Stream.Slot == class.TeacherSlot &&
			p.state.Board.IsPageMissing(p.state.Board.CurrentPage), "frame shown without the current page", &brief)
		p.shown = append(p.shown, brief)
	}
}

func (p *person) ApplySnapshot(_ timeline.Instant, snapshot []byte) {
	state, err := class.DecodeState(snapshot)
	p.failIf(err != nil || state.Index < p.state.Index, "invalid or older snapshot", err)
	p.state = state
}

func (p *person) ApplyEvent(_ timeline.Instant, event *class.Event) {
	p.failIf(event.Index != p.state.Index+1, "event out of order", event)
	// A frame of an earlier epoch precedes an epoch whatever its capture time.
	isOrderedByTime := !p.allowsEarlyStamps && event.Kind != class.EventEpoch
	p.failIf(isOrderedByTime && p.lastCaptures[class.TeacherSlot][1] >= event.Stamp, "event applied after a later frame", event)
	if event.Kind == class.EventRelease {
		p.released[event.Slot] = releasedGrant{p.state.Stage[event.Slot], event.Stamp}
	}
	p.state.Apply(event)
	p.events = append(p.events, *event)
}

func (p *person) ApplyPage(_ timeline.Instant, page *class.PageImage) {
	err := p.state.ApplyPage(page)
	p.failIf(err != nil, "invalid page", err)
}

func (p *person) HandleMutes(_ timeline.Instant, muted [class.SlotCount]bool) { p.muted = muted }

func (p *person) HandleAnswer(_ timeline.Instant, answer *class.Answer) {
	stored := *answer
	stored.Hands = slices.Clone(answer.Hands)
	p.answers[answer.Sequence] = stored
}

func (p *person) HandlePhase(_ timeline.Instant, phase participant.Phase) {
	p.phase = phase
	if phase == participant.PhaseInvited {
		p.invitationCount++
	}
}

func (p *person) waitUntilPlaying() {
	p.cluster.t.Helper()
	p.cluster.waitUntil(string(p.identity.User)+" plays", 10*time.Second, func() bool {
		return len(p.played) > 0 || p.phase == participant.PhaseOnStage
	})
}

func (p *person) waitUntilPhase(phase participant.Phase) {
	p.cluster.t.Helper()
	p.cluster.waitUntil(string(p.identity.User)+" changes phase", 6*time.Second, func() bool { return p.phase == phase })
}

// sendRequest returns the final answer to request.
func (p *person) sendRequest(request class.Request) class.Answer {
	p.cluster.t.Helper()
	sequence := p.submitRequest(request)
	p.cluster.waitUntil("the request is answered", 5*time.Second, func() bool {
		return p.answers[sequence].Outcome != 0 && p.answers[sequence].Outcome != class.OutcomePending
	})
	return p.answers[sequence]
}

// commitRequest is sendRequest for a request that must be accepted.
func (p *person) commitRequest(request class.Request) class.Answer {
	p.cluster.t.Helper()
	answer := p.sendRequest(request)
	p.failIf(answer.Outcome != class.OutcomeAccepted, "request refused", answer)
	return answer
}

func (p *person) inviteStudent(student *person) {
	p.cluster.t.Helper()
	p.commitRequest(class.Request{Kind: class.RequestInvite, User: student.identity.User})
	student.waitUntilPhase(participant.PhaseInvited)
}

func (p *person) promoteStudent(student *person) {
	p.cluster.t.Helper()
	p.inviteStudent(student)
	student.host.Call(student.Accept)
	student.waitUntilPhase(participant.PhaseOnStage)
}

// countHeard runs for duration and returns how many audio frames of each of speakers p played meanwhile.
func (p *person) countHeard(duration time.Duration, speakers ...*person) []int {
	first, counts := len(p.played), make([]int, len(speakers))
	p.cluster.RunFor(duration)
	for _, frame := range p.played[first:] {
		if index := slices.IndexFunc(speakers, func(s *person) bool { return byte(s.identity.Session) == frame.Payload[0] }); index >= 0 {
			counts[index]++
		}
	}
	return counts
}

// checkHears fails unless p plays each of speakers for a second, at no less than the slowest play rate.
func (p *person) checkHears(speakers ...*person) {
	p.cluster.t.Helper()
	counts := p.countHeard(time.Second, speakers...)
	p.failIf(slices.Min(counts) < 39, "too few audio frames of each speaker in 1 s", counts)
}

func makeDraw(strokeID uint64, page uint16, pointCount int) class.Request {
	points := testpoints.MakeIncompressible(pointCount)
	for index := range points {
		points[index].X += uint16(strokeID)
		points[index].Y += uint16(index)
	}
	return class.Request{
		Kind: class.RequestBoard, Board: class.BoardOperation{
			Kind: class.BoardDraw, Page: page, StrokeID: strokeID, Width: 2, Points: points,
		},
	}
}

func (p *person) hasStateOf(other *person) bool {
	return bytes.Equal(class.AppendState(nil, &class.State{Index: p.state.Index, Board: p.state.Board}),
		class.AppendState(nil, &class.State{Index: other.state.Index, Board: other.state.Board}))
}
