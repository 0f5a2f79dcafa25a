package replica

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// A chunk's key is keyFile, the group, the class, the file and the chunk's number. Its value is the data, the index of
	// the entry that wrote it, and 1 if it ends the file.
	chunkKeySize, chunkTrailerSize = 12, 9
	// resendDelay is how long after a result with data, and its transfer, repetitions of its request are ignored.
	resendDelay = 500 * time.Millisecond
)

// errScanComplete stops a scan early.
var errScanComplete = errors.New("the scan is complete")

func newFileKey(id floor.Group, owner class.ID, file floor.FileID) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{keyFile, byte(id)}, uint32(owner)), uint32(file))
}

func newChunkKey(id floor.Group, owner class.ID, file floor.FileID, number uint16) []byte {
	return binary.BigEndian.AppendUint16(newFileKey(id, owner, file), number)
}

func getKeyClass(chunkKey []byte) class.ID { return class.ID(binary.BigEndian.Uint32(chunkKey[2:])) }

// storedChunk aliases the pair that it was parsed from.
type storedChunk struct {
	floor.Chunk
	index uint64
}

func parseChunk(key, value []byte) (storedChunk, error) {
	if len(key) != chunkKeySize || key[0] != keyFile || len(value) <= chunkTrailerSize {
		return storedChunk{}, errors.New("the pair is not a chunk of a file")
	}
	data, trailer := value[:len(value)-chunkTrailerSize], value[len(value)-chunkTrailerSize:]
	file, number := floor.FileID(binary.BigEndian.Uint32(key[6:])), binary.BigEndian.Uint16(key[10:])
	return storedChunk{
		Chunk: floor.Chunk{File: file, Number: number, Data: data, IsLast: trailer[8] == 1},
		index: binary.BigEndian.Uint64(trailer),
	}, nil
}

func encodeFileChange(id floor.Group, change *floor.FileChange) (mutations []link.Mutation) {
	if change.EncodeChunks != nil {
		change.Chunks = change.EncodeChunks()
	}
	for _, chunk := range change.Chunks {
		var trailer [chunkTrailerSize]byte
		binary.BigEndian.PutUint64(trailer[:], change.Index)
		if chunk.IsLast {
			trailer[8] = 1
		}
		key := newChunkKey(id, change.Class, chunk.File, chunk.Number)
		mutations = append(mutations, link.Mutation{Key: key, Value: slices.Concat(chunk.Data, trailer[:])})
	}
	if change.DeletesEvents {
		mutations = append(mutations,
			link.Mutation{Key: newFileKey(id, change.Class, floor.FirstEventFile), End: newFileKey(id, change.Class, floor.EndEventFile)})
	}
	if change.DeleteBelow != 0 {
		mutations = append(mutations,
			link.Mutation{Key: newFileKey(id, change.Class, 0), End: newFileKey(id, change.Class, change.DeleteBelow)})
	}
	return mutations
}

// takeFileChanges passes the machine's changes of files to the node. It runs on the state machine's goroutine.
func (g *group) takeFileChanges() {
	if shard, isShard := g.machine.(shardMachine); isShard {
		for _, change := range shard.TakeFileChanges() {
			g.runOnNode(func(timeline.Instant) { g.queueFileChange(&change) })
		}
	}
}

func (g *group) queueFileChange(change *floor.FileChange) {
	g.snapshots.isRequired = g.snapshots.isRequired || change.IsErasure
	if change.DeleteBelow != 0 {
		// The log and the class's stored part still hold the deleted data.
		g.snapshots.isRequired, g.deletionIndex = true, max(g.deletionIndex, change.Index)
	}
	if len(change.Chunks) > 0 && change.Chunks[0].File.IsEventFile() {
		g.storeEventFile(change)
		return
	}
	if change.EncodeChunks == nil {
		g.runAfterClassFileChanges(change.Class, func(timeline.Instant) { g.node.storage.putMutations(encodeFileChange(g.id, change)) })
		return
	}
	var mutations []link.Mutation
	g.fileJobs.addJob(job{
		owner: change.Class, isBulk: true,
		work:   func() { mutations = encodeFileChange(g.id, change) },
		finish: func(timeline.Instant) { g.storeChunks(change.Class, mutations) },
	})
}

