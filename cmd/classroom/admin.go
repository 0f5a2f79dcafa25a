package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
)

const (
	// gatewayTimeout exceeds the time for which a gateway waits for floor control.
	gatewayTimeout     = 10 * time.Second
	adminTokenLifetime = time.Hour
	// maxClassTimeout is the most that the API's fields hold.
	maxClassTimeout = math.MaxUint32 * time.Second
)

type tokenCommand struct {
	configFlag
	Role     auth.Role     `enum:"student,teacher,moderator,integration,admin" default:"student" help:"One of ${enum}."`
	Class    string        `xor:"scope" help:"Name of the class. A person needs this or --course."`
	Course   string        `xor:"scope" help:"Course whose classes a person's token opens."`
	User     class.UserID  `required:"" help:"The person's unique ID."`
	Name     string        `help:"Display name. Defaults to the user ID."`
	Lifetime time.Duration `default:"12h" help:"Time until the token expires."`
}

func (c *tokenCommand) Run() error {
	if c.Lifetime <= 0 {
		return fmt.Errorf("--lifetime is %s, expected a positive duration", c.Lifetime)
	}
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	token, err := signToken(cluster, auth.Claims{
		Class: c.Class, Course: c.Course, Role: c.Role, User: c.User, Name: c.Name, Expiry: time.Now().Add(c.Lifetime),
	})
	if err != nil {
		return err
	}
	fmt.Println(token)
	return nil
}

func signToken(cluster *config.Cluster, claims auth.Claims) (string, error) {
	key, err := cluster.LoadTokenSigningKey()
	if err != nil {
		return "", fmt.Errorf("load the token signing key: %w", err)
	}
	return auth.SignToken(key, claims)
}

type classCommand struct {
	configFlag
	Create createClassCommand `cmd:"" help:"Create a class, unless it is already running."`
	List   listClassesCommand `cmd:"" help:"List the running classes."`
	Update updateClassCommand `cmd:"" help:"Reschedule a class, or change its title or course."`
	Events eventsCommand      `cmd:"" help:"List the events that webhooks report."`
	End    endClassCommand    `cmd:"" help:"End a class."`

	Usage      usageCommand         `cmd:"" help:"Print the bytes and viewer-minutes of a running or ended class."`
	Quality    qualityCommand       `cmd:"" help:"Group the students' quality records by carrier, city, browser or relay."`
	Attendance attendanceCommand    `cmd:"" help:"Print the time attended and the scores of a running or ended class as CSV."`
	Ended      endedClassesCommand  `cmd:"" help:"List the ended classes, the newest first."`
	Audit      auditCommand         `cmd:"" help:"Show who created, ended or deleted a class, and who excluded or readmitted students."`
	Delete     deleteClassCommand   `cmd:"" help:"Delete the slides, board, attendance and recording of an ended class."`
	Undelete   undeleteClassCommand `cmd:"" help:"Let the next restore of a backup bring back a class that was deleted by mistake."`
}

func newAdminClient(cluster *config.Cluster, gateway *config.Node) (*api.Client, error) {
	token, err := signToken(cluster, auth.Claims{Role: auth.RoleAdmin, User: getOperatorID(), Expiry: time.Now().Add(adminTokenLifetime)})
	if err != nil {
		return nil, err
	}
	transport, err := cluster.NewGatewayTransport()
	return &api.Client{
		GatewayURL: gateway.GetURL(), AdminToken: token, HTTPClient: &http.Client{Timeout: gatewayTimeout, Transport: transport},
	}, err
}

// callGateway runs call with an admin token against each gateway in turn, until one gives an answer. It starts with one that
// has just answered a health check, so that a gateway that hangs costs no timeout.
func (c *configFlag) callGateway(call func(*api.Client) error) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	var apiClients []*api.Client
	names := map[*api.Client]string{}
	for _, gateway := range cluster.GetNodes(config.RoleGateway) {
		apiClient, err := newAdminClient(cluster, gateway)
		if err != nil {
			return err
		}
		apiClients, names[apiClient] = append(apiClients, apiClient), gateway.Name
	}
	firstIndex := slices.Index(apiClients, api.SelectGateway(context.Background(), apiClients))
	var failures []error
	for _, apiClient := range slices.Concat(apiClients[firstIndex:], apiClients[:firstIndex]) {
		err = call(apiClient)
		if refusal, isRefusal := errors.AsType[*api.Error](err); err == nil || isRefusal && refusal.Code != api.CodeUnavailable {
			return err
		}
		failures = append(failures, fmt.Errorf("%s: %w", names[apiClient], err))
	}
	return errors.Join(failures...)
}

