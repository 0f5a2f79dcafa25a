package node

import (
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor"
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
	if newSettings(p.self, files, p.members.GetRoster()).nodes[honest.ID] == nil {
		t.Error("the relay no longer admits the honest gateway")
	}
}

// createGatewayCluster returns a new cluster directory with two gateways.
func createGatewayCluster(t *testing.T) (file *config.Cluster, honest, stolen config.Node) {
	machine := config.Machine{Name: "m1", Region: "north", Address: netip.MustParseAddr("10.0.0.1")}
	nodes, directory := config.LayOutNodes([]config.Machine{machine}, 7000, 1), t.TempDir()
	path := filepath.Join(directory, config.FileName)
	_, err := config.Initialize(directory, nodes, config.LayOutFloor(nodes, 1))
	if err == nil {
		_, err = config.AddNodes(path, machine, []config.Role{config.RoleGateway}, 7000, 1)
	}
	if err == nil {
		file, err = config.Load(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	gateways := file.GetNodes(config.RoleGateway)
	return file, *gateways[0], *gateways[1]
}

// loadSecretsWithout returns the secrets of the first gateway that remains of file without the node deletedID.
func loadSecretsWithout(t *testing.T, file *config.Cluster, deletedID link.NodeID) *config.Secrets {
	edited := file.Clone()
	edited.Nodes = slices.DeleteFunc(edited.Nodes, func(node config.Node) bool { return node.ID == deletedID })
	secrets, err := edited.LoadSecrets(edited.GetNodes(config.RoleGateway)[0])
	if err != nil {
		t.Fatal(err)
	}
	return secrets
}

func TestOnlyTheAuthorityChangesTheGatewaysOfANode(t *testing.T) {
	file, honest, stolen := createGatewayCluster(t)
	secrets, deletion := loadSecretsWithout(t, file, 0), loadSecretsWithout(t, file, stolen.ID).GatewayList.Signed
	reverted := loadSecretsWithout(t, file, 0).GatewayList.Signed
	foreignFile, foreignGateway, _ := createGatewayCluster(t)
	foreignList := loadSecretsWithout(t, foreignFile, foreignGateway.ID).GatewayList.Signed
	forgeries := map[string]func(*syncReply, *membership.Roster){
		"revocation":    func(_ *syncReply, r *membership.Roster) { r.RevokedCertificates = [][32]byte{honest.Fingerprint} },
		"omission":      func(_ *syncReply, r *membership.Roster) { r.Members = r.Members[1:] },
		"expiry":        func(_ *syncReply, r *membership.Roster) { r.Members[0].Status = membership.StatusExpired },
		"other address": func(_ *syncReply, r *membership.Roster) { r.Members[0].ControlAddress = "10.0.0.2:1" },
		"other role":    func(_ *syncReply, r *membership.Roster) { r.Members[0].Role = string(config.RoleRelay) },
		"other gateway": func(_ *syncReply, r *membership.Roster) {
			r.Members = append(r.Members, newTestRoster(newTestNode(999, config.RoleGateway, 1)).Members...)
		},
		"other authority": func(reply *syncReply, _ *membership.Roster) { reply.GatewayLists = [][]byte{foreignList} },
	}
	for name, forgeReply := range forgeries {
		for fileName, ownFile := range map[string]*config.Cluster{"fixed": file, "enrolled": {}} {
			t.Run(name+"/"+fileName, func(t *testing.T) {
				roster, files := newTestRoster(honest, stolen), newFileSettings(ownFile, &config.Secrets{}, listedNodes{})
				p := &process{self: &config.Node{Role: config.RoleRelay}, members: enrolment.NewFollower(&membership.Roster{})}
				p.secrets = secrets
				p.clock, p.logger, roster.Revision = &p.members.Clock, slog.New(slog.DiscardHandler), 1
				deliverReply := func(sender config.Node, reply *syncReply) {
					p.handleSyncReply(link.Address{Node: sender.ID}, membershipPort, floor.EncodeBody(reply))
				}
				checkGateways := func(expected ...config.Node) {
					t.Helper()
					p.settings.Store(p.mergeSettings(files))
					if actual := p.settings.Load().gateways; !slices.EqualFunc(actual, expected, func(a *config.Node, b config.Node) bool {
						return a.Fingerprint == b.Fingerprint && a.ControlAddress == b.ControlAddress
					}) {
						t.Fatalf("gateways = %+v, expected %+v", actual, expected)
					}
				}
				p.addGatewayLists(secrets.GatewayList.Signed)
				checkGateways(honest, stolen)

				forged := &syncReply{Update: &membership.Update{Roster: *newTestRoster(honest, stolen)}}
				forged.Update.Roster.Revision = 1 << 63
				forgeReply(forged, &forged.Update.Roster)
				deliverReply(stolen, forged)
				checkGateways(honest, stolen)

				deliverReply(honest, &syncReply{GatewayLists: [][]byte{deletion}})
				deliverReply(stolen, &syncReply{Roster: &forged.Update.Roster, GatewayLists: [][]byte{secrets.GatewayList.Signed}})
				deliverReply(honest, &syncReply{Roster: roster, GatewayLists: [][]byte{reverted}})
				checkGateways(honest)
				if revision := p.members.GetRoster().Revision; revision != roster.Revision {
					t.Errorf("the roster has revision %d, expected the honest gateway's %d", revision, roster.Revision)
				}
			})
		}
	}
}

func TestGatewayReportsADeletionThatNoExportHasSigned(t *testing.T) {
	file, honest, stolen := createGatewayCluster(t)
	outputDirectory := t.TempDir()
	_, err := config.ExportMachine(filepath.Join(file.SecretsDirectory, "..", config.FileName), honest.Machine, outputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	file.SecretsDirectory = filepath.Join(outputDirectory, "secrets")
	for deletedID, expectedCount := range map[link.NodeID]int{0: 0, stolen.ID: 1} {
		edited := file.Clone()
		edited.Nodes = slices.DeleteFunc(edited.Nodes, func(node config.Node) bool { return node.ID == deletedID })
		p := &process{self: &honest, secrets: loadSecretsWithout(t, file, deletedID)}
		p.settings.Store(newSettings(p.self, newFileSettings(edited, p.secrets, listedNodes{}), &membership.Roster{}))
		if problems := p.findMembershipProblems(); len(problems) != expectedCount {
			t.Errorf("problems without node %d = %q, expected %d", deletedID, problems, expectedCount)
		}
	}
}
