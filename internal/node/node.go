// Package node runs one role as a process: it connects the role's state machines to the transport,
// the mesh and the disk, and serves readiness, metrics and profiles.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/bridge"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/cpu/hugepage"
	"zuhra.academy/classroom/internal/enrolment"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/gateway"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport/mesh"
)

const (
	// httpReadTimeout allows for TCP's retransmission delays on a phone with 40% loss.
	httpReadTimeout     = time.Minute
	httpIdleTimeout     = 2 * time.Minute
	httpShutdownTimeout = time.Second
	maxHeaderSize       = 32 << 10
)

// process holds what every role has.
type process struct {
	self    *config.Node
	secrets *config.Secrets
	logger  *slog.Logger
	mesh    *mesh.Mesh
	// heap is empty except on a relay.
	heap hugepage.Heap
	// tasks end when the context passed to the role's start function is canceled. The first failure
	// cancels that context.
	tasks *errgroup.Group
	// startDrain is nil except on a core or a relay. It may be called repeatedly.
	startDrain func(context.Context) (isDrained bool, err error)
	// prepareDrain is nil except on an enrolled relay.
	prepareDrain func(context.Context)
	// endVisits is nil on a node that records no attendance. It may be called repeatedly.
	endVisits func(context.Context) (hasUnreported bool, err error)
	// flushRecordings is nil except on a recorder.
	flushRecordings func(context.Context)
	// listInterruptedRecordings is nil except on a gateway.
	listInterruptedRecordings func() []string
	// bindMediaAddress is nil except on a core or a relay. Only a reload calls it.
	bindMediaAddress func(netip.AddrPort) error

	// enrolled is nil on a node of the cluster file.
	enrolled *enrolledNode
	members  *enrolment.Follower
	// clock is that of members.
	clock *enrolment.Clock
	// clockSteps signals that clock has stepped forward, which can have expired the tickets that this node has renewed.
	clockSteps chan struct{}
	sync       syncState
	usage      usageLedger
	// cacheChanges asks for a write of the membershipCache to cachePath.
	cacheChanges chan struct{}
	cachePath    string
	// cacheFailure is the error of the last such write, or nil.
	cacheFailure atomic.Pointer[string]

	// proofKey is nil on a node without the whole ticket key, except on a floor node.
	proofKey atomic.Pointer[auth.ProofKey]
	// settings, tokens and the keys of secrets.Tickets follow reloads. handleReload, if set, is called after each change of settings.
	settings        atomic.Pointer[settings]
	tokens          auth.TokenVerifier
	handleReload    func(cluster *config.Cluster, needsRenewal bool)
	reloadCount     atomic.Uint64
	hasFailedReload atomic.Bool
	// minKeyGeneration follows keyGeneration after revocationDelay.
	keyGeneration, minKeyGeneration atomic.Uint32
	queries                         queryService
	addressCorrections              addressCorrections
}

// role is a started role as the debug server sees it. Its functions are safe for concurrent use.
type role struct {
	isReady func() bool
	// getStats returns structs of counters by metric prefix. See statsCollector.
	getStats func(ctx context.Context) (map[string]any, error)
	// getStatus returns the role's part of the reply to GET /status.
	getStatus func(ctx context.Context) (any, error)
	// inspect adds the role's part of the answer to a query, and getSentBytes counts media. Both are optional.
	inspect      func(ctx context.Context, query status.Query, report *status.Report) error
	getSentBytes func(ctx context.Context) uint64
	// floorCommands is nil except on a floor node.
	floorCommands http.Handler
}

// Run runs the node self until ctx is canceled, and then drains it and returns nil, or until it fails. It reads
// its files again with each function in reloads.
func Run(
	ctx context.Context, cluster *config.Cluster, self *config.Node, logger *slog.Logger, reloads <-chan func() (*config.Cluster, error),
) error {
	p := &process{self: self, logger: logger.With("node", self.Name)}
	var err error
	p.secrets, err = cluster.LoadSecrets(self)
	if err != nil {
		return fmt.Errorf("load secrets: %w", err)
	}
	p.cachePath = cluster.GetDataDirectory(self) + ".membership"
	cache := p.loadCache()
	return p.runProcess(ctx, newFileSettings(cluster, p.secrets, listedNodes{cache.ListedRoles, cache.ListedCertificates}), cache, reloads)
}

