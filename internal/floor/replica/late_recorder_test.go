package replica

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recorder"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

// memoryArchive implements recorder.Archive for one class without frames.
type memoryArchive struct {
	recorder.Archive
	objects    []recording.Object
	isFinished bool
}

func (a *memoryArchive) AddObject(_ class.ID, object recording.Object) bool {
	a.objects = append(a.objects, object)
	return true
}

func (a *memoryArchive) SetCaptureFinished(_ class.ID, isFinished bool)           { a.isFinished = isFinished }
func (*memoryArchive) ResetClassStates()                                          {}
func (*memoryArchive) SetClassState(class.ID, bool)                               {}
func (*memoryArchive) SetRecordingSettings(class.ID, directory.RecordingSettings) {}

// emptyBacklogMesh answers for cores without frames.
type emptyBacklogMesh struct {
	link.Mesh
	deliverReply func(core link.Address, reply []byte)
}

func (m emptyBacklogMesh) Send(to link.Address, data []byte) {
	if position, isBacklogRequest := recording.DecodeBacklogRequest(data); isBacklogRequest {
		m.deliverReply(to, recording.EncodeBacklogReply(recording.BacklogReply{Next: position, Frames: recording.EncodeFrames(nil)}))
	} else {
		m.Mesh.Send(to, data)
	}
}

// addRecorder starts a recorder that gets no frames. Its two ports are the nodes id and id+1.
func (c *testCluster) addRecorder(id link.NodeID, archive recorder.Archive) {
	hosts := []*kernel.Host{c.kernel.AddNode(id, 0, kernel.Clock{}).AddHost(3), c.kernel.AddNode(id+1, 0, kernel.Clock{}).AddHost(3)}
	var machine *recorder.Recorder
	captureMesh := emptyBacklogMesh{faultyMesh{c, hosts[0], id}, func(core link.Address, reply []byte) {
		c.kernel.Schedule(c.kernel.GetTime()+time.Millisecond, func() {
			handler := machine.GetMessageHandler(recorder.CapturePort)
			hosts[0].Call(func(now timeline.Instant) { handler.HandleMessage(now, core, reply) })
		})
	}}
	machine = recorder.New(recorder.Config{
		Self: id, Floor: c.getClientConfig(), Archive: archive, Incarnation: c.random.Uint64(),
		GetUnixTime: func(now timeline.Instant) time.Time { return time.Unix(0, 0).Add(now.Sub(kernel.Origin)) },
	}, hosts[0].GetNetwork(), captureMesh, faultyMesh{c, hosts[1], id + 1})
	for index, port := range []uint8{recorder.CapturePort, recorder.DirectoryPort} {
		hosts[index].Start(struct {
			link.Machine
			link.MessageHandler
		}{machine, machine.GetMessageHandler(port)})
	}
}

func TestRecorderThatFirstRunsAfterTheArchivalGetsEveryEventAndSlide(t *testing.T) {
	t.Parallel()
	// The other events are the epoch, the start, the slide and the end.
	for _, drawCount := range []uint64{3, floor.EventFileLength - 4, floor.EventFileLength + 10} {
		c := newTestCluster(t, 3, 3, 1<<20)
		gateway, teacher := c.addGateway(100), c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
		created := directory.ClassRecord{Name: "physics", Route: testRoute, Schedule: directory.Schedule{IsRecorded: true}}
		if _, err := runOperation(gateway, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
			gateway.CreateRecord(now, created, done)
		}); err != nil {
			t.Fatal(err)
		}
		gateway.commitRequest(testRoute, class.Request{Kind: class.RequestSchedule})
		gateway.commitRequest(testRoute, class.Request{Kind: class.RequestStart})
		gateway.uploadSlide(testRoute, 0, func() {})
		for id := range drawCount - 1 {
			teacher.requireAccepted(newDraw(id + 1))
		}
		if _, err := gateway.runByName(gateway.EndClass, created.Name); err != nil {
			t.Fatal(err)
		}
		c.kernel.RunFor(EndedClassLifetime + 3*archivalCheckInterval)
		// Each replica gets the files, and the flag that keeps them, from a snapshot.
		for id := link.NodeID(1); id <= 3; id++ {
			c.killNode(id)
			c.disks[id].Wipe()
			c.startNode(id)
			c.requireEqualFiles()
		}

		archive := &memoryArchive{}
		c.addRecorder(200, archive)
		c.waitUntil(3*time.Minute, "the capture is finished", func() bool { return archive.isFinished })
		parts, err := recording.MergeObjects(archive.objects)
		if err != nil || len(parts) != 1 {
			t.Fatalf("%d draws: the recording has %d parts, expected 1: %v", drawCount, len(parts), err)
		}
		summary := parts[0].BuildSummary()
		if len(parts[0].Entries) != len(c.events) || !summary.HasEnded || !bytes.Equal(parts[0].Slides[1], newSlideImage(0)) ||
			slices.ContainsFunc(summary.FindGaps(), func(gap recording.Gap) bool { return gap.Track == recording.TrackEvents }) {
			t.Errorf("%d draws: the recording has %d of %d events and %d slides", drawCount, len(parts[0].Entries), len(c.events),
				len(parts[0].Slides))
		}

		c.killNode(3)
		if _, err := runOperation(gateway, func(now timeline.Instant, done func(struct{}, error)) {
			gateway.ReleaseEvents(now, testRoute, func(err error) { done(struct{}{}, err) })
		}); err != nil {
			t.Fatal(err)
		}
		c.startNode(3)
		c.requireEqualFiles()
		_, err = gateway.readFile(testRoute, floor.FirstEventFile)
		firstChunk := newChunkKey(0, testRoute.ID, floor.FirstEventFile, 0)
		if _, isStored := listChunks(c.disks[3])[string(firstChunk)]; isStored || !errors.Is(err, floorclient.ErrNoFile) {
			t.Errorf("%d draws: after the release, a read of the events has the error %v, and stored = %v", drawCount, err, isStored)
		}
	}
}

