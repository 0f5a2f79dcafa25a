package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/participant"
)

const (
	// maxRejoinDelay spreads the join requests of a shard's clients, which are all dismissed at once.
	maxRejoinDelay = 2 * time.Second
	rejoinTimeout  = 20 * time.Second
)

// ErrRejoining is returned by a request that is waiting at DismissalRolledBack, or is made before the client has joined again.
// The former may have taken effect. The client remains usable.
var ErrRejoining = errors.New("floor control has been restored or recovered, and the client is joining again")

// currentParticipant is the endpoint's link.Machine. A rejoin replaces Participant.
type currentParticipant struct{ *participant.Participant }

// rejoinState is what a new session needs after DismissalRolledBack.
type rejoinState struct {
	// reply is shared with the endpoint, which dials with its ticket.
	reply        *JoinReply
	fingerprint  Fingerprint
	video        VideoPreference
	isInProgress bool
	// reportedMutes is the last argument of Options.OnMutes.
	reportedMutes [SlotCount]bool
}

// startRejoin reports whether a session that has ended will be replaced. A teacher's is not, because it could take the class
// from a newer one.
func (c *Client) startRejoin(now Instant) bool {
	c.rejoin.isInProgress = len(c.gateways) > 0 && c.identity.Role != auth.RoleTeacher &&
		c.participant.GetStatus(now).Dismissal == DismissalRolledBack
	if c.rejoin.isInProgress {
		ticket, proof := c.rejoin.reply.Ticket, c.rejoin.reply.RejoinProof
		go func() {
			reply := c.requestRejoin(ticket, proof)
			// The call fails only if the client has closed.
			_ = c.callParticipant(context.Background(), func(Instant) { c.finishRejoin(reply) })
		}()
	}
	return c.rejoin.isInProgress
}

// requestRejoin returns nil if a gateway refuses the token, or the client closes.
func (c *Client) requestRejoin(ticket, proof string) *JoinReply {
	request := api.Request{Token: c.gateways[0].AdminToken, Fingerprint: c.rejoin.fingerprint, Region: c.options.Region}
	request.Class, request.RejoinTicket, request.RejoinProof = c.GetClass().Name, ticket, proof
	for {
		if _, err := receiveValue(c.session, c, time.After(rand.N(maxRejoinDelay))); err != nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(c.session, rejoinTimeout)
		reply, _, err := api.RejoinAny(ctx, c.gateways, request, new(c.GetClass().LogEpoch))
		cancel()
		if err == nil {
			return reply
		}
		refusal, isRefusal := errors.AsType[*GatewayError](err)
		if isRefusal && refusal.Status < http.StatusInternalServerError && refusal.Status != http.StatusTooManyRequests {
			return nil
		}
	}
}

func (c *Client) finishRejoin(reply *JoinReply) {
	c.rejoin.isInProgress = false
	if reply == nil || reply.Class.GetOriginID() != c.class.GetOriginID() {
		output{c}.reportPhase(PhaseEnded)
		return
	}
	c.mutex.Lock()
	c.identity.Session, c.class = reply.Identity.Session, reply.Class
	c.mutex.Unlock()
	*c.rejoin.reply = *reply
	// The new participant reports only differences from a stage without mutes.
	if unmuted := [SlotCount]bool{}; c.rejoin.reportedMutes != unmuted {
		output{c}.HandleMutes(0, unmuted)
	}
	c.startParticipant()
}
