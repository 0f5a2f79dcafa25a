package materials

import (
	"bytes"
	"context"
	"errors"
	"image"
	"image/png"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/slideimage"
	"zuhra.academy/classroom/internal/link"
)

func TestLargeImagesAreDecodedInTurnAndDelayNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newUploadLimits()
		limits.largeConversions.TryAcquire(1)
		for side, expected := range map[int]error{2000: nil, 2100: httpapi.ErrBusy} {
			var file bytes.Buffer
			requireValue(0, png.Encode(&file, image.NewGray(image.Rect(0, 0, side, side))))
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := limits.convertInTurn(ctx, file.Bytes()); !errors.Is(err, expected) {
				t.Errorf("image of %d pixels a side: error = %v, expected %v", side, err, expected)
			}
		}
	})
}

func TestSlideFollowsTheScheduleAfterAnInterruptedCreation(t *testing.T) {
	directory, running := gatewaytest.SlideShard{Shard: floor.NewShard()}, api.Class{ID: 1}
	running.ScheduledStart = time.Now().Add(time.Hour)
	s := New(gatewaytest.NewStore(directory))
	requireValue(s.storeSlide(t.Context(), running, floor.SlideWrite{}, slideimage.Image{Data: []byte{1}, Width: 1, Height: 1}))
	if events := directory.Shard.ReadUpdate(running.ID, 1).Events; len(events) != 2 || events[0].Kind != class.EventSchedule {
		t.Errorf("the events are %+v, expected EventSchedule before the slide", events)
	}
}

// distantShard commits each write after a round trip and the transfer of its data, and the change of the page after another.
type distantShard struct {
	*gatewaytest.Directory
	roundTrip      time.Duration
	bytesPerSecond int
	sizes          *[]int
}

func (s distantShard) WriteSlide(_ context.Context, _ link.ClassRoute, write floor.SlideWrite) (floor.SlideProgress, error) {
	*s.sizes = append(*s.sizes, len(write.Data))
	time.Sleep(s.roundTrip + time.Duration(len(write.Data))*time.Second/time.Duration(s.bytesPerSecond))
	if write.Offset+len(write.Data) == write.Image.Size {
		time.Sleep(s.roundTrip)
	}
	return floor.SlideProgress{StoredSize: write.Offset + len(write.Data)}, nil
}

func TestSlideWritesGrowOnlyOnAFastLink(t *testing.T) {
	for bytesPerSecond, expectedCount := range map[int]int{100e6: 4, 100e3: class.MaxSlideSize / floor.ChunkSize} {
		synctest.Test(t, func(t *testing.T) {
			var sizes []int
			shard := distantShard{roundTrip: 80 * time.Millisecond, bytesPerSecond: bytesPerSecond, sizes: &sizes}
			s := New(gatewaytest.NewStore(shard))
			largest := slideimage.Image{Data: make([]byte, class.MaxSlideSize)}
			requireValue(s.storeSlide(t.Context(), api.Class{}, floor.SlideWrite{}, largest))
			if len(sizes) != expectedCount {
				t.Errorf("at %d bytes/s the writes have the sizes %v, expected %d writes", bytesPerSecond, sizes, expectedCount)
			}
		})
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
