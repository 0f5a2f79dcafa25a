package gateway

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/materials"
	"zuhra.academy/classroom/internal/gateway/operator"
	"zuhra.academy/classroom/internal/gateway/quality"
	"zuhra.academy/classroom/internal/gateway/quizfile"
	"zuhra.academy/classroom/internal/gateway/recordings"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/reports"
	"zuhra.academy/classroom/internal/gateway/slideimage"
	"zuhra.academy/classroom/internal/gateway/store"
)

// maxClassReportCount bounds the boards, and separately the attendance reports, of one class that are in memory.
const maxClassReportCount = 2

// crossOriginPaths lets an academy embed the client in its own pages. The credential is a token, never a cookie.
var crossOriginPaths = []string{
	api.JoinPath, api.TicketStatusPath, api.HealthPath, classPath, slidePath, attendancePath, attendanceCSVPath, boardPDFPath, encoderPath,
	api.EndedClassesPath, notesPath, notesPagePath, notesSlidePath, notesPDFPath, ownResultsPath, questionsPath, questionsCSVPath,
	recordingPath, recordingFilePath, recordingAccessPath, viewsPath, coursePath, quizzesPath, rankingPath, downloadPath, lateAnswersPath,
	slideImagePath, qualityPath,
}

//go:embed openapi.yaml
var openAPIDescription []byte

// uncleanPathPattern matches the API's paths that http.ServeMux would redirect to another resource, with the same method.
var uncleanPathPattern = regexp.MustCompile(`^/+v1/.*(//|/\.\.?(/|$))`)

func refuseUncleanPath(_ context.Context, request *http.Request) (any, error) {
	return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
		`path %q has an empty segment, "." or "..", expected a name or an ID, with such dots as %%2E`, request.URL.EscapedPath())
}

func refuseUnknownOperation(_ context.Context, request *http.Request) (any, error) {
	return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "the API has no operation %s %s", request.Method, request.URL.Path)
}

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	writer := pacedWriter{unauthorizedWriter{w, g, request.RemoteAddr}, g.replyTimeout}
	// The server writes what is still buffered after the handler, and clears the deadline for the next request.
	defer writer.extendDeadline()
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	request = request.WithContext(ctx)
	request.Body = &pacedBody{ReadCloser: request.Body, controller: http.NewResponseController(w), timeout: g.bodyTimeout}
	if uncleanPathPattern.MatchString(request.URL.EscapedPath()) {
		g.encodeReply(refuseUncleanPath)(writer, request)
		return
	}
	g.mux.ServeHTTP(writer, request)
}

// MountHandler passes the requests for path, and for the paths below it, to handler.
func (g *Gateway) MountHandler(path string, handler http.Handler) {
	g.mux.Handle(path, handler)
	g.mux.Handle(path+"/", handler)
}

func (g *Gateway) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, request *http.Request) {
		urls := g.Fleet.ListPublicURLs()
		if baseURL := g.Fleet.GetCluster().AssetBaseURL; baseURL != "" {
			urls = append(urls, strings.TrimSuffix(baseURL, "/")+"/")
		}
		if len(urls) > 0 {
			w.Header().Set("Content-Security-Policy", "connect-src 'self' "+strings.Join(urls, " ")+"; ")
		}
		g.config.Web.ServeHTTP(w, request)
	})
	mux.Handle("GET "+operator.Path, operator.NewHandler())
	mux.HandleFunc("GET "+api.OpenAPIPath, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		// Writing fails only if the client has gone.
		_, _ = w.Write(openAPIDescription)
	})
	for _, path := range crossOriginPaths {
		mux.HandleFunc("OPTIONS "+path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Header().Set("Access-Control-Allow-Methods", "POST, PUT, DELETE")
			w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
			w.Header().Set("Access-Control-Max-Age", "7200")
			w.WriteHeader(http.StatusNoContent)
		})
	}
	mux.Handle("/v1/", g.encodeReply(refuseUnknownOperation))
	for pattern, handler := range g.getOperations() {
		handler = requireKnownParameters(pattern, g.requirePermission(pattern, handler))
		mux.Handle(pattern, g.encodeReply(handler))
		g.handleSlashUser(mux, pattern, handler)
	}
	return mux
}

