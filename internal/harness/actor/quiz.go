package actor

import (
	"slices"
	"strconv"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/timeline"
)

// histogramInterval is the period at which the teacher's page reads the results.
const histogramInterval = 500 * time.Millisecond

var quizOptions = []string{"9.8 m/s²", "4.9 m/s²", "0 m/s²", "19.6 m/s²"}

// quizHost is the part of a teacher that opens the planned quizzes and reads their histograms.
type quizHost struct {
	*Actor
	// nextIndex is the first of classPlan.Quizzes that is not open yet.
	nextIndex int
	// sequence is the unanswered request, or 0. readID is the quiz to read at actAt, or 0 before its opening.
	sequence uint32
	readID   class.EventIndex
	actAt    timeline.Instant
}

func (h *quizHost) performActions(now timeline.Instant) timeline.Instant {
	quizzes := h.classPlan.Quizzes
	at, request := h.actAt, class.Request{Kind: class.RequestReadQuiz, QuizID: h.readID}
	switch {
	case h.sequence != 0:
		return timeline.Never
	case h.readID != 0:
	case h.nextIndex < len(quizzes):
		at = max(at, toTrueTime(quizzes[h.nextIndex].At))
		request = class.Request{
			Kind: class.RequestOpenQuiz, Choice: class.Choice(1 + (h.classPlan.Seed+uint64(h.nextIndex))%uint64(len(quizOptions))),
			// Students find the quiz's plan by its text.
			Quiz: &class.Quiz{Text: strconv.Itoa(h.nextIndex), Options: quizOptions, Duration: quizzes[h.nextIndex].Duration},
		}
	default:
		return timeline.Never
	}
	if at <= now {
		h.sequence, h.actAt = h.submitRequest(now, request), now.Add(histogramInterval)
		return h.actAt
	}
	return at
}

func (h *quizHost) handleAnswer(answer *class.Answer) {
	if answer.Sequence != h.sequence || answer.Outcome == class.OutcomePending {
		return
	}
	h.sequence = 0
	if answer.Index != 0 {
		h.readID, h.nextIndex = answer.Index, h.nextIndex+1
	}
}

func (h *quizHost) handleEvent(event *class.Event) {
	if event.Kind == class.EventQuizReveal {
		h.readID = 0
	}
}

// resumeLesson skips the quizzes that an earlier session of the teacher has opened.
func (h *quizHost) resumeLesson(now timeline.Instant) {
	for h.nextIndex < len(h.classPlan.Quizzes) && toTrueTime(h.classPlan.Quizzes[h.nextIndex].At) < now {
		h.nextIndex++
	}
}

type plannedTap struct {
	at     timeline.Instant
	choice class.Choice
}

// quizTaker is the part of a student that answers the quizzes which it sees.
type quizTaker struct {
	*Actor
	id class.EventIndex
	// nextIndex is the first of classPlan.Quizzes after the last one that the student has seen.
	nextIndex int
	// taps is in order of time. A late student taps at the reveal, and chooses the revealed option if copiesResult is set.
	taps                 []plannedTap
	isLate, copiesResult bool
}

// startQuiz draws what the student does about a quiz that has appeared, as an event or in a snapshot.
func (t *quizTaker) startQuiz(id class.EventIndex, quiz *class.Quiz) {
	index, err := strconv.Atoi(quiz.Text)
	if err != nil || index >= len(t.classPlan.Quizzes) || id == t.id {
		return
	}
	plan := &t.classPlan.Quizzes[index]
	t.id, t.nextIndex, t.taps, t.isLate = id, index+1, nil, false
	switch draw := t.random.Float64(); {
	case draw < plan.Answers.Share:
		// The product of two draws makes the histogram uneven.
		choice := class.Choice(1 + t.random.Float64()*t.random.Float64()*float64(len(quizOptions)))
		at := toTrueTime(scenario.DurationRange{Min: plan.Answers.At, Max: plan.Answers.At + plan.Answers.Over}.Draw(t.random))
		t.taps = []plannedTap{{at, choice}}
		if t.random.Float64() < plan.SecondTapShare {
			t.taps = append(t.taps, plannedTap{at.Add(plan.SecondTapAfter.Draw(t.random)), choice%class.Choice(len(quizOptions)) + 1})
		}
	case draw < plan.Answers.Share+plan.LateShare:
		t.isLate, t.copiesResult = true, draw >= plan.Answers.Share+plan.LateShare/2
	}
}

// awaitsEvent reports whether playout may show, before the next planned action, an event at which the student taps.
func (t *quizTaker) awaitsEvent() bool {
	quizzes := t.classPlan.Quizzes
	return t.isLate || t.nextIndex < len(quizzes) && toTrueTime(quizzes[t.nextIndex].At) <= t.actionAt
}

func (t *quizTaker) handleEvent(now timeline.Instant, event *class.Event) {
	switch {
	case event.Kind == class.EventQuizOpen:
		t.startQuiz(event.Index, event.Quiz)
	case event.Kind != class.EventQuizReveal || !t.isLate:
	case t.copiesResult:
		t.taps = []plannedTap{{now, event.Results.Correct}}
	default:
		t.taps = []plannedTap{{now, 1}}
	}
}

func (t *quizTaker) handlePromptsPage(page *class.PageImage) {
	// The recorder reports a page that does not decode.
	if prompts, err := class.DecodePrompts(page.Data); err == nil && prompts.Quiz.Phase == class.QuizOpen && prompts.Quiz.ID > t.id {
		t.startQuiz(prompts.Quiz.ID, &prompts.Quiz.Quiz)
	}
}

func (t *quizTaker) performActions(now timeline.Instant) timeline.Instant {
	for ; len(t.taps) > 0; t.taps = slices.Delete(t.taps, 0, 1) {
		if t.taps[0].at > now {
			return t.taps[0].at
		}
		position := t.participant.GetStatus(t.clock.toLocal(now)).Position
		t.submitRequest(now, class.Request{Kind: class.RequestAnswerQuiz, QuizID: t.id, Choice: t.taps[0].choice, Time: position})
	}
	return timeline.Never
}
