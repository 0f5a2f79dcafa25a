package check

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// T9 and T10 order stamps and frames by epoch first, and by class time within it. A frame counts in the epoch that
// its client had applied.

const (
	// maxReleaseDelay is how long a client that lacks a release may play its speaker.
	maxReleaseDelay = 1500 * time.Millisecond
	// A fault, a pause, or a blackout of minAbsence explains a change of epoch that the teacher applies within epochChangeDelay.
	minAbsence       = 600 * time.Millisecond
	epochChangeDelay = 10 * time.Second
)

// position is a time in an epoch.
type position struct {
	Epoch class.EventIndex
	Time  timeline.ClassTime
}

func (p position) precedes(other position) bool {
	return p.Epoch < other.Epoch || p.Epoch == other.Epoch && p.Time < other.Time
}

// releasedGrant is the last grant of a slot whose release a client has applied, with the stamp that it saw.
type releasedGrant struct {
	grant class.EventIndex
	stamp timeline.ClassTime
}

// enterEpoch follows the report of what the client displayed in the epoch before.
func (e *eventState) enterEpoch(epoch class.Epoch) {
	if epoch.Index != e.epoch.Index {
		e.epoch, e.displayed = epoch, 0
	}
}

// observeEpochAndRelease precedes the change that event makes to the stage.
func (r *Recorder) observeEpochAndRelease(now timeline.Instant, event *class.Event) {
	e, epoch := &r.events, r.events.epoch
	if event.Kind == class.EventEpoch {
		r.evaluateEpochChange(now, event)
		epoch.Apply(event)
		e.enterEpoch(epoch)
	}
	for slot := range class.Slot(class.SlotCount) {
		if grant := e.stage[slot].Grant; grant != 0 &&
			(event.Kind == class.EventEnd || event.Kind == class.EventRelease && event.Slot == slot) {
			e.released[slot] = releasedGrant{grant, event.Stamp}
		}
	}
}

// observeSpeakerFrame extends played by a student's frame.
func (e *eventState) observeSpeakerFrame(played *playedRange, frame *wire.Frame) {
	slot, grant := frame.Stream.Slot, frame.Stream.Grant
	if grant <= e.index && e.stage[slot].Grant != grant {
		played.IsAfterRelease = played.IsAfterRelease || e.released[slot].grant != grant || frame.Capture >= e.released[slot].stamp
	} else if at := (position{e.epoch.Index, frame.Capture}); played.Last.precedes(at) {
		played.Last = at
	}
}

// evaluateEpochChange fails, at the teacher, a change that no join, fault or absence explains.
func (r *Recorder) evaluateEpochChange(now timeline.Instant, event *class.Event) {
	if !r.config.Teacher {
		return
	}
	recent := interval{now.Add(-epochChangeDelay), now}
	overlapsRecent := func(i interval) bool { return i.start <= recent.end && i.end >= recent.start }
	hasFault := slices.ContainsFunc(r.windows[1:], func(w window) bool { return !w.hasTarget(surgeTarget) && overlapsRecent(w.interval) })
	isExplained := event.User != "" && event.Holder != r.events.epoch.Holder || recent.containsTime(r.config.Start) ||
		slices.ContainsFunc(r.pauses, overlapsRecent) || hasFault
	if !isExplained && r.config.DescribePath != nil {
		state := r.config.DescribePath(recent.start, now)
		isExplained = state.HasFault || !state.IsAlive
	}
	for sent := recent.start; !isExplained && sent < now; sent = sent.Add(slotDuration) {
		isExplained = r.config.Link.isRequestExcused(sent, minAbsence)
	}
	r.addVerdict(metricNeedlessEpochs, now, failIf(!isExplained))
}

// findStampEpoch returns the epoch of the final stamp of the event index. isInherited is set if that epoch follows the event.
// Its holder had then not stamped the event, or floor control had not accepted the stamp.
func (d *classData) findStampEpoch(index class.EventIndex) (epoch class.EventIndex, isInherited bool) {
	next, _ := slices.BinarySearch(d.EpochEvents, index+1)
	if next < len(d.EpochEvents) && d.Events[d.EpochEvents[next]].Event.FinalIndex < index {
		return d.EpochEvents[next], true
	}
	if next > 0 {
		epoch = d.EpochEvents[next-1]
	}
	return epoch, false
}

// getEarliestStamp returns a time at or before every stamp with which a client can have applied the event index.
func (d *classData) getEarliestStamp(index class.EventIndex) timeline.ClassTime {
	if epoch, isInherited := d.findStampEpoch(index); isInherited {
		index = d.Events[epoch].Event.FinalIndex
	}
	return d.Events[index].getStamp()
}

// findSpeakerStart returns the time before which no frame of grant may play. The slot's last speaker has stopped by then
// at every client, so that no time has more speakers than slots.
func (d *classData) findSpeakerStart(grant class.EventIndex) timeline.ClassTime {
	start := d.getEarliestStamp(grant)
	var release class.EventIndex
	count, _ := slices.BinarySearch(d.StageEvents, grant)
	for _, index := range slices.Backward(d.StageEvents[:count]) {
		switch event := d.Events[index].Event; {
		case event.Slot != d.Events[grant].Event.Slot:
		case event.Kind == class.EventRelease:
			release = index
		case event.Kind == class.EventGrant && release != 0:
			return max(start, d.getEarliestStamp(release).Add(maxReleaseDelay))
		}
	}
	return start
}

// auditSpeaker reports whether played stays within p's grant.
func (a *audit) auditSpeaker(p *publication, played playedRange) bool {
	_, release, found := a.findRelease(p.User, p.Grant)
	if !found || played.AsTeacher || played.IsAfterRelease || played.First < a.findSpeakerStart(p.Grant) {
		return false
	}
	if release == nil {
		return true
	}
	epoch, _ := a.findStampEpoch(release.Event.Index)
	sample := Sample{User: p.User, Event: p.Grant, Duration: played.Last.Time.Sub(release.getStamp())}
	a.measures[metricUninformedStreams].addVerdict(failIf(played.Last.Time >= release.getStamp()), sample)
	return played.Last.precedes(position{epoch, release.getStamp().Add(maxReleaseDelay)})
}
