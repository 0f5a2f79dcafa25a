package api

import (
	"context"
	"net/http"
	"net/netip"

	"zuhra.academy/classroom/internal/link"
)

// TicketStatusPath tells a client that no node serves whether its session can continue.
const TicketStatusPath = "/v1/ticket-status"

// TicketStatusRequest is the body of POST /v1/ticket-status.
type TicketStatusRequest struct {
	// Ticket is the session's newest.
	Ticket string `json:"ticket"`
	// JoinTicket is that of the join reply. A gateway that has missed a key rotation can open only this one.
	JoinTicket string `json:"join_ticket,omitempty"`
	// Session ends with the ID of the gateway that issued JoinTicket.
	Session uint64 `json:"session,string,omitempty"`
	// Nodes selects TicketStatus.Addresses.
	Nodes []link.NodeID `json:"nodes,omitempty"`
}

// TicketStatus is the reply to a TicketStatusRequest.
type TicketStatus struct {
	// IsAccepted is set if either ticket is valid.
	IsAccepted   bool          `json:"accepted"`
	RevokedNodes []link.NodeID `json:"revoked_nodes,omitempty"`
	// Addresses has the UDP and TCP address of each requested core and relay, if IsAccepted.
	Addresses map[link.NodeID]netip.AddrPort `json:"addresses,omitempty"`
	// RelayNotice, if IsAccepted, is a wire.ChunkNotice with current relays. One that the request lists has no address.
	RelayNotice []byte `json:"relay_notice,omitempty"`
}

// GetTicketStatus returns the first answer of any of gateways, which it asks as JoinAny does.
func GetTicketStatus(ctx context.Context, gateways []*Client, request TicketStatusRequest) (TicketStatus, error) {
	status, _, err := askAny(ctx, gateways, func(ctx context.Context, gateway *Client) (status TicketStatus, err error) {
		err = gateway.sendRequest(ctx, http.MethodPost, TicketStatusPath, request, &status)
		return status, err
	})
	return status, err
}
