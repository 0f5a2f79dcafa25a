package system

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/recorder/archive"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

// recordedClass is a recorded class whose teacher notes every frame that it sends.
type recordedClass struct {
	cluster   *localcluster.Cluster
	recorders []*config.Node
	teacher   *person
	// published may be read once stopPublishing has returned.
	published      map[recording.Track][][]byte
	stopPublishing func()
	// viewer is the reference of compareFrames.
	viewer *person
}

func startRecordedClass(t *testing.T) *recordedClass {
	return startRecordedClassWithBinary(t, binaryPath)
}

func startRecordedClassWithBinary(t *testing.T, binary string) *recordedClass {
	cluster := startRecordingCluster(t, binary)
	requireValue(runCommand(t, filepath.Dir(cluster.ConfigPath), "class create --record "+className))
	return startRecordedTeacher(t, cluster)
}

func startRecordingCluster(t *testing.T, binary string) *localcluster.Cluster {
	nodes := append(localcluster.GetDefaultNodes(), localcluster.GetRecorderNodes()...)
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: binary, Nodes: nodes}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(t.Context()))
	return cluster
}

func startRecordedTeacher(t *testing.T, cluster *localcluster.Cluster) *recordedClass {
	c := &recordedClass{
		cluster: cluster, recorders: cluster.Config.GetNodes(config.RoleRecorder), published: map[recording.Track][][]byte{},
	}
	c.teacher = joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, c.teacher.WaitForPhase(t.Context(), client.PhaseOnStage))
	c.waitUntilReceived(t)
	c.startPublishing(t)
	return c
}

func (c *recordedClass) startPublishing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var publisher sync.WaitGroup
	publisher.Go(func() { c.publishFrames(ctx) })
	c.stopPublishing = func() {
		cancel()
		publisher.Wait()
		// The end of a class discards the frames in flight.
		time.Sleep(500 * time.Millisecond)
	}
}

func (c *recordedClass) publishFrames(ctx context.Context) {
	media, origin := synth.GetReferenceMedia(), synth.Origin{Author: teacherAuthor}
	audio := synth.NewAudioSource(media.Audio, origin, 1, client.ReadClock())
	video := synth.NewVideoSource(media.TeacherVideo, origin, 1, client.ReadClock())
	for ctx.Err() == nil {
		time.Sleep(min(audio.GetDeadline(), video.GetDeadline()).Sub(client.ReadClock()))
		if audio.GetDeadline() <= video.GetDeadline() {
			frame := audio.GenerateFrame()
			if isSent, _ := c.teacher.PublishAudio(client.AudioInput{Capture: frame.Capture, Payload: frame.Payload}); isSent {
				c.published[recording.TrackAudio] = append(c.published[recording.TrackAudio], slices.Clone(frame.Payload))
			}
			continue
		}
		for _, frame := range video.GenerateFrames() {
			input := client.VideoInput{
				Capture: frame.Capture, Layer: int(frame.Layer), Keyframe: frame.IsKeyframe(), Payload: frame.Payload,
			}
			if isSent, _ := c.teacher.PublishVideo(input); isSent {
				track := recording.GetTrack(wire.StreamID{Track: wire.GetVideoTrack(input.Layer)})
				c.published[track] = append(c.published[track], slices.Clone(frame.Payload))
			}
		}
	}
}

func (c *recordedClass) getStatus(t *testing.T) api.ClusterStatus {
	return requireValue(c.cluster.GetAdminClient().GetStatus(t.Context()))
}

// waitForRecorders waits until the reports of both recorders meet condition.
func (c *recordedClass) waitForRecorders(t *testing.T, description string, condition func(node api.NodeStatus) bool) {
	t.Helper()
	waitUntil(t, description, func() bool {
		return !slices.ContainsFunc(c.getStatus(t).Nodes, func(node api.NodeStatus) bool {
			return node.Role == string(config.RoleRecorder) && (node.Report == nil || !condition(node))
		})
	})
}

func (c *recordedClass) waitUntilReceived(t *testing.T) {
	t.Helper()
	c.waitForRecorders(t, "both receive the class", func(node api.NodeStatus) bool {
		return len(node.Report.Recorder.ReceivedClasses) == 1
	})
}

