package directory

import (
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/membership"
)

// NeedsFence reports whether a late copy of c could revert a later write. Its proposer then gives it the zero Fence.
func (c *Command) NeedsFence() bool {
	fenced := []Operation{OperationSetSchedule, OperationSetRecording, OperationBanFromCourse, OperationUnbanFromCourse}
	return slices.Contains(fenced, c.Operation) || len(c.listMembershipTargets()) > 0
}

// listMembershipTargets returns a target for each change of the membership that a later one can revert. The others are monotonic.
func (c *Command) listMembershipTargets() (targets []fence.Target) {
	if c.Membership == nil {
		return nil
	}
	for _, change := range c.Membership.Changes {
		switch change.Kind {
		case membership.ChangeEnrol:
			targets = append(targets, fence.HashTarget(fmt.Sprint("key/", change.Member.KeyDigest)))
		case membership.ChangeRegister, membership.ChangeConfirm:
			targets = append(targets, fence.HashTarget(fmt.Sprint("member/", change.Member.ID)))
		default:
		}
	}
	return targets
}

func (d *Directory) applyFencedMembershipCommand(entryIndex uint64, command *Command, conditions replicated.Conditions, result *Result) {
	if d.admitMembershipCommand(entryIndex, command, conditions) {
		result.Membership = d.applyMembershipCommand(entryIndex, command, conditions)
	} else {
		result.Fence = fence.New(entryIndex, conditions)
	}
}

// admitMembershipCommand reports whether command may be applied. Its changes are idempotent, so each copy is, until its fence expires or
// another command has changed one of its targets.
func (d *Directory) admitMembershipCommand(entryIndex uint64, command *Command, conditions replicated.Conditions) bool {
	if command.Fence == nil {
		return true
	}
	var writes []fence.Write
	for _, target := range command.listMembershipTargets() {
		writes = append(writes, fence.Write{Token: command.Token, Fence: command.Fence, Target: target})
	}
	if slices.ContainsFunc(writes, func(write fence.Write) bool { return !d.writes.IsCurrent(entryIndex, conditions, write) }) {
		return false
	}
	d.version.AdmitEntry(entryIndex)
	for _, write := range writes {
		d.writes.AddRecord(fence.Record{Index: entryIndex, Token: write.Token, Target: write.Target})
	}
	return true
}
