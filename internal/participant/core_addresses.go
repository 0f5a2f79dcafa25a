package participant

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// updateCoreAddresses ends the revocation of each of cores that has an address, and dials a core anew whose address has changed.
func (r *routes) updateCoreAddresses(now timeline.Instant, cores []wire.Endpoint) {
	for index, core := range cores {
		isKnown := core == r.coreEndpoints[index] && !slices.Contains(r.revokedCores, core.Node)
		if core.Address == "" || isKnown {
			continue
		}
		r.coreEndpoints[index] = core
		r.revokedCores = slices.DeleteFunc(r.revokedCores, func(node link.NodeID) bool { return node == core.Node })
		for _, source := range r.upstream.GetSources() {
			if source.GetTarget().Node == core.Node && !source.Observe(now).IsAnswered {
				source.RestartDial(now)
			}
		}
	}
	if r.hasCores {
		r.addCoreCandidates()
	}
}

// revokeCores disconnects the present and replaced cores among nodes, and reports whether there are any.
func (r *routes) revokeCores(now timeline.Instant, nodes []link.NodeID) (hasRevoked bool) {
	for _, node := range nodes {
		isCandidate := func(c *selection.Candidate) bool { return c.Address.Node == node && c.Tier == selection.TierStage }
		if node == 0 || !slices.Contains(r.cores[:], node) && !slices.ContainsFunc(r.selector.GetCandidates(), isCandidate) {
			continue
		}
		if hasRevoked = true; !slices.Contains(r.revokedCores, node) {
			r.revokedCores = append(r.revokedCores, node)
		}
		for _, source := range r.upstream.GetSources() {
			if source.GetTarget().Node == node {
				source.Disconnect(now)
			}
		}
	}
	return hasRevoked
}
