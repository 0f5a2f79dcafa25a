package floor

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

// MaxClassNameSize bounds a class name, in bytes.
const MaxClassNameSize = 128

// EndedPageLength bounds the records of one DirectoryListEnded.
const EndedPageLength = 100

// ClassRecord is the directory's entry for a class.
type ClassRecord struct {
	Name  string          `cbor:"1,keyasint"`
	Route link.ClassRoute `cbor:"2,keyasint"`
	Ended bool            `cbor:"3,keyasint,omitempty"`
	// Generation grows with each change of Route.Cores.
	Generation uint32   `cbor:"4,keyasint,omitempty"`
	Schedule   Schedule `cbor:"20,keyasint,omitzero"`
	Creator    Actor    `cbor:"5,keyasint,omitzero"`
	// EndUnixSeconds is 0 for a class that ended before format version 3.
	EndUnixSeconds uint32 `cbor:"6,keyasint,omitempty"`
	// RetentionUnixSeconds replaces an unknown end in the retention. It is the time of the first check for expired classes, or
	// Conditions.MaxUnixSeconds of the end.
	RetentionUnixSeconds uint32 `cbor:"150,keyasint,omitempty"`
	// IsDeleted applies to the slides, the board and the attendance.
	IsDeleted bool `cbor:"7,keyasint,omitempty"`
	// MayHaveEnded and MayBeDeleted are set before the shard is asked for that change.
	MayHaveEnded bool `cbor:"110,keyasint,omitempty"`
	MayBeDeleted bool `cbor:"111,keyasint,omitempty"`
	// ReplacedCores holds the last core that each position of Route.Cores has lost since disk format 7, or 0.
	ReplacedCores link.Cores `cbor:"8,keyasint,omitzero"`
	// Recording applies if Schedule.IsRecorded is set.
	Recording RecordingSettings `cbor:"230,keyasint,omitzero"`
}

func (r *ClassRecord) changeCores(cores link.Cores, conditions Conditions) {
	for index, core := range r.Route.Cores {
		if core != cores[index] && conditions.HasRules(RulesOfFormat7) {
			r.ReplacedCores[index] = core
		}
	}
	r.Route.Cores, r.Generation = cores, r.Generation+1
}

// HasPendingChange reports whether the class's shard may be ahead of Ended or IsDeleted.
func (r *ClassRecord) HasPendingChange() bool {
	return r.MayHaveEnded && !r.Ended || r.MayBeDeleted && !r.IsDeleted
}

// Schedule is stored for the gateways. api.Schedule documents its fields.
type Schedule struct {
	Title               string `cbor:"1,keyasint,omitempty"`
	StartUnixSeconds    int64  `cbor:"2,keyasint,omitempty"`
	AwayTimeoutSeconds  uint32 `cbor:"3,keyasint,omitempty"`
	StartTimeoutSeconds uint32 `cbor:"4,keyasint,omitempty"`
	ExpectedViewerCount uint32 `cbor:"241,keyasint,omitempty"`
	IsRecorded          bool   `cbor:"230,keyasint,omitempty"`
}

// DirectoryOperation discriminates DirectoryCommand.
type DirectoryOperation uint8

// Directory operations.
const (
	// DirectoryCreate binds Name to Route, unless a live class has that name. The class gets the first free ID from Route.ID.
	DirectoryCreate DirectoryOperation = iota + 1
	// DirectoryLookup reads the class with Name and Route.ID or, if that is 0, the newest class with Name.
	DirectoryLookup
	// DirectoryList reads the classes that have not ended, in order of creation, unless they have Digest.
	DirectoryList
	// DirectoryEnd marks the class Route.ID as ended.
	DirectoryEnd
	// DirectoryChangeCores gives the class Route.ID the cores of Route, if it still has Generation.
	DirectoryChangeCores
	// DirectoryListEnded reads the newest ended classes that match Ended.
	DirectoryListEnded
	// DirectoryMarkDeleted sets IsDeleted of the class Route.ID.
	DirectoryMarkDeleted
	// DirectoryPrepareEnd and DirectoryPrepareDeletion set MayHaveEnded and MayBeDeleted of the class Route.ID.
	DirectoryPrepareEnd
	DirectoryPrepareDeletion
	// DirectorySetLogEpoch gives Route.LogEpoch to the running classes of Route.Shard.
	DirectorySetLogEpoch
	// DirectoryAdopt adds the missing records of Inventory, which is that of Route.Shard.
	DirectoryAdopt
	// DirectoryMatchLink adds LinkID to the class Route.ID, if that has Name. It then reads the newest EndedPageLength classes with
	// Name and LinkID, oldest first.
	DirectoryMatchLink
	// DirectorySetRecording gives Recording to the class Route.ID, if that has the previous revision.
	DirectorySetRecording
)

