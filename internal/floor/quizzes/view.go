package quizzes

import (
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
)

// quizAnswers holds the answers to one quiz. A student has one in at most one of the columns.
type quizAnswers struct{ counted, late choiceColumn }

func newQuizAnswers(members *roster.Roster) quizAnswers {
	return quizAnswers{counted: newChoiceColumn(members), late: newChoiceColumn(members)}
}

func (a *quizAnswers) getStatus(member roster.Index) class.QuizStatus {
	if choice := a.late.getChoice(member); choice != 0 {
		return class.QuizStatus{Choice: choice, IsLate: true}
	}
	return class.QuizStatus{Choice: a.counted.getChoice(member)}
}

// View reads the students' answers.
type View struct {
	// answers is in the order of the quizzes.
	answers []quizAnswers
}

// CopyView returns a read-only view, if it is called as roster.Roster.Freeze describes.
func (v *View) CopyView() View { return View{answers: slices.Clone(v.answers)} }

// ListChoices returns the counted and the late choices of member in the first quizCount quizzes. Each list ends with its last choice.
func (v *View) ListChoices(member roster.Index, quizCount int) (counted, late Choices) {
	for index := min(quizCount, len(v.answers)) - 1; index >= 0; index-- {
		status, choices := v.answers[index].getStatus(member), &counted
		if status.Choice == 0 {
			continue
		}
		if status.IsLate {
			choices = &late
		}
		if *choices == nil {
			*choices = make(Choices, index+1)
		}
		(*choices)[index] = status.Choice
	}
	return counted, late
}

// RestoreAnswers sets the answers of member from the results of ListChoices in a snapshot.
func (b *Book) RestoreAnswers(member roster.Index, counted, late Choices) error {
	if count := max(len(counted), len(late)); count > len(b.answers) {
		return fmt.Errorf("%d answers exceed the %d quizzes", count, len(b.answers))
	}
	for index, choice := range counted {
		b.answers[index].counted.setChoice(member, choice)
	}
	for index, choice := range late {
		b.answers[index].late.setChoice(member, choice)
	}
	return nil
}
