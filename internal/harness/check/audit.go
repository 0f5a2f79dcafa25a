package check

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// AddAudit adds the checks that concern a class as a whole. Call it once for each class, after all of
// its recorders have left and the records of all processes have been merged.
func (s *Summary) AddAudit(record *ClassRecord) {
	record.mutex.RLock()
	defer record.mutex.RUnlock()
	a := audit{classData: &record.data, summary: s, measures: &s.getGroup(Scope{Class: record.data.Name}).Measures}
	a.auditRequests()
	a.auditStamps()
	a.auditReplay()
	a.auditSpeakers()
	a.auditHeard()
	a.auditQuizzes()
}

type audit struct {
	*classData
	summary  *Summary
	measures *[metricCount]Measure
}

func (a *audit) evaluateEvent(id metricID, index class.EventIndex, violated bool) {
	a.measures[id].addVerdict(failIf(violated), Sample{Event: index})
}

// auditRequests matches events with requests in both directions.
func (a *audit) auditRequests() {
	eventCounts := map[uint64]int{}
	for index := range class.EventIndex(len(a.Events)) {
		record := &a.Events[index]
		if record.Forked {
			a.evaluateEvent(metricEventOrder, index, true)
		}
		for _, acknowledged := range record.Acknowledgements {
			a.evaluateEvent(metricEventContent, index, index == 0 || !matchesRequest(record.Event, acknowledged.Expected))
		}
		// A slide's event comes from an upload, which no client requests.
		if record.Event != nil && isCountedKind(record.Event.Kind) && record.Event.Board.Kind != class.BoardSetSlide {
			digest := computeRequestDigest(record.Event)
			eventCounts[digest]++
			a.evaluateEvent(metricEventContent, index, eventCounts[digest] > a.RequestCounts[digest])
		}
	}
}

// matchesRequest accepts an event that no client applied, because metricLostEvents evaluates that.
func matchesRequest(event, expected *class.Event) bool {
	if event == nil || expected == nil {
		return true
	}
	return event.Kind == expected.Kind && event.User == expected.User && areOperationsEqual(&event.Board, &expected.Board)
}

func (a *audit) auditStamps() {
	var previous, displayed timeline.ClassTime
	for index := range class.EventIndex(len(a.Events)) {
		record := &a.Events[index]
		// A client that lacked an earlier event lacked this one too.
		displayed = max(displayed, record.Displayed)
		if record.Event != nil && record.Event.Kind == class.EventEpoch {
			displayed = 0
		}
		if len(record.Acknowledgements) == 0 {
			continue
		}
		final := record.getStamp()
		_, isInherited := a.findStampEpoch(index)
		a.evaluateEvent(metricStamps, index, final == 0 || final < previous ||
			record.Event != nil && record.Event.Stamp > final && !isInherited ||
			slices.ContainsFunc(record.Acknowledgements, func(other acknowledgement) bool { return other.Stamp != final }))
		a.evaluateEvent(metricLateEvents, index, displayed != 0 && displayed >= final && !isInherited)
		previous = max(previous, final)
	}
}

// findReplayEvent returns the event at index. For a stroke that clients received only within snapshots,
// the acknowledged request stands in.
func (a *audit) findReplayEvent(index class.EventIndex) *class.Event {
	if int(index) >= len(a.Events) {
		return nil
	}
	record := &a.Events[index]
	if record.Event == nil && len(record.Acknowledgements) > 0 {
		if expected := record.Acknowledgements[0].Expected; expected != nil && expected.Kind == class.EventBoard {
			return &class.Event{Index: index, Kind: class.EventBoard, Board: expected.Board}
		}
	}
	return record.Event
}

