package core

import (
	"slices"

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

// mergeTeacherMutes leaves out the sessions that the log has replaced with a later one. A session that is only suspended may mute.
func (h *hostedClass) mergeTeacherMutes() {
	for _, p := range h.teachers {
		if p.Identity.Session >= h.stamping.Head.Epoch.Teacher {
			h.upstream.Merger.AddMutes(p.TeacherMutes)
		}
	}
}
