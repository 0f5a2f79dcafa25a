package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// This file orders the devices of a class's teachers by the log. Their session numbers cannot do that, because a laptop and
// a tablet run side by side, and because a session with a lower number can take over.

// Bounds of a deviceHistory.
const (
	maxBoardWriterCount = 16
	maxBoardUserCount   = 64
)

// deviceHistory is empty until an entry of disk format 9.
type deviceHistory struct {
	// BoardWriters holds the newest change of the board by each session, oldest first.
	BoardWriters []boardWriter `cbor:"1,keyasint,omitempty"`
	// CreatedPages holds the pages that a turn has created, and not an upload.
	CreatedPages class.PageSet `cbor:"2,keyasint,omitzero"`
	// HighestTeacherSession is the highest session that has held a teacher's epoch.
	HighestTeacherSession uint64 `cbor:"3,keyasint,omitempty"`
	// TakeoverSession is HighestTeacherSession at the last takeover from another user.
	TakeoverSession uint64 `cbor:"5,keyasint,omitempty"`
	// PreviousTakeoverSession is TakeoverSession before that takeover. Only entries of disk format 10 set it.
	PreviousTakeoverSession uint64 `cbor:"860,keyasint,omitempty"`
	// BoardUsers holds the users from whom only an encoder has taken over. They keep the board, because an encoder has none.
	BoardUsers []class.UserID `cbor:"6,keyasint,omitempty"`
	// DepartureUnixSeconds is the leader's wall clock when a core last took the epoch from a teacher.
	DepartureUnixSeconds uint32 `cbor:"7,keyasint,omitempty"`
}

type boardWriter struct {
	Session uint64           `cbor:"1,keyasint"`
	Index   class.EventIndex `cbor:"2,keyasint"`
}

// appendBounded appends value, and drops the oldest elements beyond maxCount.
func appendBounded[T any](values []T, value T, maxCount int) []T {
	return append(values[max(len(values)+1-maxCount, 0):], value)
}

// recordDevices takes each new event before head has it.
func (c *classState) recordDevices(event *class.Event, author *waiter) {
	if event.Kind != class.EventBoard || author == nil || !c.state.HasRules(replicated.RulesOfFormat9) {
		return
	}
	c.recordBoardWriter(author.Key.Session, event)
	if event.Board.Kind == class.BoardShowPage && int(event.Board.Page) >= c.head.Board.GetPageCount() {
		c.devices.CreatedPages.Add(event.Board.Page)
	}
	if author.Key.User == c.teacher {
		c.replaceBoardUsers()
	}
}

// recordEpochClaim takes a claim before head has its epoch.
func (c *classState) recordEpochClaim(claim *EpochClaim) {
	switch d := &c.devices; {
	case !c.state.HasRules(replicated.RulesOfFormat9):
	case claim.User != "":
		d.HighestTeacherSession = max(d.HighestTeacherSession, c.head.Epoch.Teacher, claim.Holder)
		if c.teacher != "" && c.teacher != claim.User {
			isClaimant := func(user class.UserID) bool { return user == claim.User }
			d.BoardUsers = appendBounded(slices.DeleteFunc(d.BoardUsers, isClaimant), c.teacher, maxBoardUserCount)
		}
		if !claim.IsEncoder {
			c.replaceBoardUsers()
		}
	case c.head.Lifecycle.HasTeacher:
		d.DepartureUnixSeconds = c.shard.conditions.UnixSeconds
	}
}

// replaceBoardUsers ends the other users' tablets, because the newest teacher has a device with a board.
func (c *classState) replaceBoardUsers() {
	if d := &c.devices; len(d.BoardUsers) > 0 {
		if c.state.HasRules(replicated.RulesOfFormat10) {
			d.PreviousTakeoverSession = d.TakeoverSession
		}
		d.BoardUsers, d.TakeoverSession = nil, d.HighestTeacherSession
	}
}

// recordBoardWriter attributes event, which is a class.EventBoard with its Index, to session.
func (c *classState) recordBoardWriter(session uint64, event *class.Event) {
	if event.Board.Kind != class.BoardPoint && c.state.HasRules(replicated.RulesOfFormat9) {
		others := slices.DeleteFunc(c.devices.BoardWriters, func(writer boardWriter) bool { return writer.Session == session })
		c.devices.BoardWriters = appendBounded(others, boardWriter{session, event.Index}, maxBoardWriterCount)
	}
}

// isBoardSuperseded returns class.ClosedSession.IsSuperseded for the command of a teacher or a tablet.
func (c *classState) isBoardSuperseded(command *Command) bool {
	closed, knownIndex, writers := command.Request.Session, command.Request.SeenIndex, c.devices.BoardWriters
	// A tablet goes on receiving the board of the teacher who has replaced it, so its SeenIndex proves nothing. Of two takeovers,
	// one is by another user.
	if command.Role == link.RoleTablet && c.state.HasRules(replicated.RulesOfFormat10) &&
		(c.isTabletReplaced(command.User, closed) || closed < c.devices.PreviousTakeoverSession) {
		return true
	}
	if index := slices.IndexFunc(writers, func(writer boardWriter) bool { return writer.Session == closed }); index >= 0 {
		knownIndex = max(knownIndex, writers[index].Index)
	}
	if knownIndex == 0 || len(writers) == 0 {
		// The log has nothing to compare, so only a session that joined later is known to have written later.
		return c.boardSession > closed && c.boardSession != command.Session
	}
	return slices.ContainsFunc(writers, func(writer boardWriter) bool {
		return writer.Index > knownIndex && writer.Session != command.Session
	})
}

// isTabletReplaced reports whether another teacher than user has taken over since the tablet's session joined. A later join
// is admitted, because its token could also take the class back. user is empty for a write that is no tablet's.
func (c *classState) isTabletReplaced(user class.UserID, session uint64) bool {
	return user != "" && session < c.devices.TakeoverSession && user != c.teacher && !slices.Contains(c.devices.BoardUsers, user)
}

// hasNewerTeacher reports whether a teacher has taken over from the session that a gateway's write names, unless that is 0.
// A session above all that have held an epoch has yet to take over.
func (c *classState) hasNewerTeacher(session uint64) bool {
	return session != 0 && session != c.teacherSession && session <= max(c.teacherSession, c.devices.HighestTeacherSession)
}
