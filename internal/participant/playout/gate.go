package playout

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// admission is the gate's decision on a frame that is due.
type admission uint8

const (
	admissionPlay admission = iota
	// admissionWait holds the frame's track for an event. After a timeout, the teacher's video is hidden and
	// any other frame is discarded.
	admissionWait
	// admissionHide decodes video without showing it.
	admissionHide
	admissionDiscard
)

// queuedEvent is an event, or a snapshot with its header.
type queuedEvent struct {
	stamp    timeline.ClassTime
	event    *class.Event
	header   *class.State
	snapshot []byte
}

// releasedGrant is a slot's last holder, whose frames before end still play if its voice trails the events.
type releasedGrant struct {
	holder class.SlotState
	end    timeline.ClassTime
}

// gate applies events in order, and decides which frames they permit.
type gate struct {
	output Output
	self   class.UserID

	events ring.Queue[queuedEvent]
	// marks, stage and released are as of the applied events.
	marks    stamping.Gate
	stage    class.Stage
	released [class.SlotCount]releasedGrant
	// isTrailing is set from a release until that voice has played its last frame. The slot is not reported as muted meanwhile.
	isTrailing [class.SlotCount]bool
	hasEnded   bool
	board      boardProgress
	// newestGrants are those of the last watermark, which can be ahead of the events.
	newestGrants [class.SlotCount]class.EventIndex
	hasWatermark bool
	// mayLackEpoch hides the teacher's video.
	mayLackEpoch bool
	// mutes apply on arrival, and muted is their effect on stage.
	mutes class.Mutes
	muted [class.SlotCount]bool
}

// boardProgress tracks the pages that the output lacks. The teacher's video waits for the current
// one and for class.PromptsPage, because their strokes and quiz belong to events before the frame.
type boardProgress struct {
	currentPage uint16
	missing     class.PageSet
	// arrived holds pages of the newest snapshot, until it and their events are applied.
	arrived             []*class.PageImage
	queuedSnapshotCount int
}

func (b *boardProgress) recordEvent(queued *queuedEvent) {
	if queued.event == nil {
		b.currentPage, b.missing = queued.header.Board.CurrentPage, queued.header.Board.GetMissingPages()
		b.queuedSnapshotCount--
	} else if queued.event.Kind == class.EventBoard && queued.event.Board.Kind == class.BoardShowPage {
		b.currentPage = queued.event.Board.Page
	}
}

func (b *boardProgress) hasVisiblePages() bool {
	return !b.missing.Contains(b.currentPage) && !b.missing.Contains(class.PromptsPage)
}

// HandleEvent queues event.
func (p *Player) HandleEvent(_ timeline.Instant, event *class.Event) {
	p.gate.events.Push(queuedEvent{stamp: event.Stamp, event: event})
}

// HandleSnapshot queues a snapshot.
func (p *Player) HandleSnapshot(_ timeline.Instant, header *class.State, snapshot []byte) {
	p.gate.board.arrived = nil
	p.gate.board.queuedSnapshotCount++
	p.gate.events.Push(queuedEvent{stamp: header.Stamp, header: header, snapshot: snapshot})
}

// HandleWatermark lets the speakers that watermark names play for class.WatermarkLifetime after it.
func (p *Player) HandleWatermark(watermark wire.Watermark) {
	p.gate.marks.AddWatermark(watermark)
	p.gate.newestGrants, p.gate.hasWatermark = watermark.Grants, true
}

// HandlePage applies page once playout has reached its index.
func (p *Player) HandlePage(now timeline.Instant, page *class.PageImage) {
	p.gate.board.arrived = append(p.gate.board.arrived, page)
	p.gate.applyArrivedState(now)
}

// SetMutes silences a muted speaker at once, the audio in the buffer included.
func (p *Player) SetMutes(now timeline.Instant, mutes *class.Mutes) {
	p.gate.mutes = *mutes
	p.gate.applyArrivedState(now)
}

// finishTrailingVoice follows each advance of the voice of slot.
func (p *Player) finishTrailingVoice(now timeline.Instant, slot class.Slot) {
	if !p.gate.isTrailing[slot] {
		return
	}
	v, end := &p.voices[slot], p.gate.released[slot].end
	if mayPlay := v.frames.Len() > 0 && v.frames.Front().Capture < end || v.state != voiceIdle && v.position < end; !mayPlay {
		p.gate.isTrailing[slot] = false
		p.gate.applyArrivedState(now)
	}
}

// SetEpochInDoubt says whether the teacher's video may be that of a session that was replaced long ago.
func (p *Player) SetEpochInDoubt(isInDoubt bool) { p.gate.mayLackEpoch = isInDoubt }

// HasEnded reports whether the class's last event has been applied.
func (p *Player) HasEnded() bool { return p.gate.hasEnded }

// recordFrame sees every frame on arrival, and reports whether it is to be queued.
func (g *gate) recordFrame(frame *wire.Frame) bool {
	holder := &g.stage[frame.Stream.Slot]
	return holder.User != g.self || holder.Grant != frame.Stream.Grant
}