// storeEventFile puts at most one such file in each write, because the replay of a log yields many at once.
func (g *group) storeEventFile(change *floor.FileChange) {
	g.fileJobs.addJob(job{owner: change.Class, isBulk: true, finish: func(timeline.Instant) {
		mutations := encodeFileChange(g.id, change)
		g.runBulkWrite(change.Class, func() bool {
			isFirstWrite := mutations != nil
			if isFirstWrite {
				g.node.storage.putMutations(mutations)
			}
			mutations = nil
			return isFirstWrite
		})
	}})
}

// storeChunks spreads mutations over writes of maxBulkWriteSize.
func (g *group) storeChunks(owner class.ID, mutations []link.Mutation) {
	g.runBulkWrite(owner, func() bool {
		count := min(len(mutations), maxBulkWriteSize/floor.ChunkSize)
		g.node.storage.putMutations(mutations[:count])
		mutations = mutations[count:]
		return len(mutations) > 0
	})
}

// runAfterFileChanges calls callback once the storage has every change of files so far. A part or a snapshot that
// callback stores is therefore never durable without its files. Later changes of files can precede it.
func (g *group) runAfterFileChanges(callback func(timeline.Instant)) {
	g.runAfterClassFileChanges(0, callback)
}

// runAfterClassFileChanges calls callback in order with the changes of the files of owner, which is as in job.
func (g *group) runAfterClassFileChanges(owner class.ID, callback func(timeline.Instant)) {
	g.fileJobs.addJob(job{owner: owner, finish: callback})
}

// queueFileRead runs read in the background once the disk has every change of the files of owner so far, and then finish unless
// read has failed.
func (g *group) queueFileRead(owner class.ID, read func() error, finish func(timeline.Instant)) {
	var err error
	reading := job{owner: owner, work: func() { err = read() }, finish: func(now timeline.Instant) {
		if err != nil && !errors.Is(err, errScanComplete) {
			g.logger.Error("cannot read the files of a class", slog.Any("error", err))
			return
		}
		finish(now)
	}}
	g.runAfterClassFileChanges(owner, func(timeline.Instant) {
		g.node.storage.runWhenDurable(func(timeline.Instant) { g.fileJobs.addJob(reading) })
	})
}

func scanChunks(disk link.Disk, start, end []byte, visit func(chunk *storedChunk) error) error {
	return disk.Scan(start, end, func(key, value []byte) error {
		chunk, err := parseChunk(key, value)
		if err != nil {
			return err
		}
		return visit(&chunk)
	})
}

// readFiles concatenates the files from first to end-1, and stops at one that is absent or incomplete.
func readFiles(disk link.Disk, id floor.Group, owner class.ID, first, end floor.FileID) ([]byte, error) {
	var (
		data         []byte
		completeSize int
	)
	expected := floor.Chunk{File: first}
	err := scanChunks(disk, newFileKey(id, owner, first), newFileKey(id, owner, max(first, end)), func(chunk *storedChunk) error {
		if chunk.File != expected.File || chunk.Number != expected.Number {
			return errScanComplete
		}
		data = append(data, chunk.Data...)
		expected.Number++
		if chunk.IsLast {
			expected, completeSize = floor.Chunk{File: chunk.File + 1}, len(data)
		}
		return nil
	})
	return data[:completeSize], err
}

