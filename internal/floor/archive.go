package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// ListEndedClasses returns, in ascending order, the classes that have ended and are not archived yet.
func (s *Shard) ListEndedClasses() []class.ID {
	var ids []class.ID
	for id, state := range s.classes {
		if state.head.Ended && !state.isArchived {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// applyArchivals applies the lists of batch that move ended classes out of memory.
func (s *Shard) applyArchivals(index uint64, batch *Batch, output Output) {
	archiveAll := func(ids []class.ID, firstFile FileID) {
		for _, id := range ids {
			if state := s.classes[id]; state != nil && state.head.Ended && state.version.admitEntry(index) {
				state.archiveClass(firstFile, output)
			}
		}
	}
	archiveAll(batch.Archivals, 0)
	archiveAll(batch.Version2BoardDeletions, FirstAttendanceFile)
	archiveAll(batch.Version2ReportDeletions, FirstAuditFile)
}

// archiveClass leaves of an ended class only its files from firstFile, and a record that keeps late requests from
// recreating it.
func (c *classState) archiveClass(firstFile FileID, output Output) {
	if !c.isArchived {
		// Nothing modifies what the copy refers to any more, so another goroutine can read it.
		content, encodeBoard := *c, c.prepareHeadState()
		c.changeFiles(FileChange{EncodeChunks: func() (chunks []Chunk) {
			if firstFile <= BoardFile {
				chunks = appendChunks(chunks, BoardFile, encodeBoard())
			}
			for index := 0; firstFile <= FirstAttendanceFile && index < content.getAttendancePageCount(); index++ {
				chunks = appendChunks(chunks, FirstAttendanceFile+FileID(index), content.readAttendancePage(index))
			}
			return chunks
		}})
		ended := class.State{Index: c.head.Index, Stamp: c.final.Stamp, Ended: true}
		*c = classState{
			shard: c.shard, id: c.id, cores: c.cores, version: c.version, auditCount: c.auditCount, isArchived: true,
			final: ended, head: ended, finalBoard: &encodedBoard{},
		}
		output.NotifyEvent(c.id)
	}
	if firstFile > c.firstFile {
		c.firstFile = firstFile
		c.changeFiles(FileChange{DeleteBelow: firstFile})
	}
}

// deleteContent deletes the slides, board and attendance of an ended class. Its audit records stay.
func (c *classState) deleteContent(command *Command, output Output) class.Answer {
	if !c.head.Ended {
		return newRefusal(class.RefusalInvalid)
	}
	if c.firstFile < FirstAuditFile {
		c.archiveClass(FirstAuditFile, output)
		c.recordAudit(AuditDelete, command)
	}
	return class.Answer{Outcome: class.OutcomeAccepted}
}

// HasArchive reports whether this replica has archived the class of part, and has every file that part refers to.
func (s *Shard) HasArchive(part *Part) bool {
	state := s.classes[class.ID(part.ID)]
	return state != nil && state.isArchived && state.version.changedIndex >= part.Index
}
