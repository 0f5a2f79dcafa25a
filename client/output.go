package client

import (
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// output implements participant.Output. It copies each argument and queues the user's callback, so
// that user code never runs on the event loop.
type output struct{ client *Client }

// queueCallback ends the session on overflow, because a dropped event or reference frame would
// silently corrupt the board or the picture.
func (o output) queueCallback(callback func()) {
	select {
	case o.client.callbacks <- callback:
	default:
		o.client.endSession(ErrSlowCallbacks)
	}
}

func cloneFrame(frame *Frame) *Frame {
	clone := *frame
	clone.Payload = slices.Clone(frame.Payload)
	return &clone
}

func (o output) PlayAudio(_ Instant, frame *Frame, rate float64) {
	if callback := o.client.options.OnAudio; callback != nil {
		clone := cloneFrame(frame)
		o.queueCallback(func() { callback(clone, rate) })
	}
}

func (o output) PlayVideo(_ Instant, frame *Frame, display bool) {
	if reporter := o.client.qualityReporter; reporter != nil && display && frame.Stream.Slot == class.TeacherSlot {
		reporter.useMeter(func(meter *qualityMeter) {
			meter.addPicture(readWallClock(), frame.Stream.Track.GetLayer(), frame.IsScreen)
		})
	}
	if callback := o.client.options.OnVideo; callback != nil {
		clone := cloneFrame(frame)
		o.queueCallback(func() { callback(clone, display) })
	}
}

func (o output) ApplySnapshot(_ Instant, snapshot []byte) {
	if callback := o.client.options.OnSnapshot; callback != nil {
		clone := slices.Clone(snapshot)
		o.queueCallback(func() {
			state, err := class.DecodeState(clone)
			if err != nil {
				o.client.endSession(fmt.Errorf("decode snapshot: %w", err))
				return
			}
			callback(&state)
		})
	}
}

func (o output) ApplyEvent(_ Instant, event *Event) {
	if callback := o.client.options.OnEvent; callback != nil {
		clone := event.Clone()
		o.queueCallback(func() { callback(&clone) })
	}
}

func (o output) ApplyPage(_ Instant, page *PageImage) {
	if callback := o.client.options.OnPage; callback != nil {
		o.queueCallback(func() { callback(page) })
	}
}

func (o output) handleEncryptedSlide(_ Instant, id SlideID, encrypted []byte) {
	o.queueCallback(func() { o.client.options.OnEncryptedSlide(id, encrypted) })
}

func (o output) handleSlide(_ Instant, id SlideID, image []byte) {
	o.queueCallback(func() { o.client.options.OnSlide(id, image) })
}

func (o output) HandleMutes(_ Instant, muted [SlotCount]bool) {
	o.client.rejoin.reportedMutes = muted
	if callback := o.client.options.OnMutes; callback != nil {
		o.queueCallback(func() { callback(muted) })
	}
}

func (o output) HandleAnswer(_ Instant, answer *class.Answer) {
	if waiter, exists := o.client.answers[answer.Sequence]; exists && answer.Outcome != class.OutcomePending {
		delete(o.client.answers, answer.Sequence)
		clone := *answer
		clone.Hands = slices.Clone(answer.Hands)
		waiter <- clone
	}
}

func (o output) HandlePhase(now Instant, phase Phase) {
	c := o.client
	if phase == PhaseEnded {
		if c.startRejoin(now) {
			phase = PhaseConnecting
		}
		for _, waiter := range c.answers {
			if c.rejoin.isInProgress {
				waiter <- class.Answer{Outcome: class.OutcomePending}
			}
			close(waiter)
		}
		c.answers = nil
	}
	o.reportPhase(phase)
}

func (o output) reportPhase(phase Phase) {
	c := o.client
	c.mutex.Lock()
	close(c.phaseChanged)
	c.phase, c.phaseChanged = phase, make(chan struct{})
	c.mutex.Unlock()
	if callback := c.options.OnPhase; callback != nil {
		o.queueCallback(func() { callback(phase) })
	}
}
