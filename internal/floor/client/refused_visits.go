package client

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// maxRefusedPeriodCount bounds a RefusedVisits, because a stolen relay can seal any route into a ticket.
const maxRefusedPeriodCount = 4096

// RefusedVisits holds the periods of one node's visits whose reports floor control refuses. Floor control takes any report of a node for
// all that the node knows of the class, so each report under another route must have them as a gap. The zero value is empty.
type RefusedVisits struct {
	// Mutex must be set if several workers share the value. They must also have one clock.
	Mutex interface {
		Lock()
		Unlock()
	}
	periods []*refusedPeriod
}

// refusedPeriod outlasts its recorder. end is timeline.Never while a visit is open.
type refusedPeriod struct {
	route      link.ClassRoute
	start, end timeline.Instant
}

func (v *RefusedVisits) runExclusively(action func()) {
	if v.Mutex != nil {
		v.Mutex.Lock()
		defer v.Mutex.Unlock()
	}
	action()
}

func (v *RefusedVisits) updatePeriods(recorders []*visitRecorder) {
	for _, r := range recorders {
		v.updatePeriod(r)
	}
}

// updatePeriod lists the visits of r while its report is refused, and removes them once that is accepted.
func (v *RefusedVisits) updatePeriod(r *visitRecorder) {
	isRefused := r.isWaiting() && r.unanswered.isRefused && r.openCount+len(r.changes)+len(r.unanswered.command.Visits.Changes) > 0
	if !isRefused && r.refusedPeriod == nil {
		return
	}
	v.runExclusively(func() {
		if !isRefused {
			v.periods = slices.DeleteFunc(v.periods, func(period *refusedPeriod) bool { return period == r.refusedPeriod })
			r.refusedPeriod = nil
			return
		}
		if r.refusedPeriod == nil {
			r.refusedPeriod = &refusedPeriod{route: r.route, start: r.unreportedSince}
			v.periods = append(v.periods[max(len(v.periods)+1-maxRefusedPeriodCount, 0):], r.refusedPeriod)
		}
		r.refusedPeriod.end = r.changedAt
		if r.openCount > 0 {
			r.refusedPeriod.end = timeline.Never
		}
	})
}

// markPeriods extends the gap of r over the refused visits of its class under other routes.
func (v *RefusedVisits) markPeriods(now timeline.Instant, r *visitRecorder) {
	v.runExclusively(func() {
		for _, period := range v.periods {
			if period.route.ID == r.route.ID && !period.route.EqualsExceptCores(r.route) {
				r.extendGap(period.start, min(period.end, now))
			}
		}
	})
}
