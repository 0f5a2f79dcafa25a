package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

const (
	dataSuffix = ".data"
	copySuffix = ".copy"
)

// FileVisitor is called with the path of a stored file, and a function that reads it.
type FileVisitor func(path string, readContent func() ([]byte, error)) error

// VisitRecordings calls visit for each file on the recorders' disks and in the bucket.
func (c *Cluster) VisitRecordings(ctx context.Context, visit FileVisitor) (err error) {
	if c.bucket != nil {
		err = c.visitBucket(ctx, visit)
	}
	for _, node := range c.SelectNodes("recorder") {
		err = errors.Join(err, filepath.WalkDir(c.getPath(node, dataSuffix), func(path string, _ fs.DirEntry, err error) error {
			return errors.Join(err, visit(path, func() ([]byte, error) { return os.ReadFile(path) }))
		}))
	}
	return err
}

// StallDisks blocks each sync call of running nodes until Repair, and returns once that is in effect. It needs strace.
func (c *Cluster) StallDisks(nodes []Node) error {
	for _, node := range nodes {
		if err := c.startTracer(node); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(readyTimeout)
	for _, node := range nodes {
		for hasUntracedThread(c.processes[node.ID].Process.Pid) {
			if time.Now().After(deadline) {
				return fmt.Errorf("strace has not attached to %s after %v, see strace.log in %s", node.Name, readyTimeout, c.directory)
			}
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

func hasUntracedThread(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && bytes.Contains(status, []byte("\nTracerPid:\t0\n"))
	})
}

func (c *Cluster) startTracer(node Node) error {
	tracer := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-p", strconv.Itoa(c.processes[node.ID].Process.Pid),
		"-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=60s")
	tracer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := c.startWithLog(tracer, Node{Name: "strace"}); err != nil {
		return err
	}
	c.tracers = append(c.tracers, tracer)
	return nil
}

// resumeDisks fails for a tracer that had exited by itself, and so stalled nothing.
func (c *Cluster) resumeDisks() (err error) {
	for _, tracer := range c.tracers {
		err = errors.Join(err, tracer.Process.Signal(syscall.SIGTERM))
		if waitError := tracer.Wait(); tracer.ProcessState.ExitCode() > 0 {
			err = errors.Join(err, fmt.Errorf("strace has failed, see strace.log in %s: %w", c.directory, waitError))
		}
	}
	c.tracers = nil
	return err
}

// EraseDisk deletes the data directory of a stopped node.
func (c *Cluster) EraseDisk(node Node) error {
	return os.RemoveAll(c.getPath(node, dataSuffix))
}

// CopyDisk saves the data directory of a stopped floor node for RevertDisk.
func (c *Cluster) CopyDisk(node Node) error {
	return os.CopyFS(c.getPath(node, copySuffix), os.DirFS(c.getPath(node, dataSuffix)))
}

// RevertDisk replaces the data directory of a stopped floor node with the one that CopyDisk saved.
func (c *Cluster) RevertDisk(node Node) error {
	return errors.Join(c.EraseDisk(node), os.Rename(c.getPath(node, copySuffix), c.getPath(node, dataSuffix)))
}
