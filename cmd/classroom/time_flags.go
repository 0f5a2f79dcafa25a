package main

import (
	"fmt"
	"strings"
	"time"
)

// timeFlag is a time as an operator types it. Without a zone it is local, and without a date it needs one of the resolve methods.
type timeFlag struct {
	value   time.Time
	hasDate bool
	isSet   bool
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *timeFlag) UnmarshalText(text []byte) error {
	normalized := strings.Replace(strings.ToUpper(strings.TrimSpace(string(text))), " ", "T", 1)
	for _, date := range []string{"2006-01-02T", ""} {
		for _, clock := range []string{"15:04:05Z07:00", "15:04Z07:00", "15:04:05", "15:04", ""} {
			layout := strings.TrimSuffix(date+clock, "T")
			if value, err := time.ParseInLocation(layout, normalized, time.Local); err == nil && layout != "" {
				*f = timeFlag{value, date != "", true}
				return nil
			}
		}
	}
	return fmt.Errorf("time is %q, expected one such as 19:42, 2027-01-06, '2027-01-06 19:42' or 2027-01-06T19:42:00+05:00", text)
}

// resolveBefore returns the time of f, or zero if f is not set. A time without a date is its last occurrence up to limit.
func (f *timeFlag) resolveBefore(limit time.Time) time.Time {
	if f.hasDate || !f.isSet {
		return f.value
	}
	year, month, day := limit.In(f.value.Location()).Date()
	resolved := time.Date(year, month, day, f.value.Hour(), f.value.Minute(), f.value.Second(), 0, f.value.Location())
	if resolved.After(limit) {
		return resolved.AddDate(0, 0, -1)
	}
	return resolved
}

// resolvePeriod returns the times of from and until. Without a date, from is in the last day, and until in the day after from.
func resolvePeriod(from, until *timeFlag, now time.Time) (start, end time.Time) {
	if start = from.resolveBefore(now); start.IsZero() {
		return start, until.resolveBefore(now)
	}
	return start, until.resolveBefore(start.AddDate(0, 0, 1))
}

// formatLocalTime returns the local date and time to the minute.
func formatLocalTime(instant time.Time) string { return instant.Local().Format("2006-01-02 15:04") }
