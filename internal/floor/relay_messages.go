package floor

import (
	"reflect"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// IsRelayMessage reports whether data is a message that a relay may send to a replica: a probe without watches, or a shard's batch
// of people's requests and attendance reports. Stamps, epochs, files and the directory belong to other roles.
func IsRelayMessage(data []byte) bool {
	message, err := ParseMessage(data)
	if err != nil || message.Group == DirectoryGroup {
		return false
	}
	if message.Kind == MessageForwarded {
		var envelope ForwardedMessage
		if DecodeBody(message.Body, &envelope) != nil {
			return false
		}
		// After an error, the kind is 0.
		message, _ = ParseMessage(envelope.Message)
	}
	switch message.Kind {
	case MessageProbe:
		var probe Probe
		return DecodeBody(message.Body, &probe) == nil && len(probe.Watches) == 0
	case MessageProposal:
		var batch Batch
		if DecodeBody(message.Body, &batch) != nil || slices.ContainsFunc(batch.Commands, func(c Command) bool {
			return c.Role == link.RoleNode && c.Request.Kind != class.RequestRecordAttendance
		}) {
			return false
		}
		batch.Commands, batch.LogEpoch = nil, 0
		return reflect.ValueOf(batch).IsZero()
	}
	return false
}
