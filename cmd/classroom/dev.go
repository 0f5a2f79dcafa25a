package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/dev/demo"
	"zuhra.academy/classroom/internal/gateway/operator"
	"zuhra.academy/classroom/internal/link"
)

const (
	demoClassName    = "demo"
	demoStudentCount = 2
	exitPollInterval = 500 * time.Millisecond
)

type devCommand struct {
	Port      uint16 `default:"8080" help:"HTTP port of the first gateway. 0 selects a free port."`
	Directory string `short:"d" help:"New directory for the configuration, data and logs, kept afterwards. Defaults to a temporary one."`
	NoTeacher bool   `help:"Start no demo teacher, and print a teacher's link."`
	Synthetic bool   `help:"Make the demo teacher send synthetic frames, which clients can verify, instead of Opus and VP8."`
	JSON      bool   `name:"json" help:"Print the links as one line of JSON."`
}

// devLinks is the output of the dev command.
type devLinks struct {
	GatewayURL  string   `json:"gateway_url"`
	Class       string   `json:"class"`
	Config      string   `json:"config"`
	StudentURLs []string `json:"student_urls"`
	OperatorURL string   `json:"operator_url"`
	TeacherURL  string   `json:"teacher_url"`
}

func (c *devCommand) Run(ctx context.Context, logger *slog.Logger, level slog.Level) (err error) {
	options := localcluster.Options{Directory: c.Directory, Nodes: localcluster.GetDefaultNodes(), LogLevel: level.String()}
	options.Nodes[0].HTTPPort = c.Port
	options.Nodes = append(options.Nodes, localcluster.GetRecorderNodes()...)
	options.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	if c.Directory == "" {
		options.Directory, err = os.MkdirTemp("", "classroom-dev-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(options.Directory)
	}
	cluster, err := localcluster.Create(options)
	if err != nil {
		return err
	}
	defer func() {
		stopErr := cluster.Stop()
		if ctx.Err() != nil {
			err = stopErr
		}
	}()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	request := api.CreateClassRequest{Name: demoClassName, Schedule: api.Schedule{IsRecorded: true}}
	if _, err := cluster.GetAdminClient().CreateClass(ctx, request); err != nil {
		return fmt.Errorf("create class %q: %w", demoClassName, err)
	}
	teacherToken, err := cluster.IssueToken(demoClassName, auth.RoleTeacher, "teacher", "Teacher")
	if err != nil {
		return err
	}
	if !c.NoTeacher {
		teacher, err := client.Join(ctx, cluster.GetGatewayURL(""), teacherToken, client.Options{})
		if err != nil {
			return err
		}
		defer teacher.Close()
		go func() {
			if err := demo.RunTeacher(ctx, teacher, c.Synthetic); ctx.Err() == nil && !errors.Is(err, client.ErrClosed) {
				logger.Warn("the demo teacher stopped", "error", err)
			}
		}()
	}
	if err := c.printLinks(cluster, teacherToken); err != nil {
		return err
	}
	logNodeExits(ctx, cluster, logger)
	return nil
}

func (c *devCommand) printLinks(cluster *localcluster.Cluster, teacherToken string) error {
	links := devLinks{GatewayURL: cluster.GetGatewayURL(""), Class: demoClassName, Config: cluster.ConfigPath}
	// A fragment is never sent to a server, so the token stays out of access logs.
	linkPrefix := links.GatewayURL + "/#token="
	links.TeacherURL = linkPrefix + teacherToken
	for number := 1; number <= demoStudentCount; number++ {
		token, err := cluster.IssueToken(demoClassName, auth.RoleStudent, class.UserID(fmt.Sprint("student-", number)),
			fmt.Sprint("Student ", number))
		if err != nil {
			return err
		}
		links.StudentURLs = append(links.StudentURLs, linkPrefix+token)
	}
	links.OperatorURL = links.GatewayURL + operator.Path + "#token=" + cluster.GetAdminClient().AdminToken
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(links)
	}
	fmt.Printf("Class %q is running on %d nodes. Press Ctrl-C to stop.\n\n", links.Class, len(cluster.Config.Nodes))
	for index, url := range links.StudentURLs {
		fmt.Printf("Student %d: %s\n\n", index+1, url)
	}
	if c.NoTeacher {
		fmt.Printf("Teacher: %s\n\n", links.TeacherURL)
	}
	fmt.Printf("Operator: %s\n\n", links.OperatorURL)
	fmt.Printf("More tokens: classroom token --config %s --class %s --user USER\n", links.Config, links.Class)
	fmt.Printf("Logs: %s\n", filepath.Dir(cluster.GetLogPath(1)))
	return nil
}

// logNodeExits returns when ctx is canceled. The cluster outlives a node, so that one can be killed
// to watch failover.
func logNodeExits(ctx context.Context, cluster *localcluster.Cluster, logger *slog.Logger) {
	logged := make(map[link.NodeID]bool)
	for {
		select {
		case <-time.After(exitPollInterval):
		case <-ctx.Done():
			return
		}
		for _, node := range cluster.Config.Nodes {
			if cluster.GetPID(node.ID) == 0 && !logged[node.ID] {
				logged[node.ID] = true
				logger.Warn("node exited", "node", node.Name, "log", cluster.GetLogPath(node.ID))
			}
		}
	}
}
