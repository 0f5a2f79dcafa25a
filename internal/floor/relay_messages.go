package floor

import (
	"cmp"
	"reflect"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
)

// RelayFilter reduces one message of a relay to what a relay may send to a replica: a probe without watches, or a shard's batch of
// students' requests and attendance reports. Staff's requests, stamps, epochs, files and the directory belong to other roles.
type RelayFilter struct {
	// Proofs has the signature of each student's request and the session's proof for each start of a visit, in the order of the batch.
	// Those of a command of the relay itself follow the result of link.AppendRouteProof.
	Proofs        link.ProofReader
	VerifySession func(link.SessionClaim, link.Proof) bool
	VerifyRequest func(*link.Identity, *class.Request, link.Proof) bool
	VerifyRoute   func(link.ClassRoute) bool
}

// FilterMessage returns data without the requests and visits that lack a valid proof, or nil if data belongs to another role. It keeps
// the rest of a batch, because an honest relay cannot verify the proof in a ticket that a stolen one has sealed.
func (f RelayFilter) FilterMessage(data []byte) []byte {
	message, err := ParseMessage(data)
	if err != nil || message.Kind != MessageForwarded {
		return f.filterDirectMessage(data)
	}
	var envelope ForwardedMessage
	if message.Group == DirectoryGroup || DecodeBody(message.Body, &envelope) != nil {
		return nil
	}
	envelope.Message = f.filterDirectMessage(envelope.Message)
	if envelope.Message == nil {
		return nil
	}
	return EncodeMessage(MessageForwarded, message.Group, &envelope)
}

func (f RelayFilter) filterDirectMessage(data []byte) []byte {
	message, err := ParseMessage(data)
	if err != nil || message.Group == DirectoryGroup {
		return nil
	}
	switch message.Kind {
	case MessageProbe:
		if probe := new(Probe); DecodeBody(message.Body, probe) == nil && len(probe.Watches) == 0 {
			return data
		}
	case MessageProposal, MessagePacedProposal, MessageDeferredProposal:
		return f.filterCommands(data, message)
	}
	return nil
}

// verifyNextSignature overwrites the target of author, which saves an allocation for each request.
func (f *RelayFilter) verifyNextSignature(command *Command, author *link.Identity) bool {
	*author = link.Identity{
		Class: link.ClassRoute{ID: command.Class}, Role: command.Role, User: command.User, Name: command.Name, Session: command.Session,
	}
	return f.VerifyRequest(author, &command.Request.Request, f.Proofs.ReadProof())
}

func (f *RelayFilter) verifyNextProof(id class.ID, student class.UserID, session uint64) bool {
	return f.VerifySession(link.SessionClaim{Class: id, Role: link.RoleStudent, User: student, Session: session}, f.Proofs.ReadProof())
}

// filterCommands is FilterMessage for the proposal data, which has been parsed as message.
func (f *RelayFilter) filterCommands(data []byte, message Message) []byte {
	var batch Batch
	if DecodeBody(message.Body, &batch) != nil || slices.ContainsFunc(batch.Commands, exceedsRelayAuthority) {
		return nil
	}
	rest := batch
	rest.Commands, rest.Packed, rest.Label, rest.LogEpoch = nil, nil, BatchLabel{}, 0
	if !reflect.ValueOf(&rest).Elem().IsZero() {
		return nil
	}
	// Nearly every batch passes unchanged, so the first pass builds no copy.
	if first := *f; !first.filterBatch(message.Group, &batch, func(*Command) {}) {
		return data
	}
	// The first pass has changed the reports of visits.
	batch, kept := Batch{}, Batch{LogEpoch: batch.LogEpoch, Label: batch.Label}
	if DecodeBody(message.Body, &batch) != nil {
		return nil
	}
	f.filterBatch(message.Group, &batch, kept.AddCommand)
	if len(kept.Commands)+len(kept.Packed) == 0 && kept.Label.Number == 0 {
		return nil
	}
	// A numbered batch is acknowledged even if nothing is left of it, so that its sender backs off.
	return EncodeMessage(message.Kind, message.Group, &kept)
}

// filterBatch passes the commands that the relay may send to keep, and reports whether it has dropped or changed any.
func (f *RelayFilter) filterBatch(group Group, batch *Batch, keep func(*Command)) (hasChanged bool) {
	author := new(link.Identity)
	for command := range batch.ListCommands(new(Command)) {
		isKept := true
		if command.Role == link.RoleNode {
			hasChanged = f.filterReport(uint8(group), command) || hasChanged
		} else {
			isKept = f.verifyNextSignature(command, author)
		}
		if isKept {
			keep(command)
		}
		hasChanged = hasChanged || !isKept
	}
	return hasChanged
}

// filterReport makes a report or a read without its class's proof a request that the shard refuses. After a replacement of the key,
// an honest relay could not tell a dropped one from an outage, and would repeat it for ever.
func (f *RelayFilter) filterReport(shard uint8, command *Command) (hasChanged bool) {
	isProven := f.VerifyRoute(f.Proofs.ReadRoute(command.Class, shard))
	if hasChanged = command.Visits != nil && f.filterVisits(command.Class, command.Visits); !isProven {
		command.Request.Request, command.Visits = class.Request{Kind: class.RequestRaiseHand, Sequence: command.Request.Sequence}, nil
	}
	return hasChanged || !isProven
}

// filterVisits replaces the visits without a valid proof by a gap, so that the attendance is shown as incomplete.
func (f *RelayFilter) filterVisits(id class.ID, report *attendance.VisitReport) (hasChanged bool) {
	kept := report.Changes[:0]
	for _, change := range report.Changes {
		if change.IsEnd || f.verifyNextProof(id, change.User, change.Session) {
			kept = append(kept, change)
			continue
		}
		gap := &report.Gap
		gap.Start, gap.End, hasChanged = min(cmp.Or(gap.Start, change.Time), change.Time), max(gap.End, report.Through), true
	}
	report.Changes = kept
	return hasChanged
}

// exceedsRelayAuthority reports whether command is none of a student's request, the read of a ban, and an attendance report
// that is marked as a relay's.
func exceedsRelayAuthority(command Command) bool {
	if command.Role == link.RoleNode && command.Request.Kind == class.RequestListBans {
		return command.Visits != nil || command.Fence != nil
	}
	if command.Role == link.RoleNode {
		return command.Request.Kind != class.RequestRecordAttendance || command.Visits == nil || !command.Visits.IsRelay
	}
	return command.Role.IsStaff() || command.HasStaffKey
}
