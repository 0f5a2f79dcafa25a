// Package questions holds the written questions of one class. A question waits in a group with its equals until the teacher or a
// moderator answers, publishes or dismisses it. It then moves to its author's history, which the student and the export read.
package questions

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// Limits of written questions.
const (
	// MaxStudentCount and MaxCount bound the waiting questions of a student and of a class.
	MaxStudentCount = 10
	MaxCount        = 10_000
	// MaxStudentTotalCount and MaxTotalCount bound all of their questions.
	MaxStudentTotalCount = 200
	MaxTotalCount        = 50_000
)

// Question is one written question.
type Question struct {
	ID class.QuestionID `cbor:"1,keyasint"`
	// User is empty in Author.Closed.
	User class.UserID `cbor:"2,keyasint"`
	Text string       `cbor:"3,keyasint"`
	// PageNumber is as in class.QuestionEntry. It is stored only by the entries of disk format 8, and in an Export.
	PageNumber uint16 `cbor:"270,keyasint,omitempty"`
	// PageID is one more than the index of the page on which the question arrived, or 0 before disk format 9.
	PageID uint16 `cbor:"620,keyasint,omitempty"`
	// Status and Reply are set when the question stops waiting.
	Status class.QuestionStatus `cbor:"271,keyasint,omitempty"`
	Reply  string               `cbor:"272,keyasint,omitempty"`
	// Generation is that of the entry with the question.
	Generation replicated.Generation `cbor:"720,keyasint,omitempty"`
	// KeepsCase is set for a waiting question from disk format 10, which equals only questions with the same letter case.
	KeepsCase bool `cbor:"861,keyasint,omitempty"`
}

// waitingQuestion is a Question and its group.
type waitingQuestion struct {
	Question
	group *group
}

// Author is what a class remembers of one student's questions.
type Author struct {
	// AskedAt is the time at which the newest of AskedCount questions reached a node.
	AskedAt                  timeline.ClassTime
	AskedCount, WaitingCount uint32
	// Closed holds the questions that no longer wait. Entries before disk format 8 add none.
	Closed []Question
}

func cloneAuthor(author Author) Author {
	author.Closed = slices.Clone(author.Closed)
	return author
}

// View reads the authors. A copy is a read-only view if it is made as roster.Roster.Freeze describes.
type View struct{ authors roster.Column[Author] }

// GetAuthor returns the record of member. The caller must not change its slice.
func (v *View) GetAuthor(member roster.Index) Author { return v.authors.Get(member) }

// List holds the questions of one class.
type List struct {
	View
	state   *replicated.Class
	members *roster.Roster
	// waiting is in ascending order of ID, and so is each value of waitingByUser.
	waiting       []*waitingQuestion
	waitingByUser map[class.UserID][]*waitingQuestion
	groups        map[groupKey]*group
	lastID        class.QuestionID
}

// New returns an empty list.
func New(state *replicated.Class, members *roster.Roster) *List {
	return &List{View: View{authors: roster.NewColumn(members, cloneAuthor)}, state: state, members: members}
}

// AddQuestion applies the class.RequestAskQuestion of member.
func (l *List) AddQuestion(member roster.Index, request *class.Request) class.Refusal {
	author, keepsHistory := l.authors.Get(member), l.state.HasRules(replicated.RulesOfFormat8)
	switch {
	case l.state.Head.Prompts.Settings.IsPaused:
		return class.RefusalQuestionsPaused
	case author.WaitingCount >= MaxStudentCount || author.AskedCount > 0 && request.Time.Sub(author.AskedAt).Abs() < class.QuestionInterval:
		return class.RefusalTooManyQuestions
	case len(l.waiting) >= MaxCount, keepsHistory && (l.lastID >= MaxTotalCount || author.AskedCount >= MaxStudentTotalCount):
		return class.RefusalLimitReached
	}
	changed := l.authors.Modify(member)
	changed.AskedAt, changed.AskedCount, changed.WaitingCount = request.Time, author.AskedCount+1, author.WaitingCount+1
	l.lastID++
	added := &waitingQuestion{Question: Question{ID: l.lastID, User: l.members.GetPerson(member).User, Text: request.Text}}
	if board := &l.state.Head.Board; l.state.HasRules(replicated.RulesOfFormat9) {
		added.PageID, added.Generation = board.CurrentPage+1, l.state.GetGeneration()
	} else if keepsHistory {
		added.PageNumber = board.GetPageNumber(board.CurrentPage)
	}
	added.KeepsCase = l.state.HasRules(replicated.RulesOfFormat10)
	l.addWaiting(added)
	return 0
}

