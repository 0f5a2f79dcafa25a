package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// partBatchSize is the size at which no further part joins one write or one message.
	partBatchSize = 256 << 10
	// snapshotBytesPerSecond paces a snapshot, so that it takes a small share of the loop and the disk.
	snapshotBytesPerSecond = 64 << 20
	// The log is in a burst while more than burstSize bytes are applied per burstWindow, which is about
	// 2,000 requests a second.
	burstWindow, burstSize = 250 * time.Millisecond, 32 << 10
	// maxDeferredLogSize bounds the log that waits for a snapshot of a large state, because the log is in memory too. A
	// burst can triple it.
	maxDeferredLogSize = 32 << 20
	// remnantSnapshotInterval bounds the work that the people of a deleted class can cause.
	remnantSnapshotInterval = 30 * time.Second
)

// snapshots compacts the log, a few parts at a time. Raft's own snapshot holds only
// metadata. The invariant on disk is that each part includes at least the entries up to the metadata's
// index. A part may include more, so a write or a transfer can stop at any point. Each part's files precede it.
type snapshots struct {
	group    *group
	metadata *raftpb.SnapshotMetadata
	// appliedSize is the size of the entries applied since the last snapshot began, and writtenSize
	// that of the parts that it has written.
	appliedSize, writtenSize int
	// windowSize is the size of the entries applied in the burstWindow that ends at windowEnd.
	windowSize          int
	windowEnd, burstEnd timeline.Instant

	// targetIndex is the index of the snapshot in progress, or 0. After its first write, it still has to write dirtyParts.
	targetIndex uint64
	dirtyParts  []floor.PartID
	nextWrite   timeline.Instant
	// staged, if set, holds the first of dirtyParts.
	staged *stagedWrite
	// storedSegments holds the later segments of each large part that a snapshot of this process has written last.
	storedSegments map[floor.PartID][]segment
	// isRequired starts the next snapshot at once.
	isRequired bool
	// remnantIndex is the result of floor.StateMachine.GetRemnantIndex after the last entry.
	remnantIndex        uint64
	nextRemnantSnapshot timeline.Instant
}

// runTimers returns the next deadline.
func (s *snapshots) runTimers(now timeline.Instant) timeline.Instant {
	g := s.group
	if s.detectBurst(now); s.targetIndex == 0 {
		s.checkRemnants(now)
		// A snapshot waits for as many log bytes as the last one wrote, so its amortized cost is constant.
		threshold := max(g.node.config.SnapshotLogSize, min(s.writtenSize, maxDeferredLogSize))
		if !s.isRequired && s.appliedSize < threshold || g.appliedIndex <= s.metadata.GetIndex() {
			return timeline.Never
		}
		// Every replica reaches the threshold at the same entry, most likely in a storm, and a large class
		// takes the loop and the disk for long enough to delay its acknowledgements.
		if !s.isRequired && now < s.burstEnd && s.appliedSize/3 < threshold {
			return s.burstEnd
		}
		s.targetIndex = g.appliedIndex
		s.appliedSize, s.writtenSize, s.isRequired = 0, 0, false
	}
	if now < s.nextWrite {
		return s.nextWrite
	}
	s.nextWrite = timeline.Never
	switch {
	case s.staged == nil:
		g.jobs.addJob(s.newWriteJob())
	case g.node.storage.putStagedSegments(s.staged):
		s.scheduleWrite(maxBulkWriteSize)
	default:
		s.storeParts(now, s.staged.parts, s.staged)
	}
	return timeline.Never
}

// scheduleWrite paces the write that follows one of size bytes.
func (s *snapshots) scheduleWrite(size int) {
	s.group.node.storage.runWhenDurable(func(now timeline.Instant) { s.nextWrite = now.Add(getPacingDelay(size)) })
}

// setRemnantIndex also has the entries up to index purged from the disk's files, once a snapshot has deleted them.
func (s *snapshots) setRemnantIndex(index uint64) {
	if disk, hasFiles := s.group.node.storage.disk.(*pebbleDisk); hasFiles && index > s.remnantIndex {
		disk.purger.awaitSnapshot(purgedChange{group: s.group.id, index: index})
	}
	s.remnantIndex = index
}

