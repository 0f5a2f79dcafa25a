package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Inheritance gives a successor a part of its predecessor's content: either chunks of a slide, or events. The parts of a shard are
// independent, so a gateway reads the predecessor and puts the content into the log. Several gateways can do so at once, because they
// all propose the same sequence, and a repeated or late entry has no effect.
type Inheritance struct {
	Class class.ID   `cbor:"1,keyasint"`
	Cores link.Cores `cbor:"2,keyasint"`
	// Token returns as Key.Session of the Result.
	Token uint64 `cbor:"3,keyasint"`
	// Slide has Image, Offset and Data. It changes no page, and is answered by Result.Slide.
	Slide *SlideWrite `cbor:"4,keyasint,omitzero"`
	// Events has consecutive indexes. Nobody can have joined the class, so they are final at once, with the origin of its clock.
	Events []Event `cbor:"5,keyasint,omitempty"`
}

func (i *Inheritance) isValid() bool {
	if i.Slide != nil {
		i.Slide.Class = i.Class
		return i.Slide.isValid() && i.Slide.Fence == nil && i.Slide.Image.Size > 0
	}
	return i.Class != 0 && len(i.Events) > 0 && !slices.ContainsFunc(i.Events, func(event Event) bool {
		return !slices.Contains([]class.EventKind{class.EventSchedule, class.EventStart, class.EventBan, class.EventBoard}, event.Kind)
	})
}

func (s *Shard) applyInheritance(index uint64, origin link.Address, inheritance *Inheritance, output Output) {
	result, refusal := Result{Key: Key{Class: inheritance.Class, Session: inheritance.Token}}, class.RefusalInvalid
	if inheritance.isValid() {
		c := s.getOrCreateClass(inheritance.Class, inheritance.Cores)
		if !c.version.AdmitEntry(index) {
			return
		}
		c.recordPreparation(inheritance.Cores)
		switch {
		case c.head.Ended:
			refusal = class.RefusalClassEnded
		case inheritance.Slide != nil:
			result.Slide, refusal = c.inheritSlide(inheritance.Slide)
		default:
			refusal = c.inheritEvents(inheritance.Events, output)
		}
	}
	if refusal != 0 {
		result.Answer = &Answer{newRefusal(refusal)}
	}
	output.SendResult(origin, result)
}

// inheritSlide also stores the image while the storage is full, because the class would otherwise lose it.
func (c *classState) inheritSlide(write *SlideWrite) (*SlideProgress, class.Refusal) {
	_, previousSize := c.slides.FindSlide(write.Image)
	if refusal := c.slides.RecordChunk(write.Image, write.Offset, len(write.Data), false); refusal != 0 {
		return nil, refusal
	}
	id, storedSize := c.slides.FindSlide(write.Image)
	if storedSize > previousSize {
		c.changeFiles(FileChange{Chunks: write.splitData(id, storedSize)})
	}
	return &SlideProgress{ID: id, StoredSize: storedSize}, 0
}

// inheritEvents accepts events that the class has already, and refuses those that would leave a gap.
func (c *classState) inheritEvents(events []Event, output Output) class.Refusal {
	switch first := events[0].Index; {
	case first <= c.head.Index:
		return 0
	case first != c.head.Index+1 || c.head.Epoch.Index != 0:
		return class.RefusalInvalid
	}
	for _, event := range events {
		c.finalizeEvents(c.appendEvent(event.Event, nil, output), timeline.ClassOrigin, output)
	}
	return 0
}