func (l *List) addWaiting(added *waitingQuestion) {
	if l.groups == nil {
		l.groups, l.waitingByUser = make(map[groupKey]*group), make(map[class.UserID][]*waitingQuestion)
	}
	key := newGroupKey(&added.Question)
	if l.groups[key] == nil {
		l.groups[key] = &group{key: key, foldedText: foldText(added.Text)}
	}
	added.group = l.groups[key]
	added.group.questions = append(added.group.questions, added)
	l.waiting, l.waitingByUser[added.User] = append(l.waiting, added), append(l.waitingByUser[added.User], added)
}

// pageNumbers holds the number of each page by its index, or 0 for a deleted page.
type pageNumbers []uint16

func (l *List) listPageNumbers() pageNumbers {
	board := &l.state.Head.Board
	numbers := make(pageNumbers, board.GetPageCount())
	for position, page := range board.ListPages() {
		numbers[page] = uint16(position + 1)
	}
	return numbers
}

// getNumber returns class.QuestionEntry.PageNumber for question.
func (n pageNumbers) getNumber(question *Question) uint16 {
	if question.PageID == 0 || int(question.PageID) > len(n) {
		return question.PageNumber
	}
	return n[question.PageID-1]
}

func (l *List) findQuestion(id class.QuestionID) (int, bool) {
	return slices.BinarySearchFunc(l.waiting, id, func(q *waitingQuestion, id class.QuestionID) int { return cmp.Compare(q.ID, id) })
}

func (l *List) describeQuestion(waiting *waitingQuestion) class.Question {
	member, _ := l.members.FindMember(waiting.User)
	return class.Question{ID: waiting.ID, User: waiting.User, Name: l.members.GetPerson(member).Name, Text: waiting.Text}
}

// CloseQuestion gives the waiting question with id a final status, and returns it.
func (l *List) CloseQuestion(id class.QuestionID, status class.QuestionStatus) (question class.Question, wasWaiting bool) {
	index, wasWaiting := l.findQuestion(id)
	if wasWaiting {
		question = l.describeQuestion(l.waiting[index])
		l.closeQuestions(l.waiting[index:index+1], status, "")
	}
	return question, wasWaiting
}

// DismissThrough dismisses the waiting questions whose ID is at most id. Unless ignoresBatches is set, it spares those that
// somebody other than author holds, and the teacher's shortlist.
func (l *List) DismissThrough(id class.QuestionID, author class.UserID, ignoresBatches bool) {
	dismissed := slices.DeleteFunc(slices.Clone(l.waiting[:l.countThrough(id)]), func(question *waitingQuestion) bool {
		isShortlisted := question.group.IsShortlisted && l.state.HasRules(replicated.RulesOfFormat10)
		return !ignoresBatches && (isShortlisted || l.IsHeldByOther(question.ID, author))
	})
	l.closeQuestions(dismissed, class.QuestionDismissed, "")
}

// DismissByUser dismisses the waiting questions of user.
func (l *List) DismissByUser(user class.UserID) {
	l.closeQuestions(l.waitingByUser[user], class.QuestionDismissed, "")
}

// closeQuestions moves closed, which may alias any of the list's slices, to their authors' histories with a final status.
func (l *List) closeQuestions(closed []*waitingQuestion, status class.QuestionStatus, reply string) {
	isClosed, groups := func(q *waitingQuestion) bool { return q.Status != class.QuestionWaiting }, map[*group]bool{}
	for _, question := range slices.Clone(closed) {
		question.Status, question.Reply, question.KeepsCase, groups[question.group] = status, reply, false, true
		member, _ := l.members.FindMember(question.User)
		author := l.authors.Modify(member)
		author.WaitingCount--
		if l.state.HasRules(replicated.RulesOfFormat8) {
			author.Closed = append(author.Closed, question.Question)
			author.Closed[len(author.Closed)-1].User = ""
		}
		l.waitingByUser[question.User] = slices.DeleteFunc(l.waitingByUser[question.User], isClosed)
		if len(l.waitingByUser[question.User]) == 0 {
			delete(l.waitingByUser, question.User)
		}
	}
	for changed := range groups {
		changed.questions = slices.DeleteFunc(changed.questions, isClosed)
		if len(changed.questions) == 0 {
			delete(l.groups, changed.key)
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, isClosed)
}

// countThrough returns the number of waiting questions whose ID is at most id.
func (l *List) countThrough(id class.QuestionID) int {
	index, isWaiting := l.findQuestion(id)
	if isWaiting {
		index++
	}
	return index
}

// ReadPage returns as many of the waiting questions above the ID after as fit in one answer.
func (l *List) ReadPage(after class.QuestionID) *class.QuestionPage {
	page, size := &class.QuestionPage{WaitingCount: uint32(len(l.waiting)), LastID: l.lastID}, 0
	for _, waiting := range l.waiting[l.countThrough(after):] {
		question := l.describeQuestion(waiting)
		if size += question.GetEncodedSize(); size > class.MaxQuestionPageSize {
			break
		}
		page.Questions = append(page.Questions, question)
	}
	return page
}
