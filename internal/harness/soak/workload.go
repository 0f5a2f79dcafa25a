package soak

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/dev/demo"
	"zuhra.academy/classroom/internal/dev/synth"
)

const (
	// rotationSize is the number of students who take turns on one client, so that the students are a finite set.
	rotationSize = 4
	// Of every shortClassShare seats one is in the short class, and of every speakerShare one volunteers.
	shortClassShare = 5
	speakerShare    = 4
	// Strokes are long and frequent, so that floor control compacts its log many times in an hour.
	strokeInterval   = 50 * time.Millisecond
	strokePointCount = 150
	strokesPerPage   = 300
	stageInterval    = time.Second
	speakerCount     = 3
	// minStay leaves a visit the time to play audio.
	minStay = 3 * time.Second
)

var media = synth.GetReferenceMedia()

// Activity counts the work that the cluster did.
type Activity struct {
	// SilentVisits played no audio, or could not join.
	Visits, SilentVisits, Strokes, Promotions, EndedClasses int
}

type workload struct {
	cluster *localcluster.Cluster
	options Options

	mutex    sync.Mutex
	activity Activity
}

func (w *workload) getActivity() Activity {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.activity
}

func (w *workload) incrementCounter(counter *int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	*counter++
}

// run returns nil once ctx is canceled.
func (w *workload) run(ctx context.Context) error {
	shortClientCount := w.options.ViewerCount / shortClassShare
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return w.runClass(ctx, "long", w.options.ViewerCount-shortClientCount) })
	group.Go(func() error {
		for number := 1; ctx.Err() == nil; number++ {
			name := fmt.Sprint("short-", number)
			classContext, cancel := context.WithTimeout(ctx, w.options.ClassDuration)
			err := w.runClass(classContext, name, shortClientCount)
			cancel()
			if err == nil {
				err = w.cluster.GetAdminClient().EndClass(ctx, name)
			}
			if err == nil {
				w.incrementCounter(&w.activity.EndedClasses)
			} else if ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// runClass returns nil once ctx is canceled.
func (w *workload) runClass(ctx context.Context, name string, clientCount int) error {
	if _, err := w.cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: name}); err != nil {
		return fmt.Errorf("create class %q: %w", name, err)
	}
	teacher, err := w.joinClass(ctx, name, auth.RoleTeacher, "teacher", client.Options{})
	if err != nil {
		return err
	}
	defer teacher.Close()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return demo.PublishMedia(groupContext, teacher, media.Audio, media.TeacherVideo, synth.Origin{})
	})
	group.Go(func() error { return w.drawStrokes(groupContext, teacher) })
	group.Go(func() error { return w.rotateSpeakers(groupContext, teacher) })
	for clientIndex := range clientCount {
		group.Go(func() error {
			for pause := rand.N(w.options.MeanStay / 2); sleep(groupContext, pause); pause = 0 {
				w.visitClass(groupContext, name, clientIndex)
			}
			return nil
		})
	}
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("teacher of class %q: %w", name, err)
	}
	return nil
}

func (w *workload) joinClass(
	ctx context.Context, name string, role auth.Role, user client.UserID, options client.Options,
) (*client.Client, error) {
	token, err := w.cluster.IssueToken(name, role, user, "")
	if err != nil {
		return nil, err
	}
	nodes := w.cluster.Config.Nodes
	return client.Join(ctx, w.cluster.GetGatewayURL(nodes[rand.N(len(nodes))].Region), token, options)
}

// visitClass is one student's stay. A volunteer may leave in any phase, also in the middle of a handoff.
func (w *workload) visitClass(classContext context.Context, name string, clientIndex int) {
	ctx, cancel := context.WithTimeout(classContext, minStay+rand.N(2*max(w.options.MeanStay-minStay, time.Second)))
	defer cancel()
	var hasPlayed atomic.Bool
	video := client.VideoPreference{LayerCount: 1}
	if clientIndex%10 == 0 {
		video = client.VideoPreference{LayerCount: client.LayerCount, Students: true}
	}
	user := client.UserID(fmt.Sprint("student-", clientIndex*rotationSize+rand.N(rotationSize)))
	student, err := w.joinClass(ctx, name, auth.RoleStudent, user,
		client.Options{Video: &video, OnAudio: func(*client.Frame, float64) { hasPlayed.Store(true) }})
	if err == nil {
		defer student.Close()
		if clientIndex%speakerShare == 0 && student.RaiseHand(ctx) == nil &&
			student.WaitForPhase(ctx, client.PhaseInvited) == nil && student.AcceptInvitation(ctx) == nil {
			w.incrementCounter(&w.activity.Promotions)
			// It returns only when the visit ends.
			_ = demo.PublishMedia(ctx, student, media.Audio, media.StudentVideo, synth.Origin{})
		}
	}
	<-ctx.Done()
	if classContext.Err() == nil {
		w.incrementCounter(&w.activity.Visits)
		if !hasPlayed.Load() {
			w.incrementCounter(&w.activity.SilentVisits)
		}
	}
}

func (w *workload) drawStrokes(ctx context.Context, teacher *client.Client) error {
	for id := uint64(1); sleep(ctx, strokeInterval); id++ {
		operation := client.BoardOperation{Kind: client.BoardClear}
		if id%strokesPerPage != 0 {
			operation = client.BoardOperation{Kind: client.BoardDraw, StrokeID: id, Width: 2}
			for range strokePointCount {
				operation.Points = append(operation.Points, client.Point{X: uint16(rand.Uint32()), Y: uint16(rand.Uint32())})
			}
		}
		if _, err := teacher.UpdateBoard(ctx, operation); err != nil {
			return fmt.Errorf("draw stroke %d: %w", id, err)
		}
		w.incrementCounter(&w.activity.Strokes)
	}
	return ctx.Err()
}

// rotateSpeakers invites the newest hand, whose owner is the likeliest to be still present, and demotes
// the earliest speaker.
func (w *workload) rotateSpeakers(ctx context.Context, teacher *client.Client) error {
	var invited []client.UserID
	for sleep(ctx, stageInterval) {
		hands, _, err := teacher.ListFirstHands(ctx)
		if err == nil && len(hands) > 0 {
			invited = append(invited, hands[len(hands)-1].User)
			err = errors.Join(ignoreRefusal(teacher.InviteStudent(ctx, hands[len(hands)-1].User)),
				ignoreRefusal(teacher.LowerAllHands(ctx)))
		}
		if err == nil && len(invited) > speakerCount {
			err, invited = teacher.DemoteStudent(ctx, invited[0]), invited[1:]
		}
		if ignoreRefusal(err) != nil {
			return fmt.Errorf("change the stage: %w", err)
		}
	}
	return ctx.Err()
}

// ignoreRefusal tolerates requests about students who have already left.
func ignoreRefusal(err error) error {
	if _, isRefusal := errors.AsType[*client.RefusedError](err); isRefusal {
		return nil
	}
	return err
}
