package status

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// Recorder is a recorder's part of a Report.
type Recorder struct {
	// ReceivedClasses lists the classes whose stream is arriving.
	ReceivedClasses []class.ID `json:"received_classes,omitempty"`
	// SubscribedClasses also has those whose heartbeats arrive while a core is missing, which may have the teacher.
	SubscribedClasses []class.ID `json:"subscribed_classes,omitempty"`
	// WriteError is set while neither the recorder's store nor its spool takes writes.
	WriteError string `json:"write_error,omitempty"`
	// StoreErrors lists the store's other lasting failures, such as an outage of the bucket or a damaged file.
	StoreErrors []string `json:"store_errors,omitempty"`
	// UnsavedClasses lists the recordings that have waited longest to be saved, oldest first.
	UnsavedClasses []UnsavedClass `json:"unsaved_classes,omitempty"`
	// PendingRemovals lists the oldest erasures and deletions that the recorder's store has not confirmed.
	PendingRemovals []PendingRemoval `json:"pending_removals,omitempty"`
	// UnknownClasses lists stored classes that the recorder has not found in the directory so far.
	UnknownClasses []class.ID `json:"unknown_classes,omitempty"`
}

// PendingRemoval is an unfinished erasure or deletion in the recording of Class.
type PendingRemoval struct {
	Class      class.ID `json:"class"`
	AgeSeconds int      `json:"age_seconds"`
	// Error is the result of the last attempt.
	Error string `json:"error,omitempty"`
}

// UnsavedClass is a recording of which a part is not yet confirmed by every recorder, or by the object store.
type UnsavedClass struct {
	Class      class.ID `json:"class"`
	AgeSeconds int      `json:"age_seconds"`
}

// IsRecording reports whether the recorder receives and stores the class.
func (r *Recorder) IsRecording(id class.ID) bool {
	return r.WriteError == "" && slices.Contains(r.ReceivedClasses, id)
}
