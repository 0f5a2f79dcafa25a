package load

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOwnUsageNeedsNoDescriptor(t *testing.T) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	usage := readOwnUsage()
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if usage.CPUSeconds <= 0 || usage.PeakMemoryBytes < 1<<20 {
		t.Errorf("usage = %+v, expected some CPU time and at least 1 MiB", usage)
	}
}
