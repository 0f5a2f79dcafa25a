package floor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// This file holds floor control's side of rules 1 and 4 of package stamping.

const (
	// MaxUnstampedCount is the number of events without a final stamp at which ordered requests wait.
	MaxUnstampedCount = 4096
	// maxRecentCount is the number of finally stamped events that a watcher can read without a snapshot.
	maxRecentCount = 1024
)

// EpochClaim opens an epoch for Holder at the class time Time, if Previous is still the current one. A repeated or
// late claim thus has no effect. User and Name are those of a teacher.
type EpochClaim struct {
	Class    class.ID           `cbor:"1,keyasint"`
	Previous class.EventIndex   `cbor:"2,keyasint,omitempty"`
	Holder   uint64             `cbor:"3,keyasint"`
	Time     timeline.ClassTime `cbor:"4,keyasint"`
	User     class.UserID       `cbor:"5,keyasint,omitempty"`
	Name     string             `cbor:"6,keyasint,omitempty"`
	// Wait is how long the teacher has been claiming an epoch. Students have had the teacher's audio meanwhile.
	Wait time.Duration `cbor:"80,keyasint,omitempty"`
	// IsScheduled stands for the class.RequestSchedule that an interrupted creation has not sent.
	IsScheduled bool `cbor:"110,keyasint,omitempty"`
	// QuizID and QuizClosesAt are set only in entries before disk format 10, for package legacy.
	QuizID       class.EventIndex   `cbor:"120,keyasint,omitempty"`
	QuizClosesAt timeline.ClassTime `cbor:"121,keyasint,omitempty"`
	// NextIndex is the first event whose commit the core did not know at Time. It is 0 in an entry before format 9.
	NextIndex class.EventIndex `cbor:"700,keyasint,omitempty"`
	// SealedIndex, unless it is 0, ends an epoch whose video goes on: Holder's, if it is sealed, or else another session's. If a later
	// event exists, the claim has no effect, because Time could precede any amount of video that was shown without that event.
	SealedIndex class.EventIndex `cbor:"710,keyasint,omitempty"`
	// IsEncoder is set if Holder is a teacher's session without a board.
	IsEncoder bool `cbor:"622,keyasint,omitempty"`
}

// StampReport is the stamp that the holder of Epoch has given to the events through Index. A batch has a class's reports in
// order, from the first that may not be final, so that each event keeps the stamp with which it was forwarded.
type StampReport struct {
	Class class.ID           `cbor:"1,keyasint"`
	Index class.EventIndex   `cbor:"2,keyasint"`
	Stamp timeline.ClassTime `cbor:"3,keyasint"`
	Epoch class.EventIndex   `cbor:"6,keyasint,omitempty"`
	legacyConfirmation
}

// unstampedEvent is a committed event that has no final stamp yet.
type unstampedEvent struct {
	Event Event `cbor:"1,keyasint"`
	// Waiter is nil for an event that a node requested.
	Waiter *waiter `cbor:"4,keyasint,omitempty"`
	legacyReports
}

// waiter is the request that an event's final stamp answers.
type waiter struct {
	Key    Key          `cbor:"1,keyasint"`
	Origin link.Address `cbor:"2,keyasint"`
}

// appendEvent gives event the next index and returns that index.
func (c *classState) appendEvent(event class.Event, author *waiter, output Output) class.EventIndex {
	event.Index = c.head.Index + 1
	if event.Kind == class.EventRelease && c.head.Epoch.Index != 0 {
		c.lastReleases[event.Slot] = event.Index
	}
	tracksShownPages := c.tracksShownPages()
	c.recordDevices(&event, author)
	c.head.Apply(&event)
	if tracksShownPages {
		c.shownPages.RecordEvent(&event, c.state)
	}
	c.recordBoardSession(&event, author)
	if event.Kind == class.EventEpoch && event.User != "" {
		c.teacher = event.User
		if c.state.HasRules(replicated.RulesOfFormat9) {
			event.User = class.RedactedTeacher
		}
	}
	c.unstamped = append(c.unstamped, unstampedEvent{Event: Event{event}, Waiter: author})
	output.NotifyEvent(c.id)
	return event.Index
}

