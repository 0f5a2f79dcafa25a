package floor

import (
	"crypto/sha256"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// SlideChunkSize bounds the bytes of an image in one log entry or reply. A heartbeat or an event waits
// behind it on the same TCP connection, for about one more round trip if the congestion window is small.
const SlideChunkSize = 32 << 10

// SlideWrite stores one chunk of an image. Once the image is whole, it becomes the slide of Page. A write
// with Size 0 removes the page's slide. Repeating a write changes nothing.
type SlideWrite struct {
	Class class.ID   `cbor:"1,keyasint"`
	Cores link.Cores `cbor:"2,keyasint"`
	// Token returns as Key.Session of the Result.
	Token uint64     `cbor:"3,keyasint"`
	Page  uint16     `cbor:"4,keyasint,omitempty"`
	Image SlideImage `cbor:"5,keyasint"`
	// Data is the image's bytes from Offset.
	Offset int    `cbor:"6,keyasint,omitempty"`
	Data   []byte `cbor:"7,keyasint,omitempty"`
}

// SlideImage identifies an image by its content.
type SlideImage struct {
	Digest [sha256.Size]byte `cbor:"1,keyasint"`
	Size   int               `cbor:"2,keyasint,omitempty"`
	Width  uint16            `cbor:"3,keyasint,omitempty"`
	Height uint16            `cbor:"4,keyasint,omitempty"`
}

// SlideProgress answers a SlideWrite that was not refused.
type SlideProgress struct {
	ID class.SlideID `cbor:"1,keyasint,omitempty"`
	// StoredSize is the Offset of the next write, or Image.Size once the page has the slide.
	StoredSize int `cbor:"2,keyasint,omitempty"`
}

// SlideRead asks any replica for a chunk of a slide. A replica that lacks it stays silent.
type SlideRead struct {
	Class  class.ID      `cbor:"1,keyasint"`
	Slide  class.SlideID `cbor:"2,keyasint"`
	Offset int           `cbor:"3,keyasint,omitempty"`
}

// SlideChunk answers Read. Size is that of the whole image.
type SlideChunk struct {
	Read SlideRead `cbor:"1,keyasint"`
	Size int       `cbor:"2,keyasint"`
	Data []byte    `cbor:"3,keyasint"`
}

// slideRecord is what a class's own part holds about the image with ID index+1. Every decision uses only
// this, because the image's part can be at another position of the log.
type slideRecord struct {
	Image      SlideImage `cbor:"1,keyasint"`
	StoredSize int        `cbor:"2,keyasint,omitempty"`
}

// slidePart holds the bytes of one image. It is a part of its own, so that a snapshot writes it once and
// not with every change of its class.
type slidePart struct {
	data         []byte
	changedIndex uint64
}

func (w *SlideWrite) isValid() bool {
	hasValidImage := w.Image.Size > 0 && w.Image.Size <= class.MaxSlideSize && class.Slide{Width: w.Image.Width, Height: w.Image.Height}.HasValidSize()
	return w.Class != 0 && w.Page < class.MaxPageCount && (hasValidImage || w.Image == SlideImage{}) &&
		w.Offset >= 0 && len(w.Data) <= min(w.Image.Size-w.Offset, SlideChunkSize)
}

func (s *Shard) applySlideWrite(index uint64, origin link.Address, write *SlideWrite, output Output) {
	sendResult := func(progress SlideProgress, refusal class.Refusal) {
		result := Result{Key: Key{Class: write.Class, Session: write.Token}, Slide: &progress}
		if refusal != 0 {
			result.Answer, result.Slide = &Answer{newRefusal(refusal)}, nil
		}
		output.SendResult(origin, result)
	}
	if !write.isValid() {
		sendResult(SlideProgress{}, class.RefusalInvalid)
		return
	}
	state := s.getOrCreateClass(write.Class, write.Cores)
	if state.version.admitEntry(index) {
		sendResult(state.recordSlideWrite(write, output))
	}
	// A class that was restored from a later point of the log lists an image whose part may still lack this chunk.
	if id := state.findSlide(write.Image); id != 0 {
		if part := s.slides[write.Class][id]; len(part.data) == write.Offset && len(write.Data) > 0 {
			s.setSlidePart(write.Class, id, slidePart{append(slices.Grow(part.data, write.Image.Size-len(part.data)), write.Data...), index})
		}
	}
}

func (c *classState) findSlide(image SlideImage) class.SlideID {
	return class.SlideID(slices.IndexFunc(c.slides, func(record slideRecord) bool { return record.Image == image }) + 1)
}

// recordSlideWrite is answered before its event has a stamp, because a class that nobody attends has no
// core to give it one.
func (c *classState) recordSlideWrite(write *SlideWrite, output Output) (SlideProgress, class.Refusal) {
	if c.head.Ended {
		return SlideProgress{}, class.RefusalClassEnded
	}
	if len(c.unstamped) >= MaxUnstampedCount {
		return SlideProgress{}, class.RefusalRateLimited
	}
	var progress SlideProgress
	if write.Image.Size > 0 {
		if progress.ID = c.findSlide(write.Image); progress.ID == 0 {
			if !c.hasSlideCapacity(write.Image.Size) {
				return SlideProgress{}, class.RefusalBoardFull
			}
			c.slides = append(c.slides, slideRecord{Image: write.Image})
			progress.ID = class.SlideID(len(c.slides))
		}
		record := &c.slides[progress.ID-1]
		if record.StoredSize == write.Offset {
			record.StoredSize += len(write.Data)
		}
		progress.StoredSize = record.StoredSize
	}
	slide := class.Slide{ID: progress.ID, Width: write.Image.Width, Height: write.Image.Height}
	if progress.StoredSize == write.Image.Size && c.head.Board.GetSlide(write.Page) != slide {
		c.appendEvent(class.Event{Kind: class.EventBoard, Board: class.BoardOperation{Kind: class.BoardSetSlide, Page: write.Page, Slide: slide}}, nil, output)
	}
	return progress, 0
}

func (c *classState) hasSlideCapacity(size int) bool {
	for _, record := range c.slides {
		size += record.Image.Size
	}
	return len(c.slides) < class.MaxSlideCount && size <= class.MaxTotalSlideSize
}

// ReadSlide returns the chunk that read names, unless this replica lacks it. The caller must not modify it.
func (s *Shard) ReadSlide(read SlideRead) (SlideChunk, bool) {
	state, data := s.classes[read.Class], s.slides[read.Class][read.Slide].data
	if state == nil || read.Slide == 0 || int(read.Slide) > len(state.slides) || read.Offset < 0 || read.Offset >= len(data) {
		return SlideChunk{}, false
	}
	return SlideChunk{Read: read, Size: state.slides[read.Slide-1].Image.Size, Data: data[read.Offset:min(read.Offset+SlideChunkSize, len(data))]}, true
}

// TakeSlideDeletion reports whether an entry has deleted slides since the last call.
func (s *Shard) TakeSlideDeletion() (hasDeleted bool) {
	hasDeleted, s.hasDeletedSlides = s.hasDeletedSlides, false
	return hasDeleted
}

func (s *Shard) setSlidePart(id class.ID, slide class.SlideID, part slidePart) {
	if s.slides[id] == nil {
		s.slides[id] = make(map[class.SlideID]slidePart)
	}
	s.slides[id][slide] = part
}

func (s *Shard) appendSlideParts(ids []PartID, afterIndex uint64) []PartID {
	for id, parts := range s.slides {
		for slide, part := range parts {
			if part.changedIndex > afterIndex {
				ids = append(ids, PartID(slide)<<32|PartID(id))
			}
		}
	}
	return ids
}

// encodeSlidePart returns no Data for a slide that was deleted after it was listed.
func (s *Shard) encodeSlidePart(id PartID) Part {
	part := s.slides[class.ID(id)][class.SlideID(id>>32)]
	// Clipping makes the storage's append copy the bytes.
	return Part{ID: id, Index: part.changedIndex, Data: slices.Clip(part.data)}
}

func (s *Shard) restoreSlidePart(part *Part) bool {
	id, slide := class.ID(part.ID), class.SlideID(part.ID>>32)
	if owner := s.classes[id]; owner != nil && owner.isDeleted || len(part.Data) == 0 || s.slides[id][slide].changedIndex > part.Index {
		return false
	}
	s.setSlidePart(id, slide, slidePart{slices.Clip(part.Data), part.Index})
	return true
}
