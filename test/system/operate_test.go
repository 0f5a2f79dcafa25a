package system

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

// requireOutput runs a command beside the cluster file, and matches its output against pattern.
func requireOutput(t *testing.T, cluster *localcluster.Cluster, arguments, pattern string) string {
	t.Helper()
	output, err := runCommand(t, filepath.Dir(cluster.ConfigPath), arguments)
	if err != nil || !regexp.MustCompile(pattern).MatchString(output) {
		t.Fatalf("classroom %s: error = %v, output = %q, expected a match of %q", arguments, err, output, pattern)
	}
	return output
}

func waitForOutput(t *testing.T, cluster *localcluster.Cluster, arguments, pattern string) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("classroom %s prints %q", arguments, pattern), func() bool {
		output, _ := runCommand(t, filepath.Dir(cluster.ConfigPath), arguments)
		return regexp.MustCompile(pattern).MatchString(output)
	})
}

// reloadNodes returns once every running node has tried to read its files again.
func reloadNodes(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	for index := range cluster.Config.Nodes {
		if node := &cluster.Config.Nodes[index]; cluster.GetPID(node.ID) != 0 {
			count := readMetric(t, node, "classroom_config_reloads_total")
			requireSuccess(t, cluster.ReloadNode(node.ID))
			waitUntil(t, node.Name+" has reloaded", func() bool { return readMetric(t, node, "classroom_config_reloads_total") > count })
		}
	}
}

func (p *person) requireDismissal(t *testing.T, expected client.Dismissal) {
	t.Helper()
	waitUntil(t, "the session is dismissed", func() bool { return requireValue(p.GetStatus()).Phase == client.PhaseEnded })
	if actual := requireValue(p.GetStatus()).Dismissal; actual != expected {
		t.Fatalf("dismissal = %d, expected %d", actual, expected)
	}
}

func requireGatewayError(t *testing.T, err error, expectedCode string) {
	t.Helper()
	if refusal, isRefusal := errors.AsType[*client.GatewayError](err); !isRefusal || refusal.Code != expectedCode {
		t.Fatalf("error = %v, expected code %s", err, expectedCode)
	}
}

func TestOperatorInspectsDrainsAndBans(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	viewer := joinClass(t, cluster, "north", auth.RoleStudent, "zuhra")
	viewer.waitForAudio(t, teacherAuthor)
	waitForOutput(t, cluster, "status", `(?s)directory +floor-. +3 of 3.*physics +true +1 `)
	// A stall of the machine can move the viewer to another relay.
	var relay *config.Node
	waitUntil(t, "classroom student show names the viewer's relay", func() bool {
		output, _ := runCommand(t, filepath.Dir(cluster.ConfigPath), "student show physics zuhra")
		relay = cluster.Config.GetNode(requireValue(viewer.GetStatus()).Node)
		return relay != nil && regexp.MustCompile(`(?s)on time from `+relay.Name+`.*`+relay.Name+` +active`).MatchString(output)
	})
	requireOutput(t, cluster, "student show physics nobody", "No node has a connection")

	requireOutput(t, cluster, "drain "+relay.Name, "has drained and stopped")
	if viewer.waitForAudio(t, teacherAuthor); requireValue(viewer.GetStatus()).Node == relay.ID || cluster.GetPID(relay.ID) != 0 {
		t.Errorf("%s still runs or serves the viewer", relay.Name)
	}
	// A stall of the machine makes the viewer late for some seconds. Outside real time, that problem may follow a drain.
	lateViewerPattern := regexp.MustCompile(`problems:\s+in class "physics", 0 of 1 viewers are on time$`)
	waitUntil(t, "status passes", func() bool {
		output, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "status")
		isAllowed := err == nil || !isRealtime && lateViewerPattern.MatchString(output)
		if !isAllowed || !regexp.MustCompile(relay.Name+` .* drained `).MatchString(output) {
			t.Fatalf("status: error = %v, output = %q, expected %s as drained and no problem", err, output, relay.Name)
		}
		return err == nil
	})
	isMarkedDrained := func() bool {
		return slices.ContainsFunc(cluster.Config.GetNodes(config.RoleGateway), func(gateway *config.Node) bool {
			return strings.Contains(string(readMetrics(t, gateway)), `classroom_node_drained{node="`+relay.Name+`"} 1`)
		})
	}
	if !isMarkedDrained() {
		t.Errorf("no gateway exports the drain of %s", relay.Name)
	}
	requireSuccess(t, cluster.StartNode(relay.ID))
	waitUntil(t, "the gateways have seen the restart", func() bool { return !isMarkedDrained() })
	requireSuccess(t, cluster.KillNode(relay.ID))
	if output, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "status"); err == nil ||
		!strings.Contains(output, relay.Name+" on machine "+relay.Machine+" does not answer") {
		t.Errorf("status: error = %v, output = %q, expected the killed relay as a problem", err, output)
	}
	requireSuccess(t, cluster.StartNode(relay.ID))

	// The second tab is in another region, so its relays differ.
	second := joinClass(t, cluster, "south", auth.RoleStudent, "zuhra")
	viewer.requireDismissal(t, client.DismissalReplaced)
	viewer.Close()
	second.waitForAudio(t, teacherAuthor)
	second.Close()

	// The ban of an absent student outlives a restart of every node that could remember it.
	requireOutput(t, cluster, "student ban physics zuhra", "^$")
	for _, node := range cluster.Config.Nodes {
		if node.Role != config.RoleGateway {
			requireSuccess(t, cluster.KillNode(node.ID))
		}
	}
	for _, node := range cluster.Config.Nodes {
		if node.Role != config.RoleGateway {
			requireSuccess(t, cluster.StartNode(node.ID))
		}
	}
	joinClass(t, cluster, "north", auth.RoleModerator, "moderator").waitForAudio(t, teacherAuthor)
	for _, region := range []string{"north", "south"} {
		joinClass(t, cluster, region, auth.RoleStudent, "zuhra").requireDismissal(t, client.DismissalBanned)
	}
	requireOutput(t, cluster, "student show physics zuhra", "is banned")
	requireSuccess(t, teacher.UnbanStudent(ctx, "zuhra"))
	returned := joinClass(t, cluster, "north", auth.RoleStudent, "zuhra")
	returned.waitForAudio(t, teacherAuthor)
	requireOutput(t, cluster, "student remove physics zuhra", "^$")
	returned.requireDismissal(t, client.DismissalRemoved)
}

