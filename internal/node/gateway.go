package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/join"
	"zuhra.academy/classroom/internal/gateway/quality"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/gateway/webhook"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
	"zuhra.academy/classroom/web"
)

// Mesh ports of a gateway. Load reports and summaries are encoded by placement.AppendReports.
const (
	directoryPort    = 0
	loadReportPort   = 1
	visitPort        = 2
	sessionClockPort = 3
	presencePort     = 4
)

const directoryQueueLength = 256

func (p *process) startGateway(ctx context.Context) (role, error) {
	p.tokens.Tickets = p.secrets.Tickets
	p.tokens.SetKeys(p.secrets.TokenKeys...)
	p.tokens.SetForeignKeys(p.secrets.ForeignTokenKeys...)
	p.tokens.SetProvider(ctx, p.getCluster().Tokens, p.logger)
	visitConfig := p.getFloorConfig()
	visitConfig.IsWHEP = true
	directory := &directoryDriver{
		visits:    floorclient.New(visitConfig, p.mesh.GetPort(visitPort), discardingSink{}),
		calls:     make(chan func(timeline.Instant), directoryQueueLength),
		logEpochs: make(logEpochTable, len(p.getCluster().Floor.Shards)+1),
	}
	webHandler, err := web.NewHandler(p.getCluster().TranslationDirectory, func() web.Settings {
		cluster := p.getCluster()
		return web.Settings{
			AssetBaseURL: cluster.AssetBaseURL, AllowedOrigins: strings.Join(cluster.AllowedOrigins, " "),
			LogoURL: cluster.Branding.LogoURL, Color: cluster.Branding.Color,
		}
	})
	if err != nil {
		return role{}, err
	}
	recorders := replay.NewRecorders(p.mesh.GetPort(recording.QueryPort), p.listRecordersByDistance)
	members := p.startMembershipService(ctx, directory)
	inheritedClasses, sessionTime := directory.inheritClasses(p.startClassListStore(ctx))
	server := gateway.New(gateway.Config{
		InheritedClasses: inheritedClasses,
		Cluster:          p.getCluster(),
		Members:          members.registrar,
		Clock:            p.clock,
		ReadUsage:        directory.readUsage,
		Secrets:          p.secrets,
		Self:             p.self,
		SpoolDirectory:   filepath.Dir(p.cachePath),
		LedgerDirectory:  p.getCluster().GetDataDirectory(p.self) + ".erasures",
		QualityDirectory: p.getCluster().GetDataDirectory(p.self) + quality.DirectorySuffix,
		QualityMesh:      p.mesh.GetPort(quality.MeshPort),
		Logger:           p.logger,
		Tokens:           &p.tokens,
		Tickets:          p.secrets.Tickets,
		Directory:        directory,
		QueryNode:        p.queryNode,
		HasQueryRoute:    p.hasQueryRoute,
		GetLastContact:   p.queries.routes.getLastContact,
		Recorders:        recorders,
		GetLogEpoch:      directory.logEpochs.getEpoch,
		GetCourseBans:    directory.getCourseBans,
		GetRevokedNodes:  p.getRevokedNodes,
		Web:              webHandler,
	})
	p.listInterruptedRecordings = server.Recordings.ListInterruptedRecordings
	members.planMoves = server.Fleet.PlanMoves
	port := p.mesh.GetPort(directoryPort)
	server.Joins.SessionClock.Merge(sessionTime)
	p.startSessionClockFile(ctx, server.Joins.SessionClock)
	directory.sessionClock = server.Joins.SessionClock
	directory.client = reroute.NewMonitor(floorclient.NewDirectory(p.getFloorConfig(), port, rand.Uint64()), port, server.Fleet.GetLayout)
	directory.client.FollowLogEpochs()
	directory.client.SignChange = func(route link.ClassRoute, change link.CoreChange) string {
		return fanout.Signer{Route: route, CoreKeys: p.secrets.Tickets}.SignCoreChange(change)
	}
	endpoints, err := p.startBridge(ctx, server, directory)
	if err != nil {
		return role{}, err
	}
	relaying := p.newTURNServer()
	var keyGeneration uint32
	p.handleReload = func(cluster *config.Cluster, _ bool) {
		server.Fleet.SetCluster(cluster)
		relaying.SetCluster(cluster)
		if current := p.keyGeneration.Load(); current != keyGeneration {
			keyGeneration = current
			endpoints.RevokeSessions()
		}
	}
	p.mesh.Start(func(from link.Address, port uint8, message []byte) bool {
		switch port {
		case directoryPort:
			return directory.deliverMessage(directory.client, from, message)
		case recording.QueryPort:
			return recorders.HandleReply(from.Node, message)
		case sessionClockPort:
			return mergeSessionClock(server.Joins.SessionClock, message)
		case quality.MeshPort:
			return server.Quality.HandleMessage(from.Node, message)
		case presencePort:
			return endpoints.HandleMessage(message)
		case visitPort:
			return directory.deliverMessage(directory.visits, from, message)
		}
		reports, err := placement.DecodeReports(message)
		if port != loadReportPort || err != nil {
			return false
		}
		server.Fleet.HandleLoadReports(from.Node, reports...)
		return true
	})
	p.startTask(ctx, directory.run)
	p.startTask(ctx, func(ctx context.Context) error { return p.storeUsage(ctx, directory, server.AddLiveUsage) })
	p.startTask(ctx, adjustGCPercent)
	p.startTask(ctx, func(ctx context.Context) error {
		return p.sendSessionClock(ctx, func() time.Duration { return server.Joins.SessionClock.Merge(0) })
	})
	p.startTask(ctx, func(ctx context.Context) error { return p.sendLoadSummaries(ctx, server) })
	p.startTask(ctx, func(ctx context.Context) error {
		server.Run(ctx)
		return nil
	})
	webhooks := &webhook.Sender{Log: server.Milestones, Logger: p.logger,
		GetEndpoint: func() webhook.Endpoint { return p.settings.Load().webhook }}
	p.startTask(ctx, func(ctx context.Context) error {
		webhooks.Run(ctx)
		return nil
	})
	tombstones := p.openTombstones()
	return role{
		isReady: server.Store.IsReady,
		inspect: func(_ context.Context, query status.Query, report *status.Report) error {
			endpoints.FillReport(report)
			tombstones.AnswerQuery(query, report)
			relayed := relaying.GetStats()
			report.IsTURNFull = relayed.AllocationCount >= relayed.MaxAllocationCount
			report.WebhookFailure, report.QualityProblems = webhooks.GetFailure(), server.Quality.ListProblems()
			if endpoints.IsWatching(query.Class, query.User) {
				report.Connections = []status.Connection{{State: status.StateWHEP, Layer: -1}}
			}
			return nil
		},
		getStats: func(context.Context) (map[string]any, error) {
			return map[string]any{
				"gateway": server.GetStats(), "bridge": endpoints.GetStats(), "capacity": getCapacityMetrics(server),
				"turn": relaying.GetStats(), "quality": server.Quality.GetStats(),
			}, nil
		},
		getStatus: func(context.Context) (any, error) { return flattenStats(server.GetStats()), nil },
	}, p.startGatewayServer(ctx, server, relaying)
}

