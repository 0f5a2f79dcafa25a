package stream

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// SlideReceiver tracks the images of slides that a child has. They outlast snapshots and connections,
// because the content of an ID never changes.
type SlideReceiver struct {
	// HandleSlide receives each image once its key has arrived too, and may retain it. Without it no slide is requested.
	HandleSlide func(now timeline.Instant, id class.SlideID, image []byte)
	// HandleEncryptedSlide, if set, receives each image that arrives before its key. It may retain it, but not modify it.
	HandleEncryptedSlide func(now timeline.Instant, id class.SlideID, encrypted []byte)

	// present holds the slides that are delivered, and those of incomplete whose encrypted image has arrived.
	present, delivered wire.SlideSet
	incomplete         map[class.SlideID]incompleteSlide
}

// incompleteSlide has only one of its fields.
type incompleteSlide struct{ encrypted, key []byte }

// AddSlide delivers image unless it has been delivered before.
func (r *SlideReceiver) AddSlide(now timeline.Instant, id class.SlideID, image []byte) {
	if r.HandleSlide != nil && !r.delivered.Contains(id) {
		r.present.Add(id)
		r.delivered.Add(id)
		delete(r.incomplete, id)
		r.HandleSlide(now, id, image)
	}
}

// addReceivedPart takes a slide's key or its encrypted image, in either order.
func (r *SlideReceiver) addReceivedPart(now timeline.Instant, id class.SlideID, isKey bool, data []byte) {
	slide := r.incomplete[id]
	switch {
	case r.HandleSlide == nil || r.delivered.Contains(id):
		return
	case isKey && len(data) == len(wire.SlideKey{}):
		slide.key = data
	case !isKey && slide.encrypted == nil:
		slide.encrypted = data
		r.present.Add(id)
	default:
		return
	}
	if slide.key != nil && slide.encrypted != nil {
		r.AddSlide(now, id, (*wire.SlideKey)(slide.key).ApplyCipher(slide.encrypted))
		return
	}
	if r.incomplete == nil {
		r.incomplete = make(map[class.SlideID]incompleteSlide)
	}
	r.incomplete[id] = slide
	if !isKey && r.HandleEncryptedSlide != nil {
		r.HandleEncryptedSlide(now, id, data)
	}
}

// requestSlides sends nothing when the page turns, because the parent follows the board by itself.
func (s *Source) requestSlides(receiver *SlideReceiver, isActive bool) {
	sent := &s.replicated
	if isActive = isActive && receiver.HandleSlide != nil; isActive == sent.requestsSlides {
		return
	}
	request := wire.SlideRequest{Version: sent.slideRequestVersion + 1, IsActive: isActive, Present: receiver.present}
	if s.queueControl(wire.AppendSlideRequest(nil, &request)) {
		sent.slideRequestVersion, sent.requestsSlides = request.Version, isActive
	}
}

// IsHostOverloaded reports whether the node of this session is shedding video.
func (s *Session) IsHostOverloaded() bool { return s.host.State.IsOverloaded }
