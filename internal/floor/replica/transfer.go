package replica

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// A request is repeated after partTimeout, which doubles up to maxPartTimeout.
	partTimeout, maxPartTimeout = 500 * time.Millisecond, 16 * time.Second
	// One response holds about chunkBatchSize bytes of chunks, out of at most maxScanSize that the sender has read, and of
	// at most maxScanClassCount classes.
	chunkBatchSize, maxScanSize, maxScanClassCount = maxAppendSize, 16 << 20, 256
	// One request asks for as many responses as the link and the disk take in windowDuration, so that its round trip is a small share
	// of that time. maxWindow bounds the memory.
	windowDuration, maxWindow = 600 * time.Millisecond, 64
)

// partRequest asks a replica that has applied the entry at MinIndex for the parts from First or, if Classes is set, for
// the chunks of those classes from the key FirstKey.
type partRequest struct {
	MinIndex uint64       `cbor:"1,keyasint"`
	First    floor.PartID `cbor:"2,keyasint,omitempty"`
	// StoredIndex is the index of the requester's own snapshot. It needs no part or chunk that has not changed since.
	StoredIndex uint64     `cbor:"3,keyasint,omitempty"`
	Classes     []class.ID `cbor:"4,keyasint,omitempty"`
	FirstKey    []byte     `cbor:"5,keyasint,omitempty"`
	// IsForDeletions selects only deleted classes. They come first, because the requester's disk may have no space for the others.
	IsForDeletions bool `cbor:"6,keyasint,omitempty"`
	// DeletionIndex is that of the last pass over the deletions. The sender only echoes it.
	DeletionIndex uint64 `cbor:"301,keyasint,omitempty"`
	// Window is the number of responses with chunks, or the size of the one with parts in units of partBatchSize. Each further
	// response answers this request with FirstKey advanced and Window reduced by 1.
	Window uint8 `cbor:"300,keyasint,omitempty"`
	// NextFragment is the first one that the requester lacks of a response in fragments.
	NextFragment fragmentPosition `cbor:"760,keyasint,omitzero"`
}

// hasSameRange compares all fields but Window and NextFragment.
func (r *partRequest) hasSameRange(other partRequest) bool {
	other.Window, other.NextFragment = r.Window, r.NextFragment
	return reflect.DeepEqual(*r, other)
}

type partResponse struct {
	Request partRequest  `cbor:"1,keyasint"`
	Parts   []floor.Part `cbor:"2,keyasint,omitempty"`
	HasMore bool         `cbor:"3,keyasint,omitempty"`
	Chunks  []storedPair `cbor:"4,keyasint,omitempty"`
	// NextKey is the first key of Request.Classes that the sender has not read, if there is one.
	NextKey []byte `cbor:"5,keyasint,omitempty"`
	// DeletionIndex is the sender's group.deletionIndex.
	DeletionIndex uint64 `cbor:"6,keyasint,omitempty"`
	// Fragment replaces all fields but Request.
	Fragment *responseFragment `cbor:"760,keyasint,omitempty"`
}

// stagedPart is a decoded part that waits for its files.
type stagedPart struct {
	floor.Part
	// install runs on the state machine's goroutine.
	install    func() (isRestored bool, err error)
	needsFiles bool
}

// transferPass is the position in one iteration over the sender's parts.
type transferPass struct {
	// staged is in order of ID. Unless hasMoreParts is set, no part follows it.
	staged       []stagedPart
	hasMoreParts bool
	// nextPart follows the last installed part.
	nextPart floor.PartID
	request  partRequest
	// fragments holds the data of those before request.NextFragment.
	fragments [][]byte
}

// reclaimingDisk is a Disk that frees the space of a deletion in the background, and needs free space to do so.
type reclaimingDisk interface {
	needsSpaceForDeletions() bool
}

// transfer fetches the state of a snapshot that the leader offers: a few parts, then their files, then the next parts.
// A part is installed only when its files are stored, because the entries that it includes will not be applied.
type transfer struct {
	group *group
	// offer is the leader's MsgSnap. Raft gets it when all parts are installed.
	offer *raftpb.Message
	transferPass
	// suspended is the pass over all parts while one over the deleted classes runs.
	suspended transferPass
	// deletionIndex is the index up to which the passes so far cover the sender's deletions. It is at least the offer's.
	deletionIndex uint64

	nextRequest timeline.Instant
	timeout     time.Duration
	// window is that of the next request. The current one was first sent at requestedAt, and has brought receivedSize bytes.
	window       uint8
	requestedAt  timeline.Instant
	receivedSize int
	// queuedSize is the size of the writes since the last wait for the disk.
	queuedSize int
}

