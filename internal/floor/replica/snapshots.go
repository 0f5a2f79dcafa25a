package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// partBatchSize is the size at which no further part joins one write or one message.
	partBatchSize = 256 << 10
	partIndexSize = 8
	// snapshotBytesPerSecond paces a snapshot, so that it takes a small share of the loop and the disk.
	snapshotBytesPerSecond = 64 << 20
	// The log is in a burst while more than burstSize bytes are applied per burstWindow, which is about
	// 2,000 requests a second.
	burstWindow, burstSize = 250 * time.Millisecond, 32 << 10
	// A request for parts is repeated after partTimeout, which doubles up to maxPartTimeout.
	partTimeout, maxPartTimeout = 500 * time.Millisecond, 16 * time.Second
)

// partRequest asks for the parts from First, in a state that includes the entry at SnapshotIndex.
type partRequest struct {
	SnapshotIndex uint64       `cbor:"1,keyasint"`
	First         floor.PartID `cbor:"2,keyasint,omitempty"`
	// StoredIndex is the index of the requester's own snapshot. It needs no part that has not changed since,
	// which spares it most slides.
	StoredIndex uint64 `cbor:"3,keyasint,omitempty"`
}

type partResponse struct {
	Request partRequest  `cbor:"1,keyasint"`
	Parts   []floor.Part `cbor:"2,keyasint,omitempty"`
	HasMore bool         `cbor:"3,keyasint,omitempty"`
}

// snapshots compacts the log and transfers state, a few parts at a time. Raft's own snapshot holds only
// metadata. The invariant on disk is that each part includes at least the entries up to the metadata's
// index. A part may include more, so a write or a transfer can stop at any point.
type snapshots struct {
	group    *group
	metadata *raftpb.SnapshotMetadata
	// appliedSize is the size of the entries applied since the last snapshot began, and writtenSize
	// that of the parts that it has written.
	appliedSize, writtenSize int
	// windowSize is the size of the entries applied in the burstWindow that ends at windowEnd.
	windowSize          int
	windowEnd, burstEnd timeline.Instant

	// targetIndex is the index of the snapshot in progress, or 0. It still has to write dirtyParts.
	targetIndex uint64
	dirtyParts  []floor.PartID
	nextWrite   timeline.Instant

	// offer is the leader's MsgSnap. Raft gets it when all parts have arrived.
	offer       *raftpb.Message
	request     partRequest
	nextRequest timeline.Instant
	timeout     time.Duration
}

// runTimers returns the next deadline.
func (s *snapshots) runTimers(now timeline.Instant) timeline.Instant {
	return min(s.compactLog(now), s.requestParts(now))
}