// getNextEventTime returns the position at which the next event is due.
func (g *gate) getNextEventTime() (due timeline.ClassTime, hasEvent bool) {
	if g.events.Len() == 0 {
		return 0, false
	}
	return g.events.Front().stamp, true
}

// applyEvents applies the events that are due at position.
func (g *gate) applyEvents(now timeline.Instant, position timeline.ClassTime) {
	for g.events.Len() > 0 && g.events.Front().stamp <= position {
		queued := *g.events.Front()
		g.events.Pop()
		g.board.recordEvent(&queued)
		if queued.event == nil {
			g.stage, g.hasEnded = queued.header.Stage, queued.header.Ended
			g.marks.ApplySnapshot(queued.header.Index, queued.header.Epoch)
			g.output.ApplySnapshot(now, queued.snapshot)
		} else {
			g.applyEvent(now, queued.event)
		}
		g.applyArrivedState(now)
	}
}

func (g *gate) applyEvent(now timeline.Instant, event *class.Event) {
	if event.Kind == class.EventRelease && !g.muted[event.Slot] {
		g.released[event.Slot] = releasedGrant{g.stage[event.Slot], min(event.Stamp, g.marks.GetSpeakerLimit(event.Slot))}
		g.isTrailing[event.Slot] = true
	}
	g.stage.Apply(event)
	g.marks.ApplyEvent(event)
	g.hasEnded = event.Kind == class.EventEnd
	g.output.ApplyEvent(now, event)
}

// admitFrame decides by the frame's capture time, because a voice can be ahead of the applied events or behind them.
func (g *gate) admitFrame(_ timeline.Instant, frame *wire.Frame) admission {
	slot := frame.Stream.Slot
	switch {
	case slot != class.TeacherSlot:
		return g.admitSpeakerFrame(frame)
	case frame.IsAudio():
		return admissionPlay
	case g.marks.IsAhead(frame.EventIndex):
		return admissionWait
	case !g.marks.IsCurrent(frame.EventIndex) || !g.board.hasVisiblePages() || g.mayLackEpoch:
		return admissionHide
	}
	return admissionPlay
}

// admitDueAudio is admitFrame after the events for which frame would wait, so that a teacher's voice that
// trails holds back no speaker.
func (g *gate) admitDueAudio(now timeline.Instant, frame *wire.Frame) admission {
	if decision := g.admitFrame(now, frame); decision != admissionWait {
		return decision
	}
	g.applyEvents(now, frame.Capture)
	return g.admitFrame(now, frame)
}

func (g *gate) admitSpeakerFrame(frame *wire.Frame) admission {
	slot := frame.Stream.Slot
	if g.marks.IsAhead(frame.Stream.Grant) || frame.Capture >= g.marks.GetSpeakerLimit(slot) || g.hasQueuedChange(slot, frame.Capture) {
		return admissionWait
	}
	holder := g.getHolder(frame)
	isGranted := holder.Grant != 0 && holder.Grant == frame.Stream.Grant && frame.Capture >= holder.Since
	if !isGranted || holder.User == g.self || frame.IsAudio() && g.mutes[slot].Silences(holder.Invitation) {
		return admissionDiscard
	}
	return admissionPlay
}

// getHolder returns the state of frame's slot by which frame is admitted.
func (g *gate) getHolder(frame *wire.Frame) *class.SlotState {
	if released := &g.released[frame.Stream.Slot]; frame.IsAudio() && frame.Capture < released.end {
		return &released.holder
	}
	return &g.stage[frame.Stream.Slot]
}

// hasQueuedChange reports whether an event that is not applied yet may change slot at or before capture.
func (g *gate) hasQueuedChange(slot class.Slot, capture timeline.ClassTime) bool {
	for index := g.events.Start(); index != g.events.End() && g.events.At(index).stamp <= capture; index++ {
		if event := g.events.At(index).event; event == nil || event.Kind == class.EventRelease && event.Slot == slot {
			return true
		}
	}
	return false
}

// expectsAudio reports whether a frame of stream that is captured at capture could still be admitted.
func (g *gate) expectsAudio(stream wire.StreamID, capture timeline.ClassTime) bool {
	return g.stage[stream.Slot].Grant == stream.Grant && !g.muted[stream.Slot] || capture < g.released[stream.Slot].end
}

// applyArrivedState passes on the pages and mutes that the applied events allow.
func (g *gate) applyArrivedState(now timeline.Instant) {
	g.board.arrived = slices.DeleteFunc(g.board.arrived, func(page *class.PageImage) bool {
		isDue := g.board.queuedSnapshotCount == 0 && !g.marks.IsAhead(page.Index)
		if isDue {
			g.board.missing.Remove(page.Page)
			g.output.ApplyPage(now, page)
		}
		return isDue
	})
	var muted [class.SlotCount]bool
	for slot, mute := range &g.mutes {
		muted[slot] = mute.Silences(g.stage[slot].Invitation) && !g.isTrailing[slot]
		if muted[slot] {
			g.released[slot] = releasedGrant{}
		}
	}
	if muted != g.muted {
		g.muted = muted
		g.output.HandleMutes(now, muted)
	}
}
