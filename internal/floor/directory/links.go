package directory

import (
	"slices"

	"zuhra.academy/classroom/internal/floor/replicated"
)

// maxLinkCount bounds the links that a class remembers. The oldest is dropped.
const maxLinkCount, maxLinkCountOfFormat6 = 256, 32

// matchLink applies OperationMatchLink.
func (d *Directory) matchLink(entryIndex uint64, command *Command, conditions replicated.Conditions) (records []ClassRecord) {
	if !conditions.HasRules(replicated.RulesOfFormat6) {
		return nil
	}
	maxCount := maxLinkCountOfFormat6
	if conditions.HasRules(replicated.RulesOfFormat7) {
		maxCount = maxLinkCount
	}
	if index, isFound := d.indexByID[command.Route.ID]; isFound {
		if entry := &d.entries[index]; entry.Record.Name == command.Name && !slices.Contains(entry.LinkIDs, command.LinkID) {
			d.version.AdmitEntry(entryIndex)
			entry.LinkIDs = append(entry.LinkIDs[max(len(entry.LinkIDs)+1-maxCount, 0):], command.LinkID)
		}
	}
	for index := len(d.entries) - 1; index >= 0 && len(records) < EndedPageLength; index-- {
		if entry := &d.entries[index]; entry.Record.Name == command.Name && slices.Contains(entry.LinkIDs, command.LinkID) {
			records = append(records, entry.Record)
		}
	}
	slices.Reverse(records)
	return records
}
