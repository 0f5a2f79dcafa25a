//go:build wasip1

package main

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"
)

// maxEpochStateSize exceeds what a participant saves.
const maxEpochStateSize = 2048

var _ = useEpochStore

// loadEpochState copies at most capacity bytes of the saved state to buffer, and returns their number.
//
//go:wasmimport classroom loadEpochState
func loadEpochState(buffer *byte, capacity uint32) uint32

//go:wasmimport classroom saveEpochState
func saveEpochState(state *byte, size uint32)

// epochStore implements stamping.Store on web/src/worker/epoch-store.ts. prefix starts the saved state, and names the class and the
// log epoch whose events it has stamped.
type epochStore struct{ prefix []byte }

func (s epochStore) Load() []byte {
	buffer := make([]byte, maxEpochStateSize)
	if state, isOwn := bytes.CutPrefix(buffer[:loadEpochState(unsafe.SliceData(buffer), maxEpochStateSize)], s.prefix); isOwn {
		return state
	}
	return nil
}

func (s epochStore) Save(state []byte) {
	record := slices.Concat(s.prefix, state)
	saveEpochState(unsafe.SliceData(record), uint32(len(record)))
}

// useEpochStore lets a teacher resume its epoch after a reload. Call it between setClass and start.
//
//go:wasmexport useEpochStore
func useEpochStore(logEpoch uint32) {
	prefix := binary.BigEndian.AppendUint32(nil, uint32(config.Identity.Class.ID))
	config.EpochStore = epochStore{binary.BigEndian.AppendUint32(prefix, logEpoch)}
}
