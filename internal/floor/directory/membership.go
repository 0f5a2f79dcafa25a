package directory

import (
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/membership"
)

// OperationMembership applies Command.Membership to the cluster's roster.
const OperationMembership Operation = 40

func (d *Directory) applyMembershipCommand(entryIndex uint64, command *Command, conditions replicated.Conditions) *membership.Result {
	if command.Membership == nil || !conditions.HasRules(replicated.RulesOfFormat8) {
		return nil
	}
	next, result := d.roster.ApplyCommand(command.Membership, membership.Entry{
		UnixSeconds: conditions.UnixSeconds, LogEpoch: conditions.LogEpoch, Seed: command.Token,
		ReportsMerges: conditions.HasRules(replicated.RulesOfFormat9),
	})
	if next != &d.roster {
		d.version.AdmitEntry(entryIndex)
		d.roster = *next
	}
	if conditions.HasRules(replicated.RulesOfFormat9) && conditions.MaxUnixSeconds == 0 {
		result.UnixSeconds = conditions.UnixSeconds
	}
	return &result
}
