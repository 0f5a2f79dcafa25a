package gatewaytest

import (
	"bytes"
	"context"
	"image"
	"image/png"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

// EncodePaddedImage returns a small PNG file that is followed by paddingSize zero bytes.
func EncodePaddedImage(t *testing.T, paddingSize int) []byte {
	var file bytes.Buffer
	if err := png.Encode(&file, image.NewGray(image.Rect(0, 0, 16, 9))); err != nil {
		t.Fatal(err)
	}
	return append(file.Bytes(), make([]byte, paddingSize)...)
}

// SlideShard applies each write to a real shard, which has had no other entry.
type SlideShard struct {
	*Directory
	Shard *floor.Shard
}

func (SlideShard) SendResult(link.Address, floor.Result) {}

func (SlideShard) SendDirectoryResult(link.Address, directory.Result) {}

func (SlideShard) NotifyEvent(class.ID) {}

func (s SlideShard) WriteSlide(_ context.Context, route link.ClassRoute, write floor.SlideWrite) (floor.SlideProgress, error) {
	write.Class = route.ID
	err := s.Shard.Apply(1, link.Address{}, floor.EncodeBody(&floor.Batch{Slide: &write}), s)
	return floor.SlideProgress{StoredSize: write.Image.Size}, err
}
