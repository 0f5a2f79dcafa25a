package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// slowSlideDirectory gives a class as many slides as its ID says. Each takes a second to read.
type slowSlideDirectory struct {
	Directory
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
	gatewayConfig := newFixture(t).config
	gatewayConfig.Directory = slowSlideDirectory{slide: encodePaddedImage(t, 0)}
	synctest.Test(t, func(t *testing.T) {
		g := New(gatewayConfig)
		for name, slideCount := range map[string]class.ID{"large": 100, "small": 2} {
			go func() {
				start, expected := time.Now(), time.Duration(slideCount)*time.Second
				_, err := g.renderBoard(t.Context(), floor.ClassRecord{Name: name, Route: link.ClassRoute{ID: slideCount}})
				if err != nil || time.Since(start) != expected {
					t.Errorf("the export of the %s board took %v, expected %v: %v", name, time.Since(start), expected, err)
				}
			}()
		}
		time.Sleep(time.Hour)
	})
}
