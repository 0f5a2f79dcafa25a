package gateway

import (
	"context"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// queryParameters lists the parameters of each operation by its pattern. Other operations take none.
var queryParameters = map[string][]string{
	"GET " + classPath:              {"id"},
	"DELETE " + classPath:           {"id", "session"},
	"GET " + boardPDFPath:           {"id", "pages"},
	"DELETE " + personPath:          {"id"},
	"PUT " + personPath + "/ban":    {"id"},
	"DELETE " + personPath + "/ban": {"id"},
	"PUT " + slidePath:              {"id", "session", "is_tablet", "is_new"},
	"DELETE " + slidePath:           {"id", "session", "is_tablet"},
	"GET " + slideImagePath:         {"id"},
	"GET " + attendancePath:         {"id"},
	"GET " + attendanceCSVPath:      {"id", "separator"},
	"DELETE " + attendancePath:      {"id"},
	"GET " + questionsPath:          {"id"},
	"GET " + questionsCSVPath:       {"id", "separator"},
	"GET " + encoderPath:            {"id"},
	"GET " + notesPath:              {"id"},
	"GET " + notesPagePath:          {"id"},
	"GET " + notesSlidePath:         {"id"},
	"GET " + notesPDFPath:           {"id"},
	"GET " + rankingPath:            {"id"},
	"GET " + lateAnswersPath:        {"id"},
	"POST " + lateAnswersPath:       {"id"},
	"GET " + quizzesPath:            {"id"},
	"PUT " + quizzesPath:            {"id", "revision", "unsupported"},
	"POST " + quizzesPath:           {"id", "revision", "unsupported"},
	"GET " + ownResultsPath:         {"id"},
	"GET " + recordingPath:          {"id"},
	"PATCH " + recordingPath:        {"id"},
	"DELETE " + recordingPath:       {"id"},
	"GET " + recordingFilePath:      {"id", "revision"},
	"GET " + recordingAccessPath:    {"id", "revision"},
	"GET " + downloadPath:           {"id", "student", "erased_voice_count", "erased_name_count"},
	"POST " + undeletionPath:        {"id", "includes_recording"},
	"POST " + viewsPath:             {"id"},
	"DELETE " + voicePath:           {"id"},
	"PUT " + captionsPath:           {"id"},
	"DELETE " + captionsPath:        {"id"},
	"GET " + viewerCodePath:         {"id"},
	"GET " + usagePath:              {"id"},
	"GET " + api.UsagePath:          {"from", "until"},
	"POST " + qualityPath:           {"id"},
	"GET " + qualityPath:            {"id", "by", "from", "until", "limit"},
	"GET " + api.QualityPath:        {"by", "from", "until", "limit"},
	"GET " + studentQualityPath:     {"id", "at"},
	"GET " + api.CapacityPath:       {"within_seconds"},
	"GET " + logPath:                {"id", "page"},
	"GET " + auditPath:              {"id", "page"},
	"GET " + api.EndedClassesPath:   {"name", "before", "course", "external_id", "from", "until"},
	"GET " + api.ClassesPath:        {"state", "course", "external_id", "from", "until"},
	"PATCH " + classPath:            {"id"},
	"GET " + coursePath:             {"view"},
	"GET " + api.EventsPath:         {"after"},
	"DELETE " + studentPath:         {"before", "course"},
}

// requireKnownParameters calls handler only if the query fits the operation with pattern.
func requireKnownParameters(pattern string, handler httpapi.Handler) httpapi.Handler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		if err := api.ValidateQuery(request.URL.RawQuery, queryParameters[pattern]); err != nil {
			return nil, err
		}
		return handler(ctx, request)
	}
}
