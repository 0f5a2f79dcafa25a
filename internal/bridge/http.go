package bridge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

const (
	sdpMediaType, fragmentMediaType = "application/sdp", "application/trickle-ice-sdpfrag"
	// entityTag identifies a session's ICE credentials, which never change.
	entityTag = `"1"`
	// maxOfferSize is five times Chromium's offer of one video and seven audio sections.
	maxOfferSize = 64 << 10
	// requestTimeout bounds admission, and the wait for a new feed's snapshot.
	requestTimeout = 10 * time.Second
	// eventKeepaliveInterval keeps proxies from closing an idle event stream.
	eventKeepaliveInterval = 15 * time.Second
)

// offer is an authorized request for a session.
type offer struct {
	claims auth.Claims
	query  url.Values
	text   string
	// audio and video are the offer's media sections of each kind.
	audio, video   []*sdp.MediaDescription
	hasDataChannel bool
}

// queryParameters lists the parameters of each endpoint by its path. A session's URLs take none.
var queryParameters = map[string][]string{api.WHIPPath: {"layers", "class"}, api.WHEPPath: {"layer", "events", "class"}}

type handlerFunc func(w http.ResponseWriter, request *http.Request) error

// ServeHTTP implements http.Handler. Credentials are bearer tokens, so any origin may call.
func (s *Server) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "Location, Link, ETag, Retry-After, WWW-Authenticate")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	s.mux.ServeHTTP(w, request)
}

func (s *Server) newMux() *http.ServeMux {
	handlers := map[string]handlerFunc{
		"POST " + api.WHIPPath:                         s.newOfferHandler(true, s.startPublisher),
		"POST " + api.WHEPPath:                         s.newOfferHandler(false, s.startViewer),
		"GET " + api.WHEPPath + "/{id}/events":         s.streamEvents,
		"GET " + api.WHEPPath + "/{id}/slides/{slide}": s.serveSlide,

		"GET " + api.WHEPPath + "/{id}/slides/{slide}" + encryptedSuffix: s.serveSlide,
	}
	for _, path := range []string{api.WHIPPath, api.WHEPPath} {
		handlers["OPTIONS "+path], handlers["OPTIONS "+path+"/{id}"] = describeEndpoint, describeEndpoint
		handlers["GET "+path], handlers["GET "+path+"/{id}"] = describeEndpoint, describeEndpoint
		handlers["DELETE "+path+"/{id}"] = s.deleteSession
		handlers["PATCH "+path+"/{id}"] = s.acceptCandidates
	}
	mux := http.NewServeMux()
	for pattern, handler := range handlers {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, request *http.Request) {
			var err error
			// A browser hides the error of a request whose preflight has failed.
			if request.Method != http.MethodOptions {
				err = api.ValidateQuery(request.URL.RawQuery, queryParameters[request.URL.Path])
			}
			if err == nil {
				err = handler(w, request)
			}
			if err != nil {
				s.refusedRequests.Add(1)
				refusal := &api.Error{Status: http.StatusInternalServerError, Code: api.CodeInternal, Message: err.Error()}
				errors.As(err, &refusal)
				w.Header().Set("Content-Type", "application/json")
				refusal.SetHeaders(w.Header())
				w.WriteHeader(refusal.Status)
				_ = json.NewEncoder(w).Encode(refusal) // Writing fails only if the client has gone.
			}
		})
	}
	return mux
}

func describeEndpoint(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Accept-Post", sdpMediaType)
	w.Header().Set("Access-Control-Allow-Methods", "GET, POST, PATCH, DELETE")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Server) newOfferHandler(isPublisher bool, start func(context.Context, *session, *offer) (answer string, err error)) handlerFunc {
	return func(w http.ResponseWriter, request *http.Request) error {
		request.Body = http.MaxBytesReader(w, request.Body, maxOfferSize)
		received, err := s.readOffer(request)
		if err != nil {
			return err
		}
		var links []string
		if !isPublisher && s.config.ListTURNLinks != nil {
			if links, err = s.config.ListTURNLinks(received.claims.User); err != nil {
				return err
			}
		}
		opened, err := s.openSession(received.claims, isPublisher)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		answer, err := start(ctx, opened, received)
		if err != nil {
			opened.cancel(err)
			return err
		}
		s.addSession(opened)
		w.Header().Set("Content-Type", sdpMediaType)
		w.Header().Set("Location", getPathPrefix(request)+request.URL.Path+"/"+opened.id)
		w.Header().Set("ETag", entityTag)
		w.Header()["Link"] = links
		w.WriteHeader(http.StatusCreated)
		_, _ = io.WriteString(w, answer) // If the client has gone, connectTimeout ends the session.
		return nil
	}
}

