package gateway

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/gateway/operator"
	"zuhra.academy/classroom/internal/gateway/quizfile"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/slideimage"
)

// maxBodySize is many times the size of a join request with a long token.
const maxBodySize = 16 << 10

// maxClassReportCount bounds the boards, and separately the attendance reports, of one class that are in memory.
const maxClassReportCount = 2

// crossOriginPaths lets an academy embed the client in its own pages. The credential is a token, never a cookie.
var crossOriginPaths = []string{
	api.JoinPath, api.TicketStatusPath, api.HealthPath, classPath, slidePath, attendancePath, attendanceCSVPath, boardPDFPath, encoderPath,
	api.EndedClassesPath, notesPath, notesPagePath, notesSlidePath, notesPDFPath, ownResultsPath, questionsPath, questionsCSVPath,
	recordingPath, recordingFilePath, recordingAccessPath, viewsPath, coursePath, quizzesPath, rankingPath, downloadPath, lateAnswersPath,
	slideImagePath,
}

//go:embed openapi.yaml
var openAPIDescription []byte

// apiHandler returns the value to send as JSON, or an error, usually a *api.Error.
type apiHandler func(ctx context.Context, request *http.Request) (any, error)

// uncleanPathPattern matches the API's paths that http.ServeMux would redirect to another resource, with the same method.
var uncleanPathPattern = regexp.MustCompile(`^/+v1/.*(//|/\.\.?(/|$))`)

func refuseUncleanPath(_ context.Context, request *http.Request) (any, error) {
	return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest,
		`path %q has an empty segment, "." or "..", expected a name or an ID, with such dots as %%2E`, request.URL.EscapedPath())
}

