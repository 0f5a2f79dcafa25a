// Package volatile keeps a small record from one process to the next in a file on tmpfs. A save takes no sync, and a reboot deletes the
// file. So a record that is loaded is always the last that was saved, whatever happens to the disks.
package volatile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
)

const (
	// fileSize is one page, so the end of a process cannot tear a write.
	fileSize   = 4096
	lengthSize = 2
)

// File holds one record. Only one File for a key is open at a time on a machine.
type File struct {
	file   *os.File
	record []byte
}

// Load returns what was last saved, or nil.
func (f *File) Load() []byte { return f.record }

// Save replaces the record, or clears it if record exceeds the file. It stops the process after an error, because the next would take
// the earlier record for the last.
func (f *File) Save(record []byte) {
	f.record = record
	if len(record) > fileSize-lengthSize {
		f.record = nil
	}
	if _, err := f.file.WriteAt(append(binary.BigEndian.AppendUint16(nil, uint16(len(f.record))), f.record...), 0); err != nil {
		panic(fmt.Sprintf("volatile: %v", err))
	}
}

// Close keeps the record for the next Open.
func (f *File) Close() error { return f.file.Close() }

// Remove deletes the record, and closes f.
func (f *File) Remove() error {
	f.Save(nil)
	return errors.Join(os.Remove(f.file.Name()), f.Close())
}
