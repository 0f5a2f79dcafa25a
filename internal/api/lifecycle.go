package api

import "time"

// Schedule is what the academy says about a class when it creates it. Every field is optional.
type Schedule struct {
	// Title replaces the class's name in the pages.
	Title string `json:"title,omitempty"`
	// ScheduledStart is shown to those who wait. A class that has one is not live until its teacher starts it.
	ScheduledStart time.Time `json:"scheduled_start,omitzero"`
	// AwayTimeoutSeconds is the teacher's absence after which the class ends. 0 selects DefaultAwayTimeout.
	AwayTimeoutSeconds uint32 `json:"away_timeout_seconds,omitempty"`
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
