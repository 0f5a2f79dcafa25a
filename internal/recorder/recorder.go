// Package recorder turns the classes that were created with is_recorded into the objects of package recording. It has no I/O: it
// takes frames from a relay worker in its own process, takes events with their final stamps from floor control, and passes the
// objects to an Archive. No class ever waits for it.
package recorder

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
)

// Mesh ports of a recorder's process. The first two are also the indexes of its transport's workers.
const (
	RelayPort = iota
	CapturePort
	DirectoryPort
	ArchivePort
)

const (
	// runningPollInterval lets a recorder subscribe to a new class while the cores still buffer its first audio.
	runningPollInterval = 250 * time.Millisecond
	// endedPollInterval separates two pages of the ended classes, from which a recorder learns of deletions.
	endedPollInterval = time.Second
	// endedCaptureDuration is the time after its end for which floor control has the events of a class whose recording is settled.
	endedCaptureDuration = 15 * time.Minute
	// tickInterval is the resolution of the recorder's own timers.
	tickInterval = 100 * time.Millisecond
)

// Archive keeps recordings. Its methods never block.
type Archive interface {
	// AddObject takes ownership of object, or returns false if it has no room.
	AddObject(id class.ID, object recording.Object) bool
	// AddFragment takes an object with a part of the open segment at key, which the archive stores if the process ends before
	// ReleaseFragments.
	AddFragment(key recording.Key, data []byte)
	ReleaseFragments(key recording.Key)
	// SetClassState and SetRecordingSettings pass on what the directory says about a class.
	SetClassState(id class.ID, isDeleted bool)
	SetRecordingSettings(id class.ID, settings floordirectory.RecordingSettings)
	// ResetClassStates follows a rollback of the directory, which may have lost any class.
	ResetClassStates()
	// SetCaptureFinished says whether the archive has got every object that the recorder will add to a class.
	SetCaptureFinished(id class.ID, isFinished bool)
}

// Config describes a recorder.
type Config struct {
	Self    link.NodeID
	Floor   floorclient.Config
	Archive Archive
	// GetUnixTime converts a local instant to wall-clock time. It only selects the classes that are due or have ended recently.
	GetUnixTime func(timeline.Instant) time.Time
	// Incarnation differs between the runs of the process.
	Incarnation uint64
}

// Recorder records every recorded class of the cluster. It implements link.Machine.
type Recorder struct {
	config    Config
	host      *stream.Host
	floor     *floorclient.Client
	directory *floorclient.Directory
	// mesh sends from CapturePort.
	mesh     link.Mesh
	captures []*capture
	// dormantRecords holds the recorded classes of the last list that have cores and are still dormant.
	dormantRecords []floordirectory.ClassRecord
	// isFinished has the classes that this process has recorded to their end, while needsCapture applies to them.
	isFinished map[class.ID]bool
	// directoryEpoch is the log epoch of the states that the archive has.
	directoryEpoch link.LogEpoch
	// listRunningAt and listEndedAt are the times of the next reads of the directory, or timeline.Never during one.
	listRunningAt, listEndedAt timeline.Instant
	// endedCursor is the last class of the previous page of ended classes, or 0 before the first page.
	endedCursor class.ID
	tickAt      timeline.Instant
}

// New returns a recorder without classes. The two meshes send from CapturePort and DirectoryPort.
func New(config Config, network link.Network, captureMesh, directoryMesh link.Mesh) *Recorder {
	r := &Recorder{config: config, host: stream.NewHost(network), mesh: captureMesh, isFinished: map[class.ID]bool{}}
	r.floor = floorclient.New(config.Floor, captureMesh, floorSink{r})
	r.directory = floorclient.NewDirectory(config.Floor, directoryMesh, config.Incarnation)
	r.directory.SetReadOnly()
	return r
}

// HandleOpen implements link.Machine.
func (r *Recorder) HandleOpen(now timeline.Instant, conn link.ConnID, _ *link.Identity) {
	_ = slices.ContainsFunc(r.captures, func(c *capture) bool { return c.upstream.HandleOpen(now, conn) })
}

// HandleDatagram implements link.Machine.
func (r *Recorder) HandleDatagram(now timeline.Instant, conn link.ConnID, datagram []byte) {
	r.host.HandleParentDatagram(now, conn, datagram)
}

