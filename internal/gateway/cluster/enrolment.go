package cluster

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/membership"
)

// describeRefusal returns nil for 0.
func describeRefusal(refusal membership.Refusal) error {
	refuseToken := func(message string) error {
		return httpapi.NewError(http.StatusUnauthorized, api.CodeInvalidToken, "%s", message)
	}
	switch refusal {
	case 0:
		return nil
	case membership.RefusalTokenUnknown:
		return refuseToken("this cluster has no such join token; create one with `classroom join-token create`")
	case membership.RefusalTokenExpired:
		return refuseToken("the join token has expired")
	case membership.RefusalTokenRevoked:
		return refuseToken("the join token has been revoked")
	case membership.RefusalTokenRole:
		return refuseToken("the join token is for nodes of another role")
	case membership.RefusalMemberRevoked:
		return httpapi.NewError(http.StatusForbidden, api.CodeForbidden, "this node has been revoked")
	case membership.RefusalMemberLeft:
		return httpapi.NewError(http.StatusForbidden, api.CodeRemoved, "a node with this key has left the cluster; enrol with a new key")
	case membership.RefusalMemberUnknown:
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "the node is no member of this cluster")
	case membership.RefusalFull:
		return httpapi.NewError(http.StatusConflict, api.CodeRefused, "the directory has reached its limit of nodes or join tokens")
	}
	return httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "the directory refused the change as invalid")
}

// commitMembership without changes makes the gateway's roster current.
func (s *Service) commitMembership(ctx context.Context, changes ...membership.Change) error {
	refusal, err := s.config.Members.CommitChanges(ctx, changes...)
	if err != nil {
		return httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"the membership needs a quorum of floor control: %s", err)
	}
	return describeRefusal(refusal)
}

// EnrolNode renews the certificate of an unchanged member without floor control.
func (s *Service) EnrolNode(ctx context.Context, request enrolment.Request) (reply enrolment.Reply, err error) {
	statement, publicKey, err := request.OpenStatement()
	if err != nil {
		return reply, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "invalid enrolment: %s", err)
	}
	requested := membership.Member{Description: statement.Description, TokenID: statement.TokenID}
	if statement.IsLeaving {
		return reply, s.removeLeavingNode(ctx, &requested)
	}
	member := s.config.Members.GetRoster().FindMemberByKey(requested.KeyDigest)
	if member == nil || member.Status != membership.StatusActive || member.Description != requested.Description {
		if member, err = s.admitNode(ctx, &request, &requested); err != nil {
			return reply, err
		}
	}
	cluster, secrets := s.fleet.GetCluster(), s.config.Secrets
	reply = enrolment.Reply{ID: member.ID, Authority: secrets.AuthorityCertificate, Floor: cluster.Floor}
	reply.Revision = s.config.Members.GetRoster().Revision
	for _, node := range cluster.GetNodes(config.RoleGateway) {
		reply.Gateways = append(reply.Gateways, membership.Member{ID: node.ID, Description: node.GetDescription()})
	}
	reply.Chain, err = auth.IssueMemberChain(&secrets.Certificate, member.ID, member.Role, publicKey, s.store.Clock.GetTime())
	return reply, err
}

func (s *Service) removeLeavingNode(ctx context.Context, leaving *membership.Member) error {
	if _, err := s.readRoster(ctx); err != nil || s.config.Members.GetRoster().FindMemberByKey(leaving.KeyDigest) == nil {
		return err
	}
	return s.commitMembership(ctx, membership.Change{Kind: membership.ChangeLeave, Member: *leaving})
}

// readRoster returns a roster with every change that was committed before the call. Concurrent callers share their reads, so
// unauthenticated requests cannot fill the directory's log.
func (s *Service) readRoster(ctx context.Context) (*membership.Roster, error) {
	// The first read may have begun before the call.
	for range 2 {
		if _, err, _ := s.statusCalls.Do("roster", func() (any, error) {
			return nil, s.commitMembership(context.WithoutCancel(ctx))
		}); err != nil {
			return nil, err
		}
	}
	return s.config.Members.GetRoster(), nil
}

// admitNode requires the signature of a token, unless the node's own key is in the roster.
func (s *Service) admitNode(ctx context.Context, request *enrolment.Request, requested *membership.Member) (*membership.Member, error) {
	change := membership.Change{Kind: membership.ChangeEnrol, Member: *requested}
	if !request.HasTokenSignature(s.config.Members.GetRoster().GetToken(requested.TokenID)) {
		roster, err := s.readRoster(ctx)
		if err != nil {
			return nil, err
		}
		if !request.HasTokenSignature(roster.GetToken(requested.TokenID)) {
			if roster.FindMemberByKey(requested.KeyDigest) == nil {
				return nil, describeRefusal(membership.RefusalTokenUnknown)
			}
			change.Member.TokenID = 0
		}
	}
	regions := map[string]bool{}
	for _, node := range s.fleet.GetCluster().Nodes {
		if node.IsEnrolled() {
			continue
		}
		regions[node.Region] = true
		if node.ID >= membership.FirstEnrolledID {
			change.ReservedIDs = append(change.ReservedIDs, node.ID)
		}
	}
	// A misspelled region would get no viewers.
	if !regions[requested.Region] {
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "region is %q, expected one of the cluster file's: %v",
			requested.Region, slices.Sorted(maps.Keys(regions)))
	}
	if err := s.commitMembership(ctx, change); err != nil {
		return nil, err
	}
	member := s.config.Members.GetRoster().FindMemberByKey(requested.KeyDigest)
	if member == nil {
		return nil, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"the directory has lost the enrolment; repeat the request")
	}
	return member, describeRefusal(member.CheckReturn(requested.Role))
}
