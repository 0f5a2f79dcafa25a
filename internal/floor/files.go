package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// FileID names data of a class that replicas keep only on disk, and that only an Erasure changes. Below BoardFile it is a class.SlideID.
// A deletion removes every file below some ID, so the order is that of increasing lifetime.
type FileID uint32

const (
	// BoardFile is an encoded class.State with every committed event.
	BoardFile FileID = 1 << 16
	// ShownPagesFile is an encoded board.ShownPages. A class that started or was archived before disk format 8 lacks it.
	ShownPagesFile = BoardFile + 1
	// QuestionsFile is an encoded questions.Export. A class that was archived before disk format 8 lacks it.
	QuestionsFile = BoardFile + 2
	// PreparedQuizzesFile is an encoded quizzes.PreparedFile. An archived class lacks it if none was prepared.
	PreparedQuizzesFile = BoardFile + 3
	// PreparedBoardFile is an encoded class.State with only the board that the class had before its start. A class has it only if
	// that board had strokes.
	PreparedBoardFile = BoardFile + 4
	// FirstAttendanceFile plus a page index is an encoded report.Page.
	FirstAttendanceFile FileID = 2 << 16
	// FirstAuditFile plus a record index is an encoded AuditRecord.
	FirstAuditFile FileID = 3 << 16
)

// ChunkSize bounds the bytes of a file in one log entry or disk value. A heartbeat or an event waits behind it on
// the same TCP connection, for about one more round trip if the congestion window is small.
const ChunkSize = 32 << 10

// Chunk is the part of a file that starts at Number times ChunkSize.
type Chunk struct {
	File   FileID
	Number uint16
	Data   []byte
	IsLast bool
}

func appendChunks(chunks []Chunk, file FileID, data []byte) []Chunk {
	first := len(chunks)
	for piece := range slices.Chunk(data, ChunkSize) {
		number := len(chunks) - first
		chunks = append(chunks, Chunk{File: file, Number: uint16(number), Data: piece, IsLast: (number+1)*ChunkSize >= len(data)})
	}
	return chunks
}

// FileChange is an effect of the log entry at Index on the files of a class. Every replica derives the same
// changes, and must store them in order, and before any part that is encoded later.
type FileChange struct {
	Class class.ID
	Index uint64
	// DeleteBelow, if set, deletes the files with lower IDs.
	DeleteBelow FileID
	Chunks      []Chunk
	// IsErasure is set if Chunks overwrite personal data.
	IsErasure bool
	// DeletesEvents deletes the files from FirstEventFile to EndEventFile.
	DeletesEvents bool
	// EncodeChunks, if set, returns Chunks. It can take long, and may run on any goroutine.
	EncodeChunks func() []Chunk
}

// TakeFileChanges returns the changes since the last call.
func (s *Shard) TakeFileChanges() (changes []FileChange) {
	changes, s.fileChanges = s.fileChanges, nil
	return changes
}

func (c *classState) changeFiles(change FileChange) {
	change.Class, change.Index = c.id, c.version.ChangedIndex
	c.shard.fileChanges = append(c.shard.fileChanges, change)
}

// FileRead is a linearizable read of one file or, from FirstAuditFile, of up to AuditPageLength. For a class that
// is still in memory, it yields what the board's and the attendance's files would hold.
type FileRead struct {
	Class class.ID `cbor:"1,keyasint"`
	// Token returns as Key.Session of the Result.
	Token uint64 `cbor:"2,keyasint"`
	File  FileID `cbor:"3,keyasint"`
}

// DataSource tells the leader how to complete a Result away from the goroutine that applies entries.
type DataSource struct {
	// Complete, if set, fills in the result. It returns false if the class has meanwhile been archived, and the request must be
	// repeated. Without Complete, Result.Data is the concatenation of the files from First to End-1.
	Complete   func(result *Result) (isComplete bool)
	First, End FileID
}

// newEncodingSource returns a source that calls encode, which returns nil if the class has meanwhile been archived.
func newEncodingSource(encode func() []byte) *DataSource {
	return &DataSource{Complete: func(result *Result) bool {
		result.Data = encode()
		return result.Data != nil
	}}
}

func (s *Shard) applyFileRead(index uint64, origin link.Address, read *FileRead, output Output) {
	c := s.readClass(read.Class)
	if index <= c.version.RestoredIndex {
		return
	}
	result := Result{Key: Key{Class: read.Class, Session: read.Token}}
	switch file := read.File; {
	case file < c.firstFile:
	case file >= FirstAuditFile:
		result.Source = &DataSource{First: file, End: min(file+AuditPageLength, FirstAuditFile+FileID(c.auditCount))}
	case file.IsEventFile():
		c.readEventFile(file, &result)
	case c.isArchived || file < BoardFile || file == PreparedBoardFile:
		result.Source = &DataSource{First: file, End: file + 1}
	case file == BoardFile:
		result.Source = newEncodingSource(c.prepareHeadState())
	case file == QuestionsFile:
		result.Source = newEncodingSource(c.questions.PrepareExport())
	case file == PreparedQuizzesFile:
		result.Data = EncodeBody(&c.preparedQuizzes.File)
	case file == ShownPagesFile:
		result.Data = c.encodeShownPages()
	case file >= FirstAttendanceFile:
		result.Data = c.getReportSource().EncodePage(int(file - FirstAttendanceFile))
	}
	output.SendResult(origin, result)
}
