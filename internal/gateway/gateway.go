// Package gateway serves the HTTP API and the web client. It checks tokens, chooses relays and seals
// tickets. It keeps nothing per viewer, and admits viewers to known classes without floor control.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/succession"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/timeline"
)

// maxReplyGatewayCount bounds api.Reply.GatewayURLs.
const maxReplyGatewayCount = 3

// Config describes a gateway.
type Config struct {
	Cluster   *config.Cluster
	Self      *config.Node
	Tokens    *auth.TokenVerifier
	Tickets   *auth.TicketSealer
	Directory Directory
	QueryNode QueryNode
	// HasQueryRoute, if set, reports whether QueryNode reaches a node without a handshake.
	HasQueryRoute func(link.NodeID) bool
	// GetLastContact, if set, returns the time of a node's last request for the membership to this gateway, or the zero time.
	GetLastContact func(link.NodeID) time.Time
	Recorders      *replay.Recorders
	// Members and Secrets serve enrolments and the operations on the membership.
	Members *enrolment.Registrar
	// Clock dates tickets and members' certificates.
	Clock   *enrolment.Clock
	Secrets *config.Secrets
	// ReadUsage returns the stored total of a class.
	ReadUsage func(ctx context.Context, id class.ID) (directory.Usage, error)
	// GetLogEpoch, if set, returns the last epoch that a shard has confirmed.
	GetLogEpoch func(shard uint8) (epoch link.LogEpoch, isCurrent bool)
	// SpoolDirectory holds the PDF files that are being sent. It is the system's temporary directory if it is empty.
	SpoolDirectory string
	// LedgerDirectory is as in erasure.Config.
	LedgerDirectory string
	Logger          *slog.Logger
	// GetRevokedNodes, if set, returns api.TicketStatus.RevokedNodes.
	GetRevokedNodes func() []link.NodeID
	// InheritedClasses is the last list of this gateway's previous process. It serves only if the directory does not answer.
	InheritedClasses []api.Class
	// Web serves every path outside the API.
	Web http.Handler
}

// Stats counts requests.
type Stats struct {
	Joins, RefusedRequests uint64
	LiveRelayCount         int
}

// Gateway is an http.Handler. It is safe for concurrent use.
type Gateway struct {
	// SessionClock must be merged with those of the other gateways.
	SessionClock *SessionClock

	config      Config
	layout      atomic.Pointer[layout]
	classes     *classCache
	mux         *http.ServeMux
	startedAt   time.Time
	successions succession.Worker
	eraser      *erasure.Eraser
	// placement admits one commitPlacement at a time.
	placement      chan struct{}
	placementCalls singleflight.Group
	futureShards   futureShards
	statusCalls    singleflight.Group
	uploads        *uploadLimits
	infos          infoCache
	stampReads     stampReads
	recordings     recordingMonitor
	notes, pdfs    *readCache
	// The library's caches have goroutines, so the first replay creates it.
	getLibrary func() *replay.Library
	// recordChangeCount outdates the cached records of classes whenever this gateway changes one.
	recordChangeCount atomic.Uint64
	// retentionFailure is the error of the last check for expired classes, or nil.
	retentionFailure atomic.Pointer[error]
	// Tests shorten these.
	bodyTimeout, replyTimeout time.Duration
	// renderings admits one PDF at a time, because a full board takes hundreds of megabytes.
	renderings *semaphore.Weighted
	exports    exportLimits

	mutex       sync.Mutex
	balancer    *placement.Balancer
	joinLimiter joinLimiter

	unauthorizedLimiter unauthorizedLimiter

	joins, refusedRequests atomic.Uint64
}

// New returns a gateway. It knows no class until Run is called.
func New(gatewayConfig Config) *Gateway {
	gatewayConfig.Logger = cmp.Or(gatewayConfig.Logger, slog.Default())
	g := &Gateway{
		SessionClock: NewSessionClock(time.Now()),
		config:       gatewayConfig,
		classes:      newClassCache(gatewayConfig.Directory),
		startedAt:    time.Now(),
		balancer:     placement.NewBalancer(gatewayConfig.Cluster.GetTopology()),
		placement:    make(chan struct{}, 1),
		uploads:      newUploadLimits(),
		infos:        infoCache{entries: map[string]infoEntry{}},
		bodyTimeout:  bodyTimeout,
		replyTimeout: replyTimeout,
		exports:      newExportLimits(),
		notes:        newReadCache(maxNotesCacheSize),
		pdfs:         newReadCache(maxPDFCacheSize),
		renderings:   semaphore.NewWeighted(1),
	}
	g.successions = succession.Worker{
		Floor: gatewayConfig.Directory, RefreshClasses: g.classes.refreshClasses, GetLogEpoch: g.getLogEpoch, Logger: gatewayConfig.Logger,
		GetClasses: func() map[string]api.Class { return g.classes.getSnapshot().classes },
	}
	g.eraser = g.newEraser()
	g.getLibrary = sync.OnceValue(func() *replay.Library { return replay.NewLibrary(gatewayConfig.Recorders, g.readFinalBoard) })
	g.joinLimiter.seed, g.unauthorizedLimiter.seed = maphash.MakeSeed(), maphash.MakeSeed()
	g.SetCluster(gatewayConfig.Cluster)
	g.mux = g.newMux()
	return g
}

