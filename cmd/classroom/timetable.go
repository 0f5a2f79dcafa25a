package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

type classFilterFlags struct {
	Course     string    `help:"Only the classes of this course."`
	ExternalID string    `help:"Only the classes with this external ID."`
	From       time.Time `help:"Only the classes that start at this time or later, such as 2027-01-06T00:00:00+05:00."`
	Until      time.Time `help:"Only the classes that start before this time."`
}

func (f *classFilterFlags) getFilter(state string) api.ClassFilter {
	return api.ClassFilter{Course: f.Course, ExternalID: f.ExternalID, From: f.From, Until: f.Until, State: state}
}

// scheduleChanges encodes as the body of PATCH /v1/classes/NAME.
type scheduleChanges struct {
	Start           *time.Time `json:"scheduled_start,omitempty" help:"New start time, such as 2027-01-06T18:00:00+05:00."`
	Title           *string    `json:"title,omitempty" help:"New title."`
	Course          *string    `json:"course,omitempty" help:"New course. An empty one removes the class from its course."`
	ExternalID      *string    `json:"external_id,omitempty" help:"New external ID."`
	ExpectedViewers *uint32    `json:"expected_viewer_count,omitempty" help:"New audience for 'classroom capacity'."`
	IsRecorded      *bool      `json:"is_recorded,omitempty" name:"record" negatable:"" help:"Whether to record the class."`

	ViewerCode      *bool `json:"has_viewer_code,omitempty" negatable:"" help:"Whether students' pages show a viewer code."`
	RefuseWHEP      *bool `json:"refuses_whep,omitempty" name:"refuse-whep" negatable:"" help:"Whether to refuse students' WHEP."`
	RefuseDownloads *bool `json:"refuses_downloads,omitempty" negatable:"" help:"Whether to refuse students' downloads."`
}

type updateClassCommand struct {
	Name    string          `arg:"" help:"Name of the class."`
	ID      class.ID        `help:"ID of the class. The default is the newest with this name."`
	Changes scheduleChanges `embed:""`
}

func (c *updateClassCommand) Run(ctx context.Context, parent *classCommand) error {
	if c.Changes == (scheduleChanges{}) {
		return errors.New("expected at least one change, such as --start or --title")
	}
	return parent.callGateway(func(apiClient *api.Client) error {
		updated, err := apiClient.UpdateClass(ctx, c.Name, c.ID, c.Changes)
		if err != nil {
			return err
		}
		return printClasses(updated)
	})
}

type eventsCommand struct {
	After uint64 `help:"Only the events after the one with this ID."`
}

func (c *eventsCommand) Run(ctx context.Context, parent *classCommand) error {
	rows := []string{"EVENT\tTIME\tTYPE\tCLASS\tID"}
	return parent.callGateway(func(apiClient *api.Client) error {
		for {
			page, err := apiClient.ListEvents(ctx, c.After)
			if err != nil {
				return err
			} else if len(page.Events) == 0 {
				return printTable(rows)
			}
			for _, e := range page.Events {
				rows = append(rows,
					fmt.Sprintf("%d\t%s\t%s\t%s\t%d", e.ID, e.Timestamp.Format(time.RFC3339), e.Type, e.Data.Name, e.Data.ID))
			}
			c.After = page.NextAfter
		}
	})
}
