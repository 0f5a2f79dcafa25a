package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// qualityTimeout exceeds the gateway's timeout of one query.
const qualityTimeout = 40 * time.Second

const (
	groupHeadings  = "STUDENTS\tMINUTES\tPOOR\tUNCONNECTED\tSILENCE\tFROZEN\tLOSS\tROUND TRIP\tNO VIDEO\tFAILED DIALS\t"
	recordHeadings = "MINUTE\tMEASURED\tCONNECTING\tSILENCE\tFROZEN\tLOSS\tROUND TRIP\tVIDEO\tKB\tRELAY\tCARRIER\tCITY\tBROWSER\t"
	usageHeadings  = "SENT BYTES\tVIEWER MINUTES\tREPLAY BYTES\tREPLAY MINUTES"
)

var layerNames = []string{"none", "low", "medium", "high"}

// queryAllGateways returns the reply that reaches the most gateways' records. query returns the gaps of its reply.
func queryAllGateways[T any](c *configFlag, query func(*api.Client) (T, error), getGaps func(T) []string) (T, error) {
	return queryBestGateway(c, func(apiClient *api.Client) (T, error) {
		apiClient.HTTPClient.Timeout = qualityTimeout
		return query(apiClient)
	}, func(reply T) int { return strings.Count(strings.Join(getGaps(reply), ""), api.SilentGatewayText) })
}

// printReport prints reply as JSON if isJSON is set, and otherwise prints rows and gaps.
func printReport(isJSON bool, reply any, rows, gaps []string) error {
	if isJSON {
		return json.NewEncoder(os.Stdout).Encode(reply)
	}
	if len(gaps) > 0 {
		rows = append(rows, "")
	}
	for _, gap := range gaps {
		rows = append(rows, "INCOMPLETE: "+gap)
	}
	return printTable(rows)
}

type qualityCommand struct {
	Name  string   `arg:"" optional:"" help:"Name of the class. The default is all classes."`
	ID    class.ID `help:"ID of an earlier class with that name."`
	By    string   `default:"carrier" enum:"carrier,city,browser,relay" help:"One of ${enum}."`
	From  timeFlag `help:"Start, such as 19:00 or '2027-01-06 19:00'. The default is the class's start, or 3 hours before the end."`
	Until timeFlag `help:"End. The default is the present."`
	Limit int      `default:"20" help:"Number of groups to print."`
	JSON  bool     `name:"json" help:"Print the API's reply, which has each group's minutes."`
}

func (c *qualityCommand) Run(ctx context.Context, parent *classCommand) error {
	if c.Name == "" && c.ID != 0 {
		return errors.New("--id needs the name of the class")
	}
	query := api.QualityQuery{ClassName: c.Name, ID: c.ID, By: c.By, Limit: c.Limit}
	query.From, query.Until = resolvePeriod(&c.From, &c.Until, time.Now())
	summary, err := queryAllGateways(&parent.configFlag,
		func(apiClient *api.Client) (api.QualitySummary, error) { return apiClient.GetQuality(ctx, query) },
		func(summary api.QualitySummary) []string { return summary.Gaps })
	if err != nil {
		return err
	}
	if summary.Total.RecordCount == 0 {
		return printReport(c.JSON, summary, []string{"No student has reported in that period."}, summary.Gaps)
	}
	rows := []string{strings.ToUpper(c.By) + "\t" + groupHeadings}
	for _, g := range append(summary.Groups, summary.Total) {
		verdict := ""
		if g.IsOutlier {
			verdict = "worse than the rest"
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%d ms\t%s\t%d\t%s", g.Name, g.PeakSessionCount, g.RecordCount,
			formatShare(g.PoorCount, g.RecordCount), formatShare(g.UnconnectedCount, g.RecordCount), formatShare(g.SilenceMs, g.DurationMs),
			formatShare(g.FreezeMs, g.DurationMs), formatShare(g.LossPermille, 1000), g.RoundTripMs,
			formatShare(g.LayerCounts[0], g.RecordCount), g.FailedConnectionCount, verdict))
	}
	if omittedCount := summary.GroupCount - len(summary.Groups); omittedCount > 0 {
		rows = append(rows, "", fmt.Sprintf("The total includes %d further groups, which --limit shows.", omittedCount))
	}
	return printReport(c.JSON, summary, rows, summary.Gaps)
}

// printStudentQuality prints at most the last maxCount records of the student of c.
func (c *showStudentCommand) printStudentQuality(ctx context.Context, flag *configFlag, maxCount int) error {
	at := c.At.resolveBefore(time.Now())
	quality, err := queryAllGateways(flag,
		func(apiClient *api.Client) (api.StudentQuality, error) {
			return apiClient.GetStudentQuality(ctx, c.Class, c.ID, c.User, at)
		},
		func(quality api.StudentQuality) []string { return quality.Gaps })
	if err != nil {
		return err
	}
	rows := []string{quality.Diagnosis}
	if len(quality.Records) > 0 {
		rows = append(rows, "", recordHeadings)
	}
	for _, r := range quality.Records[max(0, len(quality.Records)-maxCount):] {
		failures := ""
		if r.FailedConnectionCount > 0 {
			failures = strings.TrimSuffix(fmt.Sprintf("%d failed dials: %s", r.FailedConnectionCount, r.Failure), ": ")
		}
		rows = append(rows, fmt.Sprintf("%s\t%.0f s\t%.1f s\t%.1f s\t%.1f s\t%s\t%d ms\t%s\t%d\t%s\t%s\t%s\t%s\t%s",
			formatLocalTime(r.Time), float64(r.DurationMs)/1000, float64(r.ConnectingMs)/1000, float64(r.SilenceMs)/1000,
			float64(r.FreezeMs)/1000, formatShare(r.LossPermille, 1000), r.RoundTripMs, layerNames[r.Layer+1], r.Bytes/1000,
			r.Relay, r.Carrier, r.City, r.Browser, failures))
	}
	return printReport(false, nil, rows, quality.Gaps)
}

type periodUsageCommand struct {
	configFlag
	From  timeFlag `required:"" help:"Start, such as 2027-01-01 or '2027-01-06 18:00'."`
	Until timeFlag `help:"End, which is not included. The default is the present."`
	JSON  bool     `name:"json" help:"Print the API's reply."`
}

func formatUsage(u api.UsageTotals) string {
	return fmt.Sprintf("%d\t%.1f\t%d\t%.1f", u.SentBytes, u.ViewerMinutes, u.ReplayBytes, u.ReplayMinutes)
}

func (c *periodUsageCommand) Run(ctx context.Context) error {
	from, until := resolvePeriod(&c.From, &c.Until, time.Now())
	usage, err := queryAllGateways(&c.configFlag,
		func(apiClient *api.Client) (api.Usage, error) { return apiClient.GetUsage(ctx, from, until) },
		func(usage api.Usage) []string { return usage.Gaps })
	if err != nil {
		return err
	}
	rows := []string{
		fmt.Sprintf("From %s until %s", formatLocalTime(usage.From), formatLocalTime(usage.Until)), "",
		"CLASS\tID\tCOURSE\t" + usageHeadings,
	}
	for _, row := range usage.Classes {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s", row.Name, row.ID, row.Course, formatUsage(row.UsageTotals)))
	}
	return printReport(c.JSON, usage, append(rows, "all\t\t\t"+formatUsage(usage.Total)), usage.Gaps)
}
