package class

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/codec"
)

// maxParallelReadCount bounds the unanswered requests of a HandListing, and so the burst of answers on the reader's link.
const maxParallelReadCount = 16

// Hand is one entry of the hand queue.
type Hand struct {
	User UserID
	Name string
}

// LinkQuality rates a student's connection by its packet loss. The values are part of the wire and disk formats.
type LinkQuality uint8

// Values of LinkQuality.
const (
	LinkUnknown LinkQuality = iota
	LinkGood
	LinkFair
	LinkPoor
)

// RateLink returns the quality of a connection that loses the share lossRate of its packets.
func RateLink(lossRate float64) LinkQuality {
	switch {
	case lossRate < 0.05:
		return LinkGood
	case lossRate < 0.2:
		return LinkFair
	default:
		return LinkPoor
	}
}

// HandDetail helps the teacher choose among raised hands.
type HandDetail struct {
	// LinkQuality is that of the student's connection when the hand was raised.
	LinkQuality LinkQuality
	// TurnCount is the number of times that the student has been on stage in this class, up to 255.
	TurnCount uint8
}

// HandDetailSize is the encoded size of a HandDetail.
const HandDetailSize = 2

// HandRange selects hands by their serial numbers, from After+1 to Through. A class numbers each hand when it is raised,
// so a range, unlike an offset, does not shift when other hands are lowered. Through is 0 for no upper bound.
type HandRange struct {
	After, Through uint32
}

// HandListing reads the hand queue by pages, several at a time. Its result has, once and in queue order, every hand
// that stays raised from its first request to its last answer.
type HandListing struct {
	// unread holds the ranges to request, and reads the unanswered requests by sequence.
	unread []Request
	reads  map[uint32]HandRange
	pages  []handPage
}

type handPage struct {
	after uint32
	hands []Hand
}

// NewHandListing returns a listing that skips the first offset hands.
func NewHandListing(offset uint32) *HandListing {
	return &HandListing{unread: []Request{{Kind: RequestListHands, Offset: offset}}, reads: map[uint32]HandRange{}}
}

// SubmitReads passes each due request to submit, which returns its sequence, or 0 if it must be offered again.
func (l *HandListing) SubmitReads(submit func(Request) uint32) {
	for len(l.unread) > 0 {
		sequence := submit(l.unread[0])
		if sequence == 0 {
			return
		}
		l.reads[sequence], l.unread = l.unread[0].Hands, l.unread[1:]
	}
}

// IsAwaiting reports whether sequence is an unanswered request of the listing.
func (l *HandListing) IsAwaiting(sequence uint32) bool {
	_, isAwaited := l.reads[sequence]
	return isAwaited
}

// AddPage takes the accepted answer to a request that the listing awaits.
func (l *HandListing) AddPage(answer *Answer) {
	requested, rest := l.reads[answer.Sequence], answer.RemainingHands
	delete(l.reads, answer.Sequence)
	l.pages = append(l.pages, handPage{requested.After, slices.Clone(answer.Hands)})
	// The rest is split among the free requests, into parts of at least a page each.
	span := uint64(rest.Through - rest.After)
	freeCount := uint64(maxParallelReadCount - len(l.reads) - len(l.unread))
	pageSize := uint64(max(len(answer.Hands), 1))
	partCount := min(freeCount, (min(span, uint64(answer.HandCount))+pageSize-1)/pageSize)
	for index := range partCount {
		part := HandRange{After: rest.After + uint32(span*index/partCount), Through: rest.After + uint32(span*(index+1)/partCount)}
		l.unread = append(l.unread, Request{Kind: RequestListHands, Hands: part})
	}
}

// IsComplete reports whether every page has arrived.
func (l *HandListing) IsComplete() bool { return len(l.unread)+len(l.reads) == 0 }

// GetHands returns the hands of a complete listing.
func (l *HandListing) GetHands() (hands []Hand) {
	slices.SortFunc(l.pages, func(a, b handPage) int { return cmp.Compare(a.after, b.after) })
	for _, page := range l.pages {
		hands = append(hands, page.hands...)
	}
	return hands
}

func appendHandRange(dst []byte, hands HandRange) []byte {
	return codec.AppendUint(codec.AppendUint(dst, hands.After), hands.Through)
}

func readHandRange(reader *codec.Reader) HandRange {
	hands := HandRange{After: readUint32(reader), Through: readUint32(reader)}
	if hands == (HandRange{}) || hands.Through != 0 && hands.Through <= hands.After {
		reader.Fail()
	}
	return hands
}
