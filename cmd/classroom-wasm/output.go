//go:build wasip1

package main

import (
	"strconv"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/synth"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// output implements participant.Output with events to the host. It keeps the class's state, so that
// the host draws what it is told and needs no stage or whiteboard logic.
type output struct {
	state                 class.State
	verifySyntheticFrames bool
}

func (o *output) PlayAudio(_ timeline.Instant, frame *wire.Frame, rate float64) {
	w := o.beginFrame("audio", frame)
	w.writeBool("isSilent", frame.Silent)
	w.writeDecimal("rate", rate)
	w.emitFrameEvent(frame.Payload)
}

func (o *output) PlayVideo(_ timeline.Instant, frame *wire.Frame, display bool) {
	w := o.beginFrame("video", frame)
	w.writeInt("layer", int64(frame.Stream.Track.GetLayer()))
	w.writeBool("isKeyframe", frame.IsKeyframe())
	w.writeInt("eventIndex", int64(frame.EventIndex))
	w.writeBool("isDisplayed", display)
	w.emitFrameEvent(frame.Payload)
}

func (o *output) beginFrame(eventType string, frame *wire.Frame) *jsonWriter {
	w := beginEvent(eventType)
	w.writeInt("slot", int64(frame.Stream.Slot))
	w.writeInt("grant", int64(frame.Stream.Grant))
	w.writeInt("incarnation", int64(frame.Stream.Incarnation))
	w.writeInt("sequence", int64(frame.Sequence))
	w.writeInt("captureUs", int64(frame.Capture))
	w.writeString("integrity", o.checkIntegrity(frame))
	return w
}

func (o *output) checkIntegrity(frame *wire.Frame) string {
	// An empty video frame carries only an event index.
	if !o.verifySyntheticFrames || (!frame.IsAudio() && len(frame.Payload) == 0) {
		return "unchecked"
	}
	if header, err := synth.VerifyPayload(frame.Payload); err != nil || header.Video == frame.IsAudio() {
		return "corrupt"
	}
	return "verified"
}

func (o *output) ApplySnapshot(_ timeline.Instant, snapshot []byte) {
	state, err := class.DecodeState(snapshot)
	if err != nil {
		w := beginEvent("error")
		w.writeString("message", "cannot decode the class's snapshot: "+err.Error())
		w.emitEvent()
		return
	}
	o.state = state
	w := beginEvent("snapshot")
	w.writeInt("index", int64(state.Index))
	w.emitEvent()
	o.emitStage()
	o.emitBoard()
}

func (o *output) ApplyEvent(_ timeline.Instant, event *class.Event) {
	operation, previousPage := &event.Board, o.state.Board.CurrentPage
	fits := o.state.Board.HasCapacity(operation)
	o.state.Apply(event)

	w := beginEvent("event")
	w.writeInt("index", int64(event.Index))
	w.writeInt("stampUs", int64(event.Stamp))
	w.writeString("kind", getName(eventNames, event.Kind))
	w.emitEvent()

	switch {
	case event.Kind != class.EventBoard:
		o.emitStage()
	case !fits || (operation.Page != previousPage && operation.Kind != class.BoardShowPage):
		// The shown page is unchanged.
	case operation.Kind == class.BoardDraw:
		o.emitDraw(operation)
	default:
		o.emitBoard()
	}
}

func (o *output) emitDraw(operation *class.BoardOperation) {
	// Points appended to an erased stroke stay hidden until an undo restores it.
	stroke := o.state.Board.FindVisibleStroke(operation.Page, operation.StrokeID)
	if stroke == nil {
		return
	}
	w := beginEvent("draw")
	writeStroke(w, "stroke", stroke, operation.Points)
	w.emitEvent()
}

func (o *output) emitBoard() {
	board := &o.state.Board
	w := beginEvent("board")
	w.writeInt("page", int64(board.CurrentPage))
	w.beginArray("strokes")
	for stroke := range board.GetStrokes(board.CurrentPage) {
		writeStroke(w, "", stroke, stroke.Points)
	}
	w.endArray()
	w.emitEvent()
}

func writeStroke(w *jsonWriter, key string, stroke *class.Stroke, points []class.Point) {
	w.beginObject(key)
	w.writeString("id", strconv.FormatUint(stroke.ID, 10))
	w.writeInt("color", int64(stroke.Color))
	w.writeInt("width", int64(stroke.Width))
	w.beginArray("points")
	for _, point := range points {
		w.beginArray("")
		w.writeInt("", int64(point.X))
		w.writeInt("", int64(point.Y))
		w.writeInt("", int64(point.Pressure))
		w.endArray()
	}
	w.endArray()
	w.endObject()
}

func (o *output) emitStage() {
	w := beginEvent("stage")
	w.beginArray("slots")
	for slot, occupant := range &o.state.Stage {
		if occupant.User == "" {
			continue
		}
		w.beginObject("")
		w.writeInt("slot", int64(slot))
		w.writeString("user", string(occupant.User))
		w.writeString("name", occupant.Name)
		w.writeBool("isSpeaking", occupant.Grant != 0)
		w.endObject()
	}
	w.endArray()
	w.emitEvent()
}

func (o *output) HandleAnswer(_ timeline.Instant, answer *class.Answer) {
	w := beginEvent("answer")
	w.writeInt("sequence", int64(answer.Sequence))
	w.writeString("outcome", getName(outcomeNames, answer.Outcome))
	w.writeString("refusal", getName(refusalNames, answer.Refusal))
	w.writeInt("index", int64(answer.Index))
	w.writeInt("stampUs", int64(answer.Stamp))
	w.writeInt("handCount", int64(answer.HandCount))
	w.beginArray("hands")
	for _, hand := range answer.Hands {
		w.beginObject("")
		w.writeString("user", string(hand.User))
		w.writeString("name", hand.Name)
		w.endObject()
	}
	w.endArray()
	w.emitEvent()
}

func (o *output) HandlePhase(_ timeline.Instant, phase participant.Phase) {
	w := beginEvent("phase")
	w.writeString("phase", getName(phaseNames, phase))
	w.emitEvent()
}

func writeStatus(status participant.Status) {
	w := beginEvent("status")
	w.writeString("phase", getName(phaseNames, status.Phase))
	w.writeDecimal("delayMs", status.Delay.Seconds()*1000)
	w.writeInt("node", int64(status.Node))
	w.writeDecimal("roundTripTimeMs", status.RoundTripTime.Seconds()*1000)
	w.writeDecimal("lossRate", status.LossRate)
	w.writeInt("handCount", int64(status.HandCount))
	w.emitEvent()
}