func (t *transfer) getSnapshotIndex() uint64 { return t.offer.GetSnapshot().GetMetadata().GetIndex() }

func (t *transfer) isOfferCurrent() bool { return t.offer.GetTerm() >= t.group.hardState.GetTerm() }

// handleOffer starts a transfer. The leader repeats its offer while a long one is in progress, and continues it after a
// re-election, because the state that it has sent is committed.
func (t *transfer) handleOffer(now timeline.Instant, offer *raftpb.Message) {
	switch {
	case offer.GetTerm() <= t.offer.GetTerm():
	case offer.GetFrom() == t.offer.GetFrom() && getEpochStart(offer.GetTerm()) <= t.offer.GetTerm():
		t.offer.Term, t.timeout = offer.Term, partTimeout
		if t.nextRequest != timeline.Never {
			t.nextRequest = now
		}
	default:
		*t = transfer{group: t.group, offer: offer, nextRequest: now, timeout: partTimeout}
		t.request = partRequest{MinIndex: t.getSnapshotIndex(), StoredIndex: t.group.snapshots.metadata.GetIndex()}
		t.hasMoreParts, t.deletionIndex = true, t.getSnapshotIndex()
		// A replica that has applied nothing can have files too, from an interrupted transfer.
		t.startDeletionPass(t.deletionIndex)
	}
}

// startDeletionPass suspends the current pass.
func (t *transfer) startDeletionPass(deletionIndex uint64) {
	if t.group.id == floor.DirectoryGroup {
		return
	}
	t.suspended, t.deletionIndex = t.transferPass, deletionIndex
	request := partRequest{MinIndex: deletionIndex, StoredIndex: t.request.StoredIndex, IsForDeletions: true}
	t.transferPass = transferPass{hasMoreParts: true, request: request}
}

// runTimers returns the next deadline.
func (t *transfer) runTimers(now timeline.Instant) timeline.Instant {
	g := t.group
	if t.offer != nil && (t.offer.GetTerm() < getEpochStart(g.hardState.GetTerm()) || t.getSnapshotIndex() <= g.appliedIndex) {
		*t = transfer{group: g}
	}
	if !t.isOfferCurrent() {
		return timeline.Never
	}
	if now >= t.nextRequest {
		disk, canReclaim := g.node.storage.disk.(reclaimingDisk)
		if canReclaim && !t.request.IsForDeletions && disk.needsSpaceForDeletions() {
			t.nextRequest = now.Add(partTimeout)
			return t.nextRequest
		}
		if t.requestedAt == 0 {
			t.requestedAt = now
		} else {
			t.window = 1
		}
		t.request.Window = t.window
		g.sendMessage(link.NodeID(t.offer.GetFrom()), floor.MessagePartRequest, &t.request)
		t.nextRequest, t.timeout = now.Add(t.timeout), min(2*t.timeout, maxPartTimeout)
	}
	return t.nextRequest
}

func (t *transfer) handleRequest(now timeline.Instant, peer link.NodeID, request *partRequest) {
	g := t.group
	if g.appliedIndex < request.MinIndex || g.partResponses.repeatResponse(now, peer, request) {
		return
	}
	response := &partResponse{Request: *request, DeletionIndex: g.deletionIndex}
	if len(request.Classes) > 0 {
		var message []byte
		disk := g.node.storage.disk
		g.queueFileRead(0, func() error {
			err := response.readChunks(disk, g.id)
			message = floor.EncodeMessage(floor.MessageParts, g.id, response)
			return err
		}, func(now timeline.Instant) {
			g.node.sendBulk(link.Address{Node: peer}, message)
			if response.hasSuccessor() {
				request.FirstKey, request.Window = response.NextKey, request.Window-1
				t.handleRequest(now, peer, request)
			}
		})
		return
	}
	// A repetition waits for the job that encodes the response, and then gets the retained one.
	g.jobs.addJob(job{finish: func(now timeline.Instant) {
		if !g.partResponses.repeatResponse(now, peer, request) {
			g.jobs.addJob(g.newPartsJob(peer, response))
		}
	}})
}

