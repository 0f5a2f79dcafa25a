package floor

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func newImage(seed byte, size int) []byte {
	image := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(image) // It never fails.
	return image
}

func newSlideWrites(page uint16, image []byte) (writes []SlideWrite) {
	description := SlideImage{Digest: sha256.Sum256(image), Size: len(image), Width: 1240, Height: 1754}
	for data := range slices.Chunk(image, SlideChunkSize) {
		writes = append(writes, SlideWrite{Class: testRoute.ID, Cores: testRoute.Cores, Page: page, Image: description, Offset: len(writes) * SlideChunkSize, Data: data})
	}
	return writes
}

func (s *Shard) readWholeSlide(id class.SlideID) (image []byte) {
	for {
		chunk, isFound := s.ReadSlide(SlideRead{Class: testRoute.ID, Slide: id, Offset: len(image)})
		if !isFound {
			return image
		}
		image = append(image, chunk.Data...)
	}
}

func (s *testShard) applyWrite(write SlideWrite) Result {
	return s.applyBatch(30, Batch{Slide: &write})[0]
}

func TestPageGetsItsSlideOnceWithTheLastChunk(t *testing.T) {
	s, image := newTestShard(t), newImage(1, 2*SlideChunkSize+5)
	writes := newSlideWrites(3, image)
	for _, step := range []struct {
		write, storedSize int
		eventCount        class.EventIndex
	}{{1, 0, 0}, {0, SlideChunkSize, 0}, {0, SlideChunkSize, 0}, {2, SlideChunkSize, 0}, {1, 2 * SlideChunkSize, 0}, {2, len(image), 1}, {2, len(image), 1}, {0, len(image), 1}} {
		result := s.applyWrite(writes[step.write])
		if head := &s.classes[testRoute.ID].head; *result.Slide != (SlideProgress{ID: 1, StoredSize: step.storedSize}) || head.Index != step.eventCount {
			t.Fatalf("step %+v: progress = %+v with %d events", step, result.Slide, head.Index)
		}
	}
	board := &s.classes[testRoute.ID].head.Board
	if result := s.applyWrite(newSlideWrites(5, image)[0]); result.Slide.StoredSize != len(image) || board.GetSlide(5) != board.GetSlide(3) {
		t.Errorf("the same image for another page: progress = %+v, slide = %+v", result.Slide, board.GetSlide(5))
	}
	s.applyWrite(SlideWrite{Class: testRoute.ID, Page: 3})
	if board.GetSlide(3) != (class.Slide{}) || board.GetSlide(5) != (class.Slide{ID: 1, Width: 1240, Height: 1754}) || !bytes.Equal(s.readWholeSlide(1), image) {
		t.Errorf("after a removal the slides are %+v and %+v, or the image differs", board.GetSlide(3), board.GetSlide(5))
	}
}

func TestSlideWriteIsRefused(t *testing.T) {
	s := newTestShard(t)
	requireRefusal := func(write SlideWrite, expected class.Refusal) {
		t.Helper()
		if result := s.applyWrite(write); result.Answer == nil || result.Answer.Refusal != expected {
			t.Errorf("result = %+v, expected refusal %d", result, expected)
		}
	}
	valid := newSlideWrites(0, newImage(1, 10))[0]
	for _, alter := range []func(*SlideWrite){
		func(w *SlideWrite) { w.Page = class.MaxPageCount },
		func(w *SlideWrite) { w.Image.Size = class.MaxSlideSize + 1 },
		func(w *SlideWrite) { w.Image.Width = 0 },
		func(w *SlideWrite) { w.Offset = 1 },
		func(w *SlideWrite) { w.Offset = -1 },
	} {
		write := valid
		alter(&write)
		requireRefusal(write, class.RefusalInvalid)
	}
	for index := range class.MaxTotalSlideSize / class.MaxSlideSize {
		started := valid
		started.Image.Size, started.Image.Digest[0] = class.MaxSlideSize, byte(index)
		if result := s.applyWrite(started); result.Slide == nil {
			t.Fatalf("image %d: result = %+v", index, result)
		}
	}
	requireRefusal(valid, class.RefusalBoardFull)
	s.applyRequest(core, class.Request{Kind: class.RequestEnd})
	requireRefusal(valid, class.RefusalClassEnded)
}

// A snapshot or a transfer can stop anywhere, so each part can be at any point of the log.
func TestSlidesSurviveReplayOntoPartsOfAnyAge(t *testing.T) {
	var log [][]byte
	for _, write := range slices.Concat(newSlideWrites(0, newImage(1, SlideChunkSize+1)), newSlideWrites(1, newImage(2, SlideChunkSize+2))) {
		log = append(log, EncodeBody(&Batch{Slide: &write}))
	}
	end := class.Request{Kind: class.RequestEnd}
	log = append(log, EncodeBody(&Batch{Commands: []Command{NewCommand(&core, &end)}}), EncodeBody(&Batch{Deletions: []class.ID{testRoute.ID}}))
	replay := func(shard *Shard, length int) *Shard {
		for index, entry := range log[:length] {
			if err := shard.Apply(uint64(index+1), link.Address{}, entry, &recordedOutput{}); err != nil {
				t.Fatal(err)
			}
		}
		return shard
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		length, restored := 1+random.IntN(len(log)), NewShard()
		for _, index := range random.Perm(3) {
			if parts := encodeParts(replay(NewShard(), random.IntN(length+1))); index < len(parts) {
				if _, err := restored.RestorePart(&parts[index]); err != nil {
					t.Fatal(err)
				}
			}
		}
		if !bytes.Equal(EncodeBody(encodeParts(replay(restored, length))), EncodeBody(encodeParts(replay(NewShard(), length)))) {
			t.Fatalf("after %d entries the replayed shard differs, with slides of %d classes", length, len(restored.slides))
		}
	}
	if deleted := replay(NewShard(), len(log)); len(deleted.slides) != 0 {
		t.Errorf("a deleted class keeps %d slides", len(deleted.slides[testRoute.ID]))
	}
}
