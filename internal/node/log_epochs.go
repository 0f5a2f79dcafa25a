package node

import (
	"sync/atomic"

	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// logEpochTable passes each shard's log epoch from the directory client's goroutine to those of HTTP requests. The last entry
// is the directory's, whose number in getEpoch is floor.DirectoryGroup.
type logEpochTable []atomic.Pointer[logEpochEntry]

type logEpochEntry struct {
	epoch     link.LogEpoch
	isCurrent bool
}

func (t logEpochTable) updateEpochs(now timeline.Instant, directory *floorclient.Directory) {
	for shard := range t {
		epoch, isCurrent := directory.GetLogEpoch(now, uint8(shard))
		if known := t[shard].Load(); known == nil || *known != (logEpochEntry{epoch, isCurrent}) {
			t[shard].Store(&logEpochEntry{epoch, isCurrent})
		}
	}
}

func (t logEpochTable) getEpoch(shard uint8) (epoch link.LogEpoch, isCurrent bool) {
	index := int(shard)
	if floor.Group(shard) == floor.DirectoryGroup {
		index = len(t) - 1
	} else if index >= len(t)-1 {
		return 0, false
	}
	if known := t[index].Load(); known != nil {
		return known.epoch, known.isCurrent
	}
	return 0, false
}
