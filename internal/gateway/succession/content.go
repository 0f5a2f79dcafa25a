package succession

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/link"
)

// eventBatchLength keeps a log entry of the longest events near floor.MaxSlideWriteSize.
const eventBatchLength = 256

// transfer copies the content of the class source to the class target, in the same shard.
type transfer struct {
	floor          Floor
	source, target link.ClassRoute
}

// inheritContent first ends the source of successor, so that every gateway reads the same content.
func (w *Worker) inheritContent(ctx context.Context, successor *api.Class) error {
	t := transfer{floor: w.Floor, source: link.ClassRoute{ID: successor.SourceID, Shard: successor.Shard}, target: successor.GetRoute()}
	err := w.Floor.EndPredecessor(ctx, t.source, successor.IsRecorded)
	if err == nil {
		err = t.copyBoard(ctx)
	}
	if err == nil {
		err = t.copyQuizzes(ctx)
	}
	if err != nil {
		return fmt.Errorf("copy class %q from ID %d to ID %d: %w", successor.Name, t.source.ID, t.target.ID, err)
	}
	return nil
}

// readFile returns nil for a file that the source lacks.
func (t *transfer) readFile(ctx context.Context, file floor.FileID) ([]byte, error) {
	data, err := t.floor.ReadFile(ctx, t.source, file)
	if errors.Is(err, floorclient.ErrNoFile) {
		return nil, nil
	}
	return data, err
}

// decodeFile leaves value unchanged if the source lacks file.
func (t *transfer) decodeFile(ctx context.Context, file floor.FileID, value any) error {
	data, err := t.readFile(ctx, file)
	if data == nil {
		return err
	}
	return floor.DecodeBody(data, value)
}

func (t *transfer) copyBoard(ctx context.Context) error {
	data, err := t.readFile(ctx, floor.BoardFile)
	if data == nil {
		return err
	}
	state, err := class.DecodeState(data)
	var shown board.ShownPages
	if err := errors.Join(err, t.decodeFile(ctx, floor.ShownPagesFile, &shown)); err != nil {
		return err
	}
	var events []floor.Event
	isShown := func(page uint16) bool { return shown.Contains(page, state.Index) }
	for _, event := range class.ListRebuildEvents(&state, isShown, shown.HasBeenCurrent) {
		if slide := &event.Board.Slide; slide.ID != 0 {
			if err := t.copySlide(ctx, slide); err != nil {
				return err
			}
		}
		event.Index = class.EventIndex(len(events) + 1)
		events = append(events, floor.Event{Event: event})
	}
	for batch := range slices.Chunk(events, eventBatchLength) {
		if _, err := t.floor.CommitInheritance(ctx, t.target, floor.Inheritance{Events: batch}); err != nil {
			return err
		}
	}
	return nil
}

// copySlide stores the image of slide in the target, and gives slide its ID there. It clears a slide whose image is deleted.
func (t *transfer) copySlide(ctx context.Context, slide *class.Slide) error {
	data, err := t.readFile(ctx, floor.FileID(slide.ID))
	if data == nil {
		*slide = class.Slide{}
		return err
	}
	image := board.SlideImage{Digest: sha256.Sum256(data), Size: len(data), Width: slide.Width, Height: slide.Height}
	var progress floor.SlideProgress
	for err == nil && progress.StoredSize < len(data) {
		offset := progress.StoredSize
		write := floor.SlideWrite{Image: image, Offset: offset, Data: data[offset:min(offset+floor.MaxSlideWriteSize, len(data))]}
		progress, err = t.floor.CommitInheritance(ctx, t.target, floor.Inheritance{Slide: &write})
	}
	slide.ID = progress.ID
	return err
}

// copyQuizzes expects the revision 0, so it never replaces the list that another gateway has copied, or a teacher has changed since.
func (t *transfer) copyQuizzes(ctx context.Context) error {
	var file quizzes.PreparedFile
	err := t.decodeFile(ctx, floor.PreparedQuizzesFile, &file)
	write := floor.QuizzesWrite{Upload: quizzes.Upload{Digest: sha256.Sum256(file.Data), Size: len(file.Data)}}
	for err == nil && write.Offset < len(file.Data) {
		write.Data = file.Data[write.Offset:min(write.Offset+floor.ChunkSize, len(file.Data))]
		write.Offset, err = t.floor.WriteQuizzes(ctx, t.target, write)
	}
	if errors.Is(err, floorclient.RefusedError{Refusal: class.RefusalInvalid}) {
		return nil
	}
	return err
}
