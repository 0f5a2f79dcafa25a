package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestLinkThatOnlyAProgramHasUsedLeadsToItsClass(t *testing.T) {
	ctx, cluster, issueToken := startEmptyClass(t)
	programToken, encoderToken := issueToken(auth.RoleTeacher, "teacher"), issueToken(auth.RoleTeacher, "encoder")
	teacher := requireValue(client.Join(ctx, cluster.GetGatewayURL(""), programToken, client.Options{}))
	defer teacher.Close()
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	publishSimulcast(t, cluster.GetGatewayURL("")+api.WHIPPath, encoderToken)
	url := cluster.GetGatewayURL("") + api.ClassesPath + "/" + className + "/joined"
	for owner, token := range map[string]string{"program": programToken, "encoder": encoderToken} {
		waitUntil(t, "the "+owner+"'s link lists the class", func() bool {
			status, _, reply := sendEndpointRequest(t, http.MethodGet, url, token, "", "")
			if status != http.StatusOK {
				t.Fatalf("GET %s: status %d, %s", url, status, reply)
			}
			return strings.Contains(reply, fmt.Sprint(teacher.GetClass().ID))
		})
	}
}
