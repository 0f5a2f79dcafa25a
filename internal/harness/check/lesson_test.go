package check

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// This file scripts a lesson with ideal clients. Tests edit the script before replaying it.

// Times of the lesson, in seconds.
const (
	joinTime    = 2.0
	stormTime   = 6.0
	inviteTime  = 10.0
	grantTime   = 13.0
	releaseTime = 18.0
	endTime     = 30.0
)

const (
	audienceDelay = 800 * time.Millisecond
	stageDelay    = 150 * time.Millisecond
	// The three clocks differ, so that a checker which confuses them fails.
	classClockOffset = timeline.ClassTime(500_000_000)
	localClockOffset = 7 * time.Second
)

func getInstant(seconds float64) timeline.Instant { return timeline.Instant(seconds * 1e6) }

func getClassTime(at timeline.Instant) timeline.ClassTime {
	return timeline.ClassTime(at) + classClockOffset
}

// step is one call into a recorder. Exactly one of the fields after time is set.
type step struct {
	time timeline.Instant

	frame     *lessonFrame
	published *lessonFrame
	event     *class.Event
	snapshot  []byte
	request   *class.Request
	answer    *class.Answer
	phase     participant.Phase
	hands     []class.Hand

	forbiddenSequence         uint32
	isHandshake, isToldToWait bool
	source                    link.NodeID

	rate float64
	// mark is the EventIndex of frame, and captureShift is added to its Capture.
	mark         class.EventIndex
	captureShift time.Duration
}

type lessonFrame struct {
	synth.Frame
	stream wire.StreamID
}

func (s *step) isAudio(slot class.Slot) bool {
	return s.frame != nil && !s.frame.Video && s.frame.stream.Slot == slot
}

func (s *step) isVideo(slot class.Slot) bool {
	return s.frame != nil && s.frame.Video && s.frame.stream.Slot == slot
}

func (s *step) isBetween(start, end float64) bool {
	return s.time >= getInstant(start) && s.time < getInstant(end)
}

type client struct {
	config       RecorderConfig
	steps        []step
	hasTicket    bool
	networkBytes int
	windows      map[string]interval
	faults       []Window
	grayFailures []GrayFailure
	pause        interval
}

func (c *client) deleteSteps(matches func(*step) bool) {
	c.steps = slices.DeleteFunc(c.steps, func(s step) bool { return matches(&s) })
}

func (c *client) delaySteps(d time.Duration, matches func(*step) bool) {
	for index := range c.steps {
		if s := &c.steps[index]; matches(s) {
			s.time = s.time.Add(d)
		}
	}
}

func (c *client) findStep(matches func(*step) bool) *step {
	return &c.steps[slices.IndexFunc(c.steps, func(s step) bool { return matches(&s) })]
}

type lesson struct {
	media                    synth.Media
	teacher, student, viewer *client
	frames                   []*lessonFrame
	events                   []*class.Event
	grant                    class.EventIndex
	// editRecording, if set, and storeDelay make the recorders deviate.
	editRecording func(*recording.Part)
	storeDelay    time.Duration
}

func (l *lesson) getClients() []*client { return []*client{l.teacher, l.student, l.viewer} }

