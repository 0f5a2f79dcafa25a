package stream

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// SlideReceiver tracks the images of slides that a child has. They outlast snapshots and connections,
// because the content of an ID never changes.
type SlideReceiver struct {
	// HandleSlide receives each image once, and may retain it. Without it no slide is requested.
	HandleSlide func(now timeline.Instant, id class.SlideID, image []byte)
	present     wire.SlideSet
}

// AddSlide delivers image unless it has been delivered before.
func (r *SlideReceiver) AddSlide(now timeline.Instant, id class.SlideID, image []byte) {
	if r.HandleSlide != nil && !r.present.Contains(id) {
		r.present.Add(id)
		r.HandleSlide(now, id, image)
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
