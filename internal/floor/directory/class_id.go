package directory

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// Gateways draw class IDs from this range. It is above the sequential IDs of formats 1 to 3, and fits a signed 32-bit integer.
// A counter would go back in a restore, and give a new class the tickets and the stored data of a lost one.
const firstRandomID, randomIDCount = 1_000_000, 2_100_000_000

// NewClassID returns the ID that a gateway proposes for a new class, given 64 random bits.
func NewClassID(random uint64) class.ID { return class.ID(firstRandomID + random%randomIDCount) }

// assignID returns the first free ID from proposed or, if that is 0, from the class's position.
func (d *Directory) assignID(proposed class.ID, conditions replicated.Conditions) class.ID {
	if proposed == 0 || !conditions.HasRules(replicated.RulesOfFormat4) {
		proposed = class.ID(len(d.entries) + 1)
	}
	for id := proposed; ; id++ {
		if _, isTaken := d.indexByID[id]; !isTaken && id != 0 {
			return id
		}
	}
}
