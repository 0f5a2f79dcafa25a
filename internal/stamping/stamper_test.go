package stamping

import (
	"math/rand/v2"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const start = timeline.ClassOrigin

type memoryStore struct{ state []byte }

func (s *memoryStore) Load() []byte      { return s.state }
func (s *memoryStore) Save(state []byte) { s.state = state }

// newHead returns the head just after the teacher's session has opened the epoch index.
func newHead(index class.EventIndex, session uint64) *wire.Head {
	epoch := class.Epoch{Index: index, Stamp: start, FinalIndex: index - 1, Holder: session, Teacher: session, TeacherStamp: start}
	return &wire.Head{Epoch: epoch, Index: index}
}

func (s *Stamper) mergeHead(head *wire.Head) { s.MergeState(&wire.StampingState{Head: *head}) }

func decodeStamps(t *testing.T, stamper *Stamper) *wire.Stamps {
	t.Helper()
	stamps := &stamper.Output
	var chunk wire.Chunk
	reader := codec.NewReader(wire.AppendStampingState(nil, stamps))
	if wire.ReadChunk(&reader, &chunk); reader.Err() != nil {
		t.Fatalf("%+v does not decode: %v", stamps, reader.Err())
	}
	return &chunk.Stamping.Stamps
}

// The real Stamper and Sequencer, with bursts of events, leading and lagging captures and lost messages.
func TestEveryStampFollowsTheFramesAndWatermarksWithoutIt(t *testing.T) {
	for seed := range uint64(50) {
		random, store, head := rand.New(rand.NewPCG(seed, 0)), &memoryStore{}, newHead(1, 7)
		stamper, classNow, next := &Stamper{ID: 7, Store: store}, start, class.EventIndex(2)
		var sequencer Sequencer
		sequencer.AddHead(head)
		// bounds holds, for each mark, the time before which no later event may be stamped.
		bounds := map[class.EventIndex]timeline.ClassTime{}
		for step := range 2000 {
			classNow = classNow.Add(time.Duration(random.IntN(30)) * time.Millisecond)
			if random.IntN(3) == 0 && step < 1990 {
				sequencer.AddEvent(&class.Event{Index: head.Index + 1, Kind: class.EventRelease})
				head.Index++
			}
			stamper.mergeHead(head)
			capture := classNow.Add(time.Duration(random.IntN(400)-250) * time.Millisecond)
			if mark := stamper.MarkFrame(classNow, capture); mark != 0 {
				bounds[mark] = max(bounds[mark], capture+1)
			}
			stamps := decodeStamps(t, stamper)
			bounds[stamps.Index] = max(bounds[stamps.Index], stamps.Time)
			// Some seeds lose nearly every message, and so reach wire.MaxStampCount.
			if random.IntN(1+int(seed*seed/8)) == 0 || step >= 1990 {
				sequencer.AddStamps(stamps)
			}
			for event := sequencer.TakeEvent(next); event != nil; event = sequencer.TakeEvent(next) {
				bounds[next] = max(bounds[next], bounds[next-1])
				if event.Stamp < bounds[next-1] {
					t.Fatalf("seed %d: event %d has the stamp %d, expected at least %d", seed, next, event.Stamp, bounds[next-1])
				}
				head.FinalIndex, next = next, next+1
			}
		}
		if next != head.Index+1 {
			t.Fatalf("seed %d: %d of %d events have a stamp", seed, next-1, head.Index)
		}
	}
}

func TestOnlyARecentStateOfTheCurrentEpochIsResumed(t *testing.T) {
	for name, testCase := range map[string]struct {
		head     *wire.Head
		age      time.Duration
		expected bool
	}{
		"the same epoch":              {newHead(3, 7), 5 * time.Second, true},
		"a later epoch":               {newHead(4, 9), time.Second, false},
		"that index in another class": {newHead(3, 9), time.Second, false},
		"before a restart":            {newHead(3, 7), maxResumeAge, false},
	} {
		store := &memoryStore{}
		first, second := &Stamper{ID: 7, Store: store}, &Stamper{ID: 8, Store: store}
		first.mergeHead(newHead(3, 7))
		first.Advance(start)
		second.mergeHead(testCase.head)
		second.Advance(start.Add(testCase.age))
		if stamps := decodeStamps(t, second); stamps.IsSealed != testCase.expected || second.Output.Claim.Time == 0 {
			t.Errorf("%s: the state is %+v, expected a claim, and that it continues the epoch: %t", name, stamps, testCase.expected)
		}
	}
}

func TestSessionThatContinuesASealedEpochStampsNothing(t *testing.T) {
	first, second, head := &Stamper{ID: 7}, &Stamper{ID: 8}, newHead(3, 7)
	first.mergeHead(head)
	first.Advance(start)
	first.SealEpoch()
	for _, expectedMark := range []class.EventIndex{3, 0} {
		second.MergeState(&wire.StampingState{Head: *head, Stamps: *decodeStamps(t, first)})
		later := start.Add(time.Duration(head.Index) * time.Minute)
		mark, stamps := second.MarkFrame(later, later), decodeStamps(t, second)
		if mark != expectedMark || second.Output.Head.Index != expectedMark || stamps.Index != 3 || stamps.Time != later {
			t.Errorf("with the head %d, the mark is %d and the state %+v, expected the mark %d, the index 3 and a new watermark",
				head.Index, mark, second.Output, expectedMark)
		}
		head.Index++
	}
}

func TestLogDecidesWhichSessionIsReplaced(t *testing.T) {
	coreHead := newHead(3, 9)
	coreHead.Epoch.Holder, coreHead.Epoch.TeacherStamp = 1<<40, start-2
	for name, testCase := range map[string]struct {
		heads    []*wire.Head
		joinedAt timeline.ClassTime
		expected bool
	}{
		"a higher number from before the join":      {[]*wire.Head{newHead(1, 9)}, start + 1, false},
		"a core after that session":                 {[]*wire.Head{coreHead}, start - 1, false},
		"the same after a lagging core's head":      {[]*wire.Head{newHead(1, 2), coreHead}, start - 1, false},
		"a core after a higher number that waited":  {[]*wire.Head{coreHead}, start - 3, true},
		"a lower number after this session's epoch": {[]*wire.Head{newHead(1, 5), newHead(2, 2)}, start - 1, true},
		"a core after a session that was not seen":  {[]*wire.Head{newHead(1, 5), coreHead}, start - 1, true},
		"a lower number that waited too":            {[]*wire.Head{newHead(2, 2)}, start - 1, false},
		"a higher number that waited too":           {[]*wire.Head{newHead(2, 9)}, start - 1, true},
		"an earlier epoch from a core that lags":    {[]*wire.Head{newHead(2, 5), newHead(1, 9)}, start - 1, false},
	} {
		stamper := &Stamper{ID: 5}
		for _, head := range testCase.heads {
			stamper.mergeHead(head)
		}
		if stamper.IsReplaced(testCase.joinedAt) != testCase.expected {
			t.Errorf("%s: expected IsReplaced = %t", name, testCase.expected)
		}
	}
}

func TestHolderClaimsANewEpochAfterTheClassClockStepsBack(t *testing.T) {
	stamper := &Stamper{ID: 7}
	stamper.mergeHead(newHead(1, 7))
	stamper.Advance(start.Add(time.Hour))
	if stamper.Advance(start); stamper.Output.Claim.Time == 0 {
		t.Fatal("the holder does not claim an epoch")
	}
	stamper.mergeHead(newHead(2, 7))
	if stamper.Advance(start); decodeStamps(t, stamper).Watermark != (wire.Watermark{Time: start, Epoch: 2}) {
		t.Errorf("the state is %+v, expected a watermark of the new epoch and clock", decodeStamps(t, stamper))
	}
}

func TestLateFrameIsMarkedWithTheLastEventBeforeItsCapture(t *testing.T) {
	const interval = 25 * time.Millisecond
	stamper, head, classNow := &Stamper{ID: 7}, newHead(1, 7), start
	for _, epoch := range []class.EventIndex{1, 1000} {
		*head = *newHead(epoch, 7)
		head.Epoch.Stamp = classNow
		stamper.mergeHead(head)
		stamper.Advance(classNow)
		for range 400 {
			classNow, head.FinalIndex, head.Index = classNow.Add(interval), head.Index, head.Index+1
			stamper.mergeHead(head)
			for _, eventCount := range []class.EventIndex{1, 4, 16, class.EventIndex(MaxCaptureAge / interval)} {
				expected := head.Index - min(eventCount, head.Index-epoch)
				if mark := stamper.MarkFrame(classNow, classNow.Add(-time.Duration(eventCount)*interval)); mark != expected {
					t.Fatalf("a capture %d events before event %d has the mark %d, expected %d", eventCount, head.Index, mark, expected)
				}
			}
		}
	}
	if limit := 2 * int(MaxCaptureAge/interval); len(stamper.earlier) > limit {
		t.Errorf("%d earlier stamps are kept, expected at most %d", len(stamper.earlier), limit)
	}
}
