package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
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
	"zuhra.academy/classroom/internal/harness/knownbug"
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
	for _, user := range []string{"erased-student", "erased-viewer"} {
		requireOutput(t, c.cluster, "student erase "+user, "Erased from class")
		requireCommandFailure(t, c.cluster, "student erase "+user, "no class has data")
	}
	requireSuccess(t, c.cluster.StartNode(absent.ID))
	requireOutput(t, c.cluster, "class audit "+className, "erase")
	waitForOutput(t, c.cluster, "class events", api.EventRecordingReady)
	waitForOutput(t, c.cluster, "class events", api.EventAttendanceFinalized)
	waitUntil(t, "no recorder has the voice", func() bool {
		return !c.hasTrack(t, 0, recording.TrackVoices) && !c.hasTrack(t, 1, recording.TrackVoices)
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
	var remnant error
	for _, object := range c.readObjects(t, 0) {
		if strings.Contains(object.Path, string(recording.TrackViews)) && bytes.Contains(object.Data, []byte("erased-viewer")) {
			remnant = fmt.Errorf("the object %s names an erased student", object.Path)
		}
	}
	knownbug.ExpectFailure(t, "K95", remnant)
}
