package stream

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/bufferpool"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// maxWaitingFrameCount bounds the video frames of one stream that wait for a reference: one
	// keyframe interval.
	maxWaitingFrameCount = 64
	// maxEventLead bounds the held events, and separately those that are that far ahead of the next.
	maxEventLead = 4 * maxQueueLength
	// A track counts as being decoded if it reaches within decodingSlack of the playout position and
	// of its slot's newest track.
	decodingSlack = 150 * time.Millisecond
	// The teacher's lowest layer may be maxResumedLag further behind, because its rest costs less than its keyframe.
	maxResumedLag = 1500 * time.Millisecond
	// audioSlack is how far behind the playout position a speaker's frame still plays. It also covers a frame of
	// the teacher whose capture precedes the time at which playout stalls for it.
	audioSlack = 100 * time.Millisecond
)

// Sink receives the merged stream of a class.
type Sink interface {
	// HandleFrame receives each frame once: audio on arrival, video after the frame it depends on. Its
	// payload is valid only during the call.
	HandleFrame(now timeline.Instant, frame *wire.Frame)
	// HandleEvent receives events in order without gaps, after a snapshot.
	HandleEvent(now timeline.Instant, event *class.Event)
	// HandleSnapshot receives a snapshot that is ahead of every event so far. header lacks the board.
	HandleSnapshot(now timeline.Instant, header *class.State, snapshot []byte)
	// HandlePage receives each page that the last snapshot lacks, once, and may retain it. The page can
	// be ahead of the events so far.
	HandlePage(now timeline.Instant, page *class.PageImage)
}

type streamState struct {
	id            wire.StreamID
	accepted      window
	newestCapture timeline.ClassTime
	// forgottenUntil follows the newest capture time of the track's streams that were displaced. This stream may have
	// been one of those, so its earlier frames may be duplicates. Cores would pass such frames around for ever.
	forgottenUntil timeline.ClassTime
	// waiting is sorted by sequence number. It owns its payloads, which are from Merger.buffers.
	waiting []wire.Frame
}

// Merger turns the frames and events from any number of parents into one stream.
type Merger struct {
	sink    Sink
	buffers *bufferpool.Pool
	// Each track keeps two streams, because repairs of one grant overlap the start of the next.
	streams [class.SlotCount][1 + wire.LayerCount][2]*streamState
	// nextEvent is 0 until the first snapshot.
	nextEvent  class.EventIndex
	heldEvents map[class.EventIndex]*class.Event
	// missingPages have not been delivered since the snapshot with snapshotIndex.
	missingPages  class.PageSet
	snapshotIndex class.EventIndex
	// mutesVersion counts the changes of mutes.
	mutes        class.Mutes
	mutesVersion uint32
}

// NewMerger returns a Merger that delivers to sink.
func NewMerger(sink Sink) Merger {
	return Merger{sink: sink, buffers: new(bufferpool.Pool), heldEvents: map[class.EventIndex]*class.Event{}}
}

// GetNextEvent returns the index of the first event not yet delivered, or 0 before the first snapshot.
func (m *Merger) GetNextEvent() class.EventIndex { return m.nextEvent }

// AddFrame merges frame. It copies the payload of a video frame that arrives before its reference.
func (m *Merger) AddFrame(now timeline.Instant, frame *wire.Frame) {
	stream := m.getStream(frame.Stream)
	if !stream.accepted.isNew(frame.Sequence) || frame.Capture < stream.forgottenUntil {
		return
	}
	if !stream.isDecodable(frame) {
		index, isDuplicate := slices.BinarySearchFunc(stream.waiting, frame.Sequence, func(f wire.Frame, sequence uint32) int {
			return int(int32(f.Sequence - sequence))
		})
		if !isDuplicate {
			stream.waiting = slices.Insert(stream.waiting, index, *frame)
			stream.waiting[index].Payload = m.buffers.CopyBytes(frame.Payload)
		}
		if len(stream.waiting) > maxWaitingFrameCount {
			m.buffers.ReleaseBuffer(stream.waiting[0].Payload)
			stream.waiting = slices.Delete(stream.waiting, 0, 1)
		}
		return
	}
	m.deliverFrame(now, stream, frame)
	// A frame follows its reference in the list, so one pass releases whole chains.
	keptCount := 0
	for index := range stream.waiting {
		waiting := &stream.waiting[index]
		if stream.isDecodable(waiting) {
			m.deliverFrame(now, stream, waiting)
		} else if stream.newestCapture.Sub(waiting.Capture) < 2*MaxAudioAge {
			stream.waiting[keptCount] = *waiting
			keptCount++
			continue
		}
		m.buffers.ReleaseBuffer(waiting.Payload)
	}
	stream.waiting = slices.Delete(stream.waiting, keptCount, len(stream.waiting))
}

func (s *streamState) isDecodable(frame *wire.Frame) bool {
	return frame.ReferenceDistance == 0 || s.accepted.contains(frame.Sequence-uint32(frame.ReferenceDistance))
}

