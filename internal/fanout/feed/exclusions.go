package feed

import (
	"maps"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// ApplyPages adds the pages that have arrived to the state, and reports whether they brought its exclusions.
func (b *Buffer) ApplyPages(now timeline.Instant) (hasNewExclusions bool) {
	pages := &b.events.pages
	if len(pages.arrived) > 0 {
		b.updateState(now)
	}
	hasNewExclusions, pages.hasNewExclusions = pages.hasNewExclusions, false
	return hasNewExclusions
}

// HasExclusions is false from a snapshot without its exclusions until ApplyPages has reported them.
func (b *Buffer) HasExclusions() bool {
	return !b.events.state.Board.IsPageMissing(class.ExclusionsPage) && !b.events.pages.hasNewExclusions
}

// LoadExclusions brings exclusions to the newest event. It keeps their entries while a new snapshot's list is missing.
func (b *Buffer) LoadExclusions(exclusions *class.Exclusions) {
	if !b.events.state.Board.IsPageMissing(class.ExclusionsPage) {
		*exclusions = maps.Clone(b.events.state.Exclusions)
	}
	for unapplied, index := &b.events.unapplied, b.events.unapplied.Start(); index != unapplied.End(); index++ {
		exclusions.Apply(*unapplied.At(index))
	}
}