func (s *snapshots) compactLog(now timeline.Instant) timeline.Instant {
	g := s.group
	if s.detectBurst(now); s.targetIndex == 0 {
		// A snapshot waits for as many log bytes as the last one wrote, so its amortized cost is constant.
		// Deleted slides do not wait, because only a snapshot removes them from the disk.
		shard, isShard := g.machine.(shardReader)
		hasDeletedSlides := isShard && shard.TakeSlideDeletion()
		excessSize := s.appliedSize - max(g.node.config.SnapshotLogSize, s.writtenSize)
		if !hasDeletedSlides && excessSize < 0 || g.appliedIndex <= s.metadata.GetIndex() {
			return timeline.Never
		}
		// Every replica reaches the threshold at the same entry, most likely in a storm, and a large class
		// takes the loop and the disk for long enough to delay its acknowledgements.
		if !hasDeletedSlides && now < s.burstEnd && excessSize/2 < g.node.config.SnapshotLogSize {
			return s.burstEnd
		}
		s.targetIndex, s.dirtyParts = g.appliedIndex, g.machine.ListParts(s.metadata.GetIndex())
		s.appliedSize, s.writtenSize = 0, 0
	}
	if now < s.nextWrite {
		return s.nextWrite
	}
	s.nextWrite = timeline.Never
	g.queueJob(s.startWrite)
	return timeline.Never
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

// startWrite is the job that stores the next of dirtyParts.
func (s *snapshots) startWrite(timeline.Instant) (work func(), finish func(timeline.Instant)) {
	g, batch, targetIndex := s.group, s.prepareParts(s.dirtyParts), s.targetIndex
	return batch.encodeParts, func(now timeline.Instant) {
		// A transfer may have ended this snapshot meanwhile.
		if batch.releaseParts(); targetIndex == 0 || targetIndex != s.targetIndex {
			s.nextWrite = now
			return
		}
		size := 0
		for i := range batch.parts {
			size += len(batch.parts[i].Data)
			g.node.storage.putPart(g.id, &batch.parts[i])
		}
		s.dirtyParts, s.writtenSize = s.dirtyParts[len(batch.parts):], s.writtenSize+size
		if len(s.dirtyParts) == 0 {
			s.finishSnapshot()
		}
		g.node.storage.runWhenDurable(func(now timeline.Instant) { s.nextWrite = now.Add(getPacingDelay(size)) })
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

// prepareParts takes a prefix of ids.
func (s *snapshots) prepareParts(ids []floor.PartID) *partBatch {
	batch := &partBatch{}
	for size := 0; size < partBatchSize && len(batch.parts) < len(ids); {
		var (
			part     floor.Part
			encoding floor.Encoding
		)
		if shard, isShard := s.group.machine.(shardReader); isShard {
			part, encoding = shard.PreparePart(ids[len(batch.parts)])
		} else {
			part = s.group.machine.EncodePart(ids[len(batch.parts)])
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

func (b *partBatch) releaseParts() {
	for _, encoding := range b.encodings {
		encoding.Release()
	}
}

// finishSnapshot deletes the covered entries from the disk. Memory keeps the entries since the previous
// snapshot, so that a follower that is slightly behind needs no transfer.
func (s *snapshots) finishSnapshot() {
	g := s.group
	snapshot, err := g.log.CreateSnapshot(s.targetIndex, s.metadata.GetConfState(), nil)
	g.requireSuccess(err)
	g.node.storage.putSnapshot(g.id, snapshot)
	g.node.storage.deleteEntries(g.id, 0, s.targetIndex)
	firstIndex, err := g.log.FirstIndex()
	g.requireSuccess(err)
	if s.metadata.GetIndex() >= firstIndex {
		g.requireSuccess(g.log.Compact(s.metadata.GetIndex()))
	}
	s.metadata, s.targetIndex = snapshot.GetMetadata(), 0
}

// adoptMetadata records a snapshot whose parts are already stored, and abandons an older one in progress.
func (s *snapshots) adoptMetadata(metadata *raftpb.SnapshotMetadata) {
	s.metadata, s.targetIndex, s.dirtyParts, s.appliedSize = metadata, 0, nil, 0
}

// handleOffer starts a transfer. The leader repeats its offer while a long one is in progress.
func (s *snapshots) handleOffer(now timeline.Instant, offer *raftpb.Message) {
	if s.offer == nil || offer.GetTerm() > s.offer.GetTerm() {
		s.offer, s.request = offer, partRequest{SnapshotIndex: offer.GetSnapshot().GetMetadata().GetIndex(), StoredIndex: s.metadata.GetIndex()}
		s.nextRequest, s.timeout = now, partTimeout
	}
}

func (s *snapshots) requestParts(now timeline.Instant) timeline.Instant {
	g := s.group
	if s.offer != nil && (s.offer.GetTerm() < g.hardState.GetTerm() || s.request.SnapshotIndex <= g.appliedIndex) {
		s.offer = nil
	}
	if s.offer == nil {
		return timeline.Never
	}
	if now >= s.nextRequest {
		g.sendMessage(link.NodeID(s.offer.GetFrom()), floor.MessagePartRequest, &s.request)
		s.nextRequest, s.timeout = now.Add(s.timeout), min(2*s.timeout, maxPartTimeout)
	}
	return s.nextRequest
}

func (s *snapshots) handleRequest(_ timeline.Instant, peer link.NodeID, request *partRequest) {
	g := s.group
	if g.appliedIndex < request.SnapshotIndex {
		return
	}
	g.queueJob(func(timeline.Instant) (work func(), finish func(timeline.Instant)) {
		ids := g.machine.ListParts(request.StoredIndex)
		start, _ := slices.BinarySearch(ids, request.First)
		batch := s.prepareParts(ids[start:])
		var message []byte
		work = func() {
			batch.encodeParts()
			message = floor.EncodeMessage(floor.MessageParts, g.id, &partResponse{Request: *request, Parts: batch.parts, HasMore: start+len(batch.parts) < len(ids)})
		}
		return work, func(timeline.Instant) {
			batch.releaseParts()
			g.node.mesh.Send(link.Address{Node: peer}, message)
		}
	})
}

// queueResponse decodes the body of a MessageParts in a job.
func (s *snapshots) queueResponse(body []byte) {
	g := s.group
	g.queueJob(func(timeline.Instant) (work func(), finish func(timeline.Instant)) {
		if s.offer == nil {
			return nil, nil
		}
		var (
			response partResponse
			installs []func() (bool, error)
			err      error
		)
		shard, isShard := g.machine.(shardReader)
		work = func() {
			err = floor.DecodeBody(body, &response)
			for i := 0; err == nil && i < len(response.Parts); i++ {
				part := &response.Parts[i]
				// The storage appends the part's index.
				part.Data = slices.Grow(part.Data, partIndexSize)
				install := func() (bool, error) { return g.machine.RestorePart(part) }
				if isShard {
					var installDecoded func() bool
					installDecoded, err = shard.DecodePart(part)
					install = func() (bool, error) { return installDecoded(), nil }
				}
				installs = append(installs, install)
			}
		}
		return work, func(now timeline.Instant) {
			if err != nil {
				g.node.stats.MalformedMessages++
				return
			}
			s.handleResponse(now, &response, installs)
		}
	})
}

// handleResponse takes, for each part, the function that restores it.
func (s *snapshots) handleResponse(now timeline.Instant, response *partResponse, installs []func() (bool, error)) {
	g := s.group
	if s.offer == nil || response.Request.SnapshotIndex != s.request.SnapshotIndex || response.Request.First != s.request.First || response.Request.StoredIndex > s.request.StoredIndex {
		return
	}
	for i := range response.Parts {
		part := &response.Parts[i]
		isRestored, err := installs[i]()
		if err != nil {
			g.node.stats.MalformedMessages++
			return
		}
		if isRestored {
			g.node.storage.putPart(g.id, part)
		}
		s.request.First = part.ID + 1
	}
	if !response.HasMore {
		offer := s.offer
		s.offer = nil
		g.stepMessage(now, offer)
		return
	}
	s.nextRequest, s.timeout = timeline.Never, partTimeout
	g.node.storage.runWhenDurable(func(now timeline.Instant) { s.nextRequest = now })
}
