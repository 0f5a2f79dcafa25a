package core

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// carriesMedia reports whether the person takes media from this core.
func (p *person) carriesMedia() bool {
	return p.Feed.IsActive() && !p.Subscription.IsBackup && !p.isSilent
}

// findTeacher returns the teacher's connection if this core is the one that it takes media from.
func (h *hostedClass) findTeacher() *person {
	if index := slices.IndexFunc(h.teachers, (*person).carriesMedia); index >= 0 {
		return h.teachers[index]
	}
	return nil
}

// dismissReplacedTeachers ends each session of a teacher that has lost the epoch to another. A client does so by
// itself too, wherever it learns of that.
func (h *hostedClass) dismissReplacedTeachers(now timeline.Instant) {
	for _, p := range h.teachers {
		if p.Identity.Session == h.stamping.Head.Epoch.Teacher {
			p.hasHeldEpoch = true
		} else if p.hasHeldEpoch {
			h.core.server.Dismiss(now, p.Subscriber, wire.DismissalReplaced)
		}
	}
}

// mergeTeacherMutes takes the decisions of the log's teacher, and those that another session has made since that teacher's epoch.
func (h *hostedClass) mergeTeacherMutes() {
	epoch := &h.stamping.Head.Epoch
	for _, p := range h.teachers {
		mutes := *p.TeacherMutes
		for slot, mute := range &mutes {
			if p.Identity.Session != epoch.Teacher && mute.TeacherStamp < epoch.TeacherStamp {
				mutes[slot] = class.Mute{}
			}
		}
		h.upstream.Merger.AddMutes(&mutes)
	}
}
