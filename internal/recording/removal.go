package recording

import "zuhra.academy/classroom/internal/class"

// Removal is what the directory's record of a class erases or deletes, as of Revision.
type Removal struct {
	Revision                           uint32
	IsClassDeleted, IsRecordingDeleted bool
	// ErasedUsers lose their voices, and HiddenUsers also their names, questions and views.
	ErasedUsers, HiddenUsers []class.UserID
}

// Findings is the result of a search for one student in a recording.
type Findings struct {
	// IsInContent is set if a replay has the student's name, question or voice.
	IsInContent bool
	IsInViews   bool
	// IsBeyondExclusions is IsInContent without the events of bans and removals.
	IsBeyondExclusions bool
	// HasUnknownSpeaker is set if a voice lacks the event of its grant, so that it may be the student's.
	HasUnknownSpeaker bool
}

// AddFindings makes f the union of f and other.
func (f *Findings) AddFindings(other Findings) {
	f.IsInContent, f.IsInViews = f.IsInContent || other.IsInContent, f.IsInViews || other.IsInViews
	f.IsBeyondExclusions = f.IsBeyondExclusions || other.IsBeyondExclusions
	f.HasUnknownSpeaker = f.HasUnknownSpeaker || other.HasUnknownSpeaker
}
