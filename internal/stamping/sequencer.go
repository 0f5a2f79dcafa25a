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
	// all bursts of loss, and leaves epochLatency of class.WatermarkLifetime.
	holderTimeout = class.WatermarkLifetime - ClaimInterval - epochLatency
	// epochLatency is a claim's commit across regions. The new epoch then reaches the clients as fast as a speaker's frames do.
	epochLatency = 200 * time.Millisecond
	// stampTimeout is how long a holder that is heard may stamp no waiting event. A round trip on a narrow link with bursts of
	// loss can take over 1 s, and acknowledgements must resume within 3 s of a fault.
	stampTimeout = 2300 * time.Millisecond
	// absenceTimeout ends the epoch of a silent teacher for whom nothing waits.
	absenceTimeout = 5 * time.Second
	// ClaimInterval is how long a core must have needed a holder, with a quorum, before each claim. In that time a
	// core that was paused or cut off learns what it has missed.
	ClaimInterval = 200 * time.Millisecond
)

// Sequencer is a core's part, rule 4: it joins the committed events with the holder's stamps.
type Sequencer struct {
	// StampingState holds the newest head and the newest stamps, which only the methods change.
	wire.StampingState
	waiting ring.Queue[class.Event]
	// stalledAt is when NeedsHolder first saw the oldest waiting event, or 0.
	stalledAt timeline.Instant
}

// AddHead merges floor control's head or a peer's. A new FinalIndex alone is worth a message only to a holder that waits for it.
func (s *Sequencer) AddHead(head *wire.Head) {
	if head.Index > s.Head.Index || head.FinalIndex > s.Head.FinalIndex && len(s.Stamps.Recent) == wire.MaxStampCount {
		s.Head = *head
	}
	if head.Epoch.Index > s.Stamps.Epoch {
		s.Stamps = newStamps(head)
	}
}

// AddStamps merges the state of the current epoch's holder, and reports whether it is the newest.
func (s *Sequencer) AddStamps(stamps *wire.Stamps) bool {
	isNewest := stamps.Epoch != 0 && stamps.Epoch == s.Stamps.Epoch && stamps.Compare(&s.Stamps) > 0
	if isNewest {
		s.Stamps = *stamps
	}
	return isNewest
}

// AddEvent keeps a committed event without a stamp for TakeEvent.
func (s *Sequencer) AddEvent(event *class.Event) {
	if s.waiting.Len() == 0 || event.Index > s.waiting.At(s.waiting.End()-1).Index {
		s.waiting.Push(*event)
	}
}

// TakeEvent returns the event next with its stamp, or nil if it lacks either. It discards the waiting events before next.
func (s *Sequencer) TakeEvent(next class.EventIndex) *class.Event {
	for s.waiting.Len() > 0 && s.waiting.Front().Index < next {
		s.waiting.Pop()
		s.stalledAt = 0
	}
	index := slices.IndexFunc(s.Stamps.Recent, func(stamp wire.Stamp) bool { return stamp.Index >= next })
	if index < 0 || next <= s.Stamps.FinalIndex || !s.IsWaitingFor(next) {
		return nil
	}
	event := *s.waiting.Front()
	event.Stamp = s.Stamps.Recent[index].Time
	return &event
}

// IsWaitingFor reports whether an event through index lacks its stamp.
func (s *Sequencer) IsWaitingFor(index class.EventIndex) bool {
	return s.waiting.Len() > 0 && s.waiting.Front().Index <= index
}

// IsSealedByCore reports whether a core has held the current epoch and sealed it.
func (s *Sequencer) IsSealedByCore() bool {
	return s.Stamps.IsSealed && !s.Head.Epoch.IsHeldByTeacher()
}

// RenewWatermark moves the watermark to classNow if that is due and it names a grant. By rule 8, the epoch must be sealed.
func (s *Sequencer) RenewWatermark(classNow timeline.ClassTime) {
	if s.Stamps.Grants != (wire.Grants{}) && classNow.Sub(s.Stamps.Time) >= watermarkInterval {
		s.Stamps.Time = classNow
	}
}

// NeedsHolder reports whether a core should claim the epoch. heardAt is when other cores last heard the holder.
func (s *Sequencer) NeedsHolder(now timeline.Instant, classNow, heardAt timeline.ClassTime, hasEnded bool) bool {
	silence := classNow.Sub(max(s.Stamps.Time, heardAt))
	switch {
	case s.waiting.Len() > 0:
		s.stalledAt = cmp.Or(s.stalledAt, now)
		return s.IsSealedByCore() || silence > holderTimeout || now.Sub(s.stalledAt) > stampTimeout
	case s.Head.Grants != wire.Grants{}:
		return silence > holderTimeout
	default:
		return s.IsHolderAbsent(classNow, heardAt) && s.Head.Epoch.IsHeldByTeacher() && !hasEnded
	}
}

// IsHolderAbsent reports whether the holder's last watermark and heardAt are both older than absenceTimeout.
func (s *Sequencer) IsHolderAbsent(classNow, heardAt timeline.ClassTime) bool {
	return classNow.Sub(max(s.Stamps.Time, heardAt)) > absenceTimeout
}
