package recorder

import (
	"errors"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// settleDelay keeps a segment open after its end, for repairs, releases and mutes. What comes later gets an object of its own.
	settleDelay = 1500 * time.Millisecond
	// MaxStoreDelay is the time from the arrival of a frame until its object is on a healthy disk.
	MaxStoreDelay = recording.SegmentDuration + settleDelay + time.Second
	// maxHeartbeatGap is the longest silence that counts as covered. Parents buffer audio for twice as long.
	maxHeartbeatGap = stream.MaxAudioAge / 2
	// endTimeout bounds the wait for the next of the last events and slides of a class that the directory no longer lists.
	endTimeout = time.Minute
)

// openSegment collects the content of one object until closeAt. Its track decides which of the slices it uses.
type openSegment struct {
	key       recording.Key
	closeAt   timeline.Instant
	frames    []wire.Frame
	entries   []recording.Entry
	intervals []recording.Interval
	// unjournaled holds those of frames that the filter has not admitted yet.
	unjournaled []wire.Frame
}

// takeAdmittedFrames returns the frames that filter admits, and keeps only the undecided ones in s.
func (s *openSegment) takeAdmittedFrames(filter *speakerFilter) []wire.Frame {
	frames := s.frames
	s.frames = nil
	return slices.DeleteFunc(frames, func(frame wire.Frame) bool {
		if filter.isUndecided(&frame) {
			s.frames = append(s.frames, frame)
		}
		return !filter.admitsFrame(&frame)
	})
}

// capture records one class in one log epoch. It implements stream.UpstreamOwner.
type capture struct {
	recorder *Recorder
	route    link.ClassRoute
	upstream *stream.Upstream
	speakers speakerFilter
	log      EventLog
	segments []*openSegment
	// heartbeatTime is that of the newest heartbeat whose path had the teacher's stream, and heartbeatAt its arrival.
	heartbeatTime timeline.ClassTime
	heartbeatAt   timeline.Instant
	// subscribedAt is the arrival of the newest heartbeat, or 0.
	subscribedAt timeline.Instant
	// connectedTime is that of the newest heartbeat whose core heard the teacher's core, or every core.
	connectedTime timeline.ClassTime
	// unlistedAt is when the directory stopped listing the class as running, or timeline.Never.
	unlistedAt timeline.Instant
	// watchedEpoch is the log epoch in which floor control is watched. See followRollback.
	watchedEpoch link.LogEpoch
	// latestEnd bounds the stamps of a class that the directory has ended, and is 0 until then.
	latestEnd timeline.ClassTime
	// isSubscribed says that upstream has a source.
	isSubscribed bool
	// finalIndex is the newest event that floor control has reported as final.
	finalIndex class.EventIndex
	// caughtUpAt is the time of the last update of floor control if the log then had every final event, and else 0.
	caughtUpAt timeline.Instant
	// missingSlides have been shown and are not loaded yet. shownSlides holds the loaded ones too.
	missingSlides []class.SlideID
	shownSlides   map[class.SlideID]bool
	hasFrames     bool
	mutes         muteLog
	// hasRefusedEntries is set while the archive has no room for entries. Further events then wait at floor control.
	hasRefusedEntries bool
	// catchUp is nil while the watch has the next event.
	catchUp        *catchUp
	isReadingSlide bool
	// slideReadAt is the time at which a slide has last left missingSlides.
	slideReadAt timeline.Instant
	// backlogs has one reader for each core. teacherFrames has the teacher's audio frames that those or the stream have delivered.
	backlogs      []*backlogReader
	teacherFrames frameSet
}

// newCapture returns a capture that has only floor control and the cores' backlogs as its sources.
func newCapture(now timeline.Instant, r *Recorder, route link.ClassRoute) *capture {
	c := &capture{
		recorder: r, route: route, unlistedAt: timeline.Never, shownSlides: map[class.SlideID]bool{}, mutes: newMuteLog(),
		teacherFrames: frameSet{}, watchedEpoch: route.LogEpoch,
	}
	c.upstream = stream.NewUpstream(r.host, route, c)
	c.watchEvents(now)
	return c
}

