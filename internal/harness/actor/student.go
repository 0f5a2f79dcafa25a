package actor

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// acceptRepeatInterval covers a second invitation that replaces the first without a change of phase.
const acceptRepeatInterval = 500 * time.Millisecond

// maxTapLag exceeds the lag of any valid load generator.
const maxTapLag = time.Second

// student raises a hand as planned, accepts every invitation, takes turns speaking, and sometimes
// leaves the stage before the teacher demotes it.
type student struct {
	*Actor
	hands   []scenario.HandChange
	quizzes quizTaker
	// acceptAt and leaveStageAt are timeline.Never when nothing is planned.
	acceptAt, leaveStageAt timeline.Instant
	// lastGrantAt starts the rotation of turns. All speakers see a grant at about the same time.
	lastGrantAt timeline.Instant
}

func newStudent(a *Actor) *student {
	return &student{Actor: a, hands: a.client.Hands, quizzes: quizTaker{Actor: a}, acceptAt: timeline.Never, leaveStageAt: timeline.Never}
}

func (s *student) performActions(now timeline.Instant) timeline.Instant {
	if s.phase == participant.PhaseConnecting {
		return timeline.Never
	}
	if now >= s.acceptAt {
		s.acceptAt = now.Add(acceptRepeatInterval)
		s.participant.Accept(s.clock.toLocal(now))
		s.fireTriggers(now, class.RequestAccept, scenario.PhaseSent)
	}
	if now >= s.leaveStageAt {
		s.leaveStageAt = timeline.Never
		s.submitRequest(now, class.Request{Kind: class.RequestLeave})
	}
	if s.publisher != nil {
		turn := int(now.Sub(s.lastGrantAt) / s.classPlan.Talk.Turn)
		s.publisher.audio.SetQuiet(!hasTurn(&s.stage, s.client.User, turn, s.classPlan.Talk.MaxVoices-1))
	}
	return min(s.changeHand(now), s.quizzes.performActions(now), s.acceptAt, s.leaveStageAt)
}

func (s *student) changeHand(now timeline.Instant) timeline.Instant {
	for ; len(s.hands) > 0; s.hands = s.hands[1:] {
		if at := toTrueTime(s.hands[0].At); at > now {
			return at
		}
		if len(s.hands) > 1 && now.Sub(toTrueTime(s.hands[1].At)) > maxTapLag {
			continue // Nobody taps a device that is suspended or still connecting, so only the last change counts.
		}
		kind := class.RequestLowerHand
		if s.hands[0].Raised {
			kind = class.RequestRaiseHand
		}
		s.submitRequest(now, class.Request{Kind: kind})
	}
	return timeline.Never
}

// hasTurn reports whether user is one of the voiceCount students who speak in the given turn. Turn 0
// belongs to the newest grants, so a student starts to speak when promoted.
func hasTurn(stage *class.Stage, user class.UserID, turn, voiceCount int) bool {
	slot, isFound := stage.FindUser(user)
	if !isFound || stage[slot].Grant == 0 {
		return true // the grant has reached the participant but not yet its playout position
	}
	rank, speakerCount := 0, 0
	for index := range stage {
		if stage[index].Grant != 0 {
			speakerCount++
		}
		if stage[index].Grant > stage[slot].Grant {
			rank++
		}
	}
	firstRank := turn * voiceCount % speakerCount
	return (rank-firstRank+speakerCount)%speakerCount < voiceCount
}

func (s *student) handlePhase(now timeline.Instant, phase participant.Phase) {
	s.acceptAt, s.leaveStageAt = timeline.Never, timeline.Never
	stage := &s.classPlan.Stage
	if phase == participant.PhaseInvited {
		s.acceptAt = now.Add(stage.AcceptDelay.Draw(s.random))
	}
	if phase == participant.PhaseOnStage && s.random.Float64() < stage.LeaveShare {
		// The teacher demotes no earlier than Stay.Min.
		s.leaveStageAt = now.Add(stage.Stay.Min * 9 / 10)
	}
}

func (s *student) handleStageEvent(now timeline.Instant, event *class.Event) {
	if event.Kind == class.EventGrant {
		s.lastGrantAt = now
	}
	s.quizzes.handleEvent(now, event)
}

func (*student) handleAnswer(timeline.Instant, *class.Answer) {}
