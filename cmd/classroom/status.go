package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/node"
)

// drainPollInterval paces the status requests of a command that waits for a drain.
const drainPollInterval = 300 * time.Millisecond

type statusCommand struct {
	configFlag
	JSON bool `name:"json" help:"Print the API's reply."`
}

// statusOutput is the JSON that the status command prints.
type statusOutput struct {
	api.ClusterStatus
	// Unverified lists the checks that this machine cannot decide. They do not affect the exit code.
	Unverified []string `json:"unverified"`
}

func (c *statusCommand) Run(ctx context.Context) error {
	clusterFile, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	keys, err := clusterFile.LoadSharedKeys()
	if err != nil {
		return err
	}
	getStatus := func(apiClient *api.Client) (api.ClusterStatus, error) { return apiClient.GetStatus(ctx) }
	cluster, err := queryBestGateway(&c.configFlag, getStatus, countLeaderlessGroups)
	reportStaleNodes(&cluster, clusterFile, keys)
	problems, unverified := findWebRTCProblems(ctx, clusterFile, &cluster)
	cluster.Problems = append(cluster.Problems, problems...)
	if err == nil && c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(statusOutput{cluster, unverified})
	} else if err == nil {
		err = printStatus(&cluster)
		for _, line := range unverified {
			fmt.Println(line)
		}
	}
	if err == nil && len(cluster.Problems) > 0 {
		return fmt.Errorf("the cluster has problems:\n%s", strings.Join(cluster.Problems, "\n"))
	}
	return err
}

func formatShare[T int | int64](count, total T) string {
	if total == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", float64(1000*count/total)/10)
}

func printStatus(cluster *api.ClusterStatus) error {
	names := map[link.NodeID]string{0: "no quorum"}
	rows := []string{"NODE\tREGION\tMACHINE\tSTATE\tUPTIME\tCPU CORES\tMBIT/S\tVIEWERS\tON TIME"}
	for _, n := range cluster.Nodes {
		names[n.ID] = n.Name
		row := fmt.Sprintf("%s\t%s\t%s\t", n.Name, n.Region, n.Machine)
		if n.IsDrained {
			rows = append(rows, row+"drained\t-\t-\t-\t-\t-")
			continue
		}
		if n.Report == nil {
			rows = append(rows, row+"no answer\t-\t-\t-\t-\t-")
			continue
		}
		state := "ready"
		if n.Report.IsDraining {
			state = "draining"
		} else if !n.Report.IsReady {
			state = "not ready"
		}
		var audience status.Audience
		for _, branch := range n.Report.Branches {
			audience.Add(branch.Audience)
		}
		rows = append(rows, row+fmt.Sprintf("%s\t%s\t%.2f\t%.1f\t%d\t%s", state, time.Duration(n.Report.UptimeSeconds)*time.Second,
			n.Report.CPUCores, n.Report.SentMbps, audience.ViewerCount, formatShare(audience.OnTimeCount, audience.ViewerCount)))
	}
	rows = append(rows, "", "GROUP\tLEADER\tSERVING")
	for _, group := range cluster.Groups {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d of %d", group.Name, names[group.Leader], group.ServingCount, len(group.Replicas)))
	}
	if len(cluster.Classes) > 0 {
		rows = append(rows, "", "CLASS\tHAS TEACHER\tVIEWERS\tON TIME\tVIDEO NONE/LOW/MEDIUM/HIGH")
	}
	for _, c := range cluster.Classes {
		rows = append(rows, fmt.Sprintf("%s\t%t\t%d\t%s\t%v", c.Name, c.HasTeacher, c.ViewerCount,
			formatShare(c.OnTimeCount, c.ViewerCount), c.LayerCounts))
	}
	if cluster.FutureClassCount > 0 {
		rows = append(rows, "", fmt.Sprint("Future classes: ", cluster.FutureClassCount))
	}
	return printTable(rows)
}

