//go:build faults

package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/namespace"
)

func TestFaultProgramsLinkIsRecordedWhenTheQuorumReturns(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	requireSuccess(t, checkLinkAfterOutage(t, false))
}

func TestFaultProgramsLinkOutlivesItsGatewayWithoutAQuorum(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	knownbug.ExpectFailure(t, "K37", checkLinkAfterOutage(t, true))
}

func checkLinkAfterOutage(t *testing.T, killsGateways bool) error {
	ctx, cluster, issueToken := startEmptyClass(t)
	gatewayURL, token := cluster.GetGatewayURL(""), issueToken(auth.RoleTeacher, "teacher")
	nodes := cluster.Config.GetNodes(config.RoleFloor)
	for _, node := range nodes {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	teacher := requireValue(client.Join(ctx, gatewayURL, token, client.Options{}))
	defer teacher.Close()
	if killsGateways {
		for _, node := range cluster.Config.GetNodes(config.RoleGateway) {
			requireSuccess(t, cluster.KillNode(node.ID))
			nodes = append(nodes, node)
		}
	}
	for _, node := range nodes {
		requireSuccess(t, cluster.StartNode(node.ID))
	}
	for _, node := range nodes {
		requireSuccess(t, cluster.WaitUntilReady(ctx, node.ID))
	}
	url, id := gatewayURL+api.ClassesPath+"/"+className+"/joined", fmt.Sprint(teacher.GetClass().ID)
	for deadline := time.Now().Add(8 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		switch status, _, reply := sendEndpointRequest(t, http.MethodGet, url, token, "", ""); {
		case status == http.StatusOK && strings.Contains(reply, id):
			return nil
		case time.Now().Before(deadline):
		case status != http.StatusOK:
			t.Fatalf("GET %s: status %d, %s", url, status, reply)
		default:
			return fmt.Errorf("the link's classes are %s, expected %s", reply, id)
		}
	}
}
