// Package cluster runs the nodes of a three-region cluster as child processes in a network namespace each.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
)

const readyTimeout = 30 * time.Second

// Regions names the regions. Gateway i is in Regions[i].
var Regions = []string{"north", "south", "east"}

// Cluster owns the processes. It is not safe for concurrent use.
type Cluster struct {
	*Config
	*network
	binary, directory string
	// memberRegion is the region of every enrolled relay.
	memberRegion string
	processes    map[Host]*exec.Cmd
	tracers      []*exec.Cmd
	// bucket is nil unless the recorders use one.
	bucket *minio.Client
}

// Create writes a cluster with 3 gateways, 5 floor replicas, 4 cores, 6 relays and 2 recorders into directory, and starts no node.
// The relays of ChurnMembers will be in memberRegion.
func Create(binary, directory, memberRegion string) (*Cluster, error) {
	arguments := []string{"init", "--directory", directory}
	for index := range 2 * len(Regions) {
		arguments = append(arguments, fmt.Sprintf("m%d,%s,127.1.0.%[1]d", index+1, Regions[index%len(Regions)]))
	}
	if _, err := runCommand("", binary, arguments...); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, "cluster.yaml")
	arguments = []string{"add", "--config", path, "--roles", "core", "--first-port", "7900", "spare,east,127.1.0.9"}
	if _, err := runCommand("", binary, arguments...); err != nil {
		return nil, err
	}
	if err := assignAddresses(path); err != nil {
		return nil, err
	}
	config, err := ReadConfig(path)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Config: config, binary: binary, directory: directory, memberRegion: memberRegion, processes: map[Host]*exec.Cmd{}}
	cluster.network, err = startNetwork(cluster.mapRegionIndexes())
	if err != nil {
		return nil, err
	}
	return cluster, cluster.distributeConfig()
}

func (c *Cluster) getPath(node Node, suffix string) string {
	return filepath.Join(c.directory, node.Name+suffix)
}

// Repair removes all cuts, resumes the paused nodes and disks, starts the stopped ones, and waits until every node is ready.
func (c *Cluster) Repair(ctx context.Context) error {
	c.SetCuts(nil)
	if err := errors.Join(c.resumeDisks(), c.SignalNodes(syscall.SIGCONT, c.Nodes), c.StartNodes(c.Nodes)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for _, node := range c.Nodes {
		for !isReady(ctx, node) {
			if ctx.Err() != nil {
				return fmt.Errorf("%s is not ready after %v, see %s: %w", node.Name, readyTimeout, c.getPath(node, ".log"), ctx.Err())
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

func isReady(ctx context.Context, node Node) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.DebugAddress+"/ready", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// StartNodes starts those of nodes that have no process. A node that crashed by itself keeps its entry, so that Repair fails.
func (c *Cluster) StartNodes(nodes []Node) error {
	for _, node := range nodes {
		if c.processes[node.ID] != nil {
			continue
		}
		command := c.namespaces[node.ID].newCommand(c.binary, "node", node.Name, "--config", c.getPath(node, ".yaml"))
		if err := c.startWithLog(command, node); err != nil {
			return err
		}
		c.processes[node.ID] = command
	}
	return nil
}

// startWithLog starts command, and appends its standard error to the log of node.
func (c *Cluster) startWithLog(command *exec.Cmd, node Node) error {
	logFile, err := os.OpenFile(c.getPath(node, ".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	command.Stderr = logFile
	return errors.Join(command.Start(), logFile.Close())
}

// SignalNodes sends signal to those of nodes that have a process.
func (c *Cluster) SignalNodes(signal syscall.Signal, nodes []Node) (err error) {
	for _, node := range nodes {
		if command := c.processes[node.ID]; command != nil {
			err = errors.Join(err, command.Process.Signal(signal))
		}
	}
	return err
}

// StopNodes sends signal to nodes and waits for their exit. It fails for a node that exited with an error code, such as a panic's.
func (c *Cluster) StopNodes(signal syscall.Signal, nodes []Node) error {
	err := c.SignalNodes(signal, nodes)
	for _, node := range nodes {
		command := c.processes[node.ID]
		if command == nil {
			continue
		}
		delete(c.processes, node.ID)
		if waitError := command.Wait(); command.ProcessState.ExitCode() > 0 {
			err = errors.Join(err, fmt.Errorf("%s crashed, see %s: %w", node.Name, c.getPath(node, ".log"), waitError))
		}
	}
	return err
}
