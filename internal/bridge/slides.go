package bridge

import (
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/view"
	"zuhra.academy/classroom/internal/wire"
)

const encryptedSuffix = "/encrypted"

// feedSlide has an image from its page turn on, and until then the encrypted one. The feed has no key earlier than a student.
type feedSlide struct{ image, encrypted []byte }

// addEncryptedSlide tells the feed's viewers that they can prefetch a slide.
func (f *feed) addEncryptedSlide(id client.SlideID, encrypted []byte) {
	var w view.Writer
	w.BeginEvent("encryptedSlide").WriteInt("id", int64(id))
	f.storeSlide(id, feedSlide{encrypted: encrypted}, w.EndEvent())
}

// addSlide gives the feed's viewers the key of a slide. Those who have not prefetched it can fetch the image.
func (f *feed) addSlide(id client.SlideID, image []byte) {
	var w view.Writer
	key := wire.DeriveSlideKey(image)
	w.BeginEvent("slide").WriteInt("id", int64(id))
	w.WriteString("key", base64.StdEncoding.EncodeToString(key[:]))
	f.storeSlide(id, feedSlide{image: image}, w.EndEvent())
}

func (f *feed) storeSlide(id client.SlideID, slide feedSlide, event []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.slides[id] = slide
	f.broadcastEvent(event)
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
	slide := v.feed.slides[client.SlideID(id)]
	v.feed.mutex.Unlock()
	image, contentType, event := slide.image, http.DetectContentType(slide.image), "slide"
	if strings.HasSuffix(request.Pattern, encryptedSuffix) {
		image, contentType, event = slide.encrypted, "application/octet-stream", "encryptedSlide"
	}
	if image == nil {
		return newError(http.StatusNotFound, api.CodeNotFound,
			"this gateway does not have slide %q in that form; fetch it after its %q event", request.PathValue("slide"), event)
	}
	w.Header().Set("Content-Type", contentType)
	_, _ = w.Write(image) // Writing fails only if the client has gone.
	return nil
}
