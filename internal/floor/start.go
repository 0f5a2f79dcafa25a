package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// This file holds the start of a scheduled class, before which students get nothing of the board.

// turnToFirstPage appends the events that precede the class.EventStart of request.
func (c *classState) turnToFirstPage(request *class.Request, output Output) {
	if !c.state.HasRules(replicated.RulesOfFormat10) {
		return
	}
	board := &c.head.Board
	hasPreparedStrokes := c.head.Lifecycle.NeedsStart && board.GetSize() > 0
	if hasPreparedStrokes {
		c.storePreparedBoard()
		for _, clearing := range class.ListClearings(board) {
			c.appendEvent(class.Event{Kind: class.EventBoard, Board: clearing}, nil, output)
		}
	}
	if turn := class.GetFirstPage(request).GetTurn(board); turn.Page != board.CurrentPage || hasPreparedStrokes {
		c.appendEvent(class.Event{Kind: class.EventBoard, Board: turn, DiscardsHistories: hasPreparedStrokes}, nil, output)
	}
}

// storePreparedBoard writes PreparedBoardFile. Only entries before disk format 9 can have drawn before the start.
func (c *classState) storePreparedBoard() {
	encodeState := c.prepareHeadState()
	c.changeFiles(FileChange{EncodeChunks: func() []Chunk {
		encoded := encodeState()
		if encoded == nil {
			return nil
		}
		// The rest of the state names students, whom an erasure would have to find.
		state := class.State{Board: replicated.RequireDecoded(class.DecodeState(encoded)).Board}
		return appendChunks(nil, PreparedBoardFile, class.AppendState(nil, &state))
	}})
}

// withholdPreparedStrokes returns an encoded class.State without its strokes. Cores pass that state to every student's device, and
// turnToFirstPage gives the log's board the same content.
func withholdPreparedStrokes(encoded []byte) []byte {
	if encoded == nil {
		return nil
	}
	state := replicated.RequireDecoded(class.DecodeState(encoded))
	class.DiscardStrokes(&state.Board)
	return class.AppendState(nil, &state)
}

// leaveDeletedPage makes another page current if operation deletes the current one before the start. A board keeps its current page,
// and devices send no page turn before the start.
func (c *classState) leaveDeletedPage(operation *class.BoardOperation, output Output) {
	board := &c.head.Board
	if operation.Kind != class.BoardDeletePage || operation.Page != board.CurrentPage || !c.head.Lifecycle.NeedsStart ||
		!c.state.HasRules(replicated.RulesOfFormat10) {
		return
	}
	for _, page := range board.ListPages() {
		if page != operation.Page {
			turn := class.BoardOperation{Kind: class.BoardShowPage, Page: page}
			c.appendEvent(class.Event{Kind: class.EventBoard, Board: turn}, nil, output)
			return
		}
	}
}
