package recording

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// A core keeps the teacher's audio in a backlog, which recorders read over the mesh. So a recorder that starts late, restarts or is cut
// off gets the frames that the stream no longer has.

const (
	// BacklogDuration is the least time for which a core keeps the frames of a class.
	BacklogDuration = 10 * time.Minute
	// The markers are the first byte of a message, which CBOR follows.
	backlogRequestMarker, backlogReplyMarker = 0xA8, 0xA9
)

// BacklogPosition is a position in one core's backlog of a class.
type BacklogPosition struct {
	Class    class.ID
	LogEpoch link.LogEpoch
	// BacklogID differs between the backlogs of two processes. With another one, the position is the backlog's start.
	BacklogID int64
	// FrameCount frames precede the position, including those that have expired.
	FrameCount int
}

// BacklogReply has the frames from a requested position up to Next.
type BacklogReply struct {
	Next BacklogPosition
	// Frames is a result of EncodeFrames.
	Frames []byte
	// HasMore is set if further frames follow Next.
	HasMore bool
}

func encodeBacklogMessage(marker byte, body any) []byte {
	// Both bodies can be encoded.
	data, _ := cbor.Marshal(body)
	return append([]byte{marker}, data...)
}

func decodeBacklogMessage[Body any](marker byte, message []byte) (_ Body, isValid bool) {
	if len(message) == 0 || message[0] != marker {
		// The other messages of the port cost no allocation.
		return *new(Body), false
	}
	var body Body
	err := cbor.Unmarshal(message[1:], &body)
	return body, err == nil
}

// EncodeBacklogRequest returns a recorder's request for the frames from position.
func EncodeBacklogRequest(position BacklogPosition) []byte {
	return encodeBacklogMessage(backlogRequestMarker, position)
}

// DecodeBacklogRequest reports whether message is a result of EncodeBacklogRequest.
func DecodeBacklogRequest(message []byte) (position BacklogPosition, isRequest bool) {
	return decodeBacklogMessage[BacklogPosition](backlogRequestMarker, message)
}

// EncodeBacklogReply returns a core's message.
func EncodeBacklogReply(reply BacklogReply) []byte {
	return encodeBacklogMessage(backlogReplyMarker, reply)
}

// DecodeBacklogReply reports whether message is a result of EncodeBacklogReply.
func DecodeBacklogReply(message []byte) (reply BacklogReply, isReply bool) {
	return decodeBacklogMessage[BacklogReply](backlogReplyMarker, message)
}
