package directory

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
)

func getNameTarget(name string) fence.Target { return fence.HashTarget(FoldClassName(name)) }

func (d *Directory) applyCreation(entryIndex uint64, command *Command, conditions replicated.Conditions, result *Result) {
	d.version.AdmitEntry(entryIndex)
	if command.Fence != nil {
		d.applyFencedCreation(command, conditions, result)
	} else {
		d.createClass(command, conditions, result)
	}
}

// applyFencedCreation is createClass for the first copy of a command, unless a class with a similar name has been created or ended
// since its fence. A later copy of a command that created nothing gets a new fence, and so has no effect.
func (d *Directory) applyFencedCreation(command *Command, conditions replicated.Conditions, result *Result) {
	write, isExecuted := fence.Write{Token: command.Token, Fence: command.Fence, Target: getNameTarget(command.Name)}, false
	if d.writes.CanDecide(d.version.ChangedIndex, write) {
		d.writes.DecideWrite(d.version.ChangedIndex, conditions, write, func() class.Refusal {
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
		result.Fence = fence.New(d.version.ChangedIndex, conditions)
	}
}

// createClass yields the entry that the command created, now or earlier, or the running class that has its name.
func (d *Directory) createClass(command *Command, conditions replicated.Conditions, result *Result) {
	index, exists := d.indexByToken[command.Token]
	if !exists {
		index, exists = d.indexByName[command.Name]
		exists = exists && !d.entries[index].Record.Ended
	}
	if !exists && command.IsNameFolded {
		index, exists = d.findSimilarClass(command.Name, conditions)
	}
	if !exists && conditions.IsFull() {
		result.IsFull = true
		return
	}
	if !exists {
		index = len(d.entries)
		record := ClassRecord{Name: command.Name, Route: command.Route, Schedule: command.Schedule, Creator: command.Creator}
		record.Route.ID, record.TeacherRegion = d.assignID(command.Route.ID, conditions), command.TeacherRegion
		record.Route.StartUnixSeconds = selectCreationTime(conditions, command.Route.StartUnixSeconds)
		record.LastTombstoneID = d.tombstones.GetLastID()
		d.addEntry(classEntry{Record: record, CreateToken: command.Token})
	}
	result.Records, result.IsConflict = []ClassRecord{d.entries[index].Record}, d.entries[index].CreateToken != command.Token
}

func (d *Directory) findSimilarClass(name string, conditions replicated.Conditions) (index int, exists bool) {
	foldName := normalizeClassName
	if conditions.HasRules(replicated.RulesOfFormat4) {
		foldName = FoldClassName
	}
	folded := foldName(name)
	for _, index := range d.runningByName[FoldClassName(name)] {
		if foldName(d.entries[index].Record.Name) == folded {
			return index, true
		}
	}
	return 0, false
}

// selectCreationTime returns the time that a gateway has proposed, unless the replicas' clocks contradict it. Attendance, retention
// and the audit count from it.
func selectCreationTime(c replicated.Conditions, proposedUnixSeconds uint32) uint32 {
	isPlausible := proposedUnixSeconds+replicated.MaxClockSkewSeconds >= c.UnixSeconds &&
		proposedUnixSeconds <= max(c.UnixSeconds, c.MaxUnixSeconds)+replicated.MaxClockSkewSeconds
	if isPlausible || c.UnixSeconds == 0 || !c.HasRules(replicated.RulesOfFormat5) {
		return proposedUnixSeconds
	}
	return c.UnixSeconds
}
