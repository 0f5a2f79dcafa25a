package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// While a peer is down, a restarted replica may get neither a marker nor every report. It then resumes its previous incarnation, as if
// that had only paused, if all of the following hold:
//
//   - The Witness shows that the store has every write on which that incarnation has acted.
//   - The store shows that the incarnation had caught up.
//   - Half of the peers confirm that no other incarnation has run since, for example on another machine. Any other was admitted by
//     every peer's report, or by a marker on more than half of the peers, so one of them would know it.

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
	// writeIDSize covers the incarnation and the number of a writeRecord, which are all that the Witness keeps.
	writeIDSize = 16
	// maxIncarnationCount bounds an incarnationHistory.
	maxIncarnationCount = 8
)

// writeRecord identifies one write of an incarnation, and lists the groups that had caught up when it started.
type writeRecord struct {
	incarnation, number uint64
	caughtUpGroups      []floor.Group
}

func (w *writeRecord) encodeRecord() []byte {
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.incarnation), w.number)
	for _, id := range w.caughtUpGroups {
		encoded = append(encoded, byte(id))
	}
	return encoded
}

// decodeWriteRecord returns the zero value if encoded is too short.
func decodeWriteRecord(encoded []byte) (record writeRecord) {
	if len(encoded) >= writeIDSize {
		record.incarnation, record.number = binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[incarnationSize:])
		for _, id := range encoded[writeIDSize:] {
			record.caughtUpGroups = append(record.caughtUpGroups, floor.Group(id))
		}
	}
	return record
}

// loadWitnessedRecord returns the store's last writeRecord, or the zero value if the store may lack a write that was reported as
// durable. The store can be one write ahead of witness.
func loadWitnessedRecord(disk link.Disk, witness Witness) (writeRecord, error) {
	var stored writeRecord
	err := disk.Scan(keyWriteRecord, append(slices.Clip(keyWriteRecord), 0), func(_, value []byte) error {
		stored = decodeWriteRecord(value)
		return nil
	})
	if witnessed := decodeWriteRecord(witness.Load()); stored.incarnation != witnessed.incarnation || stored.number < witnessed.number {
		return writeRecord{}, err
	}
	return stored, err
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
			record.caughtUpGroups = append(record.caughtUpGroups, g.id)
		}
	}
	if len(s.mutations) == 0 && slices.Equal(record.caughtUpGroups, n.lastWrite.caughtUpGroups) {
		return
	}
	encoded := record.encodeRecord()
	n.lastWrite, s.mutations = record, append(s.mutations, link.Mutation{Key: keyWriteRecord, Value: encoded})
	s.nextCallbacks = slices.Insert(s.nextCallbacks, 0, func(timeline.Instant) { n.config.Witness.Save(encoded[:writeIDSize]) })
}

// incarnationHistory holds a peer's last incarnations, in the order in which this process has first seen them.
type incarnationHistory []observedIncarnation

type observedIncarnation struct {
	id uint64
	// wasHeard is set if the incarnation has sent a message while it was the last. A marker alone can be of any age.
	wasHeard bool
}

func (r *recovery) observeIncarnation(peer link.NodeID, id uint64, isHeard bool) {
	history := r.group.node.incarnationHistories[peer]
	if !slices.ContainsFunc(history, func(observed observedIncarnation) bool { return observed.id == id }) {
		history = append(history[max(0, len(history)-maxIncarnationCount+1):], observedIncarnation{id: id})
	}
	if last := &history[len(history)-1]; last.id == id && isHeard {
		last.wasHeard = true
	}
	r.group.node.incarnationHistories[peer] = history
}

// observeMarkers precedes the acknowledgement of entries, and so the admission that a marker among them causes.
func (r *recovery) observeMarkers(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if origin, marker := parseEntry(entry); origin.Node == 0 && len(marker) == markerSize {
			r.observeIncarnation(link.NodeID(binary.BigEndian.Uint16(marker)), binary.BigEndian.Uint64(marker[2:]), false)
		}
	}
}

// findPreviousIncarnation returns the incarnation of peer that has directly preceded current, or 0 if this replica cannot confirm one.
func (r *recovery) findPreviousIncarnation(peer link.NodeID, current uint64) uint64 {
	history := r.group.node.incarnationHistories[peer]
	if last := len(history) - 1; r.isCaughtUp && last > 0 && history[last].id == current && history[last-1].wasHeard {
		return history[last-1].id
	}
	return 0
}

// mayResumeIncarnation leaves the first rollbackDelay to a marker and to the reports of all peers.
func (r *recovery) mayResumeIncarnation(now timeline.Instant) bool {
	previous := &r.group.node.previousWrite
	if r.isAdmitted || r.rollbackAt == 0 || now < r.rollbackAt || !slices.Contains(previous.caughtUpGroups, r.group.id) {
		return false
	}
	confirmationCount := 0
	for _, report := range r.reports {
		if report.PreviousIncarnation == previous.incarnation {
			confirmationCount++
		}
	}
	return 2*confirmationCount >= len(r.group.peers)
}
