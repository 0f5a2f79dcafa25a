package load

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	// cgroupRoot is the hierarchy of cgroup v2, and cgroupV1Root that of the CPU controller of cgroup v1.
	cgroupRoot, cgroupV1Root = "/sys/fs/cgroup", "/sys/fs/cgroup/cpu"
	// A short quotaPeriod makes a node evenly slow. The kernel's default of 100 ms would stall it instead.
	quotaPeriod = 10 * time.Millisecond
	// minQuota is the least that the kernel accepts. A smaller share of a CPU needs a longer period.
	minQuota = time.Millisecond
)

// cgroup is the directory of the control group that limits one node's CPU time.
type cgroup string

func createCgroup() (cgroup, error) {
	root := cgroupRoot
	if _, err := os.Stat(cgroupV1Root); err == nil {
		root = cgroupV1Root
	}
	directory, err := os.MkdirTemp(root, "classroom-bench-")
	if err != nil {
		return "", fmt.Errorf("cpu_quota and slow_cpu on real processes need a cgroup; run as root or use the simulator: %w", err)
	}
	return cgroup(directory), nil
}

func (g cgroup) writeFile(name, value string) error {
	return os.WriteFile(filepath.Join(string(g), name), []byte(value), 0)
}

func (g cgroup) setQuota(cpuCount float64) error {
	period := max(quotaPeriod, time.Duration(float64(minQuota)/cpuCount)).Microseconds()
	period = min(period, time.Second.Microseconds())
	quota := max(int64(cpuCount*float64(period)), minQuota.Microseconds())
	if filepath.Dir(string(g)) == cgroupRoot {
		return g.writeFile("cpu.max", fmt.Sprint(quota, period))
	}
	return errors.Join(g.writeFile("cpu.cfs_period_us", fmt.Sprint(period)), g.writeFile("cpu.cfs_quota_us", fmt.Sprint(quota)))
}

// applyCPUQuotas limits the nodes whose role has a quota. It also fails before the run if a fault could not create a cgroup.
func (c *ownedCluster) applyCPUQuotas() error {
	c.cgroups = map[link.NodeID]cgroup{}
	hasSlowCPU := hasRealFault(c.plan, func(f *scenario.Fault) bool { return f.Action == scenario.ActionSlowCPU })
	for _, node := range c.GetOwnNodes() {
		if _, hasQuota := c.plan.Scenario.Cluster.CPUQuotas[c.plan.Nodes[node.ID-1].Role]; hasQuota {
			if err := c.setCPUShare(node.ID, 1); err != nil {
				return err
			}
		}
	}
	if !hasSlowCPU {
		return nil
	}
	group, err := createCgroup()
	if err != nil {
		return err
	}
	return os.Remove(string(group))
}

// setCPUShare limits a node to share of the CPUs that it has without a fault.
func (c *ownedCluster) setCPUShare(id link.NodeID, share float64) error {
	if c.cgroups[id] == "" {
		group, err := createCgroup()
		if err != nil {
			return err
		}
		c.cgroups[id] = group
	}
	return errors.Join(c.cgroups[id].setQuota(share*c.plan.Scenario.Cluster.GetCPUQuota(c.plan.Nodes[id-1].Role)), c.enterCgroup(id))
}

// enterCgroup moves a node's process into its cgroup, if it has both.
func (c *ownedCluster) enterCgroup(id link.NodeID) error {
	if pid := c.GetPID(id); pid != 0 && c.cgroups[id] != "" {
		return c.cgroups[id].writeFile("cgroup.procs", strconv.Itoa(pid))
	}
	return nil
}

// removeCgroups follows the exit of the nodes.
func (c *ownedCluster) removeCgroups() (err error) {
	for _, group := range c.cgroups {
		err = errors.Join(err, os.Remove(string(group)))
	}
	return err
}

func (f *faultShare) SetCPUShare(id link.NodeID, share float64) error {
	return f.injectIf(f.isOwnNode(id), func() error { return f.owned.setCPUShare(id, share) })
}
