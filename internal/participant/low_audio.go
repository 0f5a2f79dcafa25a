package participant

import (
	"math"
	"slices"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// addLowLayer adds lowPayload to frame, which has the full audio layer. An uplink that has no room for both layers and their copies
// carries only the low one. The choice holds for all cores, because they merge their copies of a frame.
func (p *Participant) addLowLayer(now timeline.Instant, frame *wire.Frame, lowPayload []byte) {
	switch b := p.publisher; {
	case len(lowPayload) == 0 || len(lowPayload) >= len(frame.Payload) || len(lowPayload) > math.MaxUint8:
	case b != nil && b.videoFeed != nil && b.lowAudio.SelectsLow(now, b.videoFeed.session):
		frame.Payload = lowPayload
	default:
		frame.Payload, frame.LowSize = slices.Concat(frame.Payload, lowPayload), uint8(len(lowPayload))
	}
}
