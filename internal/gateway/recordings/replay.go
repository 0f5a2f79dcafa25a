package recordings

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
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/quality"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/recording"
)

const (

	// deviceCount bounds the views of one student, and maxViewSeconds one view.
	deviceCount, maxViewSeconds = 1024, 1_000_000
	// maxAddedSeconds bounds what one report adds to the usage. A download can have been played offline for hours.
	maxAddedSeconds = 12 * 60 * 60
)

// convertReplayError returns nil for nil.
func convertReplayError(err error) error {
	if errors.Is(err, replay.ErrUnavailable) {
		return httpapi.NewError(
			http.StatusServiceUnavailable,
			api.CodeUnavailable,
			"%s; repeat the request",
			strings.ReplaceAll(err.Error(), "\n", ": "),
		)
	}
	return err
}

// GetManifest returns what a player needs before it requests the files of a recording.
func (s *Service) GetManifest(ctx context.Context, request *http.Request) (any, error) {
	record, err := s.authorizeReplay(ctx, request)
	if err != nil {
		return nil, err
	}
	manifest := api.Recording{
		Name: record.Name, ID: record.Route.ID, Title: store.ConvertRecord(*record).GetTitle(), State: store.GetRecordingState(record),
		Revision: record.Recording.Revision, HasCaptions: s.GetLibrary().HasCaptions(ctx, record),
		Course: record.Schedule.Course, Start: store.ConvertRecord(*record).GetPlannedStart(),
		ErasedVoiceCount: len(record.Recording.ErasedUsers), ErasedNameCount: countErasedNames(&record.Recording),
	}
	claims := httpapi.GetClaims(ctx)
	manifest.RefusesDownload = claims.Role == auth.RoleStudent && record.Schedule.RefusesDownloads
	if record.Schedule.HasViewerCode {
		manifest.ViewerCode = api.ViewerCodeKey(record.Schedule.ViewerCodeKey).ComputeCode(claims.Role, claims.User)
	}
	if claims.Role == auth.RoleStudent && claims.SessionClass == 0 {
		manifest.SessionToken, err = s.tokens.IssueSessionToken(claims, record.Route.ID)
	}
	if err == nil {
		manifest.RecordingTimeline, err = s.GetLibrary().ReadTimeline(ctx, record)
	}
	if err == nil && manifest.DurationSeconds == 0 && record.Milestones&directory.MilestoneRecordingReady != 0 {
		err = s.newMissingRecordingError(ctx, record)
	}
	return manifest, convertReplayError(err)
}

// newMissingRecordingError describes a recording whose timeline is empty, although it had content when it became ready.
func (s *Service) newMissingRecordingError(ctx context.Context, record *directory.ClassRecord) error {
	if isStored, err := s.GetLibrary().HasSegments(ctx, record.Route.ID); isStored || err != nil {
		return cmp.Or(err, replay.ErrUnavailable)
	}
	return httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
		"no recorder has the recording of class %q with ID %d; it was deleted after a restored backup was taken, or every copy is lost",
		record.Name, record.Route.ID)
}

// fileReply is a file of a recording. It is private, so that a proxy caches it only if it is configured to check each request.
type fileReply replay.File

// WriteReply implements httpapi.FileWriter.
func (r fileReply) WriteReply(w http.ResponseWriter) {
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

// GetRecordingFile returns one file of a recording.
func (s *Service) GetRecordingFile(ctx context.Context, request *http.Request) (any, error) {
	// Without it, a cache would answer with the file of an earlier class that had the same name and other bans.
	if id, err := httpapi.ParseParameter(request, "id", 32, "the ID of a class"); id == 0 {
		return nil, cmp.Or(err, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, `parameter "id" is required`))
	}
	record, err := s.AuthorizeRevision(ctx, request)
	if err != nil {
		return nil, err
	}
	file, err := s.GetLibrary().ReadFile(ctx, record, request.PathValue("file"))
	if errors.Is(err, replay.ErrNoFile) {
		return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "the recording has no file %q", request.PathValue("file"))
	}
	if err == nil && file.IsGzip && !strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		var reader *gzip.Reader
		if reader, err = gzip.NewReader(bytes.NewReader(file.Data)); err == nil {
			file.Data, err = io.ReadAll(reader)
		}
		file.IsGzip = false
	}
	if err == nil {
		s.usage.AddUsage(record.Route.ID,
			quality.Usage{Name: record.Name, Course: record.Schedule.Course, ReplayBytes: uint64(len(file.Data))})
	}
	return fileReply(file), convertReplayError(err)
}

// AddView ignores the reports of teachers and moderators, who have no attendance.
func (s *Service) AddView(ctx context.Context, request *http.Request) (any, error) {
	record, err := s.authorizeReplay(ctx, request)
	if err != nil {
		return nil, err
	}
	if !record.MayHaveRun() {
		return nil, httpapi.NewError(http.StatusConflict, api.CodeRefused, "class %q has not taken place, so it has no replay", record.Name)
	}
	return httpapi.DecodeBody(func(ctx context.Context, report api.ViewReport) (done struct{}, err error) {
		if report.Device < 0 || report.Device >= deviceCount || report.Seconds < 1 || report.Seconds > maxViewSeconds {
			return done, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
				`fields "device" and "seconds" are %d and %d, expected 0 to %d and 1 to %d`, report.Device, report.Seconds, deviceCount-1,
				maxViewSeconds)
		}
		if report.AddedSeconds < 0 || report.AddedSeconds > report.Seconds {
			return done, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, `field "added_seconds" is %d, expected 0 to %d`,
				report.AddedSeconds, report.Seconds)
		}
		claims := httpapi.GetClaims(ctx)
		if claims.Role != auth.RoleStudent {
			return done, nil
		}
		view := recording.View{User: claims.User, Name: claims.Name, Seconds: report.Seconds}
		err = s.GetLibrary().AddViews(record.Route.ID, recording.Views{fmt.Sprint(report.Device, "/", view.User): view})
		if err == nil {
			replayMs := 1000 * uint64(min(report.AddedSeconds, maxAddedSeconds))
			s.usage.AddUsage(record.Route.ID, quality.Usage{Name: record.Name, Course: record.Schedule.Course, ReplayMs: replayMs})
		}
		return done, convertReplayError(err)
	})(ctx, request)
}

// AddReplaySeconds completes the attendance of a recorded class, also with the students who have only played its recording.
func (s *Service) AddReplaySeconds(ctx context.Context, report *api.Attendance, hiddenUsers []class.UserID) {
	totals, isComplete := s.GetLibrary().SumViews(ctx, report.Class.ID)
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
func (s *Service) readFinalBoard(ctx context.Context, record *directory.ClassRecord) (recording.FinalBoard, error) {
	final, err := httpapi.RunLimited(ctx, s.store.BoardReads, 1, func() (final recording.FinalBoard, err error) {
		state, err := s.store.ReadBoard(ctx, *record)
		if err != nil {
			return final, err
		}
		shown, err := s.store.ReadShownPages(ctx, *record)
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