func (c *recordedClass) readObjects(t *testing.T, index int) []recording.Object {
	store := archive.NewDirectoryStore(c.cluster.Config.GetDataDirectory(c.recorders[index]))
	// A recorder can remove a listed object. The callers poll.
	objects, _ := archive.ReadClass(t.Context(), store, c.teacher.GetClass().ID)
	return objects
}

// endAndVerify ends the class, and returns its recording after checking that both copies pass compareFrames for tracks.
func (c *recordedClass) endAndVerify(t *testing.T, tracks ...recording.Track) *recording.Part {
	t.Helper()
	c.stopPublishing()
	requireSuccess(t, c.teacher.EndClass(t.Context()))
	return c.verifyCopies(t, tracks...)
}

func (c *recordedClass) verifyCopies(t *testing.T, tracks ...recording.Track) *recording.Part {
	t.Helper()
	c.waitForRecorders(t, "the recording is saved", func(node api.NodeStatus) bool {
		parts := requireValue(recording.MergeObjects(c.readObjects(t, 0)))
		hasEnd := len(parts) == 1 && slices.ContainsFunc(parts[0].Entries, func(entry recording.Entry) bool {
			return entry.Event != nil && entry.Event.Kind == class.EventEnd
		})
		report := node.Report.Recorder
		return hasEnd && len(report.ReceivedClasses)+len(report.UnsavedClasses) == 0 &&
			reflect.DeepEqual(c.readObjects(t, 0), c.readObjects(t, 1))
	})
	part := requireValue(recording.MergeObjects(c.readObjects(t, 0)))[0]
	for _, track := range tracks {
		if err := c.compareFrames(part, track); err != nil {
			t.Error(err)
		}
	}
	return part
}

func (c *recordedClass) drawStroke(t *testing.T, page uint16, id uint64) {
	operation := client.BoardOperation{Kind: client.BoardDraw, Page: page, StrokeID: id, Points: []client.Point{{X: 1}}}
	requireValue(c.teacher.UpdateBoard(t.Context(), operation))
}

// requireEvents checks that part has each event that viewer applied, apart from the changes of hiddenPage.
func requireEvents(t *testing.T, part *recording.Part, viewer *person, hiddenPage uint16) {
	t.Helper()
	viewer.waitForRecord(t, "has the end", func() bool { return viewer.state.Ended })
	for _, event := range viewer.events {
		expected := &event
		if event.Kind == class.EventBoard && event.Board.Page == hiddenPage {
			expected = nil
		}
		if stored := part.Entries[event.Index-1].Event; !reflect.DeepEqual(stored, expected) {
			t.Errorf("event %d is stored as %+v, expected %+v", event.Index, stored, expected)
		}
	}
}

func TestRecordingHoldsWhatStudentsSawAndHeard(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), startRecordedClass(t)
	speaker := joinClass(t, c.cluster, "north", auth.RoleStudent, "speaker")
	viewer := c.joinViewer(t)
	viewer.waitForAudio(t, teacherAuthor)
	requireValue(c.teacher.SetSlide(ctx, 0, newSlideFile(1)))
	requireValue(c.teacher.SetSlide(ctx, 1, newSlideFile(2)))
	c.drawStroke(t, 0, 1)
	requireValue(c.teacher.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardShowGrid, Page: 1}))
	hidden := client.BoardOperation{Kind: client.BoardDraw, Page: 1, StrokeID: 2, Points: []client.Point{{X: 1}}}
	_, err := c.teacher.UpdateBoard(ctx, hidden)
	requireRefusal(t, err, client.RefusalPageNotShown)
	requireSuccess(t, speaker.AskQuestion(ctx, "a private question"))
	requireSuccess(t, c.teacher.InviteStudent(ctx, "speaker"))
	requireSuccess(t, speaker.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, speaker.AcceptInvitation(ctx))
	speaker.startPublishing(t, speakerAuthor, synth.GetReferenceMedia().StudentVideo)
	viewer.waitForAudio(t, speakerAuthor)
	requireSuccess(t, c.teacher.SetMuted("speaker", true))
	viewer.waitForAudio(t, teacherAuthor)
	viewer.waitForVideo(t, teacherAuthor)

	part := c.endAndVerify(t, recording.TrackAudio, "video0")
	requireEvents(t, part, viewer, 1)
	if gaps := listGapsAfterStart(part); isRealtime && len(gaps) > 0 {
		t.Errorf("gaps = %+v", gaps)
	}
	if len(part.Slides) != 1 || !bytes.Equal(part.Slides[1], newSlideFile(1)) {
		t.Errorf("the recording has slides %v, expected only the shown one", slices.Collect(maps.Keys(part.Slides)))
	}
	grant := viewer.events[slices.IndexFunc(viewer.events, func(event client.Event) bool { return event.Kind == class.EventGrant })]
	voice := part.Frames[recording.GetTrack(wire.StreamID{Slot: grant.Slot, Grant: grant.Index})]
	mutedAt := viewer.state.Mutes[grant.Slot].Version
	if len(voice) < 25 || slices.ContainsFunc(voice, func(frame wire.Frame) bool { return !frame.IsAudio() || frame.Capture >= mutedAt }) {
		t.Errorf("the speaker's track has %d frames, expected at least 25, and only audio from before the mute", len(voice))
	}
	for _, object := range c.readObjects(t, 0) {
		if bytes.Contains(object.Data, []byte("private question")) {
			t.Errorf("object %s has the private question", object.Path)
		}
	}

	requireSuccess(t, c.cluster.KillNode(c.recorders[1].ID))
	requireValue(runCommand(t, filepath.Dir(c.cluster.ConfigPath), "class delete "+className))
	c.waitUntilDeleted(t, 0)
	requireSuccess(t, c.cluster.StartNode(c.recorders[1].ID))
	c.waitUntilDeleted(t, 1)
	c.waitUntilDeleted(t, 0)
}

