package sim

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
)

const (
	// handshakeCost is the CPU time that BenchmarkHandshakeBurst in internal/transport measures.
	handshakeCost = 700 * time.Microsecond
	// packetCost and messageCost include a wake-up, because only a relay batches its work.
	packetCost, messageCost = 70 * time.Microsecond, 400 * time.Microsecond
)

// cpuCosts holds the CPU time that each role's work takes on a real CPU. A relay's adds up to the 0.5 ms a second that a viewer of the
// reference mix costs. The others are rough: they come within a factor of two or three of what their processes use in
// slow-machines.yaml.
var cpuCosts = map[scenario.NodeRole]kernel.CPUCost{
	scenario.RoleRelay: {
		Receive: 4 * time.Microsecond, Send: 14 * time.Microsecond, Datagram: 1500 * time.Nanosecond, Handshake: handshakeCost,
	},
	scenario.RoleCore:     {Receive: packetCost, Send: packetCost, Message: packetCost, Handshake: handshakeCost},
	scenario.RoleFloor:    {Message: messageCost},
	scenario.RoleGateway:  {Message: messageCost},
	scenario.RoleRecorder: {Receive: packetCost, Send: packetCost, Message: packetCost},
}

// applyCPUCost makes n's work take time, if the scenario or a fault has limited its CPU time.
func (c *cluster) applyCPUCost(n *node) {
	settings, slowdown := &c.plan.Scenario.Cluster, 0
	if n.Role == scenario.RoleRelay {
		slowdown = settings.RelaySlowdown
	}
	if _, hasQuota := settings.CPUQuotas[n.Role]; !hasQuota && slowdown == 0 && n.cpuShare == 0 {
		return
	}
	hosts := n.process.GetHosts()
	for _, host := range hosts {
		// A host is one thread, which cannot use more than one CPU.
		cpuCount := min(settings.GetCPUQuota(n.Role)*cmp.Or(n.cpuShare, 1)/float64(len(hosts)), 1)
		host.SetCPUCost(cpuCosts[n.Role].Multiply(float64(max(slowdown, 1)) / cpuCount))
	}
}

func (c faultCluster) SetCPUShare(id link.NodeID, share float64) error {
	n := c.getNode(id)
	n.cpuShare = share
	c.cluster.applyCPUCost(n)
	return nil
}
