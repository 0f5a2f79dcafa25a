package directory

import "zuhra.academy/classroom/internal/class"

// RecordingSettings holds the decisions about a class's recording. They are in the directory, and not beside the recording, so
// that they also bind a recorder that was down when they were made.
type RecordingSettings struct {
	// Revision counts the changes.
	Revision uint32 `cbor:"1,keyasint,omitempty"`
	// IsUnpublished closes the recording to students.
	IsUnpublished bool `cbor:"2,keyasint,omitempty"`
	// IsDeleted has the recording removed. The class's board and attendance stay.
	IsDeleted bool `cbor:"3,keyasint,omitempty"`
	// ErasedUsers lists the students whose voices are removed, as recording.AddUser does. So does HiddenUsers.
	ErasedUsers []class.UserID `cbor:"4,keyasint,omitempty"`
	// HiddenUsers lists the students whose names, questions and views no reply includes.
	HiddenUsers []class.UserID `cbor:"311,keyasint,omitempty"`
	// CaptionsPath, if set, is the path of the recording's object that holds its captions.
	CaptionsPath string `cbor:"5,keyasint,omitempty"`
}

// setRecording reports whether an OperationSetRecording has the next revision, and then applies it.
func (r *ClassRecord) setRecording(command *Command) bool {
	if command.Recording.Revision != r.Recording.Revision+1 {
		return false
	}
	r.Recording = command.Recording
	return true
}

// GetRemnantIndex returns the index of the last entry up to which the log can name the erased students of a deleted class.
func (d *Directory) GetRemnantIndex() uint64 { return d.remnantIndex }

// IsRecordingSettled reports whether a gateway has found that the recording of the class is final, or that it will have none.
func (r *ClassRecord) IsRecordingSettled() bool {
	return r.Milestones&(MilestoneRecordingReady|MilestoneSettled) != 0
}
