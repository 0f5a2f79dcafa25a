package floor

import (
	"bytes"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// Erasure removes one student from the files of an archived class. The state machine cannot read files, so a gateway reads them, and
// proposes the chunks that change.
type Erasure struct {
	Class class.ID `cbor:"1,keyasint"`
	// Token returns as Key.Session of the Result.
	Token uint64 `cbor:"2,keyasint"`
	// AuditCount is LifecycleReport.AuditCount from before the reads. Each change of the files adds an audit record, so with another
	// count the erasure could restore what a concurrent one has removed, and gets class.RefusalInvalid.
	AuditCount uint32  `cbor:"3,keyasint,omitempty"`
	Chunks     []Chunk `cbor:"4,keyasint,omitempty"`
	Actor      Actor   `cbor:"5,keyasint"`
	// WasArchived is LifecycleReport.IsArchived from before the reads. Without it, the erasure is refused. In the logs of
	// disk format 8, it also archives an ended class.
	WasArchived bool `cbor:"6,keyasint,omitempty"`
	// Member, if set, selects the erasure of that student from a class that is in memory. Only Actor and the following then apply.
	Member UserDigest `cbor:"720,keyasint,omitzero"`
	// Cutoff is LifecycleReport.ErasureCutoff. In a future lesson, an entry with IsPreparation, which erases nothing, comes first.
	Cutoff        ErasureCutoff `cbor:"721,keyasint,omitzero"`
	IsPreparation bool          `cbor:"722,keyasint,omitempty"`
}

// ReplaceFile adds the chunks that turn the content original of file into redacted.
func (e *Erasure) ReplaceFile(file FileID, original, redacted []byte) {
	stored, chunks := appendChunks(nil, file, original), appendChunks(nil, file, redacted)
	for len(chunks) < len(stored) {
		// A snapshot transfer conveys written chunks but not deleted ones, so a surplus chunk is overwritten. Reads end before it.
		chunks = append(chunks, Chunk{File: file, Number: uint16(len(chunks)), Data: []byte{0}, IsLast: true})
	}
	for number, chunk := range chunks {
		if number >= len(stored) || chunk.IsLast != stored[number].IsLast || !bytes.Equal(chunk.Data, stored[number].Data) {
			e.Chunks = append(e.Chunks, chunk)
		}
	}
}

func (s *Shard) applyErasure(index uint64, origin link.Address, erasure *Erasure, output Output) {
	c := s.findClass(erasure.Class)
	if c != nil && !c.version.AdmitEntry(index) {
		return
	}
	isInvalid := func(chunk Chunk) bool {
		return chunk.File < max(c.firstFile, BoardFile) || chunk.File >= FirstAuditFile ||
			len(chunk.Data) == 0 || len(chunk.Data) > ChunkSize
	}
	answer := newRefusal(class.RefusalInvalid)
	switch {
	case erasure.Member != UserDigest{}:
		if c == nil || erasure.IsPreparation && c.prepareErasure(erasure) || !erasure.IsPreparation && c.eraseMember(erasure) {
			answer = class.Answer{Outcome: class.OutcomeAccepted}
		}
	case c == nil || !c.head.Ended:
	case !erasure.WasArchived:
		if !s.conditions.HasRules(replicated.RulesOfFormat9) {
			c.archiveClass(0, output)
		}
	case c.isArchived && c.auditCount == erasure.AuditCount && !slices.ContainsFunc(erasure.Chunks, isInvalid):
		c.changeFiles(FileChange{Chunks: erasure.Chunks, IsErasure: true})
		c.recordAudit(AuditErase, &Command{Role: link.RoleNode, Actor: erasure.Actor})
		answer = class.Answer{Outcome: class.OutcomeAccepted}
	}
	output.SendResult(origin, Result{Key: Key{Class: erasure.Class, Session: erasure.Token}, Answer: &Answer{answer}})
}
