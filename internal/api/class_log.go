package api

import (
	"context"
	"fmt"
	"net/http"

	"zuhra.academy/classroom/internal/class"
)

// LogPage is the reply to GET /v1/classes/NAME/log.
type LogPage struct {
	// Events holds consecutive events with their final stamps, each as class.AppendEvent encodes it.
	Events [][]byte `json:"events"`
	// NextPage is the parameter "page" of the next page, or 0 after the last.
	NextPage int `json:"next_page,omitempty"`
}

// GetCommittedEvents reads all finally stamped events of a class from floor control. className and id select it as in GetAttendance.
func (c *Client) GetCommittedEvents(ctx context.Context, className string, id class.ID) (events []class.Event, err error) {
	for index := 0; ; {
		var page LogPage
		path := fmt.Sprintf("%s/%s/log?id=%d&page=%d", ClassesPath, escapeSegment(className), id, index)
		if err := c.sendRequest(ctx, http.MethodGet, path, nil, &page); err != nil {
			return nil, err
		}
		for _, encoded := range page.Events {
			event, err := class.DecodeEvent(encoded)
			if err != nil {
				return nil, fmt.Errorf("decode an event of page %d: %w", index, err)
			}
			events = append(events, event)
		}
		index = page.NextPage
		if index == 0 {
			return events, nil
		}
	}
}
