package node

import (
	"crypto/x509"
	"net/netip"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/placement"
)

func newTestNode(id link.NodeID, role config.Role, port uint16) config.Node {
	return config.Node{ID: id, Role: role, Fingerprint: auth.Fingerprint{byte(id)},
		MediaAddress: netip.AddrPortFrom(netip.IPv6Loopback(), port)}
}

func newTestRoster(nodes ...config.Node) *membership.Roster {
	roster := &membership.Roster{}
	for _, node := range nodes {
		member := membership.Member{ID: node.ID, Description: node.GetDescription(), Status: membership.StatusActive}
		if node.IsEnrolled() {
			member.TokenID = 1
		}
		roster.Members = append(roster.Members, member)
	}
	return roster
}

func newTestProcess(role config.Role, roster *membership.Roster) *process {
	p := &process{self: &config.Node{Role: role}}
	p.settings.Store(newSettings(&config.Node{Role: config.RoleRelay}, fileSettings{file: &config.Cluster{}}, roster))
	return p
}

func TestSettingsMergeTheClusterFileWithTheRoster(t *testing.T) {
	kept, deleted, added := newTestNode(1, config.RoleCore, 1), newTestNode(2, config.RoleCore, 2), newTestNode(3, config.RoleCore, 3)
	before := newFileSettings(&config.Cluster{Nodes: []config.Node{kept, deleted}}, &config.Secrets{}, listedNodes{})
	files := newFileSettings(&config.Cluster{Nodes: []config.Node{kept}}, &config.Secrets{}, before.listedNodes)
	roster := newTestRoster(newTestNode(1, config.RoleCore, 9), deleted, added)
	for _, role := range []config.Role{config.RoleRelay, config.RoleGateway} {
		s := newSettings(&config.Node{Role: role}, files, roster)
		if s.nodes[deleted.ID] != nil || !slices.Equal(s.revokedNodes, []link.NodeID{deleted.ID}) {
			t.Errorf("%s: revoked nodes = %v, expected only the core that has left the cluster file", role, s.revokedNodes)
		}
		if isAdmitted := s.nodes[added.ID] != nil; isAdmitted == (role == config.RoleGateway) {
			t.Errorf("%s: the admission of a fixed node that only the roster has is %t", role, isAdmitted)
		}
		if moved := s.nodes[kept.ID]; moved.GetPublicMediaAddress().Port() != 9 || s.getFallbackAddress(moved) != kept.MediaAddress {
			t.Errorf("%s: node = %+v, expected the registered address, and the file's as the fallback", role, moved)
		}
	}
}

func TestOnlyAClusterFileWithoutARevokedEntryRevokesWhatItHasLost(t *testing.T) {
	original, replacement := newTestNode(1, config.RoleFloor, 1), newTestNode(1, config.RoleFloor, 1)
	replacement.Fingerprint[0]++
	loadFile := func(node config.Node, former fileSettings) fileSettings {
		return newFileSettings(&config.Cluster{Nodes: []config.Node{node}}, &config.Secrets{}, former.listedNodes)
	}
	replaced, roster := loadFile(replacement, loadFile(original, fileSettings{})), &membership.Roster{}
	if changes := replaced.listPendingRevocations(roster); len(changes) != 1 || changes[0].Member.Fingerprint != original.Fingerprint {
		t.Fatalf("changes = %+v, expected the revocation of the original certificate", changes)
	}
	roster.RevokedCertificates = [][32]byte{original.Fingerprint}
	reverted := loadFile(original, replaced)
	if changes := append(replaced.listPendingRevocations(roster), reverted.listPendingRevocations(roster)...); len(changes) > 0 {
		t.Errorf("changes = %+v, expected none", changes)
	}
	if nodes := newSettings(&config.Node{Role: config.RoleCore}, reverted, roster).nodes; len(nodes) > 0 {
		t.Errorf("nodes = %v, expected none", nodes)
	}
}

