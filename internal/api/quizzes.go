package api

import (
	"context"
	"net/http"

	"zuhra.academy/classroom/internal/class"
)

// PreparedQuizzes is the reply to GET, PUT and POST /v1/classes/NAME/quizzes. It is also a valid body of the last two.
type PreparedQuizzes struct {
	// Revision counts the changes of the list.
	Revision uint32         `json:"revision"`
	Quizzes  []PreparedQuiz `json:"quizzes"`
	// Skipped describes each question of an uploaded GIFT file that no kind of quiz can represent.
	Skipped []string `json:"skipped,omitempty"`
}

// PreparedQuiz is a quiz that a teacher has written in advance.
type PreparedQuiz struct {
	// Kind is one of class.QuizKindNames.
	Kind    string   `json:"kind"`
	Text    string   `json:"text"`
	Options []string `json:"options,omitempty"`
	// Correct has the form "B", "AC" or "9.81", and is empty in a poll. Tolerance is a number, or empty.
	Correct   string  `json:"correct,omitempty"`
	Tolerance string  `json:"tolerance,omitempty"`
	Marks     float64 `json:"marks,omitempty"`
	Penalty   float64 `json:"penalty,omitempty"`
	// DurationSeconds is 0 if only a request closes the quiz.
	DurationSeconds int `json:"duration_seconds"`
	// Page, if set, is the index of the board's page to which the quiz belongs.
	Page *uint16 `json:"page,omitempty"`
}

// QuizScoring says how the answers to a quiz are scored.
type QuizScoring struct {
	// Kind is one of class.QuizKindNames.
	Kind string `json:"kind"`
	// CorrectText has the form "B", "AC" or "9.81", and is empty in a poll. Tolerance is a number, or empty.
	CorrectText string `json:"correct_text"`
	Tolerance   string `json:"tolerance,omitempty"`
	// A correct answer gains Marks, and a wrong one loses Penalty.
	Marks   float64 `json:"marks"`
	Penalty float64 `json:"penalty"`
}

// IsPoll reports whether the quiz is not scored.
func (s *QuizScoring) IsPoll() bool { return s.Kind == class.QuizKindNames[class.QuizPoll] }

// Ranking is the reply to GET /v1/classes/NAME/ranking. It covers the quizzes that can no longer be answered.
type Ranking struct {
	// QuizCount omits polls.
	QuizCount    int     `json:"quiz_count"`
	MaxMarks     float64 `json:"max_marks"`
	StudentCount int     `json:"student_count"`
	// Top holds up to ten students whose marks are above 0, by rank and then by user ID.
	Top []RankedStudent `json:"top"`
	// Own is set for a student who has joined the class.
	Own *RankedStudent `json:"own,omitempty"`
	// Quizzes is Attendance.Quizzes. Students do not get it.
	Quizzes []QuizSummary `json:"quizzes,omitempty"`
}

// RankedStudent is a row of a Ranking.
type RankedStudent struct {
	Rank  int     `json:"rank"`
	Name  string  `json:"name"`
	Marks float64 `json:"marks"`
}

// GetQuizzes reads the prepared quizzes of the class that className and id select as in GetAttendance.
func (c *Client) GetQuizzes(ctx context.Context, className string, id class.ID) (list PreparedQuizzes, err error) {
	err = c.sendRequest(ctx, http.MethodGet, getClassFilePath(className, id, "quizzes"), nil, &list)
	return list, err
}

// SetQuizzes replaces the prepared quizzes of a running class with those of a JSON or GIFT file.
func (c *Client) SetQuizzes(ctx context.Context, className string, id class.ID, file []byte) (list PreparedQuizzes, err error) {
	err = c.sendBytes(ctx, http.MethodPut, getClassFilePath(className, id, "quizzes"), "text/plain", file, &list)
	return list, err
}

// GetRanking reads the ranking of the class that className and id select. AdminToken may be that of anyone in the class.
func (c *Client) GetRanking(ctx context.Context, className string, id class.ID) (ranking Ranking, err error) {
	err = c.sendRequest(ctx, http.MethodGet, getClassFilePath(className, id, "ranking"), nil, &ranking)
	return ranking, err
}
