package fleet

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

func TestOnlyDeadNodesOfALargeClusterLackAReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, deadCount, handshakeCPUTime = 1000, 200, 5 * time.Millisecond
		var cluster config.Cluster
		for id := range link.NodeID(nodeCount) {
			cluster.Nodes = append(cluster.Nodes, config.Node{ID: id + 1, Role: config.RoleRelay})
		}
		var handshakeCount atomic.Int64
		f := &Fleet{Config: Config{QueryNode: func(ctx context.Context, id link.NodeID, _ status.Query) (*status.Report, error) {
			if id <= deadCount {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			// Concurrent handshakes share one CPU.
			defer handshakeCount.Add(-1)
			time.Sleep(time.Duration(handshakeCount.Add(1)) * handshakeCPUTime)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return &status.Report{}, nil
		}}}
		for _, node := range f.QueryNodes(t.Context(), &cluster, status.Query{}, config.RoleRelay) {
			if hasReport := node.Report != nil; hasReport != (node.ID > deadCount) {
				t.Fatalf("node %d: hasReport = %t, expected a report from exactly the nodes above %d", node.ID, hasReport, deadCount)
			}
		}
	})
}

func TestQueriesWithARouteTakeOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTripTime = 100 * time.Millisecond
		var cluster config.Cluster
		for id := range link.NodeID(1000) {
			cluster.Nodes = append(cluster.Nodes, config.Node{ID: id + 1, Role: config.RoleRelay})
		}
		f := &Fleet{Config: Config{
			HasQueryRoute: func(link.NodeID) bool { return true },
			QueryNode: func(context.Context, link.NodeID, status.Query) (*status.Report, error) {
				time.Sleep(roundTripTime)
				return &status.Report{}, nil
			},
		}}
		start := time.Now()
		if f.QueryNodes(t.Context(), &cluster, status.Query{}, config.RoleRelay); time.Since(start) != roundTripTime {
			t.Errorf("the queries took %v, expected %v", time.Since(start), roundTripTime)
		}
	})
}
