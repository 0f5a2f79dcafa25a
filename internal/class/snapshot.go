package class

import (
	"math"
	"slices"

	"zuhra.academy/classroom/internal/codec"
)

// stateVersion is the first byte of an encoded State. Version 1 has no mutes, and always has its pages.
const stateVersion = 2

// hasSlideFlag is added to the undo count of an encoded page if the page's slide follows that count.
const hasSlideFlag = 0x80

// Flags of the extra pages. A header without pages has them for those that it lacks. An encoding with pages has
// hasPromptsFlag if the prompts follow the board.
const (
	hasExclusionsFlag = 1 << iota
	hasPromptsFlag
	// hasEpochFlag says that the epoch follows the flags.
	hasEpochFlag
	// hasLifecycleFlag says that the lifecycle comes next.
	hasLifecycleFlag
	// hasDeletedPagesFlag says that their PageSet comes next.
	hasDeletedPagesFlag
	// hasGridsFlag says that the PageSet of the pages with a grid comes next, and hasInsertionsFlag that the insertions do.
	hasGridsFlag
	hasInsertionsFlag
	allFlags = 1<<iota - 1
)

// minEncodedStrokeSize covers a stroke's five fixed fields and one point, and maxStrokeHeaderSize the
// longest encoding of those fields.
const (
	minEncodedStrokeSize = 5 + pointSize
	maxStrokeHeaderSize  = 20
)

// AppendState appends the encoding of state. It includes the undo histories, so a decoded state
// reacts to later events exactly as the original does. Equal states have equal encodings. A state
// that lacks a page is encoded as by AppendStateHeader.
func AppendState(dst []byte, state *State) []byte {
	if !state.Board.missing.IsEmpty() {
		return AppendStateHeader(dst, state)
	}
	return PrepareState(state)(dst)
}

// PrepareState splits AppendState, for a state with all pages. The returned function reads only
// state.Board, so it can run on another goroutine while any event but an EventBoard is applied.
func PrepareState(state *State) (appendState func(dst []byte) []byte) {
	header, pages, boardSize := appendHeaderFields(nil, state, true), state.Board.pages, state.Board.size
	var trailer []byte
	if !state.Prompts.isEmpty() {
		trailer = appendPrompts(trailer, &state.Prompts)
	}
	trailer = appendExclusions(trailer, state.Exclusions)
	return func(dst []byte) []byte {
		// The board's size bounds the encoding of its strokes.
		dst = append(slices.Grow(dst, len(header)+boardSize+len(trailer)), header...)
		for i := range pages {
			dst = appendPage(dst, &pages[i], appendAbsolutePoints)
		}
		return append(dst, trailer...)
	}
}

// AppendStateHeader appends at most MaxEncodedSize bytes that decode to state with every page missing.
func AppendStateHeader(dst []byte, state *State) []byte { return appendHeaderFields(dst, state, false) }

func appendHeaderFields(dst []byte, state *State, hasPages bool) []byte {
	dst = codec.AppendUint(append(dst, stateVersion), state.Index)
	dst = codec.AppendUint(dst, state.Stamp)
	dst = appendBool(dst, state.Ended)
	for _, slot := range state.Stage[1:] {
		dst = codec.AppendBytes(dst, slot.User)
		dst = codec.AppendBytes(dst, slot.Name)
		dst = codec.AppendUint(dst, slot.Invitation)
		dst = codec.AppendUint(dst, slot.Grant)
		dst = codec.AppendUint(dst, slot.Since)
	}
	dst = appendBool(AppendMutes(dst, &state.Mutes), hasPages)
	var flags byte
	if !hasPages && (len(state.Exclusions) > 0 || state.Board.IsPageMissing(ExclusionsPage)) {
		flags |= hasExclusionsFlag
	}
	if !state.Prompts.isEmpty() || state.Board.IsPageMissing(PromptsPage) {
		flags |= hasPromptsFlag
	}
	if state.Lifecycle != (Lifecycle{}) {
		flags |= hasLifecycleFlag
	}
	if !state.Board.deleted.IsEmpty() {
		flags |= hasDeletedPagesFlag
	}
	if !state.Board.grids.IsEmpty() {
		flags |= hasGridsFlag
	}
	if len(state.Board.insertions) > 0 {
		flags |= hasInsertionsFlag
	}
	if state.Epoch.Index == 0 {
		dst = append(dst, flags)
	} else {
		dst = AppendEpoch(append(dst, flags|hasEpochFlag), &state.Epoch)
	}
	if flags&hasLifecycleFlag != 0 {
		dst = appendLifecycle(dst, &state.Lifecycle)
	}
	if flags&hasDeletedPagesFlag != 0 {
		dst = append(dst, state.Board.deleted[:]...)
	}
	if flags&hasGridsFlag != 0 {
		dst = append(dst, state.Board.grids[:]...)
	}
	if flags&hasInsertionsFlag != 0 {
		dst = appendInsertions(dst, state.Board.insertions)
	}
	dst = codec.AppendUint(dst, state.Board.CurrentPage)
	return codec.AppendUint(dst, len(state.Board.pages))
}

// DecodeStateHeader decodes an encoded State in constant time. It omits Exclusions, Prompts, and all of
// Board but CurrentPage, the missing pages and the layout.
func DecodeStateHeader(data []byte) (State, error) {
	reader := codec.NewReader(data)
	state, _, _ := readStateHeader(&reader)
	if err := reader.Err(); err != nil {
		return State{}, err
	}
	return state, nil
}

