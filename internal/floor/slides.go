package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// MaxSlideWriteSize bounds SlideWrite.Data.
const MaxSlideWriteSize = 8 * ChunkSize

// SlideWrite with the zero Fence stores chunks of an image, and reads a fence once the image is whole. With that fence and
// no chunk, it makes the image the slide of Page. An image of Size 0 removes the page's slide.
type SlideWrite struct {
	Class class.ID   `cbor:"1,keyasint"`
	Cores link.Cores `cbor:"2,keyasint"`
	// Token returns as Key.Session of the Result.
	Token uint64           `cbor:"3,keyasint"`
	Page  uint16           `cbor:"4,keyasint,omitempty"`
	Image board.SlideImage `cbor:"5,keyasint"`
	// Data holds whole Chunks of the image, from Offset. In the logs of disk formats up to 7 it holds one.
	Offset int    `cbor:"6,keyasint,omitempty"`
	Data   []byte `cbor:"7,keyasint,omitempty"`
	// Fence is nil in the logs of disk formats 1 to 3, in which the last chunk changes the page.
	Fence *fence.Fence `cbor:"8,keyasint,omitzero"`
	// IsScheduled is as in EpochClaim. Without class.EventSchedule, students would get the slide before the start.
	IsScheduled bool `cbor:"9,keyasint,omitempty"`
	// Session is the teacher's session that selected Page, or 0. A later session may have put other content there.
	Session uint64 `cbor:"96,keyasint,omitempty"`
	// TabletUser is the user of Session if that is a tablet's.
	TabletUser class.UserID `cbor:"620,keyasint,omitempty"`
	// IsNew refuses the write if Page has another slide, or if a turn has created it.
	IsNew bool `cbor:"621,keyasint,omitempty"`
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

func (w *SlideWrite) isValid() bool {
	slide := class.Slide{Width: w.Image.Width, Height: w.Image.Height}
	hasValidImage := w.Image.Size > 0 && w.Image.Size <= class.MaxSlideSize && slide.HasValidSize()
	size, remainingSize := len(w.Data), w.Image.Size-w.Offset
	hasValidChunk := w.Offset >= 0 && w.Offset%ChunkSize == 0 && size <= MaxSlideWriteSize &&
		(size == remainingSize || size > 0 && size < remainingSize && size%ChunkSize == 0)
	return w.Class != 0 && w.Page < class.MaxPageCount && (hasValidImage || w.Image == board.SlideImage{}) &&
		(hasValidChunk || w.isFenced())
}

// splitData returns the chunks of Data that start below the offset end, for the slide id.
func (w *SlideWrite) splitData(id class.SlideID, end int) (chunks []Chunk) {
	offset := w.Offset
	for data := range slices.Chunk(w.Data[:min(len(w.Data), end-w.Offset)], ChunkSize) {
		chunks = append(chunks, Chunk{File: FileID(id), Number: uint16(offset / ChunkSize), Data: data})
		offset += len(data)
		chunks[len(chunks)-1].IsLast = offset == w.Image.Size
	}
	return chunks
}

func (w *SlideWrite) isFenced() bool { return w.Fence != nil && w.Fence.Index != 0 }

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
	if state.version.AdmitEntry(index) {
		state.recordPreparation(write.Cores)
		if write.IsScheduled && !state.head.Ended {
			state.scheduleStart(output)
		}
		var progress SlideProgress
		var refusal class.Refusal
		if !write.isFenced() {
			progress, refusal = state.recordSlideWrite(write, output)
		}
		if write.isFenced() || write.Fence != nil && refusal == 0 && progress.StoredSize == write.Image.Size {
			output.SendResult(origin, state.applyFencedSlide(write, output))
		} else {
			sendResult(progress, refusal)
		}
	}
	// In a store of format version 2, a class's part can list a chunk that only the log holds.
	if id, storedSize := state.slides.FindSlide(write.Image); id != 0 && !write.isFenced() && write.Offset < storedSize {
		chunks := write.splitData(id, storedSize)
		s.fileChanges = append(s.fileChanges, FileChange{Class: state.id, Index: index, Chunks: chunks})
	}
}

