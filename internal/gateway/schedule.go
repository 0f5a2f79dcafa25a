package gateway

import (
	"net/http"
	"strings"
	"time"
	"unicode"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor"
)

const maxTitleSize = 256

// ConvertRecord returns the API's form of a directory entry.
func ConvertRecord(record floor.ClassRecord) api.Class {
	converted := api.NewClass(record.Name, record.Route)
	converted.Schedule = api.Schedule{
		Title: record.Schedule.Title, AwayTimeoutSeconds: record.Schedule.AwayTimeoutSeconds,
		StartTimeoutSeconds: record.Schedule.StartTimeoutSeconds,
	}
	if start := record.Schedule.StartUnixSeconds; start != 0 {
		converted.ScheduledStart = time.Unix(start, 0).UTC()
	}
	return converted
}

// parseSchedule returns the directory's form of schedule.
func parseSchedule(schedule api.Schedule) (floor.Schedule, error) {
	parsed := floor.Schedule{
		Title: strings.TrimSpace(schedule.Title), AwayTimeoutSeconds: schedule.AwayTimeoutSeconds,
		StartTimeoutSeconds: schedule.StartTimeoutSeconds,
	}
	if len(parsed.Title) > maxTitleSize || strings.ContainsFunc(parsed.Title, unicode.IsControl) {
		return parsed, newError(http.StatusBadRequest, api.CodeInvalidRequest,
			`field "title" is %q, expected at most %d bytes without control characters`, parsed.Title, maxTitleSize)
	}
	if !schedule.ScheduledStart.IsZero() {
		parsed.StartUnixSeconds = schedule.ScheduledStart.Unix()
	}
	return parsed, nil
}
