package floor

import (
	"bytes"
	"slices"

	"zuhra.academy/classroom/internal/floor/directory"
)

// IsRecorderMessage reports whether a recorder may send data to a replica. It may watch classes, read slides and events, and list
// classes, and change nothing.
func IsRecorderMessage(data []byte) bool {
	message, err := ParseMessage(data)
	if err != nil || message.Kind != MessageForwarded {
		return err == nil && isReadMessage(message)
	}
	var envelope ForwardedMessage
	if DecodeBody(message.Body, &envelope) != nil {
		return false
	}
	enclosed, err := ParseMessage(envelope.Message)
	return err == nil && enclosed.Group == message.Group && isReadMessage(enclosed)
}

func isReadMessage(message Message) bool {
	switch message.Kind {
	case MessageSlideRead:
		return true
	case MessageProbe:
		var probe Probe
		return DecodeBody(message.Body, &probe) == nil &&
			!slices.ContainsFunc(probe.Watches, func(watch Watch) bool { return watch.HolderTime != 0 || watch.HeardSlots != 0 })
	case MessageProposal:
		if message.Group != DirectoryGroup {
			return isRecordedFileRead(message.Body)
		}
		var command directory.Command
		// SessionTime and SessionClock move the gateways' clock, and ExpiryUnixSeconds starts the retention of undated classes.
		return DecodeBody(message.Body, &command) == nil &&
			(command.Operation == directory.OperationList || command.Operation == directory.OperationListEnded) &&
			command.SessionTime == 0 && command.SessionClock == 0 && command.Ended.ExpiryUnixSeconds == 0
	default:
		return false
	}
}

func isRecordedFileRead(body []byte) bool {
	var batch Batch
	return DecodeBody(body, &batch) == nil && batch.Read != nil && (batch.Read.File.IsEventFile() || batch.Read.File < BoardFile) &&
		bytes.Equal(body, EncodeBody(&Batch{Read: batch.Read, LogEpoch: batch.LogEpoch}))
}
