package relay

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// parentCount parents send audio and events all the time, so losing one loses no frame.
	parentCount = 2
	// parentTimeout is the heartbeat age at which a parent counts as failed.
	parentTimeout = 150 * time.Millisecond
	// A new parent has dialTimeout to connect, and startTimeout to deliver. The latter covers cores that
	// are still starting the class clock.
	dialTimeout  = 500 * time.Millisecond
	startTimeout = 2500 * time.Millisecond
	// stablePeriod is how long a parent must work before it displaces another that works.
	stablePeriod = 3 * time.Second
	// retryInterval separates two dials of one fallback.
	retryInterval = 2 * time.Second
	// hubHopCount and edgeHopCount are the values of parentSet.maxHopCount.
	hubHopCount, edgeHopCount = 1, 2
	// reviewInterval is the resolution of these timers.
	reviewInterval = 10 * time.Millisecond
)

// parent is one candidate. Source is nil while it is not in use.
type parent struct {
	*stream.Source
	address link.Address
	// workingSince is 0 unless the parent delivers on a path without a loop.
	workingSince timeline.Instant
	retryAt      timeline.Instant
}

func (p *parent) isWorking() bool { return p.workingSince != 0 }

func (p *parent) isHealthy() bool { return p.isWorking() && !p.GetState().IsDraining }

func (p *parent) isStable(now timeline.Instant) bool {
	return p.isHealthy() && now.Sub(p.workingSince) > stablePeriod
}

func (p *parent) isStarting(now timeline.Instant) bool {
	if p.Source == nil || p.GetHeartbeat().Time != 0 {
		return false
	}
	return p.GetAge(now) < dialTimeout || p.GetAge(now) < startTimeout && p.IsResponsive(now)
}

// parentSet keeps two working parents. The first two candidates are dialed for as long as the class
// lasts, and the others only while they are needed.
type parentSet struct {
	upstream *stream.Upstream
	// candidates is in order of preference.
	candidates []parent
	video      *parent
	// maxHopCount is the longest path that a parent may have. Video cannot loop, because a hub takes
	// it only from a core or from a hub that has it from a core.
	maxHopCount uint8
	// ownHopCount is 0 on a worker whose parent is in the same process.
	ownHopCount uint8
	reviewAt    timeline.Instant
	// hasEnded stops the dialing of fallbacks. Each dial keeps the class on another relay, so hubs whose
	// heartbeats are sometimes late would otherwise keep an ended class alive on each other.
	hasEnded bool
}

func newParentSet(upstream *stream.Upstream, candidates []link.Address, maxHopCount, ownHopCount uint8) *parentSet {
	s := &parentSet{upstream: upstream, maxHopCount: maxHopCount, ownHopCount: ownHopCount}
	for index, address := range candidates {
		s.candidates = append(s.candidates, parent{address: address})
		if index < parentCount {
			s.dialParent(&s.candidates[index])
		}
	}
	if len(candidates) > 0 {
		s.video = &s.candidates[0]
	}
	return s
}

func (s *parentSet) mapCandidates(mapNode func(link.NodeID) link.NodeID) {
	for index := range s.candidates {
		s.candidates[index].address.Node = mapNode(s.candidates[index].address.Node)
	}
}

func (s *parentSet) dialParent(p *parent) {
	p.Source = s.upstream.AddSource(p.address, stream.Policy{IsProvisioned: true})
}

// updateDemand subscribes to the parents, one of them with video, and returns the next deadline.
func (s *parentSet) updateDemand(now timeline.Instant, video wire.VideoSet) timeline.Instant {
	if s.video == nil {
		return timeline.Never
	}
	if now >= s.reviewAt {
		s.reviewAt = now.Add(reviewInterval)
		s.reviewParents(now)
	} else if s.video.GetDemand().Video == video {
		return now.Add(parentTimeout / 3)
	}
	for index := range s.candidates {
		if p := &s.candidates[index]; p == s.video {
			p.SetDemand(stream.Demand{Active: true, Video: video, Delay: stream.MaxAudioAge})
		} else if p.Source != nil {
			p.SetDemand(stream.Demand{Active: !p.GetState().IsDraining || !s.video.isHealthy(), Delay: stream.MaxAudioAge})
		}
	}
	return now.Add(parentTimeout / 3)
}

func (s *parentSet) reviewParents(now timeline.Instant) {
	for index := range s.candidates {
		switch p := &s.candidates[index]; {
		case p.Source == nil || !p.IsDelivering(now, parentTimeout) || p.GetHeartbeat().HopCount > s.maxHopCount:
			p.workingSince = 0
		case p.workingSince == 0:
			p.workingSince = now
		}
	}
	for index := range s.candidates {
		// If both parents lose their path at once, the one that times out later is no better.
		if p := &s.candidates[index]; p != s.video && p.isWorking() && p.IsDelivering(now, parentTimeout/2) && s.isBetterForVideo(now, index) {
			s.video = p
		}
	}
	stableCount, usableCount := 0, 0
	var spare *parent
	pinnedCount := parentCount
	if s.maxHopCount == hubHopCount && !s.video.isWorking() && !s.hasEnded {
		// Any of the cores may be the first to restart.
		pinnedCount = link.MaxCoreCount
	}
	for index := range s.candidates {
		p := &s.candidates[index]
		if p.Source == nil && index < pinnedCount {
			s.dialParent(p)
		}
		isUsable := p.isHealthy() || p.isStarting(now)
		if p.Source != nil && index >= pinnedCount && p != s.video && (!isUsable || stableCount >= parentCount) {
			s.upstream.RemoveSource(p.Source)
			*p, isUsable = parent{address: p.address, retryAt: now.Add(retryInterval)}, false
		}
		if isUsable {
			usableCount++
		}
		if p.isStable(now) {
			stableCount++
		}
		if p.Source == nil && now >= p.retryAt && (spare == nil || p.retryAt < spare.retryAt) {
			spare = p
		}
	}
	if usableCount < parentCount && spare != nil && !s.hasEnded {
		s.dialParent(spare)
	}
}

// isBetterForVideo compares the working candidate at index with the video parent.
func (s *parentSet) isBetterForVideo(now timeline.Instant, index int) bool {
	p, current := &s.candidates[index], s.video
	if !current.isWorking() {
		return true
	}
	teacherCore, currentTeacherCore := p.GetHeartbeat().TeacherCore, current.GetHeartbeat().TeacherCore
	switch {
	case (teacherCore == 0) != (currentTeacherCore == 0):
		return teacherCore != 0 && p.isHealthy()
	case p.isHealthy() != current.isHealthy():
		return p.isHealthy()
	case !p.isStable(now) || currentTeacherCore == current.address.Node && p.GetHeartbeat().HopCount == 0:
		return false
	}
	isPreferred := slices.IndexFunc(s.candidates, func(c parent) bool { return c.address == current.address }) > index
	return isPreferred || teacherCore == p.address.Node && current.GetHeartbeat().HopCount == 0
}

// describePath writes this relay's video path into heartbeat.
func (s *parentSet) describePath(heartbeat *wire.Heartbeat) {
	path := s.video.GetHeartbeat()
	heartbeat.TeacherCore, heartbeat.HopCount, heartbeat.HasChildren = 0, wire.MaxHopCount, false
	if path.Time != 0 && path.HopCount <= s.maxHopCount {
		heartbeat.TeacherCore, heartbeat.HopCount = path.TeacherCore, path.HopCount+s.ownHopCount
	}
}
