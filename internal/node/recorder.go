package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recorder"
	"zuhra.academy/classroom/internal/recorder/archive"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/relay"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	archiveInterval = time.Second
	// maxReportedUnsavedCount bounds status.Recorder.UnsavedClasses.
	maxReportedUnsavedCount = 100
	// maxReportedErrorLength bounds an element of status.Recorder.StoreErrors, which can join the errors of many objects.
	maxReportedErrorLength = 500
	// These bound status.Recorder.PendingRemovals and status.Recorder.UnknownClasses.
	maxReportedRemovalCount, maxReportedUnknownCount = 10, 1000
)

// recorderProcess holds the parts of a recorder. Only the goroutine of endpoint uses machine.
type recorderProcess struct {
	machine  *recorder.Recorder
	endpoint *transport.Endpoint
	archive  *archive.Archive
}

// startRecorder runs the recorder behind a relay worker of its own, so that it gets the stream with a relay's redundancy and failover.
func (p *process) startRecorder(ctx context.Context) (role, error) {
	recordings, err := p.openArchive()
	if err != nil {
		return role{}, fmt.Errorf("open the store of recordings: %w", err)
	}
	server, err := transport.Listen(transport.ServerConfig{
		Node: p.self.ID, Address: netip.AddrPortFrom(p.self.GetControlListenAddress().Addr(), 0), WorkerCount: recorder.CapturePort + 1,
		Certificate: p.secrets.Certificate, VerifyNode: p.verifyNode, IsMember: p.isMember, Resolve: p.resolveNode,
		OpenTicket: func(string) (transport.Admission, error) {
			return transport.Admission{}, errors.New("a recorder accepts no connection")
		},
		NewPoller: func() (udp.Poller, error) { return udp.NewPoller(udp.Options{WakeInterval: relayWakeInterval}) },
	})
	if err != nil {
		return role{}, err
	}
	relayEndpoint := server.GetEndpoint(recorder.RelayPort)
	worker := relay.NewWorker(relay.Config{
		Self: link.Address{Node: p.self.ID}, WorkerCount: 1, GetParents: p.getRecorderParents, RunJob: newJobRunner(ctx, relayEndpoint),
		// Without shards the worker reports no attendance, so floor control never waits for it.
		Floor: floorclient.Config{Sign: p.secrets.Tickets.SignMessage}, CoreKeys: p.secrets.Tickets,
	}, relayEndpoint, p.mesh.GetPort(recorder.RelayPort))
	relayEndpoint.Attach(worker)
	r := &recorderProcess{endpoint: server.GetEndpoint(recorder.CapturePort), archive: recordings}
	r.machine = recorder.New(recorder.Config{
		Self: p.self.ID, Floor: p.getFloorConfig(), Archive: recordings, Incarnation: rand.Uint64(),
		GetUnixTime: func(timeline.Instant) time.Time { return p.clock.GetTime() },
	}, r.endpoint, p.mesh.GetPort(recorder.CapturePort), p.mesh.GetPort(recorder.DirectoryPort))
	r.endpoint.Attach(r.machine)
	p.flushRecordings = r.flushRecordings
	p.mesh.Start(func(from link.Address, port uint8, message []byte) bool {
		if port == recording.QueryPort {
			sender := p.settings.Load().nodes[from.Node]
			return sender != nil && sender.Role == config.RoleGateway && recordings.HandleQuery(from, message)
		}
		if port == recorder.ArchivePort {
			return recordings.HandleMessage(from, message)
		}
		return (port == recorder.CapturePort || port == recorder.DirectoryPort) &&
			r.endpoint.Post(func(now timeline.Instant) { r.machine.GetMessageHandler(port).HandleMessage(now, from, message) })
	})
	p.startTask(ctx, server.Run)
	p.startTask(ctx, recordings.Run)
	p.startTask(ctx, adjustGCPercent)
	return role{
		isReady: func() bool { return true },
		inspect: r.fillReport,
		getStats: func(context.Context) (map[string]any, error) {
			return map[string]any{"recorder": recordings.GetStatus().Stats}, nil
		},
		getStatus: func(context.Context) (any, error) { return flattenStats(recordings.GetStatus().Stats), nil },
	}, nil
}

func (p *process) openArchive() (_ *archive.Archive, err error) {
	bucket := p.getCluster().RecordingBucket
	options := archive.Config{
		IsShared: bucket != config.Bucket{}, Mesh: p.mesh.GetPort(recorder.ArchivePort), Interval: archiveInterval, Logger: p.logger,
		GetPeers: func() (peers []link.Address) {
			for _, id := range p.getCluster().GetNodeIDs(config.RoleRecorder) {
				if id != p.self.ID {
					peers = append(peers, link.Address{Node: id, Port: recorder.ArchivePort})
				}
			}
			return peers
		},
	}
	spool, err := archive.OpenDirectory(filepath.Join(p.getCluster().GetDataDirectory(p.self), archive.SpoolDirectory))
	if err != nil {
		return nil, err
	}
	options.Spool = &spool
	if options.IsShared {
		options.EarlierStore = new(archive.NewDirectoryStore(p.getCluster().GetDataDirectory(p.self)))
		options.Store, err = archive.OpenBucket(bucket.Endpoint, bucket.Region, bucket.Name)
	} else {
		options.Store, err = archive.OpenDirectory(p.getCluster().GetDataDirectory(p.self))
	}
	return archive.New(options), err
}

