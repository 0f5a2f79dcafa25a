package floor

import "zuhra.academy/classroom/internal/class"

func getNameTarget(name string) writeTarget { return hashTarget(FoldClassName(name)) }

// applyFencedCreation is createClass for the first copy of a command, unless a class with a similar name has been created or ended
// since its fence. A later copy of a command that created nothing gets a new fence, and so has no effect.
func (d *Directory) applyFencedCreation(command *DirectoryCommand, conditions Conditions, result *DirectoryResult) {
	write, isExecuted := fencedWrite{command.Token, command.Fence, getNameTarget(command.Name)}, false
	if d.writes.canDecide(d.version.changedIndex, write) {
		d.writes.decideWrite(d.version.changedIndex, conditions, write, func() class.Refusal {
			isExecuted = true
			d.createClass(command, conditions, result)
			if _, isCreated := d.indexByToken[command.Token]; !isCreated {
				return class.RefusalInvalid
			}
			return 0
		})
	}
	if index, isCreated := d.indexByToken[command.Token]; isCreated {
		result.Records = []ClassRecord{d.entries[index].Record}
	} else if !isExecuted {
		result.Fence = newWriteFence(d.version.changedIndex, conditions)
	}
}
