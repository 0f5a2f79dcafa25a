package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// limitedMesh drops each message over maxSize, as the real mesh does, and passes each further fragment of a response to handleFragment.
type limitedMesh struct {
	link.Mesh
	maxSize        int
	handleFragment func(send func())
}

func (m *limitedMesh) Send(to link.Address, data []byte) {
	var response partResponse
	message, _ := floor.ParseMessage(data)
	switch {
	case len(data) > m.maxSize:
	case message.Kind == floor.MessageParts && floor.DecodeBody(message.Body, &response) == nil &&
		response.Fragment != nil && response.Fragment.Position.Index > 0:
		m.handleFragment(func() { m.Mesh.Send(to, data) })
	default:
		m.Mesh.Send(to, data)
	}
}

func TestReplicaCatchesUpWithAPartThatExceedsAMessage(t *testing.T) {
	t.Parallel()
	const strokeCount, pointCount, maxMessageSize = 25_000, 175, maxFragmentSize + 1<<10
	var state class.State
	for id := range uint64(strokeCount) {
		state.Board.Apply(&class.BoardOperation{Kind: class.BoardDraw, StrokeID: id + 1, Width: 2, Points: make([]class.Point, pointCount)})
	}
	data := class.AppendState(floor.EncodeBody(struct{}{}), &state)
	if len(data) <= maxMessageSize {
		t.Fatalf("the part has %d bytes, expected over %d", len(data), maxMessageSize)
	}
	for name, injectFault := range map[string]func(c *testCluster, send func()){
		"no fault":            func(_ *testCluster, send func()) { send() },
		"a lost fragment":     func(*testCluster, func()) {},
		"a repeated fragment": func(_ *testCluster, send func()) { send(); send() },
		"a lost response": func(c *testCluster, _ func()) {
			clear(c.nodes[c.findLeader()].groups[0].partResponses.byPeer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 43, 3, 1)
			c.setIsolated(3, true, true)
			hasInjected := false
			handleFragment := func(send func()) {
				if hasInjected {
					send()
					return
				}
				hasInjected = true
				injectFault(c, send)
			}
			c.addLargeClasses(1)
			c.kernel.RunFor(time.Second)
			index := c.nodes[c.findLeader()].groups[0].appliedIndex
			for _, id := range []link.NodeID{1, 2} {
				node := c.nodes[id]
				node.mesh = &limitedMesh{Mesh: node.mesh, maxSize: maxMessageSize, handleFragment: handleFragment}
				_, err := node.groups[0].machine.RestorePart(&floor.Part{ID: 100, Index: index, Data: data})
				requireSuccess(t, err)
			}
			c.setIsolated(3, false, false)
			c.requireEqualReplicas()
			c.kernel.RunFor(responseRetention + time.Second)
			if retained := c.nodes[c.findLeader()].groups[0].partResponses.byPeer; len(retained) > 0 || !hasInjected {
				t.Errorf("the leader retains %d responses, and hasInjected = %v", len(retained), hasInjected)
			}
		})
	}
}
