package actor

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// unansweredNetwork accepts dials, which never open.
type unansweredNetwork struct{ lastConn link.ConnID }

func (n *unansweredNetwork) Dial(link.Address, link.ClassRoute) link.ConnID {
	n.lastConn++
	return n.lastConn
}

func (*unansweredNetwork) IsAnswered(link.ConnID) bool { return false }
func (*unansweredNetwork) Send(link.ConnID, [][]byte)  {}
func (*unansweredNetwork) Close(link.ConnID)           {}

func TestViewerRunsUntilTheEndOfTheDrainButCountsOnlyForTheScenario(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 10s\nlinks: {clean: 1}\nclasses: [{viewers: 1}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	plan := scenario.Expand(s)
	for _, drainDuration := range []time.Duration{0, 3 * time.Second} {
		population, client := NewPopulation(plan), &plan.Clients[1]
		population.SetDrainDuration(drainDuration)
		viewer, now := population.NewGroup(trueOrigin).NewActor(client), toTrueTime(client.JoinAt)
		viewer.Start(now, participant.Config{Relays: []link.NodeID{1}}, new(unansweredNetwork))
		for deadline := now; deadline != timeline.Never; deadline = viewer.Advance(now) {
			now = deadline
		}
		if expected := toTrueTime(s.Duration + drainDuration); now != expected {
			t.Errorf("drain of %v: the last call was at %d, expected %d", drainDuration, now, expected)
		}
		if seconds := population.Finish().Counters.ViewerSeconds; seconds != (s.Duration - client.JoinAt).Seconds() {
			t.Errorf("drain of %v: ViewerSeconds = %v for a join at %v", drainDuration, seconds, client.JoinAt)
		}
	}
}
