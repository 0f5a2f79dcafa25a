package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/wire"
)

func TestViewerWhoFailsOverJustAfterAReloadIsRenewed(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	hasRelayList := false
	viewer := c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, participant.Config{
		Relays:        []link.NodeID{firstRelay, secondRelay},
		HandleRenewal: func(notice *wire.Notice) { hasRelayList = hasRelayList || len(notice.Relays) > 0 },
	})
	viewer.waitUntilPlaying()
	c.relays[1].RenewAll(viewer.host.GetInstant())
	c.processes[firstRelay].Kill()
	c.waitUntil("the viewer has a list of relays", 5*time.Second, func() bool { return hasRelayList })
}

func TestViewerWithTheLatestPhaseAsksAGatewayWithinTenSeconds(t *testing.T) {
	const latestPhaseSession = 996
	c, _ := startClass(t, clusterOptions{})
	c.sessionCount = latestPhaseSession - 1
	hasAsked := false
	config := participant.Config{Relays: []link.NodeID{firstRelay}, CheckTicket: func() { hasAsked = true }}
	c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, config).waitUntilPlaying()
	c.processes[firstRelay].Kill()
	c.waitUntil("the viewer asks a gateway", 10*time.Second, func() bool { return hasAsked })
}

func TestViewerAsksAGatewayEarlyOnlyIfNoNodeAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		killedNodes   []link.NodeID
		expectedCount int
	}{
		"relay": {[]link.NodeID{firstRelay}, 1},
		"cores": {[]link.NodeID{firstCore, secondCore}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClass(t, clusterOptions{})
			checkCount := 0
			config := participant.Config{Relays: []link.NodeID{firstRelay}, CheckTicket: func() { checkCount++ }}
			c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, config).waitUntilPlaying()
			for _, node := range test.killedNodes {
				c.processes[node].Kill()
			}
			if c.RunFor(2500 * time.Millisecond); checkCount != test.expectedCount {
				t.Errorf("checkCount = %d after 2.5s, expected %d", checkCount, test.expectedCount)
			}
		})
	}
}