func TestRecorderFinishesAnEndedClassAfterARestore(t *testing.T) {
	t.Parallel()
	for _, endAge := range []time.Duration{time.Second, EndedClassLifetime + 3*archivalCheckInterval} {
		c := newTestCluster(t, 3, 3, 1<<20)
		gateway, teacher := c.addGateway(100), c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
		created := directory.ClassRecord{Name: "physics", Route: testRoute, Schedule: directory.Schedule{IsRecorded: true}}
		if _, err := runOperation(gateway, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
			gateway.CreateRecord(now, created, done)
		}); err != nil {
			t.Fatal(err)
		}
		gateway.commitRequest(testRoute, class.Request{Kind: class.RequestStart})
		for id := range uint64(20) {
			teacher.requireAccepted(newDraw(id + 1))
		}
		if _, err := gateway.runByName(gateway.EndClass, created.Name); err != nil {
			t.Fatal(err)
		}
		c.kernel.RunFor(endAge)
		eventCount := len(c.events)
		c.restoreNodes(c.takeBackup(1), 1, 2, 3)
		gateway.startMerge()

		archive := &memoryArchive{}
		c.addRecorder(200, archive)
		c.waitUntil(3*time.Minute, "the capture is finished", func() bool { return archive.isFinished })
		parts, err := recording.MergeObjects(archive.objects)
		if err != nil || len(parts) != 1 || parts[0].LogEpoch != testRoute.LogEpoch || len(parts[0].Entries) != eventCount {
			t.Errorf("a backup from %s after the end gives the parts %+v and the error %v, expected one with %d events", endAge, parts,
				err, eventCount)
		}
	}
}

func TestRecorderThatFirstRunsAfterTheEndGetsSlidesThatTakeOverAMinuteToRead(t *testing.T) {
	t.Parallel()
	const slideCount = 700
	c := newTestCluster(t, 3, 3, 1<<20)
	gateway, teacher := c.addGateway(100), c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	created := directory.ClassRecord{Name: "physics", Route: testRoute, Schedule: directory.Schedule{IsRecorded: true}}
	_, err := runOperation(gateway, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		gateway.CreateRecord(now, created, done)
	})
	requireSuccess(t, err)
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestSchedule})
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestStart})
	for page := range uint16(slideCount) {
		image := fmt.Append(nil, page)
		write := floor.SlideWrite{
			Page: page, Data: image, Image: board.SlideImage{Digest: sha256.Sum256(image), Size: len(image), Width: 16, Height: 9},
		}
		_, err := runOperation(gateway, func(now timeline.Instant, done func(floor.SlideProgress, error)) {
			gateway.WriteSlide(now, testRoute, write, done)
		})
		requireSuccess(t, err)
		teacher.requireAccepted(class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: page}})
	}
	_, err = gateway.runByName(gateway.EndClass, created.Name)
	requireSuccess(t, err)
	archive := &memoryArchive{}
	c.addRecorder(200, archive)
	c.waitUntil(3*time.Minute, "the capture is finished", func() bool { return archive.isFinished })
	if parts, err := recording.MergeObjects(archive.objects); err != nil || len(parts[0].Slides) != slideCount {
		t.Errorf("the recording lacks some of the %d slides, with the error %v", slideCount, err)
	}
}
