package floor

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/timeline"
)

// This file erases a student from a class that has not started, or that a restore has returned to memory. The student can join it
// again, so the erasure has an ErasureCutoff, and spares all later data. A roster removes no member, so the class is rebuilt.

// UserDigest identifies a student in one class, without the ID.
type UserDigest [sha256.Size]byte

// ComputeUserDigest returns the digest of user in the class id.
func ComputeUserDigest(id class.ID, user class.UserID) UserDigest {
	return tombstone.ComputeDigest(id, user)
}

// ErasureCutoff selects the data that a class had when an erasure was prepared.
type ErasureCutoff struct {
	// Generation is the last whose members and questions are selected.
	Generation replicated.Generation `cbor:"1,keyasint,omitempty"`
	// VisitsThrough is the time up to which visits had been reported.
	VisitsThrough timeline.ClassTime `cbor:"2,keyasint,omitempty"`
}

// memberGenerations holds the generations of a member's oldest and newest request or visit.
type memberGenerations struct{ first, last replicated.Generation }

// IncludesQuestion reports whether question was asked before the cutoff.
func (c ErasureCutoff) IncludesQuestion(question questions.Question) bool {
	return question.Generation <= c.Generation
}

func (c *classState) isBeforeStart() bool { return !c.head.Ended && !c.head.Lifecycle.HasStarted }

func (c *classState) findMemberByDigest(digest UserDigest) (member roster.Index, isFound bool) {
	for member := range roster.Index(c.members.GetCount()) {
		if ComputeUserDigest(c.id, c.members.GetPerson(member).User) == digest {
			return member, true
		}
	}
	return 0, false
}

// prepareErasure gives all later data a generation above the cutoff of erasure. It refuses a student who has the class open, because
// the end of that visit would name the student in the log again.
func (c *classState) prepareErasure(erasure *Erasure) (isAccepted bool) {
	member, isFound := c.findMemberByDigest(erasure.Member)
	if !c.isBeforeStart() || isFound && c.register.HasOpenVisit(member) || c.mayHaveEventOf(erasure.Member) {
		return false
	}
	c.state.MinGeneration = max(c.state.GetGeneration(), erasure.Cutoff.Generation+1)
	return true
}

// eraseMember reports whether the class has none of the data that erasure selects afterward. A visit from before the cutoff can be open
// only if a restore has dropped its end.
func (c *classState) eraseMember(erasure *Erasure) (isErased bool) {
	member, isFound := c.findMemberByDigest(erasure.Member)
	// A restore can give the class another origin of its times, so only the generation shows that a member's visits are all later.
	if !isFound || c.generations.Get(member).first > erasure.Cutoff.Generation {
		return !c.isArchived
	}
	cutoff, view := erasure.Cutoff, c.freezeMembers()
	record := view.getRecord(member)
	snapshot, kept := c.takeSnapshot(), record
	isErasedQuestion := func(question questions.Question) bool {
		return question.User == record.User && cutoff.IncludesQuestion(question)
	}
	waitingCount := len(snapshot.Questions)
	snapshot.Snapshot = c.questions.TakeSnapshotWithout(isErasedQuestion)
	kept.WaitingQuestionCount -= uint32(waitingCount - len(snapshot.Questions))
	kept.ClosedQuestions = slices.DeleteFunc(slices.Clone(record.ClosedQuestions), cutoff.IncludesQuestion)
	kept.QuestionCount = kept.WaitingQuestionCount + uint32(len(kept.ClosedQuestions))
	var hasErasedVisits bool
	kept.Visits, hasErasedVisits = c.register.CopyVisitsAfter(member, cutoff.VisitsThrough)

	kept.GenerationSpan = record.Generation - min(record.Generation, cutoff.Generation+1)

	replacement := &kept
	isPublished := func(q questions.Question) bool {
		return cutoff.IncludesQuestion(q) && q.Status == class.QuestionPublished
	}
	switch hasLaterData := record.Generation > cutoff.Generation; {
	case slices.ContainsFunc(record.ClosedQuestions, isPublished), !hasLaterData && c.mayHaveEventOf(erasure.Member):
		return false
	case !hasLaterData:
		replacement = nil
	case kept.QuestionCount == record.QuestionCount && !hasErasedVisits:
		return true
	}
	replaceMember(&snapshot, view, member, replacement)
	if c.rebuildMembers(&snapshot) != nil {
		return false
	}
	c.changeFiles(FileChange{IsErasure: true})
	c.recordAudit(AuditErase, &Command{Actor: erasure.Actor})
	return true
}

// mayHaveEventOf disregards exclusions, which outlast an erasure. Other nodes hold the events, so none can change.
func (c *classState) mayHaveEventOf(digest UserDigest) bool {
	isErasedUser := func(user class.UserID) bool { return user != "" && ComputeUserDigest(c.id, user) == digest }
	namesUser := func(event Event) bool {
		return !event.Kind.IsExclusion() && slices.ContainsFunc(event.ListUsers(), isErasedUser)
	}
	return len(c.recent) < int(c.final.Index) || slices.ContainsFunc(c.recent, namesUser) ||
		slices.ContainsFunc(c.unstamped, func(unstamped unstampedEvent) bool { return namesUser(unstamped.Event) })
}

// replaceMember gives snapshot the members of view, with replacement instead of replaced. A nil replacement removes that member.
func replaceMember(snapshot *classSnapshot, view *memberView, replaced roster.Index, replacement *memberRecord) {
	replacedRow := view.register.GetStudent(replaced).Row
	snapshot.HandCount = 0
	for member := range roster.Index(view.members.GetCount()) {
		record := view.getRecord(member)
		switch {
		case member == replaced && replacement == nil:
			continue
		case member == replaced:
			record = *replacement
		case replacement == nil && replacedRow != 0 && record.Row > replacedRow:
			record.Row--
		}
		if record.HandNumber != 0 {
			snapshot.HandCount++
		}
		snapshot.Members = append(snapshot.Members, record)
	}
	// The number 0 wraps around, so the raised hands come first.
	slices.SortStableFunc(snapshot.Members, func(a, b memberRecord) int { return cmp.Compare(a.HandNumber-1, b.HandNumber-1) })
}

// rebuildMembers replaces everything but the events with snapshot. It changes nothing if it fails.
func (c *classState) rebuildMembers(snapshot *classSnapshot) error {
	rebuilt := c.shard.newClassFromSnapshot(snapshot)
	*rebuilt.state = *c.state
	rebuilt.version, rebuilt.recent, rebuilt.unstamped, rebuilt.finalBoard = c.version, c.recent, c.unstamped, c.finalBoard
	if err := rebuilt.restoreMembers(snapshot); err != nil {
		return err
	}
	*c = *rebuilt
	return nil
}
