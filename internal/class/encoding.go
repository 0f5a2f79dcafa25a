package class

import (
	"encoding/binary"
	"math"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// maxAnswerHeaderSize bounds the fields of an encoded answer that precede its hands.
const maxAnswerHeaderSize = 40

// discardsHistoriesFlag is added to the kind of an encoded EventBoard.
const discardsHistoriesFlag = 0x80

// hasExtensionFlag is added to the kind of an encoded request that ends with its Hands or its Receipt.
const hasExtensionFlag = 0x80

// These flags are added to the outcome of an encoded answer that has the field.
const (
	hasClosedSessionFlag  = 0x08
	hasReceiptFlag        = 0x10
	hasRemainingHandsFlag = 0x20
	hasQuizFlag           = 0x40
	hasQuestionsFlag      = 0x80
)

// These flags are added to the refusal of an encoded answer that has the field.
const (
	hasHandDetailsFlag  = 0x40
	hasQuestionListFlag = 0x80
)

// MaxHandPageSize bounds the sum of GetEncodedSize over the hands of one answer, which end with a HandRange.
const MaxHandPageSize = maxListSize - maxAnswerHeaderSize - 2*binary.MaxVarintLen32

// GetEncodedSize returns the number of bytes that h adds to an encoded answer.
func (h *Hand) GetEncodedSize() int { return getStringSize(string(h.User)) + getStringSize(h.Name) }

// getStringSize returns the encoded size of a value of less than 16,384 bytes.
func getStringSize(value string) int { return 1 + min(len(value)>>7, 1) + len(value) }

// AppendEvent appends the encoding of event, with only the fields that its kind uses.
func AppendEvent(dst []byte, event *Event) []byte {
	return appendEvent(dst, event, appendAbsolutePoints)
}

// AppendCompactEvent is like AppendEvent, but encodes points as deltas where that is shorter. DecodeEvent accepts both.
func AppendCompactEvent(dst []byte, event *Event) []byte {
	return appendEvent(dst, event, appendCompactPoints)
}

func appendEvent(dst []byte, event *Event, encoder pointsEncoder) []byte {
	dst = codec.AppendUint(dst, event.Index)
	dst = codec.AppendUint(dst, event.Stamp)
	dst = append(dst, byte(event.Kind))
	switch event.Kind {
	case EventInvite, EventGrant, EventRelease, EventMute:
		dst = append(dst, byte(event.Slot))
		dst = codec.AppendBytes(dst, event.User)
		dst = codec.AppendBytes(dst, event.Name)
		if event.Kind == EventRelease {
			dst = append(dst, byte(event.Reason))
		}
		if event.Kind == EventMute {
			dst = appendMute(dst, event.Mute)
		}
	case EventBoard:
		if event.DiscardsHistories {
			dst[len(dst)-1] |= discardsHistoriesFlag
		}
		dst = appendOperation(dst, &event.Board, encoder)
	case EventRemove, EventBan, EventUnban:
		dst = codec.AppendBytes(dst, event.User)
	case EventEpoch:
		dst = codec.AppendUint(codec.AppendBytes(codec.AppendBytes(dst, event.User), event.Name), event.Holder)
		dst = codec.AppendUint(dst, event.FinalIndex)
	default:
		dst = appendPromptEvent(dst, event)
	}
	return dst
}

// DecodeEvent decodes exactly one valid event. The result does not alias data.
func DecodeEvent(data []byte) (Event, error) {
	reader := codec.NewReader(data)
	event := Event{Index: readIndex(&reader), Stamp: readStamp(&reader), Kind: EventKind(reader.ReadByteValue())}
	if event.Kind == EventBoard|discardsHistoriesFlag {
		event.Kind, event.DiscardsHistories = EventBoard, true
	}
	var isValid bool
	switch event.Kind {
	case EventInvite, EventGrant, EventRelease, EventMute:
		event.Slot = Slot(reader.ReadByteValue())
		event.User, event.Name = readPerson(&reader)
		isValid = event.Slot.isStudent() && event.User != ""
		if event.Kind == EventRelease {
			event.Reason = ReleaseReason(reader.ReadByteValue())
			isValid = isValid && event.Reason.isKnown()
		}
		if event.Kind == EventMute {
			event.Mute = readMute(&reader)
		}
	case EventBoard:
		event.Board = readOperation(&reader)
		isValid = event.Board.validate() == nil
	case EventRemove, EventBan, EventUnban:
		event.User = UserID(reader.ReadBytes(MaxUserIDSize))
		isValid = event.User != ""
	case EventEpoch:
		event.User, event.Name = readPerson(&reader)
		event.Holder, event.FinalIndex, isValid = reader.ReadUint(math.MaxUint64), readIndex(&reader), true
	case EventEnd, EventSchedule, EventStart, EventHandsLowered:
		isValid = true
	default:
		isValid = readPromptEvent(&reader, &event)
	}
	if !isValid || event.Index == 0 || !isExhausted(&reader) {
		return Event{}, codec.ErrMalformed
	}
	return event, nil
}

// AppendRequest appends the encoding of request, with only the fields that its kind uses.
func AppendRequest(dst []byte, request *Request) []byte {
	dst = codec.AppendUint(dst, request.Sequence)
	dst = codec.AppendUint(dst, request.Attempt)
	dst = codec.AppendUint(dst, request.After)
	dst = codec.AppendUint(dst, request.Oldest)
	kindIndex := len(dst)
	dst = append(dst, byte(request.Kind))
	switch request.Kind {
	case RequestInvite, RequestDemote, RequestRemove, RequestBan, RequestUnban, RequestListBans:
		dst = codec.AppendBytes(dst, request.User)
	case RequestAccept:
		dst = codec.AppendUint(dst, request.Fence)
	case RequestRelease:
		dst = codec.AppendUint(dst, request.Fence)
		dst = append(dst, byte(request.Slot), byte(request.Reason))
	case RequestBoard:
		dst = appendOperation(dst, &request.Board, appendAbsolutePoints)
	case RequestListHands, RequestReadAttendance:
		dst = codec.AppendUint(dst, request.Offset)
	case RequestMute:
		dst = appendMute(append(dst, byte(request.Slot)), request.Mute)
	case RequestCloseSession:
		dst = codec.AppendUint(dst, request.Session)
	default:
		dst = appendPromptRequest(dst, request)
	}
	switch {
	case request.Kind == RequestListHands && request.Hands != HandRange{}:
		dst[kindIndex] |= hasExtensionFlag
		dst = appendHandRange(dst, request.Hands)
	case request.Kind.HasReceipt() && request.Receipt.Time != 0:
		dst[kindIndex] |= hasExtensionFlag
		dst = appendReceipt(dst, request.Receipt)
	case request.Kind == RequestRaiseHand && request.LowersWhenAbsent, request.Kind == RequestInvite && request.IsWithdrawn:
		dst[kindIndex] |= hasExtensionFlag
	case request.Kind == RequestCloseSession && request.SeenIndex != 0:
		dst[kindIndex] |= hasExtensionFlag
		dst = codec.AppendUint(dst, request.SeenIndex)
	case request.Kind == RequestStart && request.HasPage:
		dst[kindIndex] |= hasExtensionFlag
		dst = codec.AppendUint(dst, request.Board.Page)
	}
	return dst
}

// DecodeRequest decodes exactly one request that passes Validate. The result does not alias data.
func DecodeRequest(data []byte) (Request, error) {
	reader := codec.NewReader(data)
	request := Request{
		Sequence: readUint32(&reader), Attempt: readUint32(&reader),
		After: readUint32(&reader), Oldest: readUint32(&reader),
		Kind: RequestKind(reader.ReadByteValue()),
	}
	hasExtension := request.Kind&hasExtensionFlag != 0
	request.Kind &^= hasExtensionFlag
	switch request.Kind {
	case RequestInvite, RequestDemote, RequestRemove, RequestBan, RequestUnban, RequestListBans:
		request.User = UserID(reader.ReadBytes(MaxUserIDSize))
	case RequestAccept:
		request.Fence = readIndex(&reader)
	case RequestRelease:
		request.Fence = readIndex(&reader)
		request.Slot = Slot(reader.ReadByteValue())
		request.Reason = ReleaseReason(reader.ReadByteValue())
	case RequestBoard:
		request.Board = readOperation(&reader)
	case RequestListHands, RequestReadAttendance:
		request.Offset = readUint32(&reader)
	case RequestMute:
		request.Slot, request.Mute = Slot(reader.ReadByteValue()), readMute(&reader)
	case RequestCloseSession:
		request.Session = reader.ReadUint(math.MaxUint64)
	default:
		readPromptRequest(&reader, &request)
	}
	switch {
	case !hasExtension:
	case request.Kind == RequestListHands:
		request.Hands = readHandRange(&reader)
	case request.Kind.HasReceipt():
		request.Receipt = readReceipt(&reader)
	case request.Kind == RequestRaiseHand:
		request.LowersWhenAbsent = true
	case request.Kind == RequestInvite:
		request.IsWithdrawn = true
	case request.Kind == RequestCloseSession:
		request.SeenIndex = readIndex(&reader)
		if request.SeenIndex == 0 {
			reader.Fail()
		}
	case request.Kind == RequestStart:
		request.HasPage, request.Board.Page = true, uint16(reader.ReadUint(math.MaxUint16))
	default:
		reader.Fail()
	}
	if !isExhausted(&reader) {
		return Request{}, codec.ErrMalformed
	}
	if err := request.Validate(); err != nil {
		return Request{}, err
	}
	return request, nil
}

// AppendAnswer appends the encoding of answer.
func AppendAnswer(dst []byte, answer *Answer) []byte {
	dst = codec.AppendUint(dst, answer.Sequence)
	outcomeIndex := len(dst)
	dst = append(dst, byte(answer.Outcome), byte(answer.Refusal))
	dst = codec.AppendUint(dst, answer.Attempt)
	dst = codec.AppendUint(dst, answer.Index)
	dst = codec.AppendUint(dst, answer.Stamp)
	dst = codec.AppendUint(dst, answer.HandCount)
	dst = codec.AppendUint(dst, len(answer.Hands))
	for _, hand := range answer.Hands {
		dst = codec.AppendBytes(dst, hand.User)
		dst = codec.AppendBytes(dst, hand.Name)
	}
	for _, detail := range answer.HandDetails {
		dst[outcomeIndex+1] |= hasHandDetailsFlag
		dst = append(dst, byte(detail.LinkQuality), detail.TurnCount)
	}
	if answer.QuestionList != nil {
		dst[outcomeIndex+1] |= hasQuestionListFlag
		dst = appendQuestionList(dst, answer.QuestionList)
	}
	if answer.Quiz != nil {
		dst[outcomeIndex] |= hasQuizFlag
		dst = appendQuizStatus(dst, answer.Quiz)
	}
	if answer.Questions != nil {
		dst[outcomeIndex] |= hasQuestionsFlag
		dst = appendQuestionPage(dst, answer.Questions)
	}
	if answer.Receipt.Time != 0 {
		dst[outcomeIndex] |= hasReceiptFlag
		dst = appendReceipt(dst, answer.Receipt)
	}
	if answer.RemainingHands != (HandRange{}) {
		dst[outcomeIndex] |= hasRemainingHandsFlag
		dst = appendHandRange(dst, answer.RemainingHands)
	}
	if answer.ClosedSession != nil {
		dst[outcomeIndex] |= hasClosedSessionFlag
		dst = appendClosedSession(dst, answer.ClosedSession)
	}
	return dst
}

// DecodeAnswer decodes exactly one valid answer. The result does not alias data.
func DecodeAnswer(data []byte) (Answer, error) {
	reader := codec.NewReader(data)
	answer := Answer{
		Sequence: readUint32(&reader), Outcome: Outcome(reader.ReadByteValue()), Refusal: Refusal(reader.ReadByteValue()),
		Attempt: readUint32(&reader), Index: readIndex(&reader), Stamp: readStamp(&reader), HandCount: readUint32(&reader),
	}
	for range readCount(&reader, 2) {
		user, name := readPerson(&reader)
		answer.Hands = append(answer.Hands, Hand{User: user, Name: name})
	}
	if answer.Refusal&hasHandDetailsFlag != 0 {
		for range answer.Hands {
			detail := HandDetail{LinkQuality: LinkQuality(reader.ReadUint(uint64(LinkPoor))), TurnCount: reader.ReadByteValue()}
			answer.HandDetails = append(answer.HandDetails, detail)
		}
	}
	if answer.Refusal&hasQuestionListFlag != 0 {
		answer.QuestionList = readQuestionList(&reader)
	}
	answer.Refusal &^= hasHandDetailsFlag | hasQuestionListFlag
	if answer.Outcome&hasQuizFlag != 0 {
		answer.Quiz = readQuizStatus(&reader)
	}
	if answer.Outcome&hasQuestionsFlag != 0 {
		answer.Questions = readQuestionPage(&reader)
	}
	if answer.Outcome&hasReceiptFlag != 0 {
		answer.Receipt = readReceipt(&reader)
	}
	if answer.Outcome&hasRemainingHandsFlag != 0 {
		answer.RemainingHands = readHandRange(&reader)
	}
	if answer.Outcome&hasClosedSessionFlag != 0 {
		answer.ClosedSession = readClosedSession(&reader)
	}
	answer.Outcome &^= hasQuizFlag | hasQuestionsFlag | hasReceiptFlag | hasRemainingHandsFlag | hasClosedSessionFlag
	isValid := answer.Outcome >= OutcomeAccepted && answer.Outcome <= OutcomeReplaced &&
		answer.Refusal < refusalEnd && (answer.Outcome == OutcomeRefused) == (answer.Refusal != 0)
	if !isValid || !isExhausted(&reader) {
		return Answer{}, codec.ErrMalformed
	}
	return answer, nil
}

// encodedSweep stands for BoardErase in an operation with ExtendsSweep, and in an undo record of several strokes.
const encodedSweep = BoardErase | 0x80

// encodedInsertion stands for BoardShowPage in an operation with IsInsertion.
const encodedInsertion = BoardShowPage | 0x80

// highlightFlag is added to the color of an encoded stroke with IsHighlight.
const highlightFlag = maxColor + 1

func appendOperation(dst []byte, operation *BoardOperation, encoder pointsEncoder) []byte {
	kind := operation.Kind
	if kind == BoardErase && operation.ExtendsSweep {
		kind = encodedSweep
	}
	if kind == BoardShowPage && operation.IsInsertion {
		kind = encodedInsertion
	}
	dst = codec.AppendUint(append(dst, byte(kind)), operation.Page)
	if kind == encodedInsertion {
		dst = codec.AppendUint(dst, operation.AfterPage)
	}
	if kind == BoardPoint {
		dst = appendAbsolutePoints(dst, operation.Points)
	}
	if operation.Kind == BoardErase {
		dst = codec.AppendUint(dst, operation.StrokeID)
	}
	if operation.Kind == BoardSetSlide {
		dst = appendSlide(dst, operation.Slide)
	}
	if operation.Kind == BoardDraw {
		stroke := Stroke{ID: operation.StrokeID, Color: operation.Color, Width: operation.Width, Points: operation.Points}
		stroke.IsHighlight = operation.IsHighlight
		dst = appendStroke(dst, &stroke, encoder)
	}
	return dst
}

func readOperation(reader *codec.Reader) BoardOperation {
	operation := BoardOperation{Kind: BoardOperationKind(reader.ReadByteValue()), Page: uint16(reader.ReadUint(math.MaxUint16))}
	if operation.Kind == encodedSweep {
		operation.Kind, operation.ExtendsSweep = BoardErase, true
	}
	if operation.Kind == encodedInsertion {
		operation.Kind, operation.IsInsertion, operation.AfterPage = BoardShowPage, true, uint16(reader.ReadUint(math.MaxUint16))
	}
	if operation.Kind == BoardPoint {
		operation.Points = readAbsolutePoints(reader, readCount(reader, pointSize))
	}
	if operation.Kind == BoardErase {
		operation.StrokeID = reader.ReadUint(math.MaxUint64)
	}
	if operation.Kind == BoardSetSlide {
		operation.Slide = readSlide(reader)
	}
	if operation.Kind == BoardDraw {
		stroke := readStroke(reader)
		operation.StrokeID, operation.Color, operation.Width, operation.Points = stroke.ID, stroke.Color, stroke.Width, stroke.Points
		operation.IsHighlight = stroke.IsHighlight
	}
	return operation
}

func appendStroke(dst []byte, stroke *Stroke, encoder pointsEncoder) []byte {
	dst = codec.AppendUint(dst, stroke.ID)
	color := stroke.Color
	if stroke.IsHighlight {
		color |= highlightFlag
	}
	dst = codec.AppendUint(dst, color)
	return encoder(append(dst, stroke.Width), stroke.Points)
}

func readStroke(reader *codec.Reader) Stroke {
	id, color := reader.ReadUint(math.MaxUint64), uint32(reader.ReadUint(maxColor|highlightFlag))
	stroke := Stroke{ID: id, Color: color & maxColor, IsHighlight: color > maxColor, Width: reader.ReadByteValue()}
	stroke.Points = readPoints(reader)
	return stroke
}

func readPerson(reader *codec.Reader) (UserID, string) {
	return UserID(reader.ReadBytes(MaxUserIDSize)), string(reader.ReadBytes(MaxNameSize))
}

// readCount reads the length of a list whose elements take at least elementSize bytes each, so that
// a decoder never allocates more than its input justifies.
func readCount(reader *codec.Reader, elementSize int) int {
	return int(reader.ReadUint(uint64(reader.Len() / elementSize)))
}

func readUint32(reader *codec.Reader) uint32 { return uint32(reader.ReadUint(math.MaxUint32)) }

func readIndex(reader *codec.Reader) EventIndex { return EventIndex(readUint32(reader)) }

func readStamp(reader *codec.Reader) timeline.ClassTime {
	return timeline.ClassTime(reader.ReadUint(uint64(MaxStamp)))
}

// isExhausted reports whether every read succeeded and no byte is left.
func isExhausted(reader *codec.Reader) bool { return reader.Err() == nil && reader.Len() == 0 }
