package questions

import (
	"cmp"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

func (q *waitingQuestion) getCurrent() Question {
	current := q.Question
	current.Status = q.group.getStatus()
	return current
}

// ListOwnQuestions answers the class.RequestListOwnQuestions of member for the questions above the ID after.
func (l *List) ListOwnQuestions(member roster.Index, after class.QuestionID) *class.QuestionList {
	own, list := slices.Clone(l.authors.Get(member).Closed), &class.QuestionList{}
	for _, waiting := range l.waitingByUser[l.members.GetPerson(member).User] {
		own = append(own, waiting.getCurrent())
	}
	own = slices.DeleteFunc(own, func(question Question) bool { return question.ID <= after })
	slices.SortFunc(own, func(a, b Question) int { return cmp.Compare(a.ID, b.ID) })
	var numbers pageNumbers
	if len(own) > 0 {
		numbers = l.listPageNumbers()
	}
	fillList(list, len(own), func(index int) class.QuestionEntry {
		const ellipsis = "…"
		question := &own[index]
		entry := class.QuestionEntry{
			Question: class.Question{ID: question.ID, Text: question.Text}, PageNumber: numbers.getNumber(question),
			Status: question.Status, Reply: question.Reply,
		}
		if excessSize := entry.GetEncodedSize() - class.MaxQuestionListSize; excessSize > 0 {
			entry.Question.Text = strings.ToValidUTF8(question.Text[:len(question.Text)-excessSize-len(ellipsis)], "") + ellipsis
		}
		return entry
	})
	return list
}

// Export is every question of a class, in ascending order of ID.
type Export struct {
	Questions []ExportedQuestion `cbor:"1,keyasint,omitempty"`
}

// ExportedQuestion is a Question with its current Status, and its author's name.
type ExportedQuestion struct {
	Question
	Name string `cbor:"4,keyasint,omitempty"`
}

// PrepareExport returns the function, for any goroutine, that encodes the present Export.
func (l *List) PrepareExport() func() []byte {
	members, view, numbers := l.members.Freeze(), l.View, l.listPageNumbers()
	waitingByUser := make(map[class.UserID][]Question, len(l.waitingByUser))
	for _, waiting := range l.waiting {
		waitingByUser[waiting.User] = append(waitingByUser[waiting.User], waiting.getCurrent())
	}
	return func() []byte {
		var export Export
		for member := range roster.Index(members.GetCount()) {
			if author, person := view.GetAuthor(member), members.GetPerson(member); author.AskedCount > 0 {
				for _, question := range slices.Concat(author.Closed, waitingByUser[person.User]) {
					question.User, question.PageNumber = person.User, numbers.getNumber(&question)
					export.Questions = append(export.Questions, ExportedQuestion{Question: question, Name: person.Name})
				}
			}
		}
		slices.SortFunc(export.Questions, func(a, b ExportedQuestion) int { return cmp.Compare(a.ID, b.ID) })
		return replicated.Encode(&export)
	}
}
