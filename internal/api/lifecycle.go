package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// Schedule is what the academy says about a class when it creates or changes it. Every field is optional.
type Schedule struct {
	// Course groups the lessons that one token opens. ExternalID is the academy's own key of the class, and need not be unique.
	Course     string `json:"course,omitempty"`
	ExternalID string `json:"external_id,omitempty"`
	// Title replaces the class's name in the pages.
	Title string `json:"title,omitempty"`
	// ScheduledStart is shown to those who wait. A class that has one is not live until its teacher starts it.
	ScheduledStart time.Time `json:"scheduled_start,omitzero"`
	// AwayTimeoutSeconds is the teacher's absence after which the class ends. 0 selects DefaultAwayTimeout.
	AwayTimeoutSeconds uint32 `json:"away_timeout_seconds,omitempty"`
	// StartTimeoutSeconds is the time in StateWaiting without a teacher after which the class ends. 0 selects a default.
	StartTimeoutSeconds uint32 `json:"start_timeout_seconds,omitempty"`
	// ExpectedViewerCount enters the Capacity. It limits nothing.
	ExpectedViewerCount uint32 `json:"expected_viewer_count,omitempty"`
	// IsRecorded makes the cluster's recorders store the class.
	IsRecorded bool `json:"is_recorded,omitempty"`
	// MaxVideoLayer is the highest of the teacher's layers that viewers ask for, counted from 0. nil allows all.
	MaxVideoLayer *int `json:"max_video_layer,omitempty"`
	// HasViewerCode makes a student's page show a code over the pictures, which identifies the student in a recording of the screen.
	HasViewerCode bool `json:"has_viewer_code,omitempty"`
	// RefusesWHEP keeps students from watching over WHEP, because another player shows no code.
	RefusesWHEP bool `json:"refuses_whep,omitempty"`
	// RefusesDownloads keeps a student's page from storing the recording.
	RefusesDownloads bool `json:"refuses_downloads,omitempty"`
}

// DefaultAwayTimeout outlasts a power cut at the teacher's home and a change of device.
const DefaultAwayTimeout = 30 * time.Minute

// GetAwayTimeout returns the teacher's absence after which the class ends.
func (s Schedule) GetAwayTimeout() time.Duration {
	if s.AwayTimeoutSeconds == 0 {
		return DefaultAwayTimeout
	}
	return time.Duration(s.AwayTimeoutSeconds) * time.Second
}

// defaultStartTimeout applies only to a class with a scheduled start. Another may have been created a term ahead.
const defaultStartTimeout = 3 * time.Hour

// GetStartTimeout returns how long a class that has not started waits for a teacher.
func (s Schedule) GetStartTimeout() time.Duration {
	switch {
	case s.StartTimeoutSeconds != 0:
		return time.Duration(s.StartTimeoutSeconds) * time.Second
	case s.ScheduledStart.IsZero():
		return math.MaxInt64
	default:
		return defaultStartTimeout
	}
}

// GetTitle returns the title of c, or else its name.
func (c Class) GetTitle() string { return cmp.Or(c.Title, c.Name) }

// Values of ClassInfo.State.
const (
	// StateScheduled precedes the scheduled start, and StateWaiting follows it until the class starts.
	StateScheduled = "scheduled"
	StateWaiting   = "waiting"
	StateLive      = "live"
	StateAway      = "away"
	StateEnded     = "ended"
	// StateUnknown is that of a running class whose shard did not answer.
	StateUnknown = "unknown"
)

// ClassInfo is the reply to GET /v1/classes/NAME. It is at most a second old.
type ClassInfo struct {
	Name string   `json:"name"`
	ID   class.ID `json:"id"`
	Schedule
	State string `json:"state"`
	// EndedAt is zero unless the directory has the time of the class's end.
	EndedAt time.Time `json:"ended_at,omitzero"`
	// IsCanceled is set for a scheduled class that has ended without a start.
	IsCanceled bool `json:"is_canceled,omitempty"`
	// IsRecordingDeleted is set for an ended class with IsRecorded whose recording has been deleted.
	IsRecordingDeleted bool `json:"is_recording_deleted,omitempty"`
	// Teacher is the one who is in the class now. Students are not told the ID.
	Teacher *Teacher `json:"teacher,omitempty"`
	// ViewerCode is as in Reply. ViewerCodeKey is internal to gateways.
	ViewerCode    string        `json:"viewer_code,omitempty"`
	ViewerCodeKey ViewerCodeKey `json:"-"`
	// IsRecordingInterrupted is set while no recorder is recording a running class that has IsRecorded.
	IsRecordingInterrupted bool `json:"is_recording_interrupted,omitempty"`
}

// Teacher is a person in the teacher's role.
type Teacher struct {
	User class.UserID `json:"user,omitempty"`
	Name string       `json:"name"`
}

// GetClassInfo reads the newest class with name, which may have ended. AdminToken may also be any token of that class.
func (c *Client) GetClassInfo(ctx context.Context, name string) (info ClassInfo, err error) {
	err = c.sendRequest(ctx, http.MethodGet, ClassesPath+"/"+escapeSegment(name), nil, &info)
	return info, err
}

// EndClassByID is EndClass that spares a newer class with name. AdminToken may also be the token of the class's teacher.
func (c *Client) EndClassByID(ctx context.Context, name string, id class.ID) error {
	path := fmt.Sprintf("%s/%s?id=%d&session=%d", ClassesPath, escapeSegment(name), id, c.TeacherSession)
	return c.sendRequest(ctx, http.MethodDelete, path, nil, &struct{}{})
}
