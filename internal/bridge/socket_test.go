package bridge

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

func TestWildcardSocketAnswersFromTheAddressThatThePeerUses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a second loopback address")
	}
	for _, network := range []string{"udp", "udp4"} {
		socket, err := net.ListenUDP(network, &net.UDPAddr{IP: net.IPv4zero})
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		wrapped, wrapErr := wrapSocket(socket, netip.IPv4Unspecified())
		// A connected socket drops packets from any other address, as a firewall does.
		peer, dialErr := net.DialUDP("udp4", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: socket.LocalAddr().(*net.UDPAddr).Port})
		if err := errors.Join(wrapErr, dialErr); err != nil {
			t.Fatal(err)
		}
		defer peer.Close()
		buffer, deadline := make([]byte, 100), time.Now().Add(10*time.Second)
		deadlineErr := errors.Join(peer.SetDeadline(deadline), wrapped.SetDeadline(deadline))
		_, sendErr := peer.Write(stun.MustBuild(stun.BindingRequest).Raw)
		_, remote, receiveErr := wrapped.ReadFrom(buffer)
		_, answerErr := wrapped.WriteTo([]byte("answer"), remote)
		_, readErr := peer.Read(buffer)
		if err := errors.Join(deadlineErr, sendErr, receiveErr, answerErr, readErr); err != nil {
			t.Errorf("%s: %v", network, err)
		}
	}
}
