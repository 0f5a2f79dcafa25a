package class

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	longestUser = UserID(strings.Repeat("u", MaxUserIDSize))
	longestName = strings.Repeat("n", MaxNameSize)
	largestDraw = newDraw(MaxPageCount-1, math.MaxUint64, MaxOperationPointCount)
	// Each of its seven texts has a length of two bytes.
	largestQuiz = &Quiz{
		Text: strings.Repeat("q", MaxQuizSize-6*128), Options: slices.Repeat([]string{strings.Repeat("o", 128)}, 6),
		Duration: MaxQuizDuration,
	}
	largestQuestion = Question{ID: math.MaxUint32, User: longestUser, Name: longestName, Text: strings.Repeat("क", MaxQuestionSize/3)}

	sampleEvents = []Event{
		{Index: 1, Kind: EventInvite, Slot: 1, User: longestUser, Name: longestName},
		{Index: 2, Stamp: 3, Kind: EventGrant, Slot: 6, User: "user"},
		{Index: 3, Kind: EventRelease, Slot: 6, User: "user", Reason: ReleaseExpired},
		{Index: 4, Kind: EventBoard, Board: BoardOperation{Kind: BoardErase, Page: 3, StrokeID: 8}},
		{Index: math.MaxUint32, Stamp: MaxStamp, Kind: EventBoard, Board: largestDraw},
		{Index: 5, Kind: EventBoard, Board: BoardOperation{Kind: BoardClear, Page: MaxPageCount - 1}},
		{Index: 6, Kind: EventEnd},
		{Index: math.MaxUint32, Stamp: MaxStamp, Kind: EventQuizOpen, Quiz: largestQuiz},
		{Index: 8, Stamp: 9, Kind: EventQuizClose},
		{Index: 9, Kind: EventQuizExtend, ClosesAt: MaxStamp},
		{Index: 9, Stamp: 10, Kind: EventQuizRestart},
		{Index: 9, Kind: EventEarlierRecount, QuizID: 7, Results: &QuizResults{Correct: 2, Counts: [MaxOptionCount]uint32{1, 30_000}}},
		{Index: 9, Kind: EventQuizRecount, Counts: &[MaxOptionCount]uint32{1, 0, 30_000}},
		{Index: 9, Kind: EventQuizReveal, Results: &QuizResults{Correct: 6, Counts: [MaxOptionCount]uint32{1, 0, 30_000}}},
		{Index: math.MaxUint32, Stamp: MaxStamp, Kind: EventQuestionPublish, Question: &largestQuestion},
		{Index: 10, Kind: EventQuestionHide},
		{Index: 11, Kind: EventQuestionSettings, Settings: &QuestionSettings{Announcement: largestQuestion.Text, IsPaused: true}},
	}
	sampleRequests = []Request{
		{Sequence: 1, Kind: RequestListQuestionGroups, Offset: 20, View: ViewShortlist, Order: OrderNewest, Text: "why"},
		{Sequence: 1, Kind: RequestReplyToGroup, Question: math.MaxUint32, Text: largestQuestion.Text},
		{Sequence: 1, Kind: RequestRaiseHand},
		{Sequence: 1, Kind: RequestStart, HasPage: true, Board: BoardOperation{Page: MaxPageCount - 1}},
		{Sequence: 1, Kind: RequestCloseSession, Session: 2, SeenIndex: 3},
		{Sequence: 5, Attempt: 2, After: 4, Oldest: 3, Kind: RequestInvite, User: longestUser},
		{Sequence: 2, Kind: RequestAccept, Fence: 9},
		{Kind: RequestRelease, Slot: 2, Fence: 9, Reason: ReleaseDisconnected},
		{Sequence: 3, Kind: RequestListHands, Offset: 11_999},
		{Sequence: 3, Kind: RequestListHands, Hands: HandRange{After: 7, Through: 900}},
		{Sequence: 3, Kind: RequestAskQuestion, Text: "Why?", Time: 3, Receipt: Receipt{Time: 4, Signature: math.MaxUint64}},
		{
			Sequence: math.MaxUint32, Attempt: math.MaxUint32, After: math.MaxUint32 - 1, Oldest: math.MaxUint32 - 1, Kind: RequestBoard,
			Board: largestDraw,
		},
		{
			Sequence: math.MaxUint32, Attempt: math.MaxUint32, After: math.MaxUint32 - 1, Oldest: math.MaxUint32 - 1, Kind: RequestOpenQuiz,
			Quiz: largestQuiz, Choice: 6,
		},
		{Sequence: 1, Kind: RequestAnswerQuiz, QuizID: 7, Choice: 2},
		{Kind: RequestAcceptLateAnswers, QuizID: 7}, {Kind: RequestAcceptLateAnswers, QuizID: 7, User: "student"},
		{Sequence: 1, Kind: RequestReadQuiz, QuizID: 7},
		{Sequence: 1, Kind: RequestAskQuestion, Text: largestQuestion.Text, Time: MaxStamp},
		{Sequence: 1, Kind: RequestDismissQuestions, Question: 4},
		{Kind: RequestReadAttendance, Offset: 3},
	}
	sampleAnswers = []Answer{
		{Outcome: OutcomeAccepted, Hands: []Hand{{User: "a"}}, HandDetails: []HandDetail{{LinkQuality: LinkPoor, TurnCount: 255}}},
		{Outcome: OutcomeAccepted, QuestionList: &QuestionList{WaitingCount: 9, ShortlistCount: 2, LastID: 30, RemainingCount: 3,
			Entries: []QuestionEntry{{Question: Question{ID: 1, Text: "why"}, PageNumber: 2, Count: 3, Status: QuestionAnswered,
				Reply: "so"}},
		}},
		{Sequence: 1, Outcome: OutcomePending},
		{Sequence: 2, Outcome: OutcomeRefused, Refusal: RefusalNoQuorum, Attempt: 1},
		newLargestAnswer(),
		{Sequence: 3, Outcome: OutcomeRefused, Refusal: RefusalAlreadyAnswered, Quiz: &QuizStatus{Choice: 2}},
		{Outcome: OutcomeAccepted, Quiz: &QuizStatus{Choice: 2, IsLate: true, LateAnswerCount: math.MaxUint32}},
		{Sequence: math.MaxUint32, Outcome: OutcomeAccepted, HandCount: math.MaxUint32, Questions: &QuestionPage{
			WaitingCount: math.MaxUint32, LastID: math.MaxUint32, Questions: []Question{largestQuestion},
		}},
	}
)

