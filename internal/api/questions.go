package api

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"zuhra.academy/classroom/internal/class"
)

// Questions is the reply to GET /v1/classes/NAME/questions.
type Questions struct {
	// Questions is in the order in which they were asked.
	Questions []QuestionRecord `json:"questions"`
}

// QuestionRecord is a written question and what has become of it.
type QuestionRecord struct {
	ID   class.QuestionID `json:"id"`
	User class.UserID     `json:"user"`
	Name string           `json:"name"`
	Text string           `json:"text"`
	// PageNumber is that of the board's current page when the question arrived, from 1, or 0 if it is unknown.
	PageNumber int `json:"page_number"`
	// Status is "waiting", "shortlisted", "answered", "published" or "dismissed".
	Status string `json:"status"`
	Reply  string `json:"reply"`
}

// GetQuestions reads the questions of the class that className and id select as in GetAttendance. With a student's token, it reads
// that student's own, and only after the class's end.
func (c *Client) GetQuestions(ctx context.Context, className string, id class.ID) ([]QuestionRecord, error) {
	var reply Questions
	err := c.sendRequest(ctx, http.MethodGet, getClassFilePath(className, id, "questions"), nil, &reply)
	return reply.Questions, err
}

// WriteCSV writes a header and one row for each question, in the form of Attendance.WriteCSV.
func (q *Questions) WriteCSV(output io.Writer, separator rune) error {
	rows := [][]string{{"Number", "User", "Name", "Page", "Question", "Status", "Reply"}}
	for _, question := range q.Questions {
		page := ""
		if question.PageNumber != 0 {
			page = strconv.Itoa(question.PageNumber)
		}
		rows = append(rows, []string{
			strconv.Itoa(int(question.ID)), escapeCell(string(question.User), separator), escapeCell(question.Name, separator), page,
			escapeCell(question.Text, separator), question.Status, escapeCell(question.Reply, separator),
		})
	}
	return writeRows(output, rows, separator)
}