// getPathPrefix returns what a reverse proxy has removed from the path. Location must be an absolute path, because OBS
// resolves no other reference.
func getPathPrefix(request *http.Request) string {
	prefix := url.URL{Path: path.Clean("/" + request.Header.Get("X-Forwarded-Prefix"))}
	return strings.TrimSuffix(prefix.EscapedPath(), "/")
}

func (s *Server) readOffer(request *http.Request) (*offer, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, newError(http.StatusUnauthorized, api.CodeInvalidToken, `expected the header "Authorization: Bearer TOKEN"`)
	}
	claims, err := s.config.Gateway.AuthorizeToken(request.Context(), token, request.URL.Query().Get("class"))
	if err != nil {
		return nil, err
	}
	if err := requireMediaType(request, sdpMediaType); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(request.Body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "the SDP offer exceeds %d bytes", maxOfferSize)
	}
	var description sdp.SessionDescription
	if err == nil {
		err = description.Unmarshal(body)
	}
	if err == nil {
		err = validateOfferSize(&description)
	}
	if err != nil {
		return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest, "invalid SDP offer: %s", err)
	}
	received := &offer{claims: claims, query: request.URL.Query(), text: string(body)}
	for _, section := range description.MediaDescriptions {
		switch section.MediaName.Media {
		case "audio":
			received.audio = append(received.audio, section)
		case "video":
			received.video = append(received.video, section)
		case "application":
			received.hasDataChannel = true
		}
	}
	// Some players offer a data channel.
	if otherCount := len(description.MediaDescriptions) - len(received.audio) - len(received.video); otherCount > 1 {
		return nil, newError(http.StatusUnprocessableEntity, api.CodeInvalidRequest,
			"the offer has %d sections that are neither audio nor video, expected at most 1", otherCount)
	}
	return received, validateBundle(&description)
}

// validateSections requires at most one video section and maxAudioCount audio sections, each with a
// supported codec and without the direction refusedDirection.
func (o *offer) validateSections(maxAudioCount int, refusedDirection string) error {
	if len(o.audio) > maxAudioCount || len(o.video) > 1 || len(o.audio)+len(o.video) == 0 {
		return newError(http.StatusUnprocessableEntity, api.CodeInvalidRequest,
			"the offer has %d audio and %d video sections, expected at most %d and 1, and at least one section", len(o.audio), len(o.video),
			maxAudioCount)
	}
	for _, section := range slices.Concat(o.audio, o.video) {
		kind := section.MediaName.Media
		if _, isRefused := section.Attribute(refusedDirection); isRefused {
			return newError(http.StatusUnprocessableEntity, api.CodeInvalidRequest, "the offer's %s section is %s", kind, refusedDirection)
		}
		if len(listCodecs(section)) == 0 {
			expected := map[string]string{"audio": "OPUS", "video": "VP8, or " + codecDescriptions[webrtc.MimeTypeH264]}[kind]
			return newError(http.StatusUnprocessableEntity, api.CodeInvalidRequest,
				"the offer's %s section has none of the codecs that a class uses, expected %s", kind, expected)
		}
	}
	return nil
}

// findSession needs no token, which may have expired: the ID is a secret of the session's owner.
func (s *Server) findSession(request *http.Request) (*session, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.sessions[request.PathValue("id")]; found != nil && found.ctx.Err() == nil {
		return found, nil
	}
	return nil, newError(http.StatusNotFound, api.CodeNotFound, "this gateway has no session with the ID in the path")
}