// checkRemnants requires a snapshot if the log holds requests or visits that have followed their class's deletion.
func (s *snapshots) checkRemnants(now timeline.Instant) {
	if s.remnantIndex > s.metadata.GetIndex() && now >= s.nextRemnantSnapshot {
		s.isRequired, s.nextRemnantSnapshot = true, now.Add(remnantSnapshotInterval)
	}
}

// detectBurst keeps burstEnd ahead of now during a burst.
func (s *snapshots) detectBurst(now timeline.Instant) {
	if s.windowSize > burstSize {
		s.burstEnd = now.Add(2 * burstWindow)
	}
	if now >= s.windowEnd {
		s.windowSize, s.windowEnd = 0, now.Add(burstWindow)
	}
}

// newWriteJob returns the job that stores the next of dirtyParts. The first one of a snapshot lists them.
func (s *snapshots) newWriteJob() job {
	var (
		batch *partBatch
		// segments is set if the last part of batch needs a staged write.
		segments []segment
	)
	g, ids, storedIndex, targetIndex := s.group, s.dirtyParts, s.metadata.GetIndex(), s.targetIndex
	prepare := func() {
		if len(ids) == 0 {
			ids = g.machine.ListParts(storedIndex)
		}
		batch = g.prepareParts(ids, partBatchSize)
	}
	storeBatch := func(now timeline.Instant) {
		if targetIndex != s.targetIndex {
			// A transfer has ended this snapshot meanwhile.
			s.nextWrite = now
			return
		}
		s.dirtyParts = ids
		if segments != nil {
			s.staged, s.nextWrite = newStagedWrite(g.id, batch.parts, g.node.random.Uint64()), now
			s.staged.reuseSegments(segments, s.storedSegments[batch.parts[len(batch.parts)-1].ID])
		} else {
			s.storeParts(now, batch.parts, nil)
		}
	}
	work := func() {
		batch.encodeParts()
		if count := len(batch.parts); count > 0 && len(batch.parts[count-1].Data) > maxBulkWriteSize {
			segments = splitByContent(batch.parts[count-1].Data)
		}
	}
	return job{prepare: prepare, work: work, finish: func(timeline.Instant) { g.runAfterFileChanges(storeBatch) }}
}

// storeParts takes the last part's segments from staged, if that is set.
func (s *snapshots) storeParts(now timeline.Instant, parts []floor.Part, staged *stagedWrite) {
	g, size := s.group, 0
	for i := range parts {
		s.writtenSize += len(parts[i].Data)
		if staged != nil && i == len(parts)-1 {
			g.node.storage.putStagedPart(g.id, staged)
			s.storedSegments[parts[i].ID] = staged.segments
			g.releaseBoardWhenDurable(parts[i])
		} else {
			size += len(parts[i].Data)
			g.storePart(parts[i])
		}
	}
	s.dirtyParts, s.staged = s.dirtyParts[len(parts):], nil
	if len(s.dirtyParts) == 0 {
		s.finishSnapshot(now)
	}
	s.scheduleWrite(size)
}

// forgetSegments precedes another write of the part id. A staged write starts again, because it may hold an older version.
func (s *snapshots) forgetSegments(id floor.PartID) {
	s.staged = nil
	delete(s.storedSegments, id)
}

func (g *group) storePart(part floor.Part) {
	g.snapshots.forgetSegments(part.ID)
	g.node.storage.putPart(g.id, &part)
	g.releaseBoardWhenDurable(part)
}

// releaseBoardWhenDurable frees the memory of the part's board once the part is durable.
func (g *group) releaseBoardWhenDurable(part floor.Part) {
	part.Data = nil
	if shard, isShard := g.machine.(shardMachine); isShard {
		g.node.storage.runWhenDurable(func(timeline.Instant) { g.runOnMachine(func(timeline.Instant) { shard.ReleaseBoard(&part) }) })
	}
}

