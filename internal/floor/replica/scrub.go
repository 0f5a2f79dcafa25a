package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// scrubInterval is the time between the comparisons of two classes of one shard.
	scrubInterval = 10 * time.Second
	// maxDifferingClassCount bounds GroupStatus.DifferingClasses.
	maxDifferingClassCount = 100
)

// scrubber compares the replicas' files of archived classes, which no log entry rewrites. The leader sends the digest of one class after
// the other, and a follower whose digest differs reports the class in its status.
type scrubber struct {
	group  *group
	nextAt timeline.Instant
	// lastClass is the last one that any leader has named, so that a new leader goes on from there.
	lastClass        class.ID
	differingClasses []class.ID
}

// archiveDigest is the body of a floor.MessageArchiveDigest.
type archiveDigest struct {
	Version floor.ArchiveVersion `cbor:"1,keyasint"`
	Digest  [sha256.Size]byte    `cbor:"2,keyasint"`
}

func (s *scrubber) runTimers(now timeline.Instant) {
	g := s.group
	shard, isShard := g.machine.(shardMachine)
	if !isShard || now < s.nextAt || len(g.peers) == 0 || !g.isCurrentLeader() {
		return
	}
	s.nextAt = now.Add(scrubInterval)
	after := s.lastClass
	g.runOnMachine(func(timeline.Instant) {
		ids := shard.ListArchivedClasses()
		if len(ids) == 0 {
			return
		}
		index, _ := slices.BinarySearch(ids, after+1)
		s.readDigest(shard, shard.GetArchiveVersion(ids[index%len(ids)]), func(own *archiveDigest) {
			for _, peer := range g.peers {
				g.sendMessage(peer, floor.MessageArchiveDigest, own)
			}
		})
	})
}

func (s *scrubber) handleDigest(_ timeline.Instant, leader link.NodeID, received *archiveDigest) {
	g, id := s.group, received.Version.Class
	shard, isShard := g.machine.(shardMachine)
	if !isShard || !g.recovery.isCaughtUp {
		return
	}
	g.runOnMachine(func(timeline.Instant) {
		version := shard.GetArchiveVersion(id)
		if version.Index != received.Version.Index {
			return
		}
		s.readDigest(shard, version, func(own *archiveDigest) {
			s.differingClasses = slices.DeleteFunc(s.differingClasses, func(other class.ID) bool { return other == id })
			if *own != *received && len(s.differingClasses) < maxDifferingClassCount {
				s.differingClasses = append(s.differingClasses, id)
				g.logger.Error("the files of an archived class differ from the leader's", slog.Any("class", id), slog.Any("leader", leader))
			}
		})
	})
}

// readDigest runs on the state machine's goroutine. It calls done on the node's, unless the class leaves version during the read.
func (s *scrubber) readDigest(shard shardMachine, version floor.ArchiveVersion, done func(*archiveDigest)) {
	g, own := s.group, &archiveDigest{Version: version}
	g.runOnNode(func(timeline.Instant) {
		s.lastClass = version.Class
		disk := g.node.storage.disk
		g.queueFileRead(version.Class, func() (err error) {
			own.Digest, err = computeArchiveDigest(disk, g.id, version)
			return err
		}, func(timeline.Instant) {
			g.runOnMachine(func(timeline.Instant) {
				if shard.GetArchiveVersion(version.Class) == version {
					g.runOnNode(func(timeline.Instant) { done(own) })
				}
			})
		})
	})
}

// computeArchiveDigest covers the board, the questions, the quizzes, the attendance and the audit records. It omits the board's header,
// which differs harmlessly before disk format 6, and the slides, which are large and never rewritten.
func computeArchiveDigest(disk link.Disk, id floor.Group, version floor.ArchiveVersion) (digest [sha256.Size]byte, err error) {
	hash, completeFile := sha256.New(), floor.FileID(0)
	addChunk := func(chunk *storedChunk) error {
		if chunk.File == completeFile {
			// An erasure has shortened the file.
			return nil
		}
		if chunk.File == floor.BoardFile && chunk.Number == 0 {
			chunk.Data = class.SkipStateHeader(chunk.Data)
		}
		hash.Write(chunk.Data)
		if chunk.IsLast {
			completeFile = chunk.File
			hash.Write(binary.BigEndian.AppendUint32(nil, uint32(chunk.File)))
		}
		return nil
	}
	for _, files := range [][2]floor.FileID{
		{floor.BoardFile, floor.PreparedBoardFile + 1},
		{floor.FirstAttendanceFile, floor.FirstAuditFile + floor.FileID(version.AuditCount)},
	} {
		if first := max(files[0], version.FirstFile); first < files[1] && err == nil {
			err = scanChunks(disk, newFileKey(id, version.Class, first), newFileKey(id, version.Class, files[1]), addChunk)
		}
	}
	return [sha256.Size]byte(hash.Sum(nil)), err
}
