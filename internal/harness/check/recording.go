package check

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// StoredObject is an object of a class's recording, and the scenario's time at which a recorder first had it.
type StoredObject struct {
	recording.Object
	StoredAt time.Duration
}

type frameID struct {
	origin  synth.Origin
	counter uint32
	track   wire.Track
}

// recordingAudit compares a recording with what the class's clients published, played and had acknowledged.
type recordingAudit struct {
	audit
	part *recording.Part
	// gaps includes the time after the last coverage, which a manifest marks because the recording lacks the end of the class.
	gaps     []recording.Gap
	isStored map[frameID]bool
	// clockOffsets holds the class time minus the true time of the last stored frame of each origin.
	clockOffsets map[synth.Origin]timeline.ClassTime
}

// AddRecordingAudit adds T26 for the class of record, whose recorders together hold objects at the end of the run. Call it as AddAudit.
func (s *Summary) AddRecordingAudit(record *ClassRecord, objects []StoredObject) {
	record.mutex.RLock()
	defer record.mutex.RUnlock()
	a := recordingAudit{
		audit:    audit{classData: &record.data, summary: s, measures: &s.getGroup(Scope{Class: record.data.Name}).Measures},
		isStored: map[frameID]bool{}, clockOffsets: map[synth.Origin]timeline.ClassTime{},
	}
	var plain []recording.Object
	for _, object := range objects {
		plain = append(plain, object.Object)
	}
	parts, err := recording.MergeObjects(plain)
	a.measures[metricRecordingContent].addVerdict(failIf(err != nil || len(parts) > 1), Sample{})
	a.part = append(parts, &recording.Part{})[0]
	summary, unfinished := a.part.BuildSummary(), recording.Interval{End: endlessClassTime}
	if summary.Start != 0 {
		unfinished.Start = summary.GetCoverageEnd()
	}
	a.gaps = append(summary.FindGaps(), recording.Gap{Track: recording.TrackCoverage, Interval: unfinished})
	a.auditStoredFrames()
	a.auditHeardFrames()
	a.auditPublishedFrames()
	a.auditEntries()
	a.auditDelays(objects)
}

// auditStoredFrames allows only intact frames of the teacher, and a speaker's audio from within the grant.
func (a *recordingAudit) auditStoredFrames() {
	for _, frames := range a.part.Frames {
		for _, frame := range frames {
			header, err := synth.VerifyPayload(frame.Payload)
			if len(frame.Payload) == 0 {
				continue
			}
			a.isStored[frameID{header.Origin, header.Counter, frame.Stream.Track}] = true
			a.clockOffsets[header.Origin] = frame.Capture - timeline.ClassTime(header.Capture)
			isAllowed := frame.Stream.Slot == class.TeacherSlot || frame.IsAudio() && a.isWithinGrant(&frame)
			a.measures[metricRecordingContent].addVerdict(failIf(err != nil || header.Video == frame.IsAudio() || !isAllowed),
				Sample{Time: header.Capture, Event: frame.Stream.Grant})
		}
	}
}

// isWithinGrant accepts a frame whose grant, or whose release's final stamp, no client has learned.
func (a *recordingAudit) isWithinGrant(frame *wire.Frame) bool {
	grant := frame.Stream.Grant
	if int(grant) >= len(a.Events) || a.Events[grant].Event == nil {
		return true
	}
	_, release, isGrant := a.findRelease(a.Events[grant].Event.User, grant)
	return isGrant && (release == nil || len(release.Acknowledgements) == 0 || frame.Capture < release.getStamp())
}

func (a *recordingAudit) auditHeardFrames() {
	for _, run := range a.HeardRuns {
		for index := range run.Count {
			id, capture := frameID{run.Origin, run.First + index, wire.TrackAudio}, run.getCapture(index)
			isMarked := a.isStored[id] || slices.ContainsFunc(a.gaps, func(gap recording.Gap) bool {
				return gap.Track != recording.TrackEvents && gap.GetFirstCapture() <= capture.Add(maxRunError) &&
					capture.Add(-maxRunError) <= gap.End
			})
			// The sample has the class time, at which to look in the recording.
			a.measures[metricRecordingAudio].addVerdict(failIf(!a.isStored[id]), Sample{Time: timeline.Instant(capture)})
			a.measures[metricRecordingGaps].addVerdict(failIf(!isMarked), Sample{Time: timeline.Instant(capture)})
		}
	}
}

// auditPublishedFrames reports the recorded shares of the teacher's lowest layer and of the speakers' speech.
func (a *recordingAudit) auditPublishedFrames() {
	for _, p := range a.Publications {
		id, track, flag := metricRecordingSpeech, wire.TrackAudio, flagSpeech
		if p.Video {
			id, track, flag = metricRecordingVideo, wire.GetVideoTrack(0), flagLayer
		}
		_, end, hasGrant := a.findGrantInterval(p.User, p.Grant)
		for index, frame := range p.Frames {
			isReleased := hasGrant && timeline.ClassTime(frame.Capture)+a.clockOffsets[p.Origin] >= end
			if p.Video == p.Teacher && frame.Flags&flag != 0 && !isReleased {
				a.measures[id].addVerdict(
					failIf(!a.isStored[frameID{p.Origin, p.FirstCounter + uint32(index), track}]),
					Sample{Time: frame.Capture},
				)
			}
		}
	}
}

func (a *recordingAudit) auditEntries() {
	entries := map[class.EventIndex]recording.Entry{}
	for _, entry := range a.part.Entries {
		if !entry.IsSnapshot {
			entries[entry.Index] = entry
		}
	}
	for index := range class.EventIndex(len(a.Events)) {
		known := &a.Events[index]
		entry, isStored := entries[index]
		if len(known.Acknowledgements) > 0 {
			a.evaluateEvent(metricRecordingEvents, index, !isStored)
		}
		if isStored && known.Event != nil {
			// An entry has no event if it changes a page that students did not see.
			isEqual := entry.Event == nil && known.Event.Kind == class.EventBoard ||
				entry.Event != nil && areEventsEqual(known.Event, entry.Event)
			a.evaluateEvent(metricRecordingContent, index, !isEqual || len(known.Acknowledgements) > 0 && entry.Stamp != known.getStamp())
		}
	}
}

// auditDelays measures the time from each audio frame's capture to the first object that has it.
func (a *recordingAudit) auditDelays(objects []StoredObject) {
	slices.SortFunc(objects, func(a, b StoredObject) int { return int(a.StoredAt - b.StoredAt) })
	isAudited := map[frameID]bool{}
	for _, object := range objects {
		// AddRecordingAudit has reported an invalid object.
		if key, _ := recording.ParsePath(object.Path); key.Track != recording.TrackAudio {
			continue
		}
		frames, _ := recording.DecodeFrames(object.Data)
		for _, frame := range frames {
			header, err := synth.VerifyPayload(frame.Payload)
			if id := (frameID{header.Origin, header.Counter, wire.TrackAudio}); err == nil && !isAudited[id] {
				isAudited[id] = true
				a.measures[metricRecordingDelay].addDuration(
					verdictPassed,
					Sample{Time: header.Capture, Duration: object.StoredAt - header.Capture.Sub(0)},
				)
			}
		}
	}
}
