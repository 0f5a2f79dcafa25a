package floor

import "zuhra.academy/classroom/internal/link"

// LogEpochTermCount is the number of Raft terms in a link.LogEpoch.
const LogEpochTermCount = 1 << 32

// GetLogEpoch returns the epoch of a Raft term.
func GetLogEpoch(term uint64) link.LogEpoch { return link.LogEpoch(term / LogEpochTermCount) }

// enterLogEpoch follows a rollback of the directory. Nodes and clients may hold changes of cores that it has lost, so each running
// class gets a generation above any that counting can have reached.
func (d *Directory) enterLogEpoch(entryIndex uint64, conditions Conditions) {
	if conditions.LogEpoch == d.logEpoch || conditions.LogEpoch == 0 {
		return
	}
	d.version.admitEntry(entryIndex)
	d.logEpoch, d.digest = conditions.LogEpoch, 0
	for _, index := range d.running {
		record := &d.entries[index].Record
		record.Generation = max(record.Generation+1, conditions.UnixSeconds)
	}
}

// setShardLogEpoch lets a gateway that has never reached a shard issue valid tickets for its classes.
func (d *Directory) setShardLogEpoch(entryIndex uint64, route link.ClassRoute) {
	d.version.admitEntry(entryIndex)
	for _, index := range d.running {
		if stored := &d.entries[index].Record.Route; stored.Shard == route.Shard {
			stored.LogEpoch, d.digest = route.LogEpoch, 0
		}
	}
}
