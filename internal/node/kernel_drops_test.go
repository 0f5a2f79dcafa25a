package node

import (
	"net"
	"os/exec"
	"testing"

	"zuhra.academy/classroom/internal/harness/namespace"
)

func TestDropsOfAFullEgressQueueAreCounted(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	const sentCount = 10
	command := exec.CommandContext(t.Context(), "tc", "qdisc", "add", "dev", "lo", "root", "pfifo", "limit", "0")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("limit the loopback interface's queue: %v\n%s", err, output)
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for range sentCount {
		if _, err := socket.WriteTo([]byte("datagram"), socket.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	if drops := readKernelDrops(); drops.UDPSendDrops != sentCount {
		t.Errorf("the drops are %+v, expected %d sends", drops, sentCount)
	}
}
