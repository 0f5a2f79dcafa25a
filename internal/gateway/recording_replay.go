package gateway

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/recording"
)

const (
	recordingPath       = classPath + "/recording"
	recordingFilePath   = recordingPath + "/files/{file}"
	recordingAccessPath = recordingPath + "/access"
	viewsPath           = recordingPath + "/views"
	voicePath           = recordingPath + "/voices/{user}"
	captionsPath        = recordingPath + "/captions"

	// deviceCount bounds the views of one student, and maxViewSeconds one view.
	deviceCount, maxViewSeconds = 1024, 1_000_000
)

// getRecordingOperations returns the part of getOperations below recordingPath.
func (g *Gateway) getRecordingOperations() map[string]apiHandler {
	return map[string]apiHandler{
		"GET " + recordingPath:     g.getManifest,
		"GET " + recordingFilePath: g.getRecordingFile,
		"POST " + viewsPath:        g.addView,
		"GET " + recordingAccessPath: func(ctx context.Context, request *http.Request) (any, error) {
			_, err := g.authorizeReplay(ctx, request)
			return struct{}{}, err
		},
		"PATCH " + recordingPath:  g.setRecordingState,
		"PUT " + captionsPath:     g.setCaptions,
		"DELETE " + captionsPath:  g.deleteCaptions,
		"DELETE " + recordingPath: g.confirmRemoval(g.deleteRecording, false),
		"DELETE " + voicePath:     g.confirmRemoval(g.eraseVoice, false),
		"GET " + downloadPath:     g.newDownloadHandler(),
	}
}

// convertReplayError returns nil for nil.
func convertReplayError(err error) error {
	if errors.Is(err, replay.ErrUnavailable) {
		return newError(
			http.StatusServiceUnavailable,
			api.CodeUnavailable,
			"%s; repeat the request",
			strings.ReplaceAll(err.Error(), "\n", ": "),
		)
	}
	return err
}

func (g *Gateway) getManifest(ctx context.Context, request *http.Request) (any, error) {
	record, err := g.authorizeReplay(ctx, request)
	if err != nil {
		return nil, err
	}
	manifest := api.Recording{
		Name: record.Name, ID: record.Route.ID, Title: ConvertRecord(*record).GetTitle(), State: getRecordingState(record),
		Revision: record.Recording.Revision, HasCaptions: g.getLibrary().HasCaptions(ctx, record),
		Course: record.Schedule.Course, Start: ConvertRecord(*record).GetPlannedStart(),
		ErasedVoiceCount: len(record.Recording.ErasedUsers), ErasedNameCount: countErasedNames(&record.Recording),
	}
	if claims := getClaims(ctx); claims.Role == auth.RoleStudent && claims.SessionClass == 0 {
		manifest.SessionToken, err = g.issueSessionToken(claims, record.Route.ID)
	}
	if err == nil {
		manifest.RecordingTimeline, err = g.getLibrary().ReadTimeline(ctx, record)
	}
	if err == nil && manifest.DurationSeconds == 0 && record.Milestones&floordirectory.MilestoneRecordingReady != 0 {
		err = g.newMissingRecordingError(ctx, record)
	}
	return manifest, convertReplayError(err)
}

// newMissingRecordingError describes a recording whose timeline is empty, although it had content when it became ready.
func (g *Gateway) newMissingRecordingError(ctx context.Context, record *floordirectory.ClassRecord) error {
	if isStored, err := g.getLibrary().HasSegments(ctx, record.Route.ID); isStored || err != nil {
		return cmp.Or(err, replay.ErrUnavailable)
	}
	return newError(http.StatusNotFound, api.CodeNotFound,
		"no recorder has the recording of class %q with ID %d; it was deleted after a restored backup was taken, or every copy is lost",
		record.Name, record.Route.ID)
}

// fileReply is a file of a recording. It is private, so that a proxy caches it only if it is configured to check each request.
type fileReply replay.File

func (r fileReply) writeReply(w http.ResponseWriter) {
	w.Header().Set("Content-Type", r.ContentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(r.Data)))
	w.Header().Set("Cache-Control", fmt.Sprintf("private, max-age=%.0f", replay.FileLifetime.Seconds()))
	w.Header().Set("Vary", "Accept-Encoding")
	if r.IsGzip {
		w.Header().Set("Content-Encoding", "gzip")
	}
	// Writing fails only if the client has gone.
	_, _ = w.Write(r.Data)
}

