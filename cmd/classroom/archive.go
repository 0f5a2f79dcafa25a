package main

import (
	"cmp"
	"context"
	"fmt"
	"os/user"
	"strconv"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// classSelector names a running or ended class.
type classSelector struct {
	Name string   `arg:"" help:"Name of the class."`
	ID   class.ID `help:"ID of a class with that name. Defaults to the newest, but a deletion requires it if there are several."`
}

// getOperatorID returns the user of the commands' tokens, which audit records show.
func getOperatorID() class.UserID {
	id := "cli"
	if account, err := user.Current(); err == nil {
		id += ":" + account.Username
	}
	return class.UserID(id[:min(len(id), class.MaxUserIDSize)])
}

func formatInstant(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.Local().Format(time.RFC3339)
}

// formatText escapes what a terminal or a table would interpret.
func formatText(text string) string {
	quoted := strconv.QuoteToGraphic(cmp.Or(text, "-"))
	return quoted[1 : len(quoted)-1]
}

type endedClassesCommand struct {
	classFilterFlags
	Name   string   `arg:"" optional:"" help:"List only the classes with this name."`
	Before class.ID `help:"List only the classes that were created before the one with this ID."`
}

func (c *endedClassesCommand) Run(ctx context.Context, parent *classCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error {
		page, err := apiClient.FindEndedClasses(ctx, c.Name, c.Before, c.getFilter(""))
		if err != nil {
			return err
		}
		rows := []string{"NAME\tID\tCREATED\tENDED\tDELETED"}
		for _, ended := range page.Classes {
			created := formatInstant(ended.GetCreationTime())
			rows = append(
				rows,
				fmt.Sprintf("%s\t%d\t%s\t%s\t%t", ended.Name, ended.ID, created, formatInstant(ended.EndedAt), ended.IsDeleted),
			)
		}
		if page.NextBefore != 0 {
			rows = append(rows, fmt.Sprint("The next page is --before ", page.NextBefore))
		}
		return printTable(rows)
	})
}

type auditCommand struct{ classSelector }

func (c *auditCommand) Run(ctx context.Context, parent *classCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error {
		records, err := apiClient.GetAuditRecords(ctx, c.Name, c.ID)
		if err != nil {
			return err
		}
		rows := []string{"TIME\tACTION\tUSER\tROLE\tSTUDENT"}
		for _, r := range records {
			actor, student := formatText(string(r.User)), formatText(string(r.Student))
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s", formatInstant(r.Time), r.Action, actor, formatText(r.Role), student))
		}
		return printTable(rows)
	})
}

type deleteClassCommand struct{ classSelector }

func (c *deleteClassCommand) Run(ctx context.Context, parent *classCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error { return printRemoval(apiClient.DeleteAttendance(ctx, c.Name, c.ID)) })
}

type undeleteClassCommand struct {
	classSelector
	WithRecording bool `help:"Also revoke the deletion of the recording. No backup has it, so you need a copy of its files."`
}

func (c *undeleteClassCommand) Run(ctx context.Context, parent *classCommand) error {
	err := parent.callGateway(func(apiClient *api.Client) error { return apiClient.RevokeDeletion(ctx, c.Name, c.ID, c.WithRecording) })
	if err == nil {
		fmt.Println("The deletion is revoked. To get the data back, restore a backup from before the deletion on every floor node.")
	}
	return err
}
