package replica

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func (g *testGateway) readFile(route link.ClassRoute, file floor.FileID) ([]byte, error) {
	return runOperation(g, func(now timeline.Instant, done func([]byte, error)) { g.ReadFile(now, route, file, done) })
}

func (g *testGateway) commitRequest(route link.ClassRoute, request class.Request) {
	_, err := runOperation(g, func(now timeline.Instant, done func(struct{}, error)) {
		g.SubmitRequest(now, route, request, func(err error) { done(struct{}{}, err) })
	})
	if err != nil {
		g.cluster.t.Fatalf("request %d in class %d: %v", request.Kind, route.ID, err)
	}
}

// listChunks returns the data of every chunk on the disk, by key.
func listChunks(d *kernel.Disk) map[string]string {
	chunks := make(map[string]string)
	for key, value := range d.Pairs {
		if key[0] == keyFile {
			chunks[key] = string(value[:len(value)-chunkTrailerSize])
		}
	}
	return chunks
}

func (c *testCluster) requireEqualFiles() {
	c.t.Helper()
	c.requireEqualReplicas()
	c.kernel.RunFor(time.Second)
	for id, disk := range c.disks {
		if chunks, expected := listChunks(disk), listChunks(c.disks[1]); !maps.Equal(chunks, expected) {
			c.t.Fatalf("safety: node %d has %d chunks that differ from the %d of node 1", id, len(chunks), len(expected))
		}
	}
}

func TestArchivedClassSurvivesTheLossOfEachDisk(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1)
	gateway, teacher := c.addGateway(100), c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	// The slides take several responses of a transfer.
	const pageCount = 30
	for page := range uint16(pageCount) {
		gateway.uploadSlide(testRoute, page, func() {})
	}
	teacher.requireAccepted(newDraw(1))
	teacher.requireAccepted(class.Request{Kind: class.RequestBan, User: "banned"})
	recordVisit(c, &link.Identity{Class: testRoute, User: "graduate"}, 7*time.Second)
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	c.kernel.RunFor(time.Second)
	readAll := func() (files [][]byte) {
		for _, file := range []floor.FileID{1, pageCount, floor.BoardFile, floor.FirstAttendanceFile, floor.FirstAuditFile} {
			data, err := gateway.readFile(testRoute, file)
			if err != nil {
				t.Fatalf("file %#x: %v", file, err)
			}
			files = append(files, data)
		}
		return files
	}
	expected := readAll()
	if state, err := class.DecodeState(expected[2]); err != nil || state.Board.FindVisibleStroke(0, 1) == nil ||
		state.Board.GetSlide(1).ID != 2 {
		t.Fatalf("the board lacks its stroke or a slide: %v", err)
	}

	c.kernel.RunFor(EndedClassLifetime + 3*archivalCheckInterval)
	for id := link.NodeID(1); id <= 3; id++ {
		c.killNode(id)
		c.disks[id].Wipe()
		c.startNode(id)
		c.waitUntil(10*time.Second, "some chunks are stored", func() bool { return len(listChunks(c.disks[id])) > 0 })
		c.killNode(id)
		c.startNode(id)
		c.requireEqualFiles()
	}
	if size := len(encodeState(c.nodes[1].groups[0].machine)); size > 200 || !reflect.DeepEqual(readAll(), expected) {
		t.Errorf("the archived class has %d bytes in memory, or its files have changed", size)
	}

	// A replica that misses the deletion learns of it from a snapshot.
	c.killNode(3)
	c.kernel.RunFor(3 * time.Second)
	for range 20 {
		gateway.commitRequest(testRoute, class.Request{Kind: class.RequestDeleteAttendance})
	}
	c.startNode(3)
	c.requireEqualFiles()
	if _, err := gateway.readFile(testRoute, floor.BoardFile); !errors.Is(err, floorclient.ErrNoFile) || len(listChunks(c.disks[3])) != 3 {
		t.Errorf("after the deletion: error = %v with %d chunks, expected three audit records", err, len(listChunks(c.disks[3])))
	}
}

// Uploads, ends, archivals and deletions overlap restarts, lost disks and transfers, on a network that loses and repeats messages.
func TestFilesConvergeUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c := newTestCluster(t, seed, 3, 1<<(seed%3*9), func(c *testCluster) {
			c.jobDuration = time.Duration(seed%4) * 20 * time.Millisecond
		})
		gateway := c.addGateway(100)
		for id := range class.ID(12) {
			route, victim := link.ClassRoute{ID: id + 10}, link.NodeID(1+c.random.IntN(3))
			c.faultRate = 0.01
			c.killNode(victim)
			if c.random.IntN(2) == 0 {
				c.disks[victim].Wipe()
			}
			c.kernel.Schedule(c.kernel.GetTime()+time.Duration(c.random.IntN(1500))*time.Millisecond, func() { c.startNode(victim) })
			for page := range uint16(3) {
				gateway.uploadSlide(route, page, func() {})
			}
			gateway.commitRequest(route, class.Request{Kind: class.RequestEnd})
			if leader := c.findLeader(); leader != 0 {
				c.nodes[leader].groups[0].queueProposal(
					link.Address{Node: leader},
					floor.EncodeBody(&floor.Batch{Archivals: []class.ID{route.ID}}),
				)
			}
			if id%3 == 2 {
				gateway.commitRequest(link.ClassRoute{ID: route.ID - 1}, class.Request{Kind: class.RequestDeleteAttendance})
			}
			c.kernel.RunFor(1500 * time.Millisecond)
			c.faultRate = 0
			c.requireEqualFiles()
		}
		for id := range class.ID(12) {
			if image, err := gateway.readFile(link.ClassRoute{ID: id + 10}, 3); bytes.Equal(image, newSlideImage(2)) == (id%3 == 1) {
				t.Errorf("seed %d, class %d: %d bytes of the last slide: %v", seed, id, len(image), err)
			}
		}
	}
}