// HandleClose implements link.Machine.
func (r *Recorder) HandleClose(now timeline.Instant, conn link.ConnID) {
	_ = slices.ContainsFunc(r.captures, func(c *capture) bool { return c.upstream.HandleClose(now, conn) })
}

// GetMessageHandler returns the receiver of the messages for CapturePort or DirectoryPort.
func (r *Recorder) GetMessageHandler(port uint8) link.MessageHandler {
	if port == DirectoryPort {
		return r.directory
	}
	return captureHandler{r}
}

// Advance implements link.Machine.
func (r *Recorder) Advance(now timeline.Instant) timeline.Instant {
	if now >= r.tickAt {
		r.tickAt = now.Add(tickInterval)
		r.followDirectoryEpoch(now)
		r.pollRunningClasses(now)
		r.captureDueClasses(now)
		r.pollEndedClasses(now)
		// Closing calls into the floor client, whose sink searches r.captures.
		for _, c := range slices.Clone(r.captures) {
			if c.handleTick(now); c.isFinished(now) {
				r.closeCapture(c)
				r.isFinished[c.route.ID] = c.isComplete()
				r.config.Archive.SetCaptureFinished(c.route.ID, c.isComplete())
			}
		}
	}
	deadline := min(r.tickAt, r.directory.Advance(now), r.floor.Advance(now))
	for _, c := range r.captures {
		c.upstream.TakeRewind(now)
		deadline = min(deadline, c.upstream.Advance(now))
	}
	return deadline
}

// FlushSegments passes every incomplete segment to the archive, before the process stops.
func (r *Recorder) FlushSegments() {
	for _, c := range r.captures {
		c.flushSegments(timeline.Never)
	}
}

// ListReceivedClasses returns the classes whose stream is arriving.
func (r *Recorder) ListReceivedClasses(now timeline.Instant) (ids []class.ID) {
	for _, c := range r.captures {
		if c.heartbeatTime != 0 && now.Sub(c.heartbeatAt) < stream.MaxAudioAge {
			ids = append(ids, c.route.ID)
		}
	}
	return ids
}

// ListSubscribedClasses returns the classes whose heartbeats are arriving, even if they come without the teacher's stream.
func (r *Recorder) ListSubscribedClasses(now timeline.Instant) (ids []class.ID) {
	for _, c := range r.captures {
		if c.subscribedAt != 0 && now.Sub(c.subscribedAt) < stream.MaxAudioAge {
			ids = append(ids, c.route.ID)
		}
	}
	return ids
}

func (r *Recorder) findCapture(id class.ID) *capture {
	if index := slices.IndexFunc(r.captures, func(c *capture) bool { return c.route.ID == id }); index >= 0 {
		return r.captures[index]
	}
	return nil
}

func (r *Recorder) closeCapture(c *capture) {
	c.flushSegments(timeline.Never)
	c.upstream.Close()
	r.floor.Unwatch(c.route.ID)
	r.captures = slices.DeleteFunc(r.captures, func(other *capture) bool { return other == c })
}

// followDirectoryEpoch also restarts the cycle through the ended classes, unless a read is in progress.
func (r *Recorder) followDirectoryEpoch(now timeline.Instant) {
	if epoch := r.directory.GetDirectoryLogEpoch(); epoch != r.directoryEpoch {
		r.directoryEpoch = epoch
		r.config.Archive.ResetClassStates()
		if r.listEndedAt != timeline.Never {
			r.listEndedAt, r.endedCursor = now, 0
		}
	}
}

func (r *Recorder) pollRunningClasses(now timeline.Instant) {
	if now < r.listRunningAt {
		return
	}
	r.listRunningAt = timeline.Never
	r.directory.ListClasses(now, func(records []floordirectory.ClassRecord, err error) {
		// Without a quorum, the known classes go on.
		r.listRunningAt = now.Add(runningPollInterval)
		if err == nil {
			r.updateCaptures(now, records)
		}
	})
}

