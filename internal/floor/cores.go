package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// CoreChange passes the directory's newest cores of a class to its shard. The cores send it with their stamps.
type CoreChange struct {
	Class      class.ID   `cbor:"1,keyasint"`
	Generation uint32     `cbor:"2,keyasint"`
	Cores      link.Cores `cbor:"3,keyasint"`
}

// changeCores treats each replacement as a restart of the core in its position, whose reports therefore stay.
func (c *classState) changeCores(change *CoreChange) {
	if change.Generation > c.generation {
		c.cores, c.generation, c.needsConfirmation = change.Cores, change.Generation, true
	}
}
