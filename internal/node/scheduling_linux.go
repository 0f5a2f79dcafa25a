package node

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// setTimeSlice applies to every thread, and later threads inherit it. Kernels before 6.12 ignore it.
func setTimeSlice(slice time.Duration) error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		attributes, threadErr := unix.SchedGetAttr(thread.PID, 0)
		if threadErr == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(slice)
			threadErr = unix.SchedSetAttr(thread.PID, attributes, 0)
		}
		err = errors.Join(err, threadErr)
	}
	if err != nil {
		return fmt.Errorf("set a time slice of %v: %w", slice, err)
	}
	return nil
}