func (c *recordedClass) waitUntilDeleted(t *testing.T, index int) {
	t.Helper()
	directory := filepath.Join(c.cluster.Config.GetDataDirectory(c.recorders[index]), recording.GetClassDirectory(c.teacher.GetClass().ID))
	waitUntil(t, directory+" is removed", func() bool {
		_, err := os.Stat(directory)
		return os.IsNotExist(err)
	})
}

func TestRecordingSurvivesTheLossOfEachRecorderAndOfFloorControl(t *testing.T) {
	t.Parallel()
	c := startRecordedClass(t)
	viewer := c.joinViewer(t)
	waitUntil(t, "a segment is stored", func() bool { return len(c.readObjects(t, 0)) > 0 })
	requireSuccess(t, c.cluster.KillNode(c.recorders[0].ID))
	requireSuccess(t, os.RemoveAll(c.cluster.Config.GetDataDirectory(c.recorders[0])))
	for id := range uint64(4) {
		c.drawStroke(t, 0, id+1)
		viewer.waitForAudio(t, teacherAuthor)
	}
	viewer.waitForVideo(t, teacherAuthor)
	requireSuccess(t, c.cluster.StartNode(c.recorders[0].ID))
	c.waitUntilReceived(t)

	for _, setState := range []func(*config.Node) error{
		func(node *config.Node) error { return c.cluster.PauseNode(node.ID) },
		func(node *config.Node) error { return c.cluster.ResumeNode(node.ID) },
	} {
		for _, node := range c.cluster.Config.GetNodes(config.RoleFloor) {
			requireSuccess(t, setState(node))
		}
		for range 4 {
			viewer.waitForAudio(t, teacherAuthor)
		}
		viewer.waitForVideo(t, teacherAuthor)
	}
	// The other recorder has open segments of the time in which the first was down.
	requireSuccess(t, c.cluster.StopNode(c.recorders[1].ID))
	waitUntil(t, "floor control has a quorum", func() bool { return c.teacher.LowerAllHands(t.Context()) == nil })
	c.drawStroke(t, 0, 5)
	viewer.waitForVideo(t, teacherAuthor)
	requireSuccess(t, c.cluster.StartNode(c.recorders[1].ID))

	part := c.endAndVerify(t, recording.TrackAudio, "video0")
	requireEvents(t, part, viewer, 1)
	if gaps := listGapsAfterStart(part); isRealtime && len(gaps) > 0 {
		t.Errorf("gaps = %+v", gaps)
	}
}