// auditReplay applies the events in order, and evaluates each stage change and snapshot on the way. Stamps
// do not decrease, so the stage at any timestamp is the result of one of these prefixes.
func (a *audit) auditReplay() {
	snapshots := slices.SortedFunc(slices.Values(a.Snapshots), func(x, y snapshotRecord) int { return cmp.Compare(x.Index, y.Index) })
	var state class.State
	for {
		for ; len(snapshots) > 0 && snapshots[0].Index == state.Index; snapshots = snapshots[1:] {
			a.evaluateEvent(metricSnapshots, state.Index, !snapshots[0].matchesState(&state))
		}
		event := a.findReplayEvent(state.Index + 1)
		if event == nil {
			break
		}
		if isStageChange(event.Kind) || state.Ended {
			a.evaluateEvent(metricStageOccupancy, event.Index, state.Ended || !isValidStageChange(&state.Stage, event))
		}
		state.Apply(event)
	}
	// What follows an event that nobody saw cannot be verified, so it fails.
	for _, snapshot := range snapshots {
		a.evaluateEvent(metricSnapshots, snapshot.Index, true)
	}
	for _, index := range a.StageEvents {
		if index > state.Index {
			a.evaluateEvent(metricStageOccupancy, index, true)
		}
	}
}

// isValidStageChange implies at most class.StudentSlotCount speakers: a student enters only a free one of
// those slots, and leaves it only by a release.
func isValidStageChange(stage *class.Stage, event *class.Event) bool {
	if event.Kind == class.EventEnd {
		return true
	}
	if event.Slot < 1 || event.Slot > class.StudentSlotCount {
		return false
	}
	slot := &stage[event.Slot]
	switch event.Kind {
	case class.EventInvite:
		_, holdsSlot := stage.FindUser(event.User)
		return slot.User == "" && event.User != "" && !holdsSlot
	case class.EventGrant:
		return slot.User != "" && slot.User == event.User && slot.Grant == 0
	case class.EventRelease, class.EventMute:
		return slot.User != "" && event.User == slot.User
	default:
		return false
	}
}

// auditSpeakers evaluates each origin of which any client put out a frame.
func (a *audit) auditSpeakers() {
	publications := map[uint64]*publication{}
	for _, p := range a.Publications {
		publications[getOriginKey(p.Origin)] = p
	}
	for key, played := range a.Played {
		p, isAllowed, sample := publications[key], false, Sample{}
		switch {
		case p == nil:
		case p.Teacher:
			isAllowed = !played.AsStudent
		default:
			sample = Sample{User: p.User, Event: p.Grant}
			isAllowed = a.auditSpeaker(p, played)
		}
		a.measures[metricNonSpeakers].addVerdict(failIf(!isAllowed), sample)
	}
}

// auditHeard measures from each grant's stamp until the teacher plays the speaker.
func (a *audit) auditHeard() {
	heardTimes := map[class.EventIndex]timeline.ClassTime{}
	for _, p := range a.Publications {
		if heard := a.Played[getOriginKey(p.Origin)].Heard; heard != 0 && (heardTimes[p.Grant] == 0 || heard < heardTimes[p.Grant]) {
			heardTimes[p.Grant] = heard
		}
	}
	for _, index := range a.StageEvents {
		record := &a.Events[index]
		start, end, isGrant := a.findGrantInterval(record.Event.User, index)
		if !isGrant {
			continue
		}
		// After the failure of a core, T15 gives the speakers heardDeadline to be heard again.
		for _, failure := range a.CoreFailures {
			if start.Sub(failure).Abs() < heardDeadline {
				start = failure.Add(heardDeadline)
			}
		}
		d, v := neverDuration, verdictPassed
		if heard, found := heardTimes[index]; found {
			d = heard.Sub(start)
		} else if min(end, a.End).Sub(start) < heardDeadline {
			continue
		}
		if d > heardDeadline {
			v = excuseIf(record.Excused)
		}
		id, link := metricHeard, a.SpeakerLinks[record.Event.User]
		if record.SpeakerKind == kindClean && getLimitIndex(link) == 0 {
			id = metricCleanHeard
		}
		sample := Sample{User: record.Event.User, Event: index, Duration: d}
		a.summary.getGroup(Scope{Class: a.Name, Link: link}).Measures[id].addDuration(v, sample)
	}
}
