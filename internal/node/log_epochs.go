package node

import (
	"sync/atomic"

	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// logEpochTable passes each shard's log epoch from the directory client's goroutine to those of join requests. An element is nil
// unless the epoch is current.
type logEpochTable []atomic.Pointer[link.LogEpoch]

func (t logEpochTable) updateEpochs(now timeline.Instant, directory *floorclient.Directory) {
	for shard := range t {
		if epoch, isCurrent := directory.GetLogEpoch(now, uint8(shard)); !isCurrent {
			t[shard].Store(nil)
		} else if known := t[shard].Load(); known == nil || *known != epoch {
			t[shard].Store(new(epoch))
		}
	}
}

func (t logEpochTable) getEpoch(shard uint8) (epoch link.LogEpoch, isCurrent bool) {
	if int(shard) < len(t) {
		if known := t[shard].Load(); known != nil {
			return *known, true
		}
	}
	return 0, false
}
