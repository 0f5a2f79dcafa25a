package lecture

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/recording"
)

// boardScript selects the random operations of a lesson.
type boardScript struct {
	seed uint64
	// drawsInAdvance adds strokes before the start, and changesHiddenPages any operation on a page that is not shown.
	drawsInAdvance, changesHiddenPages bool
	// onlyDraws omits erases, undos and clears.
	onlyDraws bool
}

// boardLesson is a recorded lesson, with the strokes that students saw at the end of each segment.
type boardLesson struct {
	objects    []recording.Object
	shown      []string
	finalBoard *class.Board
	shownPages []uint16
}

const boardSegmentCount, boardPageCount = 40, 3

func generateBoardLesson(script boardScript) boardLesson {
	g := &generator{random: rand.New(rand.NewPCG(script.seed, 0)), entries: map[recording.Key][]recording.Entry{}}
	g.route.ID = 1
	lesson := boardLesson{finalBoard: &class.Board{}, shownPages: []uint16{0}}
	board, offset, lastID := lesson.finalBoard, time.Duration(0), uint64(0)
	addOperation := func(operation class.BoardOperation) {
		board.Apply(&operation)
		g.addEvent(offset, class.Event{Kind: class.EventBoard, Board: operation})
	}
	addStroke := func(page uint16) {
		lastID++
		const limit = class.MaxOperationPointCount
		points := make([]class.Point, []int{1, 30, limit, limit + 1, 3 * limit}[g.random.IntN(5)])
		for index := range points {
			points[index] = class.Point{X: uint16(index), Y: uint16(lastID)}
		}
		for chunk := range slices.Chunk(points, []int{20, limit}[g.random.IntN(2)]) {
			addOperation(class.BoardOperation{Kind: class.BoardDraw, Page: page, StrokeID: lastID, Width: 3, Points: chunk})
		}
	}
	for index := 0; script.drawsInAdvance && index < 3*boardPageCount; index++ {
		addStroke(uint16(index % boardPageCount))
	}
	g.addEvent(0, class.Event{Kind: class.EventStart})
	for ; offset < boardSegmentCount*recording.SegmentDuration; offset += time.Second {
		page := board.CurrentPage
		if script.changesHiddenPages && g.random.IntN(5) == 0 {
			page = uint16(g.random.IntN(boardPageCount))
		}
		switch choice, strokes := g.random.IntN(40), slices.Collect(board.GetStrokes(page)); {
		case choice < 4:
			addOperation(class.BoardOperation{Kind: class.BoardShowPage, Page: uint16(g.random.IntN(boardPageCount))})
			lesson.shownPages = append(lesson.shownPages, board.CurrentPage)
		case script.onlyDraws || choice < 24 || len(strokes) == 0:
			addStroke(page)
		case choice < 30:
			id := strokes[g.random.IntN(len(strokes))].ID
			addOperation(class.BoardOperation{Kind: class.BoardErase, Page: page, StrokeID: id, ExtendsSweep: choice < 27})
		case choice < 39:
			addOperation(class.BoardOperation{Kind: class.BoardUndo, Page: page})
		default:
			addOperation(class.BoardOperation{Kind: class.BoardClear, Page: page})
		}
		if end := offset + time.Second; end%recording.SegmentDuration == 0 {
			var page playedPage
			for stroke := range board.GetStrokes(board.CurrentPage) {
				page = append(page, playedStroke{strconv.FormatUint(stroke.ID, 10), make([][3]int, len(stroke.Points))})
			}
			start := recording.GetSegmentStart(FirstSegment).Add(end - recording.SegmentDuration)
			covered := recording.EncodeIntervals([]recording.Interval{{Start: start, End: start.Add(recording.SegmentDuration)}})
			lesson.shown = append(lesson.shown, page.String())
			lesson.objects = append(lesson.objects, recording.NewObject(g.getKey(recording.TrackCoverage, offset), covered))
		}
	}
	g.addEvent(offset-time.Millisecond, class.Event{Kind: class.EventEnd})
	for key, entries := range g.entries {
		lesson.objects = append(lesson.objects, recording.NewObject(key, recording.EncodeEntries(entries)))
	}
	return lesson
}

type playedStroke struct {
	ID     string
	Points [][3]int
}

// playedPage follows a replay's events as the player and the export do.
type playedPage []playedStroke

func (p playedPage) String() (description string) {
	for _, stroke := range p {
		description += fmt.Sprintf("%s(%d) ", stroke.ID, len(stroke.Points))
	}
	return description
}

