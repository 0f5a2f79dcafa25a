// Command echo is the peer of the browser's carrier test: the real transport with a machine that
// returns each datagram once, and as many times again as its first byte says.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"net/netip"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport"
)

type echoMachine struct{ network link.Network }

func (echoMachine) Advance(timeline.Instant) timeline.Instant                { return timeline.Never }
func (echoMachine) HandleOpen(timeline.Instant, link.ConnID, *link.Identity) {}
func (echoMachine) HandleClose(timeline.Instant, link.ConnID)                {}

func (m echoMachine) HandleDatagram(_ timeline.Instant, conn link.ConnID, datagram []byte) {
	m.network.Send(conn, slices.Repeat([][]byte{datagram}, 1+int(datagram[0])))
}

func main() {
	var fingerprint auth.Fingerprint
	flag.TextVar(&fingerprint, "fingerprint", fingerprint, "the fingerprint of the browser's certificate")
	password := flag.String("password", "", "the ICE password of every ticket")
	flag.Parse()
	if err := runServer(fingerprint, *password); err != nil {
		log.Fatal(err)
	}
}

func runServer(fingerprint auth.Fingerprint, password string) error {
	certificate, err := auth.NewClientCertificate(time.Now())
	if err != nil {
		return err
	}
	admission := transport.Admission{Identity: link.Identity{Role: link.RoleStudent}, Password: password}
	copy(admission.Fingerprint[:], fingerprint[:])
	server, err := transport.Listen(transport.ServerConfig{
		Node:        1,
		Address:     netip.MustParseAddrPort("127.0.0.1:0"),
		WorkerCount: 1,
		Certificate: certificate,
		OpenTicket:  func(string) (transport.Admission, error) { return admission, nil },
	})
	if err != nil {
		return err
	}
	endpoint := server.GetEndpoint(0)
	endpoint.Attach(echoMachine{network: endpoint})
	err = json.NewEncoder(os.Stdout).Encode(map[string]any{
		"address": server.GetAddress(), "fingerprint": auth.GetFingerprint(certificate.Certificate[0]),
	})
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	return server.Run(ctx)
}
