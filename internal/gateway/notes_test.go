package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

// notesDirectory adds a board to Directory's attendance. Page 0 is deleted, 1 was shown, and 2 was not.
type notesDirectory struct {
	store.Directory
	slide               []byte
	hasEnded, isDeleted bool
	readCount           atomic.Int32
}

func (d *notesDirectory) LookupClass(ctx context.Context, name string, id class.ID) (directory.ClassRecord, error) {
	d.readCount.Add(1)
	record, err := d.Directory.LookupClass(ctx, name, id)
	record.Ended, record.IsDeleted = d.hasEnded, d.isDeleted
	return record, err
}

func (d *notesDirectory) ReadFile(ctx context.Context, route link.ClassRoute, file floor.FileID) ([]byte, error) {
	d.readCount.Add(1)
	switch {
	case file < floor.BoardFile:
		return d.slide, nil
	case file == floor.ShownPagesFile:
		return floor.EncodeBody(&board.ShownPages{FirstEvents: []class.EventIndex{1, 2}}), nil
	case file != floor.BoardFile:
		return d.Directory.ReadFile(ctx, route, file)
	}
	state := class.State{Index: 9, Ended: d.hasEnded, Exclusions: class.Exclusions{"banned": {IsBan: true}}}
	for _, page := range []uint16{2, 1} {
		slide := class.Slide{ID: class.SlideID(page), Width: 16, Height: 9}
		state.Board.Apply(&class.BoardOperation{Kind: class.BoardSetSlide, Page: page, Slide: slide})
		state.Board.Apply(&class.BoardOperation{Kind: class.BoardDraw, Page: page, Points: []class.Point{{X: 1, Y: 2, Pressure: 3}}})
		state.Board.Apply(&class.BoardOperation{Kind: class.BoardShowPage, Page: page})
	}
	state.Board.Apply(&class.BoardOperation{Kind: class.BoardDeletePage})
	return class.AppendState(nil, &state), nil
}

func TestStudentsReadOnlyShownPagesAndTheirOwnResults(t *testing.T) {
	f := newFixture(t)
	directory, gatewayConfig := &notesDirectory{Directory: f.config.Directory, slide: gatewaytest.EncodePaddedImage(t, 0)}, f.config
	gatewayConfig.Directory = directory
	synctest.Test(t, func(t *testing.T) {
		g := New(gatewayConfig)
		checkReply := func(user class.UserID, path string, expectedStatus int, expectedText string) {
			t.Helper()
			reply := sendGetRequest(t, g, auth.RoleStudent, user, api.ClassesPath+path)
			if reply.Code != expectedStatus || !strings.Contains(reply.Body.String(), expectedText) {
				t.Errorf("%s gets %s with status %d and %.200q, expected %d and %q",
					user, path, reply.Code, reply.Body, expectedStatus, expectedText)
			}
		}
		checkReply("a", "/physics/notes", http.StatusOK, `{"pages":[{"page":1,"number":1}]}`)
		checkReply("a", "/physics/notes/1", http.StatusOK, `"points":[[1,2,3]]`)
		checkReply("a", "/physics/notes/1/slides/1", http.StatusOK, string(directory.slide))
		for _, suffix := range []string{"/0", "/2", "/65537", "/first", "/2/slides/2", "/1/slides/2"} {
			checkReply("a", "/physics/notes"+suffix, http.StatusNotFound, "")
		}
		checkReply("a", "/physics/notes.pdf", http.StatusConflict, "running")
		checkReply("a", "/physics/results/me", http.StatusConflict, "running")

		directory.hasEnded = true
		const scoring = `"correct":2,"kind":"single","correct_text":"B","marks":1,"penalty":0,`
		checkReply("a", "/physics/results/me", http.StatusOK,
			scoring+`"answer":2,"answer_text":"B","is_correct":true,"is_late":false}],"score":1,"marks":1,"max_marks":1}`)
		checkReply("b", "/physics/results/me", http.StatusOK,
			scoring+`"answer":0,"answer_text":"","is_correct":false,"is_late":false}],"score":0,"marks":0,"max_marks":1}`)
		checkReply("a", "/physics/notes.pdf", http.StatusOK, "%PDF")

		suffixes := []string{"/notes", "/notes/1", "/notes/1/slides/1", "/notes.pdf", "/results/me", "/ranking"}
		readCount := directory.readCount.Load()
		var requests sync.WaitGroup
		for _, suffix := range suffixes {
			checkReply("banned", "/physics"+suffix, http.StatusForbidden, "banned")
			checkReply("a", "/chemistry"+suffix, http.StatusForbidden, "")
			for index := range 100 {
				requests.Go(func() { checkReply(class.UserID(fmt.Sprint("u", index)), "/physics"+suffix, http.StatusOK, "") })
			}
		}
		if requests.Wait(); directory.readCount.Load() != readCount {
			t.Errorf("500 further requests caused %d reads of floor control, expected 0", directory.readCount.Load()-readCount)
		}

		directory.isDeleted = true
		time.Sleep(store.ChangingNotesLifetime + time.Millisecond)
		for _, suffix := range suffixes {
			checkReply("a", "/physics"+suffix, http.StatusNotFound, "deleted")
		}
	})
}
