package floor

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
)

// This file erases a student from a class that has not started. A roster removes no member, so the class is rebuilt without that one.

// UserDigest identifies a student in one class, without the ID.
type UserDigest [sha256.Size]byte

// ComputeUserDigest returns the digest of user in the class id.
func ComputeUserDigest(id class.ID, user class.UserID) UserDigest {
	return sha256.Sum256(fmt.Append(nil, id, "/", user))
}

// eraseMember reports whether the class has no member with digest afterward. It refuses a student who has the class open, because the
// end of that visit would name the student in the log again.
func (c *classState) eraseMember(digest UserDigest, actor Actor) (isErased bool) {
	if c.head.Ended || c.head.Lifecycle.HasStarted {
		return false
	}
	for member := range roster.Index(c.members.GetCount()) {
		if user := c.members.GetPerson(member).User; ComputeUserDigest(c.id, user) == digest {
			if c.register.HasOpenVisit(member) || c.mayHaveEventOf(user) || c.rebuildWithout(member) != nil {
				return false
			}
			c.changeFiles(FileChange{IsErasure: true})
			c.recordAudit(AuditErase, &Command{Actor: actor})
			break
		}
	}
	return true
}

// mayHaveEventOf disregards exclusions, which outlast an erasure. Other nodes hold the events, so none can change.
func (c *classState) mayHaveEventOf(user class.UserID) bool {
	namesUser := func(event Event) bool { return !event.Kind.IsExclusion() && slices.Contains(event.ListUsers(), user) }
	return len(c.recent) < int(c.final.Index) || slices.ContainsFunc(c.recent, namesUser) ||
		slices.ContainsFunc(c.unstamped, func(unstamped unstampedEvent) bool { return namesUser(unstamped.Event) })
}

// rebuildWithout changes nothing if it fails.
func (c *classState) rebuildWithout(erased roster.Index) error {
	snapshot, view := c.takeSnapshot(), c.freezeMembers()
	erasedRecord := view.getRecord(erased)
	snapshot.Snapshot, snapshot.HandCount = c.questions.TakeSnapshotWithout(erasedRecord.User), 0
	for member := range roster.Index(c.members.GetCount()) {
		if member == erased {
			continue
		}
		record := view.getRecord(member)
		if erasedRecord.Row != 0 && record.Row > erasedRecord.Row {
			record.Row--
		}
		if record.HandNumber != 0 {
			snapshot.HandCount++
		}
		snapshot.Members = append(snapshot.Members, record)
	}
	// The number 0 wraps around, so the raised hands come first.
	slices.SortStableFunc(snapshot.Members, func(a, b memberRecord) int { return cmp.Compare(a.HandNumber-1, b.HandNumber-1) })
	rebuilt := c.shard.newClassFromSnapshot(&snapshot)
	*rebuilt.state = *c.state
	rebuilt.version, rebuilt.recent, rebuilt.unstamped, rebuilt.finalBoard = c.version, c.recent, c.unstamped, c.finalBoard
	if err := rebuilt.restoreMembers(&snapshot); err != nil {
		return err
	}
	*c = *rebuilt
	return nil
}