// layout is what a gateway derives from the cluster file. It is never modified.
type layout struct {
	cluster   *config.Cluster
	topology  *placement.Topology
	endpoints map[link.NodeID]api.Endpoint
	regions   []string
}

// SetCluster replaces Config.Cluster. Relays that stay in it keep their reported load.
func (g *Gateway) SetCluster(cluster *config.Cluster) {
	next := &layout{cluster: cluster, topology: cluster.GetTopology(), endpoints: make(map[link.NodeID]api.Endpoint)}
	domains := next.topology.GetDomains()
	for _, node := range cluster.Nodes {
		if node.MediaAddress.IsValid() {
			address := node.GetPublicMediaAddress()
			next.endpoints[node.ID] = api.Endpoint{
				Node: node.ID, Region: node.Region, Domain: domains[node.ID], Address: address, TCPAddress: address,
				SecondAddress: node.SecondMediaAddress,
				Fingerprint:   node.Fingerprint,
			}
		}
		if !slices.Contains(next.regions, node.Region) {
			next.regions = append(next.regions, node.Region)
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.layout.Store(next)
	g.balancer = g.balancer.WithTopology(next.topology)
}

// Run keeps the gateway's copy of the directory current, ends abandoned classes and deletes expired ones, until ctx is canceled.
func (g *Gateway) Run(ctx context.Context) {
	go g.enforceRetention(ctx)
	go g.pollRecorders(ctx)
	go g.endAbandonedClasses(ctx)
	go g.placeDueClasses(ctx)
	go g.settleEndedClasses(ctx)
	go g.successions.Run(ctx)
	go g.eraser.Run(ctx)
	go g.adoptLostRecordings(ctx)
	if len(g.config.InheritedClasses) > 0 {
		g.classes.readOrInheritList(ctx, g.config.InheritedClasses)
	}
	g.classes.run(ctx)
}

// IsReady reports whether the gateway has a copy of the class directory.
func (g *Gateway) IsReady() bool { return g.classes.getSnapshot().classes != nil }

// HandleLoadReports records a relay's own report, or another gateway's summary.
func (g *Gateway) HandleLoadReports(sender link.NodeID, reports ...placement.Report) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(reports) == 1 && reports[0].Relay == sender {
		g.balancer.HandleReport(g.readClock(), sender, reports[0].Load)
	} else {
		g.balancer.HandleSummary(g.readClock(), reports)
	}
}

// PlanMoves is placement.Balancer.PlanMoves.
func (g *Gateway) PlanMoves(relay link.NodeID) []link.NodeID {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.balancer.PlanMoves(g.readClock(), relay)
}

// TakeLoadSummary returns the new loads of the relays that report to this gateway.
func (g *Gateway) TakeLoadSummary() []placement.Report {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.balancer.TakeSummary(g.readClock())
}

// GetLayout returns the topology, and the relays that report to this gateway.
func (g *Gateway) GetLayout() (*placement.Topology, []placement.Node) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.balancer.GetLayout(g.readClock())
}

// GetStats returns the counters since New.
func (g *Gateway) GetStats() Stats {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return Stats{
		Joins: g.joins.Load(), RefusedRequests: g.refusedRequests.Load(), LiveRelayCount: g.balancer.GetLiveRelayCount(g.readClock()),
	}
}

func (g *Gateway) readClock() timeline.Instant {
	return timeline.Instant(1).Add(time.Since(g.startedAt))
}

func (g *Gateway) joinClass(ctx context.Context, request api.Request) (*api.Reply, error) {
	claims, err := g.authorizeJoin(ctx, &request)
	if err != nil {
		return nil, err
	}
	reply, err := g.AdmitPerson(ctx, claims, request)
	if err != nil {
		return nil, err
	}
	reply.RejoinProof = g.config.Tickets.GetProofKey().ProveJoin(request.Token, reply.Class.ID)
	urls := g.listPublicURLs()
	reply.GatewayURLs = urls[:min(len(urls), maxReplyGatewayCount)]
	// A student needs it only to rewind.
	if claims.Role != auth.RoleStudent || reply.Class.IsRecorded {
		claims.Role = reply.Identity.Role
		reply.SessionToken, err = g.issueSessionToken(claims, reply.Class.ID)
	}
	return reply, err
}

