package quality

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
)

// eveningStart is two hours before the end of a UTC day, so that an evening has two partitions.
var eveningStart = time.Date(2027, 1, 6, 22, 0, 0, 0, time.UTC)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// tombstoneCopy implements Tombstones. LoadTombstones copies those of directory.
type tombstoneCopy struct {
	directory *tombstoneCopy
	mutex     sync.Mutex
	set       tombstone.Set
}

func (c *tombstoneCopy) ReadTombstones(read func(*tombstone.Set)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	read(&c.set)
}

func (c *tombstoneCopy) LoadTombstones(context.Context) error {
	c.directory.ReadTombstones(func(source *tombstone.Set) {
		c.ReadTombstones(func(set *tombstone.Set) { set.Add(source.ListAfter(0)...) })
	})
	return nil
}

// fixture is a cluster of gateways with the IDs from 1, and a clock that the test sets.
type fixture struct {
	t           testing.TB
	directory   string
	cluster     *config.Cluster
	tombstones  tombstoneCopy
	unixSeconds atomic.Int64
	freeSize    atomic.Uint64

	mutex    sync.Mutex
	services map[link.NodeID]*Service
	stops    map[link.NodeID]func()
}

const relayID = 100

func newFixture(t testing.TB, gatewayCount int) *fixture {
	return newFixtureInDirectory(t, gatewayCount, t.TempDir())
}

func newFixtureInDirectory(t testing.TB, gatewayCount int, directory string) *fixture {
	f := &fixture{
		t: t, directory: directory, cluster: &config.Cluster{}, services: map[link.NodeID]*Service{}, stops: map[link.NodeID]func(){},
	}
	f.setTime(eveningStart)
	f.freeSize.Store(1 << 50)
	for index := range gatewayCount {
		f.cluster.Nodes = append(f.cluster.Nodes,
			config.Node{ID: link.NodeID(index + 1), Name: fmt.Sprint("gateway-", index+1), Role: config.RoleGateway})
	}
	for index := range 3 {
		f.cluster.Nodes = append(f.cluster.Nodes,
			config.Node{ID: relayID + link.NodeID(index), Name: fmt.Sprint("relay-", index), Role: config.RoleRelay})
	}
	for index := range gatewayCount {
		f.startGateway(link.NodeID(index + 1))
	}
	return f
}

func (f *fixture) setTime(instant time.Time) { f.unixSeconds.Store(instant.Unix()) }

func (f *fixture) getTime() time.Time { return time.Unix(f.unixSeconds.Load(), 0) }

func (f *fixture) getStorePath(id link.NodeID) string {
	return filepath.Join(f.directory, fmt.Sprint(id))
}

// fixtureMesh delivers the messages of the gateway self.
type fixtureMesh struct {
	*fixture
	self link.NodeID
}

func (m fixtureMesh) Send(to link.Address, data []byte) {
	if receiver := m.getService(to.Node); receiver != nil && !receiver.HandleMessage(m.self, data) {
		m.t.Errorf("gateway %d has refused a message", to.Node)
	}
}

func (f *fixture) getService(id link.NodeID) *Service {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.services[id]
}

// startGateway returns once the gateway has tried to open its store. It knows no tombstone yet.
func (f *fixture) startGateway(id link.NodeID) *Service {
	service := New(Config{
		Self: f.cluster.GetNode(id), Directory: f.getStorePath(id), GetCluster: func() *config.Cluster { return f.cluster },
		GetTime: f.getTime, Tombstones: &tombstoneCopy{directory: &f.tombstones}, Mesh: fixtureMesh{f, id},
		Logger: slog.New(slog.DiscardHandler),
	})
	service.getFreeSize = func(string) (uint64, error) { return f.freeSize.Load(), nil }
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { service.Run(ctx) })
	<-service.opened
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.services[id], f.stops[id] = service, func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(f.stops[id])
	return service
}

func (f *fixture) stopGateway(id link.NodeID) {
	f.mutex.Lock()
	stop := f.stops[id]
	delete(f.services, id)
	f.mutex.Unlock()
	stop()
}

func (f *fixture) getStore(id link.NodeID) (st *store) {
	service := f.getService(id)
	service.runLocked(func() { st = service.store })
	return st
}

// addTombstone gives added the next ID in the directory.
func (f *fixture) addTombstone(added tombstone.Tombstone) {
	f.tombstones.ReadTombstones(func(set *tombstone.Set) {
		added.ID = set.GetLastID() + 1
		set.Add(&added)
	})
}

// eraseStudent adds the tombstones of an erasure that follows the end of the classes endedIDs.
func (f *fixture) eraseStudent(user class.UserID, endedIDs ...class.ID) {
	f.addTombstone(tombstone.Tombstone{Kind: tombstone.KindEnd, Classes: endedIDs})
	f.addTombstone(tombstone.Tombstone{Kind: tombstone.KindErasure, Student: tombstone.ComputeDigest(tombstone.AllClasses, user)})
}

func newClass(id class.ID) Class {
	return Class{Name: fmt.Sprint("class-", id), Identity: tombstone.Class{Route: link.ClassRoute{ID: id}}}
}

func newReporter(id class.ID, user class.UserID, address string) *Reporter {
	return &Reporter{Class: newClass(id), User: user, Address: netip.MustParseAddr(address)}
}

// newReport returns a report of a session of gateway 1 with one whole minute, which is the present one.
func (f *fixture) newReport(measurement api.QualityMeasurement) *api.QualityReport {
	measurement.DurationMs = 60_000
	now := f.getTime().Unix()
	return &api.QualityReport{Session: 1, SentAt: now, Minutes: []api.QualityMinute{{Minute: now / 60, QualityMeasurement: measurement}}}
}

func (f *fixture) requireReport(gateway link.NodeID, reporter *Reporter, report *api.QualityReport) {
	if _, _, err := f.getService(gateway).AddReport(f.t.Context(), reporter, report); err != nil {
		f.t.Errorf("the report of %s is refused: %v", reporter.User, err)
	}
}

// summarize groups all records by carrier.
func (f *fixture) summarize(gateway link.NodeID) api.QualitySummary {
	return f.getService(gateway).Summarize(f.t.Context(), &Query{From: eveningStart, Until: f.getTime().Add(time.Minute), Limit: 100})
}

func (f *fixture) readStudent(gateway link.NodeID, id class.ID, user class.UserID) api.StudentQuality {
	query := StudentQuery{User: user, Class: id, From: eveningStart, Until: f.getTime().Add(2 * time.Minute)}
	return f.getService(gateway).ReadStudent(f.t.Context(), &query)
}