func TestUnrecordedTimeIsReportedAndMarkedAndSparesTheClass(t *testing.T) {
	t.Parallel()
	c := startRecordedClass(t)
	viewer, admin := c.joinViewer(t), c.cluster.GetAdminClient()
	if problems := c.getStatus(t).Problems; strings.Contains(fmt.Sprint(problems), "record") {
		t.Errorf("problems = %q", problems)
	}
	waitUntil(t, "audio is stored", func() bool {
		return slices.ContainsFunc(c.readObjects(t, 0), func(object recording.Object) bool {
			return strings.Contains(object.Path, "audio")
		})
	})
	for _, node := range c.recorders {
		requireSuccess(t, c.cluster.KillNode(node.ID))
	}
	waitUntil(t, "the teacher can be told", func() bool {
		return requireValue(admin.GetClassInfo(t.Context(), className)).IsRecordingInterrupted
	})
	if problems := c.getStatus(t).Problems; !slices.Contains(problems, fmt.Sprintf("class %q is not being recorded", className)) {
		t.Errorf("problems = %q, expected the class", problems)
	}
	gateway := c.cluster.Config.GetNodes(config.RoleGateway)[0]
	if count := readMetric(t, gateway, "classroom_recording_interrupted"); count != 1 {
		t.Errorf("classroom_recording_interrupted = %v, expected 1", count)
	}
	if strings.Contains(string(readMetrics(t, gateway)), fmt.Sprintf("=%q", className)) {
		t.Errorf("a metric's label has the class name %q", className)
	}
	viewer.waitForAudio(t, teacherAuthor)
	c.drawStroke(t, 0, 1)
	interruptedAt := client.ReadClock()
	for _, node := range c.recorders {
		requireSuccess(t, c.cluster.StartNode(node.ID))
	}
	waitUntil(t, "the recording resumes", func() bool {
		return !requireValue(admin.GetClassInfo(t.Context(), className)).IsRecordingInterrupted
	})
	viewer.waitForAudio(t, teacherAuthor)

	part := c.endAndVerify(t, recording.TrackAudio)
	requireEvents(t, part, viewer, 1)
	isInterruption := func(gap recording.Gap) bool {
		return gap.Track == recording.TrackCoverage &&
			convertClassTime(part, gap.Start) < interruptedAt && interruptedAt < convertClassTime(part, gap.End)
	}
	if gaps := part.FindGaps(); !slices.ContainsFunc(gaps, isInterruption) ||
		isRealtime && len(slices.DeleteFunc(listGapsAfterStart(part), isInterruption)) > 0 {
		t.Errorf("gaps = %+v, expected one in the coverage, while the recorders were down", gaps)
	}
	waitUntil(t, "the attendance is complete", func() bool {
		return !requireValue(admin.GetAttendance(t.Context(), className, 0)).IsIncomplete
	})
}

// The recorders miss more events than a watch has, and the end of the class.
func TestRecordersThatReturnAfterTheEndGetAllEventsAndAudio(t *testing.T) {
	t.Parallel()
	c := startRecordedClass(t)
	viewer := c.joinViewer(t)
	viewer.waitForAudio(t, teacherAuthor)
	for _, node := range c.recorders {
		requireSuccess(t, c.cluster.KillNode(node.ID))
	}
	for id := range uint64(1100) {
		c.drawStroke(t, 0, id+1)
	}
	c.stopPublishing()
	requireSuccess(t, c.teacher.EndClass(t.Context()))
	for _, node := range c.recorders {
		requireSuccess(t, c.cluster.StartNode(node.ID))
	}
	waitUntil(t, "the audio is stored", func() bool { return c.hasAllAudio(c.readObjects(t, 0)) })
	part := c.verifyCopies(t, recording.TrackAudio)
	requireEvents(t, part, viewer, 1)
	if len(part.Frames["video0"]) == 0 {
		t.Error("the recording lacks the video that had reached the recorders")
	}
}

func TestCreationFailsIfTheClassWouldNotBeRecorded(t *testing.T) {
	t.Parallel()
	request := api.CreateClassRequest{Name: className, Schedule: api.Schedule{IsRecorded: true}}
	ctx, cluster, _ := startClass(t)
	_, err := cluster.GetAdminClient().CreateClass(ctx, request)
	requireGatewayError(t, err, api.CodeInvalidRequest)
	ctx, cluster, _ = startClassOnNodes(t, append(localcluster.GetDefaultNodes(), localcluster.GetRecorderNodes()...))
	_, err = cluster.GetAdminClient().CreateClass(ctx, request)
	requireGatewayError(t, err, api.CodeRefused)
}
