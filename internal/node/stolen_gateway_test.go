package node

import (
	"errors"
	"testing"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

func TestStolenGatewayCannotRevokeTheOthersAtANode(t *testing.T) {
	honest, stolen := newTestNode(1, config.RoleGateway, 1), newTestNode(2, config.RoleGateway, 2)
	files := newFileSettings(&config.Cluster{Nodes: []config.Node{honest, stolen}}, &config.Secrets{}, listedNodes{})
	roster := newTestRoster(honest, stolen)
	p := &process{self: &config.Node{Role: config.RoleRelay}, members: enrolment.NewFollower(roster)}
	p.clock = &p.members.Clock
	p.settings.Store(newSettings(p.self, files, roster))
	forged := membership.Update{Roster: *roster}
	forged.Roster.Revision, forged.Roster.RevokedCertificates = 1, [][32]byte{honest.Fingerprint}
	if !p.handleSyncReply(link.Address{Node: stolen.ID}, membershipPort, floor.EncodeBody(&syncReply{Update: &forged})) {
		t.Fatal("the reply is malformed")
	}
	var err error
	if newSettings(p.self, files, p.members.GetRoster()).nodes[honest.ID] == nil {
		err = errors.New("the relay no longer admits the honest gateway")
	}
	knownbug.ExpectFailure(t, "K111", err)
}
