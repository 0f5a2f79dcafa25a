package stream

import (
	"slices"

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
	// images combines the fragments from all parents, which encode an image identically.
	images pageAssembler
	// recentImages holds the incomplete images that last received a fragment, oldest first. The next parent resumes them.
	recentImages []partialImage
}

type partialImage struct {
	id   class.SlideID
	page *partialPage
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

// addFragment returns the page, slide image or slide key that fragment completes, or nil.
func (s *Session) addFragment(fragment *wire.PageFragment) []byte {
	if id, isKey := fragment.GetSlideID(); id != 0 && !isKey && s.slides != nil {
		return s.slides.addImageFragment(id, fragment)
	}
	return s.pages.addFragment(fragment)
}

// addImageFragment returns the encrypted image of slide id if fragment completes it, or nil.
func (r *SlideReceiver) addImageFragment(id class.SlideID, fragment *wire.PageFragment) []byte {
	if fragment.TotalSize > class.MaxSlideSize {
		// The next parent would reject a request that lists such an image's fragments.
		return nil
	}
	encrypted := r.images.addFragment(fragment)
	r.recentImages = slices.DeleteFunc(r.recentImages, func(image partialImage) bool { return image.id == id })
	if page := r.images.pages[fragment.Page]; page != nil && page.missingCount > 0 {
		if len(r.recentImages) == wire.MaxPartialSlideCount {
			r.recentImages = slices.Delete(r.recentImages, 0, 1)
		}
		r.recentImages = append(r.recentImages, partialImage{id, page})
	}
	return encrypted
}

// listPartialSlides returns wire.SlideRequest.Partial.
func (r *SlideReceiver) listPartialSlides() []wire.PartialSlide {
	partial := make([]wire.PartialSlide, len(r.recentImages))
	for imageIndex, image := range r.recentImages {
		partial[imageIndex].ID = image.id
		for fragmentIndex, isReceived := range image.page.received {
			if isReceived {
				partial[imageIndex].Fragments.Add(fragmentIndex)
			}
		}
	}
	return partial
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
	if isActive {
		request.Partial = receiver.listPartialSlides()
	}
	if s.queueControl(wire.AppendSlideRequest(nil, &request)) {
		sent.slideRequestVersion, sent.requestsSlides = request.Version, isActive
	}
}

// IsHostOverloaded reports whether the node of this session is shedding video.
func (s *Session) IsHostOverloaded() bool { return s.host.State.IsOverloaded }
