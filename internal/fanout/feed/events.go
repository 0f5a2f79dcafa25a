package feed

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// snapshotLag keeps a snapshot behind every viewer's playout position.
	snapshotLag = stream.MaxAudioAge
	// maxEventCount is the number of events kept for subscribers that resume or load a snapshot slowly.
	maxEventCount = 8192
	// snapshotLifetime lets a wave of joiners share one snapshot, and so one encoding of each page.
	snapshotLifetime = 2 * time.Second
	maxJoinEventAge  = snapshotLag + snapshotLifetime
	// eventWindow bounds a subscriber's queued items from the oldest unacknowledged one on. Its repair can take seconds, so
	// small old events share an item. The window would otherwise pass fewer of them than a teacher draws.
	eventWindow                             = 256
	maxJoinedEventCount, maxJoinedEventSize = 4, 400
	// maxOvertakingCount bounds the new events that pass an unacknowledged old one. The subscriber must hold them.
	maxOvertakingCount = 2 * eventWindow
)

type loggedEvent struct {
	chunk []byte
	stamp timeline.ClassTime
	// offset is the size of all earlier chunks since the log's snapshot.
	offset int
	// changedPage is the board page whose image the event changes, noPage or everyPage.
	changedPage uint16
}

// eventLog holds a class's newest events, and its state as of snapshotLag ago.
type eventLog struct {
	// first is the index of the oldest event in events, or 0 before the first snapshot.
	first  class.EventIndex
	events ring.Queue[loggedEvent]
	// endOffset is the offset of the next event.
	endOffset int
	state     class.State
	// unapplied holds the events that follow state.
	unapplied ring.Queue[*class.Event]

	// snapshot is the chunk of the state's header before the event snapshotNext.
	snapshot     []byte
	snapshotNext class.EventIndex
	encodedAt    timeline.Instant
	pages        pageCache
}

func (l *eventLog) getEnd() class.EventIndex { return l.first + class.EventIndex(l.events.Len()) }

func (l *eventLog) getEvent(index class.EventIndex) *loggedEvent {
	return l.events.At(l.events.Start() + uint32(index-l.first))
}

// SetSnapshot replaces the events with an encoded class.State, and retains it.
func (b *Buffer) SetSnapshot(snapshot []byte) error {
	b.snapshotCount++
	state, err := b.decodeSnapshot(snapshot)
	if err == nil {
		b.events = eventLog{first: state.Index + 1, state: state, pages: pageCache{newestShown: state.Board.CurrentPage}}
		b.updateSlideWindow()
		b.version++
	}
	return err
}

// AddEvent appends the event that follows the previous event or snapshot, and retains it.
func (b *Buffer) AddEvent(now timeline.Instant, event *class.Event) {
	l := &b.events
	if l.first == 0 || event.Index != l.getEnd() {
		return
	}
	b.version++
	chunk := wire.AppendBody(nil, wire.ChunkEvent, class.AppendCompactEvent(nil, event))
	l.events.Push(loggedEvent{chunk: chunk, stamp: event.Stamp, offset: l.endOffset, changedPage: getChangedPage(event)})
	l.endOffset += len(chunk)
	l.unapplied.Push(event)
	if event.Kind == class.EventBoard && event.Board.Kind == class.BoardShowPage {
		l.pages.newestShown = event.Board.Page
	}
	b.applyOldEvents(now)
	if changesSlideWindow(event) || event.Index == b.slides.start.Index {
		b.updateSlideWindow()
	}
	if l.events.Len() > maxEventCount {
		l.events.Pop()
		l.first++
	}
}

func (b *Buffer) applyOldEvents(now timeline.Instant) {
	for l := &b.events; l.unapplied.Len() > 0; l.unapplied.Pop() {
		event := *l.unapplied.Front()
		if now.Sub(b.getLocalTime(now, event.Stamp)) < snapshotLag && l.unapplied.Len() < maxEventCount {
			return
		}
		if event.Kind == class.EventBoard && event.Board.Kind.ChangesPageImage() {
			l.addCheckpoint(now, event.Board.Page)
		}
		l.state.Apply(event)
		l.pages.recordChange(event)
	}
}

// GetNextEventIndex returns the index of the event that AddEvent accepts next, or 0 before the first snapshot.
func (b *Buffer) GetNextEventIndex() class.EventIndex { return b.events.getEnd() }

// GetState returns the class's state as of snapshotLag ago. The caller must not modify it.
func (b *Buffer) GetState(now timeline.Instant) *class.State {
	b.applyOldEvents(now)
	return &b.events.state
}

// GetEventIndexAt returns the index of the last event stamped at or before classTime.
func (b *Buffer) GetEventIndexAt(classTime timeline.ClassTime) class.EventIndex {
	l := &b.events
	end := l.getEnd()
	for end > l.first && l.getEvent(end-1).stamp > classTime {
		end--
	}
	return max(end, 1) - 1
}

