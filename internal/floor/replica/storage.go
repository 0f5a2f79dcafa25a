package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// formatVersion covers the keys below, the layout of entries and the snapshots of package floor. upgradeLogs opens
// the older ones.
const formatVersion = 10

// firstVersionWithFiles is the oldest format whose parts need no conversion.
const firstVersionWithFiles = 3

// upgradeChunkCount keeps one write of an upgrade near 8 MiB.
const upgradeChunkCount = 256

// stallTimeout is the duration of a write after which a node leaves its groups to the other replicas.
const stallTimeout = time.Second

// The first byte of a key. docs/floor.md describes the rest of each key, and the values.
const (
	keyHeader byte = iota
	keySnapshot
	keyHardState
	keyEntry
	keyPart
	keyLossFlag
	// keyFile is the last, and the only one whose pairs a start does not load.
	keyFile
)

// storedLog is one group's durable state. entries follow snapshot without a gap.
type storedLog struct {
	snapshot    *raftpb.Snapshot
	hardState   *raftpb.HardState
	entries     []*raftpb.Entry
	parts       []floor.Part
	hasLostData bool
	// isRestored is set from a restore until the replica has caught up.
	isRestored bool
	endAges    endAges
}

// The values of keyLossFlag.
const flagLost, flagRestored byte = 1, 2

// storage implements the disk format and the group commit: whatever all groups write while one sync is
// in progress shares the next.
type storage struct {
	disk      link.Disk
	isWriting bool
	// stallAt is stallTimeout after the start of the write in progress.
	stallAt timeline.Instant
	// upgradeWrites precede mutations. The first makes older programs refuse the store. The others only add files, so an
	// interrupted upgrade starts again.
	upgradeWrites [][]link.Mutation
	mutations     []link.Mutation
	// The callbacks of the write in progress precede those of the next, which holds mutations.
	currentCallbacks, nextCallbacks []func(timeline.Instant)
}

// logLoader reads the pairs of the store of node self, which may be empty, in key order.
type logLoader struct {
	// owner is the node that the header names.
	self, owner link.NodeID
	// omitsParts keeps the memory of a reader that only checks or copies a store small.
	omitsParts bool
	// version is the format of the parts, and 0 until the header is read.
	version uint16
	logs    map[floor.Group]*storedLog
	parts   partReader
}

func newLogLoader(self link.NodeID) *logLoader {
	return &logLoader{self: self, logs: make(map[floor.Group]*storedLog)}
}

func (l *logLoader) loadPair(key, value []byte) error {
	if l.version == 0 {
		return l.loadHeader(key, value)
	}
	if err := l.loadGroupPair(key, value); err != nil {
		return fmt.Errorf("%w: key %x: %w", link.ErrDamagedStore, key, err)
	}
	return nil
}

func (l *logLoader) loadHeader(key, value []byte) error {
	if len(key) != 1 || key[0] != keyHeader || len(value) < 4 {
		return errors.New("the store has no floor header")
	}
	l.version = binary.BigEndian.Uint16(value)
	if l.version < 1 || l.version > formatVersion {
		return fmt.Errorf("format version %d is not one of the supported versions 1 to %d", l.version, formatVersion)
	}
	l.owner = link.NodeID(binary.BigEndian.Uint16(value[2:]))
	if l.owner != l.self && l.self != anyNode {
		return fmt.Errorf("the data belongs to node %d, not to node %d", l.owner, l.self)
	}
	if len(value) >= 6 {
		l.version = binary.BigEndian.Uint16(value[4:])
	}
	return nil
}