// newPartsJob returns the job that adds the requested parts to response, and sends it.
func (g *group) newPartsJob(peer link.NodeID, response *partResponse) job {
	request := &response.Request
	var message []byte
	var batch *partBatch
	prepare := func() {
		ids := g.machine.ListParts(request.StoredIndex)
		if shard, isShard := g.machine.(shardMachine); isShard && request.IsForDeletions {
			ids = slices.DeleteFunc(ids, func(id floor.PartID) bool { return !shard.HasDeletedFiles(id) })
		}
		start, _ := slices.BinarySearch(ids, request.First)
		batch = g.prepareParts(ids[start:], partBatchSize*int(max(request.Window, 1)))
		response.Parts, response.HasMore = batch.parts, start+len(batch.parts) < len(ids)
	}
	work := func() {
		batch.encodeParts()
		message = floor.EncodeMessage(floor.MessageParts, g.id, response)
	}
	finish := func(now timeline.Instant) { g.partResponses.sendResponse(now, peer, request, message) }
	return job{prepare: prepare, work: work, finish: finish}
}

func (r *partResponse) hasSuccessor() bool { return r.NextKey != nil && r.Request.Window > 1 }

func (r *partResponse) readChunks(disk link.Disk, id floor.Group) error {
	var batchSize, scanSize int
	for _, owner := range r.Request.Classes {
		start := slices.MaxFunc([][]byte{newFileKey(id, owner, 0), r.Request.FirstKey}, bytes.Compare)
		err := disk.Scan(start, newFileKey(id, owner, math.MaxUint32), func(key, value []byte) error {
			if batchSize >= chunkBatchSize || scanSize >= maxScanSize {
				r.NextKey = slices.Clone(key)
				return errScanComplete
			}
			chunk, err := parseChunk(key, value)
			// Replicas that format 3 converted can number their audit records differently, so a part comes with all of them.
			if scanSize += len(value); chunk.index > r.Request.StoredIndex || chunk.File >= floor.FirstAuditFile {
				r.Chunks, batchSize = append(r.Chunks, storedPair{slices.Clone(key), slices.Clone(value)}), batchSize+len(value)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// queueResponse decodes a MessageParts in a job. Its body is the concatenation of fragments.
func (t *transfer) queueResponse(fragments ...[]byte) {
	g := t.group
	if t.offer == nil {
		return
	}
	var (
		response partResponse
		parts    []stagedPart
		size     int
		err      error
	)
	g.jobs.addJob(job{work: func() {
		body := slices.Concat(fragments...)
		clear(fragments)
		size = len(body)
		parts, err = g.decodeResponse(body, &response)
	}})
	checkArchives := func() {
		shard, isShard := g.machine.(shardMachine)
		for i := range parts {
			parts[i].needsFiles = isShard && !shard.HasArchive(&parts[i].Part)
		}
	}
	g.jobs.addJob(job{prepare: checkArchives, finish: func(now timeline.Instant) {
		switch {
		case err != nil:
			g.node.stats.MalformedMessages++
		case !t.isOfferCurrent() || !t.request.hasSameRange(response.Request):
		case response.Fragment != nil:
			t.handleFragment(now, response.Fragment)
		default:
			t.receivedSize += size
			t.handleResponse(now, &response, parts)
		}
	}})
}

// decodeResponse may run on any goroutine.
func (g *group) decodeResponse(body []byte, response *partResponse) (parts []stagedPart, err error) {
	err = floor.DecodeBody(body, response)
	for i := 0; err == nil && i < len(response.Chunks); i++ {
		_, err = parseChunk(response.Chunks[i].Key, response.Chunks[i].Value)
	}
	shard, isShard := g.machine.(shardMachine)
	for i := 0; err == nil && i < len(response.Parts); i++ {
		part := &response.Parts[i]
		install := func() (bool, error) { return g.machine.RestorePart(part) }
		if isShard {
			var installDecoded func() bool
			installDecoded, err = shard.DecodePart(part)
			install = func() (bool, error) { return installDecoded(), nil }
		}
		parts = append(parts, stagedPart{Part: *part, install: install})
	}
	return parts, err
}

func (t *transfer) handleResponse(now timeline.Instant, response *partResponse, parts []stagedPart) {
	g, requested := t.group, t.request.Classes
	// The files of the classes below incompleteClass have arrived.
	var incompleteClass floor.PartID
	switch {
	case len(requested) == 0:
		t.staged, t.hasMoreParts = parts, response.HasMore
	case len(response.NextKey) == chunkKeySize:
		incompleteClass = floor.PartID(getKeyClass(response.NextKey))
	default:
		incompleteClass = floor.PartID(requested[len(requested)-1]) + 1
	}
	chunkSize := 0
	for _, pair := range response.Chunks {
		chunkSize += len(pair.Value)
		g.runAfterFileChanges(func(timeline.Instant) {
			g.node.storage.putMutations([]link.Mutation{{Key: pair.Key, Value: pair.Value}})
		})
	}
	t.limitWriteSize(chunkSize)
	for len(t.staged) > 0 && (t.staged[0].ID < incompleteClass || !t.staged[0].needsFiles) {
		t.installFirstPart()
	}
	if response.hasSuccessor() && response.DeletionIndex <= t.deletionIndex {
		t.request.FirstKey, t.nextRequest = response.NextKey, now.Add(t.timeout)
		return
	}
	t.request, t.fragments = t.newNextRequest(response.NextKey), nil
	t.selectPass(response.DeletionIndex)
	// The next request starts with the timeout that has sufficed for this one.
	t.nextRequest, t.timeout = timeline.Never, max(t.timeout/2, partTimeout)
	offer, isComplete := t.offer, t.isPassComplete()
	continueTransfer := func(now timeline.Instant) {
		switch {
		case t.offer != offer:
		case isComplete && t.isOfferCurrent():
			*t = transfer{group: g}
			g.stepMessage(now, offer)
		default:
			g.node.storage.runWhenDurable(t.finishRequest)
		}
	}
	// The state machine first installs the parts, and queues their writes.
	g.runOnMachine(func(timeline.Instant) {
		g.runOnNode(func(timeline.Instant) { g.runAfterFileChanges(continueTransfer) })
	})
}

// limitWriteSize follows each queued write of size bytes. After partBatchSize, the transfer's further writes wait for the disk, because
// the logs of all groups wait behind each write.
func (t *transfer) limitWriteSize(size int) {
	g := t.group
	t.queuedSize += size
	if t.queuedSize < partBatchSize {
		return
	}
	t.queuedSize = 0
	g.fileJobs.addJob(job{isBulk: true, finish: func(timeline.Instant) {
		writeCount := 0
		g.runBulkWrite(0, func() bool {
			writeCount++
			return writeCount == 1
		})
	}})
}

// finishRequest runs once all that a request has brought is durable. A quick request does not reduce the window, because the sender
// may have had little to send.
func (t *transfer) finishRequest(now timeline.Instant) {
	duration := max(now.Sub(t.requestedAt), time.Millisecond)
	measured := uint8(min(float64(t.receivedSize)/chunkBatchSize*windowDuration.Seconds()/duration.Seconds(), maxWindow))
	if duration > windowDuration || measured > t.window {
		t.window = measured
	}
	t.nextRequest, t.requestedAt, t.receivedSize = now, 0, 0
}

func (p *transferPass) isPassComplete() bool { return len(p.staged) == 0 && !p.hasMoreParts }

// selectPass lets the sender's deletions up to deletionIndex precede all further files. At least one response of the suspended
// pass lies between two passes over the deletions, so the transfer ends even if they do not.
func (t *transfer) selectPass(deletionIndex uint64) {
	switch {
	case t.request.IsForDeletions && t.isPassComplete():
		t.transferPass, t.suspended = t.suspended, transferPass{}
		// A response from before the deletions would bring back their files, so none may match the request.
		t.request.DeletionIndex = t.deletionIndex
	case !t.request.IsForDeletions && !t.isPassComplete() && deletionIndex > t.deletionIndex:
		t.startDeletionPass(deletionIndex)
	}
}

// installFirstPart abandons the transfer if the part is malformed.
func (t *transfer) installFirstPart() {
	g, part := t.group, t.staged[0]
	t.staged[0], t.staged, t.nextPart = stagedPart{}, t.staged[1:], part.ID+1
	g.restoredIndex = max(g.restoredIndex, part.Index)
	g.runOnMachine(func(timeline.Instant) {
		isRestored, err := part.install()
		g.takeFileChanges()
		g.runOnNode(func(timeline.Instant) {
			if err != nil {
				g.node.stats.MalformedMessages++
				*t = transfer{group: g}
			} else if isRestored {
				g.queuePartWrite(part.Part)
				t.limitWriteSize(len(part.Data))
			}
		})
	})
}

func (t *transfer) newNextRequest(firstKey []byte) partRequest {
	request := partRequest{MinIndex: t.deletionIndex, First: t.nextPart, StoredIndex: t.request.StoredIndex, FirstKey: firstKey}
	request.IsForDeletions, request.DeletionIndex = t.request.IsForDeletions, t.request.DeletionIndex
	for i := 0; i < len(t.staged) && len(request.Classes) < maxScanClassCount; i++ {
		if part := &t.staged[i]; part.needsFiles {
			request.MinIndex, request.Classes = max(request.MinIndex, part.Index), append(request.Classes, class.ID(part.ID))
		}
	}
	return request
}
