package gateway

import (
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
)

func TestCreationWithOtherSettingsIsRefused(t *testing.T) {
	f, start := newFixture(t), time.Now().Add(time.Hour)
	first := api.CreateClassRequest{Name: "maths", Schedule: api.Schedule{Title: "Monday", ScheduledStart: start}}
	created := requireValue(f.api.CreateClass(t.Context(), first))
	for expected, schedule := range map[string]api.Schedule{
		`"title" is "Monday", not "Tuesday"`:        {Title: "Tuesday", ScheduledStart: start},
		`"scheduled_start" is`:                      {Title: "Monday", ScheduledStart: start.Add(time.Hour)},
		`"away_timeout_seconds" is unset, not "60"`: {Title: "Monday", ScheduledStart: start, AwayTimeoutSeconds: 60},
	} {
		_, err := f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: first.Name, Schedule: schedule})
		if getErrorCode(err) != api.CodeRefused || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected a refusal with %s", err, expected)
		}
	}
	first.ScheduledStart = start.In(time.FixedZone("", 5*3600))
	if repeated, err := f.api.CreateClass(t.Context(), first); err != nil || repeated.ID != created.ID {
		t.Errorf("identical repeat: class = %+v, error = %v, expected ID %d", repeated, err, created.ID)
	}
}
