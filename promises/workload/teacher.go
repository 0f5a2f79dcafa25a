package workload

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/history"
)

const (
	quizOptionCount = 4
	retryInterval   = 1200 * time.Millisecond // A gateway admits one join of a person in a second.
)

func (c *class) joinTeacher(ctx context.Context, regionIndex int) error {
	teacher, err := c.joinSession(ctx, history.Teacher, cluster.FirstTeachers+cluster.Host(regionIndex), regionIndex)
	if err == nil {
		c.teacher.Store(teacher)
	}
	return err
}

// runTeacherChanges reloads the teacher's session, or starts a second one and lets the first publish until it is dismissed.
func (c *class) runTeacherChanges(ctx context.Context, random generator) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.faultStarts:
		case <-time.After(15 * time.Second):
		}
		if random.drawPercent(55) || !random.sleepBetween(ctx, 0, 4*time.Second) {
			continue
		}
		if random.drawPercent(40) {
			c.teacher.Load().closeSession()
		}
		// The audit needs a teacher, so the end of the workload does not cancel the join.
		for c.joinTeacher(context.WithoutCancel(ctx), random.IntN(len(cluster.Regions))) != nil {
			if !sleepFor(ctx, retryInterval) {
				return
			}
		}
	}
}

func (c *class) runListings(ctx context.Context, random generator) {
	for random.sleepBetween(ctx, 200*time.Millisecond, time.Second) {
		author := c.pickAuthor(random)
		if random.drawPercent(4) {
			author.submitRequest(history.LowerAllHands, "")
		}
		request := &history.Request{Operation: history.ListHands}
		author.recordCall(request, func(ctx context.Context) error {
			hands, _, err := author.ListHands(ctx, 0)
			for _, hand := range hands {
				request.Hands = append(request.Hands, hand.User)
			}
			return err
		})
	}
}

func (c *class) runQuizzes(ctx context.Context, random generator) {
	var ids []client.EventIndex
	for number := 1; random.sleepBetween(ctx, 3*time.Second, 9*time.Second); number++ {
		if len(ids) > 0 && random.drawPercent(30) {
			c.acceptLateAnswers(ctx, ids[max(len(ids)-1-random.IntN(2), 0)], c.GatewayURLs[random.IntN(len(c.GatewayURLs))])
		}
		teacher := c.teacher.Load()
		quiz := client.Quiz{Text: fmt.Sprint("Quiz ", number), Options: []string{"a", "b", "c", "d"}, Duration: history.QuizDuration}
		opening := &history.Request{Operation: history.OpenQuiz, Digest: computeDigest(quiz), Choice: drawChoice(random)}
		teacher.recordCall(opening, func(ctx context.Context) (err error) {
			opening.Index, err = teacher.OpenQuiz(ctx, quiz, opening.Choice)
			return err
		})
		if opening.Outcome == history.Accepted {
			ids = append(ids, opening.Index)
		}
		if opening.Outcome == history.Accepted && random.drawPercent(40) && random.sleepBetween(ctx, time.Second, history.QuizDuration) {
			author := c.pickAuthor(random)
			author.recordCall(&history.Request{Operation: history.CloseQuiz, Index: opening.Index},
				func(ctx context.Context) error { return author.CloseQuiz(ctx, opening.Index) })
		}
	}
}

// acceptLateAnswers accepts all late answers to the quiz with id. After an error the outcome is unknown.
func (c *class) acceptLateAnswers(ctx context.Context, id client.EventIndex, gatewayURL string) {
	request := history.Request{Index: id, Start: c.readClock(), Outcome: history.Accepted}
	url, body := gatewayURL+c.getPath("/late-answers"), fmt.Appendf(nil, `{"quiz_id": %d, "is_for_all": true}`, id)
	if err := c.callGateway(context.WithoutCancel(ctx), http.MethodPost, url, body, &struct{}{}); err != nil {
		request.Outcome, request.Error = history.Unknown, err.Error()
	}
	request.End = c.readClock()
	c.record.Acceptances = append(c.record.Acceptances, request)
}

func drawChoice(random generator) client.Choice {
	return client.Choice(1 + random.IntN(quizOptionCount))
}

// runBans bans one student at a time, who keeps trying to rejoin.
func (c *class) runBans(ctx context.Context, random generator) {
	for random.sleepBetween(ctx, time.Second, 4*time.Second) {
		user := c.students[random.IntN(len(c.students))]
		c.pickAuthor(random).submitRequest(history.Ban, user)
		random.sleepBetween(ctx, 5*time.Second, 20*time.Second)
		c.moderator.submitRequest(history.Unban, user)
	}
}
