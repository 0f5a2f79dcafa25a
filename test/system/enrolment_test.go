package system

import (
	"context"
	"crypto/x509"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/membership"
)

func createJoinToken(t *testing.T, cluster *localcluster.Cluster, role config.Role, lifetime time.Duration) (path, id string) {
	t.Helper()
	path, id, err := cluster.CreateJoinToken(t.Context(), role, lifetime)
	requireSuccess(t, err)
	return path, id
}

func startMember(t *testing.T, cluster *localcluster.Cluster, role config.Role, tokenPath string) *localcluster.Member {
	t.Helper()
	member := requireValue(cluster.NewMember(localcluster.NodeSpec{Role: role, Region: "north"}, tokenPath))
	requireSuccess(t, member.StartProcess())
	return member
}

// waitForMember returns the member's status once it answers the gateway.
func waitForMember(t *testing.T, cluster *localcluster.Cluster, member *localcluster.Member) (found api.NodeStatus) {
	t.Helper()
	waitUntil(t, member.Node.Machine+" is ready", func() bool {
		return slices.ContainsFunc(requireValue(cluster.GetAdminClient().GetStatus(t.Context())).Nodes, func(node api.NodeStatus) bool {
			found = node
			return node.Machine == member.Node.Machine && node.Report != nil
		})
	})
	return found
}

func requireMemberFailure(ctx context.Context, t *testing.T, member *localcluster.Member, expectedMessage string) {
	t.Helper()
	err := member.WaitForExit(ctx)
	if err == nil || !strings.Contains(err.Error(), "exit status 1") || !strings.Contains(err.Error(), expectedMessage) {
		t.Fatalf("exit = %v, expected status 1 and %q", err, expectedMessage)
	}
}

func killNodes(t *testing.T, cluster *localcluster.Cluster, roles ...config.Role) {
	t.Helper()
	for _, node := range cluster.Config.Nodes {
		if slices.Contains(roles, node.Role) {
			requireSuccess(t, cluster.KillNode(node.ID))
		}
	}
}

func TestEnrolledNodesCarryAClassRestartWithoutTheControlPlaneAndLeave(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startEmptyClass(t)
	lines := strings.Split(requireOutput(t, cluster, "join-token create", "enrols relays until"), "\n")
	relayToken := filepath.Join(t.TempDir(), "token")
	requireSuccess(t, os.WriteFile(relayToken, []byte("\ufeff"+lines[1]+"\r\n"), 0o600))
	coreToken, _ := createJoinToken(t, cluster, config.RoleCore, time.Hour)
	relay, core := startMember(t, cluster, config.RoleRelay, relayToken), startMember(t, cluster, config.RoleCore, coreToken)
	relayID, coreID := waitForMember(t, cluster, relay).ID, waitForMember(t, cluster, core).ID
	requireSuccess(t, cluster.GetAdminClient().EndClass(ctx, className))
	requireValue(cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: className}))

	killNodes(t, cluster, config.RoleCore, config.RoleRelay)
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	teacher.startPublishing(t, teacherAuthor, synth.GetReferenceMedia().TeacherVideo)
	student := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	student.waitForAudio(t, teacherAuthor)
	requireSuccess(t, student.RaiseHand(ctx))
	requireSuccess(t, joinClass(t, cluster, "north", auth.RoleModerator, "moderator").LowerAllHands(ctx))
	if requireValue(student.GetStatus()).Node != relayID || requireValue(teacher.GetStatus()).Node != coreID {
		t.Errorf("the student and the teacher do not use the enrolled nodes %d and %d", relayID, coreID)
	}
	stateDirectory := requireValue(filepath.Glob(filepath.Join(filepath.Dir(cluster.ConfigPath), "members", "relay-*")))[0]
	var cache struct {
		TicketKeys auth.TicketKeys `cbor:"4,keyasint"`
	}
	requireSuccess(t, floor.DecodeBody(requireValue(os.ReadFile(filepath.Join(stateDirectory, "membership"))), &cache))
	if requireValue(cache.TicketKeys.NewSealer()).CanSign() {
		t.Error("the relay has the key that signs teachers' tickets")
	}

	killNodes(t, cluster, config.RoleGateway, config.RoleFloor)
	relay.SendSignal(syscall.SIGKILL)
	waitUntil(t, "the relay has exited", func() bool { return !relay.IsRunning() })
	requireSuccess(t, relay.StartProcess())
	// The student's buffer holds less than a second.
	time.Sleep(time.Second)
	student.waitForAudio(t, teacherAuthor)

	requireSuccess(t, cluster.Start(ctx))
	for _, member := range []*localcluster.Member{relay, core} {
		member.SendSignal(syscall.SIGTERM)
		requireSuccess(t, member.WaitForExit(ctx))
	}
	student.waitForAudio(t, teacherAuthor)
	requireOutput(t, cluster, "member list", `relay-\d+ +north +member-1 +left`)
	waitUntil(t, "the status has no problem and no enrolled node", func() bool {
		status := requireValue(cluster.GetAdminClient().GetStatus(ctx))
		return len(status.Problems) == 0 && len(status.Nodes) == len(cluster.Config.Nodes)
	})
	if entries := requireValue(os.ReadDir(stateDirectory)); len(entries) > 0 {
		t.Errorf("the relay has left the files %v", entries)
	}
}

