package node

import (
	"sync/atomic"

	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// logEpochTable passes each shard's log epoch from the directory client's goroutine to those of HTTP requests.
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
	if int(shard) < len(t) {
		if known := t[shard].Load(); known != nil {
			return known.epoch, known.isCurrent
		}
	}
	return 0, false
}
