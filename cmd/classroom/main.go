// Command classroom runs one node of a live classroom cluster, a whole cluster for development, and the
// operator's commands. docs/operations.md describes them.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/node"
)

type commandLine struct {
	LogLevel  slog.Level       `default:"info" help:"Lowest level to log: debug, info, warn or error."`
	LogFormat string           `default:"text" enum:"text,json" env:"CLASSROOM_LOG_FORMAT" help:"One of ${enum}."`
	Version   kong.VersionFlag `help:"Print the version."`

	Dev       devCommand         `cmd:"" help:"Run a cluster on loopback with a demo class."`
	Init      initCommand        `cmd:"" help:"Create the cluster file, certificates and keys for a list of machines."`
	Add       addCommand         `cmd:"" help:"Add a machine's nodes to the cluster file."`
	Export    exportCommand      `cmd:"" help:"Write the files that one machine needs, and print the names of its nodes."`
	Key       keyCommand         `cmd:"" help:"Take one step of a key rotation."`
	Status    statusCommand      `cmd:"" help:"Show every node, Raft group and class. Fails if there is a problem."`
	Selftest  selftestCommand    `cmd:"" help:"Hold a short class through every gateway."`
	Drain     drainCommand       `cmd:"" help:"Make a core or relay hand over its viewers and exit."`
	Wait      waitCommand        `cmd:"" help:"Wait until a node on this machine is ready."`
	Capacity  capacityCommand    `cmd:"" help:"Show the relay workers that each region needs, now and for the coming classes."`
	Usage     periodUsageCommand `cmd:"" help:"Print the bytes and viewer-minutes of every class in a period, with its replays."`
	JoinToken joinTokenCommand   `cmd:"" help:"Create, list and revoke the tokens with which cores and relays enrol."`
	Member    memberCommand      `cmd:"" help:"List and revoke the cluster's members."`
	Student   studentCommand     `cmd:"" help:"Look up, identify, remove, ban and erase students."`
	Token     tokenCommand       `cmd:"" help:"Print a signed token."`
	Class     classCommand       `cmd:"" help:"Create, list and end classes."`
	Course    courseCommand      `cmd:"" help:"Ban students from a whole course."`
	Recording recordingCommand   `cmd:"" help:"List, export, unpublish and delete recordings."`
	Replica   replicaCommand     `cmd:"" help:"Inspect, recover, back up, restore and replace floor nodes."`

	Node     nodeCommand      `cmd:"" group:"Nodes:" help:"Run a node of any role."`
	Gateway  nodeCommand      `cmd:"" group:"Nodes:" help:"Serve the web client and the HTTP API."`
	Floor    nodeCommand      `cmd:"" group:"Nodes:" help:"Run a replica of floor control."`
	Core     mediaNodeCommand `cmd:"" group:"Nodes:" help:"Forward the teacher and the stage."`
	Relay    mediaNodeCommand `cmd:"" group:"Nodes:" help:"Fan classes out to viewers."`
	Recorder nodeCommand      `cmd:"" group:"Nodes:" help:"Store the classes that are created with --record."`
}

// configFlag is the flag of every command that reads the cluster file.
type configFlag struct {
	Config string `short:"c" default:"cluster.yaml" env:"CLASSROOM_CONFIG" help:"Path of the cluster file."`
}

type nodeCommand struct {
	configFlag
	Node string `arg:"" help:"Name or ID of the node in the cluster file."`
}

func (c *nodeCommand) Run(ctx context.Context, parsed *kong.Context, logger *slog.Logger) error {
	// Until this call, SIGHUP ends the process.
	reloads := c.reloadOnHangup(ctx)
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	role := config.Role(parsed.Selected().Name)
	if role == "node" {
		role = ""
	}
	self, err := cluster.FindNode(role, c.Node)
	if err != nil {
		return err
	}
	return node.Run(ctx, cluster, self, logger, reloads)
}

// reloadOnHangup returns a channel that yields the loader of the cluster file after each SIGHUP.
func (c *nodeCommand) reloadOnHangup(ctx context.Context) <-chan func() (*config.Cluster, error) {
	hangups, reloads := make(chan os.Signal, 1), make(chan func() (*config.Cluster, error))
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			select {
			case reloads <- func() (*config.Cluster, error) { return config.Load(c.Config) }:
			case <-ctx.Done():
				return
			}
		}
	}()
	return reloads
}

func main() {
	ctx := watchStopSignals()
	var arguments commandLine
	parsed := kong.Parse(&arguments, kong.Name("classroom"), kong.Description("A live classroom platform."),
		kong.Vars{"version": node.GetVersion()}, kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
	options := &slog.HandlerOptions{Level: arguments.LogLevel}
	logger := slog.New(slog.NewTextHandler(os.Stderr, options))
	if arguments.LogFormat == "json" {
		logger = slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	parsed.FatalIfErrorf(parsed.Run(logger, arguments.LogLevel))
}

// watchStopSignals returns a context that SIGTERM and SIGINT cancel. Only SIGTERM drains a node, and a
// second signal ends the process at once.
func watchStopSignals() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		var cause error
		if <-signals == os.Interrupt {
			cause = node.ErrSkipDrain
		}
		signal.Stop(signals)
		cancel(cause)
	}()
	return ctx
}
