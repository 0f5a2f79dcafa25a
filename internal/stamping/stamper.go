package stamping

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// MaxCaptureAge is how far a capture time may be behind the class clock. It allows for a cached keyframe.
	MaxCaptureAge = 5 * time.Second
	// MaxCaptureLead is how far a capture time may be ahead of the class clock. It allows for the error of a publisher's.
	MaxCaptureLead    = 100 * time.Millisecond
	watermarkInterval = 100 * time.Millisecond
	// The holder repeats each stamp until it is final, and always the last retainedCount. A core that misses one asks floor control.
	retainedCount = 4
	// maxResumeAge excludes a saved state from before a restart of the device, which may lack its last writes.
	maxResumeAge = 30 * time.Second
)

// Store keeps a holder's state for the next session on the same device. Only one running session may have it.
type Store interface {
	// Load returns what was last saved, or nil.
	Load() []byte
	// Save must not return before a later Load would return state, or nil.
	Save(state []byte)
}

// Stamper is the part of a teacher's session or a core's process: rules 1, 2, 3 and 8.
type Stamper struct {
	// ID is what class.Epoch.Holder names. Store may be nil.
	ID    uint64
	Store Store
	// Output is the state to send to the cores: the stamps of the last epoch that this stamper has held, and its claim. Its Head has
	// only an Index: the last of a sealed epoch with whose marks the session still sends video, or 0.
	Output wire.StampingState

	// head is the newest that any core has sent.
	head wire.Head
	// wasTeacher is set once this session has had an epoch.
	wasTeacher bool
	// nextStamp is after every frame, and not before any watermark or stamp, of the epoch of Output.
	nextStamp timeline.ClassTime
	renewedAt timeline.ClassTime
	// earlier has the stamps that have left Output.Stamps.Recent, for frames that are published late. Some can be of an earlier epoch.
	earlier []wire.Stamp
}

// MergeState takes a core's head if it is the newest, and its stamps if they seal the current epoch. A holder seals
// an epoch that another session claims without a quorum.
func (s *Stamper) MergeState(state *wire.StampingState) {
	if state.Head.Index >= s.head.Index {
		s.head, s.wasTeacher = state.Head, s.wasTeacher || state.Head.Epoch.Teacher == s.ID
	}
	if stamps := &state.Stamps; stamps.IsSealed && stamps.Epoch == s.head.Epoch.Index && stamps.Epoch > s.Output.Stamps.Epoch {
		s.Output.Stamps = *stamps
	}
	if state.Claim.Index != 0 && state.Claim.Index == s.Output.Stamps.Epoch {
		s.Output.Stamps.IsSealed = true
	}
}

// IsReplaced reports whether another session of a teacher has taken over from this one, which started at joinedAt. The log
// decides that. Only against an epoch that opened while this session waited for its first does the higher number win.
func (s *Stamper) IsReplaced(joinedAt timeline.ClassTime) bool {
	epoch := &s.head.Epoch
	return epoch.Teacher != s.ID && (s.wasTeacher || epoch.Teacher > s.ID && epoch.TeacherStamp > joinedAt)
}

// GetTeacher returns the last session of a teacher that has held an epoch, or 0 if none is known.
func (s *Stamper) GetTeacher() uint64 { return s.head.Epoch.Teacher }

// Advance stamps the new events, and renews the watermark and the claim when that is due.
func (s *Stamper) Advance(classNow timeline.ClassTime) {
	s.advanceStamps(classNow)
	s.Output.Head.Index = 0
	if s.continuesSealedEpoch() && !s.hasEventAfterSeal() {
		s.Output.Head.Index = s.Output.Stamps.Index
	}
}

func (s *Stamper) continuesSealedEpoch() bool {
	return s.Output.Stamps.IsSealed && s.Output.Stamps.Epoch == s.head.Epoch.Index
}

// hasEventAfterSeal reports whether an event waits for the next epoch. That will give it the time of a claim, which can precede any
// frame that is captured from now on.
func (s *Stamper) hasEventAfterSeal() bool {
	return s.continuesSealedEpoch() && s.head.Index > s.Output.Stamps.Index
}

