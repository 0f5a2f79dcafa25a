//go:build wasip1

package main

import "unsafe"

// maxEpochStateSize exceeds what a stamping.Stamper saves.
const maxEpochStateSize = 1024

var _ = useEpochStore

// loadEpochState copies at most capacity bytes of the saved state to buffer, and returns their number.
//
//go:wasmimport classroom loadEpochState
func loadEpochState(buffer *byte, capacity uint32) uint32

//go:wasmimport classroom saveEpochState
func saveEpochState(state *byte, size uint32)

// epochStore implements stamping.Store on web/src/worker/epoch-store.ts.
type epochStore struct{}

func (epochStore) Load() []byte {
	buffer := make([]byte, maxEpochStateSize)
	return buffer[:loadEpochState(unsafe.SliceData(buffer), maxEpochStateSize)]
}

func (epochStore) Save(state []byte) { saveEpochState(unsafe.SliceData(state), uint32(len(state))) }

// useEpochStore lets a teacher resume its epoch after a reload. Call it before start.
//
//go:wasmexport useEpochStore
func useEpochStore() { config.EpochStore = epochStore{} }
