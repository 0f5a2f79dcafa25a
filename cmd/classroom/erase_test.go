package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/recording"
)

// readServedText returns the attendance, the questions and the recording's events as the API serves them.
func (c *recordedClass) readServedText(t *testing.T) string {
	ctx, teacher := t.Context(), c.newRecordingClient(auth.RoleTeacher, "teacher")
	var text strings.Builder
	fmt.Fprint(&text, requireValue(teacher.GetAttendance(ctx, className, 0)), requireValue(teacher.GetQuestions(ctx, className, 0)))
	for _, segments := range requireValue(teacher.GetManifest(ctx)).Ranges {
		for number := segments.First; number < segments.First+segments.Count; number++ {
			for _, kind := range []string{api.FileMain, api.FileState} {
				text.Write(requireValue(teacher.ReadFile(ctx, api.GetRecordingFileName(segments.LogEpoch, number, kind))))
			}
		}
	}
	return text.String()
}

func TestErasureRemovesOneStudentFromRepliesAndReplicas(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), startRecordedClass(t)
	token := requireValue(c.cluster.IssueToken(className, auth.RoleStudent, "erased-student", "erased-name"))
	erased := joinClassWithToken(t, c.cluster.GetAdminClient().GatewayURL, token, nil)
	kept := joinClass(t, c.cluster, "north", auth.RoleStudent, "kept-student")
	requireSuccess(t, erased.AskQuestion(ctx, "erased-question"))
	requireSuccess(t, kept.AskQuestion(ctx, "kept-question"))
	requireSuccess(t, c.teacher.PublishQuestion(ctx, requireValue(c.teacher.ListQuestions(ctx, 0)).Questions[0].ID))
	requireSuccess(t, c.teacher.InviteStudent(ctx, "erased-student"))
	requireSuccess(t, erased.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, erased.AcceptInvitation(ctx))
	erased.startPublishing(t, speakerAuthor, synth.GetReferenceMedia().StudentVideo)
	requireSuccess(t, c.newRecordingClient(auth.RoleStudent, "erased-viewer").ReportView(ctx, api.ViewReport{Seconds: 30}))
	waitUntil(t, "a recorder has the voice", func() bool { return c.hasTrack(t, 0, recording.TrackVoices) })
	requireCommandFailure(t, c.cluster, "student erase erased-student", "running or have just ended")
	c.endAndVerify(t)
	time.Sleep(2 * attendance.MaxReportDelay)
	if count := strings.Count(c.readServedText(t), "erased-question"); count < 2 {
		t.Fatalf("the question is served %d times before the erasure, expected it in the list and in the recording", count)
	}

	absent := c.cluster.Config.GetNodes(config.RoleFloor)[2]
	requireSuccess(t, c.cluster.KillNode(absent.ID))
	requireOutput(t, c.cluster, "student erase erased-viewer", "Erased from class")
	requireSuccess(t, c.cluster.KillNode(c.recorders[1].ID))
	requireOutput(t, c.cluster, "student erase erased-student", "Erased from class")
	requireCommandFailure(t, c.cluster, "student erase erased-student", "no class has data")
	waitUntil(t, "the running recorder has obeyed", func() bool { return !c.hasErasedData(t, 0) })
	requireSuccess(t, errors.Join(c.cluster.StartNode(absent.ID), c.cluster.StartNode(c.recorders[1].ID)))
	admin := c.cluster.GetAdminClient()
	boardURL := admin.GatewayURL + api.ClassesPath + "/" + className + "/board.pdf"
	if status, _, reply := sendEndpointRequest(t, http.MethodGet, boardURL, admin.AdminToken, "", ""); status != http.StatusOK {
		t.Errorf("the redacted board has status %d: %s", status, reply)
	}
	requireOutput(t, c.cluster, "class audit "+className, "erase")
	waitForOutput(t, c.cluster, "class events", api.EventRecordingReady)
	waitForOutput(t, c.cluster, "class events", api.EventAttendanceFinalized)
	c.waitForRecorders(t, "both have the same objects, and none of an erased student", func(node api.NodeStatus) bool {
		return !c.hasErasedData(t, 0) && !c.hasErasedData(t, 1) && len(node.Report.Recorder.UnsavedClasses) == 0
	})
	backupPath := filepath.Join(t.TempDir(), "backup")
	waitUntil(t, "the restarted replica has written a backup", func() bool {
		_, err := runCommand(t, filepath.Dir(c.cluster.ConfigPath), "replica backup "+absent.Name+" "+backupPath)
		return err == nil
	})
	backup := requireValue(io.ReadAll(requireValue(gzip.NewReader(bytes.NewReader(requireValue(os.ReadFile(backupPath)))))))
	for source, text := range map[string]string{"the API": c.readServedText(t), "the backup": string(backup)} {
		for _, word := range []string{"erased-question", "erased-name", "kept-question", "kept-student"} {
			if isPresent := strings.Contains(text, word); isPresent != strings.HasPrefix(word, "kept") {
				t.Errorf("the presence of %q in %s is %t", word, source, isPresent)
			}
		}
	}
	if strings.Contains(c.readServedText(t), "erased-") {
		t.Error("the API serves the ID of an erased student")
	}
}

// hasErasedData reports whether a recorder stores a voice, or an object that names an erased student.
func (c *recordedClass) hasErasedData(t *testing.T, recorderIndex int) bool {
	objects := c.readObjects(t, recorderIndex)
	stored := requireValue(json.Marshal(requireValue(recording.MergeObjects(objects))[0].Entries))
	for _, entry := range requireValue(recording.MergeObjects(objects))[0].Entries {
		stored = append(stored, entry.Checkpoint...)
	}
	for _, object := range objects {
		stored = append(stored, object.Data...)
	}
	return bytes.Contains(stored, []byte("erased-")) || c.hasTrack(t, recorderIndex, recording.TrackVoices)
}
