// Package reroute replaces the cores of a class that are lost for good. A gateway's Monitor commits the
// change in the directory and repeats it to the nodes, whose Table then overrides the cores in tickets.
package reroute

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// The first byte of a message. Floor control's and presence's, on the same mesh ports, have others.
	changesMarker, aliveMarker, firstCoresMarker = 0xA2, 0xA3, 0xAC
	// entryLifetime is how long a node keeps a change that gateways no longer repeat.
	entryLifetime = time.Hour
)

func appendChange(message []byte, change link.CoreChange) []byte {
	if len(message) == 0 {
		message = append(message, changesMarker)
	}
	message = codec.AppendUint(codec.AppendUint(message, change.Class), change.Generation)
	for _, core := range slices.Concat(change.Cores[:], change.ReplacedCores[:]) {
		message = codec.AppendUint(message, core)
	}
	return codec.AppendBytes(message, change.Signature)
}

type tableEntry struct {
	link.CoreChange
	heardAt timeline.Instant
}

// Table holds the changes that a core or a relay worker has heard. The zero value is empty.
type Table struct {
	entries map[class.ID]tableEntry
	// Digest is that of the last list of changes.
	Digest placement.ChangeDigest
}

func computeDigest(message []byte) (digest placement.ChangeDigest) {
	binary.BigEndian.PutUint32(digest[:], crc32.ChecksumIEEE(message))
	return digest
}

// HandleMessage reports whether message is a list of changes, and if so calls applyChange for each new one.
func (t *Table) HandleMessage(now timeline.Instant, message []byte, applyChange func(timeline.Instant, link.CoreChange)) bool {
	reader := codec.NewReader(message)
	if reader.ReadByteValue() != changesMarker {
		return false
	}
	t.Digest = computeDigest(message)
	maps.DeleteFunc(t.entries, func(_ class.ID, entry tableEntry) bool { return now.Sub(entry.heardAt) > entryLifetime })
	for reader.Len() > 0 {
		change := link.CoreChange{Class: class.ID(reader.ReadUint(math.MaxUint32)), Generation: uint32(reader.ReadUint(math.MaxUint32))}
		for _, cores := range []*link.Cores{&change.Cores, &change.ReplacedCores} {
			for index := range cores {
				cores[index] = link.NodeID(reader.ReadUint(math.MaxUint16))
			}
		}
		change.Signature = string(reader.ReadBytes(link.CoreSignatureSize))
		if reader.Err() == nil && t.addChange(now, change) {
			applyChange(now, change)
		}
	}
	return true
}

// addChange reports whether change is newer than all before it.
func (t *Table) addChange(now timeline.Instant, change link.CoreChange) (isNew bool) {
	if t.entries == nil {
		t.entries = map[class.ID]tableEntry{}
	}
	known := t.entries[change.Class]
	if change.Generation >= known.Generation {
		// A directory that was restored may know no replaced core.
		change.ReplacedCores = cmp.Or(change.ReplacedCores, known.ReplacedCores)
		t.entries[change.Class] = tableEntry{change, now}
	}
	return change.Generation > known.Generation
}

// AddAttestation calls applyChange if attestation, a wire.AttestationCores, is newer than all changes of its class. A node that no
// gateway reaches learns of them only in this way.
func (t *Table) AddAttestation(
	now timeline.Instant, route link.ClassRoute, attestation *wire.Attestation, applyChange func(timeline.Instant, link.CoreChange),
) {
	if attestation.Version > t.GetChange(route.ID).Generation {
		change := attestation.DecodeCoreChange(route)
		t.addChange(now, change)
		applyChange(now, change)
	}
}

// GetChange returns the newest change of a class, or the zero value.
func (t *Table) GetChange(id class.ID) link.CoreChange { return t.entries[id].CoreChange }

// UpdateIdentity returns identity with the newest cores of its class.
func (t *Table) UpdateIdentity(identity *link.Identity) *link.Identity {
	change := t.GetChange(identity.Class.ID)
	if change.Generation == 0 {
		return identity
	}
	updated := *identity
	updated.Class.Cores = change.Cores
	return &updated
}

// IsChangeMessage reports whether message is a list of changes, which only a gateway may send.
func IsChangeMessage(message []byte) bool { return len(message) > 0 && message[0] == changesMarker }
