package main

import (
	"context"
	"os"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

type attendanceCommand struct {
	Name      string   `arg:"" help:"Name of the class."`
	ID        class.ID `help:"ID of an earlier class with that name. Defaults to the newest."`
	Semicolon bool     `help:"Separate cells with semicolons, for spreadsheets in languages with a decimal comma."`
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
