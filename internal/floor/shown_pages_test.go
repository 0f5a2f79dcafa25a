package floor

import (
	"crypto/sha256"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

func (s *testShard) showPage(pageIndex uint16) class.EventIndex {
	s.t.Helper()
	operation := class.BoardOperation{Kind: class.BoardShowPage, Page: pageIndex}
	return s.requireAnswer(teacher, class.Request{Kind: class.RequestBoard, Board: operation}, 0).Index
}

// requireShownPages checks the pages that ShownPagesFile contains for the state with stateIndex.
func (s *testShard) requireShownPages(stateIndex class.EventIndex, expected ...uint16) {
	s.t.Helper()
	var shown board.ShownPages
	if err := DecodeBody(s.readFile(ShownPagesFile), &shown); err != nil {
		s.t.Fatalf("decode the shown pages: %v", err)
	}
	var actual []uint16
	for pageIndex := range uint16(class.MaxPageCount) {
		if shown.Contains(pageIndex, stateIndex) {
			actual = append(actual, pageIndex)
		}
	}
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("the shown pages at event %d are %v, expected %v", stateIndex, actual, expected)
	}
}

func TestShownPagesCountFromTheStartAndOutliveTheClass(t *testing.T) {
	s := newTestShard(t)
	s.requireAnswer(core, class.Request{Kind: class.RequestSchedule}, 0)
	s.showPage(7)
	s.requireShownPages(s.showPage(1))
	start := s.requireAnswer(teacher, class.Request{Kind: class.RequestStart}, 0).Index
	s.showPage(class.MaxPageCount - 1)
	last := s.showPage(1)
	s.requireShownPages(start, 1)
	s.requireShownPages(last, 1, class.MaxPageCount-1)

	s.requireAnswer(core, class.Request{Kind: class.RequestEnd}, 0)
	s.applyBatch(1, Batch{Archivals: []class.ID{testRoute.ID}})
	s.requireShownPages(last, 1, class.MaxPageCount-1)
	s.requireAnswer(core, class.Request{Kind: class.RequestDeleteAttendance}, 0)
	if data := s.readFile(ShownPagesFile); data != nil {
		t.Errorf("the deleted class has the shown pages %x", data)
	}
}

func TestNewSlideOnAnEarlierPageIsNotShown(t *testing.T) {
	s := newTestShard(t)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestStart}, 0)
	s.requireShownPages(s.showPage(1), 0, 1)
	data := []byte("solution")
	image := board.SlideImage{Digest: sha256.Sum256(data), Size: len(data), Width: 16, Height: 9}
	for pageIndex := range uint16(2) {
		s.applyBatch(30, Batch{Slide: &SlideWrite{Class: testRoute.ID, Page: pageIndex, Image: image, Data: data}})
		s.reportStamp(11, s.readClass(testRoute.ID).head.Index, 100, true)
	}
	imported := s.readClass(testRoute.ID).head.Index
	s.requireShownPages(imported, 1)
	s.requireShownPages(s.showPage(0), 0, 1)
	s.requireShownPages(imported, 1)
}

func TestShownPagesOfAClassThatStartedInFormat7AreUnknown(t *testing.T) {
	s := newTestShard(t)
	s.sequences[teacher.User], s.lastIndex = 1, 1
	batch := Batch{Commands: []Command{NewCommand(&teacher, &class.Request{Sequence: 1, Kind: class.RequestStart})}}
	entry := AppendConditions(EncodeBody(&batch), Conditions{RuleVersion: replicated.RulesOfFormat7})
	if err := s.Apply(s.lastIndex, link.Address{Node: 20}, entry, &recordedOutput{}); err != nil {
		t.Fatal(err)
	}
	s.reportStamp(11, 1, 100, true)
	s.showPage(1)
	running := s.readFile(ShownPagesFile)
	s.requireAnswer(core, class.Request{Kind: class.RequestEnd}, 0)
	s.applyBatch(1, Batch{Archivals: []class.ID{testRoute.ID}})
	if archived := s.readFile(ShownPagesFile); running != nil || archived != nil {
		t.Errorf("the shown pages are %x before the end and %x after it, expected no file", running, archived)
	}
}

func TestPageIsShownAgainOnceItHasOnlyShownContent(t *testing.T) {
	s := newTestShard(t)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestStart}, 0)
	s.requireUpload(1, 1, SlideWrite{}, 0)
	s.showPage(1)
	s.showPage(2)
	for page := range uint16(2) {
		s.requireUpload(page, 2, SlideWrite{}, 0)
	}
	s.requireUpload(3, 1, SlideWrite{}, 0)
	s.requireShownPages(s.showPage(2), 2)
	for _, page := range []uint16{0, 3} {
		s.applyWrite(SlideWrite{Class: testRoute.ID, Cores: testRoute.Cores, Page: page})
		s.reportStamp(11, s.classes[testRoute.ID].head.Index, 100, true)
	}
	s.requireUpload(1, 1, SlideWrite{}, 0)
	s.requireShownPages(s.showPage(2), 0, 1, 2)
}
