package reports

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

// slowSlideDirectory gives a class as many slides as its ID says. Each takes a second to read.
type slowSlideDirectory struct {
	store.Directory
	slide []byte
}

func (d slowSlideDirectory) ReadFile(_ context.Context, route link.ClassRoute, file floor.FileID) ([]byte, error) {
	if file != floor.BoardFile {
		time.Sleep(time.Second)
		return d.slide, nil
	}
	var state class.State
	for page := range uint16(route.ID) {
		slide := class.Slide{ID: class.SlideID(page + 1), Width: 16, Height: 9}
		state.Board.Apply(&class.BoardOperation{Kind: class.BoardSetSlide, Page: page, Slide: slide})
	}
	return class.AppendState(nil, &state), nil
}

func TestExportDoesNotWaitForAnotherClassSlides(t *testing.T) {
	stores := slowSlideDirectory{slide: gatewaytest.EncodePaddedImage(t, 0)}
	synctest.Test(t, func(t *testing.T) {
		s := New(gatewaytest.NewStore(stores), nil, "")
		for name, slideCount := range map[string]class.ID{"large": 100, "small": 2} {
			go func() {
				start, expected := time.Now(), time.Duration((slideCount+maxSlideReadCount-1)/maxSlideReadCount)*time.Second
				_, err := s.renderBoard(t.Context(), directory.ClassRecord{Name: name, Route: link.ClassRoute{ID: slideCount}}, allPages)
				if err != nil || time.Since(start) != expected {
					t.Errorf("the export of the %s board took %v, expected %v: %v", name, time.Since(start), expected, err)
				}
			}()
		}
		time.Sleep(time.Hour)
	})
}

// fileDirectory gives every class the same files.
type fileDirectory struct {
	store.Directory
	files map[floor.FileID][]byte
}

func (d fileDirectory) ReadFile(_ context.Context, _ link.ClassRoute, file floor.FileID) ([]byte, error) {
	if d.files[file] == nil {
		return nil, floorclient.ErrNoFile
	}
	return d.files[file], nil
}

func TestExportForStudentsHasOnlyShownPagesWithContent(t *testing.T) {
	// Page 0 is blank, 1 has a slide, 2 a stroke, 3 was never shown, 4 is deleted, and 5 was shown after the board was read.
	state, slide := class.State{Index: 20}, class.Slide{ID: 1, Width: 16, Height: 9}
	for _, page := range []uint16{1, 3, 4, 5} {
		state.Board.Apply(&class.BoardOperation{Kind: class.BoardSetSlide, Page: page, Slide: slide})
	}
	state.Board.Apply(&class.BoardOperation{Kind: class.BoardDraw, Page: 2, StrokeID: 1, Points: []class.Point{{X: 1}}})
	state.Board.Apply(&class.BoardOperation{Kind: class.BoardDeletePage, Page: 4})
	files := map[floor.FileID][]byte{
		floor.BoardFile:      class.AppendState(nil, &state),
		floor.ShownPagesFile: floor.EncodeBody(&board.ShownPages{FirstEvents: []class.EventIndex{1, 2, 3, 0, 4, 21}}),
	}
	var prepared class.State
	prepared.Board.Apply(&class.BoardOperation{Kind: class.BoardDraw, Page: 1, StrokeID: 1, Points: []class.Point{{X: 1}}})
	files[floor.PreparedBoardFile] = class.AppendState(nil, &prepared)
	stores := fileDirectory{files: files}
	s := New(gatewaytest.NewStore(stores), nil, "")
	for selection, expected := range map[pageSelection][]uint16{allPages: {0, 1, 2, 3, 5}, shownPages: {1, 2}, preparedPages: {0, 1}} {
		if _, actual, err := s.selectPages(t.Context(), directory.ClassRecord{}, selection); !slices.Equal(actual, expected) {
			t.Errorf("the %s pages are %v, expected %v: %v", selection, actual, expected, err)
		}
	}
	delete(files, floor.ShownPagesFile)
	if _, _, err := s.selectPages(t.Context(), directory.ClassRecord{}, shownPages); err == nil ||
		!strings.Contains(err.Error(), "did not record") {
		t.Errorf("without ShownPagesFile, err = %v, expected a refusal", err)
	}
}

func TestExportFailsWithTheErrorOfASlidesRead(t *testing.T) {
	var state class.State
	state.Board.Apply(&class.BoardOperation{Kind: class.BoardSetSlide, Slide: class.Slide{ID: 7, Width: 16, Height: 9}})
	stores := fileDirectory{files: map[floor.FileID][]byte{floor.BoardFile: class.AppendState(nil, &state)}}
	s := New(gatewaytest.NewStore(stores), nil, "")
	// An export that kept one of its limits would block a later one.
	for range maxHeldBoardCount + 1 {
		_, err := s.renderBoard(t.Context(), directory.ClassRecord{}, allPages)
		if err == nil || !strings.Contains(err.Error(), `slide 7 of class "" with ID 0 has been deleted`) {
			t.Fatalf("err = %v, expected that of the slide's read", err)
		}
	}
}
