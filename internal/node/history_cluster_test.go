package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replica"
	"zuhra.academy/classroom/internal/gateway"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

const shardNodeID link.NodeID = floorNodeID + 1

// recordedVoice is the speech of one student in one class.
type recordedVoice struct {
	classID  class.ID
	user     class.UserID
	logEpoch link.LogEpoch
}

// historyCluster is a real gateway, the real copies of the tombstones, and two real floor nodes that can be restored separately: one with
// the directory, and one with the shards. Its recorder is a list of voices, which no restore rolls back.
type historyCluster struct {
	*floorFixture
	t           *testing.T
	gateway     *gatewayFixture
	stopGateway func()
	stopServers map[link.NodeID]func()
	// ledgerDirectory is that of each new gateway.
	ledgerDirectory string

	// stateMutex guards the remaining fields.
	stateMutex sync.Mutex
	copies     map[link.NodeID]*erasure.Copy
	isDown     map[link.NodeID]bool
	voices     []recordedVoice
}

func startHistoryCluster(t *testing.T) *historyCluster {
	c := &historyCluster{
		floorFixture: newFloorFixture(t, 1, shardNodeID), t: t, stopServers: map[link.NodeID]func(){}, stopGateway: func() {},
		copies: map[link.NodeID]*erasure.Copy{}, isDown: map[link.NodeID]bool{}, ledgerDirectory: t.TempDir(),
	}
	c.cluster.Nodes = append(c.cluster.Nodes, config.Node{ID: firstGatewayID - 2, Name: "gateway-2", Role: config.RoleGateway})
	for _, node := range slices.Concat(c.cluster.GetNodes(config.RoleFloor), c.cluster.GetNodes(config.RoleGateway)) {
		c.replaceCopy(node.ID)
	}
	for _, node := range []link.NodeID{floorNodeID, shardNodeID} {
		c.stopServers[node] = c.startServer(t, node, t.TempDir())
	}
	qualityDirectory := t.TempDir()
	c.configureGateway = func(gatewayConfig *gateway.Config) {
		recorder := &modelRecorder{historyCluster: c}
		recorder.recorders = replay.NewRecorders(recorder, func() []link.NodeID { return c.cluster.GetNodeIDs(config.RoleRecorder) })
		gatewayConfig.QueryNode, gatewayConfig.Recorders = c.queryNode, recorder.recorders
		gatewayConfig.LedgerDirectory, gatewayConfig.Logger = c.ledgerDirectory, slog.New(slog.DiscardHandler)
		gatewayConfig.QualityDirectory, gatewayConfig.QualityMesh = qualityDirectory, loopbackMesh{c}
	}
	c.restartGateway()
	return c
}

// loopbackMesh lets the only running gateway answer the requests for every gateway's quality records.
type loopbackMesh struct{ *historyCluster }

func (m loopbackMesh) Send(to link.Address, data []byte) {
	m.mutex.Lock()
	newest := m.gateways[slices.Max(slices.Collect(maps.Keys(m.gateways)))]
	m.mutex.Unlock()
	newest.Quality.HandleMessage(to.Node, data)
}

// stopNodes must precede the removal of the test's directories.
func (c *historyCluster) stopNodes() {
	c.stopGateway()
	c.runLocked(func() { clear(c.copies) })
	for _, stop := range c.stopServers {
		stop()
	}
}

func (c *historyCluster) runLocked(access func()) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	access()
}

// restartGateway replaces the gateway with one that has nothing in memory.
func (c *historyCluster) restartGateway() {
	c.stopGateway()
	ctx, cancel := context.WithCancel(c.ctx)
	started := c.startGateway(ctx)
	c.gateway, c.stopGateway = started, func() {
		cancel()
		<-started.stopped
	}
}

// replaceCopy gives node an empty disk.
func (c *historyCluster) replaceCopy(node link.NodeID) {
	path := filepath.Join(c.t.TempDir(), "node"+erasure.CopySuffix)
	c.runLocked(func() { c.copies[node] = erasure.OpenCopy(path, slog.New(slog.DiscardHandler)) })
}

func (c *historyCluster) setDown(node link.NodeID, isDown bool) {
	c.runLocked(func() { c.isDown[node] = isDown })
}

// queryNode lists every recorded class as unknown to a recorder, so that the gateway itself finds those that the directory lacks.
func (c *historyCluster) queryNode(_ context.Context, node link.NodeID, query status.Query) (report *status.Report, err error) {
	c.runLocked(func() {
		if c.isDown[node] {
			err = errors.New("the node is down")
			return
		}
		report = &status.Report{Recorder: &status.Recorder{}}
		if stored := c.copies[node]; stored != nil {
			stored.AnswerQuery(query, report)
		}
		for _, voice := range c.voices {
			report.Recorder.UnknownClasses = append(report.Recorder.UnknownClasses, voice.classID)
		}
	})
	return report, err
}

