package floor

import (
	"reflect"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// IsRelayMessage reports whether data is a message that a relay may send to a replica: a probe without watches, or a shard's batch
// of students' requests and attendance reports. Staff's requests, stamps, epochs, files and the directory belong to other roles.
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
	case MessageProposal, MessagePacedProposal, MessageDeferredProposal:
		var batch Batch
		if DecodeBody(message.Body, &batch) != nil || slices.ContainsFunc(batch.Commands, exceedsRelayAuthority) {
			return false
		}
		batch.Commands, batch.LogEpoch = nil, 0
		return reflect.ValueOf(batch).IsZero()
	}
	return false
}

// exceedsRelayAuthority reports whether command is neither a student's request nor an attendance report that is marked as a relay's.
func exceedsRelayAuthority(command Command) bool {
	if command.Role == link.RoleNode {
		return command.Request.Kind != class.RequestRecordAttendance || command.Visits == nil || !command.Visits.IsRelay
	}
	return command.Role.IsStaff()
}
