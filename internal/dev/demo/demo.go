// Package demo drives a client with generated media, so that a development cluster has a class to join.
package demo

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/dev/synth"
)

const (
	// strokesPerPage keeps the board of a long-running demo legible and within its limits.
	strokesPerPage   = 300
	handPollInterval = time.Second
	// speakingTime is how long a student keeps a slot.
	speakingTime = 30 * time.Second
)

// RunTeacher speaks, sends video, draws, and invites students who raise a hand, until ctx is canceled,
// the class ends or the client fails. If isSynthetic is set, its frames and strokes are those of package
// synth, which a receiver can verify and cannot decode.
func RunTeacher(ctx context.Context, teacher *client.Client, isSynthetic bool) error {
	if err := teacher.WaitForPhase(ctx, client.PhaseOnStage); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if isSynthetic {
		media := synth.GetReferenceMedia()
		group.Go(func() error { return PublishMedia(ctx, teacher, media.Audio, media.TeacherVideo, synth.Origin{}) })
		group.Go(func() error { return drawStrokes(ctx, teacher, media.Strokes) })
	} else {
		group.Go(func() error { return PublishRecording(ctx, teacher) })
		group.Go(func() error { return drawFigure(ctx, teacher) })
	}
	group.Go(func() error { return moderateStage(ctx, teacher) })
	return group.Wait()
}

// PublishMedia publishes synthetic audio and video in real time until ctx is canceled or the client fails.
func PublishMedia(
	ctx context.Context, publisher *client.Client, audioConfig synth.AudioConfig, videoConfig synth.VideoConfig, origin synth.Origin,
) error {
	audio := synth.NewAudioSource(audioConfig, origin, uint64(origin.Author), client.ReadClock())
	video := synth.NewVideoSource(videoConfig, origin, uint64(origin.Author), client.ReadClock())
	for {
		if err := sleepUntil(ctx, min(audio.GetDeadline(), video.GetDeadline())); err != nil {
			return err
		}
		if audio.GetDeadline() <= video.GetDeadline() {
			frame := audio.GenerateFrame()
			if _, err := publisher.PublishAudio(client.AudioInput{
				Capture: frame.Capture, Silent: frame.Silent, Payload: frame.Payload,
			}); err != nil {
				return err
			}
			continue
		}
		for _, frame := range video.GenerateFrames() {
			if _, err := publisher.PublishVideo(client.VideoInput{
				Capture: frame.Capture, Layer: int(frame.Layer), Keyframe: frame.IsKeyframe(), Discardable: frame.Discardable,
				Payload: frame.Payload,
			}); err != nil {
				return err
			}
		}
	}
}

func drawStrokes(ctx context.Context, teacher *client.Client, config synth.StrokeConfig) error {
	strokes := synth.NewStrokeSource(config, synth.Origin{}, 0, client.ReadClock())
	for count := 1; ; count++ {
		if err := sleepUntil(ctx, strokes.GetDeadline()); err != nil {
			return err
		}
		operation := strokes.GenerateStroke()
		if count%strokesPerPage == 0 {
			operation = client.BoardOperation{Kind: client.BoardClear}
		}
		if _, err := teacher.UpdateBoard(ctx, operation); isFatal(err) {
			return err
		}
	}
}

func moderateStage(ctx context.Context, teacher *client.Client) error {
	invitedAt := make(map[client.UserID]time.Time)
	for {
		if err := sleepUntil(ctx, client.ReadClock().Add(handPollInterval)); err != nil {
			return err
		}
		for user, since := range invitedAt {
			if time.Since(since) > speakingTime {
				delete(invitedAt, user)
				if err := teacher.DemoteStudent(ctx, user); isFatal(err) {
					return err
				}
			}
		}
		hands, _, err := teacher.ListFirstHands(ctx)
		if err == nil && len(hands) > 0 {
			if err = teacher.InviteStudent(ctx, hands[0].User); err == nil {
				invitedAt[hands[0].User] = time.Now()
			}
		}
		if isFatal(err) {
			return err
		}
	}
}

// isFatal tolerates refusals such as a full stage or a lost quorum.
func isFatal(err error) bool {
	if refused, isRefusal := errors.AsType[*client.RefusedError](err); isRefusal {
		return refused.Refusal == client.RefusalClassEnded
	}
	return err != nil
}

func sleepUntil(ctx context.Context, deadline client.Instant) error {
	now := client.ReadClock()
	select {
	case <-time.After(min(deadline, now.Add(time.Hour)).Sub(now)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
