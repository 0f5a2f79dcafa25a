package fanout

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// ChangeCores tells the people of channel its new cores, and soon gives them tickets that name those.
func (s *Server) ChangeCores(now timeline.Instant, channel *Channel, change link.CoreChange) {
	attestation, replication := wire.NewCoresAttestation(change), &channel.replication
	if replication.VerifyAttestation(&attestation) != link.SignatureInvalid {
		replication.upstream.AddAttestation(attestation)
	}
	channel.SignAttestation(attestation)
	s.disconnectChangedPeers(now, channel, change.Cores)
	channel.admissionState.cores, channel.admissionState.generation = change.Cores, change.Generation
	channel.admissionState.replacedCores = change.ReplacedCores
	for _, subscriber := range s.subscribers {
		if subscriber.channel == channel && subscriber.Identity.Role != link.RoleNode {
			subscriber.Identity.Class.Cores = change.Cores
			s.queueCoresNotice(subscriber)
			if subscriber.scheduleRenewal(now); subscriber.Identity.Role == link.RoleTeacher {
				s.Wake(now, subscriber)
			}
		}
	}
}

// AnnounceCores tells the people on the stage path a change that this core has not applied, once.
func (s *Server) AnnounceCores(now timeline.Instant, channel *Channel, change link.CoreChange) {
	if change.Generation <= channel.admissionState.generation {
		return
	}
	channel.admissionState.cores, channel.admissionState.generation = change.Cores, change.Generation
	for _, subscriber := range channel.immediate {
		if subscriber.Identity.Role != link.RoleNode {
			s.queueCoresNotice(subscriber)
			s.Wake(now, subscriber)
		}
	}
}

// disconnectChangedPeers makes a node dial again that has become a core of the class or ceased to be one, because a
// connection's kind is fixed when it opens.
func (s *Server) disconnectChangedPeers(now timeline.Instant, channel *Channel, cores link.Cores) {
	for _, subscriber := range slices.Clone(channel.immediate) {
		peer := &subscriber.Identity
		if peer.Role == link.RoleNode && slices.Contains(peer.Class.Cores[:], peer.Node) != slices.Contains(cores[:], peer.Node) {
			s.Disconnect(now, subscriber)
		}
	}
}

// queueCoresNotice does nothing in a class that has its first cores, except for a person who needs their current addresses.
func (s *Server) queueCoresNotice(subscriber *Subscriber) {
	state := &subscriber.channel.admissionState
	if subscriber.isDismissed || state.generation == 0 && (!subscriber.dependsOnCores() || s.Admission.GetEndpoint == nil) {
		return
	}
	notice := wire.Notice{Generation: state.generation}
	if s.Admission.GetRevokedNodes != nil {
		notice.RevokedNodes = s.Admission.GetRevokedNodes()
	}
	s.queueEndpoints(subscriber, &notice, state.cores[:])
	if replaced := state.replacedCores.GetNodes(); len(replaced) > 0 && subscriber.Identity.Role == link.RoleTeacher {
		// Six endpoints leave no room for the revoked nodes.
		notice.RevokedNodes = nil
		s.queueEndpoints(subscriber, &notice, replaced)
	}
}

// queueEndpoints appends cores to notice.Cores, and queues notice.
func (s *Server) queueEndpoints(subscriber *Subscriber, notice *wire.Notice, cores []link.NodeID) {
	for _, core := range cores {
		endpoint := wire.Endpoint{Node: core}
		if core != 0 && s.Admission.GetEndpoint != nil {
			endpoint = s.Admission.GetEndpoint(core)
		}
		notice.Cores = append(notice.Cores, endpoint)
	}
	subscriber.Session.QueueChunk(stream.MessageQueue, wire.AppendNotice(nil, notice), stream.OriginBulk)
}

func (s *Subscriber) dependsOnCores() bool {
	return s.Identity.Role == link.RoleTeacher || s.channel.ingest != nil
}
