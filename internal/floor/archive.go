package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// archivedClass is all that memory holds of an archived class.
type archivedClass struct {
	version     replicated.Version
	endIndex    class.EventIndex
	endStamp    timeline.ClassTime
	firstFile   FileID
	auditCount  uint32
	keepsEvents bool
	creation    classCreation
	// writeIndex is that of the last entry that decided a write.
	writeIndex uint64
}

func (c *classState) getArchive() archivedClass {
	return archivedClass{
		version:     c.version,
		endIndex:    c.head.Index,
		endStamp:    c.final.Stamp,
		firstFile:   c.firstFile,
		auditCount:  c.auditCount,
		keepsEvents: c.keepsEvents,
		creation:    c.creation,
		writeIndex:  c.writes.GetLastIndex(),
	}
}

// expandArchive returns the state that answers late requests and watches.
func (s *Shard) expandArchive(id class.ID, archived *archivedClass) *classState {
	state, ended := s.newClassState(id, link.Cores{}), class.State{Index: archived.endIndex, Stamp: archived.endStamp, Ended: true}
	state.isArchived, *state.final, *state.head = true, ended, ended
	state.version, state.firstFile, state.auditCount = archived.version, archived.firstFile, archived.auditCount
	state.writes.DiscardedIndex, state.keepsEvents, state.creation = archived.writeIndex, archived.keepsEvents, archived.creation
	return state
}

// findClass returns a class for the entry being applied to change, or nil.
func (s *Shard) findClass(id class.ID) *classState {
	if archived, isArchived := s.archives[id]; isArchived {
		delete(s.archives, id)
		s.classes[id] = s.expandArchive(id, &archived)
		s.expanded = append(s.expanded, s.classes[id])
	}
	return s.classes[id]
}

func (s *Shard) compactArchive(state *classState) {
	delete(s.classes, state.id)
	s.archives[state.id] = state.getArchive()
}

func (s *Shard) compactArchives() {
	for _, state := range s.expanded {
		s.compactArchive(state)
	}
	s.expanded = nil
}

// ListEndedClasses returns, in ascending order, the classes that have ended and are not archived yet.
func (s *Shard) ListEndedClasses() []class.ID {
	var ids []class.ID
	for id, state := range s.classes {
		if state.head.Ended {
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
			if state := s.findClass(id); state != nil && state.head.Ended && state.version.AdmitEntry(index) {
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
		// Nothing modifies the replaced components any more, so another goroutine can read them.
		source, encodeBoard, shownPages := c.getReportSource(), c.prepareHeadState(), c.encodeShownPages()
		encodeQuestions, prepared := c.questions.PrepareExport(), c.preparedQuizzes.File
		c.state.Conditions = new(c.shard.conditions)
		c.changeFiles(FileChange{EncodeChunks: func() (chunks []Chunk) {
			if firstFile <= BoardFile {
				chunks = appendChunks(chunks, BoardFile, encodeBoard())
				chunks = appendChunks(chunks, ShownPagesFile, shownPages)
			}
			if firstFile <= QuestionsFile && source.State.HasRules(replicated.RulesOfFormat8) {
				chunks = appendChunks(chunks, QuestionsFile, encodeQuestions())
			}
			if firstFile <= PreparedQuizzesFile && prepared.Revision != 0 {
				chunks = appendChunks(chunks, PreparedQuizzesFile, EncodeBody(&prepared))
			}
			for index := 0; firstFile <= FirstAttendanceFile && index < source.GetPageCount(); index++ {
				chunks = appendChunks(chunks, FirstAttendanceFile+FileID(index), source.EncodePage(index))
			}
			return chunks
		}})
		if c.state.HasRules(replicated.RulesOfFormat9) {
			c.archiveEvents()
		}
		*c = *c.shard.expandArchive(c.id, new(c.getArchive()))
		c.shard.expanded = append(c.shard.expanded, c)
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
		c.releaseEvents()
		c.archiveClass(FirstAuditFile, output)
		c.recordAudit(AuditDelete, command)
	}
	return class.Answer{Outcome: class.OutcomeAccepted}
}

// HasArchive reports whether this replica has archived the class of part, and has every file that part refers to.
func (s *Shard) HasArchive(part *Part) bool {
	archived, isArchived := s.archives[class.ID(part.ID)]
	return isArchived && archived.version.ChangedIndex >= part.Index && archived.auditCount == part.auditCount
}

// HasDeletedFiles reports whether a deletion has removed files of the class id.
func (s *Shard) HasDeletedFiles(id PartID) bool { return s.archives[class.ID(id)].firstFile != 0 }