func (g *Gateway) getRecordingFile(ctx context.Context, request *http.Request) (any, error) {
	// Without it, a cache would answer with the file of an earlier class that had the same name and other bans.
	if id, err := parseParameter(request, "id", 32, "the ID of a class"); id == 0 {
		return nil, cmp.Or(err, newError(http.StatusBadRequest, api.CodeInvalidRequest, `parameter "id" is required`))
	}
	record, err := g.authorizeRevision(ctx, request)
	if err != nil {
		return nil, err
	}
	file, err := g.getLibrary().ReadFile(ctx, record, request.PathValue("file"))
	if errors.Is(err, replay.ErrNoFile) {
		return nil, newError(http.StatusNotFound, api.CodeNotFound, "the recording has no file %q", request.PathValue("file"))
	}
	if err == nil && file.IsGzip && !strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		var reader *gzip.Reader
		if reader, err = gzip.NewReader(bytes.NewReader(file.Data)); err == nil {
			file.Data, err = io.ReadAll(reader)
		}
		file.IsGzip = false
	}
	return fileReply(file), convertReplayError(err)
}

// addView ignores the reports of teachers and moderators, who have no attendance.
func (g *Gateway) addView(ctx context.Context, request *http.Request) (any, error) {
	record, err := g.authorizeReplay(ctx, request)
	if err != nil {
		return nil, err
	}
	if !record.MayHaveRun() {
		return nil, newError(http.StatusConflict, api.CodeRefused, "class %q has not taken place, so it has no replay", record.Name)
	}
	return decodeBody(func(ctx context.Context, report api.ViewReport) (done struct{}, err error) {
		if report.Device < 0 || report.Device >= deviceCount || report.Seconds < 1 || report.Seconds > maxViewSeconds {
			return done, newError(http.StatusBadRequest, api.CodeInvalidRequest,
				`fields "device" and "seconds" are %d and %d, expected 0 to %d and 1 to %d`, report.Device, report.Seconds, deviceCount-1,
				maxViewSeconds)
		}
		claims := getClaims(ctx)
		if claims.Role != auth.RoleStudent {
			return done, nil
		}
		view := recording.View{User: claims.User, Name: claims.Name, Seconds: report.Seconds}
		return done, convertReplayError(
			g.getLibrary().AddViews(record.Route.ID, recording.Views{fmt.Sprint(report.Device, "/", view.User): view}),
		)
	})(ctx, request)
}

// addReplaySeconds completes the attendance of a recorded class, also with the students who have only played its recording.
func (g *Gateway) addReplaySeconds(ctx context.Context, report *api.Attendance, hiddenUsers []class.UserID) {
	totals, isComplete := g.getLibrary().SumViews(ctx, report.Class.ID)
	maps.DeleteFunc(totals, func(user class.UserID, _ recording.View) bool {
		return recording.ListsUser(report.Class.ID, hiddenUsers, user)
	})
	report.Class.IsRecorded, report.IsReplayIncomplete = true, !isComplete
	for index := range report.Students {
		student := &report.Students[index]
		student.ReplaySeconds = totals[student.User].Seconds
		delete(totals, student.User)
	}
	for _, view := range totals {
		report.Students = append(report.Students,
			api.StudentAttendance{User: view.User, Name: view.Name, ReplaySeconds: view.Seconds, Answers: make([]int, len(report.Quizzes))})
	}
	slices.SortFunc(report.Students, func(a, b api.StudentAttendance) int { return cmp.Compare(a.User, b.User) })
}

// readFinalBoard implements replay.ReadFinalBoard.
func (g *Gateway) readFinalBoard(ctx context.Context, record *floordirectory.ClassRecord) (recording.FinalBoard, error) {
	final, err := runLimited(ctx, g.exports.notesReads, 1, func() (final recording.FinalBoard, err error) {
		state, err := g.readBoard(ctx, *record)
		if err != nil {
			return final, err
		}
		shown, err := g.readShownPages(ctx, *record)
		if err != nil {
			return final, err
		}
		final.Board = &state.Board
		for page := range uint16(state.Board.GetPageCount()) {
			if shown.Contains(page, state.Index) {
				final.ShownPages = append(final.ShownPages, page)
			}
		}
		return final, nil
	})
	if refusal := new(api.Error); errors.As(err, &refusal) && refusal.Status < http.StatusInternalServerError {
		// A restore has lost the board, so the repair marks what the recording alone cannot confirm.
		return recording.FinalBoard{}, nil
	}
	return final, err
}
