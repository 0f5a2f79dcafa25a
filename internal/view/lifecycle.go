package view

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// microphoneTimeout outlasts a burst of loss, and the 400 ms between the frames of Opus's discontinuous transmission.
	microphoneTimeout = 1500 * time.Millisecond
	// maxSilenceSize is the size of an Opus frame of digital silence, which a teacher sends in place of a microphone's.
	maxSilenceSize = 3
)

var classStateNames = []string{
	participant.ClassConnecting:  "connecting",
	participant.ClassUnreachable: "unreachable",
	participant.ClassWaiting:     "waiting",
	participant.ClassLive:        "live",
	participant.ClassAway:        "away",
	participant.ClassFull:        "full",
}

// Presence follows who can be heard: the class's state, and the microphones that are off.
type Presence struct {
	lifecycle participant.Lifecycle
	// isBoardWithheld is set from the arrival of the start until the playout of the changes that precede it.
	isBoardWithheld bool
	// heardAt is when each slot's microphone was last played, or when it could first have been.
	heardAt [class.SlotCount]timeline.Instant
	isOff   [class.SlotCount]bool
}

// RecordAudio takes a played frame.
func (p *Presence) RecordAudio(now timeline.Instant, frame *wire.Frame) {
	if len(frame.Payload) > maxSilenceSize {
		p.heardAt[frame.Stream.Slot] = now
	}
}

// Update emits "lifecycle" and "microphones" if they have changed. Call it several times a second.
func (p *Presence) Update(now timeline.Instant, lifecycle participant.Lifecycle, played *class.State, emit func(event []byte)) {
	previous := *p
	p.lifecycle = lifecycle
	p.isBoardWithheld = !lifecycle.NeedsStart && !played.Lifecycle.HasStarted && played.Index < lifecycle.RevealIndex
	for slot := range p.heardAt {
		isExpected := played.Stage[slot].Grant != 0 && lifecycle.State != participant.ClassUnreachable
		if class.Slot(slot) == class.TeacherSlot {
			isExpected = lifecycle.State == participant.ClassLive
		}
		if !isExpected || p.heardAt[slot] == 0 {
			p.heardAt[slot] = now
		}
		p.isOff[slot] = now.Sub(p.heardAt[slot]) > microphoneTimeout
	}
	if p.lifecycle != previous.lifecycle || p.isBoardWithheld != previous.isBoardWithheld {
		emit(p.encodeLifecycle())
	}
	if p.isOff != previous.isOff {
		emit(p.encodeMicrophones())
	}
}

// EmitState emits both events for a new page.
func (p *Presence) EmitState(emit func(event []byte)) {
	emit(p.encodeLifecycle())
	emit(p.encodeMicrophones())
}

func (p *Presence) encodeLifecycle() []byte {
	var w Writer
	w.BeginEvent("lifecycle").WriteString("state", GetName(classStateNames, p.lifecycle.State))
	w.WriteBool("needsStart", p.lifecycle.NeedsStart)
	w.WriteString("teacherName", p.lifecycle.TeacherName)
	if p.isBoardWithheld {
		w.WriteBool("isBoardWithheld", true)
	}
	if p.lifecycle.IsExclusionPending {
		w.WriteBool("isExclusionPending", true)
	}
	return w.EndEvent()
}

func (p *Presence) encodeMicrophones() []byte {
	var w Writer
	w.BeginEvent("microphones").BeginArray("offSlots")
	for slot, isOff := range p.isOff {
		if isOff {
			w.WriteInt("", int64(slot))
		}
	}
	w.EndArray()
	return w.EndEvent()
}
