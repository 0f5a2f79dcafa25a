package system

import (
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport"
	"zuhra.academy/classroom/internal/transport/udp"
)

// dialer is a machine that records whether its one connection opened.
type dialer struct{ isOpen atomic.Bool }

func (*dialer) Advance(timeline.Instant) timeline.Instant                  { return timeline.Never }
func (d *dialer) HandleOpen(timeline.Instant, link.ConnID, *link.Identity) { d.isOpen.Store(true) }
func (*dialer) HandleDatagram(timeline.Instant, link.ConnID, []byte)       {}
func (*dialer) HandleClose(timeline.Instant, link.ConnID)                  {}

func dialWithTicket(t *testing.T, node *config.Node, certificate tls.Certificate, sealer *auth.TicketSealer, ticket auth.Ticket) *dialer {
	sealed, loop, machine := requireValue(sealer.IssueTicket(ticket)),
		transport.NewLoop(requireValue(udp.NewPoller(udp.Options{}))), &dialer{}
	endpoint := loop.NewEndpoint(transport.DialConfig{Certificate: certificate,
		Resolve: func(link.Address, link.ClassRoute) (transport.DialTarget, error) {
			return transport.DialTarget{
				Address: node.MediaAddress, Ticket: sealed, Password: sealer.GetICEPassword(sealed), Fingerprint: node.Fingerprint,
			}, nil
		}})
	endpoint.Attach(machine)
	// The loop ends with the test.
	go func() { _ = loop.Run(t.Context()) }()
	requireSuccess(t, endpoint.Call(t.Context(), func(timeline.Instant) {
		endpoint.Dial(link.Address{Node: node.ID}, ticket.Identity.Class)
	}))
	return machine
}

func TestBadCredentialsAreRefusedWhileTheClassCarriesOn(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClass(t)
	viewer := joinClass(t, cluster, "north", auth.RoleStudent, "viewer")
	viewer.waitForAudio(t, teacherAuthor)
	relay, admin := cluster.Config.GetNode(requireValue(viewer.GetStatus()).Node), cluster.GetAdminClient()
	route := requireValue(admin.ListClasses(ctx))[0].GetRoute()
	foreign := requireValue(config.Initialize(t.TempDir(), cluster.Config.Nodes, cluster.Config.Floor))
	core := cluster.Config.GetNodes(config.RoleCore)[0]
	foreignSecrets := requireValue(foreign.LoadSecrets(foreign.GetNode(core.ID)))
	sealer := requireValue(cluster.Config.LoadSecrets(relay)).Tickets
	own, other := requireValue(auth.NewClientCertificate(time.Now())), requireValue(auth.NewClientCertificate(time.Now()))
	valid := auth.Ticket{
		Identity: link.Identity{Class: route, Role: link.RoleStudent, User: "zuhra", Session: 1},
		Expiry:   time.Now().Add(time.Hour), Certificate: auth.GetFingerprint(own.Leaf.Raw).GetPrefix(),
	}
	expired, ofNode := valid, valid
	expired.Expiry = time.Now().Add(-time.Second)
	ofNode.Identity, ofNode.Certificate = link.Identity{Class: route, Role: link.RoleNode, Node: core.ID},
		foreign.GetNode(core.ID).Fingerprint.GetPrefix()

	const badTickets, failedHandshakes = `classroom_transport_drops_total{reason="bad_ticket"}`,
		"classroom_transport_failed_handshakes_total"
	refused := make(map[string]*dialer)
	for _, test := range []struct {
		name        string
		certificate tls.Certificate
		sealer      *auth.TicketSealer
		ticket      auth.Ticket
		metric      string
	}{
		{"forged ticket", own, foreignSecrets.Tickets, valid, badTickets},
		{"expired ticket", own, sealer, expired, badTickets},
		{"ticket and password of another client", other, sealer, valid, failedHandshakes},
		{"node with the ticket key and no cluster certificate", foreignSecrets.Certificate, sealer, ofNode, failedHandshakes},
	} {
		count := readMetric(t, relay, test.metric)
		refused[test.name] = dialWithTicket(t, relay, test.certificate, test.sealer, test.ticket)
		waitUntil(t, "the relay refuses the "+test.name, func() bool { return readMetric(t, relay, test.metric) > count })
	}
	waitUntil(t, "a valid ticket opens a connection", dialWithTicket(t, relay, own, sealer, valid).isOpen.Load)

	rejectedCount := readMetric(t, relay, "classroom_mesh_rejected_connections_total")
	connection, err := tls.Dial("tcp", relay.ControlAddress.String(), &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{foreignSecrets.Certificate},
		RootCAs: requireValue(cluster.Config.LoadAuthorityPool()), ServerName: auth.GetServerName(relay.ID),
	})
	requireSuccess(t, err)
	defer connection.Close()
	waitUntil(t, "the mesh refuses the foreign node", func() bool {
		return readMetric(t, relay, "classroom_mesh_rejected_connections_total") > rejectedCount
	})

	claims := auth.Claims{Class: className, Role: auth.RoleTeacher, User: "zuhra", Expiry: time.Now().Add(time.Hour)}
	_, err = client.Join(ctx, admin.GatewayURL, requireValue(auth.SignToken(requireValue(foreign.LoadTokenSigningKey()), claims)),
		client.Options{})
	requireGatewayError(t, err, api.CodeInvalidToken)
	_, err = (&api.Client{GatewayURL: admin.GatewayURL, AdminToken: requireValue(sealer.SignToken(claims))}).GetStatus(ctx)
	requireGatewayError(t, err, api.CodeForbidden)

	// The teacher of another class neither hears this one, nor replaces its teacher, nor draws on its board.
	requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: "chemistry"}))
	stranger := joinClassWithToken(t, admin.GatewayURL, requireValue(cluster.IssueToken("chemistry", auth.RoleTeacher, "teacher", "")),
		http.DefaultClient)
	requireValue(stranger.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardClear}))
	requireSuccess(t, stranger.BanStudent(ctx, "viewer"))
	for range 3 {
		viewer.waitForAudio(t, teacherAuthor)
	}
	viewer.updateRecord(func() {
		stranger.updateRecord(func() {
			if len(viewer.events) > 0 || len(stranger.audioCounts) > 0 {
				t.Errorf("the viewer got events %+v, and the other class's teacher audio %v", viewer.events, stranger.audioCounts)
			}
		})
	})
	for name, machine := range refused {
		if machine.isOpen.Load() {
			t.Errorf("the %s opened a connection", name)
		}
	}
}
