package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

// membershipService is a gateway's side of the membership. It reads the directory, answers each syncRequest, registers fixed nodes
// and revokes deleted ones, and removes silent members.
type membershipService struct {
	process   *process
	registrar *enrolment.Registrar
	// planMoves is fleet.Fleet.PlanMoves. It is set before the mesh starts.
	planMoves func(relay link.NodeID) []link.NodeID

	mutex    sync.Mutex
	liveness membership.Liveness
	// registrations holds the descriptions that fixed nodes have sent since the last read.
	registrations map[link.NodeID]membership.Description
	readAt        time.Time
	// readKeys holds the ticket keys that this gateway had before the last read began.
	readKeys *auth.TicketSealer
}

// startMembershipService must precede the start of the mesh.
func (p *process) startMembershipService(ctx context.Context, directory *directoryDriver) *membershipService {
	propose := func(ctx context.Context, known *membership.Roster, changes []membership.Change) (membership.Result, error) {
		return callDirectory(ctx, directory, func(now timeline.Instant, done func(membership.Result, error)) {
			directory.getWriter(ctx, now).ChangeMembership(now, known, changes, done)
		})
	}
	s := &membershipService{
		process: p, registrar: &enrolment.Registrar{Follower: p.members, Propose: propose},
		registrations: map[link.NodeID]membership.Description{},
	}
	p.mesh.HandlePort(membershipPort, s.handleRequest)
	p.startTask(ctx, func(ctx context.Context) error { return repeatUntilDone(ctx, s.shareContacts) })
	p.startTask(ctx, func(ctx context.Context) error {
		return repeatUntilDone(ctx, func() time.Duration {
			s.syncWithDirectory(ctx)
			return membership.SyncInterval
		})
	})
	return s
}

func (s *membershipService) handleRequest(from link.Address, _ uint8, message []byte) bool {
	var request syncRequest
	p, sender := s.process, s.process.settings.Load().nodes[from.Node]
	if sender == nil || floor.DecodeBody(message, &request) != nil {
		return false
	}
	p.queries.routes.contactTimes.Store(from.Node, time.Now())
	update := p.members.GetRoster().NewAuditedUpdate(request.Known, request.Gateways)
	if request.IsAudit {
		if update != nil {
			p.mesh.GetPort(membershipPort).Send(from, floor.EncodeBody(&syncReply{Update: update}))
		}
		return true
	}
	reply := syncReply{IsCurrent: s.recordRequest(sender, &request)}
	if sender.Role == config.RoleGateway {
		return true
	}
	p.usage.addUsage(request.Usage...)
	reply.Update, reply.Moves = update, s.planMoves(sender.ID)
	if reply.IsCurrent && p.clock.IsSet() {
		reply.UnixSeconds = uint32(p.clock.GetTime().Unix())
	}
	if sender.IsEnrolled() && reply.IsCurrent {
		reply.TicketKeys = s.selectTicketKeys(sender, request.MinKeyGeneration)
	}
	if sender.Role == config.RoleRecorder && reply.IsCurrent {
		s.mutex.Lock()
		reply.RouteKey = &s.readKeys.GetProofKey().RouteKey
		s.mutex.Unlock()
	}
	p.mesh.GetPort(membershipPort).Send(from, floor.EncodeBody(&reply))
	return true
}

// selectTicketKeys returns nil unless this gateway has the cluster's newest keys, and has seen receiver as a member since it loaded
// them. A revocation precedes the replacement of the key, so a revoked node never gets the replacement.
func (s *membershipService) selectTicketKeys(receiver *config.Node, minGeneration uint64) *auth.TicketKeys {
	s.mutex.Lock()
	keys := s.readKeys
	s.mutex.Unlock()
	roster := s.registrar.GetRoster()
	if member := roster.GetMember(receiver.ID); member == nil || member.Status != membership.StatusActive ||
		member.KeyDigest != receiver.KeyDigest || keys.GetGeneration() < max(minGeneration, roster.KeyGeneration) {
		return nil
	}
	return new(keys.EncodeKeys(receiver.Role == config.RoleCore))
}

// recordRequest returns syncReply.IsCurrent.
func (s *membershipService) recordRequest(sender *config.Node, request *syncRequest) (isCurrent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, routes := udp.Now(), &s.process.queries.routes
	s.liveness.RecordContact(now, sender.ID, true)
	routes.recordContact(time.Now(), sender.ID, s.process.self.ID)
	if sender.Role == config.RoleGateway {
		for _, id := range request.Contacts {
			s.liveness.RecordContact(now, id, false)
			routes.recordContact(time.Now(), id, sender.ID)
		}
	}
	if described := request.Description; described != nil && !sender.IsEnrolled() {
		// A node chooses its addresses, but its identity is that of this gateway's cluster file.
		described.Name, described.Role = sender.Name, string(sender.Role)
		described.Fingerprint, described.KeyDigest = sender.Fingerprint, sender.KeyDigest
		if config.ValidateDescription(described) == nil {
			s.registrations[sender.ID] = *described
		}
	}
	return time.Since(s.readAt) < 3*membership.SyncInterval
}

// shareContacts also asks the other gateways to register this one, because floor nodes whose files lack it refuse it until then.
func (s *membershipService) shareContacts() time.Duration {
	own := s.process.findUnregisteredDescription(s.registrar.GetRoster())
	s.mutex.Lock()
	message := floor.EncodeBody(&syncRequest{Description: own, Contacts: s.liveness.TakeDirectContacts()})
	s.mutex.Unlock()
	for _, other := range s.process.settings.Load().gateways {
		if other.ID != s.process.self.ID {
			s.process.mesh.GetPort(membershipPort).Send(link.Address{Node: other.ID, Port: membershipPort}, slices.Clone(message))
		}
	}
	return membership.SyncInterval
}

func (s *membershipService) takeRegistrations() (changes []membership.Change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if own := s.process.findUnregisteredDescription(s.registrar.GetRoster()); own != nil {
		s.registrations[s.process.self.ID] = *own
	}
	for id, described := range s.registrations {
		changes = append(changes, membership.Change{Kind: membership.ChangeRegister,
			Member: membership.Member{ID: id, Description: described}})
	}
	clear(s.registrations)
	return changes
}

// syncWithDirectory ignores failures, because the nodes repeat their descriptions and the next call finds the same changes.
func (s *membershipService) syncWithDirectory(ctx context.Context) {
	keys, err := new(s.process.secrets.Tickets.EncodeKeys(true)).NewSealer()
	if err != nil {
		return
	}
	changes := s.takeRegistrations()
	if generation := keys.GetGeneration(); generation > s.registrar.GetRoster().KeyGeneration {
		changes = append(changes, membership.Change{Kind: membership.ChangeRaiseKeyGeneration, KeyGeneration: generation})
	}
	if _, err := s.registrar.CommitChanges(ctx, changes...); err != nil {
		return
	}
	current, roster := s.process.settings.Load(), s.registrar.GetRoster()
	file := current.file
	s.mutex.Lock()
	s.readAt, s.readKeys = time.Now(), keys
	expiries := s.liveness.ListExpiries(udp.Now(), roster, file.GetMemberTimeout(),
		func(id link.NodeID) bool { return file.GetNode(id) != nil })
	s.mutex.Unlock()
	for _, expiry := range expiries {
		s.process.logger.Warn("removing a silent member", "member", config.ConvertMember(roster.GetMember(expiry.Member.ID)).Name)
	}
	if changes := append(current.listPendingRevocations(roster), expiries...); len(changes) > 0 {
		_, _ = s.registrar.CommitChanges(ctx, changes...)
	}
}
