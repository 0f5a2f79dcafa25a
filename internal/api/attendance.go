package api

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// Attendance is the reply to GET /v1/classes/NAME/attendance.
type Attendance struct {
	Class    Class `json:"class"`
	HasEnded bool  `json:"has_ended"`
	// IsIncomplete reports that visits may be missing during Gaps, so that a time attended can be too short.
	IsIncomplete bool            `json:"is_incomplete"`
	Gaps         []AttendanceGap `json:"gaps,omitempty"`
	// IsReplayIncomplete reports that a recorder has not answered, so that a time replayed can be too short.
	IsReplayIncomplete bool `json:"is_replay_incomplete,omitempty"`
	// Quizzes is in order of opening. It omits a quiz that can still be answered.
	Quizzes []QuizSummary `json:"quizzes"`
	// Students is in order of user ID.
	Students []StudentAttendance `json:"students"`
}

// AttendanceGap is a period in which a node could not report who came and went. Its times are zero if they are unknown.
type AttendanceGap struct {
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
}

// QuizSummary is a quiz and its results. Options are numbered from 1.
type QuizSummary struct {
	ID      class.EventIndex `json:"id"`
	Text    string           `json:"text"`
	Options []string         `json:"options"`
	// Correct is -1 unless exactly one option can be chosen and is correct.
	Correct int `json:"correct"`
	QuizScoring
	// Counts holds the number of students who chose each option.
	Counts []uint32 `json:"counts"`
}

// StudentAttendance is what one student did in a class.
type StudentAttendance struct {
	User class.UserID `json:"user"`
	Name string       `json:"name"`
	// FirstJoined and LastSeen are zero until a node has reported the student.
	FirstJoined     time.Time `json:"first_joined,omitzero"`
	LastSeen        time.Time `json:"last_seen,omitzero"`
	AttendedSeconds int       `json:"attended_seconds"`
	// UncertainSeconds is the most by which AttendedSeconds can be wrong because a node has died.
	UncertainSeconds int `json:"uncertain_seconds,omitempty"`
	// ReplaySeconds is the length of what the student has played of the recording.
	ReplaySeconds int `json:"replay_seconds"`
	// Answers holds the chosen option of each of Attendance.Quizzes, or 0.
	Answers []int `json:"answers"`
	// AnswerTexts is set if the student has answered with a selection or a number, which Answers cannot hold. Use GetAnswerText.
	AnswerTexts []string `json:"answer_texts,omitempty"`
	// LateQuizzes holds the IDs of the quizzes whose answer was committed after the reveal. They are not scored, and Answers has
	// 0 for them, until the teacher accepts them.
	LateQuizzes []class.EventIndex `json:"late_quizzes,omitempty"`
	// LateTexts holds the answer to each of LateQuizzes in the form of GetAnswerText, or "" if an early release did not store it.
	LateTexts []string `json:"late_texts,omitempty"`
	// Score is the number of correct answers.
	Score         int `json:"score"`
	QuestionCount int `json:"question_count"`
	// Marks is the sum of the marks and penalties.
	// Rank is 1 plus the number of students with more, or 0 for one who has only replayed.
	Marks float64 `json:"marks"`
	Rank  int     `json:"rank"`
}

// GetAnswerText returns the answer to the quiz at index in the form "B", "AC" or "9.81", or "".
func (s *StudentAttendance) GetAnswerText(index int) string {
	if s.AnswerTexts != nil {
		return s.AnswerTexts[index]
	}
	return class.Choice(s.Answers[index]).FormatText()
}

// CountScoredQuizzes returns the number of quizzes that are not polls.
func (a *Attendance) CountScoredQuizzes() (count int) {
	for index := range a.Quizzes {
		if !a.Quizzes[index].IsPoll() {
			count++
		}
	}
	return count
}

// GetAttendance reads the report of the class with className and id. An id of 0 selects the newest class of that
// name. AdminToken may also be the token of the class's teacher or of a moderator.
func (c *Client) GetAttendance(ctx context.Context, className string, id class.ID) (report Attendance, err error) {
	err = c.sendRequest(ctx, http.MethodGet, getClassFilePath(className, id, "attendance"), nil, &report)
	return report, err
}

// DeleteAttendance discards the report, board and slides of an ended class, which className and id select as in GetAttendance.
func (c *Client) DeleteAttendance(ctx context.Context, className string, id class.ID) (removal Removal, err error) {
	err = c.sendRequest(ctx, http.MethodDelete, getClassFilePath(className, id, "attendance"), nil, &removal)
	return removal, err
}

func getClassFilePath(className string, id class.ID, fileName string) string {
	path := ClassesPath + "/" + escapeSegment(className) + "/" + fileName
	if id != 0 {
		path += "?id=" + strconv.FormatUint(uint64(id), 10)
	}
	return path
}
