package main

import (
	"errors"
	"testing"
	"time"
)

func TestTimesAsOperatorsTypeThem(t *testing.T) {
	now := time.Date(2027, 1, 7, 9, 0, 0, 0, time.Local)
	for _, test := range []struct{ from, until, expected string }{
		{"19:00", "22:00", "2027-01-06 19:00 2027-01-06 22:00"},
		{"23:30", "0:15", "2027-01-06 23:30 2027-01-07 00:15"},
		{"8:42:10", "2027-01-08", "2027-01-07 08:42 2027-01-08 00:00"},
		{" 2027-01-02 18:00", "19:00", "2027-01-02 18:00 2027-01-02 19:00"},
		{"2027-01-02t18:00:00", now.UTC().Format(time.RFC3339), "2027-01-02 18:00 2027-01-07 09:00"},
	} {
		var from, until timeFlag
		if err := errors.Join(from.UnmarshalText([]byte(test.from)), until.UnmarshalText([]byte(test.until))); err != nil {
			t.Fatal(err)
		}
		if start, end := resolvePeriod(&from, &until, now); formatLocalTime(start)+" "+formatLocalTime(end) != test.expected {
			t.Errorf("%q and %q are %v and %v, expected %s", test.from, test.until, start, end, test.expected)
		}
	}
	for _, text := range []string{"", "06/01/2027", "25:00", "yesterday"} {
		if err := new(timeFlag).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}
