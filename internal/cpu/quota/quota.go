// Package quota finds out how much CPU time the process may use. GOMAXPROCS does not say that: Go rounds a container's quota up, and to
// at least two.
package quota

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// ReadCPUCount returns the seconds of CPU time that the process may use in a second. It can change while the process runs.
func ReadCPUCount() float64 { return min(readQuota(os.DirFS("/")), float64(runtime.NumCPU())) }

// readQuota returns the least quota of the process's cgroup and its ancestors, or +Inf. In a container, the cgroup's own directory can be
// missing, and the root of the hierarchy then has its quota.
func readQuota(root fs.FS) float64 {
	quota := math.Inf(1)
	// A system without cgroups has no quota.
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 {
			continue
		}
		hierarchy, names := "sys/fs/cgroup", []string{"cpu.max"}
		if slices.Contains(strings.Split(fields[1], ","), "cpu") {
			hierarchy, names = "sys/fs/cgroup/cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if fields[1] != "" {
			continue
		}
		for directory := path.Join(hierarchy, fields[2]); strings.HasPrefix(directory, hierarchy); directory = path.Dir(directory) {
			quota = min(quota, readRatio(root, directory, names))
		}
	}
	return quota
}

// readRatio returns the first number in the named files divided by the second. It returns +Inf unless there are two positive ones.
func readRatio(root fs.FS, directory string, names []string) float64 {
	var numbers []float64
	for _, name := range names {
		content, _ := fs.ReadFile(root, path.Join(directory, name))
		for field := range strings.FieldsSeq(string(content)) {
			if number, err := strconv.ParseUint(field, 10, 64); err == nil && number > 0 {
				numbers = append(numbers, float64(number))
			}
		}
	}
	if len(numbers) != 2 {
		return math.Inf(1)
	}
	return numbers[0] / numbers[1]
}
