package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestDismissalGivesTheRejoinATicketOfTheNewLogEpoch(t *testing.T) {
	ctx, cluster, _ := startClass(t)
	var lastRequest atomic.Pointer[api.Request]
	proxy := httputil.NewSingleHostReverseProxy(requireValue(url.Parse(cluster.GetAdminClient().GatewayURL)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, join := requireValue(io.ReadAll(request.Body)), &api.Request{}
		request.Body = io.NopCloser(bytes.NewReader(body))
		if json.Unmarshal(body, join) == nil {
			lastRequest.Store(join)
		}
		proxy.ServeHTTP(w, request)
	}))
	defer server.Close()
	student := joinClassWithToken(t, server.URL, requireValue(cluster.IssueToken(className, auth.RoleStudent, "student", "")), nil)
	requireSuccess(t, student.RaiseHand(ctx))
	firstSession, backupPath := student.GetIdentity().Session, filepath.Join(t.TempDir(), "backup")
	requireOutput(t, cluster, "replica backup floor-2 "+backupPath, "")
	// Each restored replica draws its own epoch, so no node may dismiss the student before all replicas follow one leader.
	mediaNodes := append(cluster.Config.GetNodes(config.RoleCore), cluster.Config.GetNodes(config.RoleRelay)...)
	restoreFloorNodes(ctx, t, cluster, backupPath, func() {
		for _, paused := range mediaNodes {
			requireSuccess(t, cluster.PauseNode(paused.ID))
		}
	})
	for _, paused := range mediaNodes {
		requireSuccess(t, cluster.ResumeNode(paused.ID))
	}
	waitUntil(t, "the rejoin", func() bool { return student.GetClass().LogEpoch != 0 })
	secrets := requireValue(cluster.Config.LoadSecrets(cluster.Config.GetNodes(config.RoleGateway)[0]))
	ticket := requireValue(secrets.Tickets.Open(lastRequest.Load().RejoinTicket, time.Now()))
	// A resumed node can first read the epoch of an earlier replica of this restore, which is a few steps below the last.
	const maxEpochDistance = 8
	epoch, lastEpoch := uint32(ticket.Identity.Class.LogEpoch), student.GetClass().LogEpoch
	if epoch > lastEpoch || epoch+maxEpochDistance < lastEpoch || ticket.Identity.Session < firstSession ||
		ticket.Certificate != (auth.FingerprintPrefix{}) {
		t.Errorf("ticket = %+v, expected a log epoch up to %d below %d, and no certificate", ticket, maxEpochDistance, lastEpoch)
	}
}
