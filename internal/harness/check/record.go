package check

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/timeline"
)

// ClassRecord holds what one class's clients published, requested, saw and had acknowledged. It grows
// with the lesson's length and the number of raised hands, not with what viewers play. It is safe for
// concurrent use; recorders lock it for events and flushes, never to play a frame.
type ClassRecord struct {
	mutex sync.RWMutex
	data  classData
	// seenSnapshots holds the checksums of the encodings that data.Snapshots already covers.
	seenSnapshots map[snapshotRecord]bool
}

type classData struct {
	Name         string
	Media        synth.Media
	Publications []*publication
	// Played is keyed by getOriginKey.
	Played map[uint64]playedRange

	// Events is indexed by class.EventIndex, and StageEvents lists the indexes of the stage changes in order.
	Events      []eventRecord
	StageEvents []class.EventIndex
	// EpochEvents likewise lists the epochs.
	EpochEvents []class.EventIndex
	// RequestCounts counts the submitted strokes and invitations by computeRequestDigest.
	RequestCounts map[uint64]int
	Snapshots     []snapshotRecord
	// SpeakerLinks holds the link class of each invited student.
	SpeakerLinks map[class.UserID]string
	// CoreFailures holds the times at which a core failed that had the teacher or a speaker.
	CoreFailures []timeline.ClassTime
	// End is the latest class time at which a recorder was present.
	End timeline.ClassTime

	Hands map[class.UserID]handRecord
	// InvitationAnswers holds the time of the final answer to each student's last invitation, or timeline.Never.
	InvitationAnswers map[class.UserID]timeline.Instant
	// HasFault is set if a node's fault was in force during any session.
	HasFault bool
	// HandsLowered is the last time at which a request to lower all hands could have taken effect.
	HandsLowered timeline.Instant

	QuizCalls []quizCall
	// HeardRuns is empty unless the class is recorded. Its elements do not overlap.
	HeardRuns []heardRun
}

// publication is the audio or the video of one synth.Origin, from its first sent frame.
type publication struct {
	Origin         synth.Origin
	Video, Teacher bool
	User           class.UserID
	// SpeakerLink is the publisher's link class, and empty for the teacher.
	SpeakerLink string
	Grant       class.EventIndex
	// Frames has one element for each counter from FirstCounter, and is never empty.
	FirstCounter uint32
	Frames       []publishedFrame
}

type publishedFrame struct {
	Capture timeline.Instant `json:"t"`
	Flags   frameFlags       `json:"f"`
	// UplinkMs is the time from Capture until the frame is due in the teacher's region. It is rounded down, which
	// excuses less.
	UplinkMs uint16 `json:"u"`
}

type frameFlags uint8

const (
	// flagLayer << layer marks each generated video layer. Audio uses layer 0.
	flagLayer frameFlags = 1 << iota
	_
	_
	flagSpeech
	// flagNotCarried marks a student's frame that the student's own uplink does not carry.
	flagNotCarried
	// flagLossy and flagNarrow describe the publisher's link. flagBlackout marks a frame that met one on the uplink.
	flagLossy
	flagNarrow
	flagBlackout
)

func (p *publication) overlapsInterval(start, end timeline.Instant) bool {
	return p.Frames[0].Capture < end && p.Frames[len(p.Frames)-1].Capture >= start
}

// findFrame returns the index of the first frame captured at or after at.
func (p *publication) findFrame(at timeline.Instant) int {
	index, _ := slices.BinarySearchFunc(p.Frames, at, func(f publishedFrame, at timeline.Instant) int { return cmp.Compare(f.Capture, at) })
	return index
}

// playedRange covers the frames of one origin that any client put out, in class time.
type playedRange struct {
	First timeline.ClassTime
	// Last covers the clients that had not applied the release. IsAfterRelease is set if another played a frame from its stamp on.
	Last                 position
	IsAfterRelease       bool
	AsTeacher, AsStudent bool
	// Heard is the time at which the teacher first played its audio, or 0.
	Heard timeline.ClassTime
}

func getOriginKey(origin synth.Origin) uint64 {
	return uint64(origin.Author)<<32 | uint64(origin.Epoch)
}

