// Package questions holds the written questions of one class that wait for the teacher or a moderator.
package questions

import (
	"cmp"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// Limits of written questions.
const (
	// MaxStudentCount and MaxCount bound the waiting questions of a student and of a class.
	MaxStudentCount = 10
	MaxCount        = 10_000
)

// Waiting is a question that is neither published nor dismissed.
type Waiting struct {
	ID   class.QuestionID `cbor:"1,keyasint"`
	User class.UserID     `cbor:"2,keyasint"`
	Text string           `cbor:"3,keyasint"`
}

// Author is what a class remembers of one student's questions.
type Author struct {
	// AskedAt is the time at which the newest of AskedCount questions reached a node.
	AskedAt                  timeline.ClassTime
	AskedCount, WaitingCount uint32
}

// View reads the authors. A copy is a read-only view if it is made as roster.Roster.Freeze describes.
type View struct{ authors roster.Column[Author] }

// GetAuthor returns the counters of member.
func (v *View) GetAuthor(member roster.Index) Author { return v.authors.Get(member) }

// Snapshot is the stored form of a List, without its authors.
type Snapshot struct {
	// Questions is in ascending order of ID.
	Questions      []Waiting        `cbor:"10,keyasint,omitempty"`
	LastQuestionID class.QuestionID `cbor:"11,keyasint,omitempty"`
}

// List holds the waiting questions of one class.
type List struct {
	View
	members *roster.Roster
	// waiting is in ascending order of ID.
	waiting []Waiting
	lastID  class.QuestionID
}

// New returns an empty list.
func New(members *roster.Roster) *List {
	return &List{View: View{authors: roster.NewColumn[Author](members, nil)}, members: members}
}

// AddQuestion applies the class.RequestAskQuestion of member.
func (l *List) AddQuestion(member roster.Index, request *class.Request) class.Refusal {
	author := l.authors.Get(member)
	switch {
	case author.WaitingCount >= MaxStudentCount || author.AskedCount > 0 && request.Time.Sub(author.AskedAt).Abs() < class.QuestionInterval:
		return class.RefusalTooManyQuestions
	case len(l.waiting) >= MaxCount:
		return class.RefusalLimitReached
	}
	*l.authors.Modify(member) = Author{AskedAt: request.Time, AskedCount: author.AskedCount + 1, WaitingCount: author.WaitingCount + 1}
	l.lastID++
	l.waiting = append(l.waiting, Waiting{ID: l.lastID, User: l.members.GetPerson(member).User, Text: request.Text})
	return 0
}

func (l *List) findQuestion(id class.QuestionID) (int, bool) {
	return slices.BinarySearchFunc(l.waiting, id, func(waiting Waiting, id class.QuestionID) int { return cmp.Compare(waiting.ID, id) })
}

func (l *List) getQuestion(index int) class.Question {
	waiting := &l.waiting[index]
	member, _ := l.members.FindMember(waiting.User)
	return class.Question{ID: waiting.ID, User: waiting.User, Name: l.members.GetPerson(member).Name, Text: waiting.Text}
}

// TakeQuestion removes the question with id, and returns it.
func (l *List) TakeQuestion(id class.QuestionID) (question class.Question, wasWaiting bool) {
	index, wasWaiting := l.findQuestion(id)
	if wasWaiting {
		question = l.getQuestion(index)
		l.RemoveQuestions(func(waiting Waiting) bool { return waiting.ID == id })
	}
	return question, wasWaiting
}

// RemoveQuestions removes each question for which matches is true.
func (l *List) RemoveQuestions(matches func(Waiting) bool) {
	l.waiting = slices.DeleteFunc(l.waiting, func(waiting Waiting) bool {
		if !matches(waiting) {
			return false
		}
		member, _ := l.members.FindMember(waiting.User)
		l.authors.Modify(member).WaitingCount--
		return true
	})
}

// ReadPage returns as many of the questions above the ID after as fit in one answer.
func (l *List) ReadPage(after class.QuestionID) *class.QuestionPage {
	page := &class.QuestionPage{WaitingCount: uint32(len(l.waiting)), LastID: l.lastID}
	index, isWaiting := l.findQuestion(after)
	if isWaiting {
		index++
	}
	for size := 0; index < len(l.waiting); index++ {
		question := l.getQuestion(index)
		if size += question.GetEncodedSize(); size > class.MaxQuestionPageSize {
			break
		}
		page.Questions = append(page.Questions, question)
	}
	return page
}

// TakeSnapshot returns a Snapshot that is valid until the list's next change.
func (l *List) TakeSnapshot() Snapshot {
	return Snapshot{Questions: l.waiting, LastQuestionID: l.lastID}
}

// RestoreAuthor sets the counters of member from a snapshot.
func (l *List) RestoreAuthor(member roster.Index, author Author) {
	if author != (Author{}) {
		*l.authors.Modify(member) = author
	}
}

// Restore sets the questions from snapshot. The roster must be restored already.
func (l *List) Restore(snapshot *Snapshot) error {
	l.waiting, l.lastID = snapshot.Questions, snapshot.LastQuestionID
	for _, waiting := range l.waiting {
		if _, isMember := l.members.FindMember(waiting.User); !isMember {
			return fmt.Errorf("the author of question %d is not a member", waiting.ID)
		}
	}
	return nil
}