func (p playedPage) applyEvents(encoded []byte) playedPage {
	var pairs [][2]json.RawMessage
	requireValue(0, json.Unmarshal(encoded, &pairs))
	for _, pair := range pairs {
		var event struct {
			Type, RemovedID string
			Strokes         playedPage
			Stroke          playedStroke
			Inserted        *struct {
				Index  int
				Stroke playedStroke
			}
		}
		requireValue(0, json.Unmarshal(pair[1], &event))
		switch index := slices.IndexFunc(p, func(stroke playedStroke) bool { return stroke.ID == event.Stroke.ID }); {
		case event.Type == "board":
			p = event.Strokes
		case event.Type == "draw" && index >= 0:
			p[index].Points = append(p[index].Points, event.Stroke.Points...)
		case event.Type == "draw":
			p = append(p, event.Stroke)
		case event.Type == "boardChange" && event.Inserted != nil:
			p = slices.Insert(p, event.Inserted.Index, event.Inserted.Stroke)
		case event.Type == "boardChange":
			p = slices.DeleteFunc(p, func(stroke playedStroke) bool { return stroke.ID == event.RemovedID })
		}
	}
	return p
}

// requireShownOrMarked plays and seeks to the end of every segment, and returns the number of gaps.
func requireShownOrMarked(t *testing.T, lesson boardLesson) (gapCount int) {
	t.Helper()
	c := StartCluster(t, lesson.objects)
	c.Board, c.ShownPages = lesson.finalBoard, lesson.shownPages
	gaps := c.readTimeline(t).Gaps
	var played playedPage
	for index, expected := range lesson.shown[:boardSegmentCount-1] {
		start := time.Duration(index) * recording.SegmentDuration
		end := start + recording.SegmentDuration
		reader := codec.NewReader(requireValue(c.ReadFile(t.Context(), getFileName(start, api.FileMain))))
		played = played.applyEvents(reader.ReadBytes(reader.Len()))
		sought := playedPage{}.applyEvents(requireValue(c.ReadFile(t.Context(), getFileName(end, api.FileState))))
		isMarked := slices.ContainsFunc(gaps, func(gap api.RecordingGap) bool {
			return gap.StartSeconds < end.Seconds() && end.Seconds() <= gap.EndSeconds
		})
		if !isMarked && (played.String() != expected || sought.String() != expected) {
			t.Fatalf("at %s, playback shows\n%s\nand a seek\n%s\nexpected\n%s\nwith the gaps %+v", end, played, sought, expected, gaps)
		}
	}
	return len(gaps)
}

func TestPlaybackAndEverySeekShowTheLiveBoard(t *testing.T) {
	for seed := range uint64(8) {
		lesson := generateBoardLesson(boardScript{seed: seed, drawsInAdvance: seed&1 != 0, changesHiddenPages: seed&2 != 0})
		if gapCount := requireShownOrMarked(t, lesson); gapCount > 0 {
			t.Errorf("seed %d: the recording has %d gaps, expected none", seed, gapCount)
		}
	}
}

// releasedScripts are the lessons in testdata, as the recorder of release 4a4d6b9f has stored them.
var releasedScripts = []boardScript{
	{seed: 1}, {seed: 2}, {seed: 3, drawsInAdvance: true, onlyDraws: true}, {seed: 4, drawsInAdvance: true},
	{seed: 5, drawsInAdvance: true}, {seed: 6, changesHiddenPages: true}, {seed: 7, changesHiddenPages: true, onlyDraws: true},
	{seed: 8, drawsInAdvance: true, changesHiddenPages: true},
}

func TestRecordingsOfFormat1GetTheirLongStrokesBack(t *testing.T) {
	file := requireValue(os.Open("testdata/recordings-version-1.cbor.gz"))
	defer file.Close()
	var recordings [][]recording.Object
	requireValue(0, cbor.NewDecoder(requireValue(gzip.NewReader(file))).Decode(&recordings))
	for index, script := range releasedScripts {
		t.Run(fmt.Sprintf("%+v", script), func(t *testing.T) {
			lesson := generateBoardLesson(script)
			lesson.objects = recordings[index]
			isRecoverable := !script.changesHiddenPages && (!script.drawsInAdvance || script.onlyDraws)
			if gapCount := requireShownOrMarked(t, lesson); isRecoverable && gapCount > 0 {
				t.Errorf("the recording has %d gaps, although every stroke is in an event or on the final board", gapCount)
			}
		})
	}
}