func TestWrongExpiredAndRevokedCredentialsAreRefused(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startEmptyClass(t)
	expired, _ := createJoinToken(t, cluster, config.RoleRelay, time.Second)
	forCores, _ := createJoinToken(t, cluster, config.RoleCore, time.Hour)
	used, usedID := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	foreign := filepath.Join(t.TempDir(), "token")
	requireSuccess(t, os.WriteFile(foreign, []byte(new(enrolment.NewToken(auth.Fingerprint{})).Encode()), 0o600))

	misplaced := requireValue(cluster.NewMember(localcluster.NodeSpec{Role: config.RoleRelay, Region: "North"}, used))
	requireSuccess(t, misplaced.StartProcess())
	requireMemberFailure(ctx, t, misplaced, `region is "North", expected one of the cluster file's: [north]`)
	relay := startMember(t, cluster, config.RoleRelay, used)
	name, core := waitForMember(t, cluster, relay).Name, cluster.Config.GetNodes(config.RoleCore)[0]
	killNodes(t, cluster, config.RoleRelay)
	requireSuccess(t, joinClass(t, cluster, "north", auth.RoleStudent, "student").WaitForPhase(ctx, client.PhaseAudience))
	requireOutput(t, cluster, "member revoke "+name, "and its join token "+usedID)
	waitUntil(t, "the core has closed the relay's connection",
		func() bool { return readMetric(t, core, "classroom_core_connection_count") == 0 })
	requireMemberFailure(ctx, t, relay, "this node has been revoked")

	for path, expectedMessage := range map[string]string{
		expired: "the join token has expired", used: "the join token has been revoked", forCores: "for nodes of another role",
		foreign: "no such join token", cluster.ConfigPath: "which starts with classroom-join-",
	} {
		requireMemberFailure(ctx, t, startMember(t, cluster, config.RoleRelay, path), expectedMessage)
	}
	requireOutput(t, cluster, "join-token list", `(?s)relay +expired.*core +valid.*`+usedID+` +relay +revoked`)
}

