package node

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

func TestOnlyIssuedIDsCountAsRevoked(t *testing.T) {
	loadCores := func(lastNodeID link.NodeID, ids ...link.NodeID) *settings {
		var cluster config.Cluster
		for _, id := range ids {
			cluster.Nodes = append(cluster.Nodes, config.Node{ID: id, Role: config.RoleCore})
		}
		return newSettings(&cluster, &config.Secrets{LastNodeID: lastNodeID})
	}
	if revoked := loadCores(4, 1, 3).revokedNodes; !slices.Equal(revoked, []link.NodeID{4, 2}) {
		t.Errorf("after a start, revoked = %v, expected [4 2]", revoked)
	}
	if revoked := loadCores(0, 1).findRevokedNodes(loadCores(0, 1, 2), 0); !slices.Equal(revoked, []link.NodeID{2}) {
		t.Errorf("after a reload without the last ID, revoked = %v, expected [2]", revoked)
	}
	revoked := loadCores(0, 900).findRevokedNodes(loadCores(0, 1, 900), 0)
	if len(revoked) != wire.MaxRevokedNodeCount || revoked[0] != 1 {
		t.Errorf("with many gaps, revoked = %v, expected %d IDs from 1 on", revoked, wire.MaxRevokedNodeCount)
	}
}