// directoryDriver runs the directory client on one goroutine and implements store.Directory on it.
type directoryDriver struct {
	logEpochs    logEpochTable
	client       *reroute.Monitor
	sessionClock *join.SessionClock
	// listStore may be nil.
	listStore *classListStore
	// courseBans holds those of the last list of classes, or nil.
	courseBans atomic.Pointer[directory.CourseBans]
	// visits records the attendance of WHEP viewers.
	visits *floorclient.Client
	calls  chan func(now timeline.Instant)
}

func (d *directoryDriver) run(ctx context.Context) error {
	if d.listStore != nil {
		defer d.listStore.witness.Close()
	}
	for {
		var timeout <-chan time.Time
		if deadline := min(d.client.Advance(udp.Now()), d.visits.Advance(udp.Now())); deadline != timeline.Never {
			timeout = time.After(deadline.Sub(udp.Now()))
		}
		d.logEpochs.updateEpochs(udp.Now(), d.client.Directory)
		select {
		case call := <-d.calls:
			call(udp.Now())
		case <-timeout:
		case <-ctx.Done():
			return nil
		}
	}
}

func (d *directoryDriver) deliverMessage(handler link.MessageHandler, from link.Address, message []byte) bool {
	select {
	case d.calls <- func(now timeline.Instant) { handler.HandleMessage(now, from, message) }:
		return true
	default:
		return false
	}
}

