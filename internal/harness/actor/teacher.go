package actor

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// teacher draws on the board and runs the stage. Actor.publisher sends its audio and video.
type teacher struct {
	*Actor
	moderator *moderator
	quizzes   quizHost
	// strokes is nil until the teacher is on stage.
	strokes *synth.StrokeSource
	bursts  []scenario.StrokeBurst
	// strokeAt is the true time of the next stroke outside the bursts.
	strokeAt timeline.Instant
}

func newTeacher(a *Actor) *teacher {
	bursts := slices.SortedStableFunc(slices.Values(a.classPlan.StrokeBursts),
		func(a, b scenario.StrokeBurst) int { return cmp.Compare(a.At, b.At) })
	m := newModerator(a.classPlan, a.submitRequest, a.recordHandQueue)
	m.isLightViewer = a.group.population.isLightViewer
	return &teacher{
		Actor:     a,
		moderator: m,
		quizzes:   quizHost{Actor: a},
		bursts:    bursts,
	}
}

func (t *teacher) performActions(now timeline.Instant) timeline.Instant {
	if t.strokes == nil {
		return timeline.Never
	}
	return min(t.turnPages(now), t.drawStrokes(now), t.moderator.performActions(now), t.quizzes.performActions(now))
}

func (t *teacher) turnPages(now timeline.Instant) timeline.Instant {
	turns := t.classPlan.PageTurns
	page, _ := slices.BinarySearch(turns, (now + 1).Sub(trueOrigin))
	if page != int(t.strokes.Page) {
		t.strokes.Page = uint16(page)
		turn := class.BoardOperation{Kind: class.BoardShowPage, Page: t.strokes.Page}
		t.submitRequest(now, class.Request{Kind: class.RequestBoard, Board: turn})
	}
	if page == len(turns) {
		return timeline.Never
	}
	return toTrueTime(turns[page])
}

func (t *teacher) drawStrokes(now timeline.Instant) timeline.Instant {
	for t.strokeAt <= now {
		t.strokeAt += t.drawStroke(now)
	}
	for ; len(t.bursts) > 0; t.bursts = t.bursts[1:] {
		if at := toTrueTime(t.bursts[0].At); at > now {
			return min(at, t.strokeAt)
		}
		for range t.bursts[0].Count {
			t.drawStroke(now)
		}
	}
	return t.strokeAt
}

// drawStroke returns the source's interval to the following stroke. Bursts discard it, so that they
// add to the regular strokes instead of bringing them forward.
func (t *teacher) drawStroke(now timeline.Instant) timeline.Instant {
	previous := t.strokes.GetDeadline()
	t.submitRequest(now, class.Request{Kind: class.RequestBoard, Board: t.strokes.GenerateStroke()})
	return t.strokes.GetDeadline() - previous
}

func (t *teacher) handlePhase(now timeline.Instant, phase participant.Phase) {
	if phase == participant.PhaseOnStage && t.strokes == nil {
		t.strokes = synth.NewStrokeSource(t.classPlan.Media.Strokes, t.getOrigin(), t.classPlan.Seed+uint64(t.client.Session), now)
		t.strokeAt = t.strokes.GetDeadline()
		if t.client.Session > 0 {
			t.moderator.resumeLesson(now, &t.stage, t.classPlan.Stage.Stay.Min)
			t.quizzes.resumeLesson(now)
			t.bursts = slices.DeleteFunc(t.bursts, func(burst scenario.StrokeBurst) bool { return toTrueTime(burst.At) < now })
		}
	}
}

func (t *teacher) handleStageEvent(now timeline.Instant, event *class.Event) {
	user := event.User
	if event.Kind == class.EventRelease {
		user = t.stage[event.Slot].User
	}
	if client := t.group.population.plan.FindClient(user); client != nil && !t.hasLeft {
		if event.Kind == class.EventGrant {
			t.group.counters.PromotionCounts[client.LinkClass]++
		} else if event.Kind == class.EventRelease && t.stage[event.Slot].Grant != 0 {
			t.group.counters.DemotionCounts[client.LinkClass]++
		}
	}
	t.moderator.handleStageEvent(now, event.Kind, user)
	t.quizzes.handleEvent(event)
}

func (t *teacher) handleAnswer(now timeline.Instant, answer *class.Answer) {
	t.moderator.handleAnswer(now, answer)
	t.quizzes.handleAnswer(answer)
}
