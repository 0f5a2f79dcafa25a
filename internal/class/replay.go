package class

// ReplayEvents returns the Data of the board's page p after events, which follow p.Index without a gap, or nil if p is malformed.
func (p *PageImage) ReplayEvents(events []Event) []byte {
	var state State
	state.Board.Apply(&BoardOperation{Kind: BoardShowPage, Page: p.Page})
	state.Board.missing.Add(p.Page)
	state.Index = p.Index
	for index := range events {
		state.Apply(&events[index])
	}
	if state.ApplyPage(p) != nil {
		return nil
	}
	return state.AppendPage(nil, p.Page)
}
