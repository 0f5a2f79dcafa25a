package class

import (
	"errors"
	"math"

	"zuhra.academy/classroom/internal/codec"
)

// Request kinds with which the teacher and moderators work through many questions. A group is the waiting questions that have the same
// page and text, apart from letter case, spaces and final punctuation. Any of its questions names it.
const (
	// RequestListQuestionGroups reads the groups of View that contain Text, in Order, without the first Offset of them.
	RequestListQuestionGroups RequestKind = iota + 100
	// RequestListOwnQuestions, from a student, reads the student's questions whose ID is above Question.
	RequestListOwnQuestions
	// RequestClaimQuestions renews the lease on the author's batch of groups, and fills it with groups that nobody holds.
	RequestClaimQuestions
	// RequestPauseQuestions refuses new questions until RequestResumeQuestions.
	RequestPauseQuestions
	RequestResumeQuestions
	// RequestAnnounce pins Text on every screen, or removes the announcement if Text is empty.
	RequestAnnounce
	// RequestReplyToQuestion answers the waiting Question with Text, and RequestReplyToGroup its whole group.
	RequestReplyToQuestion
	RequestReplyToGroup
	// RequestPublishGroup shows Question to the class, and closes its whole group.
	RequestPublishGroup
	// RequestDismissGroup closes the group of Question without a reply.
	RequestDismissGroup
	// RequestShortlistGroup passes the group of Question to the teacher.
	RequestShortlistGroup
)

// IsModeration reports whether k is one of the kinds above.
func (k RequestKind) IsModeration() bool {
	return k >= RequestListQuestionGroups && k <= RequestShortlistGroup
}

// IsGroupDecision reports whether a request of this kind decides the waiting question that it names.
func (k RequestKind) IsGroupDecision() bool {
	return k >= RequestReplyToQuestion && k <= RequestShortlistGroup
}

// QuestionView selects groups of questions.
type QuestionView uint8

// Values of QuestionView.
const (
	ViewAll QuestionView = iota
	// ViewBatch has the groups that the reader holds through RequestClaimQuestions.
	ViewBatch
	ViewShortlist
)

// QuestionOrder sorts groups of questions.
type QuestionOrder uint8

// Values of QuestionOrder.
const (
	// OrderMostAsked lists the largest groups first, and the oldest first among equal ones.
	OrderMostAsked QuestionOrder = iota
	OrderOldest
	OrderNewest
)

// QuestionStatus says what has become of a question. The values are part of the wire and disk formats.
type QuestionStatus uint8

// Values of QuestionStatus. All but the first two are final.
const (
	QuestionWaiting QuestionStatus = iota
	QuestionShortlisted
	QuestionAnswered
	QuestionPublished
	QuestionDismissed
)

// QuestionStatusNames holds the name of each status in the HTTP API and the browser library.
var QuestionStatusNames = []string{"waiting", "shortlisted", "answered", "published", "dismissed"}

const (
	// MaxQuestionListSize bounds the sum of GetEncodedSize over the entries of one answer. It admits the largest entry.
	MaxQuestionListSize = MaxQuestionPageSize + maxEntryHeaderSize
	// maxEntryHeaderSize covers the page, the count, the status and the reply's length.
	maxEntryHeaderSize = 2 + 2 + 1 + 2
	// heldStatus encodes QuestionWaiting with QuestionEntry.IsHeldByOther. No batch has a shortlisted group.
	heldStatus = QuestionDismissed + 1
)

// ErrQuestionView is an error of Request.Validate.
var ErrQuestionView = errors.New("request fields View and Order must have known values")

// QuestionEntry is a group by its oldest question, or one of a student's own questions.
type QuestionEntry struct {
	// Question has no User and Name in a student's own list, where a long Reply can also shorten its Text.
	Question Question
	// PageNumber is the present number, from 1, of the page on which the question arrived. It is 0 for an unknown or deleted page.
	PageNumber uint16
	// Count is the number of questions in the group, or 0 in a student's own list.
	Count  uint16
	Status QuestionStatus
	// IsHeldByOther is set for a group in the batch of another moderator than the reader. Only the teacher can decide it.
	IsHeldByOther bool
	Reply         string
}