// eventRecord is everything known about one event index.
type eventRecord struct {
	// Event is the first version that a client applied, with the latest stamp that any client saw.
	Event *class.Event `json:",omitempty"`
	// Forked is set if Merge found two different events.
	Forked bool `json:",omitempty"`
	// Displayed is the latest capture time of a teacher's frame that a client displayed while this was
	// the first event that it had not applied.
	Displayed timeline.ClassTime `json:",omitempty"`
	// For a grant, Excused is set if the speaker's first frame is excused from heardDeadline.
	Excused          bool              `json:",omitempty"`
	SpeakerKind      linkKind          `json:",omitempty"`
	Acknowledgements []acknowledgement `json:",omitempty"`
}

type acknowledgement struct {
	Time  timeline.Instant
	Stamp timeline.ClassTime
	// Submitted is the time of the request, or 0 if the participant submitted it by itself.
	Submitted timeline.Instant `json:",omitempty"`
	// Expected holds the fields of the event that the request determines. It is nil for a request that
	// the participant submitted by itself.
	Expected *class.Event `json:",omitempty"`
}

// getStamp returns the final stamp if an author learned it, else its best known lower bound.
func (e *eventRecord) getStamp() timeline.ClassTime {
	switch {
	case len(e.Acknowledgements) > 0:
		return e.Acknowledgements[0].Stamp
	case e.Event != nil:
		return e.Event.Stamp
	}
	return 0
}

type snapshotRecord struct {
	Index  class.EventIndex
	Digest uint64
	Page   uint16
	IsPage bool
}

// NewClassRecord returns an empty record of the class name, which publishes media.
func NewClassRecord(name string, media synth.Media) *ClassRecord {
	return &ClassRecord{data: classData{
		Name: name, Media: media,
		Played: map[uint64]playedRange{}, RequestCounts: map[uint64]int{},
		SpeakerLinks: map[class.UserID]string{}, Hands: map[class.UserID]handRecord{},
		InvitationAnswers: map[class.UserID]timeline.Instant{},
	}}
}

// MarshalJSON implements json.Marshaler.
func (c *ClassRecord) MarshalJSON() ([]byte, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return json.Marshal(&c.data)
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *ClassRecord) UnmarshalJSON(encoding []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return json.Unmarshal(encoding, &c.data)
}

// updateData calls update with exclusive access.
func (c *ClassRecord) updateData(update func(data *classData)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.data)
}

// Merge adds other, the record of different clients of the same class, after they have left.
func (c *ClassRecord) Merge(other *ClassRecord) {
	other.mutex.RLock()
	defer other.mutex.RUnlock()
	c.updateData(func(data *classData) { data.mergeData(&other.data) })
}

// Replace adopts merged, which includes c and the records of all other clients of the class. Call it after
// they have left, and only if no recorder of c has called Flush.
func (c *ClassRecord) Replace(merged *ClassRecord) {
	merged.mutex.RLock()
	defer merged.mutex.RUnlock()
	c.updateData(func(data *classData) { *data = merged.data })
}

// OmitQuizCalls returns a record that shares the data of c, without the quiz requests, which only Summary.AddAudit reads.
func (c *ClassRecord) OmitQuizCalls() *ClassRecord {
	result := new(ClassRecord)
	result.Replace(c)
	result.data.QuizCalls = nil
	return result
}

func (d *classData) mergeData(other *classData) {
	d.Publications = append(d.Publications, other.Publications...)
	for key, played := range other.Played {
		d.addPlayedRange(key, played)
	}
	for index := range other.Events {
		source, target := &other.Events[index], d.getEvent(class.EventIndex(index))
		if source.Event != nil && !d.addEvent(source.Event) || source.Forked {
			target.Forked = true
		}
		target.Displayed = max(target.Displayed, source.Displayed)
		target.Excused = target.Excused || source.Excused
		target.SpeakerKind = max(target.SpeakerKind, source.SpeakerKind)
		target.Acknowledgements = append(target.Acknowledgements, source.Acknowledgements...)
	}
	for digest, count := range other.RequestCounts {
		d.RequestCounts[digest] += count
	}
	d.Snapshots = append(d.Snapshots, other.Snapshots...)
	maps.Copy(d.SpeakerLinks, other.SpeakerLinks)
	d.CoreFailures = append(d.CoreFailures, other.CoreFailures...)
	d.End = max(d.End, other.End)
	for user, hand := range other.Hands {
		if hand.Changed >= d.Hands[user].Changed {
			d.Hands[user] = hand
		}
	}
	d.HasFault = d.HasFault || other.HasFault
	for user, answered := range other.InvitationAnswers {
		d.InvitationAnswers[user] = max(d.InvitationAnswers[user], answered)
	}
	d.HandsLowered = max(d.HandsLowered, other.HandsLowered)
	d.QuizCalls = append(d.QuizCalls, other.QuizCalls...)
	d.addHeardRuns(other.HeardRuns)
}

