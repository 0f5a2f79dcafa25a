package node

import (
	"context"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/floor/replica"
	"zuhra.academy/classroom/internal/link"
)

// floorStats also counts the Raft groups of one floor node.
type floorStats struct {
	replica.ServerStats
	Capacity                                        floorCapacity
	GroupCount, LedGroupCount, LeaderlessGroupCount int
	// UnavailableGroupCount counts the replicas that wait, catch up or have a stalled disk.
	UnavailableGroupCount int
	// ClusterGroupCount includes the groups without a replica on this node.
	ClusterGroupCount int
}

func (p *process) startFloor(ctx context.Context) (role, error) {
	authorization, err := DeriveAuthorization(p.secrets)
	if err != nil {
		return role{}, err
	}
	dataDirectory := p.getCluster().GetDataDirectory(p.self)
	capacity := p.startCapacityMonitor(ctx, dataDirectory)
	server, err := replica.Open(replica.Config{
		Self:      p.self.ID,
		Shards:    p.getCluster().Floor.Shards,
		Directory: p.getCluster().Floor.Directory,
		Logger:    p.logger,

		HasPredecessor:    p.self.HasPredecessor,
		Generation:        p.self.Generation,
		ObserveConditions: capacity.observeConditions,
	}, dataDirectory, p.mesh.GetPort(0))
	if err != nil {
		return role{}, fmt.Errorf("open data directory %s: %w", dataDirectory, err)
	}
	p.startTask(ctx, server.Run)
	p.startTask(ctx, server.WatchDisk)
	p.startTask(ctx, scaleProcessors)
	p.mesh.Start(func(from link.Address, _ uint8, message []byte) bool {
		server.Deliver(from, message)
		return true
	})
	tombstones := p.openTombstones()
	return role{
		floorCommands: newFloorCommandHandler(server, authorization, p.logger),
		inspect: func(_ context.Context, query status.Query, report *status.Report) error {
			tombstones.AnswerQuery(query, report)
			report.FullResource = capacity.getFullResource()
			report.DamagedStores = replica.ListDamagedStores(dataDirectory)
			for _, group := range server.GetStatus() {
				report.Replicas = append(report.Replicas, status.Replica{
					Group:     uint8(group.Group),
					Leader:    group.Leader,
					Term:      group.Term,
					IsServing: group.State == replica.StateServing && group.Leader != 0,
					State:     group.DescribeState(),

					LaggingFollowers: group.LaggingFollowers,
					DifferingClasses: group.DifferingClasses,
				})
			}
			return nil
		},
		isReady: func() bool {
			groups := server.GetStatus()
			return !slices.ContainsFunc(
				groups,
				func(group replica.GroupStatus) bool { return group.Leader == 0 || group.State != replica.StateServing },
			)
		},
		getStats: func(context.Context) (map[string]any, error) {
			stats := floorStats{ServerStats: server.GetStats(), Capacity: *capacity.latest.Load()}
			stats.ClusterGroupCount = len(p.getCluster().Floor.Shards) + 1
			for _, group := range server.GetStatus() {
				stats.GroupCount++
				if group.State != replica.StateServing {
					stats.UnavailableGroupCount++
				}
				if group.IsLeader {
					stats.LedGroupCount++
				} else if group.Leader == 0 {
					stats.LeaderlessGroupCount++
				}
			}
			return map[string]any{"floor": stats}, nil
		},
		getStatus: func(context.Context) (any, error) { return server.GetStatus(), nil },
	}, nil
}
