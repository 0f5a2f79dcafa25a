//go:build wasip1

package main

import (
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/view"
)

// promptFields holds those fields of the next submit that concern a quiz or a question.
var promptFields class.Request

// The unused linter does not treat go:wasmexport as a use.
var _ = []any{setPromptFields, addQuizOption, setQuizScoring, setChoiceText, setQuestionQuery}

// setPromptFields begins the fields of the next submit. text is that of a quiz or of a question.
//
//go:wasmexport setPromptFields
func setPromptFields(quiz, choice, question, durationMs uint32, text string) {
	text = strings.Clone(text)
	promptFields = class.Request{
		QuizID: class.EventIndex(quiz), Choice: class.Choice(choice), Question: class.QuestionID(question), Text: text,
		Quiz: &class.Quiz{Text: text, Duration: time.Duration(durationMs) * time.Millisecond},
	}
}

// addQuizOption appends an option to the quiz of setPromptFields.
//
//go:wasmexport addQuizOption
func addQuizOption(text string) {
	promptFields.Quiz.Options = append(promptFields.Quiz.Options, strings.Clone(text))
}

// setQuizScoring sets the marks in hundredths and the kind of the quiz of setPromptFields. An unknown kindName makes it invalid.
//
//go:wasmexport setQuizScoring
func setQuizScoring(marks, penalty uint32, kindName string) {
	quiz := promptFields.Quiz
	quiz.Marks, quiz.Penalty = class.Marks(marks), class.Marks(penalty)
	quiz.Kind = class.QuizKind(slices.Index(class.QuizKindNames, kindName))
}

// setChoiceText parses the choice or the tolerance by the kind of setQuizScoring, or calls setError and returns false.
//
//go:wasmexport setChoiceText
func setChoiceText(isTolerance bool, text string) bool {
	choice, err := class.ParseChoice(promptFields.Quiz.Kind, text)
	if isTolerance {
		choice, err = class.ParseTolerance(text, promptFields.Choice)
	}
	switch {
	case err != nil:
		setError(err.Error())
	case isTolerance:
		promptFields.Tolerance = choice
	default:
		promptFields.Choice = choice
	}
	return err == nil
}

// setQuestionQuery adds the view and the order of a listing of questions to setPromptFields.
//
//go:wasmexport setQuestionQuery
func setQuestionQuery(viewName, orderName string) {
	promptFields.View = view.FindValue[class.QuestionView](view.QuestionViewNames, viewName)
	promptFields.Order = view.FindValue[class.QuestionOrder](view.QuestionOrderNames, orderName)
}
