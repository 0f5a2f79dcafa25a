package floor

import (
	"maps"
	"slices"
)

// testFiles is the disk of a shard with one class.
type testFiles map[[2]uint32][]byte

func (f testFiles) applyChanges(changes []FileChange) {
	for _, change := range changes {
		if change.EncodeChunks != nil {
			change.Chunks = change.EncodeChunks()
		}
		for _, chunk := range change.Chunks {
			f[[2]uint32{uint32(chunk.File), uint32(chunk.Number)}] = chunk.Data
		}
		maps.DeleteFunc(f, func(key [2]uint32, _ []byte) bool {
			return FileID(key[0]) < change.DeleteBelow || change.DeletesEvents && FileID(key[0]).IsEventFile()
		})
	}
}

// readFile returns the data that a leader would answer a FileRead with.
func (s *testShard) readFile(file FileID) []byte {
	result := s.applyBatch(30, Batch{Read: &FileRead{Class: testRoute.ID, File: file}})[0]
	if result.Source == nil {
		return result.Data
	}
	if result.Source.Complete != nil {
		result.Source.Complete(&result)
		return result.Data
	}
	var data []byte
	for _, key := range slices.SortedFunc(maps.Keys(s.files), func(a, b [2]uint32) int { return slices.Compare(a[:], b[:]) }) {
		if id := FileID(key[0]); id >= result.Source.First && id < result.Source.End {
			data = append(data, s.files[key]...)
		}
	}
	return data
}
