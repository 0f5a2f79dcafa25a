package floor

import (
	"fmt"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// The finally stamped events of a class are also in files, from which a recorder reads those that a watch no longer has. The archival
// deletes the files, unless classState.keepsEvents is set.

const (
	// FirstEventFile plus n is an encoded []Event with the EventFileLength events that follow the index n times EventFileLength.
	// The last file of a class has fewer.
	FirstEventFile = BoardFile + 1<<15
	// EventFileLength is at most maxRecentCount, so every event is in a file before it leaves classState.recent.
	EventFileLength = 512
	// EndEventFile follows the last file of events. The files hold about 58 hours of continuous writing.
	EndEventFile = FirstEventFile + 1<<12
)

// GetEventFile returns the file with the event at index, which is at least 1.
func GetEventFile(index class.EventIndex) FileID {
	return FirstEventFile + FileID((index-1)/EventFileLength)
}

// IsEventFile reports whether f holds events.
func (f FileID) IsEventFile() bool { return f >= FirstEventFile && f < EndEventFile }

// DecodeEventFile decodes the data of a FileRead of events.
func DecodeEventFile(data []byte) (events []Event, err error) {
	if err = DecodeBody(data, &events); err == nil && len(events) > EventFileLength {
		return nil, fmt.Errorf("file has %d events, expected at most %d", len(events), EventFileLength)
	}
	return events, err
}

// storeEventFile follows each event that is added to c.recent.
func (c *classState) storeEventFile() {
	file := GetEventFile(c.final.Index)
	if c.final.Index%EventFileLength == 0 && len(c.recent) >= EventFileLength && file.IsEventFile() &&
		c.state.HasRules(replicated.RulesOfFormat9) {
		c.changeFiles(FileChange{Chunks: appendChunks(nil, file, EncodeBody(c.recent[len(c.recent)-EventFileLength:]))})
	}
}

// readEventFile sets the Source or the Data of result. A class in memory yields its last, incomplete file from classState.recent.
// A later file does not exist, although a restored backup can have one from another history.
func (c *classState) readEventFile(file FileID, result *Result) {
	switch last := GetEventFile(c.final.Index + 1); {
	case c.isArchived && c.keepsEvents, !c.isArchived && file < last:
		result.Source = &DataSource{First: file, End: file + 1}
	case !c.isArchived && file == last && c.final.Index%EventFileLength != 0:
		result.Data = c.encodeLastEventFile()
	}
}

func (c *classState) encodeLastEventFile() []byte {
	return EncodeBody(c.recent[max(len(c.recent)-int(c.final.Index%EventFileLength), 0):])
}

// archiveEvents completes the files of a class with keepsEvents. It deletes those of any other, because the events name students, and
// an Erasure does not change them.
func (c *classState) archiveEvents() {
	file := GetEventFile(c.final.Index + 1)
	switch {
	case c.keepsEvents && file.IsEventFile():
		c.changeFiles(FileChange{Chunks: appendChunks(nil, file, c.encodeLastEventFile())})
	case !c.keepsEvents && c.final.Index >= EventFileLength:
		c.changeFiles(FileChange{DeletesEvents: true})
	}
}

// releaseEvents applies Command.ReleasesEvents.
func (c *classState) releaseEvents() {
	if c.keepsEvents && c.isArchived {
		c.changeFiles(FileChange{DeletesEvents: true})
	}
	c.keepsEvents = false
}
