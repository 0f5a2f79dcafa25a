package recordings

import (
	"context"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/store"
)

// runningBansLifetime is the time within which a ban closes the recording of a running class.
const runningBansLifetime = 5 * time.Second

// CheckRecordingExists returns a 404 error if the class of record was not recorded, or its recording is deleted.
func CheckRecordingExists(record *directory.ClassRecord) error {
	if state := store.GetRecordingState(record); state == "" && record.IsAdopted() {
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
			"class %q with ID %d has lost its settings in a rollback, and no recorder has reported a recording of it", record.Name,
			record.Route.ID)
	} else if state == "" {
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "class %q with ID %d was created without is_recorded", record.Name,
			record.Route.ID)
	} else if state == api.RecordingDeleted {
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "the recording of class %q with ID %d has been deleted", record.Name,
			record.Route.ID)
	}
	return nil
}

// authorizeReplay returns the class whose recording the request names, if the request's person may play it.
func (s *Service) authorizeReplay(ctx context.Context, request *http.Request) (*directory.ClassRecord, error) {
	record, err := s.store.LoadClassRecord(ctx, request)
	if err == nil {
		err = CheckRecordingExists(&record)
	}
	if err != nil || httpapi.GetActor(ctx).Role != string(auth.RoleStudent) {
		return &record, err
	}
	if record.Recording.IsUnpublished {
		return nil, httpapi.NewError(http.StatusForbidden, api.CodeForbidden, "the recording of class %q is unpublished", record.Name)
	}
	student := &auth.Claims{Role: auth.RoleStudent, User: httpapi.GetActor(ctx).User}
	if err := s.store.CheckCourseBan(student, record.Schedule.Course); err != nil {
		return nil, err
	}
	bans, err := readcache.Load(ctx, s.store.Reads, s.store.GetCacheKey(record, "bans"), store.BoardReadTimeout,
		func(ctx context.Context) (result readcache.Result[class.Exclusions], err error) {
			state, err := httpapi.RunLimited(ctx, s.store.BoardReads, 1,
				func() (*class.State, error) { return s.store.ReadBoard(ctx, record) })
			if err != nil {
				return result, err
			}
			result = readcache.Result[class.Exclusions]{Value: state.Exclusions, Lifetime: runningBansLifetime}
			if state.Ended {
				result.Lifetime = store.FinalNotesLifetime
			}
			return result, nil
		})
	if bans[student.User].IsBan {
		return nil, httpapi.NewError(http.StatusForbidden, api.CodeBanned, "student %q is banned from class %q", student.User, record.Name)
	}
	return &record, err
}

// AuthorizeRevision is authorizeReplay with a record that has at least the request's parameter "revision". It waits for the expiry of an
// older cached record, so that the parameter causes no additional read of the directory.
func (s *Service) AuthorizeRevision(ctx context.Context, request *http.Request) (*directory.ClassRecord, error) {
	revision, err := httpapi.ParseParameter(request, "revision", 32, "the revision of a recording")
	if err != nil {
		return nil, err
	}
	record, err := s.authorizeReplay(ctx, request)
	if err == nil && record.Recording.Revision < uint32(revision) {
		store.WaitForRecordExpiry()
		record, err = s.authorizeReplay(ctx, request)
	}
	if err == nil && record.Recording.Revision < uint32(revision) {
		return nil, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			`parameter "revision" is %d, expected at most %d; read the manifest again`, revision, record.Recording.Revision)
	}
	return record, err
}

// CheckAccess tells a caching proxy whether the request's person may play the recording.
func (s *Service) CheckAccess(ctx context.Context, request *http.Request) (any, error) {
	_, err := s.authorizeReplay(ctx, request)
	return struct{}{}, err
}
