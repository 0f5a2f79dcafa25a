package directory

import (
	"bytes"
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/tombstone"
)

// This file keeps the bans that cover every class of a course. Gateways get them with the list of running classes, and so enforce
// them without a quorum.

// Operations on the course bans. Both are fenced, and take Command.CourseBan.
const (
	// OperationBanFromCourse adds the ban, unless the student has one in that course. It is refused beyond MaxCourseBanCount.
	OperationBanFromCourse Operation = iota + 100
	// OperationUnbanFromCourse removes the student's ban from that course.
	OperationUnbanFromCourse
)

// MaxCourseBanCount bounds the bans of all courses together, because every changed list of classes carries them.
const MaxCourseBanCount = 4096

// CourseBan keeps one student out of one course.
type CourseBan struct {
	Course string `cbor:"1,keyasint"`
	// Student is the digest of the student's ID for tombstone.AllClasses. User is that ID until the student is erased.
	Student tombstone.Digest `cbor:"2,keyasint"`
	User    class.UserID     `cbor:"3,keyasint,omitempty"`
	// Actor has made the ban at UnixSeconds.
	Actor       replicated.Actor `cbor:"4,keyasint,omitzero"`
	UnixSeconds uint32           `cbor:"5,keyasint,omitempty"`
}

// NewCourseBan returns the ban of user from course.
func NewCourseBan(course string, user class.UserID) CourseBan {
	return CourseBan{Course: course, Student: tombstone.ComputeDigest(tombstone.AllClasses, user), User: user}
}

// CourseBans is sorted by Course and Student. It is never modified, because results and gateways share it.
type CourseBans []CourseBan

func (b CourseBans) findBan(ban CourseBan) (index int, isFound bool) {
	return slices.BinarySearchFunc(b, ban, func(listed, target CourseBan) int {
		return cmp.Or(cmp.Compare(listed.Course, target.Course), bytes.Compare(listed.Student[:], target.Student[:]))
	})
}

// HasBan reports whether user is banned from course.
func (b CourseBans) HasBan(course string, user class.UserID) bool {
	if len(b) == 0 {
		return false
	}
	_, isFound := b.findBan(NewCourseBan(course, user))
	return isFound
}

// applyCourseBanWrite sets result.IsConflict if the write is refused.
func (d *Directory) applyCourseBanWrite(entryIndex uint64, command *Command, conditions replicated.Conditions, result *Result) {
	ban := command.CourseBan
	ban.UnixSeconds = conditions.UnixSeconds
	d.decideWrite(entryIndex, command, conditions, result, fence.HashTarget("ban/"+ban.Course+"/"+string(ban.Student[:])),
		func() class.Refusal {
			switch index, isFound := d.courseBans.findBan(ban); {
			case isFound == (command.Operation == OperationBanFromCourse):
				return 0
			case isFound:
				d.courseBans = slices.Concat(d.courseBans[:index], d.courseBans[index+1:])
			case len(d.courseBans) >= MaxCourseBanCount:
				return class.RefusalLimitReached
			default:
				d.courseBans = slices.Concat(d.courseBans[:index], CourseBans{ban}, d.courseBans[index:])
			}
			d.digest = 0
			return 0
		})
}

// eraseFromCourseBans removes the IDs that the erasures among tombstones cover. The bans stay in force.
func (d *Directory) eraseFromCourseBans(entryIndex uint64, tombstones []*tombstone.Tombstone) {
	for _, t := range tombstones {
		if t == nil || t.Kind != tombstone.KindErasure {
			continue
		}
		for index, ban := range d.courseBans {
			if ban.User != "" && ban.Student == t.Student && (t.Course == "" || t.Course == ban.Course) {
				d.courseBans = slices.Clone(d.courseBans)
				d.courseBans[index].User, d.digest, d.remnantIndex = "", 0, entryIndex
			}
		}
	}
}