func (p *process) runProcess(
	ctx context.Context, files fileSettings, cache *membershipCache, reloads <-chan func() (*config.Cluster, error),
) (err error) {
	self := p.self
	p.configureScheduling()
	p.clockSteps = make(chan struct{}, 1)
	p.members, p.cacheChanges = enrolment.NewFollower(&cache.Roster), make(chan struct{}, 1)
	p.clock = &p.members.Clock
	p.proofKey.Store(p.secrets.GetProofKey())
	p.sync.ticketKeys, p.sync.movePlans = make(chan *auth.TicketSealer, 1), make(chan []link.NodeID, 1)
	p.settings.Store(p.mergeSettings(files))
	meshConfig := mesh.Config{
		ListenAddress: self.GetControlListenAddress(),
		Peers:         p.settings.Load().getPeers(),
		VerifyMember:  p.verifyMember,
		FilterMessage: p.filterMessage,
		Authority:     p.secrets.Authority,
		Certificate:   p.secrets.Certificate,
		Logger:        p.logger,
	}
	if p.enrolled != nil {
		meshConfig.GetCertificate = p.enrolled.meshCertificate.Load
	}
	p.mesh, err = mesh.Listen(meshConfig)
	if err != nil {
		return err
	}
	defer p.mesh.Close()
	p.registerQueryPorts()
	p.mesh.HandlePort(addressPort, p.handleAddressMessage)

	// The tasks outlive the request to stop by the drain.
	stop := ctx
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	p.tasks, ctx = errgroup.WithContext(ctx)
	if !p.startMembership(stop, ctx) {
		cancel()
		return p.tasks.Wait()
	}
	if err := p.startRole(ctx); err != nil {
		cancel()
		return errors.Join(err, p.tasks.Wait())
	}
	p.startTask(ctx, func(ctx context.Context) error { return p.applyReloads(ctx, reloads) })
	p.logger.Info("node started", "id", self.ID, "role", self.Role, "region", self.Region, "version", GetVersion())
	select {
	case <-ctx.Done():
	case <-p.queries.drainRequested:
		p.waitUntilDrained(ctx)
		cancel()
	case <-stop.Done():
		if p.flushRecordings != nil {
			p.flushRecordings(ctx)
		}
		if !errors.Is(context.Cause(stop), ErrSkipDrain) {
			p.waitUntilDrained(ctx)
		}
		cancel()
	}
	if err := p.tasks.Wait(); err != nil {
		return err
	}
	p.logger.Info("node stopped")
	return nil
}

func (p *process) startRole(ctx context.Context) error {
	started, err := map[config.Role]func(context.Context) (role, error){
		config.RoleGateway:  p.startGateway,
		config.RoleFloor:    p.startFloor,
		config.RoleCore:     p.startCore,
		config.RoleRelay:    p.startRelay,
		config.RoleRecorder: p.startRecorder,
	}[p.self.Role](ctx)
	if err != nil {
		return err
	}
	// A first request to floor control should not wait for a handshake. A relay connects once it has a viewer.
	for _, floor := range p.getCluster().GetNodes(config.RoleFloor) {
		if floor.ID != p.self.ID && p.self.Role != config.RoleRelay {
			p.mesh.Connect(floor.ID)
		}
	}
	p.startTask(ctx, func(ctx context.Context) error { return p.answerQueries(ctx, started) })
	if !p.self.DebugAddress.IsValid() {
		return nil
	}
	listener, err := net.Listen("tcp", p.self.DebugAddress.String())
	if err != nil {
		return fmt.Errorf("bind debug address: %w", err)
	}
	p.serveHTTP(ctx, listener, p.newDebugHandler(started))
	return nil
}

// startTask runs a function that returns when ctx is canceled, with nil or with ctx's error.
func (p *process) startTask(ctx context.Context, run func(context.Context) error) {
	p.tasks.Go(func() error {
		if err := run(ctx); !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	})
}

// serveHTTP serves handler on listener until ctx is canceled.
func (p *process) serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) {
	server := &http.Server{
		Handler:        handler,
		ReadTimeout:    httpReadTimeout,
		IdleTimeout:    httpIdleTimeout,
		MaxHeaderBytes: maxHeaderSize,
		HTTP2:          gateway.NewHTTP2Config(),
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ConnContext:    bridge.AttachSocket,
		ErrorLog:       newHTTPErrorLog(p.logger),
	}
	p.tasks.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	p.tasks.Go(func() error {
		<-ctx.Done()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), httpShutdownTimeout)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			return server.Close()
		}
		return nil
	})
}

func (p *process) getFloorConfig() floorclient.Config {
	groups := &p.getCluster().Floor
	return floorclient.Config{
		Shards: groups.Shards, Directory: groups.Directory, Sign: p.secrets.Tickets.SignMessage, HasNoAudience: p.isRecorder,
	}
}