// DecodeState decodes exactly one State, with or without its pages. The result does not alias data.
func DecodeState(data []byte) (State, error) {
	reader := codec.NewReader(data)
	state, pageCount, hasPrompts := readStateHeader(&reader)
	for pageIndex := range pageCount {
		if state.Board.IsPageMissing(pageIndex) {
			state.Board.pages = append(state.Board.pages, page{current: &layer{}})
		} else {
			state.Board.readPage(&reader)
		}
	}
	if hasPrompts {
		state.Prompts = readPrompts(&reader)
	}
	state.Exclusions = readExclusions(&reader)
	if state.Board.size > MaxBoardSize || !isExhausted(&reader) {
		return State{}, codec.ErrMalformed
	}
	return state, nil
}

// readStateHeader sets hasPrompts if the prompts follow the board's pages.
func readStateHeader(reader *codec.Reader) (state State, pageCount uint16, hasPrompts bool) {
	version := reader.ReadByteValue()
	if version == 0 || version > stateVersion {
		reader.Fail()
	}
	state = State{Index: readIndex(reader), Stamp: readStamp(reader), Ended: readBool(reader)}
	for i := 1; i < SlotCount; i++ {
		slot := &state.Stage[i]
		slot.User, slot.Name = readPerson(reader)
		slot.Invitation, slot.Grant, slot.Since = readIndex(reader), readIndex(reader), readStamp(reader)
	}
	hasPages := true
	if version > 1 {
		state.Mutes, hasPages = readMutes(reader), readBool(reader)
		flags := reader.ReadUint(allFlags)
		if flags&hasEpochFlag != 0 {
			state.Epoch = ReadEpoch(reader)
		}
		if flags&hasLifecycleFlag != 0 {
			state.Lifecycle = readLifecycle(reader)
		}
		if flags&hasDeletedPagesFlag != 0 {
			copy(state.Board.deleted[:], reader.ReadFixed(len(state.Board.deleted)))
		}
		if flags&hasGridsFlag != 0 {
			copy(state.Board.grids[:], reader.ReadFixed(len(state.Board.grids)))
		}
		if flags&hasInsertionsFlag != 0 {
			state.Board.insertions = readInsertions(reader)
		}
		if flags&hasExclusionsFlag != 0 {
			state.Board.missing.Add(ExclusionsPage)
		}
		if hasPrompts = flags&hasPromptsFlag != 0; hasPrompts && !hasPages {
			state.Board.missing.Add(PromptsPage)
		}
	}
	state.Board.CurrentPage, pageCount = uint16(reader.ReadUint(MaxPageCount-1)), uint16(reader.ReadUint(MaxPageCount))
	for pageIndex := uint16(0); !hasPages && pageIndex < pageCount; pageIndex++ {
		state.Board.missing.Add(pageIndex)
	}
	return state, pageCount, hasPrompts && hasPages
}

// appendPage appends the current layer, then the history from newest to oldest. A clear is followed
// by the layer that it replaced, which is also the layer of the older records up to the next clear.
func appendPage(dst []byte, source *page, encoder pointsEncoder) []byte {
	dst = appendLayer(dst, source.current, encoder)
	if source.slide.ID == 0 {
		dst = append(dst, byte(len(source.history)))
	} else {
		dst = appendSlide(append(dst, byte(len(source.history))|hasSlideFlag), source.slide)
	}
	for i := len(source.history) - 1; i >= 0; i-- {
		record := source.history[i]
		switch {
		case record.kind == BoardClear:
			dst = appendLayer(append(dst, byte(record.kind)), record.layer, encoder)
		case len(record.sweptIDs) == 0:
			dst = codec.AppendUint(append(dst, byte(record.kind)), record.strokeID)
		default:
			dst = codec.AppendUint(codec.AppendUint(append(dst, byte(encodedSweep)), record.strokeID), len(record.sweptIDs))
			for _, id := range record.sweptIDs {
				dst = codec.AppendUint(dst, id)
			}
		}
	}
	return dst
}

func (b *Board) readPage(reader *codec.Reader) {
	recordLayer := b.readLayer(reader)
	header := reader.ReadByteValue()
	result := page{current: recordLayer, history: make([]undoRecord, header&^hasSlideFlag)}
	if header&hasSlideFlag != 0 {
		result.slide = readSlide(reader)
	}
	if len(result.history) > MaxUndoDepth {
		reader.Fail()
	}
	for i := len(result.history) - 1; i >= 0; i-- {
		record := undoRecord{kind: BoardOperationKind(reader.ReadByteValue())}
		switch record.kind {
		case BoardClear:
			recordLayer = b.readLayer(reader)
		case encodedSweep:
			record.kind, record.strokeID = BoardErase, reader.ReadUint(math.MaxUint64)
			for range readCount(reader, 1) {
				record.sweptIDs = append(record.sweptIDs, reader.ReadUint(math.MaxUint64))
			}
		case BoardDraw, BoardErase:
			record.strokeID = reader.ReadUint(math.MaxUint64)
		default:
			reader.Fail()
		}
		record.layer = recordLayer
		result.history[i] = record
	}
	b.pages = append(b.pages, result)
}

func appendLayer(dst []byte, source *layer, encoder pointsEncoder) []byte {
	dst = codec.AppendUint(dst, source.strokes.Len())
	for stroke := range source.getStrokes() {
		dst = appendBool(appendStroke(dst, stroke, encoder), stroke.erased)
	}
	return dst
}

func (b *Board) readLayer(reader *codec.Reader) *layer {
	result := &layer{}
	for range readCount(reader, minEncodedStrokeSize) {
		stroke := readStroke(reader)
		if len(stroke.Points) == 0 || result.findStroke(stroke.ID) != nil || b.size > MaxBoardSize {
			reader.Fail()
			break
		}
		b.size += result.addStroke(&stroke)
		result.setErased(stroke.ID, readBool(reader))
	}
	return result
}

func appendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

func readBool(reader *codec.Reader) bool { return reader.ReadUint(1) == 1 }