// getOperations returns the JSON operations by their pattern. openapi.yaml describes each, and permissions says who may call it.
func (g *Gateway) getOperations() map[string]httpapi.Handler {
	limitReplies := httpapi.NewClassLimiter(maxClassReportCount).LimitReplies
	limitBoards := httpapi.NewClassLimiter(maxClassReportCount).LimitReplies
	records := quality.NewHandlers(g.Quality, g.Store, g.Fleet)
	operations := map[string]httpapi.Handler{
		"POST " + api.JoinPath:    httpapi.DecodeBody(g.Joins.JoinClass),
		"POST " + api.ClassesPath: httpapi.DecodeBody(g.Timetable.CreateClass),
		"GET " + api.ClassesPath:  g.Timetable.FindRunningClasses,
		"PATCH " + classPath:      g.Timetable.UpdateClass,
		"GET " + classPath:        g.Timetable.GetClassInfo,
		"DELETE " + classPath:     g.Timetable.DeleteClass,
		"GET " + boardPDFPath:     limitBoards(g.Reports.GetBoardPDF),
		"GET " + api.HealthPath:   g.checkHealth,
		"GET " + api.StatusPath:   func(ctx context.Context, _ *http.Request) (any, error) { return g.Cluster.GetStatus(ctx) },
		"POST " + api.NodesPath + "/{name}/drain": func(ctx context.Context, request *http.Request) (any, error) {
			return struct{}{}, g.Cluster.DrainNode(ctx, request.PathValue("name"))
		},
		"POST " + api.TokensPath:        httpapi.DecodeBody(g.Tokens.IssueToken),
		"GET " + personPath:             g.Cluster.FindPerson,
		"DELETE " + personPath:          g.Joins.NewExclusionHandler(class.RequestRemove),
		"PUT " + personPath + "/ban":    g.Joins.NewExclusionHandler(class.RequestBan),
		"DELETE " + personPath + "/ban": g.Joins.NewExclusionHandler(class.RequestUnban),

		"GET " + courseBansPath:   g.Joins.ListCourseBans,
		"PUT " + courseBanPath:    g.Joins.NewCourseBanHandler(directory.OperationBanFromCourse),
		"DELETE " + courseBanPath: g.Joins.NewCourseBanHandler(directory.OperationUnbanFromCourse),
		"GET " + viewerCodePath:   limitReplies(g.Reports.ResolveViewerCode),

		"PUT " + slidePath:    g.Materials.PutSlide,
		"DELETE " + slidePath: g.Materials.DeleteSlide,

		"GET " + attendancePath:    limitReplies(g.Reports.GetAttendance),
		"GET " + attendanceCSVPath: limitReplies(g.Reports.GetAttendanceCSV),
		"DELETE " + attendancePath: g.Removals.ConfirmRemoval(g.Removals.DeleteAttendance, true),

		"GET " + api.CapacityPath: g.Cluster.ServeCapacity,

		"POST " + qualityPath:       records.AddReport,
		"GET " + qualityPath:        records.GetSummary,
		"GET " + api.QualityPath:    records.GetSummary,
		"GET " + studentQualityPath: records.GetStudentRecords,
		"GET " + usagePath:          records.GetClassUsage,
		"GET " + api.UsagePath:      records.GetUsage,

		"POST " + enrolment.Path:                   httpapi.DecodeBody(g.Cluster.EnrolNode),
		"POST " + api.JoinTokensPath:               httpapi.DecodeBody(g.Cluster.CreateJoinToken),
		"DELETE " + api.JoinTokensPath + "/{name}": g.Cluster.RevokeJoinToken,
		"GET " + api.MembersPath:                   g.Cluster.GetMembership,
		"DELETE " + api.MembersPath + "/{name}":    g.Cluster.RevokeMember,
		"POST " + api.ConfirmationPath:             g.Cluster.ConfirmMembership,

		"GET " + questionsPath:    g.Reports.NewQuestionsHandler(limitReplies),
		"GET " + questionsCSVPath: limitReplies(g.Reports.GetQuestionsCSV),

		"GET " + quizzesPath:  g.Materials.GetQuizzes,
		"PUT " + quizzesPath:  g.Materials.ChangeQuizzes,
		"POST " + quizzesPath: g.Materials.ChangeQuizzes,
		"GET " + rankingPath:  g.Reports.GetRanking,

		"GET " + lateAnswersPath:  limitReplies(g.Reports.GetLateAnswers),
		"POST " + lateAnswersPath: g.Reports.AcceptLateAnswers,

		"POST " + api.TicketStatusPath: httpapi.DecodeBody(g.Joins.GetTicketStatus),

		"GET " + notesPath:      g.Reports.ListNotes,
		"GET " + notesPagePath:  g.Reports.GetNotesPage,
		"GET " + notesSlidePath: g.Reports.GetNotesSlide,
		"GET " + slideImagePath: g.Materials.GetSlideImage,
		"GET " + notesPDFPath:   g.Reports.GetNotesPDF,
		"GET " + ownResultsPath: g.Reports.GetOwnResults,

		"GET " + encoderPath: g.Cluster.GetEncoder,

		"GET " + coursePath:      g.Timetable.GetCourse,
		"GET " + api.EventsPath:  g.Milestones.ListEvents,
		"DELETE " + studentPath:  g.Removals.EraseStudent,
		"POST " + undeletionPath: g.Removals.RevokeDeletion,

		"GET " + api.EndedClassesPath: g.Timetable.ListEndedClasses,
		"GET " + auditPath:            g.Reports.GetAuditPage,
		"GET " + logPath:              g.Reports.GetLogPage,
	}
	maps.Copy(operations, g.getRecordingOperations())
	return operations
}

