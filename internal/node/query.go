package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// Every node receives queries on queryPort, and a gateway their reports on reportPort. Both are above
	// the highest worker index.
	queryPort  = 254
	reportPort = 253

	queryQueueLength = 16
	// queryRetryInterval repeats a query that a reconnection lost.
	queryRetryInterval = 500 * time.Millisecond
	// rateInterval is the period over which a node measures its CPU time and traffic.
	rateInterval = 2 * time.Second
)

// queryMessage is a query or, with the same ID, its report.
type queryMessage struct {
	ID     uint64         `json:"id"`
	Query  status.Query   `json:"query,omitzero"`
	Report *status.Report `json:"report,omitempty"`
	// Origin and Target are set if a second gateway forwards the query of the gateway Origin to the node Target, and the report back.
	Origin link.NodeID `json:"origin,omitempty"`
	Target link.NodeID `json:"target,omitempty"`
}

type receivedQuery struct {
	from    link.NodeID
	message queryMessage
}

// queryService is both ends of the operator's queries. They travel on the mesh, so they need no further
// port or credential, and nothing is sent while nobody asks.
type queryService struct {
	received chan receivedQuery
	// waiters maps a query's ID to the chan *status.Report of its caller.
	waiters sync.Map
	// drainRequested is closed by the first query with Drain.
	drainRequested chan struct{}
	requestDrain   func()
	isDraining     atomic.Bool
	drained        drainedNodes
	routes         queryRoutes
}

// version is set by the Makefile.
var version = "development"

// GetVersion returns the commit from which the program was built.
func GetVersion() string { return version }

// registerQueryPorts must precede the start of the mesh.
func (p *process) registerQueryPorts() {
	q := &p.queries
	q.received, q.drainRequested = make(chan receivedQuery, queryQueueLength), make(chan struct{})
	q.requestDrain = sync.OnceFunc(func() { close(q.drainRequested) })
	p.mesh.HandlePort(queryPort, func(from link.Address, _ uint8, data []byte) bool {
		query := receivedQuery{from: from.Node}
		if sender := p.settings.Load().nodes[from.Node]; sender == nil || sender.Role != config.RoleGateway ||
			json.Unmarshal(data, &query.message) != nil {
			return false
		}
		if target := query.message.Target; target != 0 && target != p.self.ID {
			p.mesh.GetPort(queryPort).Send(link.Address{Node: target, Port: queryPort}, data)
			return true
		}
		select {
		case q.received <- query:
			return true
		default:
			return false
		}
	})
	p.mesh.HandlePort(reportPort, func(_ link.Address, _ uint8, data []byte) bool {
		var message queryMessage
		if json.Unmarshal(data, &message) != nil || message.Report == nil {
			return false
		}
		if message.Origin != p.self.ID && p.hasRole(message.Origin, config.RoleGateway) {
			p.mesh.GetPort(reportPort).Send(link.Address{Node: message.Origin, Port: reportPort}, data)
		} else if waiter, isWaiting := q.waiters.LoadAndDelete(message.ID); isWaiting {
			waiter.(chan *status.Report) <- message.Report
		}
		return true
	})
}

func (p *process) sendQueryMessage(to link.Address, message queryMessage) error {
	data, err := json.Marshal(message)
	if err == nil {
		p.mesh.GetPort(to.Port).Send(to, data)
	}
	return err
}

