package cluster

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/membership"
)

const maxJoinTokenLifetimeSeconds = uint32(api.MaxJoinTokenLifetime / time.Second)

// CreateJoinToken returns a new token with which relays or cores enrol. The directory stores only its public key.
func (s *Service) CreateJoinToken(ctx context.Context, request api.JoinTokenRequest) (api.JoinToken, error) {
	if role := config.Role(request.Role); role != config.RoleRelay && role != config.RoleCore {
		return api.JoinToken{}, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`field "role" is %q, expected relay or core`, role)
	}
	if request.LifetimeSeconds == 0 || request.LifetimeSeconds > maxJoinTokenLifetimeSeconds {
		return api.JoinToken{}, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`field "lifetime_seconds" is %d, expected 1 to %d`, request.LifetimeSeconds, maxJoinTokenLifetimeSeconds)
	}
	secret := enrolment.NewToken(auth.GetFingerprint(s.config.Secrets.AuthorityCertificate))
	token := membership.Token{
		ID: enrolment.GetTokenID(secret.GetPublicKey()), Role: request.Role, PublicKey: secret.GetPublicKey(),
		ExpiryUnixSeconds: uint32(s.store.Clock.GetTime().Unix()) + request.LifetimeSeconds,
	}
	created := describeJoinToken(&token)
	created.Secret = secret.Encode()
	return created, s.commitMembership(ctx, membership.Change{Kind: membership.ChangeCreateToken, Token: token})
}

func describeJoinToken(token *membership.Token) api.JoinToken {
	return api.JoinToken{
		ID: enrolment.FormatTokenID(token.ID), Role: token.Role, IsRevoked: token.IsRevoked,
		ExpiresAt: time.Unix(int64(token.ExpiryUnixSeconds), 0).UTC(),
	}
}

func describeMember(member *membership.Member) api.Member {
	node := config.ConvertMember(member)
	described := api.Member{
		ID: member.ID, Name: node.Name, Role: member.Role, Region: member.Region, Machine: member.Machine,
		MediaAddress: node.GetPublicMediaAddress(), Fingerprint: node.Fingerprint,
		Status: member.Status.String(), ChangedAt: time.Unix(int64(member.ChangedUnixSeconds), 0).UTC(),
	}
	if member.IsEnrolled() {
		described.TokenID = enrolment.FormatTokenID(member.TokenID)
	}
	return described
}

// RevokeJoinToken ends the use of a join token for further enrolments.
func (s *Service) RevokeJoinToken(ctx context.Context, request *http.Request) (any, error) {
	roster, err := s.readRoster(ctx)
	if err != nil {
		return nil, err
	}
	id, err := strconv.ParseUint(request.PathValue("name"), 16, 64)
	if err != nil || roster.GetToken(id) == nil {
		return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "the cluster has no join token with the ID %.20q",
			request.PathValue("name"))
	}
	return struct{}{}, s.commitMembership(ctx, membership.Change{Kind: membership.ChangeRevokeToken, Token: membership.Token{ID: id}})
}

// GetMembership lists the members and the join tokens, with every committed change.
func (s *Service) GetMembership(ctx context.Context, _ *http.Request) (any, error) {
	roster, err := s.readRoster(ctx)
	if err != nil {
		return nil, err
	}
	list := api.Membership{Members: []api.Member{}, Tokens: []api.JoinToken{}}
	for index := range roster.Members {
		list.Members = append(list.Members, describeMember(&roster.Members[index]))
	}
	for index := range roster.Tokens {
		list.Tokens = append(list.Tokens, describeJoinToken(&roster.Tokens[index]))
	}
	return list, nil
}

// RevokeMember excludes an enrolled node, which the path names by its name or ID.
func (s *Service) RevokeMember(ctx context.Context, request *http.Request) (any, error) {
	name := request.PathValue("name")
	if node, err := s.fleet.GetCluster().FindNode("", name); err == nil && !node.IsEnrolled() {
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			"%s is in the cluster file; delete its entry to revoke it",
			name)
	}
	roster, err := s.readRoster(ctx)
	if err != nil {
		return nil, err
	}
	for _, member := range roster.Members {
		if member.IsEnrolled() && (config.ConvertMember(&member).Name == name || strconv.Itoa(int(member.ID)) == name) {
			member.Status = membership.StatusRevoked
			return describeMember(&member), s.commitMembership(ctx, membership.Change{Kind: membership.ChangeRevoke, Member: member})
		}
	}
	return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "the cluster has no enrolled node %q", name)
}

// ConfirmMembership records that an operator has checked the membership after a rollback.
func (s *Service) ConfirmMembership(ctx context.Context, _ *http.Request) (any, error) {
	return struct{}{}, s.commitMembership(ctx, membership.Change{Kind: membership.ChangeConfirm})
}

// findMembershipProblems reports an unconfirmed restore, and the fixed members that this gateway's cluster file lacks.
func (s *Service) findMembershipProblems(cluster *config.Cluster) (problems []string) {
	if s.config.Members == nil {
		return nil
	}
	roster := s.config.Members.GetRoster()
	if roster.UnconfirmedUnixSeconds != 0 {
		problems = append(problems, fmt.Sprintf("the directory was rolled back, so revocations after %s may be lost; "+
			"check `classroom member list`, then run `classroom member confirm`",
			time.Unix(int64(roster.UnconfirmedUnixSeconds), 0).UTC().Format(time.RFC3339)))
	}
	for index := range roster.Members {
		if member := &roster.Members[index]; !member.IsEnrolled() && member.Status == membership.StatusActive &&
			cluster.GetNode(member.ID) == nil {
			problems = append(problems, fmt.Sprintf("%s is a member, but the cluster file of %s lacks it", member.Name, s.fleet.Self.Name))
		}
	}
	return problems
}
