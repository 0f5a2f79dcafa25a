package workload

import (
	"fmt"
	"hash/crc32"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func computeDigest(value any) uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, value)) }

func (s *session) recordFrame(frame *client.Frame, rate float64, isShown bool) {
	payload, isValid := decodePayload(s.class.record.Name, frame.Payload)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record.Frames = append(s.record.Frames, history.Frame{
		Payload: payload, At: s.class.readClock(), Capture: frame.Capture,
		Grant: frame.Stream.Grant, Mark: frame.EventIndex, AppliedIndex: s.state.Index, Rate: float32(rate), Slot: frame.Stream.Slot,
		IsShown: isShown, IsCorrupt: !isValid || frame.IsAudio() != (payload.Track == history.AudioTrack),
		IsMuted: s.mutes[frame.Stream.Slot], IsOnStage: s.phase == client.PhaseOnStage,
	})
}

func (s *session) recordSnapshot(state *client.State) {
	var stage history.Stage
	for slot, occupant := range state.Stage {
		stage[slot] = history.Occupant{User: occupant.User, Invitation: occupant.Invitation, Grant: occupant.Grant}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = state
	s.record.Events = append(s.record.Events, history.Event{At: s.class.readClock(), Index: state.Index, Snapshot: &stage})
}

func (s *session) recordEvent(event *client.Event) {
	content := history.Content{
		Kind: event.Kind, Slot: event.Slot, User: event.User, Reason: event.Reason, Holder: event.Holder, FinalIndex: event.FinalIndex,
	}
	switch event.Kind {
	case client.EventBoard:
		content.StrokeID, content.Digest = getDrawnStrokeID(event.Board), computeDigest(event.Board)
	case client.EventQuizOpen:
		content.Digest = computeDigest(*event.Quiz)
		sendIfReady(s.quizzes, event.Index)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.Apply(event)
	quiz := &s.state.Prompts.Quiz
	isRevealed := event.Kind == client.EventQuizReveal || event.Kind == client.EventEarlierRecount && event.QuizID < quiz.ID
	leaksResults := !isRevealed && event.Results != nil && *event.Results != client.QuizResults{} ||
		quiz.Phase != client.QuizRevealed && quiz.Results != client.QuizResults{}
	s.record.Events = append(s.record.Events,
		history.Event{At: s.class.readClock(), Index: event.Index, Stamp: event.Stamp, Content: content, LeaksResults: leaksResults})
}

func (s *session) applyPage(page *client.PageImage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.state.ApplyPage(page); err != nil {
		s.record.Failure = fmt.Sprintf("ApplyPage of page %d at index %d: %v", page.Page, page.Index, err)
	}
}

func (s *session) setMutes(mutes [client.SlotCount]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mutes = mutes
	s.record.Mutes = append(s.record.Mutes, history.Mutes{At: s.class.readClock(), AppliedIndex: s.state.Index, IsMuted: mutes})
}

func (s *session) setPhase(phase client.Phase) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.phase = phase
	switch phase {
	case client.PhaseInvited:
		sendIfReady(s.invitations, struct{}{})
	case client.PhaseEnded:
		s.record.Ended = min(s.record.Ended, s.class.readClock())
		s.endLifetime()
	}
}

func (s *session) getPhase() client.Phase {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.phase
}

// sendIfReady drops value if channel would block.
func sendIfReady[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}
