package node

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway"
	"zuhra.academy/classroom/internal/gateway/join"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/timeline"
)

// localDirectory is the directory's only replica, and the mesh between it and driver.
type localDirectory struct {
	floor.Output
	machine   *floor.Directory
	lastIndex uint64
	driver    *directoryDriver
	reply     floor.Reply
}

func (l *localDirectory) SendDirectoryResult(_ link.Address, result directory.Result) {
	l.reply.Directory = append(l.reply.Directory, result)
}

func (l *localDirectory) Send(to link.Address, data []byte) {
	l.reply = floor.Reply{IsLeader: true, HasQuorum: true}
	if message, _ := floor.ParseMessage(data); message.Kind == floor.MessageProposal {
		l.lastIndex++
		_ = l.machine.Apply(l.lastIndex, link.Address{}, message.Body, l)
	}
	l.driver.deliverMessage(l.driver.client, to, floor.EncodeMessage(floor.MessageReply, floor.DirectoryGroup, &l.reply))
}

func TestSessionsGrowAcrossARestartWithAnEarlierWallClock(t *testing.T) {
	// runGateway reads the list once from a directory that is restored from stored.
	runGateway := func(stored floor.Part, clock *join.SessionClock) floor.Part {
		driver := &directoryDriver{sessionClock: clock, calls: make(chan func(timeline.Instant), directoryQueueLength)}
		directory := &localDirectory{machine: floor.NewDirectory(), lastIndex: stored.Index, driver: driver}
		if _, err := directory.machine.RestorePart(&stored); err != nil {
			t.Fatal(err)
		}
		floorConfig := floorclient.Config{Directory: []link.NodeID{1}}
		getLayout := func() (*placement.Topology, []placement.Node) { return &placement.Topology{}, nil }
		driver.client = reroute.NewMonitor(floorclient.NewDirectory(floorConfig, directory, 1), directory, getLayout)
		driver.visits = floorclient.New(floorConfig, directory, discardingSink{})
		go func() { _ = driver.run(t.Context()) }()
		if _, err := driver.ListClasses(t.Context()); err != nil {
			t.Fatal(err)
		}
		part, _ := callDirectory(t.Context(), driver, func(_ timeline.Instant, done func(floor.Part, error)) {
			done(directory.machine.EncodePart(0), nil)
		})
		return part
	}
	first := gateway.New(gateway.Config{Cluster: &config.Cluster{}, Self: &config.Node{}})
	before, after := first.Joins.SessionClock, join.NewSessionClock(time.Now().Add(-time.Hour))
	sessionTime := link.GetSessionTime(first.Joins.NumberSession())
	runGateway(runGateway(floor.NewDirectory().EncodePart(0), before), after)
	if reading := after.Merge(0); reading < sessionTime {
		t.Fatalf("the restarted gateway's session clock is %v behind its last session", sessionTime-reading)
	}
}
