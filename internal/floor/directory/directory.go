// Package directory is the state machine of the Raft group that lists all classes. It maps a class's name to its ID, its shard and its
// cores, and remembers which classes have ended or were deleted. Everything that happens inside a class is in the class's shard.
package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

type classEntry struct {
	Record      ClassRecord  `cbor:"1,keyasint"`
	CreateToken uint64       `cbor:"2,keyasint"`
	LinkIDs     []uint64     `cbor:"170,keyasint,omitempty"`
	Usage       usageAccount `cbor:"242,keyasint,omitzero"`
	// WakeUnixSeconds dates the last sign that a teacher may use the class before it is due.
	WakeUnixSeconds uint32 `cbor:"500,keyasint,omitempty"`
	// EndSkippedSeconds is clockHistory.SkippedSeconds at the start of the class's retention.
	EndSkippedSeconds int64 `cbor:"730,keyasint,omitempty"`
}

// Directory maps class names to routes.
type Directory struct {
	version replicated.Version
	// entries is in order of creation.
	entries   []classEntry
	indexByID map[class.ID]int
	// indexByName points to the newest entry of each name.
	indexByName  map[string]int
	indexByToken map[uint64]int
	// running holds the indexes of the entries that have not ended, in ascending order.
	running []int
	// runningByName holds the same indexes by the FoldClassName of their names.
	runningByName map[string][]int
	// digest is that of their records and of courseBans, or 0 if one has changed since it was computed.
	digest       uint64
	writes       fence.History
	sessionTime  time.Duration
	sessionClock sessionClockSample
	// logEpoch is that of the directory's own log.
	logEpoch       link.LogEpoch
	roster         membership.Roster
	events         eventLog
	clock          clockHistory
	tombstones     tombstone.Set
	tombstoneState tombstoneState
	courseBans     CourseBans
	// remnantIndex is in no snapshot.
	remnantIndex uint64
}

// New returns an empty directory.
func New() *Directory {
	return &Directory{
		indexByID: make(map[class.ID]int), indexByName: make(map[string]int), indexByToken: make(map[uint64]int),
		runningByName: make(map[string][]int),
	}
}

// Apply applies the log entry at entryIndex, which is an encoded Command. The result is nil if a restored snapshot includes the entry,
// or if the command must wait for the merge of the tombstones.
func (d *Directory) Apply(entryIndex uint64, proposal []byte) (*Result, error) {
	var command Command
	conditions, err := replicated.DecodeProposal(proposal, &command)
	if err != nil || entryIndex <= d.version.RestoredIndex {
		return nil, err
	}
	d.observeClock(entryIndex, conditions)
	d.enterLogEpoch(entryIndex, conditions)
	if d.isWithheld(&command) {
		return nil, nil
	}
	result := Result{Token: command.Token}
	switch command.Operation {
	case OperationMembership:
		d.applyFencedMembershipCommand(entryIndex, &command, conditions, &result)
	case OperationPlace:
		result.Records = d.placeClass(entryIndex, &command, conditions)
	case OperationSetSchedule, OperationSetRecording, OperationBanFromCourse, OperationUnbanFromCourse:
		d.applyFencedWrite(entryIndex, &command, conditions, &result)
	case OperationAddMilestones, OperationListUnsettled, OperationListEvents, OperationClaimDelivery:
		d.applyEventCommand(entryIndex, &command, conditions, &result)
	case OperationUsage:
		result.Usage = d.applyUsageCommand(entryIndex, &command)
	case OperationSetLogEpoch:
		d.setShardLogEpoch(entryIndex, command.Route)
	case OperationAddTombstones, OperationExchangeTombstones, OperationSetErasureCheck:
		d.applyTombstoneCommand(entryIndex, &command, conditions, &result)
	case OperationSucceed, OperationOpenSuccessor:
		d.applySuccession(entryIndex, &command, conditions)
	case OperationAdopt, OperationAdoptRecording:
		result.Records = d.applyAdoption(entryIndex, &command, conditions)
	case OperationCreate:
		d.applyCreation(entryIndex, &command, conditions, &result)
	case OperationLookup:
		result.Records = d.lookupClass(command.Name, command.Route.ID)
	case OperationMatchLink:
		result.Records = d.matchLink(entryIndex, &command, conditions)
	case OperationWake:
		d.wakeClass(entryIndex, command.Route.ID, conditions)
	case OperationList:
		d.updateDormancy(entryIndex, conditions)
		d.listRunningClasses(command.Digest, &result)
		result.RepeatedDeletionCount = d.tombstoneState.RepeatedDeletionCount
		result.Fence, result.SessionTime = fence.New(entryIndex, conditions), d.mergeSessionClock(entryIndex, &command, conditions)
	case OperationListEnded:
		d.startUndatedRetentions(entryIndex, &command.Ended, conditions)
		result.Records, result.IsBeforeUnknown = d.listEndedClasses(&command.Ended, conditions)
	case OperationEnd, OperationChangeCores, OperationMarkDeleted, OperationPrepareEnd, OperationPrepareDeletion:
		d.version.AdmitEntry(entryIndex)
		result.Records = d.changeRecord(&command, conditions)
	default:
		return nil, fmt.Errorf("directory operation %d is unknown", command.Operation)
	}
	return &result, nil
}

func (d *Directory) lookupClass(name string, id class.ID) []ClassRecord {
	index, isFound := d.indexByName[name]
	if id != 0 {
		index, isFound = d.indexByID[id]
		isFound = isFound && d.entries[index].Record.Name == name
	}
	if !isFound {
		return nil
	}
	return []ClassRecord{d.entries[index].Record}
}