func (g *Gateway) getHealth() api.Health {
	snapshot := g.Store.Classes.GetSnapshot()
	return api.Health{
		Node:               g.config.Self.Name,
		Region:             g.config.Self.Region,
		DirectoryReachable: snapshot.Classes != nil && snapshot.Err == nil,
		RelayCount:         len(g.Fleet.GetTopology().Relays),
		LiveRelayCount:     g.GetStats().LiveRelayCount,
		GatewayURLs:        g.Fleet.ListPublicURLs(),
	}
}

func getRequestLimits(request *http.Request) (bodySize int64, timeout time.Duration) {
	if request.Pattern == "PUT "+slidePath {
		return slideimage.MaxFileSize, materials.UploadTimeout
	}
	if strings.HasPrefix(request.Pattern, "GET "+attendancePath) || request.Pattern == "GET "+ownResultsPath ||
		strings.HasPrefix(request.Pattern, "GET "+questionsPath) || request.Pattern == "GET "+rankingPath ||
		request.Pattern == "GET "+lateAnswersPath || request.Pattern == "GET "+viewerCodePath ||
		strings.HasSuffix(request.Pattern, courseBanPath) {
		return httpapi.MaxBodySize, reports.AttendanceTimeout
	}
	if request.Pattern == "GET "+boardPDFPath || request.Pattern == "GET "+notesPDFPath {
		return httpapi.MaxBodySize, reports.BoardPDFTimeout
	}
	if strings.HasPrefix(request.Pattern, "GET "+notesPath) {
		return httpapi.MaxBodySize, store.NotesTimeout
	}
	if strings.HasPrefix(request.Pattern, "DELETE "+api.StudentsPath) {
		return httpapi.MaxBodySize, erasure.Timeout
	}
	if request.Pattern == "PUT "+quizzesPath || request.Pattern == "POST "+quizzesPath {
		return quizfile.MaxFileSize, reports.AttendanceTimeout
	}
	if request.Pattern == "PUT "+captionsPath {
		return recordings.MaxCaptionsSize, materials.UploadTimeout
	}
	if slices.Contains([]string{"GET " + qualityPath, "GET " + api.QualityPath, "GET " + api.UsagePath}, request.Pattern) {
		return httpapi.MaxBodySize, quality.QueryTimeout
	}
	if strings.Contains(request.Pattern, recordingPath) {
		return httpapi.MaxBodySize, replay.ReadTimeout
	}
	return httpapi.MaxBodySize, httpapi.DirectoryTimeout
}

func (g *Gateway) encodeReply(handler httpapi.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		sizeLimit, timeout := getRequestLimits(request)
		request.Body = http.MaxBytesReader(w, request.Body, sizeLimit)
		ctx, cancel := context.WithTimeout(httpapi.WithReply(request.Context(), request.Context(), timeout), timeout)
		defer cancel()
		reply, err := handler(ctx, request)
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		if _, path, _ := strings.Cut(request.Pattern, " "); slices.Contains(crossOriginPaths, path) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
		}
		if file, isFile := reply.(httpapi.FileWriter); isFile && err == nil {
			file.WriteReply(w)
			return
		}
		var body []byte
		if err == nil {
			body, err = json.Marshal(reply)
		}
		if err != nil {
			g.refusedRequests.Add(1)
			refusal := &api.Error{Status: http.StatusInternalServerError, Code: api.CodeInternal, Message: err.Error()}
			errors.As(err, &refusal)
			refusal.SetHeaders(w.Header())
			w.WriteHeader(refusal.Status)
			// An api.Error has only strings, which always have an encoding.
			body, _ = json.Marshal(refusal)
		}
		// Writing fails only if the client has gone.
		_, _ = w.Write(append(body, '\n'))
	}
}

// getRecordingOperations returns the part of getOperations below recordingPath.
func (g *Gateway) getRecordingOperations() map[string]httpapi.Handler {
	return map[string]httpapi.Handler{
		"GET " + recordingPath:       g.Recordings.GetManifest,
		"GET " + recordingFilePath:   g.Recordings.GetRecordingFile,
		"POST " + viewsPath:          g.Recordings.AddView,
		"GET " + recordingAccessPath: g.Recordings.CheckAccess,
		"PATCH " + recordingPath:     g.Recordings.SetRecordingState,
		"PUT " + captionsPath:        g.Recordings.SetCaptions,
		"DELETE " + captionsPath:     g.Recordings.DeleteCaptions,
		"DELETE " + recordingPath:    g.Removals.ConfirmRemoval(g.Recordings.DeleteRecording, false),
		"DELETE " + voicePath:        g.Removals.ConfirmRemoval(g.Recordings.EraseVoice, false),
		"GET " + downloadPath:        g.Recordings.NewDownloadHandler(),
	}
}
