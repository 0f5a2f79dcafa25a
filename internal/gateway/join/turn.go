package join

import (
	"fmt"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// maxWHEPTURNCount is the number of TURN servers that a WHEP player gets. It tries all at once.
const maxWHEPTURNCount = 2

// ListTURNLinks returns the values of the Link header (RFC 9725, section 4.6) that give a WHEP player of user its TURN servers. That is
// this gateway if it has a public URL, because the session ends with it anyway. The credentials are a ticket that opens no
// connection to a node.
func (s *Service) ListTURNLinks(user class.UserID) (links []string, err error) {
	urls := s.fleet.SelectTURNURLs(s.fleet.Self.Region)
	if len(urls) == 0 {
		return nil, nil
	}
	if self := s.fleet.GetCluster().GetNode(s.fleet.Self.ID); self != nil && self.PublicURL != "" {
		urls = []string{self.GetTURNURL()}
	}
	ticket, err := s.tokens.Tickets.Seal(auth.Ticket{
		Identity: link.Identity{Role: link.RoleStudent, User: user}, Expiry: s.store.Clock.GetTime().Add(auth.TicketLifetime),
		// No certificate has this prefix. A ticket without one would pass for that of a dismissal.
		Certificate: auth.FingerprintPrefix{1},
	})
	if err != nil {
		return nil, fmt.Errorf("seal the ticket for TURN: %w", err)
	}
	for _, url := range urls[:min(len(urls), maxWHEPTURNCount)] {
		links = append(links, fmt.Sprintf(`<%s>; rel="ice-server"; username="%s"; credential="%s"`, url, ticket,
			s.tokens.Tickets.GetICEPassword(ticket)))
	}
	return links, nil
}
