package transport

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestTeachersAndDialsAreComputedBeforeStudents(t *testing.T) {
	var queue computeQueue
	var added []*connection
	for _, identity := range []*link.Identity{{Role: link.RoleStudent}, {Role: link.RoleTeacher}, {Role: link.RoleStudent}, nil} {
		added = append(added, &connection{setup: &setup{identity: identity}})
		queue.addConnection(added[len(added)-1])
	}
	if expected := []*connection{added[1], added[3], added[0], added[2]}; !slices.Equal(queue.connections, expected) {
		t.Errorf("the queue is %v, expected %v", queue.connections, expected)
	}
}

type alwaysDueTimer struct{}

func (alwaysDueTimer) Advance(now timeline.Instant) timeline.Instant { return now }

func TestLoopThatIsAlwaysBehindCompletesHandshakes(t *testing.T) {
	server := startServer(t, ServerConfig{})
	busy := server.loops[0].NewEndpoint(DialConfig{})
	callOnLoop(t, busy, func() { busy.timer = alwaysDueTimer{} })
	startClient(t).connectTo(t, server)
}
