package scenario

import (
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

func TestLinksVaryWithinTheirClassUntilTheEnd(t *testing.T) {
	plan := Expand(parseOrFail(t, `
duration: 10m
links: {bad: 1}
link_variation: {interval: 30s, end: 5m}
classes: [{viewers: 20, link_changes: [{at: 41s, duration: 2s, down: {cap: 100000}}]}]`))
	if periods := plan.Clients[0].LinkPeriods; len(periods) != 0 {
		t.Errorf("the teacher's link has the periods %v, expected none", periods)
	}
	for index := 1; index < len(plan.Clients); index++ {
		accessLink, downlinks := plan.Clients[index].NewLink(), map[netem.Params]bool{}
		for at := time.Duration(0); at < plan.Scenario.Duration; at += 10 * time.Second {
			up, down := accessLink.Up.GetParams(at), accessLink.Down.GetParams(at)
			downlinks[down] = true
			if lossRate := down.GetMeanLossRate(); lossRate < 0.25 || lossRate > 0.4 || down.LossRate == 0 || down.BurstLossRate == 0 {
				t.Errorf("downlink = %+v, expected 25 to 40%% loss of both kinds", down)
			}
			if up.BitsPerSecond >= down.BitsPerSecond || up.BitsPerSecond < down.BitsPerSecond/2 {
				t.Errorf("uplink cap = %d, expected from half of %d to less than that", up.BitsPerSecond, down.BitsPerSecond)
			}
		}
		if changedCap := accessLink.Down.GetParams(42 * time.Second).BitsPerSecond; len(downlinks) != 10 || changedCap != 100_000 {
			t.Errorf("client %d has %d downlinks and a changed cap of %d, expected 10 and 100000", index, len(downlinks), changedCap)
		}
	}
}

func TestInvalidLinkVariationIsRejected(t *testing.T) {
	keys := map[string]string{"{interval: 0s..5s}": "interval", "{end: 5s}": "interval", "{interval: 5s, end: 1h}": "end"}
	for variation, key := range keys {
		_, err := Parse([]byte("classes: [{viewers: 1}]\nlink_variation: " + variation))
		if err == nil || !strings.Contains(err.Error(), "link_variation."+key) {
			t.Errorf("error of %s = %v, expected one that names %s", variation, err, key)
		}
	}
}