// loadGroupPair relies on key order: a group's snapshot precedes its hard state and its entries.
func (l *logLoader) loadGroupPair(key, value []byte) error {
	logs := l.logs
	if len(key) < 2 {
		return errors.New("key has no group")
	}
	id := floor.Group(key[1])
	if key[0] == keySnapshot {
		logs[id] = &storedLog{snapshot: &raftpb.Snapshot{}, hardState: &raftpb.HardState{}}
		return proto.Unmarshal(value, logs[id].snapshot)
	}
	log := logs[id]
	switch {
	case log == nil:
		return errors.New("group has no snapshot")
	case key[0] == keyHardState:
		return proto.Unmarshal(value, log.hardState)
	case key[0] == keyPart:
		if l.omitsParts {
			return checkPartPair(key, value)
		}
		return l.parts.loadPair(&log.parts, key, value)
	case key[0] == keyFile:
		_, err := parseChunk(key, value)
		return err
	case bytes.Equal(key, newEndAgesKey(id)):
		return floor.DecodeBody(value, &log.endAges)
	case key[0] == keyLossFlag:
		log.isRestored = bytes.Equal(value, []byte{flagRestored})
		log.hasLostData = !log.isRestored
		return nil
	case key[0] != keyEntry:
		return errors.New("key type is unknown")
	}
	entry := &raftpb.Entry{}
	if err := proto.Unmarshal(value, entry); err != nil {
		return err
	}
	log.entries = append(log.entries, entry)
	if expected := log.snapshot.GetMetadata().GetIndex() + uint64(len(log.entries)); entry.GetIndex() != expected {
		return fmt.Errorf("log has index %d where %d is expected", entry.GetIndex(), expected)
	}
	return nil
}

// upgradeLogs rewrites the shards' parts of an older format, in the write that completes the header. Their files, which can
// exceed what one write holds, come before it.
func (s *storage) upgradeLogs(loader *logLoader) error {
	if loader.version == 3 {
		s.upgradeVersion3Entries(loader.logs)
	}
	if loader.version == 0 || loader.version >= firstVersionWithFiles {
		return nil
	}
	header := newHeader(formatVersion, loader.self)
	header.Value = binary.BigEndian.AppendUint16(header.Value, loader.version)
	s.upgradeWrites = [][]link.Mutation{{header}}
	for _, id := range slices.Sorted(maps.Keys(loader.logs)) {
		if id == floor.DirectoryGroup {
			continue
		}
		parts, changes, err := floor.UpgradeParts(loader.logs[id].parts)
		if err != nil {
			return fmt.Errorf("upgrade group %d from format version %d: %w", id, loader.version, err)
		}
		s.deleteKeys(id, keyPart)
		for i := range parts {
			s.putPart(id, &parts[i])
		}
		loader.logs[id].parts = parts
		for i := range changes {
			last := len(s.upgradeWrites) - 1
			if last < 0 || len(s.upgradeWrites[last]) >= upgradeChunkCount {
				last, s.upgradeWrites = last+1, append(s.upgradeWrites, nil)
			}
			s.upgradeWrites[last] = append(s.upgradeWrites[last], encodeFileChange(id, &changes[i])...)
			changes[i] = floor.FileChange{}
		}
	}
	return nil
}

func (s *storage) upgradeVersion3Entries(logs map[floor.Group]*storedLog) {
	for _, id := range slices.Sorted(maps.Keys(logs)) {
		for _, entry := range logs[id].entries {
			// An empty entry or a marker holds no proposal.
			if len(entry.Data) < entryHeaderSize || binary.BigEndian.Uint16(entry.Data) == 0 {
				continue
			}
			if proposal, hasChanged := floor.UpgradeVersion3Proposal(entry.Data[entryHeaderSize:]); hasChanged {
				entry.Data = slices.Concat(entry.Data[:entryHeaderSize], proposal)
				s.putMessage(newEntryKey(id, entry.GetIndex()), entry)
			}
		}
	}
}

func (s *storage) putMutations(mutations []link.Mutation) {
	s.mutations = append(s.mutations, mutations...)
}

func newEntryKey(id floor.Group, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyEntry, byte(id)}, index)
}

func (s *storage) putMessage(key []byte, message proto.Message) {
	value, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("replica: cannot encode the value of key %x: %v", key, err))
	}
	s.mutations = append(s.mutations, link.Mutation{Key: key, Value: value})
}

func newHeader(version uint16, self link.NodeID) link.Mutation {
	header := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, version), uint16(self))
	return link.Mutation{Key: []byte{keyHeader}, Value: header}
}

func (s *storage) putHeader(version uint16, self link.NodeID) {
	s.mutations = append(s.mutations, newHeader(version, self))
}

func (s *storage) putLog(id floor.Group, log *storedLog) {
	s.putSnapshot(id, log.snapshot)
	s.putHardState(id, log.hardState)
	s.putEntries(id, log.entries)
	for i := range log.parts {
		s.putPart(id, &log.parts[i])
	}
	if log.hasLostData {
		s.putLossFlag(id, flagLost)
	}
}