func TestClusterFileRevokesOnlyTheNodesWhoseAdditionItFollows(t *testing.T) {
	newFile := func(lastID link.NodeID, ids ...link.NodeID) *config.Cluster {
		file := &config.Cluster{LastNodeID: lastID}
		for _, id := range ids {
			file.Nodes = append(file.Nodes, newTestNode(id, config.RoleRelay, 1))
		}
		return file
	}
	type files = []*config.Cluster
	for name, c := range map[string]struct {
		files    files
		expected []link.NodeID
	}{
		"copy before the first addition":  {files{newFile(0, 1, 2), newFile(4, 1, 2, 3, 4), newFile(0, 1, 2)}, nil},
		"copy before the second addition": {files{newFile(4, 1, 2, 3, 4), newFile(3, 1, 2, 3)}, nil},
		"deletion of the newest nodes":    {files{newFile(0, 1, 2), newFile(4, 1, 2, 3, 4), newFile(4, 1, 2)}, []link.NodeID{3, 4}},
		"deletion without last_node_id":   {files{newFile(0, 1, 2, 3), newFile(0, 1, 2)}, []link.NodeID{3}},
		"deletion and loss of the field":  {files{newFile(3, 1, 2, 3), newFile(0, 1, 3)}, []link.NodeID{2}},
		"deletion in an old copy":         {files{newFile(0, 1, 2), newFile(3, 1, 2, 3), newFile(0, 1)}, []link.NodeID{2}},
		"deletion after an old copy":      {files{newFile(3, 1, 2, 3), newFile(0, 1, 2), newFile(3, 1, 2)}, []link.NodeID{3}},
		"deletion together with addition": {files{newFile(0, 1, 2), newFile(3, 1, 3)}, []link.NodeID{2}},
	} {
		var settings fileSettings
		for _, file := range c.files {
			settings = newFileSettings(file, &config.Secrets{}, settings.listedNodes)
		}
		var revoked []link.NodeID
		for _, change := range settings.listPendingRevocations(&membership.Roster{}) {
			revoked = append(revoked, link.NodeID(change.Member.Fingerprint[0]))
		}
		if slices.Sort(revoked); !slices.Equal(revoked, c.expected) {
			t.Errorf("%s: revoked nodes = %v, expected %v", name, revoked, c.expected)
		}
	}
}

func TestMemberCertificateNeedsThePinnedKeyAndRoleAndExpiresByTheRostersTime(t *testing.T) {
	now := time.Now()
	issuer, _ := auth.NewClientCertificate(now)
	own, _ := auth.NewClientCertificate(now)
	relay, longAgo := newTestNode(membership.FirstEnrolledID, config.RoleRelay, 1), now.Add(-2*auth.MemberCertificateLifetime)
	relay.KeyDigest = auth.GetKeyDigest(own.Leaf)
	for name, c := range map[string]struct {
		id                 link.NodeID
		role               string
		holder             *x509.Certificate
		issuedAt, rosterAt time.Time
		isValid            bool
	}{
		"fresh":                    {relay.ID, "relay", own.Leaf, now, now, true},
		"expired without a quorum": {relay.ID, "relay", own.Leaf, longAgo, longAgo, true},
		"expired":                  {relay.ID, "relay", own.Leaf, longAgo, now, false},
		"other role":               {relay.ID, "core", own.Leaf, now, now, false},
		"other key":                {relay.ID, "relay", issuer.Leaf, now, now, false},
		"ID of a floor node":       {1, "floor", own.Leaf, now, now, false},
	} {
		roster := newTestRoster(newTestNode(1, config.RoleFloor, 0), relay)
		roster.UnixSeconds = uint32(c.rosterAt.Unix())
		chain, err := auth.IssueMemberChain(&issuer, c.id, c.role, c.holder.PublicKey, c.issuedAt)
		if err != nil {
			t.Fatal(err)
		}
		certificate, _ := x509.ParseCertificate(chain[0])
		if err := newTestProcess(config.RoleCore, roster).verifyMember(c.id, certificate); (err == nil) != c.isValid {
			t.Errorf("%s: verifyMember returned %v", name, err)
		}
	}
}

