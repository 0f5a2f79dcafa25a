package replica

import (
	"encoding/binary"
	"slices"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// While a peer is down, a restarted replica may get neither a marker nor every report. It then resumes its origin, the last incarnation in
// which it had caught up, as if that had only paused. All of the following must hold:
//
//   - The Witness shows that the store has every write on which the origin, or a later incarnation on this machine, has acted.
//   - The store shows that none of those later incarnations was admitted to the group.
//   - Half of the peers confirm that no other incarnation has run since the origin, for example on another machine. Any other was
//     admitted by every peer's report, or by a marker on more than half of the peers, so one of them would know it.

// Witness keeps a few bytes from one process to the next, in a place that no rollback or copy of the disk includes.
type Witness interface {
	// Load returns what was last saved, or nil.
	Load() []byte
	// Save must not return before a later Load would return record, or nil.
	Save(record []byte)
}

// keyWriteRecord holds the writeRecord of the last write.
var keyWriteRecord = []byte{0xFF, 2}

const (
	// writeIDSize covers the incarnation and the number of a writeRecord.
	writeIDSize = 16
	// maxIncarnationCount bounds an incarnationHistory and a lineage.
	maxIncarnationCount = 32
)

// writeRecord identifies one write of an incarnation, and has the origin of each group that could be resumed when it started.
type writeRecord struct {
	incarnation, number uint64
	origins             []groupOrigin
}

type groupOrigin struct {
	group       floor.Group
	incarnation uint64
}

func (w *writeRecord) encodeID() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.incarnation), w.number)
}

func (w *writeRecord) encodeRecord() []byte {
	encoded := w.encodeID()
	for _, origin := range w.origins {
		encoded = binary.BigEndian.AppendUint64(append(encoded, byte(origin.group)), origin.incarnation)
	}
	return encoded
}

// decodeWriteID returns the zero value and no rest if encoded is too short.
func decodeWriteID(encoded []byte) (record writeRecord, rest []byte) {
	if len(encoded) < writeIDSize {
		return writeRecord{}, nil
	}
	record.incarnation, record.number = binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[incarnationSize:])
	return record, encoded[writeIDSize:]
}

func decodeWriteRecord(encoded []byte) writeRecord {
	record, rest := decodeWriteID(encoded)
	for ; len(rest) > incarnationSize; rest = rest[1+incarnationSize:] {
		record.origins = append(record.origins, groupOrigin{floor.Group(rest[0]), binary.BigEndian.Uint64(rest[1:])})
	}
	return record
}

// loadWitnessedRecord returns the store's last writeRecord and the lineage, or zero values if the store may lack a write that was
// reported as durable. The store can be one write ahead of witness, which may be the first of a later incarnation.
func loadWitnessedRecord(disk link.Disk, witness Witness) (stored writeRecord, lineage []uint64, err error) {
	err = disk.Scan(keyWriteRecord, append(slices.Clip(keyWriteRecord), 0), func(_, value []byte) error {
		stored = decodeWriteRecord(value)
		return nil
	})
	witnessed, rest := decodeWriteID(witness.Load())
	for ; len(rest) >= incarnationSize; rest = rest[incarnationSize:] {
		lineage = append(lineage, binary.BigEndian.Uint64(rest))
	}
	witnessedIndex, storedIndex := slices.Index(lineage, witnessed.incarnation), slices.Index(lineage, stored.incarnation)
	if witnessedIndex < 0 || storedIndex < witnessedIndex || storedIndex == witnessedIndex && stored.number < witnessed.number {
		return writeRecord{}, nil, err
	}
	return stored, lineage, err
}

// extendLineage precedes the first message of this incarnation, so that the next one knows it even if it never writes.
func (n *Node) extendLineage(previousWrite *writeRecord, lineage []uint64) {
	n.lineage = slices.Concat(lineage[max(0, len(lineage)-maxIncarnationCount+1):], []uint64{n.incarnation})
	for _, g := range n.groups {
		for _, origin := range previousWrite.origins {
			if origin.group == g.id {
				g.recovery.origin = origin.incarnation
			}
		}
	}
	if len(lineage) > 0 {
		n.saveWitness(previousWrite)
	}
}

func (n *Node) saveWitness(write *writeRecord) {
	encoded := write.encodeID()
	for _, incarnation := range n.lineage {
		encoded = binary.BigEndian.AppendUint64(encoded, incarnation)
	}
	n.config.Witness.Save(encoded)
}

// recordWrite adds the writeRecord to the next write, and saves it in the Witness before anything acts on that write.
func (n *Node) recordWrite() {
	s := n.storage
	if n.config.Witness == nil || s.isWriting || len(s.upgradeWrites) > 0 {
		return
	}
	record := writeRecord{incarnation: n.incarnation, number: n.lastWrite.number + 1}
	for _, g := range n.groups {
		if g.recovery.isCaughtUp {
			record.origins = append(record.origins, groupOrigin{g.id, n.incarnation})
		} else if g.recovery.origin != 0 {
			record.origins = append(record.origins, groupOrigin{g.id, g.recovery.origin})
		}
	}
	if len(s.mutations) == 0 && slices.Equal(record.origins, n.lastWrite.origins) {
		return
	}
	n.lastWrite, s.mutations = record, append(s.mutations, link.Mutation{Key: keyWriteRecord, Value: record.encodeRecord()})
	s.nextCallbacks = slices.Insert(s.nextCallbacks, 0, func(timeline.Instant) { n.saveWitness(&record) })
}

// mayResumeIncarnation leaves the first rollbackDelay to a marker and to the reports of all peers.
func (r *recovery) mayResumeIncarnation(now timeline.Instant) bool {
	if r.origin == 0 || r.rollbackAt == 0 || now < r.rollbackAt {
		return false
	}
	confirmationCount := 0
	for _, report := range r.reports {
		if confirmsOrigin(report.Incarnations, r.origin, r.group.node.lineage) {
			confirmationCount++
		}
	}
	return 2*confirmationCount >= len(r.group.peers)
}
