package gateway

import (
	"regexp"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestTURNCredentialsOfAWHEPPlayerExpireAndContinueNoSession(t *testing.T) {
	f := newFixture(t)
	if links := requireValue(f.Joins.ListTURNLinks("u1")); len(links) > 0 {
		t.Errorf("without turn, the links are %q, expected none", links)
	}
	cluster := f.config.Cluster.Clone()
	cluster.HasTURN = true
	for _, gateway := range cluster.GetNodes(config.RoleGateway) {
		gateway.PublicURL = "https://" + gateway.Region + ".test"
	}
	f.Fleet.SetCluster(cluster)
	links := requireValue(f.Joins.ListTURNLinks("u1"))
	pattern := regexp.MustCompile(`^<turns:north.test:443\?transport=tcp>; rel="ice-server"; username="(.+)"; credential="(.+)"$`)
	fields := pattern.FindStringSubmatch(links[0])
	if len(links) != 1 || fields == nil || fields[2] != f.config.Tickets.GetICEPassword(fields[1]) {
		t.Fatalf("the links are %q, expected only this gateway with a ticket and its password", links)
	}
	ticket := requireValue(f.config.Tickets.Open(fields[1], time.Now()))
	if ticket.Identity.User != "u1" || ticket.Identity.Class.ID != 0 || ticket.Certificate == (auth.FingerprintPrefix{}) ||
		time.Until(ticket.Expiry) > auth.TicketLifetime+time.Minute {
		t.Errorf("the ticket is %+v, expected an expiring one of u1 with a certificate and without a class", ticket)
	}
	request := api.Request{Token: f.signToken("physics", auth.RoleStudent), Fingerprint: clientFingerprint, Region: "south"}
	if urls := requireValue(f.api.Join(t.Context(), request)).TURNURLs; len(urls) != 2 || urls[0] != "turns:south.test:443?transport=tcp" {
		t.Errorf("a join in south has the TURN URLs %q, expected that of south and the other", urls)
	}
}
