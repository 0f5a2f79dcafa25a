package node

import (
	"fmt"
	"time"
)

// findCredentialProblems returns what keeps browsers or the sign-in's users out, but not the operator's commands.
func (p *process) findCredentialProblems(now time.Time) (problems []string) {
	public := p.settings.Load().publicCertificate
	if public != nil && (now.Before(public.Leaf.NotBefore) || now.After(public.Leaf.NotAfter)) {
		problems = append(problems, fmt.Sprintf("tls_certificate is valid only from %s to %s",
			public.Leaf.NotBefore.Format(time.RFC3339), public.Leaf.NotAfter.Format(time.RFC3339)))
	}
	if p.tokens.LacksKeySet() {
		problems = append(problems, "no key has been fetched from jwks_url; its log has the cause")
	}
	return problems
}