// newLesson returns a lesson that meets every target: the teacher talks and draws, the viewer raises a
// hand, and the student is promoted from the audience delay and demoted.
func newLesson() *lesson {
	l := &lesson{media: synth.GetReferenceMedia()}
	newClient := func(user class.UserID, author uint32, start float64) *client {
		return &client{hasTicket: true, config: RecorderConfig{
			User: user, Author: author, Teacher: author == 1, Link: Link{Class: "clean"}, Start: getInstant(start),
			Video:       participant.VideoPreference{LayerCount: 3, Students: true},
			ScenarioEnd: getInstant(endTime), DescribePath: describeLossyPath, IsClassRecorded: true,
			GetTrueTime: func(local timeline.Instant) timeline.Instant { return local.Add(-localClockOffset) },
		}}
	}
	l.teacher, l.student, l.viewer = newClient("teacher", 1, 1), newClient("student", 2, joinTime), newClient("viewer", 3, joinTime)
	l.teacher.steps = append(l.teacher.steps, step{time: getInstant(1), phase: participant.PhaseOnStage})
	l.viewer.steps = append(l.viewer.steps, step{time: getInstant(joinTime), phase: participant.PhaseAudience})
	l.addEvents()
	l.addPublication(l.teacher, wire.StreamID{}, l.media.TeacherVideo, 1, endTime)
	// The student learns of the grant and of the release one stage delay after their stamps.
	l.addPublication(l.student, wire.StreamID{Slot: 1, Grant: l.grant}, l.media.StudentVideo, grantTime+0.155, releaseTime+0.15)
	for _, c := range l.getClients() {
		l.addPlayout(c)
	}
	l.viewer.steps = append(l.viewer.steps,
		step{time: getInstant(stormTime), request: &class.Request{Sequence: 1, Kind: class.RequestRaiseHand}},
		step{time: getInstant(stormTime + 0.1), answer: &class.Answer{Sequence: 1, Outcome: class.OutcomeAccepted}})
	l.teacher.steps = append(l.teacher.steps, step{time: getInstant(stormTime + 2), hands: []class.Hand{{User: "viewer"}}})
	return l
}

func (l *lesson) addEvents() {
	addEvent := func(at timeline.Instant, event class.Event) {
		event.Stamp = getClassTime(at)
		l.events = append(l.events, &event)
	}
	addEvent(getInstant(inviteTime), class.Event{Kind: class.EventInvite, Slot: 1, User: "student"})
	addEvent(getInstant(grantTime), class.Event{Kind: class.EventGrant, Slot: 1, User: "student"})
	addEvent(getInstant(releaseTime), class.Event{Kind: class.EventRelease, Slot: 1, User: "student", Reason: class.ReleaseDemoted})
	strokes := synth.NewStrokeSource(l.media.Strokes, synth.Origin{Author: 1}, 1, getInstant(1.1))
	for at := strokes.GetDeadline(); at < getInstant(endTime); at = strokes.GetDeadline() {
		addEvent(at, class.Event{Kind: class.EventBoard, Board: strokes.GenerateStroke()})
	}
	slices.SortFunc(l.events, func(a, b *class.Event) int { return cmp.Compare(a.Stamp, b.Stamp) })
	requestKinds := map[class.EventKind]class.RequestKind{
		class.EventInvite: class.RequestInvite, class.EventRelease: class.RequestDemote, class.EventBoard: class.RequestBoard,
	}
	for position, event := range l.events {
		event.Index = class.EventIndex(position + 1)
		at, sequence, author := timeline.Instant(event.Stamp-classClockOffset), uint32(event.Index), l.teacher
		if event.Kind == class.EventGrant {
			l.grant, author = event.Index, l.student
		} else {
			request := &class.Request{Sequence: sequence, Kind: requestKinds[event.Kind], User: event.User, Board: event.Board}
			author.steps = append(author.steps, step{time: at.Add(-50 * time.Millisecond), request: request})
		}
		answer := &class.Answer{Sequence: sequence, Outcome: class.OutcomeAccepted, Index: event.Index, Stamp: event.Stamp}
		author.steps = append(author.steps, step{time: at.Add(80 * time.Millisecond), answer: answer})
	}
}

func (l *lesson) addPublication(c *client, stream wire.StreamID, video synth.VideoConfig, start, end float64) {
	addFrame := func(frame *synth.Frame) {
		clone := &lessonFrame{Frame: synth.Frame{Header: frame.Header, Payload: slices.Clone(frame.Payload)}, stream: stream}
		clone.LowPayload = slices.Clone(frame.LowPayload)
		l.frames = append(l.frames, clone)
		c.steps = append(c.steps, step{time: frame.Capture.Add(wire.AudioFrameDuration), published: clone})
	}
	// Small payloads keep the tests fast under the race detector. The checks use the bitrates in l.media.
	video.Layers = slices.Clone(video.Layers)
	for index := range video.Layers {
		video.Layers[index].Bitrate /= 50
	}
	origin := synth.Origin{Author: c.config.Author}
	for source := synth.NewAudioSource(l.media.Audio, origin, 1, getInstant(start)); source.GetDeadline() < getInstant(end); {
		addFrame(source.GenerateFrame())
	}
	for source := synth.NewVideoSource(video, origin, 1, getInstant(start)); source.GetDeadline() < getInstant(end); {
		frames := source.GenerateFrames()
		for index := range frames {
			addFrame(&frames[index])
		}
	}
}