// modelRecorder answers a gateway's queries from historyCluster.voices.
type modelRecorder struct {
	*historyCluster
	recorders *replay.Recorders
}

func (r *modelRecorder) Send(to link.Address, data []byte) {
	var query recording.Query
	_ = cbor.Unmarshal(data, &query)
	reply := recording.Reply{ID: query.ID, IsRemoved: query.Kind == recording.QueryRemoval}
	if removal := &query.Removal; reply.IsRemoved {
		r.removeVoices(query.Class, removal.IsClassDeleted || removal.IsRecordingDeleted, removal.ErasedUsers)
	}
	r.runLocked(func() {
		reply.Findings.IsInContent = slices.ContainsFunc(r.voices, func(voice recordedVoice) bool {
			return voice.classID == query.Class && voice.user == query.User
		})
	})
	r.recorders.HandleReply(to.Node, mustSucceed(cbor.Marshal(&reply)))
}

func (c *historyCluster) removeVoices(id class.ID, isDeleted bool, erasedUsers []class.UserID) {
	c.runLocked(func() {
		c.voices = slices.DeleteFunc(c.voices, func(voice recordedVoice) bool {
			isErased := recording.ListsUser(id, recording.SelectForEpoch(erasedUsers, voice.logEpoch), voice.user)
			return voice.classID == id && (isDeleted || isErased)
		})
	})
}

func (c *historyCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// listRecords returns all classes, and has the recorder apply their settings, as a real one does whenever it reads them.
func (c *historyCluster) listRecords() (records []directory.ClassRecord) {
	c.waitUntil("the directory lists its classes", func() bool {
		var err error
		records, err = c.gateway.driver.ListEndedClasses(c.ctx, directory.EndedQuery{IncludesRunning: true})
		return err == nil
	})
	for _, record := range records {
		c.removeVoices(record.Route.ID, record.IsDeleted || record.Recording.IsDeleted, record.Recording.ErasedUsers)
	}
	return records
}

// proposeBatch proposes batch to shard once, as a relay or the shard's leader would.
func (c *historyCluster) proposeBatch(shard uint8, batch *floor.Batch) {
	message := floor.EncodeMessage(floor.MessageProposal, floor.Group(shard), batch)
	c.deliverMessage(link.Address{Node: firstGatewayID - 3}, shardNodeID, message)
}

// archiveClass does at once what follows 15 minutes after the end of a class.
func (c *historyCluster) archiveClass(route link.ClassRoute) {
	c.waitUntil("the class is archived", func() bool {
		epoch, _ := c.gateway.driver.logEpochs.getEpoch(route.Shard)
		err := c.gateway.driver.EndPredecessor(c.ctx, route, false)
		c.proposeBatch(route.Shard, &floor.Batch{LogEpoch: epoch, Archivals: []class.ID{route.ID}})
		err = errors.Join(err, c.gateway.driver.ReleaseEvents(c.ctx, route))
		report, readErr := c.gateway.driver.ReadLifecycle(c.ctx, route)
		return err == nil && readErr == nil && report.IsArchived
	})
}

func (c *historyCluster) writeBackup(node link.NodeID) []byte {
	var backup bytes.Buffer
	c.waitUntil("the node is current", func() bool { return c.getServer(node).WaitUntilCurrent(c.ctx) == nil })
	if err := c.getServer(node).WriteBackup(&backup); err != nil {
		c.t.Fatal(err)
	}
	return backup.Bytes()
}

// restoreBackups stops the nodes of backups, and starts them with the restored stores.
func (c *historyCluster) restoreBackups(backups map[link.NodeID][]byte) {
	for node := range backups {
		c.stopServers[node]()
	}
	for node, backup := range backups {
		dataDirectory := c.t.TempDir()
		if err := replica.RestoreBackups(c.ctx, c.getReplicaConfig(node), dataDirectory, bytes.NewReader(backup)); err != nil {
			c.t.Fatal(err)
		}
		c.stopServers[node] = c.startServer(c.t, node, dataDirectory)
	}
}

// waitForRepairs waits until every running class can be joined, and the directory agrees with each shard.
func (c *historyCluster) waitForRepairs(storedIDs []class.ID) {
	c.waitUntil("every class is continued or adopted", func() bool {
		records := c.listRecords()
		isPending := func(record directory.ClassRecord) bool {
			report, err := c.gateway.driver.ReadLifecycle(c.ctx, record.Route)
			epoch, _ := c.gateway.driver.logEpochs.getEpoch(record.Route.Shard)
			return err != nil || report.IsDeleted != record.IsDeleted ||
				!record.Ended && (report.HasEnded || record.Succession.SourceID != 0 || record.Route.LogEpoch != epoch)
		}
		isMissing := func(id class.ID) bool {
			return !slices.ContainsFunc(records, func(record directory.ClassRecord) bool { return record.Route.ID == id })
		}
		return !slices.ContainsFunc(storedIDs, isMissing) && !slices.ContainsFunc(records, isPending)
	})
}