// newPartLoader returns floor.Shard.LoadPart. A replica that cannot read its board must not go on without it.
func (g *group) newPartLoader() func(floor.PartID) []byte {
	disk := g.node.storage.disk
	return func(id floor.PartID) []byte {
		var (
			parts  []floor.Part
			reader partReader
		)
		err := disk.Scan(
			newPartKey(g.id, id),
			newPartEndKey(g.id, id),
			func(key, value []byte) error { return reader.loadPair(&parts, key, value) },
		)
		// Until an upgrade is durable, the parts of slides follow.
		if err == nil && len(parts) > 0 && parts[0].ID == id {
			return parts[0].Data
		}
		if !g.isDiscarded.Load() {
			panic(fmt.Sprintf("replica: group %d cannot read its stored part %d: %v", g.id, id, err))
		}
		return nil
	}
}

func getPacingDelay(size int) time.Duration {
	return time.Duration(size) * time.Second / snapshotBytesPerSecond
}

// partBatch holds parts whose Data encodeParts sets.
type partBatch struct {
	parts     []floor.Part
	encodings []floor.Encoding
}

// prepareParts takes ids until their size reaches maxSize. It runs on the state machine's goroutine.
func (g *group) prepareParts(ids []floor.PartID, maxSize int) *partBatch {
	batch := &partBatch{}
	for size := 0; size < maxSize && len(batch.parts) < len(ids); {
		var (
			part     floor.Part
			encoding floor.Encoding
		)
		if shard, isShard := g.machine.(shardMachine); isShard {
			part, encoding = shard.PreparePart(ids[len(batch.parts)])
		} else {
			part = g.machine.EncodePart(ids[len(batch.parts)])
			encoding = floor.NewFinishedEncoding(part.Data)
		}
		batch.parts, batch.encodings, size = append(batch.parts, part), append(batch.encodings, encoding), size+encoding.SizeBound
	}
	return batch
}

func (b *partBatch) encodeParts() {
	for i := range b.parts {
		b.parts[i].Data = b.encodings[i].Encode()
	}
}

// finishSnapshot deletes the covered entries from the disk. Memory keeps the entries since the previous
// snapshot, so that a follower that is slightly behind needs no transfer.
func (s *snapshots) finishSnapshot(now timeline.Instant) {
	g := s.group
	snapshot, err := g.log.CreateSnapshot(s.targetIndex, s.metadata.GetConfState(), nil)
	g.requireSuccess(err)
	g.node.storage.putSnapshot(g.id, snapshot)
	g.node.storage.deleteEntries(g.id, 0, s.targetIndex)
	firstIndex, err := g.log.FirstIndex()
	g.requireSuccess(err)
	if index := s.selectCompactionIndex(now); index >= firstIndex {
		g.requireSuccess(g.log.Compact(index))
	}
	s.metadata, s.targetIndex = snapshot.GetMetadata(), 0
}

// selectCompactionIndex also keeps up to maxDeferredLogSize of the entries that follow a transfer in progress. Deletions and erasures can
// force snapshots faster than a transfer takes, and each transfer would then need another.
func (s *snapshots) selectCompactionIndex(now timeline.Instant) uint64 {
	g, index := s.group, s.metadata.GetIndex()
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		follower := g.election.followers[id]
		if !g.election.isLeader || follower == nil || follower.offeredIndex == 0 {
			return
		}
		entries, err := g.log.Entries(follower.offeredIndex+1, s.targetIndex+1, maxDeferredLogSize)
		isWithinLimit := err == nil && uint64(len(entries)) == s.targetIndex-follower.offeredIndex
		if isWithinLimit && progress.Match < follower.offeredIndex && now < follower.activeUntil {
			index = min(index, follower.offeredIndex)
		} else {
			follower.offeredIndex = 0
		}
	})
	return index
}

// adoptMetadata records a snapshot whose parts are already stored, and abandons an older one in progress.
func (s *snapshots) adoptMetadata(metadata *raftpb.SnapshotMetadata) {
	s.metadata, s.targetIndex, s.dirtyParts, s.staged, s.appliedSize = metadata, 0, nil, nil, 0
}
