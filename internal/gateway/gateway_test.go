package gateway

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

var (
	clientFingerprint = auth.GetFingerprint([]byte("client"))
	publicAddress     = netip.MustParseAddr("127.0.0.9")
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture is a gateway in region north, with the class "physics".
type fixture struct {
	*Gateway
	api        *api.Client
	directory  *gatewaytest.Directory
	signingKey ed25519.PrivateKey
}

func newFixture(t testing.TB) *fixture { return newFixtureWithLogEpochs(t, nil) }

// newFixtureWithSettableLogEpoch starts with the current epoch 0. The gateway's goroutines read the epoch at any time.
func newFixtureWithSettableLogEpoch(t testing.TB) (f *fixture, setLogEpoch func(epoch link.LogEpoch, isCurrent bool)) {
	var mutex sync.Mutex
	confirmed, isConfirmedCurrent := link.LogEpoch(0), true
	f = newFixtureWithLogEpochs(t, func(uint8) (link.LogEpoch, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		return confirmed, isConfirmedCurrent
	})
	return f, func(epoch link.LogEpoch, isCurrent bool) {
		mutex.Lock()
		defer mutex.Unlock()
		confirmed, isConfirmedCurrent = epoch, isCurrent
	}
}

func newFixtureWithLogEpochs(t testing.TB, getLogEpoch func(uint8) (link.LogEpoch, bool)) *fixture {
	address := netip.MustParseAddr("127.0.0.1")
	nodes := config.LayOutNodes([]config.Machine{
		{Name: "a", Region: "north", Address: address}, {Name: "b", Region: "south", Address: address},
	}, 7000, 1)
	cluster := requireValue(config.Initialize(t.TempDir(), nodes, config.LayOutFloor(nodes, 2)))
	for _, relay := range cluster.GetNodes(config.RoleRelay) {
		relay.PublicMediaAddress = netip.AddrPortFrom(publicAddress, relay.MediaAddress.Port())
	}
	secrets := requireValue(cluster.LoadSecrets(cluster.GetNode(1)))
	f := &fixture{directory: &gatewaytest.Directory{Classes: make(map[string]api.Class)},
		signingKey: requireValue(cluster.LoadTokenSigningKey())}
	tokens := &auth.TokenVerifier{Tickets: secrets.Tickets}
	tokens.SetKeys(secrets.TokenKeys...)
	clock := &enrolment.Clock{}
	clock.SetAgreedTime(uint32(time.Now().Unix()))
	f.Gateway = New(Config{
		Clock:   clock,
		Cluster: cluster, Self: cluster.GetNode(1), Tokens: tokens, Tickets: secrets.Tickets, Directory: f.directory,
		Web: http.NotFoundHandler(), GetLogEpoch: getLogEpoch,
	})
	go f.Run(t.Context())
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	f.api = &api.Client{GatewayURL: server.URL, AdminToken: f.signToken("", auth.RoleAdmin)}
	requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "physics", Region: "south"}))
	return f
}

func (f *fixture) signToken(className string, role auth.Role) string {
	return requireValue(auth.SignToken(f.signingKey,
		auth.Claims{Class: className, Role: role, User: "u1", Name: "Zuhra", Expiry: time.Now().Add(time.Hour)}))
}

func (f *fixture) joinAs(ctx context.Context, className string, role auth.Role, region string) (*api.Reply, error) {
	return f.api.Join(ctx, api.Request{Token: f.signToken(className, role), Fingerprint: clientFingerprint, Region: region})
}

func getErrorCode(err error) string {
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return refusal.Code
	}
	return ""
}

