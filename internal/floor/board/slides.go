package board

import (
	"crypto/sha256"
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// SlideImage identifies an image by its content.
type SlideImage struct {
	Digest [sha256.Size]byte `cbor:"1,keyasint"`
	Size   int               `cbor:"2,keyasint,omitempty"`
	Width  uint16            `cbor:"3,keyasint,omitempty"`
	Height uint16            `cbor:"4,keyasint,omitempty"`
}

// SlideRecord describes the image with ID index+1, whose bytes are in the file with that ID.
type SlideRecord struct {
	Image      SlideImage `cbor:"1,keyasint"`
	StoredSize int        `cbor:"2,keyasint,omitempty"`
}

// Slides lists the images that have been uploaded to a class, in whole or in part.
type Slides []SlideRecord

// FindSlide returns the ID of image and the number of its bytes that are stored, or zeros.
func (s Slides) FindSlide(image SlideImage) (id class.SlideID, storedSize int) {
	index := slices.IndexFunc(s, func(record SlideRecord) bool { return record.Image == image })
	if index < 0 {
		return 0, 0
	}
	return class.SlideID(index + 1), s[index].StoredSize
}

// RecordChunk counts the size bytes at offset of image as stored, if they are the next. isStorageFull refuses a new image.
func (s *Slides) RecordChunk(image SlideImage, offset, size int, isStorageFull bool) class.Refusal {
	id, storedSize := s.FindSlide(image)
	switch {
	case id != 0:
	case isStorageFull:
		return class.RefusalStorageFull
	case !s.hasCapacity(image.Size):
		return class.RefusalBoardFull
	default:
		*s = append(*s, SlideRecord{Image: image})
		id = class.SlideID(len(*s))
	}
	if storedSize == offset {
		(*s)[id-1].StoredSize += size
	}
	return 0
}

func (s Slides) hasCapacity(size int) bool {
	for _, record := range s {
		size += record.Image.Size
	}
	return len(s) < class.MaxSlideCount && size <= class.MaxTotalSlideSize
}
