package core

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// muteSequenceFlag keeps the sequences of mute requests apart from those of releases, which are event indexes.
	muteSequenceFlag = 1 << 31
	// mutesTimeout covers a handshake on a bad link. After it, speakers go on without the teacher.
	mutesTimeout = 3 * time.Second
)

// muteRecorder holds the mutes that a core has asked floor control to record, and those that it has stored meanwhile.
type muteRecorder struct {
	submitted    class.Mutes
	stored       class.Mutes
	requestCount uint32
}

// isAwaitingMutes is true on a core that has just started until the teacher has reconnected, because a
// mute from the time without any core exists only in the teacher's client.
func (h *hostedClass) isAwaitingMutes(now timeline.Instant) bool {
	return !h.hasSeenTeacher && now.Sub(h.createdAt) < mutesTimeout
}

func (h *hostedClass) isMuted(g *grant, frame *wire.Frame) bool {
	mutes, _ := h.upstream.Merger.GetMutes()
	return frame.IsAudio() && mutes[g.slot].Silences(g.invitation)
}

// recordMutes writes each change to the log, for the case that both cores and the teacher lose it. The
// floor client repeats a node's request until there is a quorum.
func (h *hostedClass) recordMutes(now timeline.Instant) {
	mutes, _ := h.upstream.Merger.GetMutes()
	recorder := &h.muteRecorder
	for slot, mute := range mutes {
		if mute.Invitation != 0 && mute.Invitation == h.stage[slot].Invitation && mute != recorder.submitted[slot] {
			recorder.submitted[slot] = mute
			recorder.requestCount++
			request := class.Request{
				Kind: class.RequestMute, Sequence: muteSequenceFlag | recorder.requestCount, Slot: class.Slot(slot), Mute: mute,
			}
			h.core.floor.Submit(now, 0, &link.Identity{Class: h.route, Role: link.RoleNode, Node: h.core.config.Self}, request)
		}
	}
}
