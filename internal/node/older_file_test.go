package node

import (
	"testing"

	"zuhra.academy/classroom/internal/config"
)

func TestFileFromBeforeAnAdditionExcludesTheAddedNodeNowhere(t *testing.T) {
	kept, added := newTestNode(1, config.RoleCore, 1), newTestNode(2, config.RoleCore, 2)
	current := newFileSettings(&config.Cluster{LastNodeID: added.ID, Nodes: []config.Node{kept, added}}, &config.Secrets{}, listedNodes{})
	older := newFileSettings(&config.Cluster{Nodes: []config.Node{kept}}, &config.Secrets{}, current.listedNodes)
	deletion := newFileSettings(&config.Cluster{LastNodeID: added.ID, Nodes: []config.Node{kept}}, &config.Secrets{}, older.listedNodes)
	for _, role := range []config.Role{config.RoleFloor, config.RoleCore, config.RoleRelay, config.RoleRecorder, config.RoleGateway} {
		s := newSettings(&config.Node{Role: role}, older, newTestRoster(kept, added))
		// A gateway admits only the fixed nodes of its own file, and status names it.
		if isAdmitted := s.nodes[added.ID] != nil; isAdmitted == (role == config.RoleGateway) || len(s.revokedNodes) > 0 {
			t.Errorf("%s with the older file: isAdmitted = %t, revokedNodes = %v", role, isAdmitted, s.revokedNodes)
		}
		s = newSettings(&config.Node{Role: role}, deletion, newTestRoster(kept, added))
		if isAdmitted := s.nodes[added.ID] != nil; isAdmitted || len(s.revokedNodes) != 1 {
			t.Errorf("%s after the deletion: isAdmitted = %t, revokedNodes = %v", role, isAdmitted, s.revokedNodes)
		}
	}
}