func (s *Server) deleteSession(_ http.ResponseWriter, request *http.Request) error {
	found, err := s.findSession(request)
	if err == nil {
		found.cancel(errDeleted)
	}
	return err
}

func requireMediaType(request *http.Request, expected string) error {
	if actual, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); actual != expected {
		return newError(http.StatusUnsupportedMediaType, api.CodeInvalidRequest, "Content-Type is %q, expected %q", actual, expected)
	}
	return nil
}

// checkPrecondition follows RFC 9725, section 4.3.1. A proxy that compresses the answer makes its entity tag weak.
func checkPrecondition(request *http.Request) error {
	condition := strings.Join(request.Header.Values("If-Match"), ",")
	if condition == "" {
		return newError(http.StatusPreconditionRequired, api.CodeInvalidRequest, "expected the header If-Match with the session's ETag")
	}
	for tag := range strings.SplitSeq(condition, ",") {
		// The RFC's example of an ICE restart quotes the asterisk.
		if slices.Contains([]string{entityTag, "W/" + entityTag, "*", `"*"`}, strings.TrimSpace(tag)) {
			return nil
		}
	}
	return newError(http.StatusPreconditionFailed, api.CodeInvalidRequest, "If-Match is %.40s, expected %s", condition, entityTag)
}

// acceptCandidates ignores trickled candidates, since a lite agent learns the peer's addresses from its
// checks. It refuses an ICE restart.
func (s *Server) acceptCandidates(w http.ResponseWriter, request *http.Request) error {
	found, err := s.findSession(request)
	if err != nil {
		return err
	}
	if err := cmp.Or(requireMediaType(request, fragmentMediaType), checkPrecondition(request)); err != nil {
		return err
	}
	fragment, err := io.ReadAll(http.MaxBytesReader(w, request.Body, maxOfferSize))
	if err != nil {
		return newError(http.StatusBadRequest, api.CodeInvalidRequest, "invalid SDP fragment: %s", err)
	}
	for line := range strings.FieldsSeq(string(fragment)) {
		if strings.HasPrefix(line, "a=ice-ufrag:") && !slices.Contains(strings.Fields(found.peer.RemoteDescription().SDP), line) {
			return newError(http.StatusUnprocessableEntity, api.CodeInvalidRequest, "an ICE restart is not supported; create a new session")
		}
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Server) findViewer(request *http.Request) (*viewer, error) {
	found, err := s.findSession(request)
	if err != nil {
		return nil, err
	}
	if found.viewer == nil {
		return nil, newError(http.StatusNotFound, api.CodeNotFound, "a WHIP session has no events or slides")
	}
	return found.viewer, nil
}

// streamEvents sends the stage and the board as server-sent events, starting with their whole state. For a session with a data
// channel it sends only the end.
func (s *Server) streamEvents(w http.ResponseWriter, request *http.Request) error {
	v, err := s.findViewer(request)
	if err != nil {
		return err
	}
	// The last event is queued once endCtx is done.
	subscribe, endCtx := v.feed.subscribeEvents, v.ctx
	if channel := v.channel.Load(); channel != nil {
		subscribe, endCtx = channel.subscribeEnd, channel.ctx
	}
	stream := subscribe(v)
	if stream == nil {
		return newError(http.StatusTooManyRequests, api.CodeRateLimited, "the session opens an event stream more than once in %v",
			subscriptionCost)
	}
	w.Header().Set("Content-Type", "text/event-stream")
	// nginx would hold the events until its buffer is full, and other proxies would compress them.
	w.Header().Set("X-Accel-Buffering", "no")
	w.Header().Set("Cache-Control", "no-store, no-transform")
	defer v.feed.unsubscribeEvents(v, stream)
	defer context.AfterFunc(request.Context(), stream.abort)()
	defer context.AfterFunc(endCtx, func() { time.AfterFunc(endTimeout, stream.abort) })()
	socket, _ := request.Context().Value(socketKey{}).(syscall.RawConn)
	stream.writeMessages(w, socket)
	return nil
}

func newError(status int, code, format string, arguments ...any) error {
	return &api.Error{Status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}