// queryNode implements fleet.QueryNode. Only the first attempt uses queryRoutes, because the other gateway may have failed.
func (p *process) queryNode(ctx context.Context, node link.NodeID, query status.Query) (*status.Report, error) {
	message, reports := queryMessage{ID: rand.Uint64(), Query: query}, make(chan *status.Report, 1)
	p.queries.waiters.Store(message.ID, reports)
	defer p.queries.waiters.Delete(message.ID)
	message.Origin, message.Target = p.self.ID, node
	nextHop := p.queries.routes.findGateway(time.Now(), node)
	if nextHop == 0 || nextHop == p.self.ID {
		nextHop = node
	}
	for ; ; nextHop = node {
		if err := p.sendQueryMessage(link.Address{Node: nextHop, Port: queryPort}, message); err != nil {
			return nil, err
		}
		select {
		case report := <-reports:
			return report, nil
		case <-time.After(queryRetryInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// openTombstones returns the copy of the tombstones with which a floor node or a gateway answers status.Query.Tombstones.
func (p *process) openTombstones() *erasure.Copy {
	return erasure.OpenCopy(p.getCluster().GetDataDirectory(p.self)+erasure.CopySuffix, p.logger)
}

// usageSample is the node's cumulative use of the CPU and the network.
type usageSample struct {
	takenAt   time.Time
	cpuTime   time.Duration
	sentBytes uint64
}

// getCPUTime returns the process's time in user and kernel mode.
func getCPUTime() time.Duration {
	var usage syscall.Rusage
	// The call fails only for invalid arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func takeUsageSample(ctx context.Context, started role) usageSample {
	sample := usageSample{takenAt: time.Now(), cpuTime: getCPUTime()}
	if started.getSentBytes != nil {
		sample.sentBytes = started.getSentBytes(ctx)
	}
	return sample
}

// answerQueries runs until ctx is canceled. A node whose event loop is stuck does not answer.
func (p *process) answerQueries(ctx context.Context, started role) error {
	ticker := time.NewTicker(rateInterval)
	defer ticker.Stop()
	first := takeUsageSample(ctx, started)
	previous, rates := first, status.Report{}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			sample := takeUsageSample(ctx, started)
			seconds := sample.takenAt.Sub(previous.takenAt).Seconds()
			rates.CPUCores = (sample.cpuTime - previous.cpuTime).Seconds() / seconds
			rates.SentMbps = float64(sample.sentBytes-min(previous.sentBytes, sample.sentBytes)) * 8 / 1e6 / seconds
			previous = sample
		case query := <-p.queries.received:
			if id := query.message.Query.DrainedNode; id != 0 {
				p.recordDrain(ctx, id)
			}
			report := rates
			report.DrainedNodes = p.queries.drained.listIDs()
			report.UptimeSeconds = int64(time.Since(first.takenAt).Seconds())
			if err := p.fillReport(ctx, started, query.message.Query, &report); err != nil {
				continue
			}
			if err := p.sendQueryMessage(link.Address{Node: query.from, Port: reportPort},
				queryMessage{ID: query.message.ID, Origin: query.message.Origin, Report: &report}); err != nil {
				return err
			}
			if query.message.Query.Drain && p.startDrain != nil {
				p.logger.Info("drain requested", "gateway", query.from)
				// An idle node exits at once, and its report must leave first.
				time.AfterFunc(queryRetryInterval, p.queries.requestDrain)
			}
		}
	}
}

func (p *process) fillReport(ctx context.Context, started role, query status.Query, report *status.Report) error {
	report.Version, report.IsReady, report.IsDraining = GetVersion(), started.isReady(), p.queries.isDraining.Load()
	report.HasFailedReload, report.Settings = p.hasFailedReload.Load(), p.settings.Load().file.GetSettings(p.self.Role)
	report.TokenKeys, report.ExpiryUnixSeconds = p.settings.Load().tokenKeyDigest, p.getCluster().GetExpiryUnixSeconds(time.Now())
	report.WebhookKeys = config.GetWebhookKeyDigest(p.settings.Load().webhook.Keys)
	report.TLSCertificate = config.GetCertificateDigest(p.settings.Load().publicCertificate)
	report.CredentialProblems = p.findCredentialProblems(time.Now())
	report.TicketKeys, report.ProofKey = p.secrets.GetTicketKeyIDs(), p.proofKey.Load().GetDigest()
	if started.inspect == nil {
		return nil
	}
	err := started.inspect(ctx, query, report)
	for index := range report.Connections {
		report.Connections[index].Node = p.self.Name
	}
	return err
}

func (m *mediaServer[Stats]) inspectMachines(ctx context.Context, query status.Query, report *status.Report) error {
	parts := make([]status.Report, len(m.machines))
	for index, machine := range m.machines {
		if err := m.server.GetEndpoint(index).Call(ctx, func(now timeline.Instant) {
			parts[index] = machine.Inspect(now, query)
		}); err != nil {
			return fmt.Errorf("inspect worker %d: %w", index, err)
		}
		report.Branches = status.MergeBranches(report.Branches, parts[index].Branches)
		report.Connections = append(report.Connections, parts[index].Connections...)
		report.Exclusion = cmp.Or(report.Exclusion, parts[index].Exclusion)
	}
	return nil
}

// audienceStats sums a node's classes, so that the metrics need no label per class.
type audienceStats struct {
	ViewerCount, OnTimeCount, StandbyCount int
	// OrphanedClassCount counts the classes with viewers and without a fresh heartbeat.
	OrphanedClassCount int
}

func (m *mediaServer[Stats]) getAudienceStats(ctx context.Context) (stats audienceStats, err error) {
	var report status.Report
	err = m.inspectMachines(ctx, status.Query{}, &report)
	for _, branch := range report.Branches {
		stats.ViewerCount += branch.ViewerCount
		stats.OnTimeCount += branch.OnTimeCount
		stats.StandbyCount += branch.StandbyCount
		if branch.ViewerCount+branch.StandbyCount > 0 && branch.IsOrphaned() {
			stats.OrphanedClassCount++
		}
	}
	return stats, err
}