// addPlayout schedules the teacher's audio, and everything else at the same playout position.
func (l *lesson) addPlayout(c *client) {
	firstCapture := getInstant(joinTime).Add(-audienceDelay + 200*time.Millisecond)
	getPlayTime := func(capture timeline.Instant) timeline.Instant { return capture.Add(stageDelay) }
	if c != l.teacher {
		getPlayTime = l.addTeacherAudio(c, firstCapture)
	}

	var state class.State
	for _, event := range l.events {
		if at := timeline.Instant(event.Stamp - classClockOffset); at < firstCapture && c != l.teacher {
			state.Apply(event)
		} else {
			c.steps = append(c.steps, step{time: getPlayTime(at) - 1, event: event})
		}
	}
	c.steps = append(c.steps, step{time: c.config.Start, snapshot: class.AppendState(nil, &state)})

	for _, frame := range l.frames {
		isTeacher := frame.stream.Slot == class.TeacherSlot
		switch {
		case frame.Author == c.config.Author || !isTeacher && frame.Capture >= getInstant(releaseTime):
		case isTeacher && (!frame.Video || frame.Layer != 2 || frame.Capture < getInstant(3)):
		default:
			c.steps = append(c.steps, step{time: getPlayTime(frame.Capture), frame: frame, rate: 1})
		}
	}
	for _, s := range c.steps {
		if s.frame != nil {
			c.networkBytes += len(s.frame.Payload) * 11 / 10
		}
	}
}

// addTeacherAudio returns the resulting mapping from capture time to play time.
func (l *lesson) addTeacherAudio(c *client, firstCapture timeline.Instant) func(timeline.Instant) timeline.Instant {
	var played []step
	now, isReturning := firstCapture.Add(audienceDelay), false
	for _, frame := range l.frames {
		if frame.Video || frame.stream.Slot != class.TeacherSlot || frame.Capture < firstCapture {
			continue
		}
		delay, rate := now.Sub(frame.Capture), 1.0
		holdsSlot := c == l.student && frame.Capture >= getInstant(inviteTime) && frame.Capture < getInstant(releaseTime)
		switch {
		case holdsSlot && delay > stageDelay+wire.AudioFrameDuration && frame.Silent:
			continue
		case holdsSlot && delay > stageDelay:
			rate = maxRate
		case !holdsSlot && delay < audienceDelay:
			rate, isReturning = minRate, true
		case isReturning:
			isReturning = false
			c.steps = append(c.steps, step{time: now, phase: participant.PhaseAudience})
		}
		played = append(played, step{time: now, frame: frame, rate: rate})
		now = now.Add(time.Duration(float64(wire.AudioFrameDuration) / rate))
	}
	c.steps = append(c.steps, played...)
	return func(capture timeline.Instant) timeline.Instant {
		index, _ := slices.BinarySearchFunc(played, capture, func(s step, at timeline.Instant) int {
			return cmp.Compare(s.frame.Capture, at)
		})
		next := played[min(index, len(played)-1)]
		if index == 0 {
			return next.time
		}
		previous := played[index-1]
		interpolated := previous.time.Add(time.Duration(float64(capture.Sub(previous.frame.Capture)) / previous.rate))
		return min(interpolated, max(next.time, capture.Add(stageDelay)))
	}
}

func (s *step) replayStep(r *Recorder) {
	local := s.time.Add(localClockOffset)
	switch {
	case s.frame != nil:
		frame := wire.Frame{Stream: s.frame.stream, Capture: getClassTime(s.frame.Capture).Add(s.captureShift), Payload: s.frame.Payload}
		frame.EventIndex = s.mark
		if s.frame.Video {
			r.PlayVideo(local, &frame, true)
		} else {
			r.PlayAudio(local, &frame, s.rate)
		}
	case s.published != nil:
		r.RecordPublished(&s.published.Frame, s.published.stream, true)
	case s.event != nil:
		r.ApplyEvent(local, s.event)
	case s.snapshot != nil:
		r.ApplySnapshot(local, s.snapshot)
	case s.request != nil:
		r.RecordRequest(s.time, s.request.Sequence, s.request)
	case s.answer != nil:
		r.HandleAnswer(local, s.answer)
	case s.forbiddenSequence != 0:
		r.RecordForbiddenRequest(s.time, s.forbiddenSequence)
	case s.source != 0:
		r.RecordSource(s.time, s.source)
	case s.isHandshake:
		r.RecordDial(s.time)
		r.RecordHandshake(s.time)
	case s.isToldToWait:
		r.RecordWaiting(s.time, true)
	case s.hands != nil:
		r.RecordHandQueue(s.time, s.hands)
	default:
		r.HandlePhase(local, s.phase)
	}
}