// callDirectory starts an operation on the driver's goroutine and waits for its callback.
func callDirectory[T any](ctx context.Context, d *directoryDriver, start func(timeline.Instant, func(T, error))) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	select {
	case d.calls <- func(now timeline.Instant) { start(now, func(value T, err error) { results <- result{value, err} }) }:
	case <-ctx.Done():
	}
	select {
	case received := <-results:
		return received.value, received.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// getWriter returns the client for a write that ends with ctx.
func (d *directoryDriver) getWriter(ctx context.Context, now timeline.Instant) *floorclient.Directory {
	caller := floorclient.Caller{IsCanceled: func() bool { return ctx.Err() != nil }}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		caller.Deadline = now.Add(time.Until(deadline))
	}
	return d.client.WithCaller(caller)
}

func (d *directoryDriver) CreateClass(ctx context.Context, requested directory.ClassRecord) (api.Class, error) {
	record, err := callDirectory(ctx, d, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		d.getWriter(ctx, now).CreateRecord(now, requested, done)
	})
	if errors.Is(err, floorclient.ErrClassExists) {
		err = nil
	}
	return store.ConvertRecord(record), err
}

func (d *directoryDriver) PlaceClass(ctx context.Context, name string, route link.ClassRoute) (directory.ClassRecord, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		d.getWriter(ctx, now).PlaceClass(now, name, route, done)
	})
}

func (d *directoryDriver) ListClasses(ctx context.Context) ([]api.Class, error) {
	records, err := callDirectory(ctx, d, func(now timeline.Instant, done func([]directory.ClassRecord, error)) {
		d.client.MergeSessionTime(d.sessionClock.GetLastSessionTime())
		d.client.SetSessionClock(d.sessionClock.Merge(0))
		d.client.ListClasses(now, func(records []directory.ClassRecord, err error) {
			// A gateway admits nobody before its first list, unless it has inherited the clock.
			sessionTime := d.sessionClock.Merge(d.client.MergeSessionTime(0))
			if err == nil {
				d.courseBans.Store(new(d.client.GetLastCourseBans()))
			}
			if d.listStore != nil {
				list := storedClassList{CourseBans: d.client.GetLastCourseBans()}
				list.Records, list.Digest = d.client.GetLastList()
				d.listStore.recordRead(list, sessionTime, readUptime())
			}
			done(records, err)
		})
	})
	return convertRecords(records), err
}

// inheritClasses starts the use of store, and returns what classListStore.inheritList does.
func (d *directoryDriver) inheritClasses(store *classListStore, stored []storedClassList) ([]api.Class, time.Duration) {
	d.listStore = store
	if store == nil {
		return nil, 0
	}
	records, sessionTime := store.inheritList(stored, readUptime())
	if records != nil {
		d.courseBans.Store(&stored[0].CourseBans)
	}
	return convertRecords(records), sessionTime
}

func (d *directoryDriver) getCourseBans() directory.CourseBans {
	if bans := d.courseBans.Load(); bans != nil {
		return *bans
	}
	return nil
}

func convertRecords(records []directory.ClassRecord) (classes []api.Class) {
	for _, record := range records {
		classes = append(classes, store.ConvertRecord(record))
	}
	return classes
}

func (d *directoryDriver) EndClass(ctx context.Context, name string, id class.ID) (found bool, err error) {
	_, err = callDirectory(ctx, d, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		d.getWriter(ctx, now).EndClassByID(now, name, id, httpapi.GetActor(ctx), done)
	})
	if errors.Is(err, floorclient.ErrClassNotFound) || errors.Is(err, floorclient.ErrClassName) {
		return false, nil
	}
	return err == nil, err
}

