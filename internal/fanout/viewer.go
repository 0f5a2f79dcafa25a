package fanout

import (
	"time"

	"zuhra.academy/classroom/internal/fanout/feed"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxResumeAge is the wait after which starting a video from a keyframe is cheaper than resuming it.
const maxResumeAge = 400 * time.Millisecond

// serveViewer applies overload control to an active viewer whose tick was due lag ago, and serves it.
func (s *Server) serveViewer(now timeline.Instant, lag time.Duration, subscriber *Subscriber) {
	g, load := &s.overloadController, &subscriber.channel.load
	if !load.isSmall {
		g.minLag = min(g.minLag, lag)
	} else {
		g.minLag = min(g.minLag, max(lag, s.wheel.getLargeClassLag(now)))
	}
	if !load.isListed {
		g.channels, load.isListed = append(g.channels, subscriber.channel), true
	}
	level := (load.pressure + int(subscriber.group)) / groupCount
	// The playout delay of a student who returns from the stage has no room for a longer tick yet.
	isReturning := subscriber.onStageAt != 0 && now.Sub(subscriber.onStageAt) < speakerExemption
	subscriber.Feed.IsBaseOnly = level == baseOnlyLevel
	subscriber.isServerSaturated = now < g.saturatedUntil && !load.isMinor && !isReturning
	subscriber.isServerDense = s.isDense && !isReturning
	// Long ticks save CPU time, but hardly any bandwidth.
	isMinimal := level == minimalLevel && !load.isMinor && !isReturning && g.costs == &cpuCosts
	if isMinimal != subscriber.hasMinimalService {
		subscriber.hasMinimalService = isMinimal
		subscriber.applySubscription(now)
	}
	if limit := videoLevels[level]; limit != subscriber.videoLimit && subscriber.Subscription.Video != 0 {
		if subscriber.videoLimit != 0 || g.starts.admitStart(now, lag, &g.loadMeter, &load.videoStarts) {
			subscriber.setVideoLimit(now, limit)
		} else {
			s.host.Stats.DeferredVideoStarts++
		}
	}
	subscriber.Session.Policy.MaxShardCount = subscriber.getMaxShardCount(lag)
	s.flushSubscriber(now, subscriber)
	s.wheel.schedule(now, subscriber.getDeadline(now, lag), subscriber)
}

// getMaxShardCount spreads a keyframe over several ticks while the server lags. Every viewer of a class gets it in the same tick, so
// audio and heartbeats would otherwise wait for all of those sends. A send still carries the video of the longest interval that sheds
// nothing. A lossy viewer's sends are small already.
func (s *Subscriber) getMaxShardCount(lag time.Duration) int {
	if lag <= relaxedLag || s.Session.IsLossy() || s.channel.load.isMinor {
		return 0
	}
	rate := s.channel.GetVideoRate(s.Feed.GetSendingVideo())
	if s.Feed.IsBaseOnly {
		rate *= congestion.BaseLayerShare
	}
	shardSize := wire.MaxShardSize
	if s.Session.UsesLargeBlocks() {
		shardSize = wire.LargeShardSize
	}
	return int(float64(rate)*(max(s.Session.GetTick(), feed.CleanTick)+toleratedLag-relaxedLag/2).Seconds())/shardSize + 1
}

func (s *Subscriber) setVideoLimit(now timeline.Instant, limit wire.VideoSet) {
	if now.Sub(s.subscribedAt) > maxResumeAge {
		s.Subscription.From.Decoding = 0
	}
	s.videoLimit = limit
	s.applySubscription(now)
}
