package participant

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A teacher's core can be cut off from the holder of a later epoch, and still deliver the speakers. The teacher then takes the holder's
// watermarks from idle relays, which answer each ping with a heartbeat. Events and media still come only from cores.

// maxWatermarkAge leaves time to dial the relays before a watermark expires.
const maxWatermarkAge = class.WatermarkLifetime / 3

// addWatermarkLeads connects a teacher to its relays while its core has speakers and no quorum, and either lacks a current watermark or
// may have been replaced.
func (r *routes) addWatermarkLeads() {
	if !r.isTeacher || r.current == nil {
		return
	}
	heartbeat := r.current.GetHeartbeat()
	isReplaced := r.generation > 0 && !slices.Contains(r.cores[:], r.current.GetTarget().Node)
	if heartbeat.HasQuorum || heartbeat.Watermark.Grants == (wire.Grants{}) ||
		!isReplaced && heartbeat.Time.Sub(heartbeat.Watermark.Time) <= maxWatermarkAge {
		return
	}
	for _, c := range r.selector.GetCandidates() {
		if c.IsPassive {
			r.leads = append(r.leads, c.Address.Node)
		}
	}
}

// applyRelayedWatermarks ignores one of another epoch than the cores', or from the future, which would outrank the true ones.
func (p *Participant) applyRelayedWatermarks(classNow timeline.ClassTime) {
	for _, parent := range p.routes.selector.GetParents() {
		watermark := stream.GetSource(parent).GetHeartbeat().Watermark
		if parent.IsPassive && watermark.Epoch == p.epoch.Index && watermark.Time.Sub(classNow) <= timeline.StepThreshold {
			p.player.HandleWatermark(watermark)
		}
	}
}
