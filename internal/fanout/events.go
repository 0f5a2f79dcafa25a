package fanout

import (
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
	// snapshotLifetime lets a wave of joiners share one encoding of the board.
	snapshotLifetime = 2 * time.Second
	// messageWindow leaves room in a subscriber's lane for answers.
	messageWindow = 256
)

type loggedEvent struct {
	chunk []byte
	stamp timeline.ClassTime
}

// eventLog holds a class's newest events, and its state as of snapshotLag ago.
type eventLog struct {
	// first is the index of the oldest event in events, or 0 before the first snapshot.
	first  class.EventIndex
	events ring.Queue[loggedEvent]
	state  class.State
	// unapplied holds the events that follow state.
	unapplied ring.Queue[*class.Event]

	// fragments is the encoding of the state before the event fragmentsNext.
	fragments     [][]byte
	fragmentsNext class.EventIndex
	encodedAt     timeline.Instant
}

func (l *eventLog) getEnd() class.EventIndex { return l.first + class.EventIndex(l.events.Len()) }

func (l *eventLog) getEvent(index class.EventIndex) *loggedEvent {
	return l.events.At(l.events.Start() + uint32(index-l.first))
}

// SetSnapshot replaces the events with an encoded class.State.
func (b *Buffer) SetSnapshot(snapshot []byte) error {
	state, err := class.DecodeState(snapshot)
	if err == nil {
		b.events = eventLog{first: state.Index + 1, state: state}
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
	l.events.Push(loggedEvent{wire.AppendBody(nil, wire.ChunkEvent, class.AppendEvent(nil, event)), event.Stamp})
	l.unapplied.Push(event)
	b.applyOldEvents(now)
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
		l.state.Apply(event)
	}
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

// getSnapshot returns the chunks of a snapshot, and the index of the event that follows it.
func (b *Buffer) getSnapshot(now timeline.Instant) ([][]byte, class.EventIndex) {
	l := &b.events
	b.applyOldEvents(now)
	isStale := l.fragmentsNext != l.state.Index+1 && now.Sub(l.encodedAt) > snapshotLifetime
	if l.fragmentsNext < l.first || isStale {
		snapshot := class.AppendState(nil, &l.state)
		l.fragments, l.fragmentsNext, l.encodedAt = nil, l.state.Index+1, now
		for offset := 0; offset < len(snapshot); offset += wire.MaxBodySize {
			l.fragments = append(l.fragments, wire.AppendSnapshotFragment(nil, wire.SnapshotFragment{
				Snapshot: uint32(l.fragmentsNext), TotalSize: len(snapshot), Index: len(l.fragments),
				Data: snapshot[offset:min(offset+wire.MaxBodySize, len(snapshot))],
			}))
		}
	}
	return l.fragments, l.fragmentsNext
}

// queueEvents queues the events from the feed's position on, after a snapshot if they are not kept.
func (f *Feed) queueEvents(now timeline.Instant) {
	l := &f.buffer.events
	if f.nextEvent < l.first {
		f.fragments, f.nextEvent = f.buffer.getSnapshot(now)
	}
	for (len(f.fragments) > 0 || l.first != 0 && f.nextEvent < l.getEnd()) && f.session.GetLaneLength(stream.LaneMessages) < messageWindow {
		if len(f.fragments) > 0 {
			f.session.QueueChunk(stream.LaneMessages, f.fragments[0], stream.OriginBulk)
			f.fragments = f.fragments[1:]
			continue
		}
		event := l.getEvent(f.nextEvent)
		origin := f.buffer.getLocalTime(now, event.stamp)
		if now.Sub(origin) > stream.MaxAudioAge {
			origin = stream.OriginBulk
		}
		f.session.QueueChunk(stream.LaneMessages, event.chunk, origin)
		f.nextEvent++
	}
}

// GetConfirmedEvent returns an index through which the subscriber is known to have every event.
func (f *Feed) GetConfirmedEvent() class.EventIndex {
	// Events enter the lane in order, so the unacknowledged ones are among the newest that it can hold.
	unconfirmedCount := class.EventIndex(f.session.GetLaneLength(stream.LaneMessages)) + 1
	if len(f.fragments) > 0 || f.nextEvent < unconfirmedCount {
		return 0
	}
	return f.nextEvent - unconfirmedCount
}
