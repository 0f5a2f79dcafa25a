package participant

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// updateCoreAddresses ends the revocation of each of cores that has an address, and dials a core anew whose address has changed.
func (r *routes) updateCoreAddresses(now timeline.Instant, cores []wire.Endpoint) {
	for index, core := range cores {
		if index >= link.MaxCoreCount {
			r.replacedCores = append(r.replacedCores[:index-link.MaxCoreCount], core.Node)
			continue
		}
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

// revokeCores records the present and replaced cores among nodes, and reports whether there are any.
func (r *routes) revokeCores(nodes []link.NodeID) (hasRevoked bool) {
	for _, node := range nodes {
		isCandidate := func(c *selection.Candidate) bool { return c.Address.Node == node && c.Tier == selection.TierStage }
		if node == 0 || !slices.Contains(r.cores[:], node) && !slices.ContainsFunc(r.selector.GetCandidates(), isCandidate) {
			continue
		}
		if hasRevoked = true; !slices.Contains(r.revokedCores, node) {
			r.revokedCores = append(r.revokedCores, node)
		}
	}
	return hasRevoked
}

// disconnectRevokedCores must not run while a source handles a datagram. A primary stays a candidate until another has taken over.
func (r *routes) disconnectRevokedCores(now timeline.Instant) {
	r.selector.RemoveCandidates(func(c *selection.Candidate) bool { return slices.Contains(r.revokedCores, c.Address.Node) })
	if primary := r.selector.GetPrimary(); primary != nil && slices.Contains(r.revokedCores, primary.Address.Node) {
		stream.GetSource(primary).Disconnect(now)
	}
}