func (p *process) isRecorder(id link.NodeID) bool {
	node := p.settings.Load().nodes[id]
	return node != nil && node.Role == config.RoleRecorder
}

func (p *process) getRecorderParents(route link.ClassRoute) []link.NodeID {
	return recorder.ListParents(p.getTopology(), route)
}

// flushRecordings writes the open segments to the store or the spool, or gives up after DrainTimeout.
func (r *recorderProcess) flushRecordings(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, DrainTimeout)
	defer cancel()
	// This fails only if ctx ends, which ends the loop too.
	_ = r.endpoint.Call(ctx, func(timeline.Instant) { r.machine.FlushSegments() })
	for r.archive.GetStatus().QueuedBytes > 0 && ctx.Err() == nil {
		time.Sleep(drainPollInterval)
	}
}

func (r *recorderProcess) fillReport(ctx context.Context, _ status.Query, report *status.Report) error {
	stored, described := r.archive.GetStatus(), &status.Recorder{}
	if err := r.endpoint.Call(ctx, func(now timeline.Instant) {
		described.ReceivedClasses, described.SubscribedClasses = r.machine.ListReceivedClasses(now), r.machine.ListSubscribedClasses(now)
	}); err != nil {
		return err
	}
	if stored.WriteError != nil {
		described.WriteError = stored.WriteError.Error()
	}
	for _, err := range stored.StoreErrors {
		described.StoreErrors = append(described.StoreErrors, fmt.Sprintf("%.*s", maxReportedErrorLength, err))
	}
	for _, id := range slices.Sorted(maps.Keys(stored.UnsavedSince)) {
		described.UnsavedClasses = append(described.UnsavedClasses,
			status.UnsavedClass{Class: id, AgeSeconds: int(time.Since(stored.UnsavedSince[id]).Seconds())})
	}
	slices.SortStableFunc(described.UnsavedClasses, func(a, b status.UnsavedClass) int { return b.AgeSeconds - a.AgeSeconds })
	described.UnsavedClasses = described.UnsavedClasses[:min(len(described.UnsavedClasses), maxReportedUnsavedCount)]
	described.PendingRemovals = describeRemovals(r.archive.ListPendingRemovals())
	described.UnknownClasses = stored.UnknownClasses[:min(len(stored.UnknownClasses), maxReportedUnknownCount)]
	report.Recorder = described
	return nil
}

func describeRemovals(removals map[class.ID]archive.PendingRemoval) (described []status.PendingRemoval) {
	for _, id := range slices.Sorted(maps.Keys(removals)) {
		pending := status.PendingRemoval{Class: id, AgeSeconds: int(time.Since(removals[id].Since).Seconds())}
		if err := removals[id].Err; err != nil {
			pending.Error = err.Error()
		}
		described = append(described, pending)
	}
	slices.SortStableFunc(described, func(a, b status.PendingRemoval) int { return b.AgeSeconds - a.AgeSeconds })
	return described[:min(len(described), maxReportedRemovalCount)]
}

// getRecordingMetrics counts the classes that are not being recorded. Gateways export it, because the recorders may be down.
func (p *process) getRecordingMetrics() []prometheus.Metric {
	if p.listInterruptedRecordings == nil {
		return nil
	}
	description := prometheus.NewDesc("classroom_recording_interrupted", "The number of classes that no recorder is recording.", nil, nil)
	count := len(p.listInterruptedRecordings())
	return []prometheus.Metric{prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(count))}
}

// listRecordersByDistance starts with the recorders of this node's region.
func (p *process) listRecordersByDistance() (ids []link.NodeID) {
	for _, node := range p.getCluster().GetNodes(config.RoleRecorder) {
		if node.Region == p.self.Region {
			ids = slices.Insert(ids, 0, node.ID)
		} else {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func (d *directoryDriver) SetRecording(ctx context.Context, record floordirectory.ClassRecord) (floordirectory.ClassRecord, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func(floordirectory.ClassRecord, error)) {
		d.getWriter(ctx, now).SetRecording(now, record, done)
	})
}

func (d *directoryDriver) ReleaseEvents(ctx context.Context, route link.ClassRoute) error {
	_, err := callDirectory(ctx, d, func(now timeline.Instant, done func(struct{}, error)) {
		d.getWriter(ctx, now).ReleaseEvents(now, route, func(err error) { done(struct{}{}, err) })
	})
	return err
}