// EndedQuery selects ended classes. A zero field selects all.
type EndedQuery struct {
	Name string `cbor:"1,keyasint,omitempty"`
	// Before selects the classes that were created before the one with this ID.
	Before class.ID `cbor:"2,keyasint,omitempty"`
	// ExpiryUnixSeconds selects the classes that are not deleted, and that started and ended before it.
	ExpiryUnixSeconds uint32 `cbor:"3,keyasint,omitempty"`
}

func (q *EndedQuery) matches(record *ClassRecord) bool {
	retentionStart := max(record.Route.StartUnixSeconds, record.EndUnixSeconds, record.RetentionUnixSeconds)
	isExpired := !record.IsDeleted && retentionStart < q.ExpiryUnixSeconds
	return record.Ended && (q.Name == "" || q.Name == record.Name) && (q.ExpiryUnixSeconds == 0 || isExpired)
}

// DirectoryCommand is one log entry of the directory. Reads are entries too, which makes them
// linearizable.
type DirectoryCommand struct {
	// Token is the idempotency key. The client makes it unique across clients and restarts.
	Token      uint64             `cbor:"1,keyasint"`
	Operation  DirectoryOperation `cbor:"2,keyasint"`
	Name       string             `cbor:"3,keyasint,omitempty"`
	Route      link.ClassRoute    `cbor:"4,keyasint"`
	Generation uint32             `cbor:"5,keyasint,omitempty"`
	Schedule   Schedule           `cbor:"20,keyasint,omitzero"`
	Creator    Actor              `cbor:"6,keyasint,omitzero"`
	Digest     uint64             `cbor:"7,keyasint,omitempty"`
	Ended      EndedQuery         `cbor:"8,keyasint,omitzero"`
	// IsNameFolded makes DirectoryCreate compare names by FoldClassName. The logs of earlier formats lack it, and must
	// replay with the same IDs.
	IsNameFolded bool `cbor:"9,keyasint,omitempty"`
	// SessionTime, in DirectoryList, is that of the gateway's newest session.
	SessionTime time.Duration `cbor:"111,keyasint,omitempty"`
	Inventory   Inventory     `cbor:"160,keyasint,omitzero"`
	// LinkID is a digest of a teacher's or moderator's token.
	LinkID uint64 `cbor:"170,keyasint,omitempty"`
	// Recording holds the new settings of DirectorySetRecording.
	Recording RecordingSettings `cbor:"230,keyasint,omitzero"`
	// Membership belongs to DirectoryMembership.
	Membership *membership.Command `cbor:"240,keyasint,omitzero"`
	// Fence belongs to DirectoryCreate.
	Fence *WriteFence `cbor:"110,keyasint,omitzero"`
}

// DirectoryResult answers the DirectoryCommand with the same Token.
type DirectoryResult struct {
	Token uint64 `cbor:"1,keyasint"`
	// Records is empty if the class was not found.
	Records []ClassRecord `cbor:"2,keyasint,omitempty"`
	// IsConflict reports that another command created the live class in Records.
	IsConflict bool `cbor:"3,keyasint,omitempty"`
	// IsFull reports that Conditions refused a creation.
	IsFull bool `cbor:"4,keyasint,omitempty"`
	// IsBeforeUnknown reports that no class has the ID in EndedQuery.Before.
	IsBeforeUnknown bool `cbor:"161,keyasint,omitempty"`
	// Digest identifies the content of a DirectoryList. Unlike a counter, it stays right after the restore of a backup.
	Digest uint64 `cbor:"5,keyasint,omitempty"`
	// SessionTime is the highest of all commands, so that session numbers grow across a restart with an earlier wall clock.
	SessionTime time.Duration `cbor:"111,keyasint,omitempty"`
	// Membership answers DirectoryMembership.
	Membership *membership.Result `cbor:"240,keyasint,omitzero"`
	// Fence is that of Result for DirectoryCreate. DirectoryList returns one for later creations.
	Fence *WriteFence `cbor:"110,keyasint,omitzero"`
}

type directoryEntry struct {
	Record      ClassRecord `cbor:"1,keyasint"`
	CreateToken uint64      `cbor:"2,keyasint"`
	LinkIDs     []uint64    `cbor:"170,keyasint,omitempty"`
}

type directorySnapshot struct {
	Roster      membership.Roster `cbor:"240,keyasint,omitzero"`
	LogEpoch    link.LogEpoch     `cbor:"100,keyasint,omitempty"`
	SessionTime time.Duration     `cbor:"111,keyasint,omitempty"`
	Entries     []directoryEntry  `cbor:"1,keyasint,omitempty"`
	Writes      writeHistory      `cbor:"110,keyasint,omitzero"`
}