func TestMemberRenewsAnOldCertificateAndFollowsAKeyRotation(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startEmptyClass(t)
	token, tokenID := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	relay := startMember(t, cluster, config.RoleRelay, token)
	id := waitForMember(t, cluster, relay).ID
	requireOutput(t, cluster, "join-token revoke "+tokenID, "^$")
	relay.SendSignal(syscall.SIGKILL)
	waitUntil(t, "the relay has exited", func() bool { return !relay.IsRunning() })
	waitForOutput(t, cluster, "selftest", "is unreachable at "+relay.Node.MediaAddress.String())
	path := requireValue(filepath.Glob(filepath.Join(filepath.Dir(cluster.ConfigPath), "members", "*", "identity.json")))[0]
	identity := requireValue(enrolment.LoadIdentity(path))
	gateway := requireValue(cluster.Config.LoadSecrets(cluster.Config.GetNodes(config.RoleGateway)[0]))
	identity.Reply.Chain = requireValue(auth.IssueMemberChain(&gateway.Certificate, id, "relay",
		requireValue(identity.GetMediaCertificate()).Leaf.PublicKey, time.Now().Add(-48*time.Hour)))
	requireSuccess(t, identity.SaveFile(path))
	requireSuccess(t, relay.StartProcess())
	waitUntil(t, "the relay has a new certificate", func() bool {
		leaf := requireValue(x509.ParseCertificate(requireValue(enrolment.LoadIdentity(path)).Reply.Chain[0]))
		return time.Until(leaf.NotAfter) > auth.MemberCertificateLifetime-time.Hour
	})

	for _, step := range []string{"add", "use", "retire"} {
		requireOutput(t, cluster, "key "+step+" ticket", "reload")
	}
	reloadNodes(t, cluster)
	waitUntil(t, "every node has the new key", func() bool {
		_, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "status")
		return err == nil
	})
	killNodes(t, cluster, config.RoleRelay)
	requireSuccess(t, joinClass(t, cluster, "north", auth.RoleStudent, "student").WaitForPhase(ctx, client.PhaseAudience))
}

func TestNodeWithAPortInUseDoesNotEnrol(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startEmptyClass(t)
	token, _ := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	member := requireValue(cluster.NewMember(localcluster.NodeSpec{Role: config.RoleRelay, Region: "north"}, token))
	requireFailureWhileOpen := func(socket io.Closer) {
		defer socket.Close()
		requireSuccess(t, member.StartProcess())
		requireMemberFailure(ctx, t, member, "address already in use")
	}
	requireFailureWhileOpen(requireValue(net.Listen("tcp", member.Node.DebugAddress.String())))
	requireFailureWhileOpen(requireValue(net.ListenPacket("udp", member.Node.MediaAddress.String())))
	if list := requireOutput(t, cluster, "member list", ""); strings.Contains(list, member.Node.Machine) {
		t.Errorf("the node has enrolled:\n%s", list)
	}
}

func TestStatusReachesAMemberThroughItsOwnGateway(t *testing.T) {
	t.Parallel()
	nodes := []localcluster.NodeSpec{{Role: config.RoleGateway, Region: "south"}, {Role: config.RoleGateway, Region: "south"}}
	for _, role := range []config.Role{config.RoleGateway, config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleRelay} {
		nodes = append(nodes, localcluster.NodeSpec{Role: role, Region: "north"})
	}
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Nodes: nodes}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(t.Context()))
	token, _ := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	waitForMember(t, cluster, startMember(t, cluster, config.RoleRelay, token))
	time.Sleep(2 * membership.SyncInterval)
	// A query that the other gateway does not forward is repeated directly after 500 ms.
	waitUntil(t, "a complete status needs no repeated query", func() bool {
		start := time.Now()
		status := requireValue(cluster.GetAdminClient().GetStatus(t.Context()))
		return time.Since(start) < 500*time.Millisecond && len(status.Problems) == 0 && len(status.Nodes) == len(nodes)+1
	})
}

func TestMemberLeavesAndCommandsAnswerWhileTheFirstGatewayIsPaused(t *testing.T) {
	t.Parallel()
	cluster, _ := startTwoGatewayCluster(t)
	token, _ := createJoinToken(t, cluster, config.RoleCore, time.Hour)
	core := startMember(t, cluster, config.RoleCore, token)
	name := waitForMember(t, cluster, core).Name
	// The member needs the record of the second gateway.
	time.Sleep(2 * membership.SyncInterval)
	requireSuccess(t, cluster.PauseNode(cluster.Config.Nodes[0].ID))
	core.SendSignal(syscall.SIGTERM)
	requireSuccess(t, core.WaitForExit(t.Context()))
	start := time.Now()
	requireOutput(t, cluster, "member list", name+" .* left")
	if elapsed := time.Since(start); elapsed > 5*time.Second {
		t.Errorf("the command took %v, expected no wait for the paused gateway's timeout", elapsed)
	}
	requireSuccess(t, cluster.ResumeNode(cluster.Config.Nodes[0].ID))
}
