package class

// ReplayEvents returns the Data of a board page's image after events, which include all that have changed it since
// image.Index, or nil if it is malformed.
func ReplayEvents(image *PageImage, events []Event) []byte {
	var state State
	state.Board.Apply(&BoardOperation{Kind: BoardShowPage, Page: image.Page})
	state.Board.missing.Add(image.Page)
	state.Index = image.Index
	for index := range events {
		state.Apply(&events[index])
	}
	if state.ApplyPage(image) != nil {
		return nil
	}
	return state.AppendPage(nil, image.Page)
}