func TestRelayCannotActInAnotherRole(t *testing.T) {
	const relayID, coreID, gatewayID, recorderID = 1, 2, 3, 4
	roster := newTestRoster(newTestNode(relayID, config.RoleRelay, 1), newTestNode(coreID, config.RoleCore, 2),
		newTestNode(gatewayID, config.RoleGateway, 3), newTestNode(recorderID, config.RoleRecorder, 4))
	encodeRequest := func(role link.Role, kind class.RequestKind) []byte {
		command := floor.NewCommand(&link.Identity{Role: role}, &class.Request{Kind: kind})
		return floor.EncodeMessage(floor.MessageProposal, 0, &floor.Batch{Commands: []floor.Command{command}, LogEpoch: 1})
	}
	forwardMessage := func(message []byte) []byte {
		return floor.EncodeMessage(floor.MessageForwarded, 0, &floor.ForwardedMessage{Message: message})
	}
	hand, end := encodeRequest(link.RoleStudent, class.RequestRaiseHand), encodeRequest(link.RoleNode, class.RequestEnd)
	ban := encodeRequest(link.RoleModerator, class.RequestBan)
	encodeVisits := func(visits *attendance.VisitReport) []byte {
		command := floor.NewCommand(&link.Identity{Role: link.RoleNode}, &class.Request{Kind: class.RequestRecordAttendance})
		command.Visits = visits
		return floor.EncodeMessage(floor.MessageProposal, 0, &floor.Batch{Commands: []floor.Command{command}})
	}
	for name, c := range map[string]struct {
		receiver    config.Role
		port        uint8
		message     []byte
		isPermitted bool
	}{
		"hand":           {config.RoleFloor, 0, hand, true},
		"forwarded hand": {config.RoleFloor, 0, forwardMessage(hand), true},
		"teacher":        {config.RoleFloor, 0, encodeRequest(link.RoleTeacher, class.RequestLowerAllHands), false},
		"moderator":      {config.RoleFloor, 0, ban, false},
		"forwarded ban":  {config.RoleFloor, 0, forwardMessage(ban), false},
		"relay's visits": {config.RoleFloor, 0, encodeVisits(&attendance.VisitReport{IsRelay: true}), true},
		"core's visits":  {config.RoleFloor, 0, encodeVisits(&attendance.VisitReport{}), false},
		"end":            {config.RoleFloor, 0, end, false},
		"forwarded end":  {config.RoleFloor, 0, forwardMessage(end), false},
		"tick":           {config.RoleFloor, 0, floor.EncodeMessage(floor.MessageProposal, 0, &floor.Batch{IsTick: true}), false},
		"Raft":           {config.RoleFloor, 0, floor.NewMessageHeader(floor.MessageRaft, 0), false},
		"directory":      {config.RoleFloor, 0, floor.EncodeMessage(floor.MessageProposal, floor.DirectoryGroup, &floor.Batch{}), false},
		"own load":       {config.RoleGateway, loadReportPort, placement.AppendReports(nil, placement.Report{Relay: relayID}), true},
		"other load":     {config.RoleGateway, loadReportPort, placement.AppendReports(nil, placement.Report{Relay: 7}), false},
		"session clock":  {config.RoleGateway, sessionClockPort, []byte{1}, false},
	} {
		p := newTestProcess(c.receiver, roster)
		if p.proofKey.Store(wholeKeys.GetProofKey()); c.receiver == config.RoleFloor {
			proof := signRequest(&link.Identity{Role: link.RoleStudent}, class.Request{Kind: class.RequestRaiseHand})
			c.message = link.AttachProofs(c.message, []link.Proof{proof})
		}
		if (p.filterMessage(relayID, c.port, c.message) != nil) != c.isPermitted || p.filterMessage(gatewayID, c.port, c.message) == nil {
			t.Errorf("%s: expected the permission %t for a relay, and true for a gateway", name, c.isPermitted)
		}
	}
	identity := link.Identity{Role: link.RoleNode, Node: relayID, Class: link.ClassRoute{Cores: link.Cores{coreID, relayID}}}
	if err := newTestProcess(config.RoleCore, roster).checkTicketNodes(&identity); err != nil ||
		slices.Contains(identity.Class.Cores[:], relayID) {
		t.Errorf("a relay's ticket has the cores %v and the error %v, expected neither the relay nor an error", identity.Class.Cores, err)
	}
	identity = link.Identity{Role: link.RoleNode, Node: recorderID, Class: link.ClassRoute{Cores: link.Cores{coreID, recorderID}}}
	if newTestProcess(config.RoleCore, roster).checkTicketNodes(&identity) == nil {
		t.Error("a recorder passes for a core")
	}
}
