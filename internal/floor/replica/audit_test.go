package replica

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func requireAuditRecords(t *testing.T, gateway *testGateway, expected ...string) {
	t.Helper()
	data, err := gateway.readFile(testRoute, floor.FirstAuditFile)
	requireSuccess(t, err)
	records, err := floor.DecodeAuditRecords(data)
	requireSuccess(t, err)
	var descriptions []string
	for _, record := range records {
		descriptions = append(descriptions, string(record.Action)+" "+string(record.Student))
	}
	if !slices.Equal(descriptions, expected) {
		t.Errorf("audit records are %q, expected %q", descriptions, expected)
	}
}

func encodeVersion2Ban() []byte {
	moderator := link.Identity{Class: testRoute, Role: link.RoleModerator, User: "moderator", Session: 1}
	request := class.Request{Kind: class.RequestBan, User: "early", Sequence: 1}
	return floor.EncodeBody(&floor.Batch{Commands: []floor.Command{floor.NewCommand(&moderator, &request)}})
}

func TestEntryOfVersion2WritesNoAuditRecord(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newDraw(1))
	c.nodes[1].groups[0].queueProposal(link.Address{Node: 1}, encodeVersion2Ban())
	c.kernel.RunFor(time.Second)
	teacher.requireAccepted(class.Request{Kind: class.RequestUnban, User: "early"})
	requireAuditRecords(t, c.addGateway(100), "unban early")
}

// version3Shard writes audit records for the entries of version 2, as the program of format 3 did in a replay.
type version3Shard struct{ *floor.Shard }

func (s version3Shard) Apply(index uint64, origin link.Address, proposal []byte, output floor.Output) error {
	if slices.Equal(proposal, encodeVersion2Ban()) {
		proposal = floor.AppendConditions(encodeVersion2Ban(), floor.Conditions{UnixSeconds: 1})
	}
	return s.Shard.Apply(index, origin, proposal, output)
}

func TestTransferDoesNotMixTwoNumberingsOfAuditRecords(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newDraw(1))
	leader := c.findLeader()
	follower := leader%3 + 1
	converted := c.nodes[follower].groups[0]
	converted.machine = version3Shard{converted.machine.(*floor.Shard)}
	c.nodes[leader].groups[0].queueProposal(link.Address{Node: leader}, encodeVersion2Ban())
	c.kernel.RunFor(time.Second)
	banAndCompact := func(user class.UserID, firstStrokeID uint64) {
		teacher.requireAccepted(class.Request{Kind: class.RequestBan, User: user})
		for id := range uint64(100) {
			teacher.requireAccepted(newDraw(firstStrokeID + id))
		}
	}
	banAndCompact("first", 100)
	c.killNode(follower)
	c.kernel.RunFor(3 * time.Second)
	banAndCompact("second", 200)
	c.startNode(follower)
	c.requireEqualFiles()
	requireAuditRecords(t, c.addGateway(100), "ban first", "ban second")
}

func TestAbsentAuditRecordIsReportedAndHidesNoOther(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	for _, user := range []class.UserID{"first", "second", "third"} {
		teacher.requireAccepted(class.Request{Kind: class.RequestBan, User: user})
	}
	c.kernel.RunFor(time.Second)
	delete(c.disks[1].Pairs, string(newChunkKey(0, testRoute.ID, floor.FirstAuditFile+1, 0)))
	requireAuditRecords(t, c.addGateway(100), "ban first", "missing ", "ban third")
}

func TestStoreOfVersion3KeepsItsRulesForOlderEntries(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1))
	c.nodes[1].groups[0].queueProposal(link.Address{Node: 1}, encodeVersion2Ban())
	c.kernel.RunFor(time.Second)
	c.disks[1].Pairs[string(keyHeader)] = newHeader(3, 1).Value
	for restartIndex := range link.NodeID(2) {
		c.killNode(1)
		c.startNode(1)
		requireAuditRecords(t, c.addGateway(50+restartIndex), "ban early")
	}
}