type createClassCommand struct {
	Name   string `arg:"" help:"Name that tokens use for the class."`
	Region string `help:"The teacher's region, which gets the primary core."`

	Course          string        `help:"Course that the class belongs to."`
	ExternalID      string        `help:"The academy's own key of the class."`
	Title           string        `help:"Title that the pages show in place of the name."`
	Start           time.Time     `help:"Start time, such as 2027-01-06T18:00:00+05:00. Students wait until the teacher starts the class."`
	ExpectedViewers uint32        `help:"Audience for which 'classroom capacity' plans."`
	AwayTimeout     time.Duration `help:"The teacher's absence after which the class ends. The default is 30m."`
	StartTimeout    time.Duration `help:"The same before the class has started. The default is 3h after --start, or else none."`
	IsRecorded      bool          `name:"record" help:"Record the class. Its pages then say so."`
	MaxVideoLayer   *int          `help:"Highest video layer for viewers: 0 is 180p, 1 is 360p and 2 is 720p."`
	ViewerCode      bool          `help:"Show each student a moving code, which 'classroom student identify' resolves."`
	RefuseWHEP      bool          `name:"refuse-whep" help:"Refuse students' WHEP players, and browsers that can only watch."`
	RefuseDownloads bool          `help:"Offer students no download of the recording."`
}

func (c *createClassCommand) Run(ctx context.Context, parent *classCommand) error {
	for flag, timeout := range map[string]time.Duration{"--away-timeout": c.AwayTimeout, "--start-timeout": c.StartTimeout} {
		if timeout != 0 && timeout < time.Second {
			return fmt.Errorf("%s is %v, expected at least 1s", flag, timeout)
		}
		if timeout > maxClassTimeout {
			return fmt.Errorf("%s is %v, expected at most %v", flag, timeout, maxClassTimeout)
		}
	}
	schedule := api.Schedule{
		Title: c.Title, ScheduledStart: c.Start, ExpectedViewerCount: c.ExpectedViewers, IsRecorded: c.IsRecorded,
		MaxVideoLayer: c.MaxVideoLayer, Course: c.Course, ExternalID: c.ExternalID,
		HasViewerCode: c.ViewerCode, RefusesWHEP: c.RefuseWHEP, RefusesDownloads: c.RefuseDownloads,
		AwayTimeoutSeconds: uint32(c.AwayTimeout.Seconds()), StartTimeoutSeconds: uint32(c.StartTimeout.Seconds()),
	}
	return parent.callGateway(func(apiClient *api.Client) error {
		created, err := apiClient.CreateClass(ctx, api.CreateClassRequest{Name: c.Name, Region: c.Region, Schedule: schedule})
		if err != nil {
			return err
		}
		return printClasses(created)
	})
}

type listClassesCommand struct {
	classFilterFlags
	State string `help:"Only the classes that are scheduled, waiting, live or away."`
}

func (c *listClassesCommand) Run(ctx context.Context, parent *classCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error {
		classes, err := apiClient.FindClasses(ctx, c.getFilter(c.State))
		if err != nil {
			return err
		}
		return printClasses(classes...)
	})
}

type endClassCommand struct {
	Name string `arg:"" help:"Name of the class."`
}

func (c *endClassCommand) Run(ctx context.Context, parent *classCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error { return apiClient.EndClass(ctx, c.Name) })
}

func printClasses(classes ...api.Class) error {
	rows := []string{"NAME\tID\tSHARD\tCORES\tCREATED\tSTART\tCOURSE"}
	for _, c := range classes {
		created := c.GetCreationTime().Format(time.RFC3339)
		start := "-"
		if !c.ScheduledStart.IsZero() {
			start = c.ScheduledStart.Format(time.RFC3339)
		}
		rows = append(rows,
			fmt.Sprintf("%s\t%d\t%d\t%v\t%s\t%s\t%s", c.Name, c.ID, c.Shard, c.Cores.GetNodes(), created, start, cmp.Or(c.Course, "-")))
	}
	return printTable(rows)
}
