package reachability

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	// An access link is alive within the limits of the worst reference class: its loss, and its delay with jitter.
	maxAccessLossRate = 0.4
	maxAccessDelay    = 120 * time.Millisecond
	// The limits of the reference class "clean".
	maxCleanLossRate = 0.01
	maxCleanDelay    = 30 * time.Millisecond
	minCleanBitrate  = 2_000_000
	// minMTU is that of IPv6, which the largest datagram fits.
	minMTU = 1280
	// audioMargin is the factor by which a cap must exceed the audio that it carries, as in T2 and T3.
	audioMargin = 1.5
	// audioOverhead, in bit/s, is the headers of one datagram for each audio frame.
	audioOverhead = 32_000
	// backboneBitrate, in bit/s, is the lowest cap of the reference workload.
	backboneBitrate = 400_000
	// Three hops of maxLosslessBackboneDelay, two access links and a relay's tick take just under T1's second.
	maxLosslessBackboneDelay = 200 * time.Millisecond
)

// IsBackboneAlive reports whether a link between two nodes is part of a path after edit.
func IsBackboneAlive(edit *scenario.LinkParams) bool {
	var params netem.Params
	edit.ApplyTo(&params)
	if params.GetMeanLossRate() == 0 && params.Delay+params.Jitter <= maxLosslessBackboneDelay {
		params.Delay, params.Jitter = 0, 0
	}
	return isAccessAlive(&params, backboneBitrate)
}

func carriesDatagrams(params *netem.Params) bool { return params.MTU == 0 || params.MTU >= minMTU }

func isAccessAlive(params *netem.Params, audioBitrate float64) bool {
	lossRate := params.GetMeanLossRate()
	return lossRate <= maxAccessLossRate && params.Delay+params.Jitter <= maxAccessDelay && carriesDatagrams(params) &&
		(params.BitsPerSecond == 0 || audioBitrate <= float64(params.BitsPerSecond)*(1-lossRate))
}

func isAccessClean(params *netem.Params) bool {
	return params.GetMeanLossRate() <= maxCleanLossRate && params.BurstLossRate+params.ReorderRate == 0 && params.Delay <= maxCleanDelay &&
		carriesDatagrams(params) && (params.BitsPerSecond == 0 || params.BitsPerSecond >= minCleanBitrate)
}

// linkPeriod describes an access link from start until the start of the next.
type linkPeriod struct {
	start            time.Duration
	isAlive, isClean bool
}

// accessLink is the history of one session's link, in order of time.
type accessLink []linkPeriod

// describeAccessLink counts a link as dead outside the session, and as lossy while it shares its queue with a bulk flow.
func describeAccessLink(plan *scenario.Plan, client *scenario.Client, model *netem.Link) accessLink {
	bitrate := audioMargin * float64(plan.Classes[client.ClassIndex].Media.Audio.Bitrate+audioOverhead)
	periods := accessLink{{start: -Never}}
	for _, at := range append([]time.Duration{0}, client.GetLinkChangeTimes()...) {
		if at = max(at, client.JoinAt); at >= client.LeaveAt {
			break
		}
		period := linkPeriod{start: at, isAlive: true, isClean: client.LinkClass == netem.Clean}
		for _, params := range []netem.Params{model.Up.GetParams(at), model.Down.GetParams(at)} {
			period.isAlive, period.isClean = period.isAlive && isAccessAlive(&params, bitrate), period.isClean && isAccessClean(&params)
		}
		if slices.ContainsFunc(client.LinkPeriods, func(p scenario.LinkPeriod) bool {
			return p.Start <= at && at < p.End && p.CompetingFlowCount+p.CompetingUploadCount > 0
		}) {
			period.isClean = false
		}
		periods = append(periods, period)
	}
	return append(periods, linkPeriod{start: client.LeaveAt + 1})
}

// limitState removes from state what the link lacked at some time from start to end.
func (l accessLink) limitState(state *check.PathState, start, end time.Duration) {
	for index, period := range l {
		if period.start > end || index+1 < len(l) && l[index+1].start <= start {
			continue
		}
		state.IsAlive, state.IsClean = state.IsAlive && period.isAlive, state.IsClean && period.isClean
		state.IsDisturbed = state.IsDisturbed || period.start > start
	}
}

// Viewer answers for the paths to one session.
type Viewer struct {
	graph  *Graph
	client *scenario.Client
	link   accessLink
	// joinedAt is Never until the join reply, which supplies cores.
	joinedAt time.Duration
	cores    link.Cores
}

// NewViewer returns the oracle of client, whose access link is model.
func (g *Graph) NewViewer(client *scenario.Client, model *netem.Link) *Viewer {
	return &Viewer{graph: g, client: client, link: describeAccessLink(g.plan, client, model), joinedAt: Never}
}

// RecordJoin notes the cores that the join reply lists. A path may end at any relay, whether or not the reply lists it.
func (v *Viewer) RecordJoin(at time.Duration, cores link.Cores) { v.joinedAt, v.cores = at, cores }

// DescribePath describes the best path that lasted from start to end.
func (v *Viewer) DescribePath(start, end time.Duration) check.PathState {
	g, classIndex := v.graph, v.client.ClassIndex
	hasFault := g.faults.overlapsInterval(start, end)
	if start < v.joinedAt {
		return check.PathState{HasFault: hasFault}
	}
	teacher := g.findTeacher(classIndex, start)
	ends := endpoints{g.getLastingCores(classIndex, v.cores, start, end), teacher.client.RegionIndex, v.client.RegionIndex}
	reachable := g.getReachableNodes(ends, start, end)
	isReachableRelay := func(node scenario.Node) bool { return node.Role == scenario.RoleRelay && reachable[node.ID] }
	state := check.PathState{
		IsAlive:     slices.ContainsFunc(g.plan.Nodes, isReachableRelay) || g.hasEnrolledPath(ends.cores, start, end),
		IsClean:     true,
		IsDisturbed: containsTimeBetween(g.disturbances, start, end),
		HasFault:    hasFault,
	}
	v.link.limitState(&state, start, end)
	state.IsOwnLinkClean = state.IsClean
	reachesNodes := state.IsAlive
	teacher.link.limitState(&state, start, end)
	state.LacksOnlyTeacherLink = reachesNodes && !state.IsAlive
	return state
}

// findTeacher returns the teacher's newest session at the time at.
func (g *Graph) findTeacher(classIndex int, at time.Duration) *Viewer {
	if g.teachers[classIndex] == nil {
		classPlan := &g.plan.Classes[classIndex]
		for index := range classPlan.SessionCount {
			if client := &g.plan.Clients[classPlan.Teacher+index]; client.Role == link.RoleTeacher {
				g.teachers[classIndex] = append(g.teachers[classIndex], g.NewViewer(client, client.NewLink()))
			}
		}
	}
	sessions := g.teachers[classIndex]
	for _, session := range slices.Backward(sessions) {
		if session.client.JoinAt <= at {
			return session
		}
	}
	return sessions[0]
}
