package node

import "github.com/prometheus/procfs"

// kernelDrops counts the UDP datagrams that the kernel has dropped in the process's network namespace, for any of its sockets. Linux
// does not tell a sender about a full queue of the interface, so the transport's own counters miss those.
type kernelDrops struct {
	UDPSendDrops, UDPReceiveDrops uint64
}

// readKernelDrops returns zeros on a system without these counters.
func readKernelDrops() (drops kernelDrops) {
	self, err := procfs.Self()
	if err != nil {
		return drops
	}
	version4, _ := self.Snmp()
	version6, _ := self.Snmp6()
	sumCounters := func(counters ...*float64) (sum uint64) {
		for _, counter := range counters {
			if counter != nil {
				sum += uint64(*counter)
			}
		}
		return sum
	}
	return kernelDrops{
		UDPSendDrops:    sumCounters(version4.Udp.SndbufErrors, version6.Udp6.SndbufErrors),
		UDPReceiveDrops: sumCounters(version4.Udp.RcvbufErrors, version6.Udp6.RcvbufErrors),
	}
}
