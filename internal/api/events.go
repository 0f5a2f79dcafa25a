package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// EventsPath lists the events that are also sent as webhooks.
const EventsPath = "/v1/events"

// Values of Event.Type. Each occurs at most once for a class. The last two follow the end in either order.
const (
	EventClassStarted        = "class.started"
	EventClassEnded          = "class.ended"
	EventAttendanceFinalized = "attendance.finalized"
	EventRecordingReady      = "recording.ready"
)

// Event is an entry of EventPage, and the body of a webhook.
type Event struct {
	// ID grows with each event. It is a decimal string in JSON, because it can exceed the precision of a JavaScript number.
	ID   uint64 `json:"id,string"`
	Type string `json:"type"`
	// Timestamp is when the event was stored.
	Timestamp time.Time  `json:"timestamp"`
	Data      EventClass `json:"data"`
}

// EventClass is the class of an Event, with the Schedule that it has when the event is read or sent.
type EventClass struct {
	Name string   `json:"name"`
	ID   class.ID `json:"id"`
	Succession
	Schedule
}

// EventPage is the reply to GET /v1/events. The oldest event is first.
type EventPage struct {
	Events []Event `json:"events"`
	// NextAfter is the parameter "after" of the next request, also if Events is empty.
	NextAfter uint64 `json:"next_after,string"`
}

// ListEvents reads the page of events that follows the one with the ID after.
func (c *Client) ListEvents(ctx context.Context, after uint64) (page EventPage, err error) {
	err = c.sendRequest(ctx, http.MethodGet, fmt.Sprintf("%s?after=%d", EventsPath, after), nil, &page)
	return page, err
}
