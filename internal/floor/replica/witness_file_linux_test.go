package replica

import (
	"bytes"
	"os"
	"testing"
)

func TestWitnessFileKeepsTheLastRecordOfItsDataDirectory(t *testing.T) {
	openTestWitness := func(dataDirectory string) *fileWitness {
		witness, err := openWitness(dataDirectory)
		requireSuccess(t, err)
		t.Cleanup(func() { _, _ = witness.closeFile(), os.Remove(witness.file.Name()) })
		return witness
	}
	dataDirectory, record := t.TempDir(), (&writeRecord{incarnation: 7, number: 9}).encodeRecord()
	openTestWitness(dataDirectory).Save(record)
	if loaded := openTestWitness(dataDirectory).Load(); !bytes.Equal(loaded, record) {
		t.Errorf("loaded %x, expected %x", loaded, record)
	}
	if loaded := decodeWriteRecord(openTestWitness(t.TempDir()).Load()); loaded.incarnation != 0 {
		t.Errorf("another data directory has the record %+v, expected none", loaded)
	}
}