func (d *classData) addPlayedRange(key uint64, played playedRange) {
	if known, found := d.Played[key]; found {
		played.First, played.IsAfterRelease = min(played.First, known.First), played.IsAfterRelease || known.IsAfterRelease
		if played.Last.precedes(known.Last) {
			played.Last = known.Last
		}
		played.AsTeacher, played.AsStudent = played.AsTeacher || known.AsTeacher, played.AsStudent || known.AsStudent
		if known.Heard != 0 && (played.Heard == 0 || known.Heard < played.Heard) {
			played.Heard = known.Heard
		}
	}
	d.Played[key] = played
}

// maxEventIndex bounds the memory that a corrupt index can claim. It is 29 hours of 10 strokes/s.
const maxEventIndex = 1 << 20

func isValidIndex(index class.EventIndex) bool { return index >= 1 && index <= maxEventIndex }

// getEvent returns the record of index, which is valid until a call with a larger index.
func (d *classData) getEvent(index class.EventIndex) *eventRecord {
	if missing := int(index) + 1 - len(d.Events); missing > 0 {
		d.Events = append(d.Events, make([]eventRecord, missing)...)
	}
	return &d.Events[index]
}

// addEvent records an applied event and reports whether it agrees with the earlier versions.
func (d *classData) addEvent(event *class.Event) bool {
	record := d.getEvent(event.Index)
	if record.Event == nil {
		record.Event = new(event.Clone())
		if event.Kind == class.EventEpoch {
			d.EpochEvents = insertIndex(d.EpochEvents, event.Index)
		} else if isStageChange(event.Kind) {
			d.StageEvents = insertIndex(d.StageEvents, event.Index)
		}
	}
	record.Event.Stamp = max(record.Event.Stamp, event.Stamp)
	return areEventsEqual(record.Event, event)
}

func insertIndex(sorted []class.EventIndex, index class.EventIndex) []class.EventIndex {
	offset, _ := slices.BinarySearch(sorted, index)
	return slices.Insert(sorted, offset, index)
}

func isStageChange(kind class.EventKind) bool {
	return kind != class.EventBoard && kind != class.EventEpoch && !kind.IsPrompt()
}

// areEventsEqual ignores the stamps, which may be provisional.
func areEventsEqual(known, event *class.Event) bool {
	return known.Kind == event.Kind && known.Slot == event.Slot && known.User == event.User && known.Name == event.Name &&
		known.Reason == event.Reason && known.Mute == event.Mute && known.DiscardsHistories == event.DiscardsHistories &&
		areOperationsEqual(&known.Board, &event.Board) &&
		known.Holder == event.Holder && known.FinalIndex == event.FinalIndex && arePromptsEqual(known, event)
}

func areOperationsEqual(a, b *class.BoardOperation) bool {
	return a.Kind == b.Kind && a.Page == b.Page && a.StrokeID == b.StrokeID && a.Color == b.Color && a.Width == b.Width &&
		slices.Equal(a.Points, b.Points)
}

// endlessClassTime ends a grant that no known event releases.
const endlessClassTime = timeline.ClassTime(timeline.Never)

// findGrantInterval returns the class times from which and before which user may be heard under grant.
func (d *classData) findGrantInterval(user class.UserID, grant class.EventIndex) (start, end timeline.ClassTime, found bool) {
	start, release, found := d.findRelease(user, grant)
	if release == nil {
		return start, endlessClassTime, found
	}
	return start, release.getStamp(), found
}

// findRelease returns the start of grant, and the event that ends it or nil.
func (d *classData) findRelease(user class.UserID, grant class.EventIndex) (start timeline.ClassTime, release *eventRecord, found bool) {
	position, found := slices.BinarySearch(d.StageEvents, grant)
	if !found {
		return 0, nil, false
	}
	record := &d.Events[grant]
	if record.Event.Kind != class.EventGrant || record.Event.User != user {
		return 0, nil, false
	}
	for _, index := range d.StageEvents[position+1:] {
		if later := &d.Events[index]; later.Event.Slot == record.Event.Slot || later.Event.Kind == class.EventEnd {
			return record.getStamp(), later, true
		}
	}
	return record.getStamp(), nil, true
}
