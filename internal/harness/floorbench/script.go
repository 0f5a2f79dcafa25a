package floorbench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// 50,000 such strokes fill 87% of a board.
	strokePointCount, pageStrokeCount = 150, 500
	maxPendingStrokeCount             = 100
	// One student in questionPeriod asks a question, up to the limit of a class.
	questionPeriod, maxQuestionCount = 10, 9000
)

// RunScript holds the lesson of MeasureStorms without other classes, adds strokeCount strokes, written questions and every student's
// hand, and then runs the program script. Its arguments are the cluster file, the gateway's URL and the class's name.
func RunScript(ctx context.Context, options *Options, strokeCount int, script string) error {
	r := &stormRun{options: options}
	return runCluster(ctx, newStormLayout(options), func(c *cluster) (err error) {
		r.cluster, r.members = c, make(audience, len(c.workers))
		r.route, err = r.addClass(ctx, largeClassName, options.StudentCount, r.members)
		if err != nil {
			return err
		}
		if err := r.fillClass(ctx, strokeCount); err != nil {
			return err
		}
		command := exec.CommandContext(ctx, script, c.ConfigPath, c.GetAdminClient().GatewayURL, largeClassName)
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		return command.Run()
	})
}

func (r *stormRun) fillClass(ctx context.Context, strokeCount int) error {
	if err := r.joinTeacher(ctx); err != nil {
		return err
	}
	defer r.teacher.Close()
	if err := r.runStorms(ctx); err != nil {
		return err
	}
	if err := r.drawStrokes(ctx, strokeCount); err != nil {
		return fmt.Errorf("draw %d strokes: %w", strokeCount, err)
	}
	askers := make(audience, len(r.members))
	for index, students := range r.members {
		askers[index] = students[:min(len(students)/questionPeriod, maxQuestionCount/len(askers))]
	}
	questions := r.startLoad(askers, askQuestion, func(s *schedule) { s.remainingCount = len(s.students) })
	if _, err := questions.waitForSamples(ctx); err != nil {
		return fmt.Errorf("ask questions: %w", err)
	}
	return r.runStorm(ctx, "raise", toggleHand)
}

func (r *stormRun) drawStrokes(ctx context.Context, count int) error {
	source := synth.NewStrokeSource(synth.StrokeConfig{MinPointCount: strokePointCount, MaxPointCount: strokePointCount}, synth.Origin{},
		r.options.Seed, 0)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPendingStrokeCount)
	submitOperation := func(operation class.BoardOperation) {
		group.Go(func() error {
			_, err := r.teacher.UpdateBoard(ctx, operation)
			return err
		})
	}
	for index := range count {
		source.Page = uint16(index / pageStrokeCount)
		if index%pageStrokeCount == 0 {
			// Concurrent calls have no order, and a draw must follow the turn to its page.
			if _, err := r.teacher.UpdateBoard(ctx, class.BoardOperation{Kind: class.BoardShowPage, Page: source.Page}); err != nil {
				return errors.Join(err, group.Wait())
			}
		}
		submitOperation(source.GenerateStroke())
	}
	return group.Wait()
}

func askQuestion(now timeline.Instant, _ *worker, s *student) class.Request {
	return class.Request{Kind: class.RequestAskQuestion, Text: fmt.Sprint("Question of ", s.identity.User), Time: s.clock.GetClassTime(now)}
}
