package system

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/recording"
)

func (c *recordedClass) newRecordingClient(role auth.Role, user class.UserID) api.RecordingClient {
	apiClient := *c.cluster.GetAdminClient()
	claims := auth.Claims{Class: className, Role: role, User: user, Name: "Name", Expiry: time.Now().Add(time.Hour)}
	apiClient.AdminToken = requireValue(signToken(c.cluster.Config, claims))
	return api.RecordingClient{Client: &apiClient, ClassName: className, ClassID: c.teacher.GetClass().ID}
}

func (c *recordedClass) hasTrack(t *testing.T, recorderIndex int, track recording.Track) bool {
	return slices.ContainsFunc(c.readObjects(t, recorderIndex), func(object recording.Object) bool {
		return strings.Contains(object.Path, string(track))
	})
}

func TestCommandsManageEveryCopyOfARecording(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), startRecordedClass(t)
	directory, student := filepath.Dir(c.cluster.ConfigPath), c.newRecordingClient(auth.RoleStudent, "absent")
	requireFailure := func(commandLine, expected string) {
		t.Helper()
		if output, err := runCommand(t, directory, commandLine); err == nil || !strings.Contains(output+err.Error(), expected) {
			t.Errorf("%s prints %q with error %v, expected %q", commandLine, output, err, expected)
		}
	}
	requireRefusal := func(person api.RecordingClient, code string) {
		t.Helper()
		_, err := person.GetManifest(ctx)
		requireGatewayError(t, err, code)
		_, err = person.ReadFile(ctx, api.FileStrokes)
		requireGatewayError(t, err, code)
	}
	speaker := joinClass(t, c.cluster, "north", auth.RoleStudent, "speaker")
	requireSuccess(t, speaker.RaiseHand(ctx))
	requireSuccess(t, c.teacher.InviteStudent(ctx, "speaker"))
	requireSuccess(t, speaker.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, speaker.AcceptInvitation(ctx))
	speaker.startPublishing(t, speakerAuthor, synth.GetReferenceMedia().StudentVideo)
	requireValue(runCommand(t, directory, "student ban "+className+" banned"))
	requireRefusal(c.newRecordingClient(auth.RoleStudent, "banned"), api.CodeBanned)
	requireFailure("recording delete "+className, "is running")
	_, deletionErr := c.newRecordingClient(auth.RoleTeacher, "teacher").DeleteRecording(ctx)
	for _, err := range []error{student.SetState(ctx, api.RecordingUnpublished), student.DeleteCaptions(ctx), deletionErr} {
		requireGatewayError(t, err, api.CodeForbidden)
	}

	var reports errgroup.Group
	for _, report := range []api.ViewReport{
		{Seconds: 30, AddedSeconds: 30}, {Seconds: 90, AddedSeconds: 60}, {Seconds: 90}, {Device: 7, Seconds: 5},
	} {
		reports.Go(func() error { return student.ReportView(ctx, report) })
	}
	requireSuccess(t, reports.Wait())
	requireGatewayError(t, student.ReportView(ctx, api.ViewReport{Seconds: -1}), api.CodeInvalidRequest)
	waitUntil(t, "both recorders have the voice", func() bool {
		return c.hasTrack(t, 0, recording.TrackVoices) && c.hasTrack(t, 1, recording.TrackVoices)
	})
	c.endAndVerify(t)

	const captions = "\uFEFFWEBVTT\r\n\r\n1\r\n00:00:01.000 --> 00:00:02.000\r\nHello\r\n"
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "right.vtt"), []byte(captions), 0o600))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "wrong.srt"), []byte("1\n00:00:01,000 --> 00:00:02,000\nHello\n"), 0o600))
	requireValue(runCommand(t, directory, "recording captions --file right.vtt "+className))
	requireFailure("recording captions --file wrong.srt "+className, "expected WebVTT")
	if stored := requireValue(student.ReadFile(ctx, api.FileCaptions)); string(stored) != captions {
		t.Errorf("captions = %q, expected %q", stored, captions)
	}
	for _, arguments := range []string{"usage --from 2020-01-01", "class usage " + className} {
		if output := requireValue(runCommand(t, directory, arguments)); !regexp.MustCompile(`(?m) [1-9]\d+ +1\.5$`).MatchString(output) {
			t.Errorf("classroom %s prints %q, expected the replay's bytes and 1.5 minutes", arguments, output)
		}
	}
	requireValue(runCommand(t, directory, "recording captions --remove "+className))
	requireValue(runCommand(t, directory, "recording unpublish "+className))
	requireRefusal(student, api.CodeForbidden)
	requireValue(c.newRecordingClient(auth.RoleModerator, "moderator").GetManifest(ctx))
	if listed := requireValue(runCommand(t, directory, "recording list")); !strings.Contains(listed, "unpublished") {
		t.Errorf("the list is %q, expected an unpublished recording", listed)
	}
	requireValue(runCommand(t, directory, "recording publish "+className))
	if manifest := requireValue(student.GetManifest(ctx)); manifest.HasCaptions || manifest.DurationSeconds == 0 {
		t.Errorf("manifest = %+v", manifest)
	}

	requireFailure("recording erase "+className+" speeker", `no voice of student "speeker"`)
	for _, step := range []struct {
		commandLine   string
		removed, kept recording.Track
	}{
		{"recording erase " + className + " speaker", recording.TrackVoices, recording.TrackAudio},
		{"recording delete " + className, recording.TrackAudio, recording.TrackViews},
	} {
		requireSuccess(t, c.cluster.KillNode(c.recorders[1].ID))
		requireValue(runCommand(t, directory, step.commandLine))
		waitUntil(t, "the running recorder has obeyed "+step.commandLine, func() bool { return !c.hasTrack(t, 0, step.removed) })
		requireSuccess(t, c.cluster.StartNode(c.recorders[1].ID))
		c.waitForRecorders(t, "both have obeyed "+step.commandLine, func(node api.NodeStatus) bool {
			return !c.hasTrack(t, 0, step.removed) && !c.hasTrack(t, 1, step.removed) && c.hasTrack(t, 1, step.kept) &&
				len(node.Report.Recorder.UnsavedClasses) == 0
		})
	}
	requireRefusal(student, api.CodeNotFound)
	report := requireValue(runCommand(t, directory, "class attendance "+className))
	if !strings.Contains(report, ",Seconds replayed") || !strings.Contains(report, "absent,Name,,,0,0,0,0,95") {
		t.Errorf("the attendance is %q, expected 95 s replayed by the absent student", report)
	}
}
