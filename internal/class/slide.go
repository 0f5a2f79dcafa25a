package class

import "zuhra.academy/classroom/internal/codec"

// Limits of slides.
const (
	// MaxSlideCount bounds the distinct images that one class stores, replaced ones included.
	MaxSlideCount = 4096
	// MaxSlideSize bounds one stored image, and MaxTotalSlideSize all of a class.
	MaxSlideSize      = 512 << 10
	MaxTotalSlideSize = 128 << 20
	// MaxSlideLength bounds the width and the height of a stored image, in pixels.
	MaxSlideLength = 4096
)

// SlideID numbers the images of a class from 1. The content of an ID never changes.
type SlideID uint16

// Slide is the image under the strokes of a page, which takes its aspect ratio. The zero value is no image.
type Slide struct {
	ID            SlideID
	Width, Height uint16
}

// HasValidSize reports whether Width and Height are from 1 to MaxSlideLength.
func (s Slide) HasValidSize() bool {
	return min(s.Width, s.Height) >= 1 && max(s.Width, s.Height) <= MaxSlideLength
}

func (s Slide) isValid() bool {
	return s == Slide{} || s.ID >= 1 && s.ID <= MaxSlideCount && s.HasValidSize()
}

// GetSlide returns the slide of a page. A missing page has none.
func (b *Board) GetSlide(pageIndex uint16) Slide {
	if int(pageIndex) >= len(b.pages) {
		return Slide{}
	}
	return b.pages[pageIndex].slide
}

func appendSlide(dst []byte, slide Slide) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, slide.ID), slide.Width), slide.Height)
}

func readSlide(reader *codec.Reader) Slide {
	slide := Slide{
		ID: SlideID(reader.ReadUint(MaxSlideCount)), Width: uint16(reader.ReadUint(MaxSlideLength)),
		Height: uint16(reader.ReadUint(MaxSlideLength)),
	}
	if !slide.isValid() {
		reader.Fail()
	}
	return slide
}
