package system

import (
	"net/http"
	"strings"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
)

func TestStudentHasOneWHEPSessionAcrossGateways(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startClass(t)
	gateways := cluster.Config.GetNodes(config.RoleGateway)
	token := requireValue(cluster.IssueToken(className, auth.RoleStudent, "student", ""))
	// The class's synthetic frames are not those of startPlayer's checker, so the players take only events.
	watchClass := func(gateway *config.Node) (location string) {
		return negotiateSession(t, newPlayerPeer(t), gateway.GetURL()+api.WHEPPath, token)
	}
	isOpen := func(location string) bool {
		status, _, _ := sendEndpointRequest(t, http.MethodPatch, location, "", "", "")
		return status != http.StatusNotFound
	}
	first := watchClass(gateways[0])
	second := watchClass(gateways[1])
	waitUntil(t, "the first gateway has ended its session", func() bool { return !isOpen(first) })
	if !isOpen(second) {
		t.Error("the newer session has ended too")
	}
}

func TestCourseBanAndViewerCodeOutlastALeadersDeath(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startIdleCluster(t)
	admin, gateways := cluster.GetAdminClient(), cluster.Config.GetNodes(config.RoleGateway)
	requireOutput(t, cluster, "class create monday --course maths", "monday")
	requireSuccess(t, admin.EndClass(ctx, "monday"))
	requireOutput(t, cluster, "class create tuesday --course maths --viewer-code", "tuesday")
	requireOutput(t, cluster, "class create sketching --course art --viewer-code", "sketching")
	newStudent := func(gateway *config.Node, course string) *api.Client {
		student := newClientWithClaims(cluster, auth.Claims{Course: course, Role: auth.RoleStudent, User: "pirate", Name: "Pirate"})
		student.GatewayURL = gateway.GetURL()
		return student
	}
	requestJoin := func(student *api.Client, name string) (*api.Reply, error) {
		return student.Join(ctx, api.Request{Token: student.AdminToken, Class: name, Fingerprint: auth.Fingerprint{1}})
	}
	student, artist := newStudent(gateways[1], "maths"), newStudent(gateways[1], "art")
	code := requireValue(requestJoin(student, "tuesday")).ViewerCode
	if otherCode := requireValue(requestJoin(artist, "sketching")).ViewerCode; code == otherCode {
		t.Errorf("both classes show the code %q", code)
	}
	connected := joinClassWithToken(t, student.GatewayURL, student.AdminToken, nil)
	requireSuccess(t, connected.WaitForPhase(ctx, client.PhaseAudience))
	waitUntil(t, "the student is in the attendance", func() bool {
		return len(requireValue(admin.GetAttendance(ctx, "tuesday", 0)).Students) == 1
	})
	requireCommandFailure(t, cluster, "course ban math pirate", `no class has the course "math"`)
	requireCommandFailure(t, cluster, "student identify tuesday 12345", "expected 10 digits")
	requireCommandFailure(t, cluster, "student identify sketching "+code, "nobody in the attendance")
	requireCommandFailure(t, cluster, "student identify monday "+code, "has never had has_viewer_code")

	killGroupLeader(t, cluster, floor.DirectoryGroup)
	waitUntil(t, "the ban succeeds", func() bool { return admin.BanFromCourse(ctx, "maths", "pirate") == nil })
	waitUntil(t, "the student's client is dismissed", func() bool {
		return requireValue(connected.GetStatus()).Dismissal == client.DismissalBanned
	})
	requireOutput(t, cluster, "class update tuesday --no-viewer-code", "tuesday")
	requireOutput(t, cluster, "student identify tuesday "+code, `"Pirate"`)
	requireOutput(t, cluster, "course bans maths", "pirate")

	// A gateway that knows the new lesson knows the ban.
	requireOutput(t, cluster, "class create wednesday --course maths", "wednesday")
	requireRefusals := func() {
		t.Helper()
		_, err := requestJoin(student, "wednesday")
		requireGatewayError(t, err, api.CodeBanned)
		status, _, reply := sendEndpointRequest(t, http.MethodPost, student.GatewayURL+api.WHEPPath+"?class=wednesday", student.AdminToken,
			"application/sdp", createOffer(t, newPlayerPeer(t)))
		if status != http.StatusForbidden || !strings.Contains(reply, api.CodeBanned) {
			t.Errorf("the WHEP offer got status %d and %.200s, expected the ban", status, reply)
		}
		requireValue(requestJoin(artist, "sketching"))
	}
	requireRefusals()
	readNotes := func() (status int) {
		status, _, _ = sendEndpointRequest(t, http.MethodGet, student.GatewayURL+"/v1/classes/monday/notes", student.AdminToken, "", "")
		return status
	}
	if status := readNotes(); status != http.StatusForbidden {
		t.Errorf("the notes of the ended lesson got status %d, expected 403", status)
	}

	for _, node := range cluster.Config.GetNodes(config.RoleFloor) {
		if cluster.GetPID(node.ID) != 0 {
			requireSuccess(t, cluster.KillNode(node.ID))
		}
	}
	requireRefusals()
	for _, node := range cluster.Config.GetNodes(config.RoleFloor) {
		requireSuccess(t, cluster.StartNode(node.ID))
	}
	waitUntil(t, "the unban succeeds", func() bool { return admin.UnbanFromCourse(ctx, "maths", "pirate") == nil })
	waitUntil(t, "the other gateway serves the notes", func() bool { return readNotes() == http.StatusOK })
	returned := requireValue(client.Join(ctx, student.GatewayURL, student.AdminToken, client.Options{ClassName: "tuesday"}))
	defer returned.Close()
	requireSuccess(t, returned.WaitForPhase(ctx, client.PhaseAudience))
}
