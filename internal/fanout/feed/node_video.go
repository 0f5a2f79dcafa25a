package feed

import (
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

// A link between nodes carries every requested track, until its sender finds that its links share a full interface. Each link then gets
// a bound, and gives up tracks to stay within it (journal/decisions/full-links-between-nodes.md).

// A set of tracks starts if the bound is nodeStartHeadroom times its rate, and stays down to nodeKeepHeadroom.
const nodeStartHeadroom, nodeKeepHeadroom = 1.4, 1.15

// nodeVideoSteps lists the sets of tracks from the largest to the smallest.
var nodeVideoSteps = [...]wire.VideoSet{
	wire.AllVideo, wire.GetVideoSet(2, true), wire.GetVideoSet(1, true), wire.GetVideoSet(1, false),
}

// chooseNodeVideo is chooseVideo for ModeNode. The smallest step always stays, because the pacing drops what does not fit.
func (f *Feed) chooseNodeVideo() congestion.Choice {
	if !f.session.Path.IsShared() {
		return congestion.Choice{Tracks: f.allowed}
	}
	var tracks wire.VideoSet
	for _, step := range nodeVideoSteps {
		tracks = f.allowed & step
		headroom := congestion.Rate(nodeKeepHeadroom)
		if tracks&^f.choice.Tracks&f.buffer.getLiveVideo()&teacherVideo != 0 {
			headroom = nodeStartHeadroom
		}
		if headroom*f.buffer.GetVideoRate(tracks) <= f.session.GetNodeVideoRate() {
			break
		}
	}
	f.session.CancelBlocksWithin(f.choice.Tracks &^ tracks)
	// Upper layers start at their next keyframes, because the cached frames would be a burst.
	f.choice.Tracks |= tracks & wire.UpperLayers
	return congestion.Choice{Tracks: tracks}
}