func newLargestAnswer() Answer {
	answer := Answer{
		Sequence: math.MaxUint32, Outcome: OutcomeAccepted, Attempt: math.MaxUint32, Index: math.MaxUint32, Stamp: MaxStamp,
		HandCount: math.MaxUint32,
	}
	hand := Hand{User: "u"}
	answer.RemainingHands = HandRange{After: math.MaxUint32 - 1, Through: math.MaxUint32}
	for range MaxHandPageSize / hand.GetEncodedSize() {
		answer.Hands = append(answer.Hands, hand)
	}
	return answer
}

func checkCodec[T any](t *testing.T, samples []T, encode func([]byte, *T) []byte, decode func([]byte) (T, error)) {
	for i := range samples {
		encoded := encode(nil, &samples[i])
		if decoded, err := decode(encoded); err != nil || !reflect.DeepEqual(decoded, samples[i]) || len(encoded) > MaxEncodedSize {
			t.Errorf("%T %d: %d bytes decode to %+v, %v", decoded, i, len(encoded), decoded, err)
		}
		for size := range len(encoded) {
			if _, err := decode(encoded[:size]); err == nil {
				t.Errorf("%T %d: a prefix of %d bytes decodes", samples[i], i, size)
			}
		}
		if _, err := decode(append(encoded, 0)); err == nil {
			t.Errorf("%T %d: a trailing byte is accepted", samples[i], i)
		}
	}
}

func TestEncodingsAreExactAndFit(t *testing.T) {
	checkCodec(t, sampleEvents, AppendEvent, DecodeEvent)
	checkCodec(t, sampleRequests, AppendRequest, DecodeRequest)
	checkCodec(t, sampleAnswers, AppendAnswer, DecodeAnswer)
}