func (c *classState) applyFencedSlide(write *SlideWrite, output Output) Result {
	id, storedSize := c.slides.FindSlide(write.Image)
	result := c.applyFencedWrite(Key{Class: c.id, Session: write.Token}, write.Fence, fence.GetPageTarget(write.Page),
		func() class.Refusal {
			if !c.head.Ended && storedSize < write.Image.Size {
				return class.RefusalInvalid
			}
			_, refusal := c.recordSlideWrite(write, output)
			return refusal
		})
	if result.Answer != nil && result.Answer.Outcome == class.OutcomeAccepted {
		result.Answer, result.Slide = nil, &SlideProgress{ID: id, StoredSize: write.Image.Size}
	}
	return result
}

// recordSlideWrite is answered before its event has a stamp, because a class that nobody attends has no
// core to give it one.
func (c *classState) recordSlideWrite(write *SlideWrite, output Output) (SlideProgress, class.Refusal) {
	if c.head.Ended {
		return SlideProgress{}, class.RefusalClassEnded
	}
	if refusal := c.checkSlideWrite(write); refusal != 0 {
		return SlideProgress{}, refusal
	}
	if len(c.unstamped) >= MaxUnstampedCount {
		return SlideProgress{}, class.RefusalRateLimited
	}
	var progress SlideProgress
	if write.Image.Size > 0 {
		if refusal := c.slides.RecordChunk(write.Image, write.Offset, len(write.Data), c.shard.conditions.IsFull()); refusal != 0 {
			return SlideProgress{}, refusal
		}
		progress.ID, progress.StoredSize = c.slides.FindSlide(write.Image)
	}
	slide := class.Slide{ID: progress.ID, Width: write.Image.Width, Height: write.Image.Height}
	if (write.Fence == nil || write.isFenced()) && progress.StoredSize == write.Image.Size && c.head.Board.GetSlide(write.Page) != slide {
		operation := class.BoardOperation{Kind: class.BoardSetSlide, Page: write.Page, Slide: slide}
		event := class.Event{Kind: class.EventBoard, Board: operation}
		event.Index = c.appendEvent(event, nil, output)
		// An upload without a session is no device's change, so it makes no device's pending operations obsolete.
		if write.Session != 0 && c.state.HasRules(replicated.RulesOfFormat9) {
			c.boardSession = max(c.boardSession, write.Session)
			c.recordBoardWriter(write.Session, &event)
		}
	}
	return progress, 0
}

// checkSlideWrite refuses the write of a replaced teacher, and one whose new page another device has created meanwhile.
func (c *classState) checkSlideWrite(write *SlideWrite) class.Refusal {
	present, isInserted := c.head.Board.GetSlide(write.Page).ID, c.head.Board.IsPageInserted(write.Page)
	id, _ := c.slides.FindSlide(write.Image)
	switch {
	case c.isTabletReplaced(write.TabletUser, write.Session), write.TabletUser == "" && c.hasNewerTeacher(write.Session),
		!c.state.HasRules(replicated.RulesOfFormat9) && write.Session != 0 && isInserted && present == 0:
		return class.RefusalForbidden
	case write.IsNew && (isInserted || c.devices.CreatedPages.Contains(write.Page) || present != 0 && present != id),
		// A turn to a later page has created this one blank, and the teacher has since shown or deleted it.
		write.IsNew && present == 0 && (c.shownPages.HasBeenCurrent(write.Page) || c.head.Board.IsPageDeleted(write.Page)):
		return class.RefusalPageTaken
	}
	return 0
}

// GetSlideSize returns the size of the slide that read names, or 0 if this replica lacks that chunk of it.
func (s *Shard) GetSlideSize(read SlideRead) int {
	state := s.classes[read.Class]
	if state == nil || read.Slide == 0 || int(read.Slide) > len(state.slides) || read.Offset%ChunkSize != 0 {
		return 0
	}
	if record := &state.slides[read.Slide-1]; read.Offset >= 0 && read.Offset < record.StoredSize {
		return record.Image.Size
	}
	return 0
}