// getSnapshot returns the chunk of a snapshot without pages, and the index of the event that follows it, which is after nextEvent.
func (b *Buffer) getSnapshot(now timeline.Instant, nextEvent class.EventIndex) ([]byte, class.EventIndex) {
	l := &b.events
	b.applyOldEvents(now)
	if l.snapshotNext < l.first || l.snapshotNext <= nextEvent || now.Sub(l.encodedAt) > snapshotLifetime {
		l.snapshot = wire.AppendBody(nil, wire.ChunkSnapshot, class.AppendStateHeader(nil, &l.state))
		l.snapshotNext, l.encodedAt = l.state.Index+1, now
	}
	return l.snapshot, l.snapshotNext
}

// isSnapshotShorter reports whether the subscriber can show the class sooner from a snapshot than from the events before it.
// A snapshot also makes the pages that are not shown load again, so it replaces no backlog that the path clears within snapshotLag.
func (f *Feed) isSnapshotShorter(now timeline.Instant) bool {
	l := &f.buffer.events
	if f.nextEvent < l.first {
		return true
	}
	f.buffer.applyOldEvents(now)
	if f.nextEvent >= l.state.Index {
		return false
	}
	backlogSize := l.getEvent(l.state.Index).offset - l.getEvent(f.nextEvent).offset
	if f.session.Path.GetCapacity().GetTransmissionTime(backlogSize) < snapshotLag {
		return false
	}
	page := f.getPage(now, l.state.Board.CurrentPage, l.state.Index)
	// The same strokes are slightly smaller in a page, but events show them as they arrive.
	return page != nil && page.getSize() < backlogSize*7/8
}

// QueueMutes queues the mutes if they have changed, even for an inactive subscription.
func (f *Feed) QueueMutes() {
	if f.mutesVersion != f.buffer.mutesVersion && f.session.QueueChunk(stream.MessageQueue, f.buffer.mutes, stream.OriginControl) {
		f.mutesVersion = f.buffer.mutesVersion
	}
}

// RepeatMutes makes the next QueueMutes queue the mutes, if there are any.
func (f *Feed) RepeatMutes() { f.mutesVersion = 0 }

// queueEvents queues the mutes if they have changed, and the events from the feed's position on or, if that is shorter,
// a snapshot and the events after it.
func (f *Feed) queueEvents(now timeline.Instant) {
	l := &f.buffer.events
	f.QueueMutes()
	// The teacher's audio waits for no event.
	if l.first == 0 || f.nextEvent >= l.getEnd() || f.isTeacherOnly {
		return
	}
	if f.isSnapshotShorter(now) {
		var snapshot []byte
		snapshot, f.nextEvent = f.buffer.getSnapshot(now, f.nextEvent)
		if f.Sign != nil {
			snapshot = f.signChunk(snapshot)
		}
		f.session.CancelEvents()
		f.session.QueueChunk(stream.EventQueue, snapshot, stream.OriginControl)
	}
	queuedCount := f.session.GetQueueLength(stream.EventQueue) + f.session.GetQueueLength(stream.CatchUpQueue)
	if f.session.GetQueuedCount(stream.CatchUpQueue)-f.oldEventsEnd >= uint32(f.session.GetQueueLength(stream.CatchUpQueue)) {
		f.overtakingCount = 0
	}
	for ; f.nextEvent < l.getEnd() && queuedCount < eventWindow && f.overtakingCount < maxOvertakingCount; queuedCount++ {
		first, event := f.nextEvent, l.getEvent(f.nextEvent)
		origin := f.buffer.getLocalTime(now, event.stamp)
		switch age := now.Sub(origin); {
		case age <= stream.MaxAudioAge:
			f.session.QueueChunk(stream.EventQueue, f.getEventChunk(first), origin)
			f.nextEvent++
		case age <= maxJoinEventAge && (f.IsStateOnly || f.session.GetQueueLength(stream.StageAudioQueue) > 0):
			// No speaker plays before the events that follow a joiner's snapshot. A waiting student's events age in each tick.
			f.session.QueueChunk(stream.EventQueue, f.takeOldEvents(), origin)
		default:
			f.session.QueueChunk(stream.CatchUpQueue, f.takeOldEvents(), stream.OriginBulk)
			f.oldEventsEnd = f.session.GetQueuedCount(stream.CatchUpQueue)
			continue
		}
		f.overtakingCount += f.nextEvent - first
	}
}

// takeOldEvents returns the chunk of the next event, joined with those of the following ones that fit.
func (f *Feed) takeOldEvents() []byte {
	l := &f.buffer.events
	chunks, end := f.getEventChunk(f.nextEvent), min(f.nextEvent+maxJoinedEventCount, l.state.Index+1)
	f.nextEvent++
	for f.nextEvent < end && len(chunks)+len(f.getEventChunk(f.nextEvent)) <= maxJoinedEventSize {
		chunks = slices.Concat(chunks, f.getEventChunk(f.nextEvent))
		f.nextEvent++
	}
	return chunks
}
