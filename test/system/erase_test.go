package system

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/recorder/archive"
	"zuhra.academy/classroom/internal/recording"
)

// erasureClass is a recorded class with the students whose markers are "erased" and "kept".
type erasureClass struct {
	*recordedClass
	// voices holds the payloads of each student's frames, by marker.
	voices map[string][]string
}

// readServedText returns the attendance, the ranking, the questions and the recording as the gateway of region serves them.
func (c *erasureClass) readServedText(t *testing.T, region string) string {
	ctx, teacher := t.Context(), c.newRecordingClient(auth.RoleTeacher, "teacher")
	teacher.GatewayURL = c.cluster.GetGatewayURL(region)
	var text strings.Builder
	for _, path := range []string{"attendance", "attendance.csv", "questions", "questions.csv", "ranking", "late-answers", "board.pdf"} {
		url := teacher.GatewayURL + api.ClassesPath + "/" + className + "/" + path
		status, _, reply := sendEndpointRequest(t, http.MethodGet, url, teacher.AdminToken, "", "")
		if text.WriteString(reply); status != http.StatusOK {
			t.Fatalf("%s has status %d: %s", path, status, reply)
		}
	}
	for _, segments := range requireValue(teacher.GetManifest(ctx)).Ranges {
		for number := segments.First; number < segments.First+segments.Count; number++ {
			for _, kind := range []string{api.FileMain, api.FileState} {
				text.Write(requireValue(teacher.ReadFile(ctx, api.GetRecordingFileName(segments.LogEpoch, number, kind))))
			}
		}
	}
	return text.String()
}

// readDiskText returns the content of all files of the nodes that have role.
func (c *erasureClass) readDiskText(t *testing.T, role config.Role) string {
	var text strings.Builder
	for _, node := range c.cluster.Config.GetNodes(role) {
		requireSuccess(t, filepath.WalkDir(c.cluster.Config.GetDataDirectory(node), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "ballast" {
				return fs.SkipDir
			}
			// A directory has no content, and the node can remove a listed file.
			data, _ := os.ReadFile(path)
			text.Write(data)
			return nil
		}))
	}
	return text.String()
}

// useEveryFeature has a student whose ID, name and question start with marker answer both quizzes, ask, speak and replay.
func (c *erasureClass) useEveryFeature(t *testing.T, marker string, revealedQuiz, quiz class.EventIndex) {
	ctx, user := t.Context(), class.UserID(marker+"-student")
	token := requireValue(c.cluster.IssueToken(className, auth.RoleStudent, user, marker+"-name"))
	student := joinClassWithToken(t, c.cluster.GetAdminClient().GatewayURL, token, nil)
	student.waitForRecord(t, "sees the quiz", func() bool { return student.state.Prompts.Quiz.ID == quiz })
	requireSuccess(t, errors.Join(student.AnswerQuiz(ctx, quiz, 1), student.RaiseHand(ctx), student.AskQuestion(ctx, marker+"-question")))
	if err := student.AnswerQuiz(ctx, revealedQuiz, 1); !errors.Is(err, client.ErrLateAnswer) {
		t.Fatalf("the answer to a revealed quiz has the error %v, expected ErrLateAnswer", err)
	}
	questions := requireValue(c.teacher.ListQuestions(ctx, 0)).Questions
	requireSuccess(t, c.teacher.PublishQuestion(ctx, questions[len(questions)-1].ID))
	requireSuccess(t, c.teacher.InviteStudent(ctx, user))
	requireSuccess(t, student.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, student.AcceptInvitation(ctx))
	audio := synth.NewAudioSource(synth.GetReferenceMedia().Audio, synth.Origin{Author: speakerAuthor + uint32(len(c.voices))}, 1,
		client.ReadClock())
	var payloads []string
	for len(payloads) < 25 {
		time.Sleep(audio.GetDeadline().Sub(client.ReadClock()))
		frame := audio.GenerateFrame()
		if isSent, _ := student.PublishAudio(client.AudioInput{Capture: frame.Capture, Payload: frame.Payload}); isSent {
			payloads = append(payloads, string(frame.Payload))
		}
	}
	c.voices[marker] = payloads
	requireSuccess(t, c.newRecordingClient(auth.RoleStudent, user).ReportView(ctx, api.ViewReport{Seconds: 30}))
}

// requireMarkers checks that text has everything of the student with the marker "kept", and of "erased" all or, if isErased, nothing.
func (c *erasureClass) requireMarkers(t *testing.T, source, text string, isErased bool, kinds ...string) {
	t.Helper()
	hasData := func(marker, kind string) bool {
		if kind == "voice" {
			return slices.ContainsFunc(c.voices[marker], func(payload string) bool { return strings.Contains(text, payload) })
		}
		return strings.Contains(text, marker+"-"+kind)
	}
	for _, kind := range kinds {
		if hasKept, hasErased := hasData("kept", kind), hasData("erased", kind); !hasKept || hasErased == isErased {
			t.Errorf("in %s, the presence of the %s is %t for the kept student and %t for the erased one", source, kind, hasKept, hasErased)
		}
	}
}