func TestValidateNamesTheCause(t *testing.T) {
	for _, test := range []struct {
		request  Request
		expected error
	}{
		{Request{}, ErrRequestKind},
		{Request{Sequence: 2, After: 2, Kind: RequestLeave}, ErrOrdering},
		{Request{Sequence: MaxRequestWindow + 1, Oldest: 1, Kind: RequestLeave}, ErrOrdering},
		{Request{Kind: RequestInvite}, ErrUser},
		{Request{Kind: RequestDemote, User: longestUser + "u"}, ErrUser},
		{Request{Kind: RequestAccept}, ErrFence},
		{Request{Kind: RequestRelease, Fence: 1, Slot: SlotCount, Reason: ReleaseLeft}, ErrRelease},
		{Request{Kind: RequestBoard}, ErrBoardKind},
		{Request{Kind: RequestBoard, Board: newDraw(MaxPageCount, 1, 1)}, ErrPage},
		{Request{Kind: RequestBoard, Board: BoardOperation{Kind: BoardDraw, Color: 1 << 24}}, ErrColor},
		{Request{Kind: RequestBoard, Board: newDraw(0, 1, MaxOperationPointCount+1)}, ErrPointCount},
		{Request{Kind: RequestOpenQuiz, Choice: 1}, ErrQuizOptions},
		{Request{Kind: RequestOpenQuiz, Choice: 1, Quiz: &Quiz{Text: "q", Options: []string{"a"}}}, ErrQuizOptions},
		{Request{Kind: RequestOpenQuiz, Choice: 1, Quiz: &Quiz{Text: "q", Options: []string{"a", " "}}}, ErrText},
		{Request{Kind: RequestOpenQuiz, Choice: 1, Quiz: &Quiz{Text: largestQuiz.Text + "q", Options: largestQuiz.Options}}, ErrQuizSize},
		{
			Request{Kind: RequestOpenQuiz, Choice: 1, Quiz: &Quiz{Text: "q", Options: []string{"a", "b"}, Duration: time.Second}},
			ErrQuizDuration,
		},
		{Request{Kind: RequestOpenQuiz, Choice: 3, Quiz: &Quiz{Text: "q", Options: []string{"a", "b"}}}, ErrChoice},
		{Request{Kind: RequestAnswerQuiz, Choice: 1}, ErrQuizID},
		{Request{Kind: RequestAnswerQuiz, QuizID: 1}, ErrChoice},
		{Request{Kind: RequestAskQuestion, Text: largestQuestion.Text + "?"}, ErrQuestionSize},
		{Request{Kind: RequestAskQuestion, Text: "\n "}, ErrText},
		{Request{Kind: RequestAskQuestion, Text: "\x1b[2J"}, ErrText},
		{Request{Kind: RequestAskQuestion, Text: "\xff"}, ErrText},
		{Request{Kind: RequestPublishQuestion}, ErrQuestionID},
	} {
		if err := test.request.Validate(); !errors.Is(err, test.expected) {
			t.Errorf("request of kind %d: error is %v, expected %v", test.request.Kind, err, test.expected)
		}
	}
}

// checkReencoding requires that whatever decodes also survives a round trip.
func checkReencoding[T any](t *testing.T, data []byte, encode func([]byte, *T) []byte, decode func([]byte) (T, error)) (T, bool) {
	value, err := decode(data)
	if err != nil {
		return value, false
	}
	encoded := encode(nil, &value)
	if again, err := decode(encoded); err != nil || !reflect.DeepEqual(encode(nil, &again), encoded) {
		t.Fatalf("%T from %x does not survive a round trip: %v", value, data, err)
	}
	return value, true
}

func FuzzDecode(f *testing.F) {
	var state State
	for i := range sampleEvents {
		state.Apply(&sampleEvents[i])
		f.Add(AppendEvent(nil, &sampleEvents[i]))
		f.Add(AppendState(nil, &state))
	}
	for i := range sampleRequests {
		f.Add(AppendRequest(nil, &sampleRequests[i]))
	}
	f.Add(AppendAnswer(nil, &sampleAnswers[1]))
	f.Add(AppendMutes(nil, &Mutes{}))
	state.Apply(&Event{Index: state.Index + 1, Kind: EventBan, User: "a"})
	f.Add(AppendState(nil, &state))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkReencoding(t, data, AppendRequest, DecodeRequest)
		checkReencoding(t, data, AppendAnswer, DecodeAnswer)
		checkReencoding(t, data, AppendMutes, DecodeMutes)
		state, _ := checkReencoding(t, data, AppendState, DecodeState)
		if event, isValid := checkReencoding(t, data, AppendEvent, DecodeEvent); isValid {
			state.Apply(&event)
		}
		for page := range uint16(state.Board.GetPageCount()) {
			for _, operation := range []BoardOperation{{Kind: BoardUndo, Page: page}, newDraw(page, 8, 1), {Kind: BoardUndo, Page: page}} {
				state.Board.Apply(&operation)
			}
		}
		if _, err := DecodeState(AppendState(nil, &state)); err != nil {
			t.Fatalf("state from %x is invalid after further events: %v", data, err)
		}
	})
}