func (c *capture) subscribeToStream() {
	c.isSubscribed = true
	source := c.upstream.AddSource(link.Address{Node: c.recorder.config.Self, Port: RelayPort}, stream.Policy{IsProvisioned: true})
	source.SetDemand(stream.Demand{Active: true, Delay: stream.MaxAudioAge, Video: wire.GetSlotVideo(class.TeacherSlot)})
}

func (c *capture) handleTick(now timeline.Instant) {
	c.followRollback(now)
	if c.catchUp != nil {
		c.readEventFile(now)
	} else if c.finalIndex > c.log.state.Index && !c.hasRefusedEntries {
		// A watch delivers each event once, mostly before its stamp is final. A new one repeats it with the stamp.
		c.watchEvents(now)
		c.finalIndex = 0
	}
	c.readMissingSlide(now)
	if c.isSubscribed && c.hasReadEvents(now) && now.Sub(c.unlistedAt) > minBacklogTimeout {
		c.unsubscribeFromStream()
	}
	c.requestBacklogs(now)
	c.flushSegments(now)
}

// readMissingSlide moves a slide whose read fails to the end of c.missingSlides, so that it blocks no other.
func (c *capture) readMissingSlide(now timeline.Instant) {
	if len(c.missingSlides) == 0 || c.isReadingSlide {
		return
	}
	c.isReadingSlide = true
	id := c.missingSlides[0]
	c.recorder.directory.ReadFile(now, c.route, floor.FileID(id), func(image []byte, err error) {
		c.isReadingSlide, c.missingSlides = false, c.missingSlides[1:]
		if !errors.Is(err, floorclient.ErrNoFile) && (err != nil || !c.storeObject(c.getKey(recording.TrackSlides, uint32(id)), image)) {
			c.missingSlides = append(c.missingSlides, id)
		} else {
			c.slideReadAt = c.recorder.tickAt
		}
	})
}

// isComplete reports whether the archive has all that floor control has of an unlisted class. Without a core, the end gets no stamp.
func (c *capture) isComplete() bool {
	return (c.log.state.Ended || c.caughtUpAt > c.unlistedAt) && len(c.missingSlides) == 0 && !c.hasRefusedEntries
}

// hasReadEvents reports whether the class is unlisted, and the wait for its last events and slides is over.
func (c *capture) hasReadEvents(now timeline.Instant) bool {
	if c.unlistedAt == timeline.Never {
		return false
	}
	isStalled := now.Sub(max(c.unlistedAt, c.slideReadAt)) > endTimeout
	return isStalled || now.Sub(c.unlistedAt) > settleDelay && c.log.state.Ended && len(c.missingSlides) == 0
}

func (c *capture) isFinished(now timeline.Instant) bool {
	return c.hasReadEvents(now) && c.hasReadBacklogs(now)
}

// unsubscribeFromStream lets the nodes release a class whose capture only waits for a silent core.
func (c *capture) unsubscribeFromStream() {
	c.upstream.Close()
	c.upstream, c.isSubscribed = stream.NewUpstream(c.recorder.host, c.route, c), false
}

func (c *capture) getKey(track recording.Track, number uint32) recording.Key {
	return recording.Key{Class: c.route.ID, LogEpoch: c.route.LogEpoch, Track: track, Number: number}
}

