package cluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
)

// Member is a core or relay that enrols with a join token. Its methods must not overlap.
type Member struct {
	// Node has no ID or name, because the directory assigns those. By default its Machine is unique.
	Node config.Node

	binary, logPath string
	arguments       []string
	cpus            []int
	process         *process
}

// CreateJoinToken writes a new token for role to a file, and returns the file's path and the token's ID.
func (c *Cluster) CreateJoinToken(ctx context.Context, role config.Role, lifetime time.Duration) (path, id string, err error) {
	token, err := c.GetAdminClient().CreateJoinToken(ctx,
		api.JoinTokenRequest{Role: string(role), LifetimeSeconds: uint32(lifetime.Seconds())})
	if err != nil {
		return "", "", err
	}
	path = filepath.Join(c.options.Directory, "join-token-"+token.ID)
	return path, token.ID, os.WriteFile(path, []byte(token.Secret), 0o600)
}

// NewMember reserves the ports of a member, and does not start it. Calls must not overlap. Stop kills a member that still runs.
func (c *Cluster) NewMember(spec NodeSpec, tokenPath string) (*Member, error) {
	const portCount = 3
	first := c.ports.AllocateAddress()
	for last := first; c.ports.err == nil && last.Port() != first.Port()+portCount-1; {
		next := c.ports.AllocateAddress()
		if next.Port() != last.Port()+1 {
			first = next
		}
		last = next
	}
	name := fmt.Sprint("member-", len(c.members)+1)
	machine := config.Machine{Name: cmp.Or(spec.Machine, name), Region: spec.Region, Address: first.Addr()}
	m := &Member{
		Node:   config.LayOutEnrolledNode(spec.Role, machine, first.Port(), max(1, spec.WorkerCount)),
		binary: c.options.Binary, cpus: spec.CPUs, logPath: filepath.Join(c.options.Directory, "logs", name+".log"),
	}
	m.arguments = []string{
		string(spec.Role), "--join", c.GetGatewayURL(spec.Region), "--token-file", tokenPath, "--region", spec.Region,
		"--machine", machine.Name, "--first-port", strconv.Itoa(int(first.Port())), "--workers", strconv.Itoa(m.Node.WorkerCount),
		"--address", first.Addr().String(),
		"--state-directory", filepath.Join(c.options.Directory, "members"), "--log-level", cmp.Or(c.options.LogLevel, "info"),
	}
	c.members = append(c.members, m)
	return m, c.ports.err
}

// StartProcess starts the member with the state that it had. It does not wait for the enrolment.
func (m *Member) StartProcess() error {
	log, err := os.OpenFile(m.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(m.binary, m.arguments...)
	command.Stdout, command.Stderr = log, log
	started, err := startProcess(command, m.cpus)
	if err == nil {
		m.process = started
	}
	return err
}

// IsRunning reports whether the member has a process.
func (m *Member) IsRunning() bool { return m.process != nil && !m.process.hasExited() }

// SendSignal does nothing unless the member runs.
func (m *Member) SendSignal(signal syscall.Signal) {
	if m.IsRunning() {
		// This fails only if the process has just exited.
		_ = m.process.command.Process.Signal(signal)
	}
}

// WaitForExit returns an error with the member's log unless it exits with status 0.
func (m *Member) WaitForExit(ctx context.Context) error {
	if m.process == nil {
		return nil
	}
	var err error
	select {
	case <-m.process.exited:
		err = m.process.exitErr
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("%s: %w; its log ends with:\n%s", m.Node.Machine, err, readLogTail(m.logPath))
	}
	return nil
}