func (d *directoryDriver) EndAbandonedClass(ctx context.Context, running api.Class, lifecycle class.Lifecycle) error {
	record := directory.ClassRecord{Name: running.Name, Route: running.GetRoute()}
	record.Schedule.StartTimeoutSeconds, record.Schedule.AwayTimeoutSeconds = running.StartTimeoutSeconds, running.AwayTimeoutSeconds
	if !running.ScheduledStart.IsZero() {
		record.Schedule.StartUnixSeconds = running.ScheduledStart.Unix()
	}
	_, err := callDirectory(ctx, d, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		d.getWriter(ctx, now).EndAbandonedClass(now, record, lifecycle, httpapi.GetActor(ctx), done)
	})
	return err
}

func (d *directoryDriver) CancelPendingEnds(ctx context.Context, record directory.ClassRecord) error {
	_, err := callDirectory(ctx, d, func(now timeline.Instant, done func(struct{}, error)) {
		d.getWriter(ctx, now).CancelPendingEnds(now, record, func(_ timeline.Instant, err error) { done(struct{}{}, err) })
	})
	return err
}

func (d *directoryDriver) SubmitRequest(ctx context.Context, route link.ClassRoute, request class.Request) error {
	_, err := callDirectory(ctx, d, func(now timeline.Instant, done func(struct{}, error)) {
		d.getWriter(ctx, now).SubmitRequestAs(now, route, httpapi.GetActor(ctx), request, func(err error) { done(struct{}{}, err) })
	})
	if errors.Is(err, floorclient.ErrRefused) {
		return store.ErrRefused
	}
	return err
}

func (d *directoryDriver) RunCommand(ctx context.Context, command directory.Command) (directory.Result, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func(directory.Result, error)) {
		d.getWriter(ctx, now).RunCommand(now, command, done)
	})
}

func (d *directoryDriver) CommitErasure(ctx context.Context, route link.ClassRoute, erasure floor.Erasure) error {
	_, err := callDirectory(ctx, d, func(now timeline.Instant, done func(struct{}, error)) {
		d.getWriter(ctx, now).CommitErasure(now, route, erasure, func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (d *directoryDriver) ReadLifecycle(ctx context.Context, route link.ClassRoute) (floor.LifecycleReport, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func(floor.LifecycleReport, error)) {
		d.client.ReadLifecycle(now, route, done)
	})
}

func (d *directoryDriver) WriteSlide(ctx context.Context, route link.ClassRoute, write floor.SlideWrite) (floor.SlideProgress, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func(floor.SlideProgress, error)) {
		d.getWriter(ctx, now).WriteSlide(now, route, write, done)
	})
}

func (d *directoryDriver) WriteQuizzes(ctx context.Context, route link.ClassRoute, write floor.QuizzesWrite) (int, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func(int, error)) {
		d.getWriter(ctx, now).WriteQuizzes(now, route, write, done)
	})
}

func (d *directoryDriver) LookupClass(ctx context.Context, name string, id class.ID) (directory.ClassRecord, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		d.client.LookupClassByID(now, name, id, done)
	})
}

func (d *directoryDriver) ReadFile(ctx context.Context, route link.ClassRoute, file floor.FileID) ([]byte, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func([]byte, error)) { d.client.ReadFile(now, route, file, done) })
}

func (d *directoryDriver) ListEndedClasses(ctx context.Context, query directory.EndedQuery) ([]directory.ClassRecord, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func([]directory.ClassRecord, error)) {
		d.client.ListEndedClasses(now, query, done)
	})
}

func (d *directoryDriver) DeleteClass(ctx context.Context, record directory.ClassRecord) error {
	_, err := callDirectory(ctx, d, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		d.getWriter(ctx, now).DeleteClass(now, record, httpapi.GetActor(ctx), done)
	})
	if errors.Is(err, floorclient.ErrRefused) {
		return store.ErrRefused
	}
	return err
}
