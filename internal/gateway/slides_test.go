package gateway

import (
	"bytes"
	"context"
	"image"
	"image/png"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/slideimage"
	"zuhra.academy/classroom/internal/link"
)

// WriteSlide treats page 7 as over the class's limit.
func (d *fakeDirectory) WriteSlide(_ context.Context, _ link.ClassRoute, write floor.SlideWrite) (floor.SlideProgress, error) {
	if write.Page == 7 {
		return floor.SlideProgress{}, floorclient.RefusedError{Refusal: class.RefusalBoardFull}
	}
	return floor.SlideProgress{ID: 1, StoredSize: write.Offset + len(write.Data)}, nil
}

func TestSlideUploadIsAuthorizedAndValidated(t *testing.T) {
	f := newFixture(t)
	var file bytes.Buffer
	if err := png.Encode(&file, image.NewGray(image.Rect(0, 0, 16, 9))); err != nil {
		t.Fatal(err)
	}
	teacher := f.signToken("physics", auth.RoleTeacher)
	for _, upload := range []struct {
		token, className string
		page             uint16
		file             []byte
		code, message    string
	}{
		{teacher, "physics", 0, file.Bytes(), "", ""},
		{f.api.AdminToken, "physics", class.MaxPageCount - 1, file.Bytes(), "", ""},
		{"", "physics", 0, file.Bytes(), api.CodeInvalidToken, "Bearer"},
		{f.signToken("physics", auth.RoleStudent), "physics", 0, file.Bytes(), api.CodeForbidden, "role student"},
		{f.signToken("physics", auth.RoleModerator), "physics", 0, file.Bytes(), api.CodeForbidden, "role moderator"},
		{f.signToken("chemistry", auth.RoleTeacher), "physics", 0, file.Bytes(), api.CodeForbidden, `"chemistry"`},
		{f.api.AdminToken, "chemistry", 0, file.Bytes(), api.CodeNotFound, `"chemistry"`},
		{teacher, "physics", class.MaxPageCount, file.Bytes(), api.CodeInvalidRequest, "page is"},
		{teacher, "physics", 0, file.Bytes()[:40], api.CodeInvalidRequest, "damaged png"},
		{teacher, "physics", 0, make([]byte, slideimage.MaxFileSize+1), api.CodeTooLarge, "25 MiB"},
		{teacher, "physics", 7, file.Bytes(), api.CodeRefused, "128 MiB"},
	} {
		apiClient := api.Client{GatewayURL: f.api.GatewayURL, AdminToken: upload.token}
		slide, err := apiClient.SetSlide(t.Context(), upload.className, upload.page, upload.file)
		if upload.code == "" && (err != nil || slide != api.Slide{ID: 1, Width: 16, Height: 9, Size: file.Len()}) {
			t.Errorf("slide = %+v, error = %v", slide, err)
		}
		if upload.code != "" && (getErrorCode(err) != upload.code || !strings.Contains(err.Error(), upload.message)) {
			t.Errorf("error = %v, expected code %s and %q", err, upload.code, upload.message)
		}
	}
}

// slideShard applies each write to a real shard, which has had no other entry.
type slideShard struct {
	*fakeDirectory
	shard *floor.Shard
}

func (slideShard) SendResult(link.Address, floor.Result)              {}
func (slideShard) SendDirectoryResult(link.Address, directory.Result) {}
func (slideShard) NotifyEvent(class.ID)                               {}

func (s slideShard) WriteSlide(_ context.Context, route link.ClassRoute, write floor.SlideWrite) (floor.SlideProgress, error) {
	write.Class = route.ID
	err := s.shard.Apply(1, link.Address{}, floor.EncodeBody(&floor.Batch{Slide: &write}), s)
	return floor.SlideProgress{StoredSize: write.Image.Size}, err
}

func TestSlideFollowsTheScheduleAfterAnInterruptedCreation(t *testing.T) {
	directory, running := slideShard{shard: floor.NewShard()}, api.Class{ID: 1}
	running.ScheduledStart = time.Now().Add(time.Hour)
	g := &Gateway{config: Config{Directory: directory}, uploads: newUploadLimits()}
	requireValue(g.storeSlide(t.Context(), running, floor.SlideWrite{}, slideimage.Image{Data: []byte{1}, Width: 1, Height: 1}))
	if events := directory.shard.ReadUpdate(running.ID, 1).Events; len(events) != 2 || events[0].Kind != class.EventSchedule {
		t.Errorf("the events are %+v, expected EventSchedule before the slide", events)
	}
}

// distantShard commits each write after a round trip and the transfer of its data, and the change of the page after another.
type distantShard struct {
	*fakeDirectory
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
			g := &Gateway{config: Config{Directory: shard}, uploads: newUploadLimits()}
			largest := slideimage.Image{Data: make([]byte, class.MaxSlideSize)}
			requireValue(g.storeSlide(t.Context(), api.Class{}, floor.SlideWrite{}, largest))
			if len(sizes) != expectedCount {
				t.Errorf("at %d bytes/s the writes have the sizes %v, expected %d writes", bytesPerSecond, sizes, expectedCount)
			}
		})
	}
}
