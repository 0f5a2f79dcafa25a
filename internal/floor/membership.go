package floor

import "zuhra.academy/classroom/internal/membership"

// DirectoryMembership applies DirectoryCommand.Membership to the cluster's roster.
const DirectoryMembership DirectoryOperation = 40

func (d *Directory) applyMembershipCommand(entryIndex uint64, command *DirectoryCommand, conditions Conditions) *membership.Result {
	if command.Membership == nil || !conditions.HasRules(RulesOfFormat8) {
		return nil
	}
	next, result := d.roster.ApplyCommand(command.Membership,
		membership.Entry{UnixSeconds: conditions.UnixSeconds, LogEpoch: conditions.LogEpoch, Seed: command.Token})
	if next != &d.roster {
		d.version.admitEntry(entryIndex)
		d.roster = *next
	}
	return &result
}
