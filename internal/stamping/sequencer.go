package stamping

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// holderTimeout is how long an event or a speaker may wait for a silent holder. With ClaimInterval it outlasts nearly
	// all bursts of loss, and leaves 500 ms of class.WatermarkLifetime for the next epoch to reach the clients.
	holderTimeout = 800 * time.Millisecond
	// stampTimeout is how long an event may wait for a holder that is heard. A round trip on a narrow link with bursts of
	// loss can take over 1 s, and acknowledgements must resume within 3 s of a fault.
	stampTimeout = 2300 * time.Millisecond
	// absenceTimeout ends the epoch of a silent teacher for whom nothing waits.
	absenceTimeout = 5 * time.Second
	// ClaimInterval is how long a core must have needed a holder, with a quorum, before each claim. In that time a
	// core that was paused or cut off learns what it has missed.
	ClaimInterval = 200 * time.Millisecond
)

type waitingEvent struct {
	event      class.Event
	receivedAt timeline.Instant
}

// Sequencer is a core's part: it follows the head of the log, and joins committed events with the holder's stamps.
type Sequencer struct {
	// Head is the head of the log, and Stamps the newest state of any holder. Only the methods change them. The
	// versions count those changes, so HeadVersion is 0 while the head is unknown.
	Head                       wire.Head
	Stamps                     wire.Stamps
	HeadVersion, StampsVersion uint32
	// reportedIndex is the last event whose stamp TakeReports has returned, or floor control has given.
	reportedIndex class.EventIndex
	waiting       ring.Queue[waitingEvent]
	hasEnded      bool
}

// AddHead merges a peer's head.
func (s *Sequencer) AddHead(head *wire.Head) {
	if head.Index <= s.Head.Index && s.HeadVersion != 0 {
		return
	}
	if head.Epoch.Index > s.Head.Epoch.Index {
		s.AddStamps(new(getFirstStamps(&head.Epoch)))
		s.reportedIndex = head.Epoch.Index
	}
	finalIndex := s.Head.FinalIndex
	s.Head = *head
	s.SetFinalIndex(finalIndex)
	s.HeadVersion++
}

// SetFinalIndex records that the events through index have final stamps. The next head carries it.
func (s *Sequencer) SetFinalIndex(index class.EventIndex) {
	s.Head.FinalIndex = max(s.Head.FinalIndex, index)
}

// AddSnapshot merges the header of a snapshot.
func (s *Sequencer) AddSnapshot(header *class.State) {
	s.hasEnded = header.Ended
	s.AddHead(&wire.Head{Epoch: header.Epoch, Index: header.Index, LastRelease: header.Index})
}

// AddEvent merges the next event from floor control or from the peers. One without a stamp waits for TakeEvent.
func (s *Sequencer) AddEvent(now timeline.Instant, event *class.Event) {
	if head := s.Head; event.Index == head.Index+1 {
		head.Index = event.Index
		head.Epoch.Apply(event)
		if event.Kind.EndsGrant() {
			head.LastRelease = event.Index
		}
		s.AddHead(&head)
	}
	s.hasEnded = s.hasEnded || event.Kind == class.EventEnd
	if event.Stamp == 0 && (s.waiting.Len() == 0 || event.Index > s.waiting.At(s.waiting.End()-1).event.Index) {
		s.waiting.Push(waitingEvent{*event, now})
	}
}

// AddStamps merges the state of a holder, and reports whether it is the newest.
func (s *Sequencer) AddStamps(stamps *wire.Stamps) bool {
	known := &s.Stamps
	order := cmp.Or(cmp.Compare(stamps.Epoch, known.Epoch), cmp.Compare(stamps.GetIndex(), known.GetIndex()),
		cmp.Compare(stamps.Watermark.Time, known.Watermark.Time))
	if order > 0 {
		*known = *stamps
		known.Recent, known.IsClaiming = slices.Clone(stamps.Recent), false
		s.StampsVersion++
	}
	return order > 0
}

// TakeEvent returns the event next with its stamp, or nil if it lacks either. It discards the waiting events before next.
func (s *Sequencer) TakeEvent(next class.EventIndex) *class.Event {
	for s.waiting.Len() > 0 && s.waiting.Front().event.Index < next {
		s.waiting.Pop()
	}
	index := slices.IndexFunc(s.Stamps.Recent, func(stamp wire.Stamp) bool { return stamp.Index >= next })
	if index < 0 || next <= s.Stamps.FinalIndex || !s.IsWaitingFor(next) {
		return nil
	}
	event := s.waiting.Front().event
	event.Stamp = s.Stamps.Recent[index].Time
	s.waiting.Pop()
	return &event
}

// IsWaitingFor reports whether an event through index lacks its stamp.
func (s *Sequencer) IsWaitingFor(index class.EventIndex) bool {
	return s.waiting.Len() > 0 && s.waiting.Front().event.Index <= index
}

// IsReleasing reports whether an event that frees slot waits for its stamp.
func (s *Sequencer) IsReleasing(slot class.Slot) bool {
	for index := s.waiting.Start(); index != s.waiting.End() && s.waiting.At(index).event.Index <= s.Head.LastRelease; index++ {
		if event := &s.waiting.At(index).event; event.Kind == class.EventRelease && event.Slot == slot {
			return true
		}
	}
	return false
}

// TakeReports calls report once for each new stamp of the current epoch, which is that of the events after previous.
func (s *Sequencer) TakeReports(report func(epoch, previous class.EventIndex, stamp wire.Stamp)) {
	previous := s.Stamps.FinalIndex
	for _, stamp := range s.Stamps.Recent {
		if s.Stamps.Epoch == s.Head.Epoch.Index && stamp.Index > s.reportedIndex && stamp.Index <= s.Head.Index {
			s.reportedIndex = stamp.Index
			report(s.Stamps.Epoch, previous, stamp)
		}
		previous = stamp.Index
	}
}

// NeedsHolder reports whether a core should claim the epoch. heardAt is when other cores last heard the holder.
func (s *Sequencer) NeedsHolder(now timeline.Instant, classNow, heardAt timeline.ClassTime, hasSpeakers bool) bool {
	silence := classNow.Sub(max(s.Stamps.Watermark.Time, heardAt))
	switch {
	case s.waiting.Len() > 0:
		return silence > holderTimeout || now.Sub(s.waiting.Front().receivedAt) > stampTimeout
	case hasSpeakers:
		return silence > holderTimeout
	default:
		return silence > absenceTimeout && s.Head.Epoch.IsHeldByTeacher() && !s.hasEnded
	}
}