func TestFullReplicasRefuseGrowth(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4, 3, 0)
	gateway, leader := c.addGateway(100), c.findLeader()
	follower, other := leader%3+1, (leader+1)%3+1
	for index, test := range []struct {
		conditions map[link.NodeID]floor.Conditions
		isRefused  bool
	}{
		{map[link.NodeID]floor.Conditions{follower: {IsMemoryFull: true}}, true},
		{map[link.NodeID]floor.Conditions{leader: {IsDiskFull: true}}, false},
		{map[link.NodeID]floor.Conditions{follower: {IsDiskFull: true}, other: {IsDiskFull: true}}, true},
		{nil, false},
	} {
		for id, node := range c.nodes {
			node.config.ObserveConditions = func() floor.Conditions { return test.conditions[id] }
		}
		c.kernel.RunFor(2 * capacityLifetime)
		_, createErr := gateway.createClass(fmt.Sprint("class", index))
		write := floor.SlideWrite{Image: board.SlideImage{Digest: [32]byte{byte(index)}, Size: 1, Width: 1, Height: 1}, Data: []byte{1}}
		_, writeErr := runOperation(gateway, func(now timeline.Instant, done func(floor.SlideProgress, error)) {
			gateway.WriteSlide(now, testRoute, write, done)
		})
		expected := []error{nil, nil}
		if test.isRefused {
			expected = []error{floorclient.ErrFull, floorclient.RefusedError{Refusal: class.RefusalStorageFull}}
		}
		if !slices.Equal([]error{createErr, writeErr}, expected) {
			t.Errorf("conditions %v: the creation has error %v and the slide %v", test.conditions, createErr, writeErr)
		}
		// An ordinary lesson goes on.
		c.addPerson(link.RoleTeacher, class.UserID(fmt.Sprint("teacher", index)), c.cores[0]).requireAccepted(newDraw(uint64(index + 1)))
	}
	c.requireEqualFiles()
}

func TestReportSaysWhenVisitsMayBeLost(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		outage              time.Duration
		isKilled, hasJoiner bool
		expectsGap          bool
	}{
		"outage":                             {outage: time.Minute, expectsGap: true},
		"relay dies":                         {isKilled: true, hasJoiner: true},
		"relay dies in an outage":            {outage: time.Minute, isKilled: true, hasJoiner: true, expectsGap: true},
		"students arrive during an outage":   {outage: time.Minute, hasJoiner: true, expectsGap: true},
		"students arrive during an election": {outage: 3 * time.Second, hasJoiner: true},
	} {
		c := newTestCluster(t, 5, 1, 0)
		c.setWallClock(1)
		clock := *newClassClock()
		startVisit := func(relay *frontend, conn link.ConnID, user class.UserID) {
			relay.host.Call(func(now timeline.Instant) {
				relay.StartVisit(now, conn, &link.Identity{Class: testRoute, User: user}, &clock)
			})
		}
		gateway, first, second := c.addGateway(100), c.addFrontend(200), c.addFrontend(201)
		// A relay's heartbeats advance its client. Here a watch does.
		first.watchClass(0)
		second.watchClass(0)
		startVisit(first, 1, "early")
		c.kernel.RunFor(25 * time.Second)
		if test.outage > 0 {
			c.killNode(1)
		}
		if c.kernel.RunFor(test.outage / 2); test.hasJoiner {
			startVisit(first, 2, "late")
		}
		if c.kernel.RunFor(test.outage/2 + 2*time.Second); test.isKilled {
			c.kernel.GetNode(200).Kill()
			startVisit(second, 1, "early")
			startVisit(second, 2, "late")
		}
		if test.outage > 0 {
			c.startNode(1)
			c.setWallClock(1)
		}
		c.kernel.RunFor(time.Minute)
		page, err := runOperation(gateway, func(now timeline.Instant, done func(report.Page, error)) {
			gateway.ReadAttendance(now, testRoute, 0, done)
		})
		if err != nil || len(page.Gaps) > 1 || (len(page.Gaps) == 1) != test.expectsGap {
			t.Errorf("%s: gaps = %v, error = %v", name, page.Gaps, err)
		}
	}
}
