package view

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func applyOperation(model *Model, operation class.BoardOperation) {
	model.ApplyEvent(&class.Event{Index: model.State.Index + 1, Kind: class.EventBoard, Board: operation})
}

func TestChangesDoNotRepeatTheShownStrokes(t *testing.T) {
	const strokeCount, changeCount, maxChangeSize = 400, 50, 1000
	emittedSize := 0
	model := &Model{Emit: func(event []byte) { emittedSize += len(event) }}
	for id := range uint64(strokeCount) {
		applyOperation(model, class.BoardOperation{Kind: class.BoardDraw, StrokeID: id, Points: make([]class.Point, 50)})
	}
	for _, kind := range []class.BoardOperationKind{
		class.BoardErase, class.BoardUndo, class.BoardUndo, class.BoardSetSlide, class.BoardDeletePage,
	} {
		for index := range uint16(changeCount) {
			operation := class.BoardOperation{Kind: kind, StrokeID: uint64(index), Slide: class.Slide{ID: 1, Width: 16, Height: 9}}
			if kind == class.BoardSetSlide || kind == class.BoardDeletePage {
				operation.Page = index + 1
			}
			emittedSize = 0
			if applyOperation(model, operation); emittedSize > maxChangeSize {
				t.Fatalf("operation %+v emitted %d bytes, expected at most %d", operation, emittedSize, maxChangeSize)
			}
		}
	}
}

type shownStroke struct {
	ID     string   `json:"id"`
	Points [][3]int `json:"points"`
}

type shownPage struct {
	Page         int            `json:"page"`
	PageCount    int            `json:"pageCount"`
	DeletedPages []int          `json:"deletedPages"`
	Slide        map[string]int `json:"slide"`
	Strokes      []shownStroke  `json:"strokes"`
}

// applyEvent follows docs/standard-endpoints.md.
func (p *shownPage) applyEvent(t *testing.T, data []byte) {
	var event struct {
		shownPage
		Type      string      `json:"type"`
		Stroke    shownStroke `json:"stroke"`
		RemovedID string      `json:"removedId"`
		Inserted  *struct {
			Index  int         `json:"index"`
			Stroke shownStroke `json:"stroke"`
		} `json:"inserted"`
	}
	if err := json.Unmarshal(data, &event); err != nil {
		t.Fatal(err)
	}
	switch event.Type {
	case "board":
		*p = event.shownPage
	case "boardChange":
		event.Strokes = slices.DeleteFunc(p.Strokes, func(stroke shownStroke) bool { return stroke.ID == event.RemovedID })
		if event.Inserted != nil {
			event.Strokes = slices.Insert(event.Strokes, event.Inserted.Index, event.Inserted.Stroke)
		}
		*p = event.shownPage
	case "draw":
		if index := slices.IndexFunc(p.Strokes, func(stroke shownStroke) bool { return stroke.ID == event.Stroke.ID }); index >= 0 {
			p.Strokes[index].Points = append(p.Strokes[index].Points, event.Stroke.Points...)
		} else {
			p.Strokes = append(p.Strokes, event.Stroke)
		}
	}
}

func TestChangesYieldThePageThatAJoinerGets(t *testing.T) {
	kinds := slices.Concat(
		slices.Repeat([]class.BoardOperationKind{class.BoardDraw, class.BoardDraw, class.BoardErase, class.BoardUndo}, 6),
		[]class.BoardOperationKind{class.BoardClear, class.BoardShowPage, class.BoardSetSlide, class.BoardDeletePage})
	random := rand.New(rand.NewPCG(1, 2))
	var actual, expected shownPage
	model := &Model{Emit: func(event []byte) { actual.applyEvent(t, event) }}
	model.EmitState()
	for step := range uint16(5000) {
		operation := class.BoardOperation{
			Kind: kinds[random.IntN(len(kinds))], Page: uint16(random.IntN(3)), StrokeID: random.Uint64N(12),
			Points: []class.Point{{X: step}}, Slide: class.Slide{ID: class.SlideID(1 + step%9), Width: 16, Height: 9},
		}
		applyOperation(model, operation)
		joiner := Model{State: model.State, Emit: func(event []byte) { expected.applyEvent(t, event) }}
		if joiner.emitBoard(); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("after step %d (%+v) the page is %+v, expected %+v", step, operation, actual, expected)
		}
	}
}

func TestUndoOfASweepEmitsAllOfItsStrokes(t *testing.T) {
	const strokeCount = 400
	for sweptCount, maxSize := range map[uint64]int{3: 3000, 150: 1000 * strokeCount} {
		var shown shownPage
		emittedSize := 0
		model := &Model{Emit: func(event []byte) {
			emittedSize += len(event)
			shown.applyEvent(t, event)
		}}
		for id := range uint64(strokeCount) {
			applyOperation(model, class.BoardOperation{Kind: class.BoardDraw, StrokeID: id, Points: make([]class.Point, 50)})
		}
		expected := slices.Clone(shown.Strokes)
		for index := range sweptCount {
			id := (index + 1) * 277 % strokeCount
			applyOperation(model, class.BoardOperation{Kind: class.BoardErase, StrokeID: id, ExtendsSweep: true})
		}
		emittedSize = 0
		applyOperation(model, class.BoardOperation{Kind: class.BoardUndo})
		if !reflect.DeepEqual(shown.Strokes, expected) || emittedSize > maxSize {
			t.Errorf("sweptCount %d: %d strokes from %d bytes, expected all in order from %d",
				sweptCount, len(shown.Strokes), emittedSize, maxSize)
		}
	}
}
