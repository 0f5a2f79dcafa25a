package timetable

import (
	"crypto/rand"
	"net/http"
	"strings"
	"unicode"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/wire"
)

const maxTitleSize = 256

// parseSchedule returns the directory's form of schedule.
func parseSchedule(schedule api.Schedule) (directory.Schedule, error) {
	parsed := directory.Schedule{
		Title: strings.TrimSpace(schedule.Title), AwayTimeoutSeconds: schedule.AwayTimeoutSeconds,
		ExpectedViewerCount: schedule.ExpectedViewerCount, Course: schedule.Course, ExternalID: schedule.ExternalID,
		StartTimeoutSeconds: schedule.StartTimeoutSeconds, IsRecorded: schedule.IsRecorded,
		HasViewerCode: schedule.HasViewerCode, RefusesWHEP: schedule.RefusesWHEP, RefusesDownloads: schedule.RefusesDownloads,
	}
	if parsed.HasViewerCode {
		parsed.ViewerCodeKey = rand.Text()
	}
	for field, text := range map[string]string{"title": parsed.Title, "external_id": parsed.ExternalID} {
		if len(text) > maxTitleSize || strings.ContainsFunc(text, unicode.IsControl) {
			return parsed, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
				`field %q is %q, expected at most %d bytes without control characters`, field, text, maxTitleSize)
		}
	}
	if err := validateName("course", parsed.Course); err != nil && parsed.Course != "" {
		return parsed, err
	}
	if layer := schedule.MaxVideoLayer; layer != nil {
		if *layer < 0 || *layer >= wire.LayerCount {
			return parsed, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
				`field "max_video_layer" is %d, expected 0 to %d`, *layer, wire.LayerCount-1)
		}
		parsed.MaxLayerCount = uint8(*layer + 1)
	}
	if !schedule.ScheduledStart.IsZero() {
		parsed.StartUnixSeconds = schedule.ScheduledStart.Unix()
	}
	if parsed.StartUnixSeconds < store.MinScheduledStart || parsed.StartUnixSeconds > store.MaxScheduledStart {
		return parsed, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`field "scheduled_start" is in the year %d in UTC, expected 0 to 9999`, schedule.ScheduledStart.UTC().Year())
	}
	return parsed, nil
}

func (s *Service) checkRecorders(schedule api.Schedule) error {
	if schedule.IsRecorded && len(s.fleet.GetCluster().GetNodes(config.RoleRecorder)) == 0 {
		return httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`field "is_recorded" is true, but the cluster has no recorder; add two with "classroom add --roles recorder"`)
	}
	return nil
}
