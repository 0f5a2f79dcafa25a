// Package gateway serves the HTTP API and the web client. It routes each request, authorizes it, and passes it to the package below
// this one that owns the state for it.
package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/cluster"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/join"
	"zuhra.academy/classroom/internal/gateway/materials"
	"zuhra.academy/classroom/internal/gateway/milestones"
	"zuhra.academy/classroom/internal/gateway/quality"
	"zuhra.academy/classroom/internal/gateway/recordings"
	"zuhra.academy/classroom/internal/gateway/removal"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/reports"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/gateway/timetable"
	"zuhra.academy/classroom/internal/gateway/tokens"
	"zuhra.academy/classroom/internal/link"
)

// Config describes a gateway.
type Config struct {
	Cluster   *config.Cluster
	Self      *config.Node
	Tokens    *auth.TokenVerifier
	Tickets   *auth.TicketSealer
	Directory store.Directory
	QueryNode fleet.QueryNode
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
	// GetCourseBans is as in store.Config.
	GetCourseBans func() directory.CourseBans
	// SpoolDirectory holds the PDF files that are being sent. It is the system's temporary directory if it is empty.
	SpoolDirectory string
	// LedgerDirectory is as in erasure.Config.
	LedgerDirectory string
	// QualityDirectory and QualityMesh are Directory and Mesh of quality.Config.
	QualityDirectory string
	QualityMesh      link.Mesh
	Logger           *slog.Logger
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
	// Each of these may use the ones before it.
	Fleet      *fleet.Fleet
	Store      *store.Store
	Tokens     *tokens.Service
	Quality    *quality.Service
	Recordings *recordings.Service
	Milestones *milestones.Service
	Timetable  *timetable.Service
	Joins      *join.Service
	Materials  *materials.Service
	Reports    *reports.Service
	Removals   *removal.Service
	Cluster    *cluster.Service

	config Config
	mux    *http.ServeMux
	// Tests shorten these.
	bodyTimeout, replyTimeout time.Duration
	unauthorizedLimiter       unauthorizedLimiter
	refusedRequests           atomic.Uint64
}

// New returns a gateway. It knows no class until Run is called.
func New(c Config) *Gateway {
	g := &Gateway{config: c, bodyTimeout: httpapi.BodyTimeout, replyTimeout: replyTimeout}
	g.Fleet = fleet.New(fleet.Config{Self: c.Self, QueryNode: c.QueryNode, HasQueryRoute: c.HasQueryRoute}, c.Cluster)
	g.Store = store.New(store.Config{
		Directory: c.Directory, Recorders: c.Recorders, Clock: c.Clock, ReadUsage: c.ReadUsage, GetConfirmedEpoch: c.GetLogEpoch,
		GetCourseBans: c.GetCourseBans, LedgerDirectory: c.LedgerDirectory, Logger: c.Logger,
	}, g.Fleet)
	g.Tokens = tokens.New(c.Tokens, c.Tickets, c.Clock)
	g.Quality = quality.New(quality.Config{
		Self: c.Self, Directory: c.QualityDirectory, GetCluster: g.Fleet.GetCluster, GetTime: c.Clock.GetTime, Tombstones: g.Store.Eraser,
		Mesh: c.QualityMesh, Logger: g.Store.Logger,
	})
	g.Recordings = recordings.New(g.Store, g.Fleet, g.Tokens, g.Quality)
	g.Milestones = milestones.New(g.Store, g.Fleet, g.Recordings)
	g.Timetable = timetable.New(g.Store, g.Fleet, g.Recordings)
	g.Joins = join.New(g.Store, g.Fleet, g.Tokens, g.Timetable, c.GetRevokedNodes)
	g.Materials = materials.New(g.Store)
	g.Reports = reports.New(g.Store, g.Recordings, c.SpoolDirectory)
	g.Removals = removal.New(g.Store, g.Fleet, g.Milestones, g.Quality)
	g.Cluster = cluster.New(cluster.Config{Members: c.Members, Secrets: c.Secrets, GetLastContact: c.GetLastContact},
		g.Store, g.Fleet, g.Recordings, g.Removals)
	g.unauthorizedLimiter = newUnauthorizedLimiter()
	g.mux = g.newMux()
	return g
}

// Run keeps the gateway's copy of the directory current, ends abandoned classes and deletes expired ones, until ctx is canceled.
func (g *Gateway) Run(ctx context.Context) {
	var storeUsers sync.WaitGroup
	// The store of the quality records is closed before Run returns.
	defer storeUsers.Wait()
	storeUsers.Go(func() { g.Quality.Run(ctx) })
	go g.Removals.Run(ctx)
	go g.Recordings.Run(ctx)
	go g.Timetable.Run(ctx)
	go g.Milestones.Run(ctx)
	g.Store.Run(ctx, g.config.InheritedClasses)
}

// AddLiveUsage adds what cores and relays have reported to the usage by time.
func (g *Gateway) AddLiveUsage(amounts []directory.Usage) {
	running := map[class.ID]api.Class{}
	for _, listed := range g.Store.Classes.GetSnapshot().Classes {
		running[listed.ID] = listed
	}
	for _, amount := range amounts {
		g.Quality.AddUsage(amount.Class, quality.Usage{
			Name: running[amount.Class].Name, Course: running[amount.Class].Course, SentBytes: amount.SentBytes,
			ViewerMs: amount.ViewerMilliseconds,
		})
	}
}

// GetStats returns the counters since New.
func (g *Gateway) GetStats() Stats {
	return Stats{Joins: g.Joins.GetJoinCount(), RefusedRequests: g.refusedRequests.Load(), LiveRelayCount: g.Fleet.CountLiveRelays()}
}