func (d *Directory) listRunningClasses(knownDigest uint64, result *Result) {
	if d.digest == 0 || d.digest != knownDigest {
		for _, index := range d.running {
			result.Records = append(result.Records, d.entries[index].Record)
		}
		result.CourseBans = d.courseBans
		sum := sha256.Sum256(replicated.Encode(&Result{Records: result.Records, CourseBans: result.CourseBans}))
		d.digest = binary.BigEndian.Uint64(sum[:]) | 1
	}
	result.Digest = d.digest
}

func (d *Directory) startUndatedRetentions(entryIndex uint64, query *EndedQuery, conditions replicated.Conditions) {
	if query.ExpiryUnixSeconds == 0 || !conditions.HasRules(replicated.RulesOfFormat4) {
		return
	}
	for index := range d.entries {
		if record := &d.entries[index].Record; record.Ended && record.EndUnixSeconds == 0 && record.RetentionUnixSeconds == 0 {
			d.version.AdmitEntry(entryIndex)
			record.RetentionUnixSeconds, d.entries[index].EndSkippedSeconds = getEntryTime(conditions), d.clock.SkippedSeconds
		}
	}
}

func (d *Directory) listEndedClasses(query *EndedQuery, conditions replicated.Conditions) (records []ClassRecord, isBeforeUnknown bool) {
	end, isFound := d.indexByID[query.Before]
	if query.Before == 0 {
		end = len(d.entries)
	} else if !isFound {
		return nil, true
	}
	for index := end - 1; index >= 0 && len(records) < EndedPageLength; index-- {
		entry := &d.entries[index]
		if query.matches(&entry.Record) && (query.ExpiryUnixSeconds == 0 || d.isExpired(entry, query, conditions)) {
			records = append(records, entry.Record)
		}
	}
	return records, false
}

func (d *Directory) changeRecord(command *Command, conditions replicated.Conditions) []ClassRecord {
	index, isFound := d.indexByID[command.Route.ID]
	if !isFound {
		return nil
	}
	record := &d.entries[index].Record
	switch {
	case command.Operation == OperationChangeCores:
		if record.Generation == command.Generation {
			record.changeCores(command.Route.Cores, conditions)
		}
	case command.Operation == OperationPrepareEnd:
		record.MayHaveEnded = true
		if conditions.HasRules(replicated.RulesOfFormat9) {
			record.ScheduleRevision++
		}
	case command.Operation == OperationPrepareDeletion:
		record.MayBeDeleted = true
	case record.Ended && command.Operation == OperationEnd && conditions.HasRules(replicated.RulesOfFormat9):
		d.writes.AddRecord(fence.Record{Index: d.version.ChangedIndex, Target: getNameTarget(record.Name)})
	case !record.Ended:
		if conditions.HasRules(replicated.RulesOfFormat4) {
			d.writes.AddRecord(fence.Record{Index: d.version.ChangedIndex, Target: getNameTarget(record.Name)})
		}
		// A deletion proves the end too, whose own command a gateway may have failed to send.
		record.Ended, record.EndUnixSeconds, record.RetentionUnixSeconds = true, conditions.UnixSeconds, conditions.GetRetentionStart()
		d.entries[index].EndSkippedSeconds = d.clock.SkippedSeconds
		d.removeRunning(index)
		if conditions.HasRules(replicated.RulesOfFormat8) {
			d.events.Unsettled = append(d.events.Unsettled, record.Route.ID)
		}
	}
	if command.Operation == OperationMarkDeleted {
		d.addDeletion(tombstone.KindClassDeletion, record.Route.ID, conditions)
	}
	if command.Operation == OperationMarkDeleted && !record.IsDeleted {
		if record.Recording.Revision != 0 {
			d.remnantIndex = d.version.ChangedIndex
		}
		if conditions.HasRules(replicated.RulesOfFormat9) {
			// An OperationSetRecording that was derived from the earlier record would store the students' IDs again.
			record.Recording.Revision++
		}
	}
	record.IsDeleted = record.IsDeleted || command.Operation == OperationMarkDeleted
	if record.IsDeleted {
		// Recorders remove the whole class, so nothing needs these students' IDs.
		record.Recording.ErasedUsers, record.Recording.HiddenUsers = nil, nil
	}
	d.digest = 0
	return []ClassRecord{*record}
}

func (d *Directory) addEntry(entry classEntry) {
	d.indexByID[entry.Record.Route.ID] = len(d.entries)
	d.indexByName[entry.Record.Name] = len(d.entries)
	d.indexByToken[entry.CreateToken] = len(d.entries)
	if !entry.Record.Ended {
		d.running, d.digest = append(d.running, len(d.entries)), 0
		folded := FoldClassName(entry.Record.Name)
		d.runningByName[folded] = append(d.runningByName[folded], len(d.entries))
	}
	d.entries = append(d.entries, entry)
}

func (d *Directory) removeRunning(index int) {
	isRemoved, folded := func(other int) bool { return other == index }, FoldClassName(d.entries[index].Record.Name)
	d.running, d.runningByName[folded] = slices.DeleteFunc(d.running, isRemoved), slices.DeleteFunc(d.runningByName[folded], isRemoved)
	if len(d.runningByName[folded]) == 0 {
		delete(d.runningByName, folded)
	}
}
