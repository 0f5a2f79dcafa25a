package view

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
)

var quizPhaseNames = []string{class.QuizOpen: "open", class.QuizClosed: "closed", class.QuizRevealed: "revealed"}

// emitPrompts emits "quiz", "question" and "questionSettings" for those that exist.
func (m *Model) emitPrompts() {
	m.emitQuiz()
	if m.State.Prompts.Question.ID != 0 {
		m.emitQuestion()
	}
	if m.State.Prompts.Settings != (class.QuestionSettings{}) {
		m.emitQuestionSettings()
	}
}

// emitPromptChange emits what an event of kind has changed.
func (m *Model) emitPromptChange(kind class.EventKind) {
	switch kind {
	case class.EventQuestionPublish, class.EventQuestionHide:
		m.emitQuestion()
	case class.EventQuestionSettings:
		m.emitQuestionSettings()
	default:
		m.emitQuiz()
	}
}

func (m *Model) emitQuestionSettings() {
	w := m.writer.BeginEvent("questionSettings")
	w.WriteString("announcement", m.State.Prompts.Settings.Announcement)
	w.WriteBool("isPaused", m.State.Prompts.Settings.IsPaused)
	m.Emit(w.EndEvent())
}

func (m *Model) emitQuiz() {
	state := &m.State.Prompts.Quiz
	if state.ID == 0 {
		return
	}
	w := m.writer.BeginEvent("quiz")
	w.WriteInt("id", int64(state.ID))
	w.WriteString("phase", GetName(quizPhaseNames, state.Phase))
	w.WriteString("quizKind", GetName(class.QuizKindNames, state.Quiz.Kind))
	w.WriteDecimal("marks", state.Quiz.GetMarks().ToFloat())
	w.WriteDecimal("penalty", state.Quiz.Penalty.ToFloat())
	w.WriteString("text", state.Quiz.Text)
	w.BeginArray("options")
	for _, option := range state.Quiz.Options {
		w.WriteString("", option)
	}
	w.EndArray()
	w.WriteInt("durationMs", state.Quiz.Duration.Milliseconds())
	w.WriteInt("closesAtUs", int64(state.ClosesAt))
	writeQuizResults(w, &state.Results)
	w.BeginArray("correctOwnAnswers")
	for _, choice := range m.ownChoices {
		if state.Results.IsCorrect(choice) {
			w.WriteString("", choice.FormatText())
		}
	}
	w.EndArray()
	m.Emit(w.EndEvent())
}

// RecordOwnChoice lets the quiz's results grade the choice in answer. It emits a revealed quiz again if that choice is correct.
func (m *Model) RecordOwnChoice(answer *class.Answer) {
	if answer.Quiz != nil && !slices.Contains(m.ownChoices, answer.Quiz.Choice) {
		m.ownChoices = append(m.ownChoices, answer.Quiz.Choice)
		if m.State.Prompts.Quiz.Results.IsCorrect(answer.Quiz.Choice) {
			m.emitQuiz()
		}
	}
}

func (m *Model) emitQuestion() {
	w := m.writer.BeginEvent("question")
	if question := &m.State.Prompts.Question; question.ID != 0 {
		writeQuestion(w, "question", question)
	}
	m.Emit(w.EndEvent())
}

// writeChoice writes the number of a single option or 0 as key, and the text of any choice as key+"Text".
func writeChoice(w *Writer, key string, choice class.Choice) {
	w.WriteString(key+"Text", choice.FormatText())
	if !choice.IsOption() {
		choice = 0
	}
	w.WriteInt(key, int64(choice))
}

// writeQuizResults writes nothing for results that are withheld.
func writeQuizResults(w *Writer, results *class.QuizResults) {
	if results.Correct == 0 {
		return
	}
	w.BeginObject("results")
	writeChoice(w, "correct", results.Correct)
	w.WriteString("toleranceText", results.Tolerance.FormatText())
	totals := results.GetTotals()
	w.WriteInt("answerCount", int64(totals.AnswerCount))
	w.WriteInt("correctCount", int64(totals.CorrectCount))
	w.BeginArray("counts")
	for _, count := range results.Counts {
		w.WriteInt("", int64(count))
	}
	w.EndArray()
	w.EndObject()
}

func writeQuestion(w *Writer, key string, question *class.Question) {
	w.BeginObject(key)
	writeQuestionFields(w, question)
	w.EndObject()
}

func writeQuestionFields(w *Writer, question *class.Question) {
	w.WriteInt("id", int64(question.ID))
	w.WriteString("user", string(question.User))
	w.WriteString("name", question.Name)
	w.WriteString("text", question.Text)
}

// WritePromptFields writes the members of an "answer" event that concern a quiz or questions.
func WritePromptFields(w *Writer, answer *class.Answer) {
	if status := answer.Quiz; status != nil {
		writeChoice(w, "choice", status.Choice)
		w.WriteBool("isLate", status.IsLate)
		w.WriteInt("lateAnswerCount", int64(status.LateAnswerCount))
		writeQuizResults(w, &status.Results)
	}
	if answer.QuestionList != nil {
		writeQuestionList(w, answer.QuestionList)
	}
	if page := answer.Questions; page != nil {
		w.BeginObject("questionPage")
		w.WriteInt("waitingCount", int64(page.WaitingCount))
		w.WriteInt("lastId", int64(page.LastID))
		w.BeginArray("questions")
		for i := range page.Questions {
			writeQuestion(w, "", &page.Questions[i])
		}
		w.EndArray()
		w.EndObject()
	}
}

func writeQuestionList(w *Writer, list *class.QuestionList) {
	w.BeginObject("questionList")
	w.WriteInt("waitingCount", int64(list.WaitingCount))
	w.WriteInt("shortlistCount", int64(list.ShortlistCount))
	w.WriteInt("lastId", int64(list.LastID))
	w.WriteInt("remainingCount", int64(list.RemainingCount))
	w.BeginArray("entries")
	for i := range list.Entries {
		entry := &list.Entries[i]
		w.BeginObject("")
		writeQuestionFields(w, &entry.Question)
		w.WriteInt("pageNumber", int64(entry.PageNumber))
		w.WriteInt("count", int64(entry.Count))
		w.WriteString("status", GetName(class.QuestionStatusNames, entry.Status))
		w.WriteBool("isHeldByOther", entry.IsHeldByOther)
		w.WriteString("reply", entry.Reply)
		w.EndObject()
	}
	w.EndArray()
	w.EndObject()
}
