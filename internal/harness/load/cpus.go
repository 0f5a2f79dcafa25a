package load

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// maxCPUCount is the size of a unix.CPUSet.
const maxCPUCount = 1024

// getAllowedCPUs returns the affinity that the process inherited, before a run narrowed it.
var getAllowedCPUs = sync.OnceValues(func() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("read CPU affinity: %w", err)
	}
	var cpus []int
	for cpu := range maxCPUCount {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
})

// splitCPUs gives the servers serverCount of the allowed CPUs, but at most half, and the generators
// the rest. With a serverCount of 0 both get all.
func splitCPUs(allowed []int, serverCount int) (servers, generators []int, err error) {
	if serverCount == 0 {
		return allowed, allowed, nil
	}
	if len(allowed) < 2 {
		return nil, nil, fmt.Errorf("cluster.cpus is %d, which needs at least 2 CPUs, but the affinity mask is %v", serverCount, allowed)
	}
	serverCount = min(serverCount, len(allowed)/2)
	return allowed[:serverCount], allowed[serverCount:], nil
}

// setProcessAffinity confines every thread of this process, and so its later children, to cpus.
func setProcessAffinity(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	// The second pass covers a thread that an unconfined one started during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = unix.SchedSetaffinity(id, &set)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set CPU affinity %v: %w", cpus, err)
			}
		}
	}
	return nil
}

// ReserveServerCPUs returns the CPUs that Run gives to servers when cluster.cpus is serverCount, and
// confines this process to the others.
func ReserveServerCPUs(serverCount int) ([]int, error) {
	allowed, err := getAllowedCPUs()
	if err != nil {
		return nil, err
	}
	servers, generators, err := splitCPUs(allowed, serverCount)
	if err != nil {
		return nil, err
	}
	return servers, setProcessAffinity(generators)
}