type drainCommand struct {
	configFlag
	Node string `arg:"" help:"Name of a core or relay."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	var gateway *api.Client
	if err := c.callGateway(func(apiClient *api.Client) error {
		gateway = apiClient
		return apiClient.DrainNode(ctx, c.Node)
	}); err != nil {
		return err
	}
	const timeout = node.EvacuationTimeout + 2*node.DrainTimeout
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(drainPollInterval) {
		cluster, err := gateway.GetStatus(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(cluster.Nodes, func(n api.NodeStatus) bool { return n.Name == c.Node && n.Report != nil }) {
			fmt.Printf("%s has drained and stopped.\n", c.Node)
			return nil
		}
	}
	return fmt.Errorf("%s still answers after %s; its supervisor may have restarted it", c.Node, timeout)
}

type studentCommand struct {
	configFlag
	Show   showStudentCommand   `cmd:"" help:"Look up a person's connections and quality records, and the likeliest cause of a silence."`
	Remove removeStudentCommand `cmd:"" help:"Disconnect a student for at least a minute."`
	Ban    banStudentCommand    `cmd:"" help:"Keep a student out of a class."`
	Unban  unbanStudentCommand  `cmd:"" help:"End a ban or a removal."`
	Erase  eraseStudentCommand  `cmd:"" help:"Erase a student's attendance, answers, questions and voice from all ended classes, for good."`

	Identify identifyStudentCommand `cmd:"" help:"Find the student whose page has shown a viewer code."`
}

type studentArguments struct {
	Class string       `arg:"" help:"Name of the class."`
	User  class.UserID `arg:"" help:"The person's unique ID."`
}

type (
	removeStudentCommand struct{ studentArguments }
	banStudentCommand    struct{ studentArguments }
	unbanStudentCommand  struct{ studentArguments }
)

type showStudentCommand struct {
	studentArguments
	At timeFlag `help:"Show the quality records around this time, such as 19:42 or '2027-01-06 19:42'."`
	ID class.ID `help:"Show the quality records of the earlier class with this ID."`
}

// Run prints the connections of a running class and the last records, or else only records.
func (c *showStudentCommand) Run(ctx context.Context, parent *studentCommand) error {
	const recentRecordCount = 5
	if !c.At.isSet && c.ID == 0 {
		err := c.printConnections(ctx, parent)
		if err == nil {
			// The connections are shown without a quorum, and also while no gateway can read the records.
			if fmt.Println(); c.printStudentQuality(ctx, &parent.configFlag, recentRecordCount) != nil {
				fmt.Println("The quality records cannot be read. Pass --at for the reason.")
			}
			return nil
		}
		if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Code != api.CodeNotFound {
			return err
		}
	}
	return c.printStudentQuality(ctx, &parent.configFlag, math.MaxInt)
}

func (c *showStudentCommand) printConnections(ctx context.Context, parent *studentCommand) error {
	findPerson := func(apiClient *api.Client) (api.PersonStatus, error) {
		return apiClient.FindPerson(ctx, c.Class, c.User)
	}
	person, err := queryBestGateway(&parent.configFlag, findPerson, countPossibleNodes)
	if err != nil {
		return err
	}
	rows := []string{person.Diagnosis}
	if len(person.Connections) > 0 {
		rows = append(rows, "", "NODE\tSTATE\tDELAY\tROUND TRIP\tLOSS\tKBIT/S\tLAYER\tLAST PACKET")
	}
	for _, c := range person.Connections {
		stream := "-\t-\t-\t-\t-"
		if c.State == status.StateActive {
			stream = fmt.Sprintf("%d ms\t%d ms\t%d%%\t%d\t%d", c.DelayMs, c.RoundTripMs, c.LossPercent, c.CapacityKbps, c.Layer)
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d ms ago", c.Node, c.State, stream, c.SilenceMs))
	}
	return printTable(rows)
}

func (c *removeStudentCommand) Run(ctx context.Context, parent *studentCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error { return apiClient.RemoveStudent(ctx, c.Class, c.User) })
}

func (c *banStudentCommand) Run(ctx context.Context, parent *studentCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error { return apiClient.BanStudent(ctx, c.Class, c.User) })
}

func (c *unbanStudentCommand) Run(ctx context.Context, parent *studentCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error { return apiClient.UnbanStudent(ctx, c.Class, c.User) })
}