// startErasureClass returns a class that two students have attended, and a function that has the floor nodes archive it early.
func startErasureClass(t *testing.T) (c *erasureClass, archiveClass func()) {
	directory := t.TempDir()
	launcher, flagPath := filepath.Join(directory, "launch"), filepath.Join(directory, "memory-is-full")
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1\" = floor ] && [ -e %q ]; then export GOMEMLIMIT=1MiB GOMAXPROCS=1; fi\nexec %q \"$@\"\n",
		flagPath, binaryPath)
	requireSuccess(t, os.WriteFile(launcher, []byte(script), 0o700))
	c = &erasureClass{startRecordedClassWithBinary(t, launcher), map[string][]string{}}
	requireOutput(t, c.cluster, "replica backup floor-1 before.backup", "")
	revealedQuiz := c.teacher.revealQuiz(t, c.teacher.openQuiz(t, 0))
	quiz := c.teacher.openQuiz(t, 0)
	c.useEveryFeature(t, "erased", revealedQuiz, quiz)
	c.useEveryFeature(t, "kept", revealedQuiz, quiz)
	requireCommandFailure(t, c.cluster, "student erase erased-student", "the class is running")
	c.endAndVerify(t)
	c.requireMarkers(t, "the API", c.readServedText(t, "south"), false, "student", "name", "question", "voice")
	c.requireMarkers(t, "the recorders", c.readDiskText(t, config.RoleRecorder), false, "student", "name", "question", "voice")
	return c, func() {
		// While one replica's memory is full, a class leaves memory 30 s after its end.
		full := c.cluster.Config.GetNodes(config.RoleFloor)[2]
		requireSuccess(t, errors.Join(os.WriteFile(flagPath, nil, 0o600), c.cluster.KillNode(full.ID), c.cluster.StartNode(full.ID)))
		time.Sleep(2*attendance.MaxReportDelay + 10*time.Second)
		waitForOutput(t, c.cluster, "class events", api.EventAttendanceFinalized)
		requireSuccess(t, os.Remove(flagPath))
	}
}

func TestErasureRemovesOneStudentFromRepliesAndReplicas(t *testing.T) {
	t.Parallel()
	c, archiveClass := startErasureClass(t)
	ctx, admin := t.Context(), c.cluster.GetAdminClient()
	requireSuccess(t, c.newRecordingClient(auth.RoleStudent, "erased-viewer").ReportView(ctx, api.ViewReport{Seconds: 30}))
	requireCommandFailure(t, c.cluster, "student erase erased-viewer", "accepts reports of attendance")
	archiveClass()
	getKeptRow := func() api.StudentAttendance {
		rows := requireValue(admin.GetAttendance(ctx, className, 0)).Students
		return rows[slices.IndexFunc(rows, func(row api.StudentAttendance) bool { return row.User == "kept-student" })]
	}
	keptRow := getKeptRow()
	requireOutput(t, c.cluster, "replica backup floor-1 unerased.backup", "")
	// This fills the other gateway's caches.
	c.readServedText(t, "south")

	absent := c.cluster.Config.GetNodes(config.RoleFloor)[2]
	requireSuccess(t, errors.Join(c.cluster.KillNode(absent.ID), c.cluster.KillNode(c.recorders[1].ID)))
	output, err := runCommand(t, filepath.Dir(c.cluster.ConfigPath), "student erase erased-student")
	for _, expected := range []string{"Erased from class", "recorder-2 does not answer", "floor-3 does not answer", "backups"} {
		if err == nil || !strings.Contains(output, expected) {
			t.Errorf("the erasure prints %q with the error %v, expected a failure with %q", output, err, expected)
		}
	}
	if c.hasErasedData(t, 0) {
		t.Error("the running recorder has data of the student after confirming the erasure")
	}
	requireSuccess(t, errors.Join(c.cluster.StartNode(absent.ID), c.cluster.StartNode(c.recorders[1].ID)))
	c.waitForRecorders(t, "both have the same objects, and none of an erased student", func(node api.NodeStatus) bool {
		return !c.hasErasedData(t, 0) && !c.hasErasedData(t, 1) && len(node.Report.Recorder.UnsavedClasses) == 0
	})
	requireCommandFailure(t, c.cluster, "student erase erased-student", "no class has data")
	requireOutput(t, c.cluster, "class audit "+className, "erase")
	waitForOutput(t, c.cluster, "class events", api.EventRecordingReady)
	backupPath := filepath.Join(t.TempDir(), "backup")
	waitUntil(t, "the restarted replica has written a backup", func() bool {
		_, err := runCommand(t, filepath.Dir(c.cluster.ConfigPath), "replica backup "+absent.Name+" "+backupPath)
		return err == nil
	})
	backup := requireValue(io.ReadAll(requireValue(gzip.NewReader(bytes.NewReader(requireValue(os.ReadFile(backupPath)))))))
	c.requireMarkers(t, "the backup", string(backup), true, "name", "question")
	// This student has only watched the recording, so no ban or audit record has the ID.
	if index := bytes.Index(backup, []byte("erased-viewer")); index >= 0 {
		t.Errorf("a backup from after the erasure has the student's ID after %q", backup[max(index-20, 0):index])
	}
	for _, region := range []string{"north", "south"} {
		c.requireMarkers(t, "the API", c.readServedText(t, region), true, "student", "name", "question", "voice", "")
	}
	c.requireMarkers(t, "the recorders", c.readDiskText(t, config.RoleRecorder), true, "student", "name", "question", "voice", "")
	if row := getKeptRow(); !reflect.DeepEqual(row, keptRow) {
		t.Errorf("the other student's row has changed from %+v to %+v", keptRow, row)
	}
	waitUntil(t, "no file of a floor node has the student's name or question", func() bool {
		text := c.readDiskText(t, config.RoleFloor)
		return !strings.Contains(text, "erased-name") && !strings.Contains(text, "erased-question")
	})

	restoreFloorNodes(ctx, t, c.cluster, "unerased.backup", func() {})
	waitUntil(t, "the gateway has repeated the erasure", func() bool {
		restored, err := admin.GetAttendance(ctx, className, 0)
		return err == nil && len(restored.Students) > 0 &&
			!slices.ContainsFunc(restored.Students, func(row api.StudentAttendance) bool { return row.User == "erased-student" })
	})
	// The reply omits the student even before that.
	waitForOutput(t, c.cluster, "class audit "+className, "rollback")
	if row := getKeptRow(); !reflect.DeepEqual(row, keptRow) {
		t.Errorf("after the restore, the other student's row has changed from %+v to %+v", keptRow, row)
	}
	c.requireMarkers(t, "the API", c.readServedText(t, "north"), true, "student", "name", "question", "voice", "")
}

