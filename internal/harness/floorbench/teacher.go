package floorbench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/transport/udp"
)

// The teacher draws a stroke every strokeInterval, and the teacher's page reads the hands or a quiz's counts every readInterval.
const strokeInterval, readInterval = 50 * time.Millisecond, 250 * time.Millisecond

// teacherLoad repeats one call of the teacher's client at a fixed rate, without waiting for the previous one.
type teacherLoad struct {
	cancel  context.CancelFunc
	running sync.WaitGroup
	mutex   sync.Mutex
	samples []sample
	err     error
}

// startTeacherLoad runs a result of newCall every interval.
func startTeacherLoad(ctx context.Context, interval time.Duration, newCall func() func(context.Context) error) *teacherLoad {
	scheduling, cancel := context.WithCancel(ctx)
	l := &teacherLoad{cancel: cancel}
	l.running.Go(func() {
		for ticks := time.Tick(interval); scheduling.Err() == nil; <-ticks {
			call, dueAt := newCall(), udp.Now()
			l.running.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, drainTimeout)
				defer cancel()
				err := call(ctx)
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.samples, l.err = append(l.samples, sample{dueAt, udp.Now().Sub(dueAt)}), cmp.Or(l.err, err)
			})
		}
	})
	return l
}

// waitForSamples starts no further call, and returns once the others have ended.
func (l *teacherLoad) waitForSamples() ([]sample, error) {
	l.cancel()
	l.running.Wait()
	return l.samples, l.err
}

func (r *stormRun) startStrokes(ctx context.Context) *teacherLoad {
	source := synth.NewStrokeSource(synth.StrokeConfig{MinPointCount: 10, MaxPointCount: 40}, synth.Origin{}, r.options.Seed, 0)
	return startTeacherLoad(ctx, strokeInterval, func() func(context.Context) error {
		stroke := source.GenerateStroke()
		return func(ctx context.Context) error {
			_, err := r.teacher.UpdateBoard(ctx, stroke)
			return err
		}
	})
}

// startReads reads the counts of the open quiz, or else the head of the hand queue.
func (r *stormRun) startReads(ctx context.Context) *teacherLoad {
	return startTeacherLoad(ctx, readInterval, func() func(context.Context) error {
		return func(ctx context.Context) (err error) {
			if id := class.EventIndex(r.quizID.Load()); id != 0 {
				_, err = r.teacher.GetQuizResults(ctx, id)
			} else {
				_, _, err = r.teacher.ListFirstHands(ctx)
			}
			return err
		}
	})
}

// checkHandQueue requires the whole queue to have each student once.
func (r *stormRun) checkHandQueue(ctx context.Context) error {
	start := time.Now()
	hands, _, err := r.teacher.ListHands(ctx, 0)
	if err != nil {
		return fmt.Errorf("list all hands: %w", err)
	}
	r.rows = append(r.rows, newRow("listing of all hands, s", time.Since(start).Seconds()))
	users := make(map[class.UserID]bool)
	for _, hand := range hands {
		users[hand.User] = true
	}
	if expected := r.options.StudentCount; len(hands) != expected || len(users) != expected {
		return fmt.Errorf("the queue lists %d hands of %d students, expected %d", len(hands), len(users), expected)
	}
	return nil
}

// checkQuizCounts requires the teacher's histogram to have each student's choice.
func (r *stormRun) checkQuizCounts(ctx context.Context, id class.EventIndex) error {
	results, err := r.teacher.GetQuizResults(ctx, id)
	if err != nil {
		return fmt.Errorf("read the quiz's counts: %w", err)
	}
	var expected [class.MaxOptionCount]uint32
	for _, students := range r.members {
		for _, member := range students {
			expected[member.choice-1]++
		}
	}
	if results.Counts != expected {
		return fmt.Errorf("the quiz's counts are %v, expected %v", results.Counts, expected)
	}
	return nil
}
