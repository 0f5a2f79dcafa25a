package playout

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// maxQuizDelay bounds the playout delay plus the quiz lag. An answer has the rest of class.RevealDelay to reach a node.
const maxQuizDelay = class.RevealDelay - time.Second

// quizTiming holds the lag of a quiz: the time by which its opening was overdue because the student waited at a full relay.
type quizTiming struct {
	// waitedAt is the class time of the last Advance with Goal.IsWaiting.
	waitedAt timeline.ClassTime
	// newOpening is the stamp of an applied class.EventQuizOpen whose lag is not measured yet, or 0.
	newOpening timeline.ClassTime
	lag        time.Duration
}

// recordEvent takes each applied event. A snapshot has no event, and can replace the quiz.
func (q *quizTiming) recordEvent(event *class.Event) {
	switch {
	case event == nil || event.Kind == class.EventQuizReveal || event.Kind == class.EventQuizCancel:
		q.newOpening, q.lag = 0, 0
	case event.Kind == class.EventQuizOpen:
		q.newOpening, q.lag = event.Stamp, 0
	}
}

// measureQuizLag follows the events of an Advance.
func (p *Player) measureQuizLag() {
	q := &p.gate.quiz
	if p.goal.IsWaiting {
		q.waitedAt = p.classNow
	}
	if q.newOpening != 0 && q.newOpening <= q.waitedAt {
		q.lag = max(min(p.lead.position.Sub(q.newOpening), maxQuizDelay-p.classNow.Sub(p.lead.position)), 0)
	}
	q.newOpening = 0
}

// getEventLag returns the time by which the events trail the lead, so that a quiz closes as late as it has opened.
// It is 0 for a student with media, whose events follow the teacher's voice.
func (p *Player) getEventLag() time.Duration {
	if p.goal.IsWaiting {
		return p.gate.quiz.lag
	}
	return 0
}

// GetAnswerPosition returns the position that dates an answer to a quiz, or 0 before playout has started.
func (p *Player) GetAnswerPosition() timeline.ClassTime {
	return max(p.position.Add(p.getEventLag()-p.gate.quiz.lag), 0)
}
