package floor

import (
	"fmt"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// MaxClassNameSize bounds a class name, in bytes.
const MaxClassNameSize = 128

// ClassRecord is the directory's entry for a class.
type ClassRecord struct {
	Name  string          `cbor:"1,keyasint"`
	Route link.ClassRoute `cbor:"2,keyasint"`
	Ended bool            `cbor:"3,keyasint,omitempty"`
	// Generation counts the changes of Route.Cores.
	Generation uint32   `cbor:"4,keyasint,omitempty"`
	Schedule   Schedule `cbor:"20,keyasint,omitzero"`
}

// Schedule is stored for the gateways. api.Schedule documents its fields.
type Schedule struct {
	Title              string `cbor:"1,keyasint,omitempty"`
	StartUnixSeconds   int64  `cbor:"2,keyasint,omitempty"`
	AwayTimeoutSeconds uint32 `cbor:"3,keyasint,omitempty"`
}

// DirectoryOperation discriminates DirectoryCommand.
type DirectoryOperation uint8

// Directory operations.
const (
	// DirectoryCreate assigns an ID to Route and binds Name to it, unless a live class has that name.
	DirectoryCreate DirectoryOperation = iota + 1
	// DirectoryLookup reads the class with Name and Route.ID or, if that is 0, the newest class with Name.
	DirectoryLookup
	// DirectoryList reads the newest class of every name, in order of creation.
	DirectoryList
	// DirectoryEnd marks the class Route.ID as ended.
	DirectoryEnd
	// DirectoryChangeCores gives the class Route.ID the cores of Route, if it still has Generation.
	DirectoryChangeCores
)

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
}

// DirectoryResult answers the DirectoryCommand with the same Token.
type DirectoryResult struct {
	Token uint64 `cbor:"1,keyasint"`
	// Records is empty if the class was not found.
	Records []ClassRecord `cbor:"2,keyasint,omitempty"`
	// IsConflict reports that another command created the live class in Records.
	IsConflict bool `cbor:"3,keyasint,omitempty"`
}

type directoryEntry struct {
	Record      ClassRecord `cbor:"1,keyasint"`
	CreateToken uint64      `cbor:"2,keyasint"`
}

type directorySnapshot struct {
	Entries []directoryEntry `cbor:"1,keyasint,omitempty"`
}

// Directory maps class names to routes.
type Directory struct {
	version partVersion
	// entries[i] describes the class with ID i+1.
	entries []directoryEntry
	// indexByName points to the newest entry of each name.
	indexByName  map[string]int
	indexByToken map[uint64]int
}

// NewDirectory returns an empty directory.
func NewDirectory() *Directory {
	return &Directory{indexByName: make(map[string]int), indexByToken: make(map[uint64]int)}
}

// Apply implements StateMachine for an encoded DirectoryCommand.
func (d *Directory) Apply(entryIndex uint64, origin link.Address, proposal []byte, output Output) error {
	var command DirectoryCommand
	if err := DecodeBody(proposal, &command); err != nil {
		return err
	}
	if !d.version.admitEntry(entryIndex) {
		return nil
	}
	result := DirectoryResult{Token: command.Token}
	switch command.Operation {
	case DirectoryCreate:
		created := d.createClass(&command)
		result.Records, result.IsConflict = []ClassRecord{created.Record}, created.CreateToken != command.Token
	case DirectoryLookup:
		index, isFound := d.indexByName[command.Name]
		if command.Route.ID != 0 {
			index = int(command.Route.ID) - 1
			isFound = index < len(d.entries) && d.entries[index].Record.Name == command.Name
		}
		if isFound {
			result.Records = []ClassRecord{d.entries[index].Record}
		}
	case DirectoryList:
		for index, entry := range d.entries {
			if d.indexByName[entry.Record.Name] == index {
				result.Records = append(result.Records, entry.Record)
			}
		}
	case DirectoryEnd, DirectoryChangeCores:
		if id := int(command.Route.ID); id >= 1 && id <= len(d.entries) {
			record := &d.entries[id-1].Record
			if command.Operation == DirectoryEnd {
				record.Ended = true
			} else if record.Generation == command.Generation {
				record.Route.Cores, record.Generation = command.Route.Cores, record.Generation+1
			}
			result.Records = []ClassRecord{*record}
		}
	default:
		return fmt.Errorf("directory operation %d is unknown", command.Operation)
	}
	output.SendDirectoryResult(origin, result)
	return nil
}

// createClass returns the entry that the command created, now or earlier, or the one in its way.
func (d *Directory) createClass(command *DirectoryCommand) directoryEntry {
	if index, isFound := d.indexByToken[command.Token]; isFound {
		return d.entries[index]
	}
	if index, isFound := d.indexByName[command.Name]; isFound && !d.entries[index].Record.Ended {
		return d.entries[index]
	}
	entry := directoryEntry{Record: ClassRecord{Name: command.Name, Route: command.Route, Schedule: command.Schedule}, CreateToken: command.Token}
	entry.Record.Route.ID = class.ID(len(d.entries) + 1)
	d.addEntry(entry)
	return entry
}

func (d *Directory) addEntry(entry directoryEntry) {
	d.indexByName[entry.Record.Name] = len(d.entries)
	d.indexByToken[entry.CreateToken] = len(d.entries)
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
	return Part{Index: d.version.changedIndex, Data: EncodeBody(&directorySnapshot{Entries: d.entries})}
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
	d.version = partVersion{changedIndex: part.Index, restoredIndex: part.Index}
	for _, entry := range snapshot.Entries {
		d.addEntry(entry)
	}
	return true, nil
}
