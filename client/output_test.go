package client

import (
	"context"
	"errors"
	"testing"

	"zuhra.academy/classroom/internal/class"
)

// newDetachedClient returns a client without a connection, whose callbacks stay queued.
func newDetachedClient(t *testing.T, options Options) *Client {
	c := &Client{
		options:      options,
		callbacks:    make(chan func(), callbackQueueLength),
		answers:      make(map[uint32]chan<- class.Answer),
		phaseChanged: make(chan struct{}),
	}
	c.session, c.endSession = context.WithCancelCause(t.Context())
	return c
}

func TestCallbackOwnsItsFrame(t *testing.T) {
	var played string
	c := newDetachedClient(t, Options{OnAudio: func(frame *Frame, _ float64) { played = string(frame.Payload) }})
	frame := Frame{Payload: []byte("first")}
	output{c}.PlayAudio(1, &frame, 1)
	copy(frame.Payload, "other")
	if (<-c.callbacks)(); played != "first" {
		t.Errorf("payload = %q, expected the content at the time of PlayAudio", played)
	}
}

func TestCallbackOverflowEndsSession(t *testing.T) {
	c := newDetachedClient(t, Options{OnEvent: func(*Event) {}})
	for range callbackQueueLength + 1 {
		if c.Err() != nil {
			t.Fatalf("the session ended with %d callbacks waiting", len(c.callbacks))
		}
		output{c}.ApplyEvent(1, &Event{})
	}
	if err := c.WaitForPhase(t.Context(), PhaseOnStage); !errors.Is(err, ErrSlowCallbacks) {
		t.Errorf("error = %v, expected ErrSlowCallbacks", err)
	}
}

func TestRequestWaitsThroughPendingAnswer(t *testing.T) {
	c := newDetachedClient(t, Options{})
	answers := make(chan class.Answer, 2)
	c.answers[1] = answers
	output{c}.HandleAnswer(1, &class.Answer{Sequence: 1, Outcome: class.OutcomePending})
	output{c}.HandleAnswer(2, &class.Answer{Sequence: 1, Outcome: class.OutcomeAccepted})
	if answer := <-answers; answer.Outcome != class.OutcomeAccepted || len(c.answers) != 0 {
		t.Errorf("answer = %+v with %d requests waiting, expected only the final answer", answer, len(c.answers))
	}
}

func TestRejoinReportsTheEndOfEarlierMutes(t *testing.T) {
	var reported [SlotCount]bool
	c := newDetachedClient(t, Options{OnMutes: func(muted [SlotCount]bool) { reported = muted }})
	c.rejoin.reply = &JoinReply{}
	output{c}.HandleMutes(1, [SlotCount]bool{1: true})
	c.finishRejoin(&JoinReply{})
	for len(c.callbacks) > 0 {
		(<-c.callbacks)()
	}
	if reported[1] {
		t.Error("slot 1 is muted after the rejoin, although the new session has reported no mute")
	}
}
