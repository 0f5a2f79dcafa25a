package node

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/fanout/presence"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
)

const stolenRelayID = 1

var (
	wholeKeys, _ = auth.NewTicketSealer(make([]byte, auth.TicketKeySize))
	relayKeys, _ = new(wholeKeys.EncodeKeys(false)).NewSealer()
)

// newKeyedProcess returns a node that has the keys of role, in a cluster with the relay stolenRelayID.
func newKeyedProcess(role config.Role) *process {
	p := newTestProcess(role, newTestRoster(newTestNode(stolenRelayID, config.RoleRelay, 1)))
	p.secrets = &config.Secrets{Tickets: wholeKeys}
	if role == config.RoleRelay {
		p.secrets.Tickets = relayKeys
	}
	p.proofKey.Store(p.secrets.GetProofKey())
	return p
}

// presentTicket returns what a relay learns from the ticket of a student with the display name name.
func presentTicket(t *testing.T, name string) auth.Ticket {
	sealed, issueErr := wholeKeys.IssueTicket(auth.Ticket{
		Identity: link.Identity{Class: link.ClassRoute{ID: 7}, Role: link.RoleStudent, User: "amina", Name: name, Session: 5},
		Expiry:   time.Now().Add(time.Hour), Certificate: auth.FingerprintPrefix{1},
	})
	ticket, openErr := relayKeys.Open(sealed, time.Now())
	if err := errors.Join(issueErr, openErr); err != nil {
		t.Fatal(err)
	}
	ticket.Identity.User, ticket.Identity.Name, ticket.Identity.IsDigest = "amina", name, false
	return ticket
}

var sessionForgeries = map[string]func(*auth.Ticket){
	"unchanged":     func(*auth.Ticket) {},
	"other user":    func(ticket *auth.Ticket) { ticket.Identity.User = "bilal" },
	"other class":   func(ticket *auth.Ticket) { ticket.Identity.Class.ID++ },
	"newer session": func(ticket *auth.Ticket) { ticket.Identity.Session++ },
}

func TestRelayCanRenewAStudentsTicketButNotForgeOneForACore(t *testing.T) {
	checkForgery := func(name string, forgeTicket func(*auth.Ticket)) {
		for _, displayName := range []string{"Amina", strings.Repeat("n", link.MaxTicketPersonSize)} {
			ticket := presentTicket(t, displayName)
			forgeTicket(&ticket)
			sealed, err := relayKeys.Seal(ticket)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := newKeyedProcess(config.RoleCore).openTicket(sealed); (err == nil) != (name == "unchanged") {
				t.Errorf("%s, with a name of %d bytes: openTicket returned %v", name, len(displayName), err)
			}
		}
	}
	for name, forgeTicket := range sessionForgeries {
		checkForgery(name, forgeTicket)
	}
	checkForgery("other certificate", func(ticket *auth.Ticket) { ticket.Certificate[0]++ })
	checkForgery("other name", func(ticket *auth.Ticket) { ticket.Identity.Name += "x" })
	checkForgery("proxied", func(ticket *auth.Ticket) { ticket.Identity.Node = stolenRelayID })
	if _, err := relayKeys.IssueTicket(presentTicket(t, "Amina")); !errors.Is(err, auth.ErrRelayKey) {
		t.Errorf("IssueTicket returned %v, expected ErrRelayKey", err)
	}
}

func TestRelayActsOnlyForSessionsWhoseTicketsItHasOpened(t *testing.T) {
	for name, forgeTicket := range sessionForgeries {
		ticket := presentTicket(t, "Amina")
		request := class.Request{Kind: class.RequestRaiseHand}
		proofs := map[config.Role]link.Proof{
			config.RoleFloor: signRequest(&ticket.Identity, request), config.RoleCore: ticket.Identity.SessionProof,
		}
		forgeTicket(&ticket)
		command := floor.NewCommand(&ticket.Identity, &request)
		announcement := presence.AppendSession(nil, presence.GetPerson(&ticket.Identity), ticket.Identity.Session)
		for role, message := range map[config.Role][]byte{
			config.RoleFloor: floor.EncodeMessage(floor.MessageProposal, 0, &floor.Batch{Commands: []floor.Command{command}}),
			config.RoleCore:  announcement,
		} {
			data := link.AttachProofs(message, []link.Proof{proofs[role]})
			if name != "unchanged" {
				message = nil
			}
			if filtered := newKeyedProcess(role).filterMessage(stolenRelayID, 0, data); !bytes.Equal(filtered, message) {
				t.Errorf("%s: the %s node gets %x, expected %x", name, role, filtered, message)
			}
		}
		if newKeyedProcess(config.RoleRelay).filterMessage(stolenRelayID, 0, announcement) != nil {
			t.Errorf("%s: a relay takes a list of newest sessions from another relay", name)
		}
	}
}

