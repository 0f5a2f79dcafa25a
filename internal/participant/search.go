package participant

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// updateLeads applies the one rule by which a viewer finds the teacher. While another path may have a teacher that the primary lacks,
// the viewer's relays probe its candidates. It connects only to the leads: those that none of its relays can rule out.
func (r *routes) updateLeads(now timeline.Instant) {
	r.leads = r.leads[:0]
	primary := r.selector.GetPrimary()
	if primary != nil && primary.Tier == selection.TierTree && stream.GetSource(primary).MayLackTeacher() {
		r.searchUntil, r.leads = now.Add(searchLinger), append(r.leads, stream.GetSource(primary).GetLeads()...)
	}
	candidates := make([]link.NodeID, 0, wire.MaxNodeListLength)
	for _, c := range r.selector.GetCandidates() {
		if now < r.searchUntil && c.Tier == selection.TierTree && len(candidates) < cap(candidates) {
			candidates = append(candidates, c.Address.Node)
		}
	}
	parents := r.selector.GetParents()
	for index, parent := range parents {
		source := stream.GetSource(parent)
		if parent.Tier == selection.TierTree {
			source.SetCandidates(candidates, wire.Search{Depth: uint8(min(len(candidates), 1)) * wire.MaxSearchDepth})
		}
		if len(r.leads) > 0 && parent.Tier == selection.TierTree && source.IsResponsive(now) && !source.GetState().IsFull {
			// A parent rules out no earlier one, or two relays on one side of a partition would rule out each other.
			r.leads = slices.DeleteFunc(r.leads, func(node link.NodeID) bool {
				return !slices.Contains(source.GetLeads(), node) &&
					!slices.ContainsFunc(parents[:index+1], func(p *selection.Parent) bool { return p.Address.Node == node })
			})
		}
	}
	r.addWatermarkLeads()
}
