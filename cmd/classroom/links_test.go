package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestLinkThatOnlyAProgramHasUsedLeadsToItsClass(t *testing.T) {
	ctx, cluster, issueToken := startEmptyClass(t)
	token := issueToken(auth.RoleTeacher, "teacher")
	teacher := requireValue(client.Join(ctx, cluster.GetGatewayURL(""), token, client.Options{}))
	defer teacher.Close()
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	url := cluster.GetGatewayURL("") + api.ClassesPath + "/" + className + "/joined"
	status, _, reply := sendEndpointRequest(t, http.MethodGet, url, token, "", "")
	if status != http.StatusOK {
		t.Fatalf("GET %s: status %d, %s", url, status, reply)
	}
	var err error
	if id := fmt.Sprint(teacher.GetClass().ID); !strings.Contains(reply, id) {
		err = fmt.Errorf("the link's classes are %s, expected %s", reply, id)
	}
	knownbug.ExpectFailure(t, "K37", err)
}
