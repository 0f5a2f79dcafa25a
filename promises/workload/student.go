package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/history"
)

// stormInterval is the period at which all students raise their hands at the same instant.
const stormInterval = 7 * time.Second

// runStudent keeps student number in the class. One in four has a lossy link. One in five joins late and changes
// sessions, by a reload or by a second device.
func (c *class) runStudent(ctx context.Context, random generator, number int) {
	host, changesSessions := cluster.CleanClients, number%5 == 2
	if number%4 == 3 {
		host = cluster.LossyClients
	}
	if changesSessions {
		random.sleepBetween(ctx, 0, 30*time.Second)
	}
	for ctx.Err() == nil {
		student, err := c.joinSession(ctx, c.students[number], host, number)
		if err != nil {
			sleepFor(ctx, retryInterval)
			continue
		}
		duration := history.Never
		if changesSessions {
			duration = random.drawDuration(5*time.Second, 30*time.Second)
		}
		c.startActor(ctx, fmt.Sprint("questions", student.record.ID), student.runQuestions)
		student.attendClass(ctx, random, duration)
		if student.lifetime.Err() != nil || ctx.Err() == nil && random.drawPercent(60) {
			student.closeSession()
			sleepFor(ctx, retryInterval)
		}
	}
}

// attendClass makes the student's requests for duration, or until ctx or the session ends.
func (s *session) attendClass(ctx context.Context, random generator, duration time.Duration) {
	end := time.After(duration)
	for {
		name := fmt.Sprint(random.Uint64())
		select {
		case <-ctx.Done():
			return
		case <-s.lifetime.Done():
			return
		case <-end:
			return
		case <-s.invitations:
			s.class.startActor(ctx, name, s.answerInvitation)
		case id := <-s.quizzes:
			s.class.startActor(ctx, name, func(ctx context.Context, random generator) { s.submitAnswers(ctx, random, id) })
		case <-time.After(stormInterval - s.class.readClock()%stormInterval):
			s.class.actors.Go(func() { s.submitRequest(history.RaiseHand, s.record.User) })
		case <-time.After(random.drawDuration(0, 5*time.Second)):
			operation := []history.Operation{history.RaiseHand, history.LowerHand, history.LowerHand}[random.IntN(3)]
			s.class.actors.Go(func() { s.submitRequest(operation, s.record.User) })
		}
	}
}

// answerInvitation accepts most invitations, and ignores the others so that a frame without consent would show.
func (s *session) answerInvitation(ctx context.Context, random generator) {
	if random.drawPercent(85) && random.sleepBetween(ctx, 0, time.Second) {
		s.acceptance.Lock()
		if status, _ := s.GetStatus(); status.Phase == client.PhaseInvited {
			request := &history.Request{Operation: history.Accept, User: s.record.User, LastPublished: history.Time(s.lastPublished.Load())}
			s.recordCall(request, s.AcceptInvitation)
		}
		s.acceptance.Unlock()
	}
	if random.drawPercent(15) && random.sleepBetween(ctx, 0, 4*time.Second) {
		s.submitRequest(history.Leave, s.record.User)
	}
}

// submitAnswers answers the quiz with id at a random time, which can be after its reveal, and sometimes answers again.
func (s *session) submitAnswers(ctx context.Context, random generator, id client.EventIndex) {
	for random.sleepBetween(ctx, 0, history.QuizDuration+history.MaxRevealDelay+time.Second) {
		status, err := s.GetStatus()
		if err != nil {
			return
		}
		request := &history.Request{
			Operation: history.AnswerQuiz, User: s.record.User, Index: id, Choice: drawChoice(random), Position: status.Position,
		}
		s.recordCall(request, func(ctx context.Context) error {
			err := s.AnswerQuiz(ctx, id, request.Choice)
			request.IsLate = errors.Is(err, client.ErrLateAnswer)
			if request.IsLate {
				return nil
			}
			return err
		})
		if random.drawPercent(70) {
			return
		}
	}
}
