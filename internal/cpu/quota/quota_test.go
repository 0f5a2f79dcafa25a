package quota

import (
	"math"
	"testing"
	"testing/fstest"
)

func newRoot(files map[string]string) fstest.MapFS {
	root := fstest.MapFS{}
	for name, content := range files {
		root[name] = &fstest.MapFile{Data: []byte(content)}
	}
	return root
}

func TestQuotaIsTheLeastOfTheCgroupAndItsAncestors(t *testing.T) {
	for name, test := range map[string]struct {
		files    map[string]string
		expected float64
	}{
		"no cgroups":   {nil, math.Inf(1)},
		"v2 unlimited": {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "max 100000\n"}, math.Inf(1)},
		"v2 ancestor": {map[string]string{
			"proc/self/cgroup": "0::/pod/relay\n", "sys/fs/cgroup/pod/cpu.max": "50000 100000\n",
			"sys/fs/cgroup/pod/relay/cpu.max": "200000 100000\n",
		}, 0.5},
		"v1 unlimited": {map[string]string{
			"proc/self/cgroup": "1:cpu:/\n", "sys/fs/cgroup/cpu/cpu.cfs_quota_us": "-1\n",
			"sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		}, math.Inf(1)},
		"v1 container": {map[string]string{
			"proc/self/cgroup":                   "3:cpuset:/\n2:cpu,cpuacct:/docker/1234\n0::/\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us": "15000\n", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "10000\n",
		}, 1.5},
	} {
		if quota := readQuota(newRoot(test.files)); quota != test.expected {
			t.Errorf("%s: the quota is %v CPUs, expected %v", name, quota, test.expected)
		}
	}
}

func FuzzReadQuota(f *testing.F) {
	f.Add("0::/\n", "50000 100000\n")
	f.Add("0::/../..\n1:cpu\n", "0 0")
	f.Fuzz(func(t *testing.T, memberships, limit string) {
		if quota := readQuota(newRoot(map[string]string{"proc/self/cgroup": memberships, "sys/fs/cgroup/cpu.max": limit})); !(quota > 0) {
			t.Errorf("the quota is %v CPUs, expected a positive number", quota)
		}
	})
}
