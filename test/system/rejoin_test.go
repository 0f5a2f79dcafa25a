package system

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

func TestDismissalGivesTheRejoinATicketOfTheNewLogEpoch(t *testing.T) {
	t.Parallel()
	// Each restored replica can draw a log epoch, so only a group of one replica enters exactly one.
	isFloor := func(node localcluster.NodeSpec) bool { return node.Role == config.RoleFloor }
	nodes := slices.DeleteFunc(localcluster.GetDefaultNodes(), isFloor)
	ctx, cluster, _ := startClassOnNodes(t, append(nodes, localcluster.NodeSpec{Role: config.RoleFloor, Region: "north"}))
	var lastRequest atomic.Pointer[api.Request]
	proxy := httputil.NewSingleHostReverseProxy(requireValue(url.Parse(cluster.GetAdminClient().GatewayURL)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, join := requireValue(io.ReadAll(request.Body)), &api.Request{}
		request.Body = io.NopCloser(bytes.NewReader(body))
		if request.URL.Path == api.JoinPath && json.Unmarshal(body, join) == nil {
			lastRequest.Store(join)
		}
		proxy.ServeHTTP(w, request)
	}))
	defer server.Close()
	student := joinClassWithToken(t, server.URL, requireValue(cluster.IssueToken(className, auth.RoleStudent, "student", "")), nil)
	requireSuccess(t, student.RaiseHand(ctx))
	firstSession, backupPath := student.GetIdentity().Session, filepath.Join(t.TempDir(), "backup")
	requireOutput(t, cluster, "replica backup floor-1 "+backupPath, "")
	restoreFloorNodes(ctx, t, cluster, backupPath, func() {})
	waitUntil(t, "the rejoin", func() bool { return student.GetClass().LogEpoch != 0 })
	secrets := requireValue(cluster.Config.LoadSecrets(cluster.Config.GetNodes(config.RoleGateway)[0]))
	ticket := requireValue(secrets.Tickets.Open(lastRequest.Load().RejoinTicket, time.Now()))
	if epoch := student.GetClass().LogEpoch; uint32(ticket.Identity.Class.LogEpoch) != epoch || ticket.Identity.Session < firstSession ||
		ticket.Certificate != (auth.FingerprintPrefix{}) {
		t.Errorf("ticket = %+v, expected log epoch %d and no certificate", ticket, epoch)
	}
}
