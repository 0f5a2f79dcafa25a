package class

import "zuhra.academy/classroom/internal/codec"

// Decoding takes as long as a page is large. These functions share no state, so a node runs them apart from its media.

// Decode returns an image that State.ApplyPage applies once without decoding it, or p itself if it is an extra page or malformed.
func (p *PageImage) Decode() *PageImage {
	if p.decoded != nil || p.Page >= MaxPageCount {
		return p
	}
	single, reader := &Board{}, codec.NewReader(p.Data)
	if single.readPage(&reader); single.size > MaxBoardSize || !isExhausted(&reader) {
		return p
	}
	return &PageImage{Page: p.Page, Index: p.Index, decoded: single}
}

// DecodeStateWithoutPages decodes an encoded State in constant time, with every page missing.
func DecodeStateWithoutPages(data []byte) (State, error) {
	reader := codec.NewReader(data)
	state, pageCount, _ := readStateHeader(&reader)
	for pageIndex := range pageCount {
		state.Board.pages = append(state.Board.pages, page{current: &layer{}})
		state.Board.missing.Add(pageIndex)
	}
	state.Board.missing.Add(ExclusionsPage)
	state.Board.missing.Add(PromptsPage)
	return state, reader.Err()
}

// DecodePages returns every page of a State that was encoded with its pages, as PageImage.Decode does, or nil if it is malformed.
func DecodePages(data []byte) (images []*PageImage) {
	reader := codec.NewReader(data)
	state, pageCount, hasPrompts := readStateHeader(&reader)
	size := 0
	for pageIndex := range pageCount {
		single := &Board{}
		single.readPage(&reader)
		images, size = append(images, &PageImage{Page: pageIndex, Index: state.Index, decoded: single}), size+single.size
	}
	if hasPrompts {
		state.Prompts = readPrompts(&reader)
	}
	state.Exclusions = readExclusions(&reader)
	if size > MaxBoardSize || !isExhausted(&reader) {
		return nil
	}
	for pageIndex := uint16(MaxPageCount); pageIndex <= LastPage; pageIndex++ {
		images = append(images, &PageImage{Page: pageIndex, Index: state.Index, Data: state.AppendPage(nil, pageIndex)})
	}
	return images
}
