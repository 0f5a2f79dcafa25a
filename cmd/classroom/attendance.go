package main

import (
	"context"
	"os"
	"time"

	"zuhra.academy/classroom/internal/api"
)

// attendanceTimeout exceeds the time for which a gateway waits for the largest report.
const attendanceTimeout = 45 * time.Second

type attendanceCommand struct {
	classSelector
	Semicolon bool `help:"Separate cells with semicolons, for spreadsheets in languages with a decimal comma."`
}

func (c *attendanceCommand) Run(ctx context.Context, parent *classCommand) error {
	separator := ','
	if c.Semicolon {
		separator = ';'
	}
	return parent.callGateway(func(apiClient *api.Client) error {
		apiClient.HTTPClient.Timeout = attendanceTimeout
		report, err := apiClient.GetAttendance(ctx, c.Name, c.ID)
		if err != nil {
			return err
		}
		return report.WriteCSV(os.Stdout, separator)
	})
}
