package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"zuhra.academy/classroom/internal/api"
)

type joinTokenCommand struct {
	configFlag
	Create createJoinTokenCommand `cmd:"" help:"Print a new token. Any number of nodes can enrol with it."`
	List   listJoinTokensCommand  `cmd:"" help:"List the tokens, without their secrets."`
	Revoke revokeJoinTokenCommand `cmd:"" help:"Refuse further enrolments with a token. Its nodes stay."`
}

type createJoinTokenCommand struct {
	Role     string        `enum:"relay,core" default:"relay" help:"One of ${enum}."`
	Lifetime time.Duration `default:"24h" help:"Time during which nodes can enrol."`
}

func (c *createJoinTokenCommand) Run(ctx context.Context, parent *joinTokenCommand) error {
	if c.Lifetime < time.Second || c.Lifetime > api.MaxJoinTokenLifetime {
		return fmt.Errorf("--lifetime is %v, expected 1s to %v", c.Lifetime, api.MaxJoinTokenLifetime)
	}
	return parent.callGateway(func(apiClient *api.Client) error {
		token, err := apiClient.CreateJoinToken(ctx, api.JoinTokenRequest{Role: c.Role, LifetimeSeconds: uint32(c.Lifetime.Seconds())})
		if err == nil {
			fmt.Fprintf(os.Stderr, "Token %s enrols %ss until %s.\n", token.ID, token.Role, token.ExpiresAt.Format(time.RFC3339))
			fmt.Println(token.Secret)
		}
		return err
	})
}

type listJoinTokensCommand struct{}

func (listJoinTokensCommand) Run(ctx context.Context, parent *joinTokenCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error {
		list, err := apiClient.GetMembership(ctx)
		if err != nil {
			return err
		}
		rows := []string{"TOKEN\tROLE\tSTATUS\tEXPIRY"}
		for _, token := range list.Tokens {
			status := "valid"
			if token.IsRevoked {
				status = "revoked"
			} else if !time.Now().Before(token.ExpiresAt) {
				status = "expired"
			}
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s", token.ID, token.Role, status, token.ExpiresAt.Format(time.RFC3339)))
		}
		return printTable(rows)
	})
}

type revokeJoinTokenCommand struct {
	ID string `arg:"" help:"ID of the token."`
}

func (c *revokeJoinTokenCommand) Run(ctx context.Context, parent *joinTokenCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error { return apiClient.RevokeJoinToken(ctx, c.ID) })
}

type memberCommand struct {
	configFlag
	List    listMembersCommand    `cmd:"" help:"List the members, and the nodes that have lately left."`
	Revoke  revokeMemberCommand   `cmd:"" help:"Disconnect an enrolled node for good, and revoke its join token."`
	Confirm confirmMembersCommand `cmd:"" help:"Confirm the members and join tokens after a restore."`
}

type listMembersCommand struct{}

func (listMembersCommand) Run(ctx context.Context, parent *memberCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error {
		list, err := apiClient.GetMembership(ctx)
		if err != nil {
			return err
		}
		rows := []string{"NODE\tREGION\tMACHINE\tSTATUS\tSINCE\tTOKEN"}
		for _, m := range list.Members {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s",
				m.Name, m.Region, m.Machine, m.Status, m.ChangedAt.Format(time.RFC3339), cmp.Or(m.TokenID, "-")))
		}
		return printTable(rows)
	})
}

type revokeMemberCommand struct {
	Node      string `arg:"" help:"Name of an enrolled node."`
	KeepToken bool   `help:"Leave its join token valid, although the machine can enrol again with it."`
}

func (c *revokeMemberCommand) Run(ctx context.Context, parent *memberCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error {
		revoked, err := apiClient.RevokeMember(ctx, c.Node)
		if err != nil || c.KeepToken {
			return err
		}
		// The directory forgets a token a month after its expiry.
		err = apiClient.RevokeJoinToken(ctx, revoked.TokenID)
		if refusal, isRefusal := errors.AsType[*api.Error](err); err != nil && (!isRefusal || refusal.Code != api.CodeNotFound) {
			return err
		}
		fmt.Printf("Revoked %s and its join token %s. Check the token's other nodes with `classroom member list`.\n",
			revoked.Name, revoked.TokenID)
		return nil
	})
}

type confirmMembersCommand struct{}

func (confirmMembersCommand) Run(ctx context.Context, parent *memberCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error { return apiClient.ConfirmMembership(ctx) })
}
