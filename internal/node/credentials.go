package node

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/membership"
)

// findCredentialProblems returns what keeps browsers, the sign-in's users or nodes out, but not the operator's commands.
func (p *process) findCredentialProblems(now time.Time) (problems []string) {
	public := p.settings.Load().publicCertificate
	if public != nil && (now.Before(public.Leaf.NotBefore) || now.After(public.Leaf.NotAfter)) {
		problems = append(problems, fmt.Sprintf("tls_certificate is valid only from %s to %s",
			public.Leaf.NotBefore.Format(time.RFC3339), public.Leaf.NotAfter.Format(time.RFC3339)))
	}
	if p.tokens.LacksKeySet() {
		problems = append(problems, "no key has been fetched from jwks_url; its log has the cause")
	}
	if difference := p.clock.GetLocalError(); difference != 0 {
		problems = append(problems, fmt.Sprintf("the clock differs from that of floor control by %v", difference.Round(time.Second)))
	}
	if p.enrolled != nil && p.enrolled.getCertificateAge(p.clock) > 2*renewalAge {
		problems = append(problems, "no gateway has renewed the certificate for two days; the node's log has the cause")
	}
	if failure := p.cacheFailure.Load(); failure != nil {
		problems = append(problems, "the membership cannot be cached: "+*failure)
	}
	return append(problems, p.findMembershipProblems()...)
}

// findMembershipProblems compares this node's files with the roster.
func (p *process) findMembershipProblems() (problems []string) {
	current := p.settings.Load()
	if p.self.Role != config.RoleGateway {
		// A gateway that has lost its cache cannot tell a deleted node from one that it has yet to learn of, and only lets it expire.
		for index := range current.file.Nodes {
			node := &current.file.Nodes[index]
			if member := current.roster.GetMember(node.ID); member != nil && member.Status == membership.StatusExpired {
				problems = append(problems, fmt.Sprintf("the cluster file still admits %s, which that of a gateway lacks", node.Name))
			}
		}
		return problems
	}
	for _, name := range current.listRevokedEntries(current.roster) {
		problems = append(problems, fmt.Sprintf("the cluster file lists %s, whose certificate is revoked; "+
			"distribute the current file, or delete the entry and add a new node", name))
	}
	if p.secrets.Tickets.GetGeneration() < current.roster.KeyGeneration {
		problems = append(problems, "ticket.key is older than one that a gateway has loaded, so enrolled nodes get no keys there")
	}
	return problems
}
