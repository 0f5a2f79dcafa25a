package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

// JoinOptions describes a core or relay that has no cluster file.
type JoinOptions struct {
	// Self lacks the ID, the name and the digests.
	Self config.Node
	// GatewayURLs serves the first enrolment. Afterwards the node also knows every gateway's own URL.
	GatewayURLs []string
	Token       enrolment.Token
	// StateDirectory holds the node's key and its cache of the membership.
	StateDirectory string
}

// errIdentityChanged restarts a node in its process, with another ID or key.
var errIdentityChanged = errors.New("the node's identity has changed")

// RunEnrolled enrols a node unless its state directory shows that it is a member, and runs it as Run does. The node then leaves the
// cluster, unless it has failed.
func RunEnrolled(ctx context.Context, options JoinOptions, logger *slog.Logger) error {
	// A node that cannot start must not become a member.
	if err := checkAddressesFree(&options.Self); err != nil {
		return err
	}
	if err := os.MkdirAll(options.StateDirectory, 0o700); err != nil {
		return fmt.Errorf("create the state directory: %w", err)
	}
	for {
		err := runEnrolledOnce(ctx, &enrolledNode{JoinOptions: options, logger: logger})
		if errors.Is(err, context.Canceled) {
			return nil
		} else if !errors.Is(err, errIdentityChanged) {
			return err
		}
		logger.Warn("the node starts again with a new identity")
		sleepUnlessCanceled(ctx, membership.SyncInterval)
	}
}

// checkAddressesFree binds all addresses of self, and releases them. The second address has its own turn, because it may share its port
// with a wildcard address.
func checkAddressesFree(self *config.Node) error {
	err := probeAddresses(self.GetMediaListenAddress(), self.GetControlListenAddress(), self.DebugAddress)
	if err == nil && self.SecondMediaAddress.IsValid() {
		err = probeAddresses(self.SecondMediaAddress)
	}
	return err
}

// probeAddresses binds all its arguments at once over TCP, and mediaAddress also over UDP.
func probeAddresses(mediaAddress netip.AddrPort, others ...netip.AddrPort) error {
	for _, address := range append(others, mediaAddress) {
		listener, err := net.Listen("tcp", address.String())
		if err != nil {
			return err
		}
		defer listener.Close()
	}
	socket, err := net.ListenPacket("udp", mediaAddress.String())
	if err != nil {
		return err
	}
	return socket.Close()
}

func runEnrolledOnce(ctx context.Context, e *enrolledNode) (err error) {
	e.identity, err = enrolment.LoadIdentity(e.getIdentityPath())
	if err != nil {
		return err
	}
	certificate, err := e.identity.GetMediaCertificate()
	if err != nil {
		return err
	}
	e.Self.Fingerprint, e.Self.KeyDigest = auth.GetFingerprint(certificate.Leaf.Raw), auth.GetKeyDigest(certificate.Leaf)
	p := &process{
		logger: e.logger, enrolled: e, cachePath: filepath.Join(e.StateDirectory, "membership"),
		secrets: &config.Secrets{Certificate: certificate, AuthorityCertificate: e.identity.Reply.Authority},
	}
	cache := p.loadCache()
	cached := cache.Roster.GetMember(e.identity.Reply.ID)
	if cached == nil || cached.Description != e.Self.GetDescription() || e.adoptReply(&e.identity.Reply) != nil {
		if err := e.enrolWithRetries(ctx); err != nil {
			return err
		}
		p.secrets.AuthorityCertificate, e.enrolledAt = e.identity.Reply.Authority, time.Now()
		cache = p.loadCache()
	}
	if cache.TicketKeys != nil {
		// After an error, the node waits for a gateway's keys.
		p.secrets.Tickets, _ = cache.TicketKeys.NewSealer()
	}
	e.Self.ID = e.identity.Reply.ID
	e.Self.Name = config.GetEnrolledName(e.Self.Role, e.Self.ID)
	p.self, p.logger, p.secrets.Authority = &e.Self, e.logger.With("node", e.Self.Name), e.authority
	if err := p.runProcess(ctx, fileSettings{}, cache, nil); err != nil {
		return err
	}
	e.leaveCluster(context.WithoutCancel(ctx), p)
	return nil
}

// getFileSettings stands in for the cluster file. The gateways of the last reply apply until roster is as new as that.
func (e *enrolledNode) getFileSettings(roster *membership.Roster) fileSettings {
	reply := e.reply.Load()
	file := &config.Cluster{Floor: reply.Floor}
	for index := 0; index < len(reply.Gateways) && roster.Revision < reply.Revision; index++ {
		file.Nodes = append(file.Nodes, config.ConvertMember(&reply.Gateways[index]))
	}
	return fileSettings{file: file}
}

// waitForMembership returns once an enrolled node has the ticket keys and its own record, from its cache or from a gateway.
func (p *process) waitForMembership(stop, ctx context.Context) error {
	if p.secrets.Tickets != nil {
		p.enrolled.acceptKeys(p.secrets.Tickets)
	}
	for p.secrets.Tickets == nil || p.settings.Load().nodes[p.self.ID] == nil {
		// The role replaces this handler.
		p.mesh.Start(func(link.Address, uint8, []byte) bool { return false })
		select {
		case <-p.members.Changes:
			p.storeSettings(fileSettings{}, false)
		case sealer := <-p.sync.ticketKeys:
			if p.enrolled.acceptKeys(sealer) {
				p.secrets.Tickets = sealer
				p.proofKey.Store(sealer.GetProofKey())
			}
		case <-stop.Done():
			return stop.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// acceptKeys reports whether keys are newer than all before them, and if so records their generation.
func (e *enrolledNode) acceptKeys(keys *auth.TicketSealer) bool {
	isNewer := keys.GetGeneration() >= e.minTicketGeneration.Load()
	if isNewer {
		e.minTicketGeneration.Store(keys.GetGeneration() + 1)
	}
	return isNewer
}

func (p *process) adoptGatewayKeys(next *auth.TicketSealer) {
	if p.enrolled.acceptKeys(next) {
		p.adoptTicketKeys(next)
		p.storeSettings(fileSettings{}, true)
	}
}
