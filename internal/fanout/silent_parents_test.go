package fanout

import (
	"testing"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestOnlyAMeasuredCleanLinkReportsASilentParent(t *testing.T) {
	const now, node = timeline.Instant(1e6), 300
	for name, test := range map[string]struct {
		subscription wire.Subscription
		isExpected   bool
	}{
		"clean":      {wire.Subscription{SilentParent: node, CapacityKbps: 2000, LossPercent: 1}, true},
		"lossy":      {wire.Subscription{SilentParent: node, CapacityKbps: 2000, LossPercent: 5}, false},
		"unmeasured": {wire.Subscription{SilentParent: node}, false},
		"same index": {wire.Subscription{SilentParent: node + 256, CapacityKbps: 2000}, false},
	} {
		var parents silentParents
		parents.addReport(now, &test.subscription)
		if isSilent := parents.containsNode(now, node); isSilent != test.isExpected {
			t.Errorf("%s: containsNode = %t, expected %t", name, isSilent, test.isExpected)
		}
		if parents.containsNode(now.Add(silenceReportLifetime), node) || parents.containsNode(now, 0) {
			t.Errorf("%s: an expired report or node 0 counts as silent", name)
		}
	}
}