// readAuditFiles concatenates the audit records from first to end-1, with a floor.AuditMissing record for each absent one.
func readAuditFiles(disk link.Disk, id floor.Group, owner class.ID, first, end floor.FileID) ([]byte, error) {
	end = max(first, end)
	records := slices.Repeat([][]byte{floor.EncodeBody(&floor.AuditRecord{Action: floor.AuditMissing})}, int(end-first))
	err := scanChunks(disk, newFileKey(id, owner, first), newFileKey(id, owner, end), func(chunk *storedChunk) error {
		records[chunk.File-first] = slices.Clone(chunk.Data)
		return nil
	})
	return slices.Concat(records...), err
}

// dataRequest identifies a result whose data is being read or sent.
type dataRequest struct {
	client link.Address
	key    floor.Key
}

// queueResultWithData is a function of its own so that other results do not escape to the heap.
func (s *service) queueResultWithData(to link.Address, result floor.Result) {
	s.group.runOnNode(func(now timeline.Instant) { s.group.sendResultWithData(now, to, result) })
}

// sendResultWithData completes a result that has a Source, and sends it in a reply of its own.
func (g *group) sendResultWithData(now timeline.Instant, to link.Address, result floor.Result) {
	maps.DeleteFunc(g.dataRequests, func(_ dataRequest, expiry timeline.Instant) bool { return now >= expiry })
	request, source, encoder := dataRequest{to, result.Key}, result.Source, g.clients.newReplyEncoder(now)
	if g.dataRequests[request] != 0 {
		return
	}
	g.dataRequests[request] = timeline.Never
	var (
		nextHop link.Address
		message []byte
	)
	reply := job{owner: result.Key.Class}
	reply.work = func() {
		if source.Complete == nil || source.Complete(&result) {
			nextHop, message = encoder.encodeReply(to, &floor.Reply{Results: []floor.Result{result}})
		}
	}
	reply.finish = func(now timeline.Instant) {
		if message != nil {
			g.node.mesh.Send(nextHop, message)
		}
		g.dataRequests[request] = now.Add(resendDelay + getTransferTimeout(len(message)))
	}
	if source.Complete != nil {
		g.jobs.addJob(reply)
		return
	}
	disk, read := g.node.storage.disk, readFiles
	if source.First >= floor.FirstAuditFile {
		read = readAuditFiles
	}
	g.queueFileRead(result.Key.Class, func() (err error) {
		result.Data, err = read(disk, g.id, result.Key.Class, source.First, source.End)
		return err
	}, func(timeline.Instant) { g.fileJobs.addJob(reply) })
}

// handleSlideRead reports whether body was well-formed. A slide never changes, so a follower answers too.
func (g *group) handleSlideRead(from link.Address, body []byte) bool {
	var chunk floor.SlideChunk
	shard, isShard := g.machine.(shardMachine)
	if !isShard || floor.DecodeBody(body, &chunk.Read) != nil {
		return false
	}
	g.node.stats.SlideReads++
	g.runOnMachine(func(timeline.Instant) {
		chunk.Size = shard.GetSlideSize(chunk.Read)
		if chunk.Size > 0 {
			g.runOnNode(func(timeline.Instant) { g.sendSlideChunk(from, chunk) })
		}
	})
	return true
}

// sendSlideChunk reads the Data of chunk.
func (g *group) sendSlideChunk(to link.Address, chunk floor.SlideChunk) {
	disk := g.node.storage.disk
	key := newChunkKey(g.id, chunk.Read.Class, floor.FileID(chunk.Read.Slide), uint16(chunk.Read.Offset/floor.ChunkSize))
	g.queueFileRead(chunk.Read.Class, func() error {
		return scanChunks(disk, key, slices.Concat(key, []byte{0}), func(stored *storedChunk) error {
			chunk.Data = slices.Clone(stored.Data)
			return nil
		})
	}, func(now timeline.Instant) {
		if encoder := g.clients.newReplyEncoder(now); chunk.Data != nil {
			g.node.mesh.Send(encoder.encodeReply(to, &floor.Reply{Slides: []floor.SlideChunk{chunk}}))
		}
	})
}
