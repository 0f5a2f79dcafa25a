package client

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/api"
)

// ticketStatusTimeout ends a request before the participant asks for the next.
const ticketStatusTimeout = 10 * time.Second

// checkTicket implements participant.Config.CheckTicket.
func (c *Client) checkTicket(joinTicket string) {
	requester, request := c.participant.Participant, api.TicketStatusRequest{Ticket: c.rejoin.reply.Ticket, JoinTicket: joinTicket}
	request.Session, request.Nodes = c.rejoin.reply.Identity.Session, api.ListNodes(c.rejoin.reply)
	go func() {
		ctx, cancel := context.WithTimeout(c.session, ticketStatusTimeout)
		defer cancel()
		if status, err := api.GetTicketStatus(ctx, c.statusGateways, request); err == nil {
			// The call fails only if the client has closed.
			_ = c.callParticipant(c.session, func(now Instant) {
				requester.HandleTicketStatus(now, status.IsAccepted, status.RevokedNodes)
				requester.HandleRelayNotice(now, status.RelayNotice)
				if api.AddAlternateAddresses(c.rejoin.reply, status.Addresses) {
					requester.RestartUnansweredDials(now)
				}
			})
		}
	}()
}

func (c *Client) listStatusGateways(reply *JoinReply) (gateways []*api.Client) {
	if len(c.gateways) > 0 {
		return c.gateways
	}
	urls := c.options.FallbackGatewayURLs
	if len(urls) == 0 {
		urls = reply.GatewayURLs
	}
	for _, url := range urls {
		gateways = append(gateways, &api.Client{GatewayURL: url, HTTPClient: c.options.HTTPClient})
	}
	return gateways
}
