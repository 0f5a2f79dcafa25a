package floor

import (
	"cmp"
	"compress/gzip"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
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
	// Parts takes the place of the checksums in formats 1 and 2, which encode a state differently. It follows the last entry.
	Parts []Part
}

func readSampleLogs(t *testing.T, path string) (logs []sampleLog) {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(decompressor)
	if err == nil {
		err = DecodeBody(data, &logs)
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

// describeClass returns each field of the class's part. It leaves out what those formats did not store or computed otherwise,
// and what no later entry refers to: the numbers of hands, the start of a grant, and whether an empty report is deleted.
func describeClass(c *classState) map[string]string {
	var snapshot classSnapshot
	replicated.RequireDecoded(replicated.DecodeFirst(c.shard.EncodePart(PartID(c.id)).Data, &snapshot))
	snapshot.LastHandNumber, snapshot.FirstFile = 0, min(snapshot.FirstFile, FirstAttendanceFile)
	for slot := range c.final.Stage {
		c.final.Stage[slot].Since = 0
	}
	for index := range snapshot.Members {
		snapshot.Members[index].HandNumber = 0
	}
	fields := map[string]string{"final state": fmt.Sprintf("%x", c.prepareFinalState().Encode())}
	for _, field := range reflect.VisibleFields(reflect.TypeOf(snapshot)) {
		value := reflect.ValueOf(snapshot).FieldByIndex(field.Index)
		if field.IsExported() && !value.IsZero() && (value.Kind() != reflect.Slice || value.Len() > 0) {
			fields[field.Name] = fmt.Sprintf("%x", EncodeBody(value.Interface()))
		} else {
			fields[field.Name] = ""
		}
	}
	return fields
}

func TestLogsOfFormats1And2ReplayToTheirSnapshots(t *testing.T) {
	for version := 1; version <= 2; version++ {
		for logIndex, log := range readSampleLogs(t, fmt.Sprintf("testdata/snapshots-version-%d.cbor.gz", version)) {
			replayed, restored := NewShard(), NewShard()
			for i, entry := range log.Entries {
				// The logs include malformed entries.
				_ = replayed.Apply(uint64(i+1), entry.Origin, entry.Data, &recordedOutput{})
			}
			slices.SortStableFunc(log.Parts, func(a, b Part) int { return cmp.Compare(class.ID(a.ID), class.ID(b.ID)) })
			parts, _, err := UpgradeParts(log.Parts)
			if err != nil {
				t.Fatal(err)
			}
			for _, part := range parts {
				if _, err := restored.RestorePart(&part); err != nil {
					t.Fatal(err)
				}
				expected := describeClass(restored.readClass(class.ID(part.ID)))
				for name, value := range describeClass(replayed.readClass(class.ID(part.ID))) {
					if value != expected[name] {
						t.Errorf("version %d, log %d: %s is %.300s, expected %.300s", version, logIndex, name, value, expected[name])
					}
				}
			}
		}
	}
}