func (m *Merger) deliverFrame(now timeline.Instant, stream *streamState, frame *wire.Frame) {
	if stream.accepted.isStarted && stream.accepted.getLead(frame.Sequence) >= windowSize {
		// The jump empties the window. Numbers wrap, so only the capture time still tells the earlier frames from new ones.
		stream.forgottenUntil = max(stream.forgottenUntil, stream.newestCapture+1)
	}
	if frame.Capture >= stream.forgottenUntil && stream.accepted.add(frame.Sequence) {
		stream.newestCapture = max(stream.newestCapture, frame.Capture)
		m.sink.HandleFrame(now, frame)
	}
}

// getStream returns the state of id, which replaces the older stream of its track if it is new.
func (m *Merger) getStream(id wire.StreamID) *streamState {
	pair := &m.streams[id.Slot][id.Track]
	for _, stream := range pair {
		if stream != nil && stream.id == id {
			return stream
		}
	}
	if pair[0] != nil && (pair[1] == nil || pair[1].newestCapture < pair[0].newestCapture) {
		pair[0], pair[1] = pair[1], pair[0]
	}
	added := &streamState{id: id}
	if displaced := pair[0]; displaced != nil {
		added.forgottenUntil = max(displaced.newestCapture+1, displaced.forgottenUntil, pair[1].forgottenUntil)
	}
	pair[0] = added
	return pair[0]
}

// AddEvent merges a stamped event and retains it.
func (m *Merger) AddEvent(now timeline.Instant, event *class.Event) {
	if event.Index == m.nextEvent && m.nextEvent != 0 && len(m.heldEvents) == 0 {
		m.deliverEvent(now, event)
	} else if event.Index >= m.nextEvent && m.hasRoomFor(event) {
		m.heldEvents[event.Index] = event
		m.releaseEvents(now)
	}
}

// hasRoomFor admits an event far ahead too, because it may have overtaken the snapshot before it.
func (m *Merger) hasRoomFor(event *class.Event) bool {
	return event.Index < m.nextEvent || event.Index-m.nextEvent < maxEventLead || len(m.heldEvents) < maxEventLead
}

// AddSnapshot merges an encoded class.State and retains it. A snapshot only moves the stream forward.
func (m *Merger) AddSnapshot(now timeline.Instant, snapshot []byte) error {
	header, err := class.DecodeStateHeader(snapshot)
	if err != nil || header.Index < m.nextEvent {
		return err
	}
	m.nextEvent = header.Index + 1
	m.missingPages, m.snapshotIndex = header.Board.GetMissingPages(), header.Index
	m.AddMutes(&header.Mutes)
	for index := range m.heldEvents {
		if index < m.nextEvent {
			delete(m.heldEvents, index)
		}
	}
	m.sink.HandleSnapshot(now, &header, snapshot)
	m.releaseEvents(now)
	return nil
}

func (m *Merger) releaseEvents(now timeline.Instant) {
	for m.nextEvent != 0 && m.heldEvents[m.nextEvent] != nil {
		event := m.heldEvents[m.nextEvent]
		delete(m.heldEvents, m.nextEvent)
		m.deliverEvent(now, event)
	}
}

func (m *Merger) deliverEvent(now timeline.Instant, event *class.Event) {
	m.nextEvent++
	m.ApplyMuteEvent(event)
	m.sink.HandleEvent(now, event)
}

// GetPosition returns where a new parent must start so that nothing from oldestNeeded on is missing. Audio starts
// there, less the frames that are held, because a voice may have begun of which no frame has arrived yet.
func (m *Merger) GetPosition(oldestNeeded timeline.ClassTime) wire.Position {
	oldestAudio := max(oldestNeeded.Add(-audioSlack), 0)
	position := wire.Position{NextEvent: m.nextEvent, Audio: oldestAudio}
	for slot := range class.Slot(class.SlotCount) {
		if audio := m.getNewestStream(slot, wire.TrackAudio); audio != nil && audio.newestCapture >= oldestAudio {
			position.Held = append(position.Held, wire.HeldAudio{Slot: slot, Largest: audio.accepted.largest, Mask: audio.accepted.bits[0]})
		}
		var newest [wire.LayerCount]timeline.ClassTime
		for layer := range newest {
			if video := m.getNewestStream(slot, wire.GetVideoTrack(layer)); video != nil {
				newest[layer] = video.newestCapture
			}
		}
		complete := &position.StudentVideo
		if slot == class.TeacherSlot {
			complete = &position.Video
		}
		for layer, capture := range newest {
			oldest := oldestNeeded
			if slot == class.TeacherSlot && layer == 0 {
				oldest = oldest.Add(-maxResumedLag)
			}
			if capture > 0 && capture >= max(oldest, slices.Max(newest[:])).Add(-decodingSlack) {
				if *complete == 0 || capture < *complete {
					*complete = capture
				}
				position.Decoding |= wire.GetVideoBit(slot, layer)
			}
		}
	}
	return position
}

// HasTeacherVideoSince reports whether a frame of the teacher's video was captured after capture.
func (m *Merger) HasTeacherVideoSince(capture timeline.ClassTime) bool {
	for layer := range wire.LayerCount {
		if video := m.getNewestStream(class.TeacherSlot, wire.GetVideoTrack(layer)); video != nil && video.newestCapture > capture {
			return true
		}
	}
	return false
}

func (m *Merger) getNewestStream(slot class.Slot, track wire.Track) *streamState {
	pair := &m.streams[slot][track]
	if pair[1] != nil && pair[1].newestCapture > pair[0].newestCapture {
		return pair[1]
	}
	return pair[0]
}
