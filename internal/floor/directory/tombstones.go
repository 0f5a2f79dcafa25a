package directory

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// This file keeps the tombstones. The directory adds one in the same log entry as each deletion and each erasure from a recording.
// After a rollback it answers no question about an ended class until a gateway has merged the nodes' copies into it.

// Operations on the tombstones.
const (
	// OperationAddTombstones gives new IDs to the tombstones in Tombstones.Added, except those that would select no further data.
	OperationAddTombstones Operation = iota + 90
	// OperationExchangeTombstones answers Tombstones. Its IsComplete counts only if Route.LogEpoch is the directory's.
	OperationExchangeTombstones
	// OperationSetErasureCheck gives ErasureCheck to the class Route.ID.
	OperationSetErasureCheck
)

// maxEndCount bounds the classes of one tombstone.KindEnd.
const maxEndCount = 4096

// tombstoneState is the replicated state of this file, apart from the set.
type tombstoneState struct {
	// IsMerging is set from a rollback until a gateway has merged the copies.
	IsMerging bool `cbor:"1,keyasint,omitempty"`
	// RepeatedDeletionCount counts the classes that a merge has deleted in the directory. Gateways then delete them in their shards.
	RepeatedDeletionCount uint32 `cbor:"2,keyasint,omitempty"`
}

// NewMergeCompletion returns the command that ends the merge of the tombstones, unless the directory has left epoch.
func NewMergeCompletion(epoch link.LogEpoch) Command {
	return Command{
		Operation: OperationExchangeTombstones, Route: link.ClassRoute{LogEpoch: epoch}, Tombstones: tombstone.Request{IsComplete: true},
	}
}

// GetTombstoneClass returns what decides whether an erasure covers the class.
func (r *ClassRecord) GetTombstoneClass() tombstone.Class {
	return tombstone.Class{Route: r.Route, Course: r.Schedule.Course, LastID: r.LastTombstoneID}
}

// isWithheld reports whether command gets no answer, because it could reveal or copy what a tombstone removes. Its client repeats it.
func (d *Directory) isWithheld(command *Command) bool {
	return d.tombstoneState.IsMerging && slices.Contains([]Operation{
		OperationLookup, OperationListEnded, OperationListUnsettled, OperationAdopt, OperationSucceed,
	}, command.Operation)
}

func (d *Directory) applyTombstoneCommand(entryIndex uint64, command *Command, conditions replicated.Conditions, result *Result) {
	request := &command.Tombstones
	switch command.Operation {
	case OperationAddTombstones:
		d.version.AdmitEntry(entryIndex)
		d.eraseFromCourseBans(entryIndex, request.Added)
		for _, t := range request.Added {
			if t != nil {
				d.applyRemovals(d.addErasure(*t, conditions), conditions)
			}
		}
	case OperationExchangeTombstones:
		if added := d.tombstones.Add(request.Added...); len(added) > 0 {
			d.version.AdmitEntry(entryIndex)
			d.applyRemovals(added, conditions)
			d.eraseFromCourseBans(entryIndex, added)
		}
		if request.IsComplete && command.Route.LogEpoch == d.logEpoch {
			d.version.AdmitEntry(entryIndex)
			d.finishMerge(conditions)
		}
	default:
		if index, isFound := d.indexByID[command.Route.ID]; isFound {
			d.version.AdmitEntry(entryIndex)
			d.entries[index].Record.ErasureCheck, d.digest = command.ErasureCheck, 0
		}
	}
	result.Tombstones, result.LogEpoch = d.tombstones.BuildReply(request, !d.tombstoneState.IsMerging), d.logEpoch
}

// addTombstone does nothing in the log entries before disk format 10.
func (d *Directory) addTombstone(t tombstone.Tombstone, conditions replicated.Conditions) []*tombstone.Tombstone {
	if !conditions.HasRules(replicated.RulesOfFormat10) {
		return nil
	}
	t.ID = max(d.tombstones.GetLastID(), tombstone.ID(d.logEpoch)<<32) + 1
	return d.tombstones.Add(&t)
}

// addErasure adds a gateway's tombstone. It first lists the ended classes that a new tombstone.KindErasure covers.
func (d *Directory) addErasure(t tombstone.Tombstone, conditions replicated.Conditions) []*tombstone.Tombstone {
	if t.Kind == tombstone.KindErasure && t.Cutoff == nil {
		var ended []class.ID
		for index := range d.entries {
			record := &d.entries[index].Record
			isSelected := t.Course == record.Schedule.Course
			if t.Course == "" {
				isSelected = !d.tombstones.HasEnd(record.Route.ID)
			}
			if record.Ended && isSelected {
				ended = append(ended, record.Route.ID)
			}
		}
		if t.Course != "" {
			t.Classes, ended = ended, nil
		}
		for ids := range slices.Chunk(ended, maxEndCount) {
			d.addTombstone(tombstone.Tombstone{Kind: tombstone.KindEnd, Classes: ids}, conditions)
		}
	}
	if d.tombstones.HasEquivalent(&t) {
		return nil
	}
	return d.addTombstone(t, conditions)
}

