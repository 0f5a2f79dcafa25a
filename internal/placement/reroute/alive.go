package reroute

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

// RequiredCore is a core that has or may have the teacher of Class. It is not replaced: if it is behind a partition, the other cores
// would then report that no path has a teacher, and viewers would stop searching for one.
type RequiredCore struct {
	Class class.ID
	Core  link.NodeID
}

// NewAliveMessage returns what a core that is not draining sends to every gateway's Monitor.
func NewAliveMessage(requiredCores []RequiredCore) []byte {
	message := []byte{aliveMarker}
	for _, required := range requiredCores {
		message = codec.AppendUint(codec.AppendUint(message, required.Class), required.Core)
	}
	return message
}

func decodeAliveMessage(message []byte) (requiredCores []RequiredCore, isAliveMessage bool) {
	reader := codec.NewReader(message)
	if reader.ReadByteValue() != aliveMarker {
		return nil, false
	}
	for reader.Len() > 0 && reader.Err() == nil {
		requiredCores = append(requiredCores, RequiredCore{
			Class: class.ID(reader.ReadUint(math.MaxUint32)), Core: link.NodeID(reader.ReadUint(math.MaxUint16)),
		})
	}
	return requiredCores, reader.Err() == nil
}