// applyStamping applies the claims and the stamps of the entry at index.
func (s *Shard) applyStamping(index uint64, origin link.Address, batch *Batch, output Output) {
	s.applyLegacyStamping(index, origin, batch, output)
	for _, report := range batch.Stamps {
		state := s.classes[report.Class]
		if state != nil && report.Epoch != 0 && report.Epoch == state.head.Epoch.Index && state.version.AdmitEntry(index) {
			state.finalizeEvents(report.Index, report.Stamp, output)
		}
	}
	for _, claim := range batch.Claims {
		if claim.Class == 0 || claim.Time > class.MaxStamp || len(claim.User) > class.MaxUserIDSize || len(claim.Name) > class.MaxNameSize {
			continue
		}
		state := s.getOrCreateClass(claim.Class, link.Cores{})
		if state.isClaimCurrent(&claim) && state.version.AdmitEntry(index) {
			state.openEpoch(&claim, output)
		}
	}
}

func (c *classState) isClaimCurrent(claim *EpochClaim) bool {
	return claim.Previous == c.head.Epoch.Index && !c.hasUnknownRelease(claim) &&
		(claim.SealedIndex == 0 || claim.SealedIndex >= c.head.Index)
}

// hasUnknownRelease reports whether claim would stamp a release, or the class's end, of which its core did not know. A core forwards
// a speaker until it knows the release, so claim.Time can precede any amount of played speech. The core then claims again.
func (c *classState) hasUnknownRelease(claim *EpochClaim) bool {
	return claim.NextIndex != 0 && slices.ContainsFunc(c.unstamped, func(waiting unstampedEvent) bool {
		event := &waiting.Event
		return event.Index >= claim.NextIndex && (event.Kind == class.EventRelease || event.Kind == class.EventEnd)
	})
}

// openEpoch stamps every waiting event. After the class's end it only stamps.
func (c *classState) openEpoch(claim *EpochClaim, output Output) {
	c.recordAvailability()
	c.register.EstimateEnd(claim.Time)
	wasScheduled, previousTeacher, last := c.final.Lifecycle.NeedsStart, c.final.Epoch.Teacher, c.head.Index
	if !c.head.Ended {
		if claim.User != "" && c.state.HasRules(replicated.RulesOfFormat4) {
			c.teacherSession = claim.Holder
		}
		if claim.IsScheduled {
			c.scheduleStart(output)
		}
		restarts := c.prepareLegacyEpoch(claim, output)
		event := class.Event{Kind: class.EventEpoch, Holder: claim.Holder, FinalIndex: c.final.Index, User: claim.User, Name: claim.Name}
		c.recordEpochClaim(claim)
		last = c.appendEvent(event, nil, output)
		for _, restart := range restarts {
			c.legacyQuizzes.RecordRestart(restart.Kind, c.appendEvent(restart, nil, output))
		}
	}
	c.finalizeEvents(last, claim.Time, output)
	c.recordTakeover(previousTeacher)
	if claim.Wait > 0 && c.final.IsLive() && !wasScheduled {
		c.register.BackdateLiveness(claim.Time.Add(-claim.Wait))
	}
}

// finalizeEvents gives stamp to the waiting events through the index last, and answers their authors.
func (c *classState) finalizeEvents(last class.EventIndex, stamp timeline.ClassTime, output Output) {
	for c.final.Index < last && last <= c.head.Index && stamp <= class.MaxStamp {
		oldest := c.unstamped[0]
		c.unstamped = c.unstamped[1:]
		event := oldest.Event
		// A stamp of 0 means "none".
		event.Stamp = max(stamp, c.final.Stamp, 1)
		c.applyFinalEvent(&event.Event)
		c.recent = append(c.recent, event)
		c.recent = c.recent[max(0, len(c.recent)-maxRecentCount):]
		c.storeEventFile()
		if oldest.Waiter != nil {
			c.answerWaiter(oldest.Waiter, &event.Event, output)
		}
	}
}

func (c *classState) answerWaiter(author *waiter, event *class.Event, output Output) {
	key := author.Key
	answer := Answer{class.Answer{Sequence: key.Sequence, Outcome: class.OutcomeAccepted, Index: event.Index, Stamp: event.Stamp}}
	sessions := c.modifySessions(key.User)
	if sessionIndex, isRetained := sessions.findSession(key.Session); isRetained {
		current := (*sessions)[sessionIndex]
		if index, isFound := current.findAnswer(key.Sequence); isFound {
			current.Answers[index] = answer
		}
	}
	answer.HandCount = c.hands.GetCount()
	output.SendResult(author.Origin, Result{Key: key, Answer: &answer})
}
