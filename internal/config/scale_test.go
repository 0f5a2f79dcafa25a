package config

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

func listMachinesInSixRegions(machineCount int) (machines []Machine) {
	for index := range machineCount {
		address := netip.AddrFrom4([4]byte{10, 0, byte(index / 250), byte(1 + index%250)})
		machines = append(machines, Machine{Name: fmt.Sprint("m", index), Region: fmt.Sprint("r", index%6), Address: address})
	}
	return machines
}

func TestCoreCountFollowsTheSizing(t *testing.T) {
	for machineCount, expected := range map[int]int{1: 2, 6: 6, 75: 6, 76: 12, 300: 24} {
		cores, machineNames := (&Cluster{Nodes: LayOutNodes(listMachinesInSixRegions(machineCount), 7000, 1)}).GetNodes(RoleCore),
			map[string]bool{}
		for _, core := range cores {
			machineNames[core.Machine] = true
		}
		if len(cores) != expected || len(machineNames) != min(expected, machineCount) {
			t.Errorf("%d machines have %d cores on %d of them, expected %d cores", machineCount, len(cores), len(machineNames), expected)
		}
	}
}

func TestLoadAllocatesInProportionToTheNodeCount(t *testing.T) {
	getBytesPerNode := func(machineCount int) uint64 {
		directory, nodes := t.TempDir(), LayOutNodes(listMachinesInSixRegions(machineCount), 7000, 1)
		if _, err := Initialize(directory, nodes, LayOutFloor(nodes, 2)); err != nil {
			t.Fatal(err)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		started := time.Now()
		if _, err := Load(filepath.Join(directory, FileName)); err != nil {
			t.Fatal(err)
		}
		runtime.ReadMemStats(&after)
		t.Logf("%d nodes: %v, %d MB", len(nodes), time.Since(started), (after.TotalAlloc-before.TotalAlloc)/1e6)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(len(nodes))
	}
	if small, large := getBytesPerNode(50), getBytesPerNode(980); large > 2*small {
		t.Errorf("Load allocated %d bytes per node of 1,000, expected at most twice the %d per node of 70", large, small)
	}
}
