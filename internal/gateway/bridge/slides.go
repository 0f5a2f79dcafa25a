package bridge

import (
	"net/http"
	"strconv"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/view"
)

// addSlide keeps image for the feed's viewers, and tells them that they can fetch it.
func (f *feed) addSlide(id client.SlideID, image []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.slides[id] = image
	f.broadcastEvent(view.EncodeSlideEvent(id))
}

// serveSlide answers from the feed's memory, so a viewer's request reaches no other node. The session's
// ID is the credential, as for its events, and it ends with a ban.
func (s *Server) serveSlide(w http.ResponseWriter, request *http.Request) error {
	v, err := s.findViewer(request)
	if err != nil {
		return err
	}
	id, _ := strconv.ParseUint(request.PathValue("slide"), 10, 16) // No slide has the ID of a failure.
	v.feed.mutex.Lock()
	image := v.feed.slides[client.SlideID(id)]
	v.feed.mutex.Unlock()
	if image == nil {
		return newError(http.StatusNotFound, api.CodeNotFound, `slide %q has not arrived at this gateway; fetch it after its "slide" event`, request.PathValue("slide"))
	}
	w.Header().Set("Content-Type", http.DetectContentType(image))
	_, _ = w.Write(image) // Writing fails only if the client has gone.
	return nil
}
