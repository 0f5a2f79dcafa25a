package replay

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/view"
)

// readEvents reads the entries from the last checkpoint before a segment to the segment's end, and returns encodeEvents of them.
func (b *fileBuilder) readEvents(ctx context.Context, epoch link.LogEpoch, number uint32) (state, changes []byte, err error) {
	segments, numbers := b.summaries[epoch].Segments, []uint32{number}
	for _, earlier := range slices.Backward(slices.Sorted(maps.Keys(segments))) {
		if flags := segments[earlier].Flags; earlier < number && flags&recording.HasEvents != 0 {
			if numbers = append(numbers, earlier); flags&recording.HasCheckpoint != 0 {
				break
			}
		}
	}
	part, err := b.readPart(ctx, epoch, numbers, recording.TrackEvents)
	if repair := b.repairs[epoch]; err == nil && repair != nil {
		err = repair.CompleteEntries(part.Entries)
	}
	if err != nil {
		return nil, nil, err
	}
	return encodeEvents(part.Entries, recording.GetSegmentStart(number))
}

// encodeEvents returns the page's events for the state at start, and for the entries from then on. Each result is a JSON array of
// pairs of a stamp and an event.
func encodeEvents(entries []recording.Entry, start timeline.ClassTime) (state, changes []byte, err error) {
	model := view.Model{Emit: func([]byte) {}}
	for ; len(entries) > 0 && entries[0].Stamp < start && err == nil; entries = entries[1:] {
		err = applyEntry(&model, &entries[0])
	}
	output, stamp := []byte{'['}, start
	model.Emit = func(event []byte) {
		if len(output) > 1 {
			output = append(output, ',')
		}
		output = fmt.Appendf(output, "[%d,%s]", stamp, event)
	}
	model.EmitState()
	state, output = slices.Concat(output, []byte{']'}), []byte{'['}
	for ; len(entries) > 0 && err == nil; entries = entries[1:] {
		stamp = entries[0].Stamp
		err = applyEntry(&model, &entries[0])
	}
	return state, append(output, ']'), err
}

func applyEntry(model *view.Model, entry *recording.Entry) (err error) {
	event, emit := entry.Event, model.Emit
	isDraw := event != nil && event.Kind == class.EventBoard && event.Board.Kind == class.BoardDraw
	// Most periodic checkpoints come with a draw, and would repeat the whole page.
	if entry.Checkpoint != nil && (!isDraw || entry.Index != model.State.Index+1) {
		model.State, err = class.DecodeState(entry.Checkpoint)
		model.EmitState()
		return err
	}
	if isDraw {
		// A draw emits "event" and then "draw". A player needs only the second.
		model.Emit = func([]byte) { model.Emit = emit }
	}
	if event != nil {
		model.ApplyEvent(event)
	}
	model.State.Index = entry.Index
	return nil
}
