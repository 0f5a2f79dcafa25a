package history

import (
	"time"

	"zuhra.academy/classroom/client"
)

// Question is a written question in a report or in a student's own list. Text is unique, and starts with its author's ID and a space.
type Question struct {
	User        client.UserID
	Text, Reply string
}

// Score is what the attendance report computed for a student.
type Score struct{ CorrectCount, Rank int }

// Visits is a student's time attended, and the most by which the report says that it can be wrong.
type Visits struct{ Attended, Uncertain time.Duration }

// AttendanceGap is a period in which the report says that visits may be missing.
type AttendanceGap struct{ Start, End Time }

// Erasure is the effect on one class of erasing User.
type Erasure struct {
	User      client.UserID
	IsPending bool
	// Before and After have a digest of each row of the attendance report.
	Before, After map[client.UserID]uint32
}

// StudentReport is what a student's own token read after the end of the class.
type StudentReport struct {
	User      client.UserID
	Quizzes   []OwnAnswer
	Score     int
	Questions []Question
	// ForbiddenStatuses has the HTTP status of each path that students must not read.
	ForbiddenStatuses map[string]int
}

// OwnAnswer is a quiz's correct option and the student's.
type OwnAnswer struct{ Correct, Answer client.Choice }

// Webhook is an entry of GET /v1/events, or one delivery of it.
type Webhook struct {
	ID   uint64 `json:"id,string"`
	Type string
	Data struct {
		Name string
		ID   uint32
	}
}

// Webhooks holds the events of all classes.
type Webhooks struct {
	// Delivered has the requests with a valid signature, in order of arrival.
	Listed, Delivered []Webhook
}
