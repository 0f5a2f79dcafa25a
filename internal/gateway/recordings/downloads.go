package recordings

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

const (
	// maxDownloadCheckCount bounds the reads of floor control that requests without a token cause at a time.
	maxDownloadCheckCount = 4
)

// countErasedNames counts the students whose names and questions the events of a recording have lost.
func countErasedNames(settings *directory.RecordingSettings) (count int) {
	for _, user := range settings.ErasedUsers {
		if slices.Contains(settings.HiddenUsers, user) {
			count++
		}
	}
	return count
}

// NewDownloadHandler tells a browser whether it may keep a download. It takes no token, because a download outlives every token.
// Only the people of a class know its ID, and the reply has nothing that they could not see.
func (s *Service) NewDownloadHandler() httpapi.Handler {
	checks := semaphore.NewWeighted(maxDownloadCheckCount)
	return func(ctx context.Context, request *http.Request) (any, error) {
		query := request.URL.Query()
		id, idErr := httpapi.ParseParameter(request, "id", 32, "the ID of a class")
		voiceCount, voiceErr := httpapi.ParseParameter(request, "erased_voice_count", 31, "the value in the manifest")
		nameCount, nameErr := httpapi.ParseParameter(request, "erased_name_count", 31, "the value in the manifest")
		if err := cmp.Or(idErr, voiceErr, nameErr); err != nil || id == 0 {
			return nil, cmp.Or(err, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, `parameter "id" is required`))
		}
		if query.Has("student") {
			ctx = httpapi.AttachActor(ctx, &auth.Claims{Role: auth.RoleStudent, User: class.UserID(query.Get("student"))})
		}
		record, err := httpapi.RunLimited(ctx, checks, 1, func() (*directory.ClassRecord, error) { return s.authorizeReplay(ctx, request) })
		if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal &&
			slices.Contains([]int{http.StatusForbidden, http.StatusNotFound}, refusal.Status) {
			return api.DownloadStatus{}, nil
		} else if err != nil {
			return nil, err
		}
		if query.Has("student") && record.Schedule.RefusesDownloads {
			return api.DownloadStatus{}, nil
		}
		settings := &record.Recording
		hasErasedName := int(nameCount) != countErasedNames(settings)
		if !query.Has("erased_name_count") {
			// The manifest is from a version that did not count those.
			hasErasedName = len(settings.HiddenUsers) > 0
		}
		return api.DownloadStatus{IsCurrent: !hasErasedName && int(voiceCount) == len(settings.ErasedUsers)}, nil
	}
}
