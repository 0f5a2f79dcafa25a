package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"zuhra.academy/classroom/client"
)

// A student listens, raises a hand, and goes on stage when the teacher invites them.
func Example() {
	ctx := context.Background()
	student, err := client.Join(ctx, "http://127.0.0.1:8080", os.Getenv("CLASSROOM_TOKEN"), client.Options{
		OnAudio: func(frame *client.Frame, rate float64) {
			fmt.Printf("play %d bytes from slot %d at rate %.2f\n", len(frame.Payload), frame.Stream.Slot, rate)
		},
		OnEvent: func(event *client.Event) { fmt.Println("apply event", event.Index) },
	})
	if err == nil {
		defer student.Close()
		err = speakOnce(ctx, student)
	}
	if err != nil {
		log.Print(err)
	}
}

func speakOnce(ctx context.Context, student *client.Client) error {
	if err := student.RaiseHand(ctx); err != nil {
		return err
	}
	if err := student.WaitForPhase(ctx, client.PhaseInvited); err != nil {
		return err
	}
	if err := student.AcceptInvitation(ctx); err != nil {
		return err
	}
	capture := client.ReadClock().Add(-client.AudioFrameDuration)
	if _, err := student.PublishAudio(client.AudioInput{Capture: capture, Payload: []byte("one encoded frame")}); err != nil {
		return err
	}
	return student.LeaveStage(ctx)
}
