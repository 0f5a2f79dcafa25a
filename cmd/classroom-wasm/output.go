//go:build wasip1

package main

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/view"
	"zuhra.academy/classroom/internal/wire"
)

// output implements participant.Output with events to the host. It keeps the class's state, so that
// the host draws what it is told and needs no stage or whiteboard logic.
type output struct {
	model    view.Model
	screen   view.Screen
	presence view.Presence
}

func (o *output) PlayAudio(now timeline.Instant, frame *wire.Frame, rate float64) {
	o.presence.RecordAudio(now, frame)
	if o.screen.RecordAudio(frame) {
		emitEvent(o.screen.EncodeEvent())
	}
	w := o.beginFrame("audio", frame)
	w.WriteDecimal("rate", rate)
	w.WriteBool("isSilent", frame.Silent)
	emitFrameEvent(w.EndEvent(), frame.Payload)
}

func (o *output) PlayVideo(_ timeline.Instant, frame *wire.Frame, display bool) {
	w := o.beginFrame("video", frame)
	w.WriteInt("layer", int64(frame.Stream.Track.GetLayer()))
	w.WriteBool("isKeyframe", frame.IsKeyframe())
	w.WriteBool("isDisplayed", display)
	w.WriteBool("isScreen", frame.IsScreen)
	emitFrameEvent(w.EndEvent(), frame.Payload)
}

func (o *output) beginFrame(eventType string, frame *wire.Frame) *view.Writer {
	w := beginEvent(eventType)
	w.WriteInt("slot", int64(frame.Stream.Slot))
	w.WriteInt("grant", int64(frame.Stream.Grant))
	w.WriteInt("incarnation", int64(frame.Stream.Incarnation))
	w.WriteInt("sequence", int64(frame.Sequence))
	w.WriteInt("captureUs", int64(frame.Capture))
	return w
}

func (o *output) ApplySnapshot(_ timeline.Instant, snapshot []byte) {
	state, err := class.DecodeState(snapshot)
	if err != nil {
		w := beginEvent("error")
		w.WriteString("message", "cannot decode the class's snapshot: "+err.Error())
		emitEvent(w.EndEvent())
		return
	}
	o.model.State = state
	o.model.EmitState()
}

func (o *output) ApplyEvent(_ timeline.Instant, event *class.Event) {
	o.model.ApplyEvent(event)
}

func (o *output) ApplyPage(_ timeline.Instant, page *class.PageImage) {
	if err := o.model.ApplyPage(page); err != nil {
		w := beginEvent("error")
		w.WriteString("message", "cannot apply a page of the board: "+err.Error())
		emitEvent(w.EndEvent())
	}
}

func (o *output) HandleMutes(_ timeline.Instant, muted [class.SlotCount]bool) {
	w := beginEvent("mutes")
	w.BeginArray("slots")
	for slot, isMuted := range muted {
		if isMuted {
			w.WriteInt("", int64(slot))
		}
	}
	w.EndArray()
	emitEvent(w.EndEvent())
}

func (o *output) HandleAnswer(_ timeline.Instant, answer *class.Answer) {
	o.model.RecordOwnChoice(answer)
	w := beginEvent("answer")
	w.WriteInt("sequence", int64(answer.Sequence))
	w.WriteString("outcome", view.GetName(view.OutcomeNames, answer.Outcome))
	w.WriteString("refusal", view.GetName(view.RefusalNames, answer.Refusal))
	w.WriteInt("index", int64(answer.Index))
	w.WriteInt("stampUs", int64(answer.Stamp))
	w.WriteInt("handCount", int64(answer.HandCount))
	w.WriteInt("nextAfter", int64(answer.RemainingHands.After))
	view.WritePromptFields(w, answer)
	if closed := answer.ClosedSession; closed != nil {
		w.BeginObject("closedSession")
		w.WriteInt("lastSequence", int64(closed.LastSequence))
		w.WriteInt("lastIndex", int64(closed.LastIndex))
		w.WriteBool("isSuperseded", closed.IsSuperseded)
		w.EndObject()
	}
	w.BeginArray("hands")
	for index, hand := range answer.Hands {
		w.BeginObject("")
		w.WriteString("user", string(hand.User))
		w.WriteString("name", hand.Name)
		if index < len(answer.HandDetails) {
			w.WriteString("linkQuality", view.GetName(view.LinkQualityNames, answer.HandDetails[index].LinkQuality))
			w.WriteInt("turnCount", int64(answer.HandDetails[index].TurnCount))
		}
		w.EndObject()
	}
	w.EndArray()
	emitEvent(w.EndEvent())
}

