package replica

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
)

func loadParts(disk *kernel.Disk) (parts []floor.Part, err error) {
	var reader partReader
	err = disk.Load([]byte{keyFile}, func(key, value []byte) error { return reader.loadPair(&parts, key, value) })
	return parts, err
}

func TestEditedPartReusesItsUnchangedSegments(t *testing.T) {
	const partSize, stepCount = 3 << 20, 12
	for seed := range byte(3) {
		source := rand.NewChaCha8([32]byte{seed})
		random, disk, store := rand.New(source), kernel.NewDisk(0), storage{}
		generateBytes := func(size int) []byte {
			data := make([]byte, size)
			_, _ = source.Read(data)
			return data
		}
		var (
			expected []byte
			stored   []segment
		)
		commitAndCompare := func() (writtenSize int) {
			for _, mutation := range store.mutations {
				writtenSize += len(mutation.Value)
			}
			disk.StartWrite(0, store.mutations)
			disk.CompleteWrite()
			store.mutations = nil
			parts, err := loadParts(disk)
			if err != nil || len(parts) != min(len(expected), 1) || len(parts) > 0 && !bytes.Equal(parts[0].Data, expected) {
				t.Fatalf("seed %d: the store has %d parts, or not the last complete one: %v", seed, len(parts), err)
			}
			return writtenSize
		}
		// The two halves have equal segments.
		data := bytes.Repeat(generateBytes(partSize/2), 2)
		for step := range stepCount {
			start := random.IntN(len(data) - 1000)
			data = slices.Concat(data[:start], generateBytes(random.IntN(1000)), data[start+random.IntN(1000):])
			write, writtenSize := newStagedWrite(0, []floor.Part{{ID: 7, Data: data}}, random.Uint64()), 0
			write.reuseSegments(splitByContent(data), stored)
			for store.putStagedSegments(write) {
				writtenSize += commitAndCompare()
			}
			if stored != nil && writtenSize > partSize/4 {
				t.Errorf("seed %d, step %d: the write has %d bytes, expected at most %d", seed, step, writtenSize, partSize/4)
			}
			if isInterrupted := step%4 == 0; isInterrupted {
				continue
			}
			store.putStagedPart(0, write)
			expected, stored = data, write.segments
			commitAndCompare()
			ids := make(map[segmentID]bool)
			for _, current := range stored {
				ids[current.id] = true
			}
			if len(disk.Pairs) != len(ids)+2 {
				t.Fatalf("seed %d, step %d: the store has %d keys, expected %d", seed, step, len(disk.Pairs), len(ids)+2)
			}
		}
	}
}

func TestSnapshotAfterOneStrokeWritesLittleOfALargeBoard(t *testing.T) {
	t.Parallel()
	writtenSize := 0
	c := newTestCluster(t, 63, 1, 0, func(c *testCluster) {
		c.wrapDisk = func(disk *kernel.Disk) link.Disk { return countingDisk{disk, new(0), &writtenSize} }
	})
	g, teacher := c.nodes[1].groups[0], c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	const strokeCount = 4000
	var part floor.Part
	for id := uint64(1); id <= strokeCount+1; id++ {
		request := newDraw(id)
		request.Board.Points = make([]class.Point, 175)
		for index := range request.Board.Points {
			request.Board.Points[index].X = uint16(c.random.Uint32())
		}
		if teacher.requireAccepted(request); id >= strokeCount {
			writtenSize, g.snapshots.isRequired = 0, true
			// The snapshot starts within this time, and later ticks change the class again.
			c.kernel.RunFor(tickInterval)
			part = g.machine.EncodePart(floor.PartID(testRoute.ID))
			c.kernel.RunFor(5 * time.Second)
		}
	}
	t.Logf("the snapshot wrote %d of %d bytes", writtenSize, len(part.Data))
	if stored := g.newPartLoader()(part.ID); !bytes.Equal(stored, part.Data) || writtenSize > len(part.Data)/3 {
		t.Errorf("the snapshot wrote %d bytes and stored %d, expected at most a third of %d", writtenSize, len(stored), len(part.Data))
	}
}

func TestStagedPartOfFormat7Loads(t *testing.T) {
	disk, key, generation := kernel.NewDisk(0), string(newPartKey(0, 7)), "12345678"
	disk.Pairs[key] = binary.BigEndian.AppendUint64([]byte("ab"), 2)
	disk.Pairs[key+"\x80"] = []byte(generation)
	disk.Pairs[key+"\x80"+generation+"\x00\x01"] = []byte("\x00\x00\x00\x04cd")
	disk.Pairs[key+"\x8087654321\x00\x01"] = []byte("\x00\x00\x00\x04xy")
	if parts, err := loadParts(disk); err != nil || len(parts) != 1 || string(parts[0].Data) != "abcd" {
		t.Errorf("the parts are %v, expected one with the data abcd: %v", parts, err)
	}
}

func FuzzPartManifest(f *testing.F) {
	f.Add([]byte("0123456789\x00\x00\x00\x02"), []byte("\x00\x00\x00\x04cd"))
	f.Add([]byte("0123456789\x00\x00\x00\x029876543210\x00\x00\x00\x02"), []byte("\x00\x00\x00\x06cd"))
	f.Fuzz(func(t *testing.T, manifest, value []byte) {
		disk, key := kernel.NewDisk(0), string(newPartKey(0, 7))
		disk.Pairs[key] = binary.BigEndian.AppendUint64([]byte("ab"), 2)
		disk.Pairs[key+"\x80"], disk.Pairs[key+"\x800123456789"] = manifest, value
		if len(manifest) == generationSize {
			return
		}
		// A part that lacks a segment keeps only its first, and so fails to decode.
		if parts, err := loadParts(disk); err == nil && len(parts[0].Data) > 2 {
			expected := bytes.Repeat(value[partLengthSize:], len(manifest)/manifestEntrySize)
			if !bytes.Equal(parts[0].Data[2:], expected) {
				t.Errorf("the later segments are %x, expected %x", parts[0].Data[2:], expected)
			}
		}
	})
}
