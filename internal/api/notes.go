package api

// Notes is the reply to GET /v1/classes/NAME/notes.
type Notes struct {
	// Pages lists the pages that the class has been shown and that are not blank, in the board's order.
	Pages []NotesEntry `json:"pages"`
}

// NotesEntry names a page of Notes.
type NotesEntry struct {
	// Page is the index that requests name, from 0.
	Page uint16 `json:"page"`
	// Number is what people see. It counts from 1, and skips deleted pages.
	Number int `json:"number"`
}

// NotesPage is the reply to GET /v1/classes/NAME/notes/PAGE.
type NotesPage struct {
	Slide   *NotesSlide `json:"slide,omitempty"`
	HasGrid bool        `json:"has_grid,omitempty"`
	// Strokes is in drawing order.
	Strokes []NotesStroke `json:"strokes"`
}

// NotesSlide describes the image at GET /v1/classes/NAME/notes/PAGE/slides/ID.
type NotesSlide struct {
	ID     uint16 `json:"id"`
	Width  uint16 `json:"width"`
	Height uint16 `json:"height"`
}

// NotesStroke has the form of a stroke in the browser library's events.
type NotesStroke struct {
	ID          string `json:"id"`
	Color       uint32 `json:"color"`
	Width       uint8  `json:"width"`
	IsHighlight bool   `json:"isHighlight,omitempty"`
	// Points holds x and y from 0 to 65535, and the pressure from 0 to 255.
	Points [][3]uint16 `json:"points"`
}

// OwnResults is the reply to GET /v1/classes/NAME/results/me.
type OwnResults struct {
	// Quizzes is in order of opening.
	Quizzes []OwnQuizResult `json:"quizzes"`
	// Score is the number of correct answers.
	Score int `json:"score"`
	// Marks is the sum of the marks and penalties, out of MaxMarks.
	Marks    float64 `json:"marks"`
	MaxMarks float64 `json:"max_marks"`
}

// OwnQuizResult is a quiz and one student's answer. Options are numbered from 1.
type OwnQuizResult struct {
	Text    string   `json:"text"`
	Options []string `json:"options"`
	// Correct is as in QuizSummary.
	Correct int `json:"correct"`
	QuizScoring
	// Answer is the chosen option, or 0.
	Answer int `json:"answer"`
	// AnswerText has the form of CorrectText, and is empty without an answer.
	AnswerText string `json:"answer_text"`
	IsCorrect  bool   `json:"is_correct"`
	// IsLate is set if the student's answer was late, and the teacher has not accepted it. Answer and AnswerText are then empty.
	IsLate bool `json:"is_late"`
}
