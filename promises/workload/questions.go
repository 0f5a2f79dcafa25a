package workload

import (
	"context"
	"fmt"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// questionInterval is the least time between two questions of a student.
const questionInterval = 10 * time.Second

// runQuestions asks a student's questions, and reads the student's own list before each.
func (s *session) runQuestions(ctx context.Context, random generator) {
	for number := 0; random.sleepBetween(ctx, questionInterval/2, 3*questionInterval) && s.lifetime.Err() == nil; number++ {
		listing := &history.Request{Operation: history.ListOwnQuestions, User: s.record.User}
		s.recordCall(listing, func(ctx context.Context) error { return s.readOwnQuestions(ctx, listing) })
		text := fmt.Sprintf("%s %d-%d", s.record.User, s.record.ID, number)
		s.recordCall(&history.Request{Operation: history.AskQuestion, User: s.record.User, Text: text},
			func(ctx context.Context) error { return s.AskQuestion(ctx, text) })
	}
}

func (s *session) readOwnQuestions(ctx context.Context, listing *history.Request) error {
	for after := client.QuestionID(0); ; {
		list, err := s.ListOwnQuestions(ctx, after)
		for _, entry := range list.Entries {
			after = entry.Question.ID
			listing.Questions = append(listing.Questions, history.Question{Text: entry.Question.Text, Reply: entry.Reply})
		}
		if err != nil || list.RemainingCount == 0 {
			return err
		}
	}
}

// runReplies lets the teacher and the moderator race to reply to each waiting question.
func (c *class) runReplies(ctx context.Context, random generator) {
	for after := client.QuestionID(0); random.sleepBetween(ctx, 0, 2*time.Second); {
		page, _ := c.moderator.ListQuestions(ctx, after) // The next round repeats a failed listing.
		for _, question := range page.Questions {
			after = question.ID
			for _, author := range []*session{c.teacher.Load(), c.moderator} {
				reply := &history.Request{
					Operation: history.Reply, User: question.User, Text: question.Text,
					Reply: fmt.Sprint(author.record.ID, " to ", question.Text),
				}
				c.actors.Go(func() {
					author.recordCall(reply,
						func(ctx context.Context) error { return author.ReplyToQuestion(ctx, question.ID, reply.Reply) })
				})
			}
		}
	}
}
