package questions

import (
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

const (
	// BatchLength is the number of groups that one moderator holds.
	BatchLength = 10
	// LeaseSeconds is the time after a moderator's last claim at which the batch is free for others.
	LeaseSeconds = 60
)

// groupKey is equal for questions that mean the same.
type groupKey struct {
	pageID, pageNumber uint16
	text               string
	keepsCase          bool
}

func newGroupKey(question *Question) groupKey {
	key := groupKey{pageID: question.PageID, pageNumber: question.PageNumber, keepsCase: question.KeepsCase}
	if key.keepsCase {
		key.text = normalizeText(question.Text)
	} else {
		key.text = foldText(question.Text)
	}
	return key
}

// normalizeText removes only extra spaces and the sentence's final punctuation. Everything else can matter in a formula: "Co" and
// "CO", "mW" and "MW", "5" and "5!", and "0.3" and "0.3..." all differ. Equal questions in two rows cost a second reply, whereas
// different ones in one row give a student the wrong one.
func normalizeText(text string) string {
	text = strings.TrimRight(strings.Join(strings.Fields(norm.NFC.String(text)), " "), " ?؟？。")
	if strings.HasSuffix(text, "..") {
		return text
	}
	return strings.TrimRight(text, " .")
}

// foldText is the form in which a search compares texts. Before disk format 10, it also decided which questions are equal.
func foldText(text string) string {
	return strings.TrimRight(strings.Join(strings.Fields(cases.Fold().String(norm.NFC.String(text))), " "), " .?؟？。")
}

// group holds the waiting questions with one key.
type group struct {
	key groupKey
	// foldedText is the foldText of every question in the group.
	foldedText string
	// questions is in ascending order of ID, and is never empty.
	questions []*waitingQuestion
	assignment
}

// assignment says who deals with a group.
type assignment struct {
	// Holder has the group in a batch until LeaseUnixSeconds.
	Holder           class.UserID `cbor:"2,keyasint,omitempty"`
	LeaseUnixSeconds uint32       `cbor:"3,keyasint,omitempty"`
	IsShortlisted    bool         `cbor:"4,keyasint,omitempty"`
}

// getHolder returns the user whose lease is valid at nowUnixSeconds, or "".
func (a *assignment) getHolder(nowUnixSeconds uint32) class.UserID {
	if nowUnixSeconds >= a.LeaseUnixSeconds {
		return ""
	}
	return a.Holder
}

func (a *assignment) getStatus() class.QuestionStatus {
	if a.IsShortlisted {
		return class.QuestionShortlisted
	}
	return class.QuestionWaiting
}

// selectGroups returns the groups for which isSelected is true, in order. It calls isSelected once for each group.
func (l *List) selectGroups(order class.QuestionOrder, isSelected func(*group) bool) []*group {
	var large, others []*group
	for _, waiting := range l.waiting {
		listed, position := waiting.group, 0
		if order == class.OrderNewest {
			position = len(listed.questions) - 1
		}
		switch {
		case listed.questions[position] != waiting || !isSelected(listed):
		case order == class.OrderMostAsked && len(listed.questions) > 1:
			large = append(large, listed)
		default:
			others = append(others, listed)
		}
	}
	if order == class.OrderNewest {
		slices.Reverse(others)
	}
	slices.SortStableFunc(large, func(a, b *group) int { return len(b.questions) - len(a.questions) })
	return append(large, others...)
}

// ListGroups answers the class.RequestListQuestionGroups of reader.
func (l *List) ListGroups(reader class.UserID, request *class.Request) *class.QuestionList {
	list, query := &class.QuestionList{WaitingCount: uint32(len(l.waiting)), LastID: l.lastID}, foldText(request.Text)
	groups := l.selectGroups(request.Order, func(listed *group) bool {
		if listed.IsShortlisted {
			list.ShortlistCount++
		}
		isInView := request.View == class.ViewAll || request.View == class.ViewShortlist && listed.IsShortlisted ||
			request.View == class.ViewBatch && listed.getHolder(l.state.UnixSeconds) == reader
		return isInView && strings.Contains(listed.foldedText, query)
	})
	groups = groups[min(int(request.Offset), len(groups)):]
	numbers := l.listPageNumbers()
	fillList(list, len(groups), func(index int) class.QuestionEntry {
		listed := groups[index]
		return class.QuestionEntry{
			Question: l.describeQuestion(listed.questions[0]), PageNumber: numbers.getNumber(&listed.questions[0].Question),
			Count: uint16(len(listed.questions)), Status: listed.getStatus(),
			IsHeldByOther: l.state.HasRules(replicated.RulesOfFormat9) && l.IsHeldByOther(listed.questions[0].ID, reader),
		}
	})
	return list
}

// fillList adds to list as many of count entries as fit in one answer.
func fillList(list *class.QuestionList, count int, getEntry func(index int) class.QuestionEntry) {
	for size := 0; len(list.Entries) < count; {
		entry := getEntry(len(list.Entries))
		if size += entry.GetEncodedSize(); size > class.MaxQuestionListSize {
			break
		}
		list.Entries = append(list.Entries, entry)
	}
	list.RemainingCount = uint32(count - len(list.Entries))
}

// ClaimBatch applies the class.RequestClaimQuestions of holder.
func (l *List) ClaimBatch(holder class.UserID) {
	now := l.state.UnixSeconds
	batch := l.selectGroups(class.OrderOldest, func(held *group) bool { return held.getHolder(now) == holder })
	if len(batch) < BatchLength {
		free := l.selectGroups(class.OrderMostAsked, func(free *group) bool { return free.getHolder(now) == "" && !free.IsShortlisted })
		batch = append(batch, free[:min(len(free), BatchLength-len(batch))]...)
	}
	for _, held := range batch {
		held.Holder, held.LeaseUnixSeconds = holder, now+LeaseSeconds
	}
}

// IsHeldByOther reports whether the question with id waits in the batch of somebody other than user.
func (l *List) IsHeldByOther(id class.QuestionID, user class.UserID) bool {
	index, isWaiting := l.findQuestion(id)
	if !isWaiting {
		return false
	}
	holder := l.waiting[index].group.getHolder(l.state.UnixSeconds)
	return holder != "" && holder != user
}

// DecideGroup applies a request of author for which class.RequestKind.IsGroupDecision is true, and returns the question that it
// names. Only a teacher can decide a group that somebody else holds.
func (l *List) DecideGroup(author class.UserID, isTeacher bool, request *class.Request) (class.Question, class.Refusal) {
	index, isWaiting := l.findQuestion(request.Question)
	if !isWaiting {
		return class.Question{}, class.RefusalQuestionTaken
	}
	decided, question := l.waiting[index].group, l.describeQuestion(l.waiting[index])
	if !isTeacher && l.IsHeldByOther(request.Question, author) {
		return class.Question{}, class.RefusalQuestionTaken
	}
	switch request.Kind {
	case class.RequestReplyToQuestion:
		l.closeQuestions(l.waiting[index:index+1], class.QuestionAnswered, request.Text)
	case class.RequestReplyToGroup:
		l.closeQuestions(decided.questions, class.QuestionAnswered, request.Text)
	case class.RequestPublishGroup:
		l.closeQuestions(decided.questions, class.QuestionPublished, "")
	case class.RequestDismissGroup:
		l.closeQuestions(decided.questions, class.QuestionDismissed, "")
	case class.RequestShortlistGroup:
		decided.assignment = assignment{IsShortlisted: true}
	}
	return question, 0
}