func refuseUnknownOperation(_ context.Context, request *http.Request) (any, error) {
	return nil, newError(http.StatusNotFound, api.CodeNotFound, "the API has no operation %s %s", request.Method, request.URL.Path)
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
		urls := g.listPublicURLs()
		if baseURL := g.layout.Load().cluster.AssetBaseURL; baseURL != "" {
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
func (g *Gateway) getOperations() map[string]apiHandler {
	limitReplies := newClassLimiter(maxClassReportCount).limitReplies
	limitBoards := newClassLimiter(maxClassReportCount).limitReplies
	operations := map[string]apiHandler{
		"POST " + api.JoinPath:    decodeBody(g.joinClass),
		"POST " + api.ClassesPath: decodeBody(g.createClass),
		"GET " + api.ClassesPath:  g.findRunningClasses,
		"PATCH " + classPath:      g.updateClass,
		"GET " + classPath:        g.getClassInfo,
		"DELETE " + classPath:     g.deleteClass,
		"GET " + boardPDFPath:     limitBoards(g.getBoardPDF),
		"GET " + api.HealthPath:   g.checkHealth,
		"GET " + api.StatusPath:   func(ctx context.Context, _ *http.Request) (any, error) { return g.getStatus(ctx) },
		"POST " + api.NodesPath + "/{name}/drain": func(ctx context.Context, request *http.Request) (any, error) {
			return struct{}{}, g.drainNode(ctx, request.PathValue("name"))
		},
		"POST " + api.TokensPath:        decodeBody(g.issueToken),
		"GET " + personPath:             g.findPerson,
		"DELETE " + personPath:          g.newExclusionHandler(class.RequestRemove),
		"PUT " + personPath + "/ban":    g.newExclusionHandler(class.RequestBan),
		"DELETE " + personPath + "/ban": g.newExclusionHandler(class.RequestUnban),

		"PUT " + slidePath:    g.putSlide,
		"DELETE " + slidePath: g.deleteSlide,

		"GET " + attendancePath:    limitReplies(g.getAttendance),
		"GET " + attendanceCSVPath: limitReplies(g.getAttendanceCSV),
		"DELETE " + attendancePath: g.confirmRemoval(g.deleteAttendance, true),

		"GET " + api.CapacityPath: g.serveCapacity,
		"GET " + usagePath:        g.getClassUsage,

		"POST " + enrolment.Path:                   decodeBody(g.enrolNode),
		"POST " + api.JoinTokensPath:               decodeBody(g.createJoinToken),
		"DELETE " + api.JoinTokensPath + "/{name}": g.revokeJoinToken,
		"GET " + api.MembersPath:                   g.getMembership,
		"DELETE " + api.MembersPath + "/{name}":    g.revokeMember,
		"POST " + api.ConfirmationPath:             g.confirmMembership,

		"GET " + questionsPath:    g.newQuestionsHandler(limitReplies),
		"GET " + questionsCSVPath: limitReplies(g.getQuestionsCSV),

		"GET " + quizzesPath:  g.getQuizzes,
		"PUT " + quizzesPath:  g.changeQuizzes,
		"POST " + quizzesPath: g.changeQuizzes,
		"GET " + rankingPath:  g.getRanking,

		"GET " + lateAnswersPath:  limitReplies(g.getLateAnswers),
		"POST " + lateAnswersPath: g.acceptLateAnswers,

		"POST " + api.TicketStatusPath: decodeBody(g.getTicketStatus),

		"GET " + notesPath:      g.listNotes,
		"GET " + notesPagePath:  g.getNotesPage,
		"GET " + notesSlidePath: g.getNotesSlide,
		"GET " + slideImagePath: g.getSlideImage,
		"GET " + notesPDFPath:   g.getNotesPDF,
		"GET " + ownResultsPath: g.getOwnResults,

		"GET " + encoderPath: g.getEncoder,

		"GET " + coursePath:      g.getCourse,
		"GET " + api.EventsPath:  g.listEvents,
		"DELETE " + studentPath:  g.eraseStudent,
		"POST " + undeletionPath: g.revokeDeletion,

		"GET " + api.EndedClassesPath: g.listEndedClasses,
		"GET " + auditPath:            g.getAuditPage,
		"GET " + logPath:              g.getLogPage,
	}
	maps.Copy(operations, g.getRecordingOperations())
	return operations
}

func (g *Gateway) getHealth() api.Health {
	snapshot := g.classes.getSnapshot()
	return api.Health{
		Node:               g.config.Self.Name,
		Region:             g.config.Self.Region,
		DirectoryReachable: snapshot.classes != nil && snapshot.err == nil,
		RelayCount:         len(g.layout.Load().topology.Relays),
		LiveRelayCount:     g.GetStats().LiveRelayCount,
		GatewayURLs:        g.listPublicURLs(),
	}
}

// listPublicURLs starts with the gateways of this region, which assign the same relays as this one.
func (g *Gateway) listPublicURLs() []string {
	var local, remote []string
	for _, node := range g.layout.Load().cluster.Nodes {
		if node.PublicURL != "" && node.Region == g.config.Self.Region {
			local = append(local, node.PublicURL)
		} else if node.PublicURL != "" {
			remote = append(remote, node.PublicURL)
		}
	}
	return append(local, remote...)
}

func getRequestLimits(request *http.Request) (bodySize int64, timeout time.Duration) {
	if request.Pattern == "PUT "+slidePath {
		return slideimage.MaxFileSize, uploadTimeout
	}
	if strings.HasPrefix(request.Pattern, "GET "+attendancePath) || request.Pattern == "GET "+ownResultsPath ||
		strings.HasPrefix(request.Pattern, "GET "+questionsPath) || request.Pattern == "GET "+rankingPath ||
		request.Pattern == "GET "+lateAnswersPath {
		return maxBodySize, attendanceTimeout
	}
	if request.Pattern == "GET "+boardPDFPath || request.Pattern == "GET "+notesPDFPath {
		return maxBodySize, boardPDFTimeout
	}
	if strings.HasPrefix(request.Pattern, "GET "+notesPath) {
		return maxBodySize, notesTimeout
	}
	if strings.HasPrefix(request.Pattern, "DELETE "+api.StudentsPath) {
		return maxBodySize, erasure.Timeout
	}
	if request.Pattern == "PUT "+quizzesPath || request.Pattern == "POST "+quizzesPath {
		return quizfile.MaxFileSize, attendanceTimeout
	}
	if request.Pattern == "PUT "+captionsPath {
		return maxCaptionsSize, uploadTimeout
	}
	if strings.Contains(request.Pattern, recordingPath) {
		return maxBodySize, replay.ReadTimeout
	}
	return maxBodySize, directoryTimeout
}

func (g *Gateway) encodeReply(handler apiHandler) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		sizeLimit, timeout := getRequestLimits(request)
		request.Body = http.MaxBytesReader(w, request.Body, sizeLimit)
		ctx, cancel := context.WithTimeout(context.WithValue(request.Context(), replyContextKey{}, request.Context()), timeout)
		defer cancel()
		reply, err := handler(ctx, request)
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		if _, path, _ := strings.Cut(request.Pattern, " "); slices.Contains(crossOriginPaths, path) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
		}
		if file, isFile := reply.(interface{ writeReply(http.ResponseWriter) }); isFile && err == nil {
			file.writeReply(w)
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

func decodeBody[Body, Reply any](handle func(context.Context, Body) (Reply, error)) apiHandler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		data, err := io.ReadAll(request.Body)
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			return nil, newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "request body exceeds %d bytes", maxBodySize)
		}
		var body Body
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		if err == nil {
			err = decoder.Decode(&body)
		}
		if err == nil && len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
			err = errors.New("data follows the JSON object")
		}
		if err != nil {
			return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest, "invalid JSON request body: %s", err)
		}
		ctx, cancel := restartTimeout(ctx, request)
		defer cancel()
		return handle(ctx, body)
	}
}

// restartTimeout returns ctx with the whole timeout of request from now. A handler calls it after reading the body, whose only limit
// is its pace.
func restartTimeout(ctx context.Context, request *http.Request) (context.Context, context.CancelFunc) {
	_, timeout := getRequestLimits(request)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	context.AfterFunc(request.Context(), cancel)
	return ctx, cancel
}

func newError(status int, code, format string, arguments ...any) error {
	return &api.Error{Status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}
