package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/dial"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	probeTimeout        = 5 * time.Second
	maxConcurrentProbes = 64
)

// probeMediaPorts connects to every core and relay that is not drained, and through every TURN server, as a student of the class
// name. The class's own clients fail over, and so hide a blocked port.
func probeMediaPorts(ctx context.Context, cluster *config.Cluster, admin *api.Client, name string) error {
	current, statusErr := admin.GetStatus(ctx)
	list, listErr := admin.GetMembership(ctx)
	token, tokenErr := admin.IssueToken(ctx, api.TokenRequest{Class: name, Role: auth.RoleStudent, User: "probe"})
	certificate, err := auth.NewClientCertificate(time.Now())
	if err := errors.Join(statusErr, listErr, tokenErr, err); err != nil {
		return fmt.Errorf("probe the media ports: %w", err)
	}
	reply, err := admin.Join(ctx, api.Request{Token: token, Fingerprint: auth.GetFingerprint(certificate.Leaf.Raw)})
	if err != nil {
		return fmt.Errorf("probe the media ports: %w", err)
	}
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	nodes := slices.Clone(cluster.Nodes)
	for _, m := range list.Members {
		if m.TokenID != "" && m.Status == membership.StatusActive.String() {
			nodes = append(nodes, config.Node{ID: m.ID, Name: m.Name, Fingerprint: m.Fingerprint, MediaAddress: m.MediaAddress})
		}
	}
	failures := make([]error, len(nodes))
	for index, node := range nodes {
		isDrained := slices.ContainsFunc(current.Nodes, func(n api.NodeStatus) bool { return n.ID == node.ID && n.IsDrained })
		if isDrained || !node.MediaAddress.IsValid() {
			continue
		}
		probes.Go(func() error {
			if err := errors.Join(probeUDP(ctx, *reply, certificate, &node), probeTCP(ctx, node.GetPublicMediaAddress())); err != nil {
				failures[index] = fmt.Errorf("%s is unreachable at %s: %w", node.Name, node.GetPublicMediaAddress(), err)
			}
			return nil
		})
	}
	_ = probes.Wait() // No probe returns an error.
	return errors.Join(append(failures, probeTURNServers(ctx, cluster, reply, certificate))...)
}

func probeTCP(ctx context.Context, address netip.AddrPort) error {
	connection, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", address.String())
	if err != nil {
		return err
	}
	return connection.Close()
}

func probeUDP(ctx context.Context, reply api.Reply, certificate tls.Certificate, node *config.Node) error {
	poller, err := udp.NewPoller(udp.Options{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	reply.Relays = []api.Endpoint{{Node: node.ID, Address: node.GetPublicMediaAddress(), Fingerprint: node.Fingerprint}}
	loop := transport.NewLoop(poller)
	endpoint := loop.NewEndpoint(dial.NewTransportConfig(&reply, certificate))
	probe := &handshakeProbe{network: endpoint, target: link.Address{Node: node.ID}, route: reply.Class.GetRoute(), stopLoop: cancel}
	endpoint.Attach(probe)
	if err := loop.Run(ctx); ctx.Err() == nil {
		return err
	}
	if !probe.isOpen {
		return errors.New("no handshake over UDP")
	}
	return nil
}

// handshakeProbe is a link.Machine that dials target once.
type handshakeProbe struct {
	network          link.Network
	target           link.Address
	route            link.ClassRoute
	stopLoop         func()
	isDialed, isOpen bool
}

func (p *handshakeProbe) Advance(timeline.Instant) timeline.Instant {
	if !p.isDialed {
		p.isDialed = true
		p.network.Dial(p.target, p.route)
	}
	return timeline.Never
}

func (p *handshakeProbe) HandleOpen(_ timeline.Instant, conn link.ConnID, _ *link.Identity) {
	p.isOpen = true
	p.network.Close(conn)
	p.stopLoop()
}

func (p *handshakeProbe) HandleClose(timeline.Instant, link.ConnID) { p.stopLoop() }

func (p *handshakeProbe) HandleDatagram(timeline.Instant, link.ConnID, []byte) {}