func (o *output) HandlePhase(_ timeline.Instant, phase participant.Phase) {
	w := beginEvent("phase")
	w.WriteString("phase", view.GetName(view.PhaseNames, phase))
	emitEvent(w.EndEvent())
}

func (o *output) emitStatus(now timeline.Instant, status participant.Status) {
	o.model.SetFirstPage(status.Lifecycle.FirstPage)
	o.presence.Update(now, status.Lifecycle, &o.model.State, emitEvent)
	w := beginEvent("status")
	w.WriteString("phase", view.GetName(view.PhaseNames, status.Phase))
	w.WriteDecimal("delayMs", status.Delay.Seconds()*1000)
	w.WriteInt("positionUs", int64(status.Position))
	w.WriteInt("node", int64(status.Node))
	w.WriteDecimal("roundTripTimeMs", status.RoundTripTime.Seconds()*1000)
	w.WriteDecimal("lossRate", status.LossRate)
	w.WriteInt("handCount", int64(status.HandCount))
	w.WriteInt("missedAudioMs", status.MissedAudio.Milliseconds())
	w.WriteBool("hasQuorum", status.HasQuorum)
	w.WriteBool("hasGrant", status.HasGrant)
	w.WriteBool("hasTakenOver", o.model.State.Epoch.Teacher == config.Identity.Session)
	w.WriteInt("viewerCount", int64(status.ViewerCount))
	w.WriteInt("onTimeCount", int64(status.OnTimeCount))
	writeMutes := func(key string, mutes *class.Mutes) {
		w.BeginArray(key)
		for slot, mute := range mutes {
			if mute.Invitation != 0 {
				w.BeginObject("")
				w.WriteInt("slot", int64(slot))
				w.WriteInt("invitation", int64(mute.Invitation))
				w.WriteInt("version", int64(mute.Version))
				w.WriteInt("teacherStamp", int64(mute.TeacherStamp))
				w.WriteInt("joinedAt", int64(mute.JoinedAt))
				w.WriteBool("isMuted", mute.IsMuted)
				w.EndObject()
			}
		}
		w.EndArray()
	}
	writeMutes("pendingMutes", &status.PendingMutes)
	writeMutes("unsavedMutes", &status.UnsavedMutes)
	emitEvent(w.EndEvent())
}

func emitEnd(dismissal wire.Dismissal) {
	w := beginEvent("ended")
	w.WriteString("reason", view.GetName(view.EndReasonNames, dismissal))
	emitEvent(w.EndEvent())
}

func emitRenewal(notice *wire.Notice) {
	w := beginEvent("renewal")
	w.WriteString("ticket", notice.Ticket)
	w.WriteString("password", notice.Password)
	w.WriteString("sessionToken", notice.SessionToken)
	writeEndpoints(w, "relays", notice.Relays)
	writeEndpoints(w, "cores", notice.Cores)
	emitEvent(w.EndEvent())
}

func writeEndpoints(w *view.Writer, name string, endpoints []wire.Endpoint) {
	w.BeginArray(name)
	for _, endpoint := range endpoints {
		w.BeginObject("")
		w.WriteInt("node", int64(endpoint.Node))
		w.WriteString("address", endpoint.Address)
		w.WriteString("tcp_address", endpoint.Address)
		w.WriteString("second_address", endpoint.SecondAddress)
		w.WriteString("fingerprint", formatFingerprint(endpoint.Fingerprint[:]))
		w.EndObject()
	}
	w.EndArray()
}

// formatFingerprint returns digest as SDP writes it. encoding/hex would link fmt.
func formatFingerprint(digest []byte) string {
	const hexDigits = "0123456789ABCDEF"
	var text []byte
	for _, value := range digest {
		text = append(text, ':', hexDigits[value>>4], hexDigits[value&0x0f])
	}
	return string(text[1:])
}