// getSegment returns the open segment of track that contains classTime. Its deadline is local, so a step of the class clock delays none.
func (c *capture) getSegment(now timeline.Instant, track recording.Track, classTime timeline.ClassTime) *openSegment {
	key := c.getKey(track, recording.GetSegmentNumber(classTime))
	closeAt := now.Add(recording.GetSegmentStart(key.Number+1).Sub(classTime) + settleDelay)
	for _, segment := range slices.Backward(c.segments) {
		if segment.key == key {
			return segment
		}
		// The tracks of one number close together, so that a replay of the running class gets all or none.
		if segment.key.Number == key.Number {
			closeAt = segment.closeAt
		}
	}
	segment := &openSegment{key: key, closeAt: closeAt}
	c.segments = append(c.segments, segment)
	return segment
}

// flushSegments passes the segments that are due at now to the archive. Coverage comes last, so that it never claims a refused object.
func (c *capture) flushSegments(now timeline.Instant) {
	c.hasRefusedEntries = false
	for _, isCoverage := range []bool{false, true} {
		c.segments = slices.DeleteFunc(c.segments, func(segment *openSegment) bool {
			return now >= segment.closeAt && (segment.key.Track == recording.TrackCoverage) == isCoverage && c.flushSegment(segment)
		})
	}
}

// flushSegment returns false if segment stays open for its undecided frames, or for entries that the archive has refused.
func (c *capture) flushSegment(segment *openSegment) (isClosed bool) {
	frames := segment.takeAdmittedFrames(&c.speakers)
	switch {
	case len(frames) > 0:
		if !c.storeObject(segment.key, recording.EncodeFrames(recording.SortDistinctFrames(frames))) {
			c.discardCoverage()
		}
		c.recorder.config.Archive.ReleaseFragments(segment.key)
	case len(segment.entries) > 0:
		c.hasRefusedEntries = c.hasRefusedEntries || !c.storeObject(segment.key, recording.EncodeEntries(segment.entries))
		return !c.hasRefusedEntries
	case len(segment.intervals) > 0 && (c.hasFrames || c.log.state.Lifecycle.HasStarted):
		// A class can wait days for its start, and stores no coverage meanwhile.
		c.storeObject(segment.key, recording.EncodeIntervals(segment.intervals))
	case segment.key.Track.HasFrames():
		c.recorder.config.Archive.ReleaseFragments(segment.key)
	}
	segment.unjournaled = slices.Clone(segment.frames)
	return len(segment.frames) == 0
}

// discardCoverage marks the open segments as a gap.
func (c *capture) discardCoverage() {
	for _, segment := range c.segments {
		segment.intervals = nil
	}
}

func (c *capture) storeObject(key recording.Key, data []byte) (isAccepted bool) {
	return c.recorder.config.Archive.AddObject(key.Class, recording.NewObject(key, data))
}

// storeMutes does not wait for a segment's end, so that an unmute is stored before the speech that it admits.
func (c *capture) storeMutes(mutes *class.Mutes) {
	for _, mute := range c.mutes.takeUnstored(mutes) {
		key, data := c.getKey(recording.TrackMutes, recording.GetSegmentNumber(mute.Decision.Version)), recording.EncodeMute(mute)
		c.recorder.config.Archive.AddFragment(key, data)
		// The next heartbeat repeats a refused one.
		c.mutes.isStored[mute] = c.storeObject(key, data)
		c.recorder.config.Archive.ReleaseFragments(key)
	}
}

// journalFrames passes the frames of segment to the archive as soon as the filter admits them.
func (c *capture) journalFrames(segment *openSegment) {
	segment.unjournaled = slices.DeleteFunc(segment.unjournaled, func(frame wire.Frame) bool {
		if c.speakers.admitsFrame(&frame) {
			c.recorder.config.Archive.AddFragment(segment.key, recording.EncodeFrames([]wire.Frame{frame}))
			return true
		}
		return false
	})
}

