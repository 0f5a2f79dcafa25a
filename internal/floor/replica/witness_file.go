package replica

import (
	"fmt"
	"os"
)

// fileWitness is a Witness in a file on tmpfs, which a reboot deletes.
type fileWitness struct {
	file   *os.File
	record []byte
}

func (w *fileWitness) Load() []byte { return w.record }

// Save stops the process after an error, because the file would otherwise pass a store that lacks later writes.
func (w *fileWitness) Save(record []byte) {
	w.record = record
	if _, err := w.file.WriteAt(record, 0); err != nil {
		panic(fmt.Sprintf("replica: save the witness: %v", err))
	}
}

// closeFile accepts a nil w.
func (w *fileWitness) closeFile() error {
	if w == nil {
		return nil
	}
	return w.file.Close()
}
