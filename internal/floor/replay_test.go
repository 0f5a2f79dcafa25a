package floor

import (
	"compress/gzip"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"zuhra.academy/classroom/internal/link"
)

// sampleLog is a log from its first entry, as a released version applied it.
type sampleLog struct {
	IsDirectory bool
	Entries     []struct {
		_      struct{} `cbor:",toarray"`
		Origin link.Address
		Data   []byte
		// Checksum is the result of computeChangeChecksum in that version.
		Checksum uint32
	}
}

func readSampleLogs(t *testing.T, path string) (logs []sampleLog) {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = decodeMode.NewDecoder(decompressor).Decode(&logs)
	}
	if err != nil || len(logs) == 0 {
		t.Fatalf("%s has %d logs: %v", path, len(logs), err)
	}
	return logs
}

// computeChangeChecksum covers the parts and the files that the entry at index has changed.
func computeChangeChecksum(machine StateMachine, index uint64) uint32 {
	checksum := crc32.NewIEEE()
	for _, id := range machine.ListParts(index - 1) {
		checksum.Write(EncodeBody(machine.EncodePart(id)))
	}
	if shard, isShard := machine.(*Shard); isShard {
		for _, change := range shard.TakeFileChanges() {
			if change.EncodeChunks != nil {
				change.Chunks = change.EncodeChunks()
			}
			checksum.Write(EncodeBody([]any{change.Class, change.DeleteBelow, change.Chunks}))
		}
	}
	return checksum.Sum32()
}

// One replica may have a released version's snapshot of entries that another replica replays.
func TestReleasedLogsReplayToTheSameState(t *testing.T) {
	paths, err := filepath.Glob("testdata/logs-version-*.cbor.gz")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no sample logs: %v", err)
	}
	for _, path := range paths {
		for logIndex, log := range readSampleLogs(t, path) {
			var machine StateMachine = NewShard()
			if log.IsDirectory {
				machine = NewDirectory()
			}
			for i, entry := range log.Entries {
				index := uint64(i + 1)
				err := machine.Apply(index, entry.Origin, entry.Data, &recordedOutput{})
				if checksum := computeChangeChecksum(machine, index); checksum != entry.Checksum {
					t.Errorf("%s: entry %d of log %d gives checksum %x and error %v, expected checksum %x: %.200x",
						path, index, logIndex, checksum, err, entry.Checksum, entry.Data)
					break
				}
			}
		}
	}
}
