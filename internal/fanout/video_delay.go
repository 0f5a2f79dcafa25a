package fanout

import (
	"time"

	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// maxVideoRepairDuration is the time beyond a round trip in which a link between nodes repairs a block of video.
	maxVideoRepairDuration = 150 * time.Millisecond
	// minVideoLateDuration outlasts the backlog of a new subscription or of a stall.
	minVideoLateDuration = 300 * time.Millisecond
	// onTimeDivisor lets a link count as too narrow if its video is late for more than a fifth of the time.
	onTimeDivisor = 4
)

// videoProgress finds a link to a child node that passes heartbeats and audio, but is too narrow for the video.
type videoProgress struct {
	// lateDuration grows while a block is late, and shrinks more slowly while none is.
	lateDuration time.Duration
	checkedAt    timeline.Instant
}

// detectDelay is called for each heartbeat to a child. A longer interval between two calls is a stall or an outage, which says
// nothing about the link's capacity, and so does the time in which the child is silent.
func (p *videoProgress) detectDelay(now timeline.Instant, session *stream.Session) bool {
	step := min(now.Sub(p.checkedAt), 2*wire.HeartbeatInterval)
	p.checkedAt = now
	if session.GetUndeliveredAge(now)-session.GetSilence(now) <= session.Path.GetMinRoundTripTime()+maxVideoRepairDuration {
		step /= -onTimeDivisor
	}
	p.lateDuration = min(max(p.lateDuration+step, 0), 2*minVideoLateDuration)
	return p.lateDuration >= minVideoLateDuration
}
