package participant

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// ObserveEncryptedSlides sets stream.SlideReceiver.HandleEncryptedSlide. handle must not call back into the Participant.
func (p *Participant) ObserveEncryptedSlides(handle func(now timeline.Instant, id class.SlideID, encrypted []byte)) {
	p.upstream.Slides.HandleEncryptedSlide = handle
}
