package relay

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// twoParents is the network of a worker whose second parent has the connection parentConn+1.
type twoParents struct {
	*harness
	dialed []link.ConnID
}

func (n *twoParents) Dial(target link.Address, _ link.ClassRoute) link.ConnID {
	n.dialed = append(n.dialed, parentConn+link.ConnID(target.Node-1))
	return n.dialed[len(n.dialed)-1]
}

func (*twoParents) Send(link.ConnID, [][]byte) {}

func TestTeacherAgeGrowsInALoopOfRelays(t *testing.T) {
	h := &harness{now: 100e6, viewers: make([]scriptedViewer, 1)}
	network := &twoParents{harness: h}
	h.worker = NewWorker(Config{WorkerCount: 1, GetParents: func(link.ClassRoute) []link.NodeID { return []link.NodeID{1, 2} }},
		network, nil)
	h.worker.HandleOpen(h.now, 1, &link.Identity{Class: link.ClassRoute{ID: 1}, Role: link.RoleStudent, User: "zuhra"})
	h.worker.HandleDatagram(h.now, 1, wire.AppendSubscription(h.startDatagram(0), &wire.Subscription{Version: 1, Active: true}))
	h.worker.Advance(h.now)
	relayed, lostAt := h.worker.classes[0], h.now
	for packetNumber := range uint32(time.Second / wire.HeartbeatInterval) {
		h.now = h.now.Add(wire.HeartbeatInterval)
		for _, conn := range network.dialed {
			h.worker.HandleOpen(h.now, conn, nil)
		}
		network.dialed = nil
		// The first parent is a core without the teacher. The second returns this relay's previous heartbeat.
		header := wire.AppendHeader(nil, wire.Header{PacketNumber: packetNumber})
		h.worker.HandleDatagram(h.now, parentConn+1, wire.AppendHeartbeat(header, &relayed.heartbeat))
		h.worker.HandleDatagram(h.now, parentConn,
			wire.AppendHeartbeat(header, &wire.Heartbeat{Time: timeline.ClassTime(h.now), TeacherAge: h.now.Sub(lostAt)}))
		h.worker.Advance(h.now)
	}
	if age := relayed.heartbeat.TeacherAge; age != time.Second {
		t.Errorf("TeacherAge = %v, expected the core's 1s", age)
	}
}
