package node

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

func TestNodeWithAWrongClockIssuesAndChecksTicketsByTheAgreedTime(t *testing.T) {
	const gatewayID = 2
	for _, clockError := range []time.Duration{-13 * time.Hour, 13 * time.Hour} {
		agreedTime := time.Now().Add(-clockError)
		p := newTestProcess(config.RoleRelay,
			newTestRoster(newTestNode(1, config.RoleCore, 1), newTestNode(gatewayID, config.RoleGateway, 2)))
		p.secrets, p.members = &config.Secrets{Tickets: relayKeys}, enrolment.NewFollower(&membership.Roster{})
		p.clock = &p.members.Clock
		p.handleSyncReply(link.Address{Node: gatewayID}, membershipPort,
			floor.EncodeBody(&syncReply{UnixSeconds: uint32(agreedTime.Unix())}))
		identity := presentTicket(t, "Amina").Identity
		renewal, _ := p.renewCredentials(&identity)
		ticket, err := wholeKeys.Open(renewal.Ticket, agreedTime)
		if err != nil || ticket.Expiry.Sub(agreedTime.Add(auth.TicketLifetime)).Abs() > time.Minute {
			t.Errorf("clock error %v: the renewed ticket has the expiry %v and the error %v", clockError, ticket.Expiry, err)
		}
		for remainingTime, isValid := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
			sealed, _ := wholeKeys.Seal(auth.Ticket{Identity: identity, Expiry: agreedTime.Add(remainingTime)})
			if _, err := p.openTicket(sealed); (err == nil) != isValid {
				t.Errorf("clock error %v: a ticket with %v left has the error %v", clockError, remainingTime, err)
			}
		}
		if problems := p.findCredentialProblems(time.Now()); len(problems) != 1 {
			t.Errorf("clock error %v: problems = %q, expected one about the clock", clockError, problems)
		}
	}
}

func TestMemberKeepsTheCertificateThatExpiresLast(t *testing.T) {
	now, id := time.Now(), membership.FirstEnrolledID
	authority, _ := auth.NewAuthority(now)
	gateway, _ := auth.NewNodeCertificate(authority, 1, now)
	identity, err := enrolment.LoadIdentity(t.TempDir() + "/identity.json")
	if err != nil {
		t.Fatal(err)
	}
	own, _ := identity.GetMediaCertificate()
	e := &enrolledNode{JoinOptions: JoinOptions{Token: enrolment.NewToken(auth.GetFingerprint(authority.Leaf.Raw))}, identity: identity}
	for _, step := range []struct{ issuedAge, expectedAge time.Duration }{
		{48 * time.Hour, 48 * time.Hour}, {240 * time.Hour, 48 * time.Hour}, {0, 0},
	} {
		chain, _ := auth.IssueMemberChain(&gateway, id, "relay", own.Leaf.PublicKey, now.Add(-step.issuedAge))
		err := e.adoptReply(&enrolment.Reply{ID: id, Authority: authority.Leaf.Raw, Chain: chain})
		adopted := e.meshCertificate.Load()
		if age := e.getCertificateAge(nil); err != nil || (age-step.expectedAge).Abs() > time.Minute ||
			!slices.Equal(identity.Reply.Chain[0], adopted.Certificate[0]) {
			t.Errorf("after a certificate of age %v, the node's has the age %v and the error %v", step.issuedAge, age, err)
		}
	}
}

func TestMemberChecksItsSecondAddressBeforeItEnrols(t *testing.T) {
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	socket, socketErr := net.ListenPacket("udp", "127.0.0.1:0")
	if listenErr != nil || socketErr != nil {
		t.Fatal(listenErr, socketErr)
	}
	anyPort := netip.MustParseAddrPort("127.0.0.1:0")
	for holder, address := range map[io.Closer]net.Addr{listener: listener.Addr(), socket: socket.LocalAddr()} {
		self := config.Node{MediaAddress: anyPort, ControlAddress: anyPort, DebugAddress: anyPort}
		self.SecondMediaAddress = netip.MustParseAddrPort(address.String())
		if checkAddressesFree(&self) == nil {
			t.Errorf("the %s address %v is in use, but passes the check", address.Network(), address)
		}
		holder.Close()
	}
}
