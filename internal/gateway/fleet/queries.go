package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

const (
	// QueryTimeout covers a handshake with a node in another region.
	QueryTimeout = 2 * time.Second
	// querySlotCount bounds the concurrent queries without a route, because each can need two TLS handshakes, which share the CPU.
	querySlotCount = 32
	// querySlotTimeout frees the slot of a query that still waits, so that dead nodes delay the others little.
	querySlotTimeout = 150 * time.Millisecond
)

// MarkLaggingReplicas takes the leader's word. A follower cannot see its lag while the news of each commit waits behind the entries.
func MarkLaggingReplicas(nodes []api.NodeStatus) {
	for _, node := range nodes {
		for index := 0; node.Report != nil && index < len(node.Report.Replicas); index++ {
			follower := &node.Report.Replicas[index]
			namesFollower := func(leader status.Replica) bool {
				return leader.Group == follower.Group && slices.Contains(leader.LaggingFollowers, node.ID)
			}
			if follower.IsServing && slices.ContainsFunc(nodes, func(other api.NodeStatus) bool {
				return other.ID == follower.Leader && other.Report != nil && slices.ContainsFunc(other.Report.Replicas, namesFollower)
			}) {
				node.Report.IsReady, follower.IsServing, follower.State = false, false, "catching up"
			}
		}
	}
}

// GetRecorder returns an empty report for a silent node, and for another role.
func GetRecorder(node api.NodeStatus) *status.Recorder {
	if node.Report == nil || node.Report.Recorder == nil {
		return &status.Recorder{}
	}
	return node.Report.Recorder
}

// QueryRole asks every node with role for its report.
func (f *Fleet) QueryRole(ctx context.Context, role config.Role) []api.NodeStatus {
	return f.QueryNodes(ctx, f.GetCluster(), status.Query{}, role)
}

// QueryNode asks one node for its report. It fails once ctx is canceled.
type QueryNode func(ctx context.Context, node link.NodeID, query status.Query) (*status.Report, error)

// QueryNodes asks the nodes that have one of roles. Each gets the whole QueryTimeout from the start of its own query,
// whatever the deadline of ctx, because a missing report is shown as a dead node.
func (f *Fleet) QueryNodes(ctx context.Context, cluster *config.Cluster, query status.Query, roles ...config.Role) []api.NodeStatus {
	var nodes []api.NodeStatus
	for _, role := range roles {
		for _, n := range cluster.GetNodes(role) {
			nodes = append(nodes, api.NodeStatus{
				ID: n.ID, Name: n.Name, Role: string(role), Region: n.Region, Machine: n.Machine, WorkerCount: n.GetWorkerCount(),
			})
		}
	}
	var group sync.WaitGroup
	slots := make(chan struct{}, querySlotCount)
	for index := range nodes {
		releaseSlot := func() {}
		if f.HasQueryRoute == nil || !f.HasQueryRoute(nodes[index].ID) {
			slots <- struct{}{}
			releaseSlot = sync.OnceFunc(func() { <-slots })
		}
		group.Go(func() {
			defer releaseSlot()
			defer time.AfterFunc(querySlotTimeout, releaseSlot).Stop()
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), QueryTimeout)
			defer cancel()
			// The only error is silence, which a nil report expresses.
			nodes[index].Report, _ = f.QueryNode(ctx, nodes[index].ID, query)
		})
	}
	group.Wait()
	return nodes
}
