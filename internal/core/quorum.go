package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
)

// maxFailoverDuration is the time within which a shard replaces a failed leader (T11).
const maxFailoverDuration = 3 * time.Second

// mayRequestSeal is false while the loss of the quorum can still be an election. The next leader may then commit an epoch whose stamp
// precedes the frames that a second session has sent under the seal, so those would overtake its events.
func (h *hostedClass) mayRequestSeal(now timeline.Instant) bool {
	return h.isCutOffFromQuorum(now) && h.core.floor.MeasureQuorumLoss(now, h.route) > maxFailoverDuration
}

// isCutOffFromQuorum reports whether neither this core nor a peer that it hears reaches a quorum.
func (h *hostedClass) isCutOffFromQuorum(now timeline.Instant) bool {
	return h.core.floor.HasLostQuorum(now, h.route) && !h.hasPeerWithQuorum(now)
}

func (h *hostedClass) hasPeerWithQuorum(now timeline.Instant) bool {
	return slices.ContainsFunc(h.peers, func(p peer) bool { return p.IsDelivering(now, stream.MaxAudioAge) && p.GetHeartbeat().HasQuorum })
}
