package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// CoursesPath with a Schedule.Course appended lists the classes of that course.
const CoursesPath = "/v1/courses"

// Course is the reply to GET /v1/courses/COURSE. It is at most two seconds old.
type Course struct {
	// Current is the class that a token of the course joins now, or nil.
	Current *Lesson `json:"current,omitempty"`
	// OtherLive is a class with StateLive while the teacher of Current is reconnecting, or nil.
	OtherLive *Lesson `json:"other_live,omitempty"`
	// Upcoming holds the other running classes, the earliest first, and Earlier the ended ones that are not deleted, the latest first.
	Upcoming []Lesson `json:"upcoming"`
	Earlier  []Lesson `json:"earlier"`
	// Canceled holds the scheduled classes that have ended without a start, the earliest first, until a week after that start.
	Canceled []Lesson `json:"canceled,omitempty"`
	// IsIncomplete reports that Earlier lacks classes, because floor control did not answer or the course has too many.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
	// IsProvisional reports that Current may be outdated, because floor control did not answer. Another gateway may know better.
	IsProvisional bool `json:"provisional,omitempty"`
	// IsUncertain reports that the lesson of a teacher's token can be another than Current. A join without a class then gets 503.
	IsUncertain bool `json:"is_uncertain,omitempty"`
}

// Lesson is what the people of a course are told about one of its classes.
type Lesson struct {
	Name  string   `json:"name"`
	ID    class.ID `json:"id"`
	Title string   `json:"title"`
	// Start is Class.GetPlannedStart.
	Start time.Time `json:"start"`
	// IsLive is set for Course.Current and Course.OtherLive if it has StateLive.
	IsLive bool `json:"is_live,omitempty"`
	// Recording is empty for a class that is running or was not recorded.
	Recording RecordingState `json:"recording,omitempty"`
}

// GetPlannedStart returns the scheduled start of c, or else the time of its creation.
func (c Class) GetPlannedStart() time.Time {
	if c.ScheduledStart.IsZero() {
		return c.GetCreationTime().UTC()
	}
	return c.ScheduledStart
}

// ClassFilter selects the classes of a list. A zero field selects all.
type ClassFilter struct {
	Course, ExternalID string
	// From is inclusive, and Until exclusive. Both apply to Class.GetPlannedStart.
	From, Until time.Time
	// State applies only to running classes, and is a value of ClassInfo.State.
	State string
}

func (f ClassFilter) encodeQuery() string {
	query := url.Values{}
	for name, value := range map[string]string{"course": f.Course, "external_id": f.ExternalID, "state": f.State} {
		if value != "" {
			query.Set(name, value)
		}
	}
	for name, value := range map[string]time.Time{"from": f.From, "until": f.Until} {
		if !value.IsZero() {
			query.Set(name, value.Format(time.RFC3339))
		}
	}
	return query.Encode()
}

// FindClasses returns the running classes that filter selects.
func (c *Client) FindClasses(ctx context.Context, filter ClassFilter) ([]Class, error) {
	var list ClassList
	err := c.sendRequest(ctx, http.MethodGet, ClassesPath+"?"+filter.encodeQuery(), nil, &list)
	return list.Classes, err
}

// UpdateClass changes fields of the Schedule of the class that name and id select as in GetAttendance. changes encodes as a JSON object
// with those fields, in which null removes one.
func (c *Client) UpdateClass(ctx context.Context, name string, id class.ID, changes any) (updated Class, err error) {
	err = c.sendRequest(ctx, http.MethodPatch, fmt.Sprintf("%s/%s?id=%d", ClassesPath, escapeSegment(name), id), changes, &updated)
	return updated, err
}

// GetCourse lists the classes of a course. AdminToken may also be any token of that course.
func (c *Client) GetCourse(ctx context.Context, name string) (course Course, err error) {
	err = c.sendRequest(ctx, http.MethodGet, CoursesPath+"/"+escapeSegment(name), nil, &course)
	return course, err
}
