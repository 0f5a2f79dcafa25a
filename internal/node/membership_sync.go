package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

// membershipPort, like queryPort, is above the highest worker index.
const membershipPort = 252

// syncRequest is what a node sends to one gateway at each membership.SyncInterval. It also shows that the node is alive.
type syncRequest struct {
	Known membership.Version `cbor:"1,keyasint,omitzero"`
	// Description is set by a fixed node whose record is missing or outdated.
	Description *membership.Description `cbor:"2,keyasint,omitzero"`
	// MinKeyGeneration is one more than the generation of an enrolled node's ticket keys, or 0 if it has none.
	MinKeyGeneration uint64 `cbor:"580,keyasint,omitempty"`
	// Contacts, between gateways, lists the nodes that the sender has heard since its last message.
	Contacts []link.NodeID `cbor:"4,keyasint,omitempty"`
	// Usage is what a core or relay has metered since it last sent any.
	Usage []directory.Usage `cbor:"5,keyasint,omitempty"`
	// Gateways has the certificates of the gateways that the node admits. If one is revoked, it may have forged the node's roster.
	Gateways [][32]byte `cbor:"581,keyasint,omitempty"`
	// IsAudit marks a request to another gateway than the one that the node follows. Its reply has only an Update.
	IsAudit bool `cbor:"582,keyasint,omitempty"`
}

// syncReply holds only what the node lacks.
type syncReply struct {
	// IsCurrent reports that the gateway has just read the directory.
	IsCurrent  bool               `cbor:"1,keyasint,omitempty"`
	Update     *membership.Update `cbor:"2,keyasint,omitzero"`
	TicketKeys *auth.TicketKeys   `cbor:"3,keyasint,omitzero"`
	// Moves is the result of placement.Balancer.PlanMoves for a relay.
	Moves []link.NodeID `cbor:"4,keyasint,omitempty"`
	// UnixSeconds is the time of the gateway's enrolment.Clock, or 0 if that is not set or IsCurrent is false.
	UnixSeconds uint32 `cbor:"580,keyasint,omitempty"`
	// RouteKey lets a recorder take a class from a relay, which cannot verify a route.
	RouteKey *auth.RouteKey `cbor:"581,keyasint,omitzero"`
}

// syncState is a node's side of that exchange.
type syncState struct {
	// unansweredCount counts the seconds since any reply, and outdatedCount the requests since one with IsCurrent.
	unansweredCount, outdatedCount atomic.Int32
	// ticketKeys passes an enrolled node's new keys to the goroutine of the reloads.
	ticketKeys chan *auth.TicketSealer
	// movePlans passes syncReply.Moves to a relay's workers. plannedAt is the time of the last.
	movePlans chan []link.NodeID
	plannedAt atomic.Pointer[time.Time]
	// routeKey is the last syncReply.RouteKey, or nil.
	routeKey atomic.Pointer[auth.RouteKey]
}

// startMembership precedes the start of the role. It returns false if stop or ctx is canceled before the node can serve.
func (p *process) startMembership(stop, ctx context.Context) bool {
	if p.self.Role != config.RoleGateway {
		p.mesh.HandlePort(membershipPort, p.handleSyncReply)
		p.startTask(ctx, p.followMembership)
	}
	if p.enrolled != nil {
		p.startTask(ctx, p.maintainEnrolment)
		if p.waitForMembership(stop, ctx) != nil {
			return false
		}
	}
	sendSignal(p.cacheChanges)
	p.startTask(ctx, p.saveCacheOnChange)
	return true
}

func (p *process) handleSyncReply(from link.Address, _ uint8, message []byte) bool {
	var reply syncReply
	if !p.hasRole(from.Node, config.RoleGateway) || floor.DecodeBody(message, &reply) != nil {
		return false
	}
	if p.sync.unansweredCount.Store(0); reply.IsCurrent {
		p.sync.outdatedCount.Store(0)
	}
	p.members.ApplyUpdate(reply.Update)
	previousError := p.clock.GetLocalError()
	if p.clock.SetAgreedTime(reply.UnixSeconds); previousError-p.clock.GetLocalError() > enrolment.MaxClockError {
		sendSignal(p.clockSteps)
	}
	if reply.RouteKey != nil {
		p.sync.routeKey.Store(reply.RouteKey)
	}
	if len(reply.Moves) > 0 {
		sendUnlessFull(p.sync.movePlans, reply.Moves)
	}
	if reply.TicketKeys == nil || p.enrolled == nil {
		return true
	}
	sealer, err := reply.TicketKeys.NewSealer()
	if err == nil {
		sendUnlessFull(p.sync.ticketKeys, sealer)
	}
	return err == nil
}

// followMembership asks one gateway for changes, and moves on to the next when that one is silent or reaches no quorum.
// It also asks the others in turn, so that a stolen gateway cannot withhold a revocation.
func (p *process) followMembership(ctx context.Context) error {
	const maxOutdatedCount = 2
	port, targetIndex, keySourceOffset, auditCount := p.mesh.GetPort(membershipPort), 0, 0, 0
	return repeatUntilDone(ctx, func() time.Duration {
		current, roster := p.settings.Load(), p.members.GetRoster()
		request := syncRequest{Known: roster.Version}
		if p.enrolled != nil {
			request.MinKeyGeneration = p.enrolled.minTicketGeneration.Load()
		} else {
			request.Description = p.findUnregisteredDescription(roster)
		}
		// Without a quorum the usage stays here.
		if p.sync.outdatedCount.Load() == 0 {
			request.Usage = p.usage.takeUsage()
		}
		if p.sync.outdatedCount.Add(1) > maxOutdatedCount {
			p.sync.outdatedCount.Store(1)
			targetIndex++
		}
		// A relay is already connected to the targets of its load reports.
		targets := selectReportTargets(current.gateways, p.self)
		for _, gateway := range current.gateways {
			request.Gateways = append(request.Gateways, current.nodes[gateway.ID].Fingerprint)
			if !slices.Contains(targets, gateway.ID) {
				targets = append(targets, gateway.ID)
			}
		}
		sendRequest := func(index int) {
			if len(targets) > 0 {
				port.Send(link.Address{Node: targets[index%len(targets)], Port: membershipPort}, floor.EncodeBody(&request))
			}
		}
		sendRequest(targetIndex)
		if p.enrolled != nil && roster.History != 0 && request.MinKeyGeneration <= roster.KeyGeneration {
			// The gateway has reported newer keys without sending them, so the others are asked in turn.
			keySourceOffset, request.Usage = keySourceOffset+1, nil
			sendRequest(targetIndex + keySourceOffset)
		}
		if auditCount++; len(targets) > 1 {
			request = syncRequest{Known: request.Known, Gateways: request.Gateways, IsAudit: true}
			sendRequest(targetIndex + 1 + auditCount%(len(targets)-1))
		}
		return membership.SyncInterval
	})
}

// findUnregisteredDescription returns the description of this fixed node, or nil if roster has it.
func (p *process) findUnregisteredDescription(roster *membership.Roster) *membership.Description {
	described := p.settings.Load().file.GetNode(p.self.ID).GetDescription()
	if member := roster.GetMember(p.self.ID); member != nil && member.Status == membership.StatusActive && member.Description == described {
		return nil
	}
	return &described
}