// addDeletion adds a deletion of kind for the class id, unless one is in force.
func (d *Directory) addDeletion(kind tombstone.Kind, id class.ID, conditions replicated.Conditions) {
	removals := d.tombstones.GetRemovals(id)
	if kind == tombstone.KindClassDeletion && removals.ClassDeletionID == 0 || removals.RecordingDeletionID == 0 {
		d.addTombstone(tombstone.Tombstone{Kind: kind, Classes: []class.ID{id}}, conditions)
	}
}

// addRecordingTombstones follows a change of the recording's settings in record, which were previous.
func (d *Directory) addRecordingTombstones(record *ClassRecord, previous *RecordingSettings, conditions replicated.Conditions) {
	settings, id := &record.Recording, record.Route.ID
	if settings.IsDeleted && !previous.IsDeleted {
		d.addDeletion(tombstone.KindRecordingDeletion, id, conditions)
	}
	voices, names := selectMissing(previous.ErasedUsers, settings.ErasedUsers), selectMissing(previous.HiddenUsers, settings.HiddenUsers)
	// A tombstone is never removed, so it must not hold an ID.
	voices, names = slices.DeleteFunc(voices, recording.IsPlainID), slices.DeleteFunc(names, recording.IsPlainID)
	if len(voices)+len(names) > 0 {
		redaction := tombstone.Tombstone{Kind: tombstone.KindRedaction, Classes: []class.ID{id}, Voices: voices, Names: names}
		d.addTombstone(redaction, conditions)
	}
}

// selectMissing returns the elements of users that would erase more than listed, a list of a recording's settings.
func selectMissing(listed, users []class.UserID) (missing []class.UserID) {
	isListed := make(map[class.UserID]bool, len(listed))
	for _, user := range listed {
		isListed[user] = true
	}
	for _, user := range users {
		// Every limit includes the log epoch 0, so this is the hash of user without a limit.
		unlimited := recording.SelectForEpoch([]class.UserID{user}, 0)
		if !isListed[user] && !slices.ContainsFunc(unlimited, func(hash class.UserID) bool { return isListed[hash] }) {
			missing, isListed[user] = append(missing, user), true
		}
	}
	return missing
}

// finishMerge also adds the tombstones of the deletions from before disk format 10.
func (d *Directory) finishMerge(conditions replicated.Conditions) {
	d.tombstoneState.IsMerging = false
	for index := range d.entries {
		record := &d.entries[index].Record
		switch id := record.Route.ID; {
		case d.tombstones.GetRemovals(id).HasDeletions:
		case record.IsDeleted:
			d.addDeletion(tombstone.KindClassDeletion, id, conditions)
		case record.Recording.IsDeleted:
			d.addDeletion(tombstone.KindRecordingDeletion, id, conditions)
		}
		d.applyClassRemovals(record, conditions)
	}
}

// applyRemovals changes the records that tombstones name. During a merge it waits, because a later copy can revoke a deletion.
func (d *Directory) applyRemovals(tombstones []*tombstone.Tombstone, conditions replicated.Conditions) {
	for _, t := range tombstones {
		for _, id := range t.Classes {
			if index, isFound := d.indexByID[id]; isFound && !d.tombstoneState.IsMerging {
				d.applyClassRemovals(&d.entries[index].Record, conditions)
			}
		}
	}
}

// applyClassRemovals gives record the deletions and the erasures from its recording that a rollback has dropped.
func (d *Directory) applyClassRemovals(record *ClassRecord, conditions replicated.Conditions) {
	removals, settings := d.tombstones.GetRemovals(record.Route.ID), record.Recording
	if removals.ClassDeletionID != 0 && !record.IsDeleted {
		d.changeRecord(&Command{Operation: OperationMarkDeleted, Route: link.ClassRoute{ID: record.Route.ID}}, conditions)
		d.tombstoneState.RepeatedDeletionCount++
	}
	if record.IsDeleted {
		return
	}
	voices, names := selectMissing(settings.ErasedUsers, removals.Voices), selectMissing(settings.HiddenUsers, removals.Names)
	isNewlyDeleted := removals.RecordingDeletionID != 0 && !settings.IsDeleted
	if isNewlyDeleted {
		settings = RecordingSettings{Revision: settings.Revision, IsDeleted: true, HiddenUsers: settings.HiddenUsers}
	}
	if settings.IsDeleted {
		voices = nil
	}
	if isNewlyDeleted || len(voices)+len(names) > 0 {
		// Earlier results alias the lists.
		settings.ErasedUsers, settings.HiddenUsers = slices.Concat(settings.ErasedUsers, voices), slices.Concat(settings.HiddenUsers, names)
		settings.Revision++
		record.Recording, d.digest = settings, 0
	}
}
