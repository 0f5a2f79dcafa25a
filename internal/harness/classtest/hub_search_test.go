package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestEdgesSearchThroughTheirHubs(t *testing.T) {
	const edgeCount, firstEdge = 12, link.NodeID(40)
	var edges []link.NodeID
	for index := range link.NodeID(edgeCount) {
		edges = append(edges, firstEdge+index)
	}
	hubs, cores, fallbackEdges := []link.NodeID{firstRelay, secondRelay}, []link.NodeID{firstCore, secondCore}, edges[:4]
	c := startCluster(t, clusterOptions{getParents: func(id link.NodeID) []link.NodeID {
		parents := slices.Concat(hubs, cores, fallbackEdges)
		if slices.Contains(hubs, id) {
			parents = parents[len(hubs):]
		}
		return slices.DeleteFunc(parents, func(parent link.NodeID) bool { return parent == id })
	}})
	var viewers []*person
	for _, edge := range edges {
		c.addRelay(edge)
	}
	// Only the viewers know the last edge, and none is connected to it.
	lastEdge := edges[edgeCount-1]
	for index, edge := range edges[:edgeCount-2] {
		config := participant.Config{Relays: []link.NodeID{edge, edge + 1, lastEdge}}
		viewers = append(viewers, c.joinWithConfig(link.RoleStudent, class.UserID(fmt.Sprint("viewer-", index)), cleanLink, config))
	}
	c.RunFor(8 * time.Second)

	for _, relay := range slices.Concat(hubs, edges) {
		c.setPartition(true, c.processes[relay], cores...)
	}
	c.RunFor(8 * time.Second)
	for _, edge := range edges[len(fallbackEdges):] {
		// An edge has its two hubs as parents, and a probe from each.
		if _, nodeCount := c.processes[edge].CountConnections(); nodeCount > 2*len(hubs) {
			t.Errorf("edge %d has %d connections to other nodes, expected at most %d", edge, nodeCount, 2*len(hubs))
		}
	}
	if count := c.countPeople(lastEdge); count != 0 {
		t.Errorf("%d viewers have dialed an edge without a path", count)
	}

	c.setPartition(false, c.processes[lastEdge], cores...)
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(3 * time.Second)
	for _, viewer := range viewers {
		viewer.checkHears(teacher)
	}
}

// countPeople returns the number of people's open connections to relays.
func (c *cluster) countPeople(relays ...link.NodeID) (count int) {
	for _, relay := range relays {
		clientCount, _ := c.processes[relay].CountConnections()
		count += clientCount
	}
	return count
}
