package history

import "zuhra.academy/classroom/client"

// Recording is a class's recording after its end.
type Recording struct {
	// IsFinal is false if the recording could still grow when the audit's timeout expired.
	IsFinal bool
	// HasDisks is set if the recorders' disks were read.
	HasDisks bool
	// ServedFrames holds the audio that a gateway served, and StoredFrames the frames on all recorders' disks and in the bucket.
	ServedFrames, StoredFrames []Frame
	// StoredStamps has the stamp of each event on a recorder's disk.
	StoredStamps map[client.EventIndex]client.ClassTime
	Gaps         []Gap
	// FinalStrokes maps each stroke ID on the page of the last served segment to its digest.
	FinalStrokes map[uint64]uint32
}

// Gap is an interval in which the manifest marks the recording as incomplete.
type Gap struct{ Start, End client.ClassTime }