// deleteKeys deletes a group's keys of the given kinds.
func (s *storage) deleteKeys(id floor.Group, kinds ...byte) {
	for _, kind := range kinds {
		end := append([]byte{kind, byte(id)}, bytes.Repeat([]byte{0xFF}, chunkKeySize)...)
		s.mutations = append(s.mutations, link.Mutation{Key: []byte{kind, byte(id)}, End: end})
	}
}

func (s *storage) putLossFlag(id floor.Group, flag byte) {
	s.mutations = append(s.mutations, link.Mutation{Key: []byte{keyLossFlag, byte(id)}, Value: []byte{flag}})
}

func (s *storage) deleteLossFlag(id floor.Group) {
	s.mutations = append(s.mutations, link.Mutation{Key: []byte{keyLossFlag, byte(id)}, End: []byte{keyLossFlag, byte(id), 0}})
}

// newEndAgesKey extends the key of the loss flag, because no other first byte below keyFile is free.
func newEndAgesKey(id floor.Group) []byte { return []byte{keyLossFlag, byte(id), 1} }

func (s *storage) putEndAges(id floor.Group, ages *endAges) {
	s.mutations = append(s.mutations, link.Mutation{Key: newEndAgesKey(id), Value: floor.EncodeBody(ages)})
}

func (s *storage) putSnapshot(id floor.Group, snapshot *raftpb.Snapshot) {
	s.putMessage([]byte{keySnapshot, byte(id)}, snapshot)
}

func (s *storage) putHardState(id floor.Group, state *raftpb.HardState) {
	s.putMessage([]byte{keyHardState, byte(id)}, state)
}

func (s *storage) putEntries(id floor.Group, entries []*raftpb.Entry) {
	for _, entry := range entries {
		s.putMessage(newEntryKey(id, entry.GetIndex()), entry)
	}
}

// deleteEntries deletes the indexes from first to last inclusive, if there are any.
func (s *storage) deleteEntries(id floor.Group, first, last uint64) {
	if first <= last {
		s.mutations = append(s.mutations, link.Mutation{Key: newEntryKey(id, first), End: newEntryKey(id, last+1)})
	}
}

// runWhenDurable schedules callback for when every mutation so far is durable.
func (s *storage) runWhenDurable(callback func(timeline.Instant)) {
	if len(s.mutations) > 0 {
		s.nextCallbacks = append(s.nextCallbacks, callback)
	} else {
		s.currentCallbacks = append(s.currentCallbacks, callback)
	}
}

// runCompletions runs the callbacks whose writes are durable, and reports whether there were any.
func (s *storage) runCompletions(now timeline.Instant) bool {
	if s.isWriting {
		if isDurable, _ := s.disk.PollWrite(now); !isDurable {
			return false
		}
		s.isWriting = false
	}
	callbacks := s.currentCallbacks
	s.currentCallbacks = nil
	for _, callback := range callbacks {
		callback(now)
	}
	return len(callbacks) > 0
}

func (s *storage) isStalled(now timeline.Instant) bool { return s.isWriting && now >= s.stallAt }

// flushWrites starts the next write if the disk is idle, and returns the instant of the next poll.
// runCompletions must have left no callback that is due.
func (s *storage) flushWrites(now timeline.Instant) timeline.Instant {
	if !s.isWriting && len(s.upgradeWrites) > 0 {
		s.disk.StartWrite(now, s.upgradeWrites[0])
		s.isWriting, s.stallAt = true, now.Add(stallTimeout)
		s.upgradeWrites[0], s.upgradeWrites = nil, s.upgradeWrites[1:]
	}
	if !s.isWriting {
		if len(s.mutations) == 0 {
			return timeline.Never
		}
		s.disk.StartWrite(now, s.mutations)
		s.stallAt = now.Add(stallTimeout)
		s.isWriting, s.mutations, s.currentCallbacks, s.nextCallbacks = true, nil, s.nextCallbacks, nil
	}
	isDurable, deadline := s.disk.PollWrite(now)
	if isDurable {
		return now
	}
	if now < s.stallAt {
		return min(deadline, s.stallAt)
	}
	return deadline
}
