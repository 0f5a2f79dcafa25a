package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	// tmpfsOptions sizes a floor node's disk while it is not full.
	tmpfsOptions = "size=1g"
	// tornByteCount is less than any record of a write-ahead log.
	tornByteCount = 7
)

func (c *ownedCluster) getStoreDirectory(id link.NodeID) string {
	if node := c.Config.GetNode(id); node.Role == config.RoleRecorder {
		return c.Config.GetDataDirectory(node)
	}
	return filepath.Join(c.Config.GetDataDirectory(c.Config.GetNode(id)), "store")
}

// prepareDisks gives each floor node a file system of its own if the plan fills one.
func (c *ownedCluster) prepareDisks() error {
	if hasRealFault(c.plan, func(f *scenario.Fault) bool { return f.Action == scenario.ActionSlowDisk }) {
		if _, err := exec.LookPath("strace"); err != nil {
			return fmt.Errorf("slow_disk on real processes requires strace; install it or set simulated_only on the fault: %w", err)
		}
	}
	if !hasRealFault(c.plan, func(f *scenario.Fault) bool { return f.Action == scenario.ActionFullDisk }) {
		return nil
	}
	for _, node := range c.GetOwnNodes() {
		if node.Role != config.RoleFloor {
			continue
		}
		directory := c.Config.GetDataDirectory(&node)
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		if err := unix.Mount("tmpfs", directory, "tmpfs", 0, tmpfsOptions); err != nil {
			return fmt.Errorf(
				"full_disk on real processes mounts a tmpfs at %s; run as root or set simulated_only on the fault: %w",
				directory,
				err,
			)
		}
		c.mounts = append(c.mounts, directory)
	}
	return nil
}

func (c *ownedCluster) unmountDisks() error {
	var failures []error
	for _, directory := range c.mounts {
		failures = append(failures, unix.Unmount(directory, unix.MNT_DETACH))
	}
	return errors.Join(failures...)
}

func (f *faultCluster) getCopyDirectory(id link.NodeID, faultIndex int) string {
	return fmt.Sprintf("%s.copy-%d", f.cluster.GetDataDirectory(f.cluster.GetNode(id)), faultIndex)
}

// CopyDisk copies a store that may be in use, as a careless operator would. It starts again if a file
// disappears meanwhile.
func (f *faultCluster) CopyDisk(id link.NodeID, faultIndex int) (err error) {
	const maxAttemptCount = 3
	destination := f.getCopyDirectory(id, faultIndex)
	for range maxAttemptCount {
		if err = errors.Join(os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(f.owned.getStoreDirectory(id)))); err == nil {
			break
		}
	}
	return err
}

func (f *faultCluster) DamageDisk(id link.NodeID, damage scenario.DiskDamage, faultIndex int) error {
	store := f.owned.getStoreDirectory(id)
	switch damage {
	case scenario.DiskPowerLoss:
		f.printProgress("power_loss is only SIGKILL on real processes: the machine's page cache keeps unsynced writes")
	case scenario.DiskTornTail:
		return editLastFile(store, "*.log", func(content []byte) []byte {
			return content[:max(len(bytes.TrimRight(content, "\x00"))-tornByteCount, 0)]
		})
	case scenario.DiskCorrupt:
		return editLastFile(store, "MANIFEST-*", func(content []byte) []byte { return bytes.Repeat([]byte{0xa5}, len(content)) })
	case scenario.DiskWiped:
		return os.RemoveAll(store)
	case scenario.DiskRestored:
		return errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(f.getCopyDirectory(id, faultIndex))))
	}
	return nil
}

// editLastFile rewrites the file with the highest number among those that match pattern.
func editLastFile(directory, pattern string, edit func(content []byte) []byte) error {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if err != nil || len(paths) == 0 {
		return errors.Join(fmt.Errorf("%s has no file %s", directory, pattern), err)
	}
	path := paths[len(paths)-1]
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, edit(content), 0o600)
}

// SetDiskLatency delays the node's sync calls with strace, which also slows its other system calls.
func (f *faultCluster) SetDiskLatency(id link.NodeID, latency time.Duration) error {
	if latency == 0 {
		if output, hasRun := f.owned.stopTracer(id); !hasRun {
			return fmt.Errorf("strace did not attach: %s", output)
		}
		return nil
	}
	command := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-p", strconv.Itoa(f.owned.GetPID(id)),
		"-e", "trace=fsync,fdatasync", "-e", fmt.Sprintf("inject=fsync,fdatasync:delay_enter=%d", latency.Microseconds()))
	command.SysProcAttr, command.Stderr = &syscall.SysProcAttr{Setpgid: true}, new(bytes.Buffer)
	if err := command.Start(); err != nil {
		return err
	}
	f.owned.tracers[id] = command
	return nil
}

// stopTracer detaches strace, and reports whether it ran until now.
func (c *ownedCluster) stopTracer(id link.NodeID) (output string, hasRun bool) {
	command := c.tracers[id]
	delete(c.tracers, id)
	_ = command.Process.Signal(syscall.SIGTERM) // It fails only if strace has exited.
	_ = command.Wait()
	return fmt.Sprint(command.Stderr), command.ProcessState.ExitCode() != 1
}

// SetDiskFull shrinks the node's file system to its content, or restores its size.
func (f *faultCluster) SetDiskFull(id link.NodeID, isFull bool) (err error) {
	directory := f.cluster.GetDataDirectory(f.cluster.GetNode(id))
	if !isFull {
		return unix.Mount("tmpfs", directory, "tmpfs", unix.MS_REMOUNT, tmpfsOptions)
	}
	// The node must not write between reading a size and applying it.
	if err := f.owned.PauseNode(id); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.owned.ResumeNode(id)) }()
	if err := waitUntilStopped(f.ctx, f.owned.GetPID(id)); err != nil {
		return err
	}
	// Truncating a log at its end releases its preallocated space, which would take minutes of writes.
	paths, err := filepath.Glob(filepath.Join(f.owned.getStoreDirectory(id), "*.log"))
	for _, path := range paths {
		info, statErr := os.Stat(path)
		if err = errors.Join(err, statErr); statErr == nil {
			err = errors.Join(err, os.Truncate(path, info.Size()))
		}
	}
	var usage unix.Statfs_t
	if err = errors.Join(err, unix.Statfs(directory, &usage)); err != nil {
		return err
	}
	return unix.Mount("tmpfs", directory, "tmpfs", unix.MS_REMOUNT, fmt.Sprintf("nr_blocks=%d", max(usage.Blocks-usage.Bfree, 1)))
}

// waitUntilStopped returns once SIGSTOP has reached every thread of a process, or with ctx's error.
func waitUntilStopped(ctx context.Context, pid int) error {
	for {
		threads, err := procfs.AllThreads(pid)
		if err != nil || !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			stat, err := thread.Stat()
			return err == nil && stat.State != "T"
		}) {
			return err
		}
		if !sleepUntil(ctx, time.Now().Add(time.Millisecond)) {
			return ctx.Err()
		}
	}
}