// HandleFrame implements stream.Sink.
func (c *capture) HandleFrame(now timeline.Instant, frame *wire.Frame) {
	isTeacher := frame.Stream.Slot == class.TeacherSlot
	if !frame.IsAudio() && !isTeacher || frame.IsAudio() && isTeacher && !c.teacherFrames.addFrame(frame) {
		return
	}
	segment, copied := c.getSegment(now, recording.GetTrack(frame.Stream), frame.Capture), frame.GetFullLayer()
	copied.Payload = slices.Clone(copied.Payload)
	segment.frames, c.hasFrames = append(segment.frames, copied), true
	segment.unjournaled = append(segment.unjournaled, copied)
	c.journalFrames(segment)
}

// HandleHeartbeat implements stream.UpstreamOwner.
func (c *capture) HandleHeartbeat(now timeline.Instant, _ *stream.Source, heartbeat *wire.Heartbeat) {
	c.subscribedAt = now
	c.speakers.addWatermark(&heartbeat.Watermark)
	mutes, _ := c.upstream.Merger.GetMutes()
	c.speakers.addMutes(mutes)
	c.storeMutes(mutes)
	for _, segment := range c.segments {
		c.journalFrames(segment)
	}
	// TeacherAge does not suffice: any frame of the teacher resets it, although a missing core may get the others.
	if heartbeat.TeacherCore != 0 || !heartbeat.MissesCore {
		c.connectedTime = heartbeat.Time
	}
	if max(heartbeat.TeacherAge, heartbeat.Time.Sub(c.connectedTime)) <= maxHeartbeatGap {
		c.extendCoverage(now, heartbeat.Time)
	}
}

// extendCoverage notes that the stream has arrived through the class time end.
func (c *capture) extendCoverage(now timeline.Instant, end timeline.ClassTime) {
	for start := c.heartbeatTime; start < end && end.Sub(start) <= maxHeartbeatGap; {
		segment := c.getSegment(now, recording.TrackCoverage, start)
		if count := len(segment.intervals); count == 0 || segment.intervals[count-1].End != start {
			segment.intervals = append(segment.intervals, recording.Interval{Start: start})
		}
		start = min(end, recording.GetSegmentStart(segment.key.Number+1))
		segment.intervals[len(segment.intervals)-1].End = start
	}
	c.heartbeatTime, c.heartbeatAt = max(c.heartbeatTime, end), now
}

// HandleEvent implements stream.Sink. The stream's events decide on speakers as they do for viewers, also without floor control.
func (c *capture) HandleEvent(now timeline.Instant, event *class.Event) {
	c.speakers.applyEvent(event)
	c.mutes.addGrants(&c.speakers.stage)
	if event.Kind == class.EventEnd {
		c.extendCoverage(now, event.Stamp)
	}
}

// HandleSnapshot implements stream.Sink.
func (c *capture) HandleSnapshot(_ timeline.Instant, header *class.State, _ []byte) {
	c.speakers.setStage(&header.Stage)
	c.mutes.addGrants(&header.Stage)
}

// HandlePage implements stream.Sink. The board comes from floor control instead.
func (c *capture) HandlePage(timeline.Instant, *class.PageImage) {}

// HandleAnswer implements stream.UpstreamOwner. A recorder makes no request.
func (c *capture) HandleAnswer(timeline.Instant, *class.Answer) {}

// GetOldestNeeded implements stream.UpstreamOwner.
func (c *capture) GetOldestNeeded(now timeline.Instant) timeline.ClassTime {
	return c.upstream.GetOldestPlayable(now)
}

// addEntry stores an entry of c.log, and requests the slide that students then see.
func (c *capture) addEntry(now timeline.Instant, entry recording.Entry) {
	if c.isAfterRollback(entry.Stamp) {
		return
	}
	segment := c.getSegment(now, recording.TrackEvents, entry.Stamp)
	segment.entries = append(segment.entries, entry)
	c.mutes.addGrants(&c.log.state.Stage)
	c.storeMutes(&c.log.state.Mutes)
	if id := c.log.getShownSlide(); id != 0 && !c.shownSlides[id] {
		c.shownSlides[id], c.missingSlides = true, append(c.missingSlides, id)
	}
}
