package directory

import (
	"bytes"
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/tombstone"
)

func (d *testDirectory) writeCourseBan(operation Operation, course string, user class.UserID) *Result {
	return d.applyCopy(d.readFence(Command{Operation: operation, CourseBan: NewCourseBan(course, user)}))
}

func TestListCarriesEveryChangeOfTheCourseBans(t *testing.T) {
	d := newFencedDirectory(t)
	before := d.applyCopy(Command{Operation: OperationList})
	d.writeCourseBan(OperationBanFromCourse, "physics", "u1")
	banned := d.applyCopy(Command{Operation: OperationList, Digest: before.Digest})
	if bans := banned.CourseBans; !bans.HasBan("physics", "u1") || bans.HasBan("art", "u1") || bans.HasBan("physics", "u2") {
		t.Errorf("the bans are %+v, expected only that of u1 from physics", bans)
	}
	restored, err := Restore(d.lastIndex, d.EncodeSnapshot())
	if err != nil || !restored.courseBans.HasBan("physics", "u1") {
		t.Errorf("the restored snapshot lacks the ban, with error %v", err)
	}
	d.writeCourseBan(OperationUnbanFromCourse, "physics", "u1")
	if after := d.applyCopy(Command{Operation: OperationList, Digest: banned.Digest}); after.Digest != before.Digest {
		t.Errorf("after the unban the list is %+v, expected the first digest", after)
	}
	if !banned.CourseBans.HasBan("physics", "u1") {
		t.Error("the unban has modified an earlier result")
	}
}

func TestErasureRemovesTheIDFromACourseBanAndKeepsTheBan(t *testing.T) {
	const user = "unique-marker"
	// A merge after a restore brings the tombstone in the second way.
	for _, operation := range []Operation{OperationAddTombstones, OperationExchangeTombstones} {
		d := newFencedDirectory(t)
		d.writeCourseBan(OperationBanFromCourse, "physics", user)
		for index, course := range []string{"art", ""} {
			erasure := &tombstone.Tombstone{
				ID: tombstone.ID(index + 1), Kind: tombstone.KindErasure, Course: course,
				Student: tombstone.ComputeDigest(tombstone.AllClasses, user),
			}
			d.applyCopy(Command{Operation: operation, Tombstones: tombstone.Request{Added: []*tombstone.Tombstone{erasure}}})
			if hasID := bytes.Contains(d.EncodeSnapshot(), []byte(user)); hasID != (course == "art") {
				t.Errorf("operation %d: after the erasure from course %q, the snapshot has the ID: %t", operation, course, hasID)
			}
		}
		if !d.courseBans.HasBan("physics", user) || d.GetRemnantIndex() != d.lastIndex {
			t.Errorf("operation %d: expected the ban to stay, and the log to be purged", operation)
		}
	}
}

func TestCourseBansBeyondTheLimitAreRefused(t *testing.T) {
	d := newFencedDirectory(t)
	for index := range MaxCourseBanCount - 1 {
		d.courseBans = append(d.courseBans, NewCourseBan(fmt.Sprintf("art-%05d", index), "u1"))
	}
	for index := range 2 {
		result := d.writeCourseBan(OperationBanFromCourse, "physics", class.UserID(fmt.Sprint(index)))
		if result.IsConflict != (index == 1) {
			t.Fatalf("ban %d has the result %+v", index, result)
		}
	}
	if d.writeCourseBan(OperationBanFromCourse, "physics", "0").IsConflict {
		t.Error("the repetition of a stored ban is refused")
	}
}
