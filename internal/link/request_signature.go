package link

import (
	"encoding/binary"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/primitive"
)

// SignRequest returns class.Request.Signature. key is that of the session's join, which no relay sees. The signature omits what a node
// replaces. Its truncation rules out an extension of the hashed message.
func SignRequest(key string, request class.Request) uint64 {
	request.Attempt, request.Receipt = 0, class.Receipt{}
	if request.Kind == class.RequestAskQuestion {
		request.Time = 0
	}
	digest := primitive.SumSHA256(class.AppendRequest(append(make([]byte, 0, 64), key...), &request))
	return binary.BigEndian.Uint64(digest[:])
}