// AuthorizeToken returns the claims of a token that may join a class, with the name of that class, and counts one join of its person.
// className is as api.Request.Class.
func (g *Gateway) AuthorizeToken(ctx context.Context, token, className string) (auth.Claims, error) {
	claims, err := g.verifyToken(ctx, token)
	if err != nil {
		return claims, err
	}
	if claims.Role.GetLinkRole() == 0 {
		return claims, newError(http.StatusForbidden, api.CodeForbidden, "a token with role %s cannot join a class", claims.Role)
	}
	if claims.SessionClass != 0 {
		return claims, newError(http.StatusForbidden, api.CodeForbidden, "a session token cannot join a class")
	}
	if err := g.selectJoinedClass(ctx, &claims, className); err != nil {
		return claims, err
	}
	return claims, g.limitJoins(&claims)
}

// AdmitPerson answers a join request of the person that claims names. It ignores request.Token.
func (g *Gateway) AdmitPerson(ctx context.Context, claims auth.Claims, request api.Request) (*api.Reply, error) {
	if request.Fingerprint.GetPrefix() == (auth.FingerprintPrefix{}) {
		return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest, `field "fingerprint" is required`)
	}
	if err := g.validateRegion(request.Region); err != nil {
		return nil, err
	}
	if request.IsTablet {
		if claims.Role != auth.RoleTeacher {
			return nil, newError(http.StatusForbidden, api.CodeForbidden, `field "is_tablet" needs the role teacher, not %s`, claims.Role)
		}
		claims.Role = auth.RoleTablet
	}
	joined, err := g.FindClass(ctx, claims.Class)
	if err := cmp.Or(err, checkCourse(&claims, joined)); err != nil {
		return nil, err
	}
	if claims.Role != auth.RoleStudent {
		if err := g.wakeClass(ctx, joined); err != nil {
			return nil, err
		}
	}
	joined.Cores = g.layout.Load().topology.MaskRelays(joined.Cores)
	_, isCurrent := g.getLogEpoch(joined.Shard)
	session, relays := g.assignSession(joined, cmp.Or(request.Region, g.config.Self.Region))
	reply := &api.Reply{
		Class:    joined,
		Identity: api.Identity{Role: claims.Role, User: claims.User, Name: claims.Name, Session: session},
		Relays:   g.getEndpoints(relays),
		Cores:    g.getEndpoints(joined.Cores[:]),

		IsProvisional: !isCurrent,
	}
	if dismissed := g.openRejoinTicket(request.RejoinTicket, &claims); dismissed != nil {
		continueSession(reply, dismissed)
	}
	if request.IsProxied {
		api.SetProxy(reply, g.config.Self.ID, g.findMediaAddress)
	}
	reply.Ticket, err = g.config.Tickets.IssueTicket(auth.Ticket{
		Identity:    reply.GetIdentity(),
		Expiry:      g.config.Clock.GetTime().Add(auth.TicketLifetime),
		Certificate: request.Fingerprint.GetPrefix(),
	})
	if err != nil {
		return nil, fmt.Errorf("seal ticket: %w", err)
	}
	if identity := reply.GetIdentity(); identity.Role == link.RoleStudent {
		reply.RequestKey = g.config.Tickets.GetProofKey().DeriveRequestKey(&identity)
	}
	reply.ICEPassword = g.config.Tickets.GetICEPassword(reply.Ticket)
	g.joins.Add(1)
	return reply, nil
}

// findMediaAddress returns zero for a node that the cluster file lacks.
func (g *Gateway) findMediaAddress(id link.NodeID) netip.AddrPort {
	if node := g.layout.Load().cluster.GetNode(id); node != nil {
		return node.MediaAddress
	}
	return netip.AddrPort{}
}

// assignSession returns a new session number and the relays.
func (g *Gateway) assignSession(joined api.Class, region string) (session uint64, relays []link.NodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	session = g.SessionClock.takeSession(g.config.Self.ID)
	return session, g.balancer.AssignRelays(g.readClock(), joined.ID, region, session)
}

func (g *Gateway) getEndpoints(nodes []link.NodeID) []api.Endpoint {
	endpoints := make([]api.Endpoint, 0, len(nodes))
	for _, node := range nodes {
		if endpoint, exists := g.layout.Load().endpoints[node]; exists {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}

func (g *Gateway) verifyToken(ctx context.Context, token string) (auth.Claims, error) {
	claims, err := g.config.Tokens.Verify(ctx, token, g.getTokenTime(token))
	if errors.Is(err, auth.ErrKeySetUnavailable) {
		return claims, newError(http.StatusServiceUnavailable, api.CodeUnavailable, "%s; repeat the request", auth.ErrKeySetUnavailable)
	} else if err != nil {
		return claims, newError(http.StatusUnauthorized, api.CodeInvalidToken, "invalid token: %s", err)
	}
	return claims, nil
}

func (g *Gateway) validateRegion(region string) error {
	if region != "" && !slices.Contains(g.layout.Load().regions, region) {
		return newError(http.StatusBadRequest, api.CodeInvalidRequest, `field "region" is %q, expected one of %v`, region,
			g.layout.Load().regions)
	}
	return nil
}