// updateCaptures takes the directory's list of running classes.
func (r *Recorder) updateCaptures(now timeline.Instant, records []floordirectory.ClassRecord) {
	isRunning, unixTime := map[class.ID]bool{}, r.config.GetUnixTime(now)
	r.dormantRecords = nil
	for _, record := range records {
		// A class that is not captured now can have objects from a rehearsal, an earlier release or before a restore.
		r.config.Archive.SetRecordingSettings(record.Route.ID, record.Recording)
		r.config.Archive.SetClassState(record.Route.ID, false)
		switch {
		case !record.Schedule.IsRecorded || !record.IsPlaced():
		case record.IsDormantAt(unixTime):
			r.dormantRecords = append(r.dormantRecords, record)
		default:
			isRunning[record.Route.ID] = true
			r.captureRunningClass(now, &record)
		}
	}
	for _, c := range r.captures {
		if !isRunning[c.route.ID] {
			c.unlistedAt = min(c.unlistedAt, now)
		}
	}
}

// captureDueClasses ends the dormancy of classes while the directory does not answer.
func (r *Recorder) captureDueClasses(now timeline.Instant) {
	unixTime := r.config.GetUnixTime(now)
	r.dormantRecords = slices.DeleteFunc(r.dormantRecords, func(record floordirectory.ClassRecord) bool {
		isDue := !record.IsDormantAt(unixTime)
		if isDue {
			r.captureRunningClass(now, &record)
		}
		return isDue
	})
}

func (r *Recorder) captureRunningClass(now timeline.Instant, record *floordirectory.ClassRecord) {
	c := r.findCapture(record.Route.ID)
	if c == nil {
		r.config.Archive.SetCaptureFinished(record.Route.ID, false)
		delete(r.isFinished, record.Route.ID)
		c = newCapture(now, r, record.Route)
		r.captures = append(r.captures, c)
	}
	c.route.Cores, c.unlistedAt, c.latestEnd = record.Route.Cores, timeline.Never, 0
	c.addBacklogReaders(record)
	if !c.isSubscribed {
		c.subscribeToStream()
	}
}

// pollEndedClasses cycles through all ended classes, so a recorder that was down needs no message to learn of a deletion.
func (r *Recorder) pollEndedClasses(now timeline.Instant) {
	if now < r.listEndedAt {
		return
	}
	r.listEndedAt = timeline.Never
	r.directory.ListEndedClasses(
		now,
		floordirectory.EndedQuery{Before: r.endedCursor},
		func(records []floordirectory.ClassRecord, _ error) {
			// An error comes with no records, and restarts the cycle.
			r.listEndedAt, r.endedCursor = now.Add(endedPollInterval), 0
			// A restore of floor control can have unset Schedule.IsRecorded of a class that has a recording.
			for _, record := range records {
				r.config.Archive.SetRecordingSettings(record.Route.ID, record.Recording)
				r.config.Archive.SetClassState(record.Route.ID, record.IsDeleted)
				r.captureEndedClass(now, &record)
			}
			if len(records) == floordirectory.EndedPageLength {
				r.endedCursor = records[len(records)-1].Route.ID
			}
		},
	)
}

func (r *Recorder) getEndAge(now timeline.Instant, record *floordirectory.ClassRecord) time.Duration {
	return r.config.GetUnixTime(now).Sub(time.Unix(int64(record.EndUnixSeconds), 0))
}

// needsCapture reports whether floor control or the cores can have a part of the recording of an ended class. An adopted record lacks
// the cores and the log epoch that a capture needs.
func (r *Recorder) needsCapture(now timeline.Instant, record *floordirectory.ClassRecord) bool {
	return record.Schedule.IsRecorded && record.Route.Cores != link.Cores{} && !record.IsDeleted && !record.Recording.IsDeleted &&
		(!record.IsRecordingSettled() || r.getEndAge(now, record).Abs() <= endedCaptureDuration)
}

// captureEndedClass reads what floor control and the cores still have of a class whose end this process has missed.
func (r *Recorder) captureEndedClass(now timeline.Instant, record *floordirectory.ClassRecord) {
	switch id := record.Route.ID; {
	case r.findCapture(id) != nil:
		r.findCapture(id).applyEndedRecord(record)
	case !r.needsCapture(now, record):
		delete(r.isFinished, id)
		r.config.Archive.SetCaptureFinished(id, true)
	case !r.isFinished[id]:
		c := newCapture(now, r, record.Route)
		c.unlistedAt = now
		c.applyEndedRecord(record)
		r.captures = append(r.captures, c)
	}
}
