package floor

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/link"
)

func newImage(seed byte, size int) []byte {
	image := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(image) // It never fails.
	return image
}

func newSlideWrites(page uint16, image []byte) (writes []SlideWrite) {
	description := board.SlideImage{Digest: sha256.Sum256(image), Size: len(image), Width: 1240, Height: 1754}
	for data := range slices.Chunk(image, ChunkSize) {
		writes = append(writes, SlideWrite{
			Class: testRoute.ID, Cores: testRoute.Cores, Page: page, Image: description, Offset: len(writes) * ChunkSize, Data: data,
		})
	}
	return writes
}

func (s *testShard) applyWrite(write SlideWrite) Result {
	return s.applyBatch(30, Batch{Slide: &write})[0]
}

func TestPageGetsItsSlideOnceWithTheLastChunk(t *testing.T) {
	s, image := newTestShard(t), newImage(1, 2*ChunkSize+5)
	writes := newSlideWrites(3, image)
	for _, step := range []struct {
		write, storedSize int
		eventCount        class.EventIndex
	}{
		{1, 0, 0}, {0, ChunkSize, 0}, {0, ChunkSize, 0}, {2, ChunkSize, 0}, {1, 2 * ChunkSize, 0}, {2, len(image), 1}, {2, len(image), 1},
		{0, len(image), 1},
	} {
		result := s.applyWrite(writes[step.write])
		if head := s.classes[testRoute.ID].head; *result.Slide != (SlideProgress{ID: 1, StoredSize: step.storedSize}) ||
			head.Index != step.eventCount {
			t.Fatalf("step %+v: progress = %+v with %d events", step, result.Slide, head.Index)
		}
	}
	board := &s.classes[testRoute.ID].head.Board
	if result := s.applyWrite(newSlideWrites(5, image)[0]); result.Slide.StoredSize != len(image) ||
		board.GetSlide(5) != board.GetSlide(3) {
		t.Errorf("the same image for another page: progress = %+v, slide = %+v", result.Slide, board.GetSlide(5))
	}
	s.applyWrite(SlideWrite{Class: testRoute.ID, Page: 3})
	if board.GetSlide(3) != (class.Slide{}) || board.GetSlide(5) != (class.Slide{ID: 1, Width: 1240, Height: 1754}) ||
		!bytes.Equal(s.readFile(1), image) {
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
		started.Image.Size, started.Image.Digest[0], started.Data = class.MaxSlideSize, byte(index), make([]byte, ChunkSize)
		if result := s.applyWrite(started); result.Slide == nil {
			t.Fatalf("image %d: result = %+v", index, result)
		}
	}
	requireRefusal(valid, class.RefusalBoardFull)
	s.applyRequest(core, class.Request{Kind: class.RequestEnd})
	requireRefusal(valid, class.RefusalClassEnded)
}

// A snapshot or a transfer can stop anywhere, so a part can be at any point of the log, and its files at any later one.
func TestSlidesSurviveReplayOntoPartsOfAnyAge(t *testing.T) {
	var log [][]byte
	for _, write := range slices.Concat(newSlideWrites(0, newImage(1, ChunkSize+1)), newSlideWrites(1, newImage(2, ChunkSize+2))) {
		log = append(log, EncodeBody(&Batch{Slide: &write}))
	}
	end := class.Request{Kind: class.RequestEnd}
	log = append(log, EncodeBody(&Batch{Commands: []Command{NewCommand(&core, &end)}}),
		EncodeBody(&Batch{Archivals: []class.ID{testRoute.ID}}))
	log = append(log, EncodeBody(&Batch{Commands: []Command{NewCommand(&core, &class.Request{Kind: class.RequestDeleteAttendance})}}))
	replay := func(shard *Shard, length int, files testFiles) *Shard {
		for index, entry := range log[:length] {
			if err := shard.Apply(uint64(index+1), link.Address{}, entry, &recordedOutput{}); err != nil {
				t.Fatal(err)
			}
		}
		files.applyChanges(shard.TakeFileChanges())
		return shard
	}
	for length := 1; length <= len(log); length++ {
		expectedFiles := testFiles{}
		expected := EncodeBody(encodeParts(replay(NewShard(), length, expectedFiles)))
		for partLength := 1; partLength <= length; partLength++ {
			for filesLength := partLength; filesLength <= length; filesLength++ {
				restored, files := NewShard(), testFiles{}
				replay(NewShard(), filesLength, files)
				if _, err := restored.RestorePart(&encodeParts(replay(NewShard(), partLength, testFiles{}))[0]); err != nil {
					t.Fatal(err)
				}
				if !bytes.Equal(EncodeBody(encodeParts(replay(restored, length, files))), expected) ||
					!reflect.DeepEqual(files, expectedFiles) {
					t.Fatalf("%d entries replayed onto a part at %d and files at %d give another shard", length, partLength, filesLength)
				}
			}
		}
		for key := range expectedFiles {
			if length == len(log) && FileID(key[0]) < FirstAuditFile {
				t.Errorf("a deleted class keeps file %#x", key[0])
			}
		}
	}
}

func TestWriteOfSeveralChunksStoresThemOnlyAtTheStoredSize(t *testing.T) {
	s, image := newTestShard(t), newImage(1, 5*ChunkSize+7)
	writeRange := func(start, end int) {
		write := newSlideWrites(0, image)[0]
		write.Offset, write.Data = start, image[start:end]
		s.applyWrite(write)
	}
	for _, step := range []struct{ start, end, expectedSize int }{
		{0, 2 * ChunkSize, 2 * ChunkSize},
		{ChunkSize, 4 * ChunkSize, 2 * ChunkSize},
		{2 * ChunkSize, 3*ChunkSize + 1, 2 * ChunkSize},
		{2 * ChunkSize, len(image), len(image)},
	} {
		writeRange(step.start, step.end)
		if size := s.readClass(testRoute.ID).slides[0].StoredSize; size != step.expectedSize {
			t.Fatalf("%d bytes are stored after the write %+v", size, step)
		}
	}
	if !bytes.Equal(s.readFile(1), image) {
		t.Error("the slide differs from its upload")
	}
}