func TestJoinReturnsTicketAndNodes(t *testing.T) {
	f := newFixture(t)
	var previousSession uint64
	for region, expected := range map[string]string{"": "north", "south": "south"} {
		reply := requireValue(f.joinAs(t.Context(), "physics", auth.RoleStudent, region))
		ticket := requireValue(f.config.Tickets.Open(reply.Ticket, time.Now().Add(2*time.Hour)))
		identity, proofKey := ticket.Identity, f.config.Tickets.GetProofKey()
		if !proofKey.VerifyTicket(&ticket) || !proofKey.VerifySession(identity.GetSessionClaim(), identity.SessionProof) ||
			!proofKey.VerifyRoute(identity.Class) {
			t.Errorf("ticket has %+v, expected valid proofs", identity)
		}
		identity.SessionProof, identity.CertificateProof, identity.Class.Proof = 0, 0, link.RouteProof{}
		if identity != reply.GetIdentity() || identity.Role != link.RoleStudent || identity.User != "u1" || identity.Name != "Zuhra" ||
			identity.Class.ID != 1 {
			t.Errorf("ticket has %+v, reply has %+v", identity, reply.GetIdentity())
		}
		if ticket.Certificate != auth.GetFingerprint([]byte("client")).GetPrefix() ||
			reply.ICEPassword != f.config.Tickets.GetICEPassword(reply.Ticket) {
			t.Error("the ticket is not bound to the certificate and the ICE password")
		}
		if identity.Session <= previousSession {
			t.Errorf("session = %d, expected more than %d", identity.Session, previousSession)
		}
		previousSession = identity.Session
		active := reply.Relays[0]
		if active.Region != expected || reply.Relays[1].Region == expected || active.Address.Addr() != publicAddress ||
			active.Fingerprint != f.config.Cluster.GetNode(active.Node).Fingerprint {
			t.Errorf("relays = %+v, expected the public address of a relay in %s, then another region", reply.Relays, expected)
		}
	}
	reply := requireValue(f.joinAs(t.Context(), "physics", auth.RoleTeacher, ""))
	if len(reply.Relays) != 2 || len(reply.Cores) != 2 || reply.Cores[0].Region != "south" {
		t.Errorf("teacher: relays = %+v, cores = %+v, expected two relays and two cores, the first in south", reply.Relays, reply.Cores)
	}
}

func TestJoinAvoidsRelayWithoutReports(t *testing.T) {
	f := newFixture(t)
	reporter := f.config.Cluster.GetNodes(config.RoleRelay)[1].ID
	f.Fleet.HandleLoadReports(reporter, placement.Report{Relay: reporter})
	if relays := requireValue(f.joinAs(t.Context(), "physics", auth.RoleStudent, "north")).Relays; len(relays) != 2 ||
		relays[0].Node != reporter || relays[1].Region != "north" {
		t.Errorf("relays = %+v, expected the one in south to be active, and the silent one as a last resort", relays)
	}
}

func TestKnownClassAdmitsViewersWithoutFloorControl(t *testing.T) {
	f := newFixture(t)
	f.directory.Lock()
	f.directory.Err = errors.New("no quorum")
	f.directory.Unlock()
	if _, err := f.joinAs(t.Context(), "unknown", auth.RoleStudent, ""); getErrorCode(err) != api.CodeUnavailable {
		t.Errorf("unknown class: error = %v, expected code unavailable", err)
	}
	if health := requireValue(f.api.GetHealth(t.Context())); health.DirectoryReachable {
		t.Errorf("health = %+v, expected an unreachable directory", health)
	}
	if _, err := f.joinAs(t.Context(), "physics", auth.RoleStudent, ""); err != nil {
		t.Errorf("known class: %v", err)
	}
}

func TestJoinFollowsCreatedAndEndedClasses(t *testing.T) {
	f := newFixture(t)
	const name = "کیمیا 2"
	created := requireValue(f.directory.CreateClass(t.Context(), directory.ClassRecord{Name: name}))
	if reply, err := f.joinAs(t.Context(), name, auth.RoleStudent, ""); err != nil || reply.Class != created {
		t.Fatalf("class created at another gateway: reply = %+v, error = %v", reply, err)
	}
	if err := f.api.EndClass(t.Context(), name); err != nil {
		t.Fatal(err)
	}
	if _, err := f.joinAs(t.Context(), name, auth.RoleStudent, ""); getErrorCode(err) != api.CodeNotFound {
		t.Errorf("ended class: error = %v, expected code not_found", err)
	}
	if second := requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "algebra"})); second.Shard != 0 {
		t.Errorf("second class = %+v, expected the unused shard 0, because physics has the one that is led from the south", second)
	}
	if classes := requireValue(f.api.ListClasses(t.Context())); len(classes) != 2 || classes[0].Name != "algebra" ||
		classes[1].Name != "physics" {
		t.Errorf("classes = %+v, expected algebra and physics", classes)
	}
}

