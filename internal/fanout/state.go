package fanout

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// audienceInterval is the least time between two changes of the counts that a node reports.
	audienceInterval = 100 * time.Millisecond
	// The teacher gets the median of a core's last audienceSampleCount sums. While viewers or relays change
	// parents, their old and new reports overlap or leave a gap, for less than half of that time.
	audienceSampleCount = 21
)

// audienceSums adds up what a channel's subscribers report. Each viewer and each relay reports to one
// parent, so nobody counts twice.
type audienceSums struct {
	// below covers the children but the peer cores, and peer the children of those.
	below, peer wire.Audience
	// reported is below as of refreshedAt, and total the median of the samples.
	reported, total wire.Audience
	refreshedAt     timeline.Instant
	// viewerSamples and onTimeSamples hold the newest sums of below and peer. Only a core takes them.
	viewerSamples, onTimeSamples []uint32
}

// updateMedian appends sample to samples, and returns the median of the newest audienceSampleCount.
func updateMedian(samples *[]uint32, sample uint32) uint32 {
	*samples = append(slices.Delete(*samples, 0, len(*samples)/audienceSampleCount), sample)
	sorted := append(make([]uint32, 0, audienceSampleCount), *samples...)
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}

// ExchangeState passes upstream's mutes to the subscribers and the parents, and reports the audience and the missing
// pages to the parent primary, which may be nil. The owner calls it before each Upstream.Advance.
func (c *Channel) ExchangeState(now timeline.Instant, upstream *stream.Upstream, primary *stream.Source) {
	c.renewSignatures(now)
	c.publishMutes()
	c.publishRenewedAttestations()
	c.FollowAttestedStart()
	upstream.ReturnMutes()
	if c.ApplyPages(now) {
		c.reloadExclusions()
	}
	if sums := &c.audience; now.Sub(sums.refreshedAt) >= audienceInterval {
		sums.reported, sums.refreshedAt = sums.below, now
		if c.ingest != nil {
			sums.total.ViewerCount = updateMedian(&sums.viewerSamples, sums.below.ViewerCount+sums.peer.ViewerCount)
			sums.total.OnTimeCount = updateMedian(&sums.onTimeSamples, sums.below.OnTimeCount+sums.peer.OnTimeCount)
		}
		c.ReleasePageImages(now)
	}
	// Each core adds up the class for itself, so each peer gets this core's part.
	upstream.ReportState(primary, c.audience.reported, c.ingest != nil)
}

// HasLiveRelay reports whether a core sends the class to a relay.
func (c *Channel) HasLiveRelay(now timeline.Instant) bool {
	return slices.ContainsFunc(c.immediate, func(s *Subscriber) bool {
		return s.Identity.Role == link.RoleNode && !s.Feed.IsLocalOnly && s.Feed.IsActive() && !s.Session.HasLostUplink(now)
	})
}

// setAudience replaces the subscriber's part of its channel's sums. A student counts as one at most.
func (s *Subscriber) setAudience(audience wire.Audience) {
	if s.Identity.Role == link.RoleStudent {
		audience.ViewerCount, audience.OnTimeCount = min(audience.ViewerCount, 1), min(audience.OnTimeCount, 1)
	}
	if s.Identity.Role != link.RoleTeacher {
		s.replaceInSums(s.isUncounted, audience)
	}
}

// setUncounted takes a silent child out of its channel's sums, because its viewers report to other parents
// long before its connection times out. It puts the child back when isUncounted is false.
func (s *Subscriber) setUncounted(isUncounted bool) {
	if s.Identity.Role != link.RoleTeacher {
		s.replaceInSums(isUncounted, s.audience)
	}
}

func (s *Subscriber) replaceInSums(isUncounted bool, audience wire.Audience) {
	sum := &s.channel.audience.below
	if s.Feed.IsLocalOnly {
		sum = &s.channel.audience.peer
	}
	if !s.isUncounted {
		sum.ViewerCount, sum.OnTimeCount = sum.ViewerCount-s.audience.ViewerCount, sum.OnTimeCount-s.audience.OnTimeCount
	}
	s.isUncounted, s.audience = isUncounted, audience
	if !isUncounted {
		sum.ViewerCount, sum.OnTimeCount = sum.ViewerCount+audience.ViewerCount, sum.OnTimeCount+audience.OnTimeCount
	}
}

func (s *Subscriber) acceptsStateChunk(kind wire.ChunkKind) bool {
	return kind == wire.ChunkAudience || kind == wire.ChunkPageRequest || kind == wire.ChunkSlideRequest || kind == wire.ChunkMutes ||
		kind == wire.ChunkAttestation || kind == wire.ChunkNodeList
}

func (s *Subscriber) handleStateChunk(now timeline.Instant, chunk *wire.Chunk) {
	switch chunk.Kind {
	case wire.ChunkAudience:
		if chunk.Audience.Version > s.audience.Version {
			s.setAudience(chunk.Audience)
		}
	case wire.ChunkEvent, wire.ChunkSnapshot, wire.ChunkPageFragment:
		if s.Restorer.HandleChunk(now, chunk) != nil {
			s.Session.CountMalformed()
		}
	case wire.ChunkPageRequest:
		if s.Feed.RequestPages(&chunk.PageRequest) {
			s.Session.AdmitWork(now, restartCost)
		}
	case wire.ChunkSlideRequest:
		if request, err := wire.DecodeSlideRequest(chunk.Body); err != nil {
			s.Session.CountMalformed()
		} else if s.Feed.RequestSlides(now, &request, s.Identity.Role == link.RoleNode || s.Identity.Role == link.RoleTeacher) {
			s.Session.AdmitWork(now, restartCost)
		}
	case wire.ChunkNodeList:
		s.setCandidates(chunk.NodeList)
	case wire.ChunkAttestation:
		s.mergeAttestation(now, &chunk.Attestation)
	case wire.ChunkMutes:
		if signed, err := wire.DecodeMutes(chunk.Body); err == nil {
			s.mergeMutes(now, &signed)
		} else {
			s.Session.CountMalformed()
		}
	default:
	}
}
