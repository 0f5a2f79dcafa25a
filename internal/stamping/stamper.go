package stamping

import (
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// MaxCaptureLead is how far a capture time may be ahead of the class clock. It allows for the error of a publisher's.
	MaxCaptureLead    = 100 * time.Millisecond
	watermarkInterval = 100 * time.Millisecond
	// The holder repeats a stamp until it is final, and longer within these limits. A core that misses it asks floor control.
	stampRetention   = 500 * time.Millisecond
	maxRetainedCount = 8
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

// Stamper is a teacher's session or a core's process, which stamps while it holds the epoch.
type Stamper struct {
	id    uint64
	store Store
	// head is the newest that any core has sent, valid if hasHead is set.
	head    wire.Head
	hasHead bool
	// wasTeacher is set once this session has had an epoch.
	wasTeacher bool
	// JoinedAt is the class time at which a teacher's session started. Set it before Advance.
	JoinedAt timeline.ClassTime

	// Stamps is the state to send to the cores: that of the last epoch held, and the claim. Version counts its changes.
	Stamps  wire.Stamps
	Version uint32
	// nextStamp is after every frame, and not before any watermark or stamp, of that epoch.
	nextStamp timeline.ClassTime
	renewedAt timeline.ClassTime
}

// NewStamper returns the stamper that class.Epoch.Holder names as id. store may be nil.
func NewStamper(id uint64, store Store) *Stamper { return &Stamper{id: id, store: store} }

// HandleHead records head if it is the newest.
func (s *Stamper) HandleHead(head *wire.Head) {
	if head.Index >= s.head.Index {
		s.head, s.hasHead, s.wasTeacher = *head, true, s.wasTeacher || head.Epoch.Teacher == s.id
	}
}

// IsReplaced reports whether another session of a teacher has taken over from this one. The log decides that. Only
// against an epoch that opened while this session waited for its first does the higher number win.
func (s *Stamper) IsReplaced() bool {
	epoch := &s.head.Epoch
	return epoch.Teacher != s.id && (s.wasTeacher || epoch.IsHeldByTeacher() && epoch.Teacher > s.id && epoch.Stamp > s.JoinedAt)
}

// IsHolder reports whether the epoch is this stamper's. It is not after a step back of the class clock, which
// would put its stamps in the future.
func (s *Stamper) IsHolder(classNow timeline.ClassTime) bool {
	return s.Stamps.Epoch != 0 && s.Stamps.Epoch == s.head.Epoch.Index && s.Stamps.Watermark.Time.Sub(classNow) < timeline.StepThreshold
}

// Advance stamps the new events, and renews the watermark or the claim when that is due.
func (s *Stamper) Advance(classNow timeline.ClassTime) {
	if !s.hasHead {
		return
	}
	epoch, index, isDue := &s.head.Epoch, s.Stamps.GetIndex(), classNow.Sub(s.renewedAt).Abs() >= watermarkInterval
	if epoch.Holder == s.id && epoch.Index > s.Stamps.Epoch {
		s.Stamps, s.nextStamp = getFirstStamps(epoch), epoch.Stamp
		s.Stamps.Watermark.Time = min(epoch.Stamp, classNow)
	} else if s.Stamps.Epoch == 0 && isDue && s.store != nil {
		s.resumeEpoch(classNow)
	}
	isHolder := s.IsHolder(classNow)
	isClaiming := (!isHolder || epoch.Holder != s.id) && !s.IsReplaced()
	hasNews := isHolder && s.head.Index > index || isClaiming && (!s.Stamps.IsClaiming || s.Stamps.PreviousEpoch != epoch.Index)
	if !hasNews && !isDue {
		return
	}
	s.Stamps.IsClaiming, s.Stamps.PreviousEpoch, s.renewedAt = isClaiming, epoch.Index, classNow
	s.Version++
	if isHolder {
		s.stampHead(classNow)
	}
}

// getFirstStamps returns what floor control has stamped and promised with epoch.
func getFirstStamps(epoch *class.Epoch) wire.Stamps {
	return wire.Stamps{
		Epoch: epoch.Index, Watermark: wire.Watermark{Time: epoch.Stamp, Mark: epoch.Index},
		FinalIndex: epoch.FinalIndex, Recent: []wire.Stamp{{Index: epoch.Index, Time: epoch.Stamp}},
	}
}

func (s *Stamper) stampHead(classNow timeline.ClassTime) {
	stamps := &s.Stamps
	stamps.Watermark = wire.Watermark{Time: max(stamps.Watermark.Time, classNow), Mark: max(stamps.Watermark.Mark, s.head.LastRelease)}
	s.nextStamp = max(s.nextStamp, stamps.Watermark.Time)
	if s.head.Index > stamps.GetIndex() {
		stamps.Recent = append(stamps.Recent, wire.Stamp{Index: s.head.Index, Time: s.nextStamp})
	}
	for len(stamps.Recent) > 1 {
		oldest := stamps.Recent[0].Index
		isRetained := len(stamps.Recent) <= maxRetainedCount && classNow.Sub(stamps.Recent[1].Time) < stampRetention
		if isRetained || oldest > s.head.FinalIndex && len(stamps.Recent) <= wire.MaxStampCount {
			break
		}
		// Beyond the limit, the next stamp stands in for one that is not final.
		stamps.FinalIndex, stamps.Recent = max(stamps.FinalIndex, min(oldest, s.head.FinalIndex)), slices.Delete(stamps.Recent, 0, 1)
	}
	if s.store != nil {
		s.store.Save(wire.AppendStamps(codec.AppendUint(nil, s.head.Epoch.Holder), stamps))
	}
}

// resumeEpoch continues the current epoch if the session before this one has saved it.
func (s *Stamper) resumeEpoch(classNow timeline.ClassTime) {
	var saved wire.Chunk
	reader := codec.NewReader(s.store.Load())
	holder := reader.ReadUint(math.MaxUint64)
	wire.ReadChunk(&reader, &saved)
	savedAt := saved.Stamps.Watermark.Time
	isCurrent := reader.Err() == nil && holder == s.head.Epoch.Holder && saved.Stamps.Epoch == s.head.Epoch.Index
	if isCurrent && classNow.Sub(savedAt) < maxResumeAge {
		// MarkFrame keeps every frame, and so every stamp, within this time of the saved watermark.
		s.Stamps, s.nextStamp = saved.Stamps, max(savedAt.Add(watermarkInterval+MaxCaptureLead)+1, s.head.Epoch.Stamp)
	}
}

// MarkFrame returns the mark of a video frame that is about to be sent. No client shows a frame with the mark 0.
func (s *Stamper) MarkFrame(classNow, capture timeline.ClassTime) class.EventIndex {
	s.Advance(classNow)
	recent := s.Stamps.Recent
	if len(recent) == 0 || capture.Sub(classNow) > MaxCaptureLead {
		return 0
	}
	s.nextStamp = max(s.nextStamp, capture+1)
	for len(recent) > 1 && recent[len(recent)-1].Time > capture {
		recent = recent[:len(recent)-1]
	}
	return recent[len(recent)-1].Index
}