// replayClients runs clients in time order up to Leave, calling Flush every second if flush is set.
func replayClients(clients []*client, record *ClassRecord, summary *Summary, flush bool) []*Recorder {
	type recorderStep struct {
		*step
		recorder *Recorder
	}
	var steps []recorderStep
	var recorders []*Recorder
	for _, c := range clients {
		config := c.config
		config.Class, config.Summary = record, summary
		r := NewRecorder(config)
		if c.hasTicket {
			r.RecordTicket(config.Start.Add(10 * time.Millisecond))
		}
		for name, w := range c.windows {
			r.AddWindow(Window{Name: name, Start: w.start, End: w.end})
		}
		for _, w := range c.faults {
			r.AddWindow(w)
		}
		for _, kind := range c.grayFailures {
			r.AddGrayFailure(kind, "gray", getInstant(nodeFaultTime), getInstant(nodeFaultTime+10), 1)
		}
		r.AddBottleneck(getInstant(7), getInstant(9))
		r.RecordPause(c.pause.start, c.pause.end)
		r.RecordNetworkBytes(c.networkBytes)
		recorders = append(recorders, r)
		for index := range c.steps {
			steps = append(steps, recorderStep{&c.steps[index], r})
		}
	}
	slices.SortStableFunc(steps, func(a, b recorderStep) int { return cmp.Compare(a.time, b.time) })
	for now := getInstant(1); now <= getInstant(endTime); now = now.Add(time.Second) {
		for ; len(steps) > 0 && steps[0].time <= now; steps = steps[1:] {
			steps[0].replayStep(steps[0].recorder)
		}
		for _, r := range recorders {
			if flush {
				r.Flush(now)
			}
		}
	}
	for _, r := range recorders {
		r.Leave(getInstant(endTime))
	}
	for _, s := range steps {
		if s.event != nil {
			s.replayStep(s.recorder)
		}
	}
	return recorders
}

func getStrictPolicy() Policy {
	var policy Policy
	for _, m := range metrics {
		if !m.isFaultMetric {
			policy.Enforce = append(policy.Enforce, Rule{Target: m.target})
		}
	}
	return policy
}

func (l *lesson) computeSummary() *Summary {
	record, summary := NewClassRecord("physics", l.media), new(Summary)
	for _, r := range replayClients(l.getClients(), record, summary, true) {
		r.Finish()
	}
	summary.AddAudit(record)
	summary.AddRecordingAudit(record, l.storeRecording())
	return summary
}

// getLessonPolicy enforces every target but that of quizzes, which a lesson does not have.
func getLessonPolicy() Policy {
	isUnused := func(rule Rule) bool { return rule.Target == quizTarget || rule.Target == "T11" }
	return Policy{Enforce: slices.DeleteFunc(getStrictPolicy().Enforce, isUnused)}
}

func (l *lesson) evaluateChecks() []Check { return Evaluate(l.computeSummary(), getLessonPolicy()) }

// outageTrace delivers every packet after 20 ms, except during outage.
type outageTrace struct {
	outage                  interval
	bitsPerSecond, lossRate float64
}

func (o outageTrace) ProbeDelivery(sent timeline.Instant) (timeline.Instant, bool) {
	return sent.Add(20 * time.Millisecond), !o.outage.containsTime(sent)
}

func (o outageTrace) GetCapacity(timeline.Instant) (bitsPerSecond, lossRate float64) {
	return o.bitsPerSecond, o.lossRate
}

func makeOutage(start, end float64) outageTrace {
	return outageTrace{outage: interval{getInstant(start), getInstant(end)}}
}
