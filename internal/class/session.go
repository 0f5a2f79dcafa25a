package class

import "zuhra.academy/classroom/internal/codec"

// RequestCloseSession keeps every further ordered request of its author's earlier Session from taking
// effect. Its answer tells which of that session's unanswered requests must be made again. It is refused as
// RefusalInvalid if floor control no longer knows that.
const RequestCloseSession RequestKind = 96

// RequestCheckSession changes nothing. A tablet holds no epoch, so it learns of its replacement only from the OutcomeReplaced of a request.
const RequestCheckSession RequestKind = 97

// ClosedSession answers RequestCloseSession.
type ClosedSession struct {
	// LastSequence is that of the session's last ordered request that floor control has decided, or 0.
	// For a student, it is that of the newest hand request, if the session made it.
	LastSequence uint32
	// LastIndex is at least the index of every event that the session has caused.
	LastIndex EventIndex
	// IsSuperseded reports that a third session has changed the board since the closed one's last operation and Request.SeenIndex.
	// For a tablet, it also reports that another teacher has taken over since the closed session joined.
	// For a student, it reports that a session between the closed one and the author's has changed the hand.
	IsSuperseded bool
}

func appendClosedSession(dst []byte, closed *ClosedSession) []byte {
	return appendBool(codec.AppendUint(codec.AppendUint(dst, closed.LastSequence), closed.LastIndex), closed.IsSuperseded)
}

func readClosedSession(reader *codec.Reader) *ClosedSession {
	return &ClosedSession{LastSequence: readUint32(reader), LastIndex: readIndex(reader), IsSuperseded: readBool(reader)}
}
