package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"zuhra.academy/classroom/internal/class"
)

// StudentsPath with a user ID appended names the data of a student in all classes.
const StudentsPath = "/v1/students"

// ErasurePage is the reply to DELETE /v1/students/USER, which searches as many classes as it can in a few seconds.
type ErasurePage struct {
	// Erased holds the classes from which this request has erased the student.
	Erased []ClassReference `json:"erased"`
	// Pending holds the classes that have data of the student, but whose attendance is not final. They need a later request.
	Pending []ClassReference `json:"pending"`
	// NextBefore is the parameter "before" of the next request, or 0 once all classes have been searched.
	NextBefore class.ID `json:"next_before,omitempty"`
}

// ClassReference identifies a class.
type ClassReference struct {
	Name string   `json:"name"`
	ID   class.ID `json:"id"`
}

// EraseStudent erases user from some of the classes of course that were created before the class before. A zero course or before selects
// all classes.
func (c *Client) EraseStudent(ctx context.Context, user class.UserID, course string, before class.ID) (page ErasurePage, err error) {
	path := fmt.Sprintf("%s/%s?course=%s&before=%d", StudentsPath, escapeSegment(string(user)), url.QueryEscape(course), before)
	err = c.sendRequest(ctx, http.MethodDelete, path, nil, &page)
	return page, err
}
