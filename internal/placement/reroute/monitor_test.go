package reroute

import (
	"testing"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

func TestSilentCoreIsKeptWhileItMayHaveTheTeacher(t *testing.T) {
	const classID, silentCore, liveCore = 7, 1, 2
	northCore, northRelay := []placement.Node{{ID: silentCore, Region: "north"}}, []placement.Node{{ID: 3, Region: "north"}}
	for name, test := range map[string]struct {
		cores, reportingRelays []placement.Node
		listed                 []RequiredCore
		isRequired             bool
	}{
		"an idle class, and only the core is silent": {northCore, northRelay, nil, false},
		"an idle class, and the region is silent":    {northCore, nil, nil, true},
		"the teacher is at the live core":            {northCore, nil, []RequiredCore{{classID, liveCore}}, false},
		"the live core misses the teacher":           {northCore, northRelay, []RequiredCore{{classID, silentCore}}, true},
		"the core has left the cluster":              {nil, nil, []RequiredCore{{classID, silentCore}}, false},
	} {
		monitor := NewMonitor(nil, nil, func() (*placement.Topology, []placement.Node) {
			return &placement.Topology{Cores: test.cores}, test.reportingRelays
		})
		monitor.HandleMessage(1, link.Address{Node: liveCore}, NewAliveMessage(test.listed))
		route := link.ClassRoute{ID: classID, Cores: link.Cores{silentCore, liveCore}}
		if isRequired := monitor.isCoreRequired(1, route, silentCore); isRequired != test.isRequired {
			t.Errorf("%s: isCoreRequired = %t", name, isRequired)
		}
	}
}
