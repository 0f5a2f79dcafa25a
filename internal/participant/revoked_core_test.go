package participant

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// dialRecorder holds the connections that are not closed. A connection's ID is its node's.
type dialRecorder map[link.ConnID]bool

func (r dialRecorder) Dial(target link.Address, _ link.ClassRoute) link.ConnID {
	r[link.ConnID(target.Node)] = true
	return link.ConnID(target.Node)
}

func (r dialRecorder) Close(conn link.ConnID)    { delete(r, conn) }
func (dialRecorder) IsAnswered(link.ConnID) bool { return false }
func (dialRecorder) Send(link.ConnID, [][]byte)  {}

func TestTeacherClosesARevokedCoreThatRanksBest(t *testing.T) {
	network, now := dialRecorder{}, timeline.Instant(1)
	teacher := New(Config{Identity: link.Identity{Role: link.RoleTeacher, Class: link.ClassRoute{Cores: link.Cores{1, 2}}}}, network, nil)
	if teacher.Advance(now); !network[1] {
		t.Fatal("core 1 was not dialed")
	}
	cores := []wire.Endpoint{{Node: 1}, {Node: 2, Address: "192.0.2.2:7000"}, {}}
	teacher.handleNotice(now, &wire.Notice{Cores: cores, RevokedNodes: []link.NodeID{1}})
	if teacher.Advance(now.Add(time.Second)); network[1] {
		t.Error("the connection to the revoked core 1 is not closed")
	}
}

func TestTeacherKeepsAnAddedCoreThatAnotherNodeHasNotLoaded(t *testing.T) {
	network, now := dialRecorder{}, timeline.Instant(1)
	teacher := New(Config{Identity: link.Identity{Role: link.RoleTeacher, Class: link.ClassRoute{Cores: link.Cores{1, 2}}}}, network, nil)
	first, added := wire.Endpoint{Node: 1, Address: "192.0.2.1:7000"}, wire.Endpoint{Node: 3, Address: "192.0.2.3:7000"}
	teacher.Advance(now)
	teacher.handleNotice(now, &wire.Notice{Generation: 1, Cores: []wire.Endpoint{first, added, {}}})
	if teacher.Advance(now.Add(time.Second)); !network[3] {
		t.Fatal("core 3 was not dialed")
	}
	teacher.handleNotice(now.Add(time.Second), &wire.Notice{Generation: 1, Cores: []wire.Endpoint{first, {Node: added.Node}, {}}})
	if teacher.Advance(now.Add(1100 * time.Millisecond)); !network[3] {
		t.Error("the connection to the added core 3 is closed")
	}
}

func startTeacher(network link.Network, cores link.Cores) *Participant {
	teacher := New(Config{Identity: link.Identity{Role: link.RoleTeacher, Class: link.ClassRoute{Cores: cores}}}, network, nil)
	teacher.Advance(1)
	return teacher
}

func TestTeacherClosesACoreThatIsRevokedAfterItsReplacement(t *testing.T) {
	network, now := dialRecorder{}, timeline.Instant(1)
	teacher := startTeacher(network, link.Cores{1})
	notice := wire.Notice{Generation: 1, Cores: []wire.Endpoint{{Node: 3, Address: "192.0.2.3:7000"}, {}, {}}}
	teacher.handleNotice(now, &notice)
	notice.RevokedNodes = []link.NodeID{1}
	teacher.handleNotice(now, &notice)
	if teacher.Advance(now.Add(time.Second)); network[1] || !network[3] {
		t.Errorf("connections = %v, expected only core 3", network)
	}
}

func TestTeacherReturnsToAnOnlyCoreWhoseEntryIsRestored(t *testing.T) {
	network, now := dialRecorder{}, timeline.Instant(1)
	teacher := startTeacher(network, link.Cores{1})
	notice := wire.Notice{Cores: []wire.Endpoint{{Node: 1, Address: "192.0.2.1:7000"}, {}, {}}}
	teacher.handleNotice(now, &notice)
	teacher.HandleTicketStatus(now, true, []link.NodeID{1})
	if teacher.Advance(now.Add(time.Second)); network[1] {
		t.Error("the core that a gateway reports as revoked is not closed")
	}
	teacher.handleNotice(now.Add(time.Second), &notice)
	if teacher.Advance(now.Add(2 * time.Second)); !network[1] {
		t.Error("the restored core is not dialed")
	}
}

func TestNewAddressOfACoreRestartsItsDial(t *testing.T) {
	network, now := dialRecorder{}, timeline.Instant(1)
	teacher := startTeacher(network, link.Cores{1})
	for index, address := range []string{"192.0.2.1:7000", "192.0.2.1:7000", "192.0.2.1:7001"} {
		// Only a new dial sets the element again.
		delete(network, 1)
		teacher.handleNotice(now, &wire.Notice{Cores: []wire.Endpoint{{Node: 1, Address: address}, {}, {}}})
		if teacher.Advance(now); network[1] != (index != 1) {
			t.Errorf("after notice %d, isDialed = %t", index, network[1])
		}
	}
}

func TestCoreThatRevokesItselfCannotCrashTheClient(t *testing.T) {
	network, now := dialRecorder{}, timeline.Instant(1)
	teacher := startTeacher(network, link.Cores{1})
	teacher.HandleOpen(now, 1, nil)
	notice := wire.Notice{Cores: []wire.Endpoint{{Node: 1}, {}, {}}, RevokedNodes: []link.NodeID{1}}
	datagram := wire.AppendNotice(wire.AppendHeader(nil, wire.Header{PacketNumber: 1}), &notice)
	// The malformed chunk is counted on the connection's session.
	teacher.HandleDatagram(now, 1, wire.AppendBody(datagram, wire.ChunkNotice, []byte{0xff}))
	if teacher.Advance(now); network[1] {
		t.Error("the revoked core is not closed")
	}
}
