package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/maypok86/otter/v2"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/replay"
)

const (
	// A ban closes a running class's recording within runningBansLifetime. The bans of an ended class do not change.
	runningBansLifetime, endedBansLifetime = 5 * time.Second, 10 * time.Minute
	maxAccessEntryCount                    = 4096
)

type bansKey struct {
	classID  class.ID
	hasEnded bool
}

// accessCache shares the reads of floor control among the requests of all replays. It is safe for concurrent use.
type accessCache struct {
	// records is indexed by the class's name and the parameter "id".
	records *otter.Cache[[2]string, *floordirectory.ClassRecord]
	bans    *otter.Cache[bansKey, class.Exclusions]
}

func newAccessCache() accessCache {
	getBansLifetime := func(entry otter.Entry[bansKey, class.Exclusions]) time.Duration {
		if entry.Key.hasEnded {
			return endedBansLifetime
		}
		return runningBansLifetime
	}
	return accessCache{
		records: otter.Must(&otter.Options[[2]string, *floordirectory.ClassRecord]{
			MaximumSize: maxAccessEntryCount, ExpiryCalculator: otter.ExpiryWriting[[2]string, *floordirectory.ClassRecord](infoLifetime),
		}),
		bans: otter.Must(&otter.Options[bansKey, class.Exclusions]{
			MaximumSize: maxAccessEntryCount, ExpiryCalculator: otter.ExpiryWritingFunc(getBansLifetime),
		}),
	}
}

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
	if state := getRecordingState(record); state == "" {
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
	// Only a valid parameter may select an entry of the cache.
	if _, err := parseParameter(request, "id", 32, "the ID of a class"); err != nil {
		return nil, err
	}
	key := [2]string{request.PathValue("name"), request.URL.Query().Get("id")}
	record, err := replay.LoadShared(
		ctx,
		g.getAccess().records,
		key,
		directoryTimeout,
		func(ctx context.Context) (*floordirectory.ClassRecord, error) {
			found, err := g.findReportedClass(ctx, request)
			return &found, err
		},
	)
	if err == nil {
		err = checkRecordingExists(record)
	}
	if err != nil || GetActor(ctx).Role != string(auth.RoleStudent) {
		return record, err
	}
	if record.Recording.IsUnpublished {
		return nil, newError(http.StatusForbidden, api.CodeForbidden, "the recording of class %q is unpublished", record.Name)
	}
	bans, err := replay.LoadShared(ctx, g.getAccess().bans, bansKey{record.Route.ID, record.Ended}, directoryTimeout,
		func(ctx context.Context) (class.Exclusions, error) {
			state, err := g.readBoard(ctx, *record)
			if err != nil {
				return nil, err
			}
			return state.Exclusions, nil
		})
	if user := GetActor(ctx).User; bans[user].IsBan {
		return nil, newError(http.StatusForbidden, api.CodeBanned, "student %q is banned from class %q", user, record.Name)
	}
	return record, err
}
