package main

import (
	"context"
	"os"

	"zuhra.academy/classroom/internal/api"
)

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
		report, err := apiClient.GetAttendance(ctx, c.Name, c.ID)
		if err != nil {
			return err
		}
		return report.WriteCSV(os.Stdout, separator)
	})
}
