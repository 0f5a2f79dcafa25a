package relay

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// parentCount parents send audio and events all the time, so losing one loses no frame.
	parentCount = 2
	// lateAge is six missed heartbeats.
	lateAge = 120 * time.Millisecond
	// maxParentHopCount keeps the video path to three relays, and so ends a loop within three heartbeats.
	maxParentHopCount = 2
	// moveDelay is how long a better parent works, at least, before the video returns to it.
	moveDelay = 1500 * time.Millisecond
)

// parentSet applies the selection to a relay: every parent sends audio and events, and the primary also video.
type parentSet struct {
	selector selection.Selector
	// ownHopCount is 0 on a worker whose parent is in the same process.
	ownHopCount uint8
	updateAt    timeline.Instant
	// hasEnded leaves only the primary. Each parent keeps the class, so hubs that are each other's standby or fallback would
	// otherwise keep an ended class alive on each other.
	hasEnded bool
	// isUnattended and delegatesSearch are set by advanceSearch.
	isUnattended, delegatesSearch bool
	// leads is selection.Conditions.Leads.
	leads []link.NodeID
}

// newParentSet takes the candidates in order of preference.
func newParentSet(upstream *stream.Upstream, self link.Address, candidates []link.Address) *parentSet {
	config := selection.Config{
		Dial: func(c *selection.Candidate) selection.Connection {
			return upstream.AddSource(c.Address, stream.Policy{IsProvisioned: true, IsInProcess: c.Address.Node == self.Node})
		},
		FollowsVideo: true, MaxHopCount: maxParentHopCount, TreeParentCount: parentCount, SurplusLifetime: 2 * moveDelay,
		MoveHoldTime: lateAge / 2, Seed: uint64(self.Node),
	}
	s := &parentSet{ownHopCount: 1}
	if len(candidates) == 1 && candidates[0].Node == self.Node {
		config.MaxHopCount, s.ownHopCount = wire.MaxHopCount-1, 0
	}
	s.selector = selection.New(config)
	for index, address := range candidates {
		s.selector.AddCandidate(selection.Candidate{Address: address, IsPinned: index < parentCount})
	}
	return s
}

// addFallbacks appends those of nodes that are no candidates yet. They rank last, so no working path moves.
func (s *parentSet) addFallbacks(nodes []link.NodeID) {
	for _, node := range nodes {
		if !slices.ContainsFunc(s.selector.GetCandidates(), func(c *selection.Candidate) bool { return c.Address.Node == node }) {
			s.selector.AddCandidate(selection.Candidate{Address: link.Address{Node: node}})
		}
	}
}

// removeDepartedRelays spares a later search the dials of relays that are gone. hasDeparted may be nil.
func (s *parentSet) removeDepartedRelays(hasDeparted func(link.NodeID) bool) {
	s.selector.RemoveCandidates(func(c *selection.Candidate) bool { return hasDeparted != nil && hasDeparted(c.Address.Node) })
}

// appendDelegates appends the pinned parents that answer, if isDelegable. Otherwise it withdraws what those were asked.
func (s *parentSet) appendDelegates(delegates []*stream.Source, now timeline.Instant, isDelegable bool) []*stream.Source {
	for _, parent := range s.selector.GetParents() {
		switch source := stream.GetSource(parent); {
		case !parent.IsPinned:
		case isDelegable && (s.ownHopCount == 0 || source.Probe(now, probeInterval)):
			delegates = append(delegates, source)
		default:
			source.SetCandidates(nil, wire.Search{})
		}
	}
	return delegates
}

// getVideoSource returns nil before the first updateDemand, and without candidates.
func (s *parentSet) getVideoSource() *stream.Source { return stream.GetSource(s.selector.GetPrimary()) }

// updateDemand subscribes to the parents, and returns the next deadline.
func (s *parentSet) updateDemand(now timeline.Instant, video wire.VideoSet) timeline.Instant {
	if now >= s.updateAt {
		s.updateAt = now.Add(wire.HeartbeatInterval / 2)
		s.updateCosts()
		s.selector.Update(now, selection.Conditions{
			MaxAge: lateAge, LateAge: lateAge, MoveDelay: moveDelay, IsFinished: s.isUnattended, HasEnded: s.hasEnded, Leads: s.leads,
			DelegatesSearch: s.delegatesSearch,
		})
	} else if source := s.getVideoSource(); source == nil || source.GetDemand().Video == video {
		return now.Add(wire.HeartbeatInterval * 3 / 2)
	}
	for _, parent := range s.selector.GetParents() {
		source := stream.GetSource(parent)
		demand := stream.Demand{Active: true, Delay: stream.MaxAudioAge}
		if parent == s.selector.GetPrimary() {
			demand.Video = video
		} else if source.GetState().IsDraining && s.selector.GetState() == selection.StateSteady {
			demand.Active = false
		}
		source.SetDemand(demand)
		source.IsClockPeer = parent != s.selector.GetPrimary()
	}
	return now.Add(wire.HeartbeatInterval * 3 / 2)
}

// updateCosts prefers the teacher's core, which saves a hop, then the two pinned candidates in their order.
func (s *parentSet) updateCosts() {
	var teacherCore link.NodeID
	if source := s.getVideoSource(); source != nil {
		teacherCore = source.GetHeartbeat().TeacherCore
	}
	for index, c := range s.selector.GetCandidates() {
		c.Cost = uint8(1 + min(index, parentCount))
		if c.IsPinned && c.Address.Node == teacherCore {
			c.Cost = 0
		}
	}
}

// mergeHeartbeat returns what this relay passes on when newest arrives: the state of its video path, with
// the freshest times of any parent, because every parent supplies audio.
func (s *parentSet) mergeHeartbeat(now timeline.Instant, newest *wire.Heartbeat) wire.Heartbeat {
	merged, video := *newest, s.getVideoSource()
	path, isDelivering := video.GetHeartbeat(), video.IsDelivering(now, lateAge)
	if isDelivering {
		merged = *path
		merged.TeacherAge = path.GetTeacherAgeAt(newest.Time)
	}
	merged.Time, merged.TeacherCore, merged.HopCount, merged.HasChildren = newest.Time, 0, wire.MaxHopCount, false
	merged.DelaysVideo = path.DelaysVideo
	if path.Time != 0 && path.HopCount+s.ownHopCount <= maxParentHopCount+1 {
		merged.HopCount = path.HopCount + s.ownHopCount
		if isDelivering {
			merged.TeacherCore = path.TeacherCore
		}
	}
	for _, parent := range s.selector.GetParents() {
		if source := stream.GetSource(parent); source.IsDelivering(now, lateAge) {
			// An age is relative to its heartbeat's Time. Copied unchanged, it would never grow among relays that are each other's parents.
			merged.TeacherAge = min(merged.TeacherAge, source.GetHeartbeat().GetTeacherAgeAt(merged.Time))
			// A core without a quorum may be cut off from the holder, and viewers play speakers only with a fresh watermark.
			watermark := &source.GetHeartbeat().Watermark
			if !merged.HasQuorum && watermark.Epoch >= merged.Watermark.Epoch && watermark.Time > merged.Watermark.Time {
				merged.Watermark = *watermark
			}
		}
	}
	return merged
}
