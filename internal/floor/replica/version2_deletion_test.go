package replica

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
)

func TestDeletionOfFormat2IsListed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 46, 1, 0)
	g := c.addGateway(50)
	_, err := g.createClass("physics")
	requireSuccess(t, err)
	record, err := g.runByName(g.EndClass, "physics")
	requireSuccess(t, err)
	deletion := floor.Batch{Version2ReportDeletions: []class.ID{record.Route.ID}}
	c.nodes[1].groups[record.Route.Shard].queueProposal(link.Address{Node: 1}, floor.EncodeBody(&deletion))
	c.kernel.RunFor(time.Second)
	upgraded := c.addGateway(51)
	for range 15 {
		c.kernel.RunFor(time.Second)
		upgraded.listClasses()
	}
	if _, err := upgraded.readFile(record.Route, floor.FirstAttendanceFile); !errors.Is(err, floorclient.ErrNoFile) {
		t.Fatalf("reading the attendance has error %v, expected ErrNoFile", err)
	}
	record, err = upgraded.runByName(upgraded.LookupClass, "physics")
	if requireSuccess(t, err); !record.IsDeleted {
		t.Error("the record lacks IsDeleted")
	}
}
