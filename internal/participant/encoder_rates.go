package participant

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// encoderTimeConstant keeps an encoder from following each pause in speech and each dip of the estimate.
	encoderTimeConstant = 400 * time.Millisecond
	// The first estimate of any uplink is low. So the encoders keep their nominal bitrates for encoderStartDelay, in which
	// only the layers that fit are sent.
	encoderStartDelay = 3 * time.Second
)

// VideoBitrates holds a bitrate for each video layer, lowest first, in bit/s. That of a layer which is not encoded is 0.
type VideoBitrates = [wire.LayerCount]int

// encoderRate smooths the media rate that the uplink leaves to video.
type encoderRate struct {
	rate                 congestion.Rate
	startedAt, updatedAt timeline.Instant
}

// addSample returns the smoothed rate, which is at most limit.
func (e *encoderRate) addSample(now timeline.Instant, sample, limit congestion.Rate) congestion.Rate {
	weight := congestion.Rate(min(float64(now.Sub(e.updatedAt))/float64(encoderTimeConstant), 1))
	e.rate = min(e.rate+(sample-e.rate)*weight, limit)
	e.startedAt, e.updatedAt = cmp.Or(e.startedAt, now), now
	if now.Sub(e.startedAt) < encoderStartDelay {
		e.rate = limit
	}
	return e.rate
}

// GetVideoBitrates returns the bitrates at which to encode the camera now, so that its layers fit the uplink. None exceeds
// that in nominal. Call it several times a second. A student has one small layer, which gives way only on a lossy uplink.
func (p *Participant) GetVideoBitrates(now timeline.Instant, nominal VideoBitrates) VideoBitrates {
	b := p.publisher
	if b == nil || b.videoFeed == nil || !p.isTeacher() && !b.videoFeed.session.IsLossy() {
		return nominal
	}
	var rates congestion.LayerRates
	var nominalTotal congestion.Rate
	for layer, bitrate := range nominal {
		rates[layer] = congestion.Rate(bitrate) / 8
		nominalTotal += rates[layer]
	}
	total := b.encoderRate.addSample(now, b.videoFeed.feed.GetEncoderRate(now), nominalTotal)
	var bitrates VideoBitrates
	for layer, rate := range congestion.DivideEncoderRate(total, rates) {
		bitrates[layer] = int(rate * 8)
	}
	if bitrates != nominal {
		b.videoFeed.feed.ProbeUplink(now)
	}
	return bitrates
}

// getBackupRate returns what the publisher sends to the cores beside its primary.
func getBackupRate(r *routes) (rate congestion.Rate) {
	for _, source := range r.getBackupCores() {
		if source.Session != nil {
			rate += source.Session.GetEssentialRate()
		}
	}
	return rate
}