func (s *Stamper) advanceStamps(classNow timeline.ClassTime) {
	epoch, stamps, claim := &s.head.Epoch, &s.Output.Stamps, &s.Output.Claim
	if epoch.Holder == s.ID && epoch.Index > stamps.Epoch {
		*stamps, s.nextStamp = newStamps(&s.head), epoch.Stamp
		stamps.Time = min(epoch.Stamp, classNow)
	}
	// After a step back of the class clock, the epoch's stamps would be in the future.
	isCurrent := stamps.Epoch != 0 && stamps.Epoch == epoch.Index && stamps.Time.Sub(classNow) < timeline.StepThreshold
	isHolder := isCurrent && !stamps.IsSealed
	hasNewEvents := isHolder && s.head.Index > stamps.Index
	for hasNewEvents && len(stamps.Recent) >= retainedCount && stamps.Recent[0].Index <= s.head.FinalIndex {
		s.earlier = append(s.earlier, stamps.Recent[0])
		stamps.FinalIndex, stamps.Recent = stamps.Recent[0].Index, stamps.Recent[1:]
	}
	for len(s.earlier) > 1 && classNow.Sub(s.earlier[1].Time) > MaxCaptureAge {
		s.earlier = s.earlier[1:]
	}
	hasNewEvents = hasNewEvents && len(stamps.Recent) < wire.MaxStampCount
	if !hasNewEvents && claim.Index == epoch.Index && classNow.Sub(s.renewedAt).Abs() < watermarkInterval {
		return
	}
	s.renewedAt, *claim = classNow, wire.Stamp{Index: epoch.Index}
	if !isHolder {
		claim.Time = classNow
	}
	if !isCurrent {
		s.loadState(classNow)
		return
	}
	stamps.Time = max(stamps.Time, classNow)
	s.nextStamp = max(s.nextStamp, stamps.Time)
	if hasNewEvents {
		stamps.Index, stamps.Grants = s.head.Index, s.head.Grants
		stamps.Recent = append(stamps.Recent, wire.Stamp{Index: s.head.Index, Time: s.nextStamp})
	}
	if s.Store != nil {
		s.Store.Save(wire.AppendStampingState(nil, &wire.StampingState{Head: s.head, Stamps: *stamps}))
	}
}

// newStamps returns what floor control has stamped and promised with the epoch of head.
func newStamps(head *wire.Head) wire.Stamps {
	epoch := &head.Epoch
	return wire.Stamps{
		Watermark:  wire.Watermark{Epoch: epoch.Index, Time: epoch.Stamp, Grants: head.Grants},
		FinalIndex: epoch.FinalIndex, Index: epoch.Index, Recent: []wire.Stamp{{Index: epoch.Index, Time: epoch.Stamp}},
	}
}

// loadState seals the current epoch if the session before this one has saved it. That session has ended, since this one has the Store.
func (s *Stamper) loadState(classNow timeline.ClassTime) {
	if s.Store == nil {
		return
	}
	state := LoadSealedState(s.Store)
	if state != nil && state.Head.Epoch == s.head.Epoch && classNow.Sub(state.Stamps.Time) < maxResumeAge {
		s.MergeState(state)
	}
}

// LoadSealedState returns the last state in store with its epoch sealed, or nil if there is none. Its holder must have ended.
func LoadSealedState(store Store) *wire.StampingState {
	var saved wire.Chunk
	reader := codec.NewReader(store.Load())
	wire.ReadChunk(&reader, &saved)
	if reader.Err() != nil || saved.Stamping == nil {
		return nil
	}
	saved.Stamping.Stamps.IsSealed = true
	return saved.Stamping
}

// SealEpoch gives up stamping, so that another session can continue the epoch. The later time makes Output the newest state.
func (s *Stamper) SealEpoch() {
	s.Output.Stamps.IsSealed, s.Output.Claim.Time = true, 0
	s.Output.Stamps.Time++
}

// MarkFrame returns the mark of a video frame that is about to be sent. No client shows a frame with the mark 0.
func (s *Stamper) MarkFrame(classNow, capture timeline.ClassTime) class.EventIndex {
	s.Advance(classNow)
	recent := s.Output.Stamps.Recent
	if len(recent) == 0 || s.hasEventAfterSeal() || capture.Sub(classNow) > MaxCaptureLead {
		return 0
	}
	s.nextStamp = max(s.nextStamp, capture+1)
	var mark class.EventIndex
	for _, stamps := range [...][]wire.Stamp{recent, s.earlier} {
		for _, stamp := range slices.Backward(stamps) {
			if stamp.Index < s.Output.Stamps.Epoch {
				return mark
			}
			if mark = stamp.Index; stamp.Time <= capture {
				return mark
			}
		}
	}
	return mark
}
