package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/turnserver/tunnel"
)

// probeTURNServers connects to a relay and a core of reply through each gateway's TURN server. Like a browser, it
// resolves the gateway's name and verifies its certificate against the system's authorities.
func probeTURNServers(ctx context.Context, cluster *config.Cluster, reply *api.Reply, certificate tls.Certificate) error {
	if !cluster.HasTURN {
		return nil
	}
	var probes errgroup.Group
	gateways := cluster.GetNodes(config.RoleGateway)
	failures := make([]error, len(gateways))
	for index, gateway := range gateways {
		if url := gateway.GetTURNURL(); url != "" {
			probes.Go(func() error {
				if err := probeTURN(ctx, url, reply, certificate); err != nil {
					failures[index] = fmt.Errorf("%s does not relay at %s: %w", gateway.Name, url, err)
				}
				return nil
			})
		}
	}
	_ = probes.Wait() // No probe returns an error.
	return errors.Join(failures...)
}

// probeTURN requires a handshake with one relay and one core of reply. probeMediaPorts names the single nodes that are down.
func probeTURN(ctx context.Context, url string, reply *api.Reply, certificate tls.Certificate) error {
	probeNode := func(endpoint api.Endpoint) (isServerUsable bool, err error) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		address, err := tunnel.Open(ctx, tunnel.Config{URL: url, Ticket: reply.Ticket, Password: reply.ICEPassword, Peer: endpoint.Address})
		if err != nil {
			return false, err
		}
		node := config.Node{ID: endpoint.Node, MediaAddress: address, Fingerprint: endpoint.Fingerprint}
		if err := probeUDP(ctx, *reply, certificate, &node); err != nil {
			return true, fmt.Errorf("reach %s: %w", endpoint.Address, err)
		}
		return true, nil
	}
	for _, endpoints := range [][]api.Endpoint{reply.Relays, reply.Cores} {
		var err error
		for _, endpoint := range endpoints {
			var isServerUsable bool
			if isServerUsable, err = probeNode(endpoint); err == nil || !isServerUsable {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
