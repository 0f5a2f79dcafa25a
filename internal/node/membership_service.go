package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

// membershipService is a gateway's side of the membership. It reads the directory, answers each syncRequest, registers fixed nodes
// and removes silent ones.
type membershipService struct {
	process   *process
	registrar *enrolment.Registrar
	// planMoves is gateway.Gateway.PlanMoves. It is set before the mesh starts.
	planMoves func(relay link.NodeID) []link.NodeID

	mutex    sync.Mutex
	liveness membership.Liveness
	// registrations holds the descriptions that fixed nodes have sent since the last read.
	registrations map[link.NodeID]membership.Description
	readAt        time.Time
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
	p.startTask(ctx, func(ctx context.Context) error { return p.storeUsage(ctx, directory) })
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
	reply := syncReply{IsCurrent: s.recordRequest(sender, &request)}
	if sender.Role == config.RoleGateway {
		return true
	}
	p.usage.addUsage(request.Usage...)
	reply.Update, reply.Moves = p.members.GetRoster().NewUpdate(request.Known), s.planMoves(sender.ID)
	if sender.IsEnrolled() && request.TicketKeyDigest != p.secrets.Tickets.GetKeyDigest() {
		reply.TicketKeys = new(p.secrets.Tickets.EncodeKeys(sender.Role == config.RoleCore))
	}
	p.mesh.GetPort(membershipPort).Send(from, floor.EncodeBody(&reply))
	return true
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

func (s *membershipService) shareContacts() time.Duration {
	s.mutex.Lock()
	message := floor.EncodeBody(&syncRequest{Contacts: s.liveness.TakeDirectContacts()})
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

// syncWithDirectory ignores failures, because the nodes repeat their descriptions and the next call finds the same expiries.
func (s *membershipService) syncWithDirectory(ctx context.Context) {
	if _, err := s.registrar.CommitChanges(ctx, s.takeRegistrations()...); err != nil {
		return
	}
	file, roster := s.process.settings.Load().file, s.registrar.GetRoster()
	s.mutex.Lock()
	s.readAt = time.Now()
	expiries := s.liveness.ListExpiries(udp.Now(), roster, file.GetMemberTimeout(),
		func(id link.NodeID) bool { return file.GetNode(id) != nil })
	s.mutex.Unlock()
	for _, expiry := range expiries {
		s.process.logger.Warn("removing a silent member", "member", config.ConvertMember(roster.GetMember(expiry.Member.ID)).Name)
	}
	if len(expiries) > 0 {
		_, _ = s.registrar.CommitChanges(ctx, expiries...)
	}
}
