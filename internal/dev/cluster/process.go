package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/link"
)

const (
	shutdownTimeout = 10 * time.Second
	readyTimeout    = 60 * time.Second
	pollInterval    = 20 * time.Millisecond
	logTailSize     = 4000
)

type process struct {
	command *exec.Cmd
	killed  atomic.Bool
	// exitErr is set before exited is closed.
	exitErr error
	exited  chan struct{}
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// startProcess starts command on cpus so that it cannot outlive the calling process.
func startProcess(command *exec.Cmd, cpus []int) (*process, error) {
	// With its own process group the child does not receive the terminal's Ctrl-C.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	p := &process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the forking thread exits, and the child inherits that thread's affinity.
		// The thread therefore serves only this child, and is discarded with the goroutine.
		runtime.LockOSThread()
		err := setThreadAffinity(cpus)
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			p.exitErr = command.Wait()
			close(p.exited)
		}
	}()
	return p, <-started
}

func setThreadAffinity(cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("set CPU affinity %v: %w", cpus, err)
	}
	return nil
}

func (c *Cluster) getProcess(id link.NodeID) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[id]
}

// StartNode starts a node that is not running, with the data that it had. It does not wait for readiness.
func (c *Cluster) StartNode(id link.NodeID) error {
	node := c.Config.GetNode(id)
	if node == nil {
		return fmt.Errorf("the cluster has no node %d", id)
	}
	if c.GetPID(id) != 0 {
		return fmt.Errorf("node %s is already running", node.Name)
	}
	configPath, err := c.writeNodeConfig(node)
	if err != nil {
		return fmt.Errorf("configure node %s: %w", node.Name, err)
	}
	log, err := os.OpenFile(c.GetLogPath(id), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(c.options.Binary, string(node.Role), node.Name,
		"--config", configPath, "--log-level", cmp.Or(c.options.LogLevel, "info"))
	command.Stdout, command.Stderr = log, log
	p, err := startProcess(command, c.options.Nodes[id-1].CPUs)
	if err != nil {
		return fmt.Errorf("start node %s: %w", node.Name, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.processes[id] = p
	return nil
}

// GetPID returns the node's process ID, or 0 if it is not running.
func (c *Cluster) GetPID(id link.NodeID) int {
	if p := c.getProcess(id); p != nil && !p.hasExited() {
		return p.command.Process.Pid
	}
	return 0
}

// KillNode sends SIGKILL and waits for the process to exit.
func (c *Cluster) KillNode(id link.NodeID) error {
	if err := c.signalNode(id, syscall.SIGKILL); err != nil {
		return err
	}
	p := c.getProcess(id)
	p.killed.Store(true)
	<-p.exited
	return nil
}

// PauseNode sends SIGSTOP. The node's sockets stay open, so its peers observe only silence.
func (c *Cluster) PauseNode(id link.NodeID) error { return c.signalNode(id, syscall.SIGSTOP) }

// ReloadNode sends SIGHUP, and does not wait for the node to read its files.
func (c *Cluster) ReloadNode(id link.NodeID) error { return c.signalNode(id, syscall.SIGHUP) }

// ResumeNode sends SIGCONT.
func (c *Cluster) ResumeNode(id link.NodeID) error { return c.signalNode(id, syscall.SIGCONT) }

// RestartNode kills the node if it is running, then starts it. It does not wait for readiness.
func (c *Cluster) RestartNode(id link.NodeID) error {
	if c.GetPID(id) != 0 {
		if err := c.KillNode(id); err != nil {
			return err
		}
	}
	return errors.Join(c.getFailure(id), c.StartNode(id))
}

// StopNode sends SIGTERM, also to a paused node, and waits for the process to exit. It returns an error
// if the node exits or has exited with a failure that KillNode did not cause.
func (c *Cluster) StopNode(id link.NodeID) error { return c.stopNode(id, syscall.SIGTERM) }

func (c *Cluster) stopNode(id link.NodeID, signal syscall.Signal) error {
	p := c.getProcess(id)
	if p == nil {
		return nil
	}
	// These signals fail only if the process has exited, and its exit status is reported below.
	_ = p.command.Process.Signal(signal)
	_ = p.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(shutdownTimeout):
		_ = p.command.Process.Kill()
		<-p.exited
	}
	return c.getFailure(id)
}

// GetFailures returns an error for each node that has exited with a failure that KillNode did not cause.
func (c *Cluster) GetFailures() error {
	var failures []error
	for _, node := range c.Config.Nodes {
		failures = append(failures, c.getFailure(node.ID))
	}
	return errors.Join(failures...)
}

func (c *Cluster) getFailure(id link.NodeID) error {
	p := c.getProcess(id)
	if p == nil || !p.hasExited() || p.killed.Load() || p.exitErr == nil {
		return nil
	}
	return fmt.Errorf("node %s failed: %w; its log ends with:\n%s", c.Config.GetNode(id).Name, p.exitErr, readLogTail(c.GetLogPath(id)))
}

func readLogTail(path string) string {
	log, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-logTailSize):])
}

func (c *Cluster) signalNode(id link.NodeID, signal syscall.Signal) error {
	if c.GetPID(id) == 0 {
		return fmt.Errorf("send signal %q: node %d is not running", signal, id)
	}
	return c.getProcess(id).command.Process.Signal(signal)
}

// WaitUntilReady returns once the node's debug address reports readiness. It fails as soon as any node has.
func (c *Cluster) WaitUntilReady(ctx context.Context, id link.NodeID) error {
	return c.pollNode(ctx, id, func(ctx context.Context) error {
		url := "http://" + c.Config.GetNode(id).DebugAddress.String() + "/ready"
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("GET %s: %s", url, response.Status)
		}
		return nil
	})
}

// pollNode calls probe until it succeeds, a node fails, or ctx or readyTimeout expires.
func (c *Cluster) pollNode(ctx context.Context, id link.NodeID, probe func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		err := probe(ctx)
		if failures := c.GetFailures(); failures != nil || err == nil {
			return failures
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("node %s is not ready: %w (%w); its log ends with:\n%s",
				c.Config.GetNode(id).Name, err, ctx.Err(), readLogTail(c.GetLogPath(id)))
		case <-time.After(pollInterval):
		}
	}
}