func TestRelayVerifiesACoresStatementButCannotSignOne(t *testing.T) {
	message := []byte("mutes")
	signature := wholeKeys.SignStatement(message)
	if status := relayKeys.VerifyStatement(message, signature); status != link.SignatureCurrent {
		t.Errorf("a core's signature has the status %d, expected SignatureCurrent", status)
	}
	if relayKeys.VerifyStatement([]byte("start"), signature) != link.SignatureInvalid ||
		wholeKeys.VerifyStatement(message, relayKeys.SignStatement(message)) != link.SignatureInvalid {
		t.Error("expected SignatureInvalid for another message, and for a relay's signature")
	}
}

// filterRelayCommand returns an error if a floor node takes command from the relay with proofs.
func filterRelayCommand(command floor.Command, proofs ...link.Proof) error {
	message := floor.EncodeMessage(floor.MessageProposal, 0, &floor.Batch{Commands: []floor.Command{command}})
	if newKeyedProcess(config.RoleFloor).filterMessage(stolenRelayID, 0, link.AttachProofs(message, proofs)) != nil {
		return fmt.Errorf("the floor node takes a request of kind %d", command.Request.Kind)
	}
	return nil
}

func signRequest(author *link.Identity, request class.Request) link.Proof {
	return link.Proof(link.SignRequest(wholeKeys.GetProofKey().DeriveRequestKey(author), request))
}

func TestRelayCannotInventARequestOfItsOwnStudent(t *testing.T) {
	identity := presentTicket(t, "Amina").Identity
	hand := class.Request{Kind: class.RequestRaiseHand, Sequence: 4}
	if err := filterRelayCommand(floor.NewCommand(&identity, &hand), identity.SessionProof); err != nil {
		t.Errorf("with the session's proof: %v", err)
	}
}

func TestRelayCannotChangeARequestOfItsOwnStudent(t *testing.T) {
	identity := presentTicket(t, "Amina").Identity
	hand := class.Request{Kind: class.RequestRaiseHand, Sequence: 4}
	answer := class.Request{Kind: class.RequestAnswerQuiz, Sequence: 4, QuizID: 9, Choice: 1}
	question := class.Request{Kind: class.RequestAskQuestion, Sequence: 4, Text: "Why?"}
	for name, test := range map[string]struct {
		request   class.Request
		alter     func(*floor.Command)
		isAllowed bool
	}{
		"attempt":         {hand, func(c *floor.Command) { c.Request.Attempt++ }, true},
		"question's time": {question, func(c *floor.Command) { c.Request.Time, c.Request.Receipt.Time = 5, 5 }, true},
		"kind":            {hand, func(c *floor.Command) { c.Request.Kind = class.RequestLeave }, false},
		"sequence":        {hand, func(c *floor.Command) { c.Request.Sequence++ }, false},
		"predecessor":     {hand, func(c *floor.Command) { c.Request.After = 3 }, false},
		"idempotency key": {hand, func(c *floor.Command) { c.HasStaffKey = true }, false},
		"name":            {hand, func(c *floor.Command) { c.Name = "Bilal" }, false},
		"choice":          {answer, func(c *floor.Command) { c.Request.Choice++ }, false},
		"text":            {question, func(c *floor.Command) { c.Request.Text = "Why not?" }, false},
	} {
		command := floor.NewCommand(&identity, &test.request)
		test.alter(&command)
		if isTaken := filterRelayCommand(command, signRequest(&identity, test.request)) != nil; isTaken != test.isAllowed {
			t.Errorf("%s: the floor node takes the changed request: %t", name, isTaken)
		}
	}
}

