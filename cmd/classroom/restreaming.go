package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

type identifyStudentCommand struct {
	Class string   `arg:"" help:"Name of the class."`
	Code  []string `arg:"" help:"The ten digits that the picture shows."`
	ID    class.ID `help:"ID of the class. The default is the newest with this name."`
}

func (c *identifyStudentCommand) Run(ctx context.Context, parent *studentCommand) error {
	code, err := api.ParseViewerCode(strings.Join(c.Code, " "))
	if err != nil {
		return err
	}
	return parent.callGateway(func(apiClient *api.Client) error {
		apiClient.HTTPClient.Timeout = attendanceTimeout
		owners, err := apiClient.ResolveViewerCode(ctx, c.Class, c.ID, code)
		if err != nil {
			return err
		}
		rows := []string{"USER\tNAME"}
		for _, student := range owners.Students {
			rows = append(rows, fmt.Sprintf("%q\t%q", student.User, student.Name))
		}
		return printTable(rows)
	})
}

type courseCommand struct {
	configFlag
	Ban   banFromCourseCommand   `cmd:"" help:"Keep a student out of every lesson and recording of a course."`
	Unban unbanFromCourseCommand `cmd:"" help:"End a ban from a course."`
	Bans  listCourseBansCommand  `cmd:"" help:"List the bans of a course."`
}

type courseBanArguments struct {
	Course string       `arg:"" help:"Name of the course."`
	User   class.UserID `arg:"" help:"The student's unique ID."`
}

type (
	banFromCourseCommand   struct{ courseBanArguments }
	unbanFromCourseCommand struct{ courseBanArguments }
)

func (c *banFromCourseCommand) Run(ctx context.Context, parent *courseCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error { return apiClient.BanFromCourse(ctx, c.Course, c.User) })
}

func (c *unbanFromCourseCommand) Run(ctx context.Context, parent *courseCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error { return apiClient.UnbanFromCourse(ctx, c.Course, c.User) })
}

type listCourseBansCommand struct {
	Course string `arg:"" help:"Name of the course."`
}

func (c *listCourseBansCommand) Run(ctx context.Context, parent *courseCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error {
		list, err := apiClient.ListCourseBans(ctx, c.Course)
		if err != nil {
			return err
		}
		rows := []string{"STUDENT\tTIME\tBANNED BY"}
		for _, ban := range list.Bans {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s", cmp.Or(ban.Student, "(erased)"), ban.Time.Format(time.RFC3339), ban.User))
		}
		return printTable(rows)
	})
}
