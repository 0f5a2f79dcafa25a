package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
)

// Ports come from outside the machine's ephemeral range if possible, so no outgoing connection takes
// the port of a node that has not started yet or is restarting.
const (
	firstPort      = 12000
	portBlockSize  = 64
	portBlockCount = 320
)

// PortAllocator hands out free loopback ports from blocks. A listener on a block's first port
// reserves the block against the allocators of other clusters on the machine. The zero value is ready to use.
type PortAllocator struct {
	host         netip.Addr
	reservations []net.Listener
	next, end    int
	// err is set once no port is left.
	err error
}

func getLoopbackAddress(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(port))
}

// AllocateAddress returns an address that is free for TCP and UDP, or the zero value if GetError has an error.
func (a *PortAllocator) AllocateAddress() netip.AddrPort {
	for a.err == nil {
		if a.next == a.end {
			a.reserveBlock()
			continue
		}
		address := netip.AddrPortFrom(cmp.Or(a.host, getLoopbackAddress(0).Addr()), uint16(a.next))
		a.next++
		if isAddressFree(address) {
			return address
		}
	}
	return netip.AddrPort{}
}

func (a *PortAllocator) reserveBlock() {
	for _, start := range listBlockStarts(readEphemeralRange()) {
		if listener, err := net.Listen("tcp", getLoopbackAddress(start).String()); err == nil {
			a.reservations = append(a.reservations, listener)
			a.next, a.end = start+1, start+portBlockSize
			return
		}
	}
	a.err = fmt.Errorf("no free block of loopback ports from %d to %d", firstPort, firstPort+portBlockCount*portBlockSize-1)
}

// readEphemeralRange returns zeros if the kernel does not tell.
func readEphemeralRange() (first, last int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &first, &last); err != nil {
		return 0, 0
	}
	return first, last
}

// listBlockStarts returns the first port of each block in random order, with the blocks that overlap
// the ephemeral range last.
func listBlockStarts(firstEphemeral, lastEphemeral int) []int {
	var outside, overlapping []int
	for _, block := range rand.Perm(portBlockCount) {
		if start := firstPort + block*portBlockSize; start+portBlockSize <= firstEphemeral || start > lastEphemeral {
			outside = append(outside, start)
		} else {
			overlapping = append(overlapping, start)
		}
	}
	return append(outside, overlapping...)
}

func isAddressFree(address netip.AddrPort) bool {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return false
	}
	defer listener.Close()
	socket, err := net.ListenPacket("udp", address.String())
	return err == nil && socket.Close() == nil
}

// GetError returns an error once no port is left.
func (a *PortAllocator) GetError() error { return a.err }

// Release ends the reservation of the allocated ports.
func (a *PortAllocator) Release() {
	for _, listener := range a.reservations {
		listener.Close()
	}
}