// GetEncodedSize returns an upper bound of the bytes that e adds to an encoded answer.
func (e *QuestionEntry) GetEncodedSize() int {
	return e.Question.GetEncodedSize() + maxEntryHeaderSize + len(e.Reply)
}

// QuestionList answers RequestListQuestionGroups and RequestListOwnQuestions.
type QuestionList struct {
	// WaitingCount is the number of the class's waiting questions, and ShortlistCount that of its shortlisted groups. Students get 0.
	WaitingCount, ShortlistCount uint32
	// LastID is that of the newest question ever asked. Students get 0.
	LastID QuestionID
	// RemainingCount is the number of requested entries that follow Entries.
	RemainingCount uint32
	Entries        []QuestionEntry
}

// QuestionSettings is what the teacher and moderators have told the whole class about questions.
type QuestionSettings struct {
	Announcement string
	IsPaused     bool
}

func appendQuestionSettings(dst []byte, settings *QuestionSettings) []byte {
	dst = codec.AppendBytes(dst, settings.Announcement)
	if settings.IsPaused {
		return append(dst, 1)
	}
	return append(dst, 0)
}

func readQuestionSettings(reader *codec.Reader) QuestionSettings {
	return QuestionSettings{Announcement: string(reader.ReadBytes(MaxQuestionSize)), IsPaused: reader.ReadUint(1) == 1}
}

func appendModerationRequest(dst []byte, request *Request) []byte {
	dst = append(codec.AppendUint(codec.AppendUint(dst, request.Question), request.Offset), byte(request.View), byte(request.Order))
	return codec.AppendBytes(dst, request.Text)
}

func readModerationRequest(reader *codec.Reader, request *Request) {
	request.Question, request.Offset = QuestionID(readUint32(reader)), readUint32(reader)
	request.View, request.Order = QuestionView(reader.ReadByteValue()), QuestionOrder(reader.ReadByteValue())
	request.Text = string(reader.ReadBytes(MaxQuestionSize))
}

func (r *Request) validateModeration() error {
	needsText := r.Kind == RequestReplyToQuestion || r.Kind == RequestReplyToGroup
	switch {
	case len(r.Text) > MaxQuestionSize:
		return ErrQuestionSize
	case (needsText || r.Text != "") && !isPlainText(r.Text):
		return ErrText
	case r.Kind.IsGroupDecision() && r.Question == 0:
		return ErrQuestionID
	case r.View > ViewShortlist || r.Order > OrderNewest:
		return ErrQuestionView
	}
	return nil
}

func appendQuestionList(dst []byte, list *QuestionList) []byte {
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, list.WaitingCount), list.ShortlistCount), list.RemainingCount)
	dst = codec.AppendUint(codec.AppendUint(dst, list.LastID), len(list.Entries))
	for i := range list.Entries {
		entry := &list.Entries[i]
		dst = codec.AppendUint(codec.AppendUint(appendQuestion(dst, &entry.Question), entry.PageNumber), entry.Count)
		status := entry.Status
		if entry.IsHeldByOther {
			status = heldStatus
		}
		dst = codec.AppendBytes(append(dst, byte(status)), entry.Reply)
	}
	return dst
}

func readQuestionList(reader *codec.Reader) *QuestionList {
	list := &QuestionList{WaitingCount: readUint32(reader), ShortlistCount: readUint32(reader), RemainingCount: readUint32(reader)}
	list.LastID = QuestionID(readUint32(reader))
	for range readCount(reader, 8) {
		entry := QuestionEntry{
			Question: readQuestion(reader), PageNumber: uint16(reader.ReadUint(MaxPageCount)),
			Count:  uint16(reader.ReadUint(math.MaxUint16)),
			Status: QuestionStatus(reader.ReadUint(uint64(heldStatus))), Reply: string(reader.ReadBytes(MaxQuestionSize)),
		}
		if entry.Status == heldStatus {
			entry.Status, entry.IsHeldByOther = QuestionWaiting, true
		}
		list.Entries = append(list.Entries, entry)
	}
	return list
}
