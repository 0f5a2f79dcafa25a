package quizzes

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// MaxPreparedSize bounds PreparedFile.Data. It holds MaxCount quizzes of the largest size.
const MaxPreparedSize = 512 << 10

// PreparedFile is the list of quizzes that a teacher has prepared. Only gateways interpret Data.
type PreparedFile struct {
	// Revision counts the replacements of Data.
	Revision uint32 `cbor:"1,keyasint,omitempty"`
	Data     []byte `cbor:"2,keyasint,omitempty"`
}

// Upload identifies the next PreparedFile.Data, which can take several log entries.
type Upload struct {
	Digest [32]byte `cbor:"1,keyasint"`
	Size   int      `cbor:"2,keyasint"`
}

// Prepared holds a class's PreparedFile, and the received start of its replacement. No stored byte is ever modified.
type Prepared struct {
	File     PreparedFile `cbor:"1,keyasint,omitzero"`
	Upload   Upload       `cbor:"2,keyasint,omitzero"`
	Received []byte       `cbor:"3,keyasint,omitempty"`
}

// AddChunk adds the bytes of upload at offset if they are the next, and returns the offset of the next. The first chunk of an upload
// discards any other upload.
func (p *Prepared) AddChunk(upload Upload, offset int, chunk []byte) (storedSize int) {
	if p.Upload != upload {
		if offset != 0 {
			return 0
		}
		p.Upload, p.Received = upload, nil
	}
	if offset == len(p.Received) {
		p.Received = slices.Concat(p.Received, chunk)
	}
	return len(p.Received)
}

// CommitUpload replaces the file with upload, if that is whole and the file has expectedRevision.
func (p *Prepared) CommitUpload(upload Upload, expectedRevision uint32) class.Refusal {
	if p.Upload != upload || len(p.Received) != upload.Size || expectedRevision != p.File.Revision {
		return class.RefusalInvalid
	}
	*p = Prepared{File: PreparedFile{Revision: p.File.Revision + 1, Data: p.Received}}
	return 0
}
