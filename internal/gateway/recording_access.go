package gateway

import (
	"context"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
)

// runningBansLifetime is the time within which a ban closes the recording of a running class.
const runningBansLifetime = 5 * time.Second

// getRecordingState returns "" for a class that is not recorded.
func getRecordingState(record *floordirectory.ClassRecord) api.RecordingState {
	switch {
	case !record.Schedule.IsRecorded:
		return ""
	case record.IsDeleted || record.Recording.IsDeleted:
		return api.RecordingDeleted
	case record.Recording.IsUnpublished:
		return api.RecordingUnpublished
	default:
		return api.RecordingPublished
	}
}

func checkRecordingExists(record *floordirectory.ClassRecord) error {
	if state := getRecordingState(record); state == "" && record.IsAdopted() {
		return newError(http.StatusNotFound, api.CodeNotFound,
			"class %q with ID %d has lost its settings in a rollback, and no recorder has reported a recording of it", record.Name,
			record.Route.ID)
	} else if state == "" {
		return newError(http.StatusNotFound, api.CodeNotFound, "class %q with ID %d was created without is_recorded", record.Name,
			record.Route.ID)
	} else if state == api.RecordingDeleted {
		return newError(http.StatusNotFound, api.CodeNotFound, "the recording of class %q with ID %d has been deleted", record.Name,
			record.Route.ID)
	}
	return nil
}

// authorizeReplay returns the class whose recording the request names, if the request's person may play it.
func (g *Gateway) authorizeReplay(ctx context.Context, request *http.Request) (*floordirectory.ClassRecord, error) {
	record, err := g.loadClassRecord(ctx, request)
	if err == nil {
		err = checkRecordingExists(&record)
	}
	if err != nil || GetActor(ctx).Role != string(auth.RoleStudent) {
		return &record, err
	}
	if record.Recording.IsUnpublished {
		return nil, newError(http.StatusForbidden, api.CodeForbidden, "the recording of class %q is unpublished", record.Name)
	}
	bans, err := loadCached(ctx, g.notes, g.getCacheKey(record, "bans"), boardReadTimeout,
		func(ctx context.Context) (result readResult[class.Exclusions], err error) {
			state, err := runLimited(ctx, g.exports.notesReads, 1, func() (*class.State, error) { return g.readBoard(ctx, record) })
			if err != nil {
				return result, err
			}
			result = readResult[class.Exclusions]{value: state.Exclusions, lifetime: runningBansLifetime}
			if state.Ended {
				result.lifetime = finalNotesLifetime
			}
			return result, nil
		})
	if user := GetActor(ctx).User; bans[user].IsBan {
		return nil, newError(http.StatusForbidden, api.CodeBanned, "student %q is banned from class %q", user, record.Name)
	}
	return &record, err
}

// authorizeRevision is authorizeReplay with a record that has at least the request's parameter "revision". It waits for the expiry of an
// older cached record, so that the parameter causes no additional read of the directory.
func (g *Gateway) authorizeRevision(ctx context.Context, request *http.Request) (*floordirectory.ClassRecord, error) {
	revision, err := parseParameter(request, "revision", 32, "the revision of a recording")
	if err != nil {
		return nil, err
	}
	record, err := g.authorizeReplay(ctx, request)
	if err == nil && record.Recording.Revision < uint32(revision) {
		waitForRecordExpiry()
		record, err = g.authorizeReplay(ctx, request)
	}
	if err == nil && record.Recording.Revision < uint32(revision) {
		return nil, newError(http.StatusServiceUnavailable, api.CodeUnavailable,
			`parameter "revision" is %d, expected at most %d; read the manifest again`, revision, record.Recording.Revision)
	}
	return record, err
}
