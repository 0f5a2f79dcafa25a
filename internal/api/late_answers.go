package api

import (
	"context"
	"net/http"

	"zuhra.academy/classroom/internal/class"
)

// MaxListedLateAnswerCount bounds LateQuiz.Answers. The attendance report has every late answer.
const MaxListedLateAnswerCount = 100

// LateAnswers is the reply to GET /v1/classes/NAME/late-answers.
type LateAnswers struct {
	// Quizzes holds the quizzes that have late answers, in order of opening.
	Quizzes []LateQuiz `json:"quizzes"`
}

// LateQuiz describes the answers to one quiz that were committed after its reveal, and have not been accepted.
type LateQuiz struct {
	ID class.EventIndex `json:"id"`
	// Number is the quiz's position among the class's quizzes, from 1.
	Number int    `json:"number"`
	Text   string `json:"text"`
	// CorrectCount of the AnswerCount late answers are correct.
	AnswerCount  int `json:"answer_count"`
	CorrectCount int `json:"correct_count"`
	// Answers holds the first MaxListedLateAnswerCount of them, in order of user ID.
	Answers []LateAnswer `json:"answers"`
}

// LateAnswer is one student's late answer.
type LateAnswer struct {
	User class.UserID `json:"user"`
	Name string       `json:"name"`
	// Text has the form of StudentAttendance.GetAnswerText.
	Text      string `json:"text"`
	IsCorrect bool   `json:"is_correct"`
}

// LateAnswerAcceptance is the body of POST /v1/classes/NAME/late-answers. It has either User or IsForAll.
type LateAnswerAcceptance struct {
	QuizID   class.EventIndex `json:"quiz_id"`
	User     class.UserID     `json:"user,omitempty"`
	IsForAll bool             `json:"is_for_all,omitempty"`
}

// GetLateAnswers reads the late answers of the class that className and id select as in GetAttendance.
func (c *Client) GetLateAnswers(ctx context.Context, className string, id class.ID) (answers LateAnswers, err error) {
	err = c.sendRequest(ctx, http.MethodGet, getClassFilePath(className, id, "late-answers"), nil, &answers)
	return answers, err
}

// AcceptLateAnswers makes late answers count, in the class that className and id select as in GetAttendance.
func (c *Client) AcceptLateAnswers(ctx context.Context, className string, id class.ID, acceptance LateAnswerAcceptance) error {
	return c.sendRequest(ctx, http.MethodPost, getClassFilePath(className, id, "late-answers"), acceptance, &struct{}{})
}