// Only a ticket that was renewed in the stream can reach the added relay: by then the token has expired,
// both keys of the join are retired, and the gateways and the relays of the join are down.
func TestStudentReconnectsAfterTokenExpiryAndKeyRotationToAnAddedMachine(t *testing.T) {
	t.Parallel()
	// With four relays and the added one, every renewal lists them all.
	nodes := localcluster.GetDefaultNodes()
	ctx, cluster, teacher := startClassOnNodes(t, nodes[:len(nodes)-2])
	oldToken := requireValue(cluster.IssueToken(className, auth.RoleStudent, "late", ""))
	// Gateways tolerate 30 s of clock skew, so this token is valid for two or three more seconds.
	expiry := time.Now().Add(-27 * time.Second)
	token := requireValue(auth.SignToken(requireValue(cluster.Config.LoadTokenSigningKey()),
		auth.Claims{Class: className, Role: auth.RoleStudent, User: "zuhra", Expiry: expiry}))
	student := joinClassWithToken(t, cluster.GetGatewayURL("north"), token, nil)
	student.waitForAudio(t, teacherAuthor)
	time.Sleep(time.Until(expiry.Add(31 * time.Second)))
	_, err := client.Join(ctx, cluster.GetGatewayURL(""), token, client.Options{})
	requireGatewayError(t, err, api.CodeInvalidToken)

	oldRelays := cluster.Config.GetNodes(config.RoleRelay)
	requireOutput(t, cluster, "add spare,north,127.0.0.1", "spare +relay-5")
	added := requireValue(cluster.AdoptAddedNodes())[0]
	for _, step := range []string{"add", "use", "retire"} {
		requireOutput(t, cluster, "key "+step+" ticket", "reload")
		requireOutput(t, cluster, "key "+step+" token", "reload")
		if reloadNodes(t, cluster); step == "use" {
			requireSuccess(t, cluster.StartNode(added))
			waitForOutput(t, cluster, "status", `relay-5 +north +spare +ready`)
			// A reload renews every ticket within three seconds.
			time.Sleep(4 * time.Second)
		}
		student.waitForAudio(t, teacherAuthor)
	}
	_, err = client.Join(ctx, cluster.GetGatewayURL(""), oldToken, client.Options{})
	requireGatewayError(t, err, api.CodeInvalidToken)
	requireOutput(t, cluster, "selftest", `(?s)gateway-1.*passed.*gateway-2.*passed`)

	for _, node := range slices.Concat(cluster.Config.GetNodes(config.RoleGateway), oldRelays) {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	waitUntil(t, "the student uses the added relay", func() bool { return requireValue(student.GetStatus()).Node == added })
	student.waitForAudio(t, teacherAuthor)
	_, err = teacher.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardClear})
	requireSuccess(t, err)
}

