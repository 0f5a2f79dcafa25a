package class

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// maxStampLead is how far a stamp from before a step can follow the step's start. Its clock had not stepped yet, or had run past the time
// that a core had stored.
const maxStampLead = 2 * time.Second

// RemovalHold keeps forward steps of the class clock from shortening a removal. Each that they have shortened lasts until
// RemovalDuration after To. The zero value holds none.
type RemovalHold struct {
	// The first step began at FirstFrom, and the last skipped the time from From to To.
	FirstFrom, From, To timeline.ClassTime
}

// NewRemovalHold returns the hold of one step.
func NewRemovalHold(from, to timeline.ClassTime) RemovalHold {
	return RemovalHold{FirstFrom: from, From: from, To: to}
}

// IsActive reports whether the hold applies at classTime.
func (h RemovalHold) IsActive(classTime timeline.ClassTime) bool {
	return h.To != 0 && classTime < h.To.Add(RemovalDuration)
}

// IsShortened reports whether exclusion is a removal that was in force at a step.
func (h RemovalHold) IsShortened(exclusion Exclusion) bool {
	return !exclusion.IsBan && exclusion.IsActive(h.FirstFrom) && exclusion.Since < min(h.From.Add(maxStampLead), h.To)
}

// IsExcluded reports whether the student of exclusion is refused at classTime.
func (h RemovalHold) IsExcluded(exclusion Exclusion, classTime timeline.ClassTime) bool {
	return exclusion.IsActive(classTime) || h.IsActive(classTime) && h.IsShortened(exclusion)
}

// Merge returns the later of two holds, which includes the earlier if that was active at its first step.
func (h RemovalHold) Merge(other RemovalHold) RemovalHold {
	if other.To > h.To {
		h, other = other, h
	}
	if other.IsActive(h.FirstFrom) {
		h.FirstFrom, h.From = min(h.FirstFrom, other.FirstFrom), max(h.From, other.From)
	}
	return h
}
