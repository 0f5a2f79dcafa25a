package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/recording/captions"
)

const (
	// maxCaptionsSize is ten times the captions of a two-hour lecture.
	maxCaptionsSize = 2 << 20
	// maxErasedUserCount bounds the size of a class's record in the directory.
	maxErasedUserCount = 256
)

// changeRecording applies change to the settings of the class that request names.
func (g *Gateway) changeRecording(ctx context.Context, request *http.Request, change func(*floordirectory.ClassRecord) error) (any, error) {
	found, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	return struct{}{}, g.changeRecord(ctx, found, func(record floordirectory.ClassRecord) (floordirectory.Command, error) {
		err := checkRecordingExists(&record)
		if err == nil {
			err = change(&record)
		}
		record.Recording.Revision++
		return floordirectory.Command{Operation: floordirectory.OperationSetRecording, Recording: record.Recording}, err
	})
}

// checkSelection refuses an irreversible change to the newest of several classes with one name, unless request has its ID.
func (g *Gateway) checkSelection(ctx context.Context, request *http.Request, record floordirectory.ClassRecord) error {
	// findReportedClass has validated the parameter.
	if id, _ := parseParameter(request, "id", 32, "the ID of a class"); id != 0 {
		return nil
	}
	return g.checkNoEarlierClass(ctx, record)
}

func (g *Gateway) setRecordingState(ctx context.Context, request *http.Request) (any, error) {
	return decodeBody(func(ctx context.Context, change api.RecordingChange) (any, error) {
		if change.State != api.RecordingPublished && change.State != api.RecordingUnpublished {
			return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest, `field "state" is %q, expected %q or %q`, change.State,
				api.RecordingPublished, api.RecordingUnpublished)
		}
		return g.changeRecording(ctx, request, func(record *floordirectory.ClassRecord) error {
			record.Recording.IsUnpublished = change.State == api.RecordingUnpublished
			return nil
		})
	})(ctx, request)
}

func (g *Gateway) deleteRecording(ctx context.Context, request *http.Request) (any, error) {
	return g.changeRecording(ctx, request, func(record *floordirectory.ClassRecord) error {
		if !record.Ended {
			return newError(http.StatusConflict, api.CodeRefused, "class %q is running; end it before deleting its recording", record.Name)
		}
		record.Recording = floordirectory.RecordingSettings{
			Revision: record.Recording.Revision, IsDeleted: true, HiddenUsers: record.Recording.HiddenUsers,
		}
		return g.checkSelection(ctx, request, *record)
	})
}

func (g *Gateway) eraseVoice(ctx context.Context, request *http.Request) (any, error) {
	user := class.UserID(request.PathValue("user"))
	return g.changeRecording(ctx, request, func(record *floordirectory.ClassRecord) error {
		erased := record.Recording.ErasedUsers
		if err := g.checkSelection(ctx, request, *record); err != nil || recording.ListsUser(record.Route.ID, erased, user) {
			return err
		}
		// A mistyped ID must not pass for an erasure.
		switch isSpeaker, err := g.getLibrary().HasSpeaker(ctx, record, user); {
		case err != nil:
			return convertReplayError(err)
		case !isSpeaker:
			return newError(
				http.StatusNotFound,
				api.CodeNotFound,
				"the recording of class %q has no voice of student %q",
				record.Name,
				user,
			)
		case len(erased) == maxErasedUserCount:
			return newError(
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

func (g *Gateway) setCaptions(ctx context.Context, request *http.Request) (any, error) {
	data, err := io.ReadAll(request.Body)
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return nil, newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "captions exceed %d bytes", maxCaptionsSize)
	case err != nil:
		return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest, "read the captions: %s", err)
	}
	if _, err := captions.Parse(data); err != nil {
		return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest, "expected WebVTT captions: %s", err)
	}
	ctx, cancel := restartTimeout(ctx, request)
	defer cancel()
	return g.changeRecording(ctx, request, func(record *floordirectory.ClassRecord) error {
		key := recording.Key{Class: record.Route.ID, Track: recording.TrackCaptions, Number: record.Recording.Revision + 1}
		object := recording.NewObject(key, data)
		record.Recording.CaptionsPath = object.Path
		return convertReplayError(g.config.Recorders.WriteObject(ctx, object))
	})
}

func (g *Gateway) deleteCaptions(ctx context.Context, request *http.Request) (any, error) {
	return g.changeRecording(ctx, request, func(record *floordirectory.ClassRecord) error {
		record.Recording.CaptionsPath = ""
		return nil
	})
}