func writeHTTPSCertificate(t *testing.T, directory string) auth.Fingerprint {
	certificate := requireValue(auth.NewClientCertificate(time.Now()))
	key := requireValue(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "https.crt"),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Leaf.Raw}), 0o600))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "https.key"),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return auth.GetFingerprint(certificate.Leaf.Raw)
}

// readServedFingerprint connects as a browser does, and accepts whatever certificate it gets.
func readServedFingerprint(t *testing.T, gateway *config.Node) auth.Fingerprint {
	tlsConfig := &tls.Config{ServerName: "class.example", InsecureSkipVerify: true} //nolint:gosec // The caller compares the certificate.
	transport := &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport}).Get(gateway.GetURL() + api.HealthPath)
	requireSuccess(t, err)
	defer response.Body.Close()
	var health api.Health
	if err := json.Unmarshal(requireValue(io.ReadAll(response.Body)), &health); err != nil || health.Node != gateway.Name ||
		response.ProtoMajor != 2 {
		t.Fatalf("health = %+v over %s, error = %v", health, response.Proto, err)
	}
	return auth.GetFingerprint(response.TLS.PeerCertificates[0].Raw)
}

func TestClassRunsOverIPv6AndHTTPSWhoseCertificateIsReloaded(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp6", "[::1]:0")
	if err != nil {
		t.Skip("this machine has no IPv6 loopback address")
	}
	requireSuccess(t, listener.Close())
	cluster := requireValue(localcluster.Create(localcluster.Options{
		Directory: t.TempDir(), Binary: binaryPath, Address: netip.IPv6Loopback(),
	}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(t.Context()))
	gateway := cluster.Config.GetNodes(config.RoleGateway)[0]
	first := writeHTTPSCertificate(t, cluster.Config.SecretsDirectory)
	gateway.TLSCertificate, gateway.TLSKey = "https.crt", "https.key"
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	waitForOutput(t, cluster, "status", "gateway-1 could not reload")
	requireSuccess(t, cluster.RestartNode(gateway.ID))
	requireSuccess(t, cluster.WaitUntilReady(t.Context(), gateway.ID))
	requireOutput(t, cluster, "selftest", `(?s)gateway-1.*passed.*gateway-2.*passed`)

	second := writeHTTPSCertificate(t, cluster.Config.SecretsDirectory)
	if served := readServedFingerprint(t, gateway); served != first {
		t.Errorf("the gateway presents %s, expected %s", served, first)
	}
	reloadNodes(t, cluster)
	requireSuccess(t, os.Truncate(filepath.Join(cluster.Config.SecretsDirectory, "https.key"), 40))
	reloadNodes(t, cluster)
	if served := readServedFingerprint(t, gateway); served != second || readMetric(t, gateway, "classroom_config_last_reload_failed") != 1 {
		t.Errorf("after one good and one failed reload the gateway presents %s, expected %s and a reported failure", served, second)
	}
}

func TestAlertRulesNameExistingMetrics(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startClass(t)
	requireOutput(t, cluster, "drain "+cluster.Config.GetNodes(config.RoleRelay)[1].Name, "has drained and stopped")
	var exported string
	for _, role := range []config.Role{config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleRelay} {
		exported += string(readMetrics(t, cluster.Config.GetNodes(role)[0]))
	}
	for _, path := range []string{"../../deploy/alerts.yaml", "../../deploy/dashboard.json", "../../docs/operations.md"} {
		names := regexp.MustCompile(`classroom_[a-z_]+[a-z]\b`).FindAllString(string(requireValue(os.ReadFile(path))), -1)
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exported) {
				t.Errorf("%s names metric %s, which no node exports", path, name)
			}
		}
		if len(names) == 0 {
			t.Errorf("%s names no metric", path)
		}
	}
}
