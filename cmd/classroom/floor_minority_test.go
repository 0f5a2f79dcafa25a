package main

import (
	"context"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestWritesResumeAfterARestartWhileAMinorityOfFloorNodesIsDead(t *testing.T) {
	ctx, cluster := t.Context(), startDefaultCluster(t)
	floors := cluster.Config.GetNodeIDs(config.RoleFloor)
	for _, id := range floors[:len(floors)/2] {
		requireSuccess(t, cluster.KillNode(id))
	}
	createClass := func(name string) {
		waitUntil(t, "class "+name+" exists", func() bool {
			_, _ = cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: name})
			_, err := cluster.GetAdminClient().GetClassInfo(ctx, name)
			return err == nil
		})
	}
	createClass("before")
	restarted := floors[len(floors)-1]
	requireSuccess(t, cluster.KillNode(restarted))
	requireSuccess(t, cluster.StartNode(restarted))
	createClass("after")
}

// A class has no cores until an hour before its start, so this join fails as one at the start does after an outage of that hour.
func TestTeacherJoinsAClassWithoutCoresWithoutFloorControl(t *testing.T) {
	ctx, cluster := t.Context(), startDefaultCluster(t)
	schedule := api.Schedule{ScheduledStart: time.Now().Add(48 * time.Hour)}
	requireValue(cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: className, Schedule: schedule}))
	token := requireValue(cluster.IssueToken(className, auth.RoleTeacher, "teacher", ""))
	for _, id := range cluster.Config.GetNodeIDs(config.RoleFloor) {
		requireSuccess(t, cluster.KillNode(id))
	}
	joinCtx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	teacher, err := client.Join(joinCtx, cluster.GetGatewayURL(""), token, client.Options{})
	if err == nil {
		teacher.Close()
	}
	knownbug.ExpectFailure(t, "K134", err)
}
