package quizzes

import (
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// Sheet is what the book remembers of one student beside the choices. It is zero unless an answer was delayed past a reveal.
type Sheet struct {
	// LateQuiz is the newest quiz for which an answer was refused after the reveal.
	LateQuiz class.EventIndex `cbor:"51,keyasint,omitempty"`
	// UnverifiedQuizzes holds the IDs of the quizzes whose answers have a timely receipt, and no proof so far.
	UnverifiedQuizzes []class.EventIndex `cbor:"200,keyasint,omitempty"`
	UnverifiedChoices []UnverifiedChoice `cbor:"540,keyasint,omitempty"`
	// Signer is nil unless a reveal has found the student at a silent node.
	Signer *Signer `cbor:"52,keyasint,omitempty"`
	// WaitingQuiz is the newest quiz for which a receipt has waited for the copy of the node that signed it, since WaitingSince.
	WaitingQuiz  class.EventIndex   `cbor:"273,keyasint,omitempty"`
	WaitingSince timeline.ClassTime `cbor:"274,keyasint,omitempty"`
}

func cloneSheet(sheet Sheet) Sheet {
	sheet.UnverifiedQuizzes, sheet.UnverifiedChoices = slices.Clone(sheet.UnverifiedQuizzes), slices.Clone(sheet.UnverifiedChoices)
	return sheet
}

// View reads the students' answers.
type View struct {
	// choices is in the order of the quizzes.
	choices []choiceColumn
	sheets  roster.Column[Sheet]
}

// CopyView returns a read-only view, if it is called as roster.Roster.Freeze describes.
func (v *View) CopyView() View { return View{choices: slices.Clone(v.choices), sheets: v.sheets} }

// GetSheet returns the sheet of member.
func (v *View) GetSheet(member roster.Index) Sheet { return v.sheets.Get(member) }

// ListChoices returns the choices of member in the first quizCount quizzes, up to the last that was answered.
func (v *View) ListChoices(member roster.Index, quizCount int) (choices []class.Choice) {
	for index := min(quizCount, len(v.choices)) - 1; index >= 0; index-- {
		if choice := v.choices[index].getChoice(member); choice != 0 {
			if choices == nil {
				choices = make([]class.Choice, index+1)
			}
			choices[index] = choice
		}
	}
	return choices
}

// RestoreAnswers sets the choices and the sheet of member from a snapshot.
func (b *Book) RestoreAnswers(member roster.Index, choices []class.Choice, sheet Sheet) error {
	if len(choices) > len(b.choices) {
		return fmt.Errorf("%d answers exceed the %d quizzes", len(choices), len(b.choices))
	}
	for index, choice := range choices {
		if choice != 0 {
			b.choices[index].setChoice(member, choice)
		}
	}
	if sheet.LateQuiz != 0 || sheet.WaitingQuiz != 0 || sheet.Signer != nil || len(sheet.UnverifiedQuizzes) > 0 {
		*b.sheets.Modify(member) = sheet
	}
	return nil
}
