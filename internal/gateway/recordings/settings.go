package recordings

import (
	"context"
	"errors"
	"io"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/recording/captions"
)

const (
	// MaxCaptionsSize is ten times the captions of a two-hour lecture.
	MaxCaptionsSize = 2 << 20
	// maxErasedUserCount bounds the size of a class's record in the directory.
	maxErasedUserCount = 256
)

// changeRecording applies change to the settings of the class that request names.
func (s *Service) changeRecording(ctx context.Context, request *http.Request, change func(*directory.ClassRecord) error) (any, error) {
	found, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.store.ChangeRecord(ctx, found, func(record directory.ClassRecord) (directory.Command, error) {
		err := CheckRecordingExists(&record)
		if err == nil {
			err = change(&record)
		}
		record.Recording.Revision++
		return directory.Command{Operation: directory.OperationSetRecording, Recording: record.Recording}, err
	})
}

// SetRecordingState publishes or unpublishes a recording.
func (s *Service) SetRecordingState(ctx context.Context, request *http.Request) (any, error) {
	return httpapi.DecodeBody(func(ctx context.Context, change api.RecordingChange) (any, error) {
		if change.State != api.RecordingPublished && change.State != api.RecordingUnpublished {
			return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
				`field "state" is %q, expected %q or %q`, change.State,
				api.RecordingPublished, api.RecordingUnpublished)
		}
		return s.changeRecording(ctx, request, func(record *directory.ClassRecord) error {
			record.Recording.IsUnpublished = change.State == api.RecordingUnpublished
			return nil
		})
	})(ctx, request)
}

// DeleteRecording marks the recording of an ended class as deleted. The recorders then remove it.
func (s *Service) DeleteRecording(ctx context.Context, request *http.Request) (any, error) {
	return s.changeRecording(ctx, request, func(record *directory.ClassRecord) error {
		if !record.Ended {
			return httpapi.NewError(http.StatusConflict, api.CodeRefused,
				"class %q is running; end it before deleting its recording", record.Name)
		}
		record.Recording = directory.RecordingSettings{
			Revision: record.Recording.Revision, IsDeleted: true, HiddenUsers: record.Recording.HiddenUsers,
		}
		return s.store.CheckSelection(ctx, request, *record)
	})
}

// EraseVoice marks one student's voice as erased from a recording. The recorders then remove it.
func (s *Service) EraseVoice(ctx context.Context, request *http.Request) (any, error) {
	user := class.UserID(request.PathValue("user"))
	return s.changeRecording(ctx, request, func(record *directory.ClassRecord) error {
		erased := record.Recording.ErasedUsers
		if err := s.store.CheckSelection(ctx, request, *record); err != nil || recording.ListsUser(record.Route.ID, erased, user) {
			return err
		}
		// A mistyped ID must not pass for an erasure.
		switch isSpeaker, err := s.GetLibrary().HasSpeaker(ctx, record, user); {
		case err != nil:
			return convertReplayError(err)
		case !isSpeaker:
			return httpapi.NewError(
				http.StatusNotFound,
				api.CodeNotFound,
				"the recording of class %q has no voice of student %q",
				record.Name,
				user,
			)
		case len(erased) == maxErasedUserCount:
			return httpapi.NewError(
				http.StatusConflict,
				api.CodeRefused,
				"%d voices are erased, which is the limit; delete the recording",
				len(erased),
			)
		}
		record.Recording.ErasedUsers = recording.AddUser(record.Route.ID, erased, user)
		return nil
	})
}

// SetCaptions stores the WebVTT file in the request's body as the captions of a recording.
func (s *Service) SetCaptions(ctx context.Context, request *http.Request) (any, error) {
	data, err := io.ReadAll(request.Body)
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return nil, httpapi.NewError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "captions exceed %d bytes", MaxCaptionsSize)
	case err != nil:
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "read the captions: %s", err)
	}
	if _, err := captions.Parse(data); err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "expected WebVTT captions: %s", err)
	}
	ctx, cancel := httpapi.RestartTimeout(ctx, request)
	defer cancel()
	return s.changeRecording(ctx, request, func(record *directory.ClassRecord) error {
		key := recording.Key{Class: record.Route.ID, Track: recording.TrackCaptions, Number: record.Recording.Revision + 1}
		object := recording.NewObject(key, data)
		record.Recording.CaptionsPath = object.Path
		return convertReplayError(s.store.Recorders.WriteObject(ctx, object))
	})
}

// DeleteCaptions removes the captions of a recording.
func (s *Service) DeleteCaptions(ctx context.Context, request *http.Request) (any, error) {
	return s.changeRecording(ctx, request, func(record *directory.ClassRecord) error {
		record.Recording.CaptionsPath = ""
		return nil
	})
}