var routeForgeries = map[string]func(*link.ClassRoute){
	"unchanged":       func(*link.ClassRoute) {},
	"no proof":        func(route *link.ClassRoute) { route.Proof = link.RouteProof{} },
	"other class":     func(route *link.ClassRoute) { route.ID++ },
	"other shard":     func(route *link.ClassRoute) { route.Shard++ },
	"other start":     func(route *link.ClassRoute) { route.StartUnixSeconds++ },
	"other log epoch": func(route *link.ClassRoute) { route.LogEpoch++ },
}

func TestRelayCannotMarkTheAttendanceOfAClassWithoutItsStudentsAsIncomplete(t *testing.T) {
	for name, forgeRoute := range routeForgeries {
		route := presentTicket(t, "Amina").Identity.Class
		forgeRoute(&route)
		report := floor.NewCommand(&link.Identity{Class: route, Role: link.RoleNode},
			&class.Request{Kind: class.RequestRecordAttendance, Sequence: 3})
		report.Visits = &attendance.VisitReport{IsRelay: true, Gap: attendance.Gap{Start: 1, End: 2}}
		data := floor.EncodeMessage(floor.MessageProposal, floor.Group(route.Shard), &floor.Batch{Commands: []floor.Command{report}})
		data = link.AttachProofs(data, link.AppendRouteProof(nil, route))
		var batch floor.Batch
		message, err := floor.ParseMessage(newKeyedProcess(config.RoleFloor).filterMessage(stolenRelayID, 0, data))
		if err := errors.Join(err, floor.DecodeBody(message.Body, &batch)); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		filtered := &batch.Commands[0]
		if (filtered.Check() == 0) != (name == "unchanged") || filtered.GetKey() != report.GetKey() {
			t.Errorf("%s: the command %+v has the refusal %d", name, filtered, filtered.Check())
		}
	}
}

func TestRelayReadsABanOnlyWithTheRouteOfAnIssuedTicket(t *testing.T) {
	for name, forgeRoute := range routeForgeries {
		route := presentTicket(t, "Amina").Identity.Class
		forgeRoute(&route)
		read := floor.NewCommand(&link.Identity{Class: route, Role: link.RoleNode},
			&class.Request{Kind: class.RequestListBans, User: "amina"})
		data := floor.EncodeMessage(floor.MessageProposal, floor.Group(route.Shard), &floor.Batch{Commands: []floor.Command{read}})
		proven := link.AttachProofs(data, link.AppendRouteProof(nil, route))
		filtered := newKeyedProcess(config.RoleFloor).filterMessage(stolenRelayID, 0, proven)
		if isPassed := bytes.Equal(filtered, data); isPassed != (name == "unchanged") || read.Check() != 0 {
			t.Errorf("%s: the read is passed: %t, and has the refusal %d", name, isPassed, read.Check())
		}
	}
}

func TestCoreAdmitsARelayOnlyWithTheRouteOfAnIssuedTicket(t *testing.T) {
	for _, role := range []config.Role{config.RoleRelay, config.RoleCore, config.RoleRecorder} {
		p := newTestProcess(config.RoleCore, newTestRoster(newTestNode(stolenRelayID, role, 1)))
		p.secrets = &config.Secrets{Tickets: wholeKeys}
		p.proofKey.Store(wholeKeys.GetProofKey())
		for name, forgeRoute := range routeForgeries {
			identity := link.Identity{Class: presentTicket(t, "Amina").Identity.Class, Role: link.RoleNode, Node: stolenRelayID}
			forgeRoute(&identity.Class)
			sealed, err := relayKeys.Seal(auth.Ticket{Identity: identity, Expiry: time.Now().Add(time.Hour)})
			if err != nil {
				t.Fatal(err)
			}
			if _, err := p.openTicket(sealed); (err == nil) != (name == "unchanged" || role != config.RoleRelay) {
				t.Errorf("%s from a %s: openTicket returned %v", name, role, err)
			}
		}
	}
}