func TestBadRequestsGetJSONErrors(t *testing.T) {
	f := newFixture(t)
	student, admin := f.signToken("physics", auth.RoleStudent), f.api.AdminToken
	encodeJoin := func(token, rest string) string {
		return `{"token":"` + token + `","fingerprint":"` + clientFingerprint.String() + `"` + rest + `}`
	}
	for _, test := range []struct {
		operation, bearer, body string
		status                  int
		message                 string
	}{
		{"POST /v1/join", "", "{", 400, "invalid JSON"},
		{"POST /v1/join", "", encodeJoin(student, "") + "{}", 400, "data follows"},
		{"POST /v1/join", "", encodeJoin(student, `,"regoin":"x"`), 400, `unknown field "regoin"`},
		{"POST /v1/join", "", encodeJoin(student, `,"region":"east"`), 400, `"east", expected one of [north south]`},
		{"POST /v1/join", "", `{"token":"` + student + `"}`, 400, `"fingerprint" is required`},
		{"POST /v1/join", "", `{"fingerprint":"AB"}`, 400, "SHA-256 certificate fingerprint"},
		{"POST /v1/join", "", encodeJoin("abc", ""), 401, "token is malformed"},
		{"POST /v1/join", "", encodeJoin(admin, ""), 403, "cannot join"},
		{"POST /v1/join", "", encodeJoin(f.signToken("biology", auth.RoleStudent), ""), 404, `"biology"`},
		{"POST /v1/join", "", encodeJoin(strings.Repeat("x", httpapi.MaxBodySize), ""), 413, "exceeds 16384 bytes"},
		{"GET /v1/join", "", "", 404, "no operation GET /v1/join"},
		{"GET /v1/classes", "", "", 401, "Authorization"},
		{"POST /v1/classes", student, `{"name":"x"}`, 403, "role student"},
		{"DELETE /v1/classes/physics", f.signToken("algebra", auth.RoleTeacher), "", 403, "role teacher"},
		{"DELETE /v1/classes/physics", f.signToken("physics", auth.RoleModerator), "", 403, "role moderator"},
		{"DELETE /v1/classes/physics", student, "", 403, "role student"},
		{"GET /v1/classes/physics", f.signToken("algebra", auth.RoleStudent), "", 403, "role student"},
		{"GET /v1/classes/physics/board.pdf", student, "", 403, "role student"},
		{"GET /v1/classes/physics/board.pdf?pages=seen", admin, "", 400, "shown"},
		{"POST /v1/classes", admin, `{"name":"x","title":"a\nb"}`, 400, `"title" is "a\nb"`},
		{"POST /v1/classes", admin, `{"name":"x","scheduled_start":"18:00"}`, 400, `parsing time "18:00"`},
		{"POST /v1/classes", admin, `{"name":"a/b"}`, 400, `"name" is "a/b"`},
		{"DELETE /v1/classes/biology", admin, "", 404, `"biology"`},
	} {
		method, path, _ := strings.Cut(test.operation, " ")
		request, response := httptest.NewRequest(method, path, strings.NewReader(test.body)), httptest.NewRecorder()
		if test.bearer != "" {
			request.Header.Set("Authorization", "Bearer "+test.bearer)
		}
		f.ServeHTTP(response, request)
		var refusal api.Error
		if err := json.Unmarshal(response.Body.Bytes(), &refusal); err != nil || response.Code != test.status ||
			!strings.Contains(refusal.Message, test.message) {
			t.Errorf("%s: status = %d, body = %s, expected %d and %q", test.operation, response.Code, response.Body, test.status,
				test.message)
		}
	}
}

func BenchmarkJoin(b *testing.B) {
	f := newFixture(b)
	// Each join is of another user, because one user's joins are limited.
	bodies := make([]string, b.N)
	for index := range bodies {
		claims := auth.Claims{
			Class: "physics", Role: auth.RoleStudent, User: class.UserID(strconv.Itoa(index)), Expiry: time.Now().Add(time.Hour),
		}
		bodies[index] = string(requireValue(json.Marshal(api.Request{
			Token: requireValue(auth.SignToken(f.signingKey, claims)), Fingerprint: clientFingerprint,
		})))
	}
	b.ResetTimer()
	for _, body := range bodies {
		response := httptest.NewRecorder()
		if f.ServeHTTP(response, httptest.NewRequest(http.MethodPost, api.JoinPath,
			strings.NewReader(body))); response.Code != http.StatusOK {
			b.Fatal(response.Body)
		}
	}
}

// newGatewayWithDirectory returns a gateway that does not run, in a cluster without nodes.
func newGatewayWithDirectory(floor store.Directory) *Gateway {
	return New(Config{Cluster: &config.Cluster{}, Directory: floor})
}
