package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// QuizzesWrite with the zero Fence stores one chunk of Upload, and reads a fence once Upload is whole. With that fence, it makes
// Upload the class's PreparedQuizzesFile. An empty Upload keeps the file, and only outdates the fences of earlier writes.
type QuizzesWrite struct {
	Class class.ID   `cbor:"1,keyasint"`
	Cores link.Cores `cbor:"2,keyasint"`
	// Token returns as Key.Session of the Result.
	Token  uint64         `cbor:"3,keyasint"`
	Fence  fence.Fence    `cbor:"4,keyasint"`
	Upload quizzes.Upload `cbor:"5,keyasint"`
	// Data has at most ChunkSize bytes of Upload, from Offset.
	Offset int    `cbor:"6,keyasint,omitempty"`
	Data   []byte `cbor:"7,keyasint,omitempty"`
	// ExpectedRevision refuses the write with class.RefusalInvalid unless the file still has that revision.
	ExpectedRevision uint32 `cbor:"8,keyasint,omitempty"`
}

// preparedQuizzesTarget follows the targets of all pages.
var preparedQuizzesTarget = fence.GetPageTarget(class.MaxPageCount)

func (s *Shard) applyQuizzesWrite(index uint64, origin link.Address, write *QuizzesWrite, output Output) {
	key := Key{Class: write.Class, Session: write.Token}
	if size := write.Upload.Size; write.Class == 0 || size > quizzes.MaxPreparedSize || write.Offset < 0 ||
		len(write.Data) > min(size-write.Offset, ChunkSize) {
		output.SendResult(origin, Result{Key: key, Answer: &Answer{newRefusal(class.RefusalInvalid)}})
	} else if state := s.getOrCreateClass(write.Class, write.Cores); state.version.AdmitEntry(index) {
		state.recordPreparation(write.Cores)
		output.SendResult(origin, state.writePreparedQuizzes(key, write))
	}
}

func (c *classState) writePreparedQuizzes(key Key, write *QuizzesWrite) Result {
	keepsFile := write.Upload.Size == 0 && c.state.HasRules(replicated.RulesOfFormat9)
	switch {
	case write.Fence.Index != 0 || keepsFile:
	case c.head.Ended:
		return Result{Key: key, Answer: &Answer{newRefusal(class.RefusalClassEnded)}}
	case c.shard.conditions.IsFull():
		return Result{Key: key, Answer: &Answer{newRefusal(class.RefusalStorageFull)}}
	default:
		if storedSize := c.preparedQuizzes.AddChunk(write.Upload, write.Offset, write.Data); storedSize < write.Upload.Size {
			return Result{Key: key, NextOffset: storedSize}
		}
	}
	return c.applyFencedWrite(key, &write.Fence, preparedQuizzesTarget, func() class.Refusal {
		switch {
		case c.head.Ended:
			return class.RefusalClassEnded
		case !keepsFile:
			return c.preparedQuizzes.CommitUpload(write.Upload, write.ExpectedRevision)
		case write.ExpectedRevision != c.preparedQuizzes.File.Revision:
			return class.RefusalInvalid
		default:
			return 0
		}
	})
}
