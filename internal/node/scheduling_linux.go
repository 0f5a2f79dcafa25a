package node

import (
	"errors"
	"fmt"
	"os"
	"syscall"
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

// setTimerSlack lets the kernel delay the timers of every thread by slack. Later threads inherit it. It fails in a build with cgo.
func setTimerSlack(slack time.Duration) error {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0); errno != 0 {
		return fmt.Errorf("set a timer slack of %v: %w", slack, errno)
	}
	return nil
}
