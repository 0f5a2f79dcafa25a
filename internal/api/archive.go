package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// EndedClassesPath lists the classes that have ended.
const EndedClassesPath = "/v1/ended-classes"

// EndedClass is an entry of EndedClassPage.
type EndedClass struct {
	Class
	// EndedAt is zero for a class that ended under a version that did not record it.
	EndedAt time.Time `json:"ended_at,omitzero"`
	// IsDeleted applies to the slides, the board and the attendance.
	IsDeleted bool `json:"is_deleted"`
	// Recording is empty for a class that was not recorded.
	Recording RecordingState `json:"recording,omitempty"`
}

// EndedClassPage is the reply to GET /v1/ended-classes. The newest class is first.
type EndedClassPage struct {
	Classes []EndedClass `json:"classes"`
	// NextBefore is the parameter "before" of the next page, or 0 after the last.
	NextBefore class.ID `json:"next_before,omitempty"`
}

// AuditRecord says who did something to a class.
type AuditRecord struct {
	Time time.Time `json:"time,omitzero"`
	// Action is "create", "end", "remove", "ban", "unban", "accept_late_answers", "erase" or "delete".
	Action string `json:"action"`
	// User and Role are those of the token. The cluster's own actions have no User, and a Role that names their cause.
	User class.UserID `json:"user,omitempty"`
	Role string       `json:"role,omitempty"`
	// Student is who was removed, banned or unbanned.
	Student class.UserID `json:"student,omitempty"`
	// QuizID is the quiz to which late answers were accepted.
	QuizID class.EventIndex `json:"quiz_id,omitempty"`
}

// AuditPage is the reply to GET /v1/classes/NAME/audit. The oldest record is first.
type AuditPage struct {
	Records []AuditRecord `json:"records"`
	// NextPage is the parameter "page" of the next page, or 0 after the last.
	NextPage int `json:"next_page,omitempty"`
}

// ListEndedClasses reads the page of ended classes with className and an ID below before. A zero argument selects all.
func (c *Client) ListEndedClasses(ctx context.Context, className string, before class.ID) (EndedClassPage, error) {
	return c.FindEndedClasses(ctx, className, before, ClassFilter{})
}

// FindEndedClasses is ListEndedClasses for the classes that filter selects.
func (c *Client) FindEndedClasses(
	ctx context.Context, className string, before class.ID, filter ClassFilter,
) (page EndedClassPage, err error) {
	path := fmt.Sprintf("%s?name=%s&before=%d&%s", EndedClassesPath, url.QueryEscape(className), before, filter.encodeQuery())
	err = c.sendRequest(ctx, http.MethodGet, path, nil, &page)
	return page, err
}

// GetAuditRecords reads all records of the class that className and id select as in GetAttendance.
func (c *Client) GetAuditRecords(ctx context.Context, className string, id class.ID) (records []AuditRecord, err error) {
	for index := 0; ; {
		var page AuditPage
		path := fmt.Sprintf("%s/%s/audit?id=%d&page=%d", ClassesPath, escapeSegment(className), id, index)
		if err := c.sendRequest(ctx, http.MethodGet, path, nil, &page); err != nil {
			return nil, err
		}
		if records, index = append(records, page.Records...), page.NextPage; index == 0 {
			return records, nil
		}
	}
}
