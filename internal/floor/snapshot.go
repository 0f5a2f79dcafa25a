package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// ListParts implements StateMachine.
func (s *Shard) ListParts(afterIndex uint64) []PartID {
	var ids []PartID
	for id, state := range s.classes {
		if state.version.ChangedIndex > afterIndex {
			ids = append(ids, PartID(id))
		}
	}
	for id, archived := range s.archives {
		if archived.version.ChangedIndex > afterIndex {
			ids = append(ids, PartID(id))
		}
	}
	slices.Sort(ids)
	return ids
}

// EncodePart implements StateMachine.
func (s *Shard) EncodePart(id PartID) Part {
	part, encoding := s.PreparePart(id)
	part.Data = encoding.Encode()
	return part
}

// PreparePart is EncodePart in steps. Its own cost does not depend on the number of members. The Encoding yields the part's Data.
func (s *Shard) PreparePart(id PartID) (Part, Encoding) {
	c := s.readClass(class.ID(id))
	snapshot, view, stored := c.takeSnapshot(), c.freezeMembers(), c.storedMembers
	prefix, suffix := EncodeBody(&snapshot.snapshotPrefix), EncodeBody(&snapshot.snapshotSuffix)
	header, boardSize := class.AppendState(nil, c.final), c.head.Board.GetSize()
	appendState, encoded := c.prepareState(header, c.finalBoard), &encodedMembers{source: c.members}
	encoding := Encoding{SizeBound: len(prefix) + len(suffix) + c.members.GetCount()*typicalMemberSize + boardSize}
	encoding.Encode = func() []byte {
		encoded.encodePages(view, stored)
		// Without capacity for the state, appendState would copy all members. The board adds its page order to header.
		return appendState(encoded.joinSnapshot(prefix, suffix, len(header)+class.MaxEncodedSize+boardSize))
	}
	return Part{ID: id, Index: c.version.ChangedIndex, finalIndex: c.final.Index, members: encoded}, encoding
}

// ReleaseBoard takes a part once LoadPart returns that part or a later one. It frees what the part holds of its board, and keeps the
// encoded members for the next part.
func (s *Shard) ReleaseBoard(part *Part) {
	if state := s.classes[class.ID(part.ID)]; state != nil {
		state.finalBoard.Release(part.finalIndex)
		if part.members != nil && part.members.source == state.members {
			state.storedMembers = part.members
		}
	}
}

// takeSnapshot returns the snapshot without its Members. It is valid until the class's next change.
func (c *classState) takeSnapshot() classSnapshot {
	register := c.register.TakeSnapshot()
	lifecycle := lifecycleSnapshot{
		Teacher: c.teacher, Liveness: register.Liveness, History: register.History,
		IdleRemovals: c.legacyRemovals.Idle, DelayedRemovals: c.legacyRemovals.Delayed, CutOffRemovals: c.legacyRemovals.CutOff,
		RemovalUnixSeconds: c.legacyRemovals.UnixSeconds, IsConverted: c.isConverted, LogClock: c.logClock, Removals: c.removals,
	}
	lifecycle.Outages, lifecycle.Cores = c.tracker.TakeSnapshot()
	return classSnapshot{
		snapshotPrefix: snapshotPrefix{
			ID: c.id, Cores: c.cores, Recent: c.recent, Unstamped: c.unstamped, legacyStamping: c.legacy,
			LastReleases: c.lastReleases, BoardSession: c.boardSession,
		},
		snapshotSuffix: snapshotSuffix{
			HandCount: int(c.hands.GetCount()), LastHandNumber: c.hands.GetLastNumber(), Quizzes: c.quizzes.TakeSnapshot(),
			Snapshot: c.questions.TakeSnapshot(), Recorders: register.Recorders, Gaps: register.Gaps, Lifecycle: lifecycle,
			Creation:   c.creation,
			IsArchived: c.isArchived, FirstFile: c.firstFile, AuditCount: c.auditCount, Slides: c.slides, ShownPages: c.shownPages,
			Writes: c.writes, EpochTeacherSession: c.teacherSession, Takeovers: c.takeovers, PreparedQuizzes: c.preparedQuizzes,
			Timetable: c.timetable, Devices: c.devices, KeepsEvents: c.keepsEvents, MinGeneration: c.state.MinGeneration,
		},
	}
}
