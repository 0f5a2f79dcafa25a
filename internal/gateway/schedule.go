package gateway

import (
	"net/http"
	"strings"
	"time"
	"unicode"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/wire"
)

const maxTitleSize = 256

// RFC 3339 can express only the times in this range.
var (
	minScheduledStart = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC).Unix()
	maxScheduledStart = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC).Unix()
)

// ConvertRecord returns the API's form of a directory entry.
func ConvertRecord(record directory.ClassRecord) api.Class {
	converted := api.NewClass(record.Name, record.Route)
	converted.Schedule = api.Schedule{
		Title: record.Schedule.Title, AwayTimeoutSeconds: record.Schedule.AwayTimeoutSeconds,
		ExpectedViewerCount: record.Schedule.ExpectedViewerCount, Course: record.Schedule.Course, ExternalID: record.Schedule.ExternalID,
		StartTimeoutSeconds: record.Schedule.StartTimeoutSeconds, IsRecorded: record.Schedule.IsRecorded,
	}
	converted.CreatedUnixSeconds, converted.HasStarted = record.CreatedUnixSeconds, record.Milestones&directory.MilestoneStarted != 0
	converted.IsDormant, converted.SourceID = record.IsDormant, record.Succession.SourceID
	converted.Succession = api.Succession{
		PredecessorID: record.Succession.PredecessorID, OriginID: record.Succession.OriginID, SuccessorID: record.Succession.SuccessorID,
	}
	if !record.IsPlaced() {
		converted.Region = record.TeacherRegion
	}
	if start := record.Schedule.StartUnixSeconds; start != 0 {
		// A store of format 3 can hold a time outside the range.
		converted.ScheduledStart = time.Unix(min(max(start, minScheduledStart), maxScheduledStart), 0).UTC()
	}
	if count := record.Schedule.MaxLayerCount; count != 0 {
		converted.MaxVideoLayer = new(int(count) - 1)
	}
	return converted
}

// parseSchedule returns the directory's form of schedule.
func parseSchedule(schedule api.Schedule) (directory.Schedule, error) {
	parsed := directory.Schedule{
		Title: strings.TrimSpace(schedule.Title), AwayTimeoutSeconds: schedule.AwayTimeoutSeconds,
		ExpectedViewerCount: schedule.ExpectedViewerCount, Course: schedule.Course, ExternalID: schedule.ExternalID,
		StartTimeoutSeconds: schedule.StartTimeoutSeconds, IsRecorded: schedule.IsRecorded,
	}
	for field, text := range map[string]string{"title": parsed.Title, "external_id": parsed.ExternalID} {
		if len(text) > maxTitleSize || strings.ContainsFunc(text, unicode.IsControl) {
			return parsed, newError(http.StatusBadRequest, api.CodeInvalidRequest,
				`field %q is %q, expected at most %d bytes without control characters`, field, text, maxTitleSize)
		}
	}
	if err := validateName("course", parsed.Course); err != nil && parsed.Course != "" {
		return parsed, err
	}
	if layer := schedule.MaxVideoLayer; layer != nil {
		if *layer < 0 || *layer >= wire.LayerCount {
			return parsed, newError(http.StatusBadRequest, api.CodeInvalidRequest,
				`field "max_video_layer" is %d, expected 0 to %d`, *layer, wire.LayerCount-1)
		}
		parsed.MaxLayerCount = uint8(*layer + 1)
	}
	if !schedule.ScheduledStart.IsZero() {
		parsed.StartUnixSeconds = schedule.ScheduledStart.Unix()
	}
	if parsed.StartUnixSeconds < minScheduledStart || parsed.StartUnixSeconds > maxScheduledStart {
		return parsed, newError(http.StatusBadRequest, api.CodeInvalidRequest,
			`field "scheduled_start" is in the year %d in UTC, expected 0 to 9999`, schedule.ScheduledStart.UTC().Year())
	}
	return parsed, nil
}

func (g *Gateway) checkRecorders(schedule api.Schedule) error {
	if schedule.IsRecorded && len(g.layout.Load().cluster.GetNodes(config.RoleRecorder)) == 0 {
		return newError(http.StatusBadRequest, api.CodeInvalidRequest,
			`field "is_recorded" is true, but the cluster has no recorder; add two with "classroom add --roles recorder"`)
	}
	return nil
}
