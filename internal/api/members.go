package api

import (
	"context"
	"net/http"
	"net/netip"
	"time"

	"zuhra.academy/classroom/internal/credential"
	"zuhra.academy/classroom/internal/link"
)

// Paths of the operations on the membership.
const (
	JoinTokensPath   = "/v1/join-tokens"
	MembersPath      = "/v1/members"
	ConfirmationPath = MembersPath + "/confirmation"
)

// MaxJoinTokenLifetime bounds JoinTokenRequest.LifetimeSeconds.
const MaxJoinTokenLifetime = 366 * 24 * time.Hour

// JoinTokenRequest asks for a token with which nodes of Role can enrol.
type JoinTokenRequest struct {
	Role            string `json:"role"`
	LifetimeSeconds uint32 `json:"lifetime_seconds"`
}

// JoinToken describes an enrolment token. Only the reply to its creation has Secret.
type JoinToken struct {
	ID        string    `json:"id"`
	Role      string    `json:"role"`
	ExpiresAt time.Time `json:"expires_at"`
	IsRevoked bool      `json:"is_revoked"`
	Secret    string    `json:"secret,omitempty"`
}

// Member is a node that is a member, or lately was one.
type Member struct {
	ID        link.NodeID `json:"id"`
	Name      string      `json:"name"`
	Role      string      `json:"role"`
	Region    string      `json:"region"`
	Machine   string      `json:"machine"`
	Status    string      `json:"status"`
	ChangedAt time.Time   `json:"changed_at"`
	// MediaAddress is where clients reach a core or relay, whose certificate has Fingerprint.
	MediaAddress netip.AddrPort         `json:"media_address,omitzero"`
	Fingerprint  credential.Fingerprint `json:"fingerprint"`
	// TokenID is empty for a node of the cluster file.
	TokenID string `json:"token_id,omitempty"`
}

// Membership is the directory's list of members and tokens.
type Membership struct {
	Members []Member    `json:"members"`
	Tokens  []JoinToken `json:"tokens"`
}

// CreateJoinToken returns a new token with its Secret.
func (c *Client) CreateJoinToken(ctx context.Context, request JoinTokenRequest) (token JoinToken, err error) {
	err = c.sendRequest(ctx, http.MethodPost, JoinTokensPath, request, &token)
	return token, err
}

// RevokeJoinToken stops further enrolments with a token. The nodes that have used it stay.
func (c *Client) RevokeJoinToken(ctx context.Context, id string) error {
	return c.sendRequest(ctx, http.MethodDelete, JoinTokensPath+"/"+escapeSegment(id), nil, &struct{}{})
}

// GetMembership needs a quorum of the directory.
func (c *Client) GetMembership(ctx context.Context) (list Membership, err error) {
	err = c.sendRequest(ctx, http.MethodGet, MembersPath, nil, &list)
	return list, err
}

// RevokeMember ends the connections of an enrolled node, and refuses its key from then on.
func (c *Client) RevokeMember(ctx context.Context, name string) (revoked Member, err error) {
	err = c.sendRequest(ctx, http.MethodDelete, MembersPath+"/"+escapeSegment(name), nil, &revoked)
	return revoked, err
}

// ConfirmMembership states that an operator has checked the members and tokens after a restore.
func (c *Client) ConfirmMembership(ctx context.Context) error {
	return c.sendRequest(ctx, http.MethodPost, ConfirmationPath, nil, &struct{}{})
}

// PostJSON sends body to path and decodes the answer into reply, for an operation whose types are in another package.
func (c *Client) PostJSON(ctx context.Context, path string, body, reply any) error {
	return c.sendRequest(ctx, http.MethodPost, path, body, reply)
}