func TestErasureAndDeletionReachRecordingsThatARestoredBackupLacks(t *testing.T) {
	t.Parallel()
	c, _ := startErasureClass(t)
	ctx, admin := t.Context(), c.cluster.GetAdminClient()
	restoreFloorNodes(ctx, t, c.cluster, "before.backup", func() {})
	original := waitForSuccessor(t, admin).PredecessorID
	requireSuccess(t, admin.EndClass(ctx, className))
	requireCommandFailure(t, c.cluster, "student erase erased-student", "Erased from class")
	c.requireMarkers(t, "the recorders", c.readDiskText(t, config.RoleRecorder), true, "student", "name", "question", "voice", "")

	requireOutput(t, c.cluster, fmt.Sprint("class delete ", className, " --id ", original), "cannot reach backups")
	waitUntil(t, "no file has anything of either student", func() bool {
		text := c.readDiskText(t, config.RoleFloor) + c.readDiskText(t, config.RoleRecorder)
		return !strings.Contains(text, "erased-") && !strings.Contains(text, "kept-")
	})

	// A restore can also unset is_recorded of a class that has a recording, and drop a class altogether.
	unrecorded := requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: "unrecorded"}))
	const orphanedID = 7
	for _, id := range []class.ID{unrecorded.ID, orphanedID} {
		object := recording.NewObject(recording.Key{Class: id, Track: recording.TrackCaptions}, fmt.Append(nil, "captions-of-", id))
		requireSuccess(t, archive.NewDirectoryStore(c.cluster.Config.GetDataDirectory(c.recorders[1])).WriteObject(ctx, object))
	}
	requireSuccess(t, errors.Join(admin.EndClass(ctx, unrecorded.Name), c.cluster.KillNode(c.recorders[1].ID)))
	requireOutput(t, c.cluster, "class delete unrecorded", "Pending: recorder-2 does not answer")
	requireSuccess(t, c.cluster.StartNode(c.recorders[1].ID))
	waitUntil(t, "the recorder has removed the deleted class", func() bool {
		return !strings.Contains(c.readDiskText(t, config.RoleRecorder), fmt.Sprint("captions-of-", unrecorded.ID))
	})
	waitForOutput(t, c.cluster, "status", fmt.Sprintf("floor control lacks class ID %d,", orphanedID))
	requireCommandFailure(t, c.cluster, "student erase erased-student", fmt.Sprintf("floor control lacks class ID %d,", orphanedID))
}

// hasErasedData reports whether a recorder stores an object with the name, the question, the voice or a view of an erased student.
func (c *erasureClass) hasErasedData(t *testing.T, recorderIndex int) bool {
	objects := c.readObjects(t, recorderIndex)
	stored := requireValue(json.Marshal(requireValue(recording.MergeObjects(objects))[0].Entries))
	for _, entry := range requireValue(recording.MergeObjects(objects))[0].Entries {
		stored = append(stored, entry.Checkpoint...)
	}
	for _, object := range objects {
		stored = append(stored, object.Data...)
	}
	return bytes.Contains(stored, []byte("erased-"))
}