// Directory maps class names to routes.
type Directory struct {
	version partVersion
	// entries is in order of creation.
	entries   []directoryEntry
	indexByID map[class.ID]int
	// indexByName points to the newest entry of each name.
	indexByName  map[string]int
	indexByToken map[uint64]int
	// running holds the indexes of the entries that have not ended, in ascending order.
	running []int
	// digest is that of their records, or 0 if one has changed since it was computed.
	digest      uint64
	writes      writeHistory
	sessionTime time.Duration
	// logEpoch is that of the directory's own log.
	logEpoch link.LogEpoch
	roster   membership.Roster
}

// NewDirectory returns an empty directory.
func NewDirectory() *Directory {
	return &Directory{indexByID: make(map[class.ID]int), indexByName: make(map[string]int), indexByToken: make(map[uint64]int)}
}

// Apply implements StateMachine for an encoded DirectoryCommand.
func (d *Directory) Apply(entryIndex uint64, origin link.Address, proposal []byte, output Output) error {
	var command DirectoryCommand
	conditions, err := decodeProposal(proposal, &command)
	if err != nil || entryIndex <= d.version.restoredIndex {
		return err
	}
	d.enterLogEpoch(entryIndex, conditions)
	result := DirectoryResult{Token: command.Token}
	switch command.Operation {
	case DirectoryMembership:
		result.Membership = d.applyMembershipCommand(entryIndex, &command, conditions)
	case DirectorySetLogEpoch:
		d.setShardLogEpoch(entryIndex, command.Route)
	case DirectoryAdopt:
		result.Records = d.adoptClasses(entryIndex, command.Route.Shard, &command.Inventory, conditions)
	case DirectoryCreate:
		d.version.admitEntry(entryIndex)
		if command.Fence != nil {
			d.applyFencedCreation(&command, conditions, &result)
		} else {
			d.createClass(&command, conditions, &result)
		}
	case DirectoryLookup:
		result.Records = d.lookupClass(command.Name, command.Route.ID)
	case DirectoryMatchLink:
		if conditions.HasRules(RulesOfFormat6) {
			result.Records = d.matchLink(entryIndex, &command, conditions)
		}
	case DirectorySetRecording:
		if conditions.HasRules(RulesOfFormat8) {
			result.Records = d.setRecording(entryIndex, &command)
		}
	case DirectoryList:
		result.Records, result.Digest = d.listRunningClasses(command.Digest)
		if command.SessionTime > d.sessionTime {
			d.version.admitEntry(entryIndex)
			d.sessionTime = command.SessionTime
		}
		result.Fence, result.SessionTime = newWriteFence(entryIndex, conditions), d.sessionTime
	case DirectoryListEnded:
		if command.Ended.ExpiryUnixSeconds != 0 && conditions.HasRules(RulesOfFormat4) {
			d.startUndatedRetentions(entryIndex, max(conditions.UnixSeconds, conditions.getRetentionStart()))
		}
		result.Records, result.IsBeforeUnknown = d.listEndedClasses(&command.Ended)
	case DirectoryEnd, DirectoryChangeCores, DirectoryMarkDeleted, DirectoryPrepareEnd, DirectoryPrepareDeletion:
		d.version.admitEntry(entryIndex)
		result.Records = d.changeRecord(&command, conditions)
	default:
		return fmt.Errorf("directory operation %d is unknown", command.Operation)
	}
	output.SendDirectoryResult(origin, result)
	return nil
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

func (d *Directory) listRunningClasses(knownDigest uint64) (records []ClassRecord, digest uint64) {
	if d.digest != 0 && d.digest == knownDigest {
		return nil, d.digest
	}
	for _, index := range d.running {
		records = append(records, d.entries[index].Record)
	}
	sum := sha256.Sum256(EncodeBody(records))
	d.digest = binary.BigEndian.Uint64(sum[:]) | 1
	return records, d.digest
}

func (d *Directory) startUndatedRetentions(entryIndex uint64, unixSeconds uint32) {
	for index := range d.entries {
		if record := &d.entries[index].Record; record.Ended && record.EndUnixSeconds == 0 && record.RetentionUnixSeconds == 0 {
			d.version.admitEntry(entryIndex)
			record.RetentionUnixSeconds = unixSeconds
		}
	}
}

func (d *Directory) listEndedClasses(query *EndedQuery) (records []ClassRecord, isBeforeUnknown bool) {
	end, isFound := d.indexByID[query.Before]
	if query.Before == 0 {
		end = len(d.entries)
	} else if !isFound {
		return nil, true
	}
	for index := end - 1; index >= 0 && len(records) < EndedPageLength; index-- {
		if record := &d.entries[index].Record; query.matches(record) {
			records = append(records, *record)
		}
	}
	return records, false
}

func (d *Directory) changeRecord(command *DirectoryCommand, conditions Conditions) []ClassRecord {
	index, isFound := d.indexByID[command.Route.ID]
	if !isFound {
		return nil
	}
	record := &d.entries[index].Record
	switch {
	case command.Operation == DirectoryChangeCores:
		if record.Generation == command.Generation {
			record.changeCores(command.Route.Cores, conditions)
		}
	case command.Operation == DirectoryPrepareEnd:
		record.MayHaveEnded = true
	case command.Operation == DirectoryPrepareDeletion:
		record.MayBeDeleted = true
	case !record.Ended:
		if conditions.HasRules(RulesOfFormat4) {
			d.writes.addRecord(writeRecord{Index: d.version.changedIndex, Target: getNameTarget(record.Name)})
		}
		// A deletion proves the end too, whose own command a gateway may have failed to send.
		record.Ended, record.EndUnixSeconds, record.RetentionUnixSeconds = true, conditions.UnixSeconds, conditions.getRetentionStart()
		d.running = slices.DeleteFunc(d.running, func(other int) bool { return other == index })
	}
	record.IsDeleted = record.IsDeleted || command.Operation == DirectoryMarkDeleted
	d.digest = 0
	return []ClassRecord{*record}
}

// createClass yields the entry that the command created, now or earlier, or the running class that has its name.
func (d *Directory) createClass(command *DirectoryCommand, conditions Conditions, result *DirectoryResult) {
	index, exists := d.indexByToken[command.Token]
	if !exists {
		index, exists = d.indexByName[command.Name]
		exists = exists && !d.entries[index].Record.Ended
	}
	if !exists && command.IsNameFolded {
		index, exists = d.findSimilarClass(command.Name, conditions)
	}
	if !exists && conditions.IsFull() {
		result.IsFull = true
		return
	}
	if !exists {
		index = len(d.entries)
		record := ClassRecord{Name: command.Name, Route: command.Route, Schedule: command.Schedule, Creator: command.Creator}
		record.Route.ID = d.assignID(command.Route.ID, conditions)
		record.Route.StartUnixSeconds = conditions.selectCreationTime(command.Route.StartUnixSeconds)
		d.addEntry(directoryEntry{Record: record, CreateToken: command.Token})
	}
	result.Records, result.IsConflict = []ClassRecord{d.entries[index].Record}, d.entries[index].CreateToken != command.Token
}

func (d *Directory) findSimilarClass(name string, conditions Conditions) (index int, exists bool) {
	foldName := normalizeClassName
	if conditions.HasRules(RulesOfFormat4) {
		foldName = FoldClassName
	}
	folded := foldName(name)
	for _, index := range d.running {
		if foldName(d.entries[index].Record.Name) == folded {
			return index, true
		}
	}
	return 0, false
}

func (d *Directory) addEntry(entry directoryEntry) {
	d.indexByID[entry.Record.Route.ID] = len(d.entries)
	d.indexByName[entry.Record.Name] = len(d.entries)
	d.indexByToken[entry.CreateToken] = len(d.entries)
	if !entry.Record.Ended {
		d.running, d.digest = append(d.running, len(d.entries)), 0
	}
	d.entries = append(d.entries, entry)
}

// ListParts implements StateMachine. The directory is one part.
func (d *Directory) ListParts(afterIndex uint64) []PartID {
	if d.version.changedIndex <= afterIndex {
		return nil
	}
	return []PartID{0}
}

// EncodePart implements StateMachine.
func (d *Directory) EncodePart(PartID) Part {
	snapshot := directorySnapshot{Entries: d.entries, Writes: d.writes, SessionTime: d.sessionTime, LogEpoch: d.logEpoch}
	return Part{Index: d.version.changedIndex, Data: EncodeBody(&snapshot)}
}

// RestorePart implements StateMachine.
func (d *Directory) RestorePart(part *Part) (bool, error) {
	if d.version.changedIndex > part.Index {
		return false, nil
	}
	var snapshot directorySnapshot
	if err := DecodeBody(part.Data, &snapshot); err != nil {
		return false, fmt.Errorf("decode the directory: %w", err)
	}
	*d = *NewDirectory()
	d.writes, d.sessionTime, d.logEpoch = snapshot.Writes, snapshot.SessionTime, snapshot.LogEpoch
	d.version = partVersion{changedIndex: part.Index, restoredIndex: part.Index}
	for _, entry := range snapshot.Entries {
		d.addEntry(entry)
	}
	return true, nil
}
