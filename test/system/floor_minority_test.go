package system

import (
	"context"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/volatile"
)

func TestWritesResumeAfterARestartWhileAMinorityOfFloorNodesIsDead(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startDefaultCluster(t)
	floors := cluster.Config.GetNodeIDs(config.RoleFloor)
	requireSuccess(t, cluster.KillNode(floors[0]))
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
	t.Parallel()
	ctx, cluster := t.Context(), startDefaultCluster(t)
	schedule := api.Schedule{ScheduledStart: time.Now().Add(48 * time.Hour)}
	requireValue(cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: className, Schedule: schedule}))
	killFloorNodes(t, cluster)
	knownbug.ExpectFailure(t, "K134", attemptJoin(t, cluster, auth.RoleTeacher))
}

// joinAfterGatewaysRestart calls whileStopped for each gateway, and returns the error of a student's join without floor control.
func joinAfterGatewaysRestart(t *testing.T, whileStopped func(cluster *config.Cluster, gateway *config.Node)) error {
	_, cluster, _ := startClass(t)
	requireSuccess(t, attemptJoin(t, cluster, auth.RoleStudent))
	killFloorNodes(t, cluster)
	requireSuccess(t, attemptJoin(t, cluster, auth.RoleStudent))
	for _, gateway := range cluster.Config.GetNodes(config.RoleGateway) {
		requireSuccess(t, cluster.KillNode(gateway.ID))
		whileStopped(cluster.Config, gateway)
		requireSuccess(t, cluster.StartNode(gateway.ID))
	}
	return attemptJoin(t, cluster, auth.RoleStudent)
}

func TestGatewayThatRestartsWithoutFloorControlAdmitsAStudent(t *testing.T) {
	t.Parallel()
	requireSuccess(t, joinAfterGatewaysRestart(t, func(*config.Cluster, *config.Node) {}))
}

func TestGatewayThatRebootsWithoutFloorControlAdmitsAStudent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K134", joinAfterGatewaysRestart(t, func(cluster *config.Cluster, gateway *config.Node) {
		authority := requireValue(cluster.LoadSecrets(gateway)).AuthorityCertificate
		witness := requireValue(volatile.Open(fmt.Sprintf("classes %x %d", authority, gateway.ID)))
		requireSuccess(t, witness.Remove())
	}))
}

func killFloorNodes(t *testing.T, cluster *localcluster.Cluster) {
	for _, id := range cluster.Config.GetNodeIDs(config.RoleFloor) {
		requireSuccess(t, cluster.KillNode(id))
	}
}

// attemptJoin repeats a join for up to 5 s, and returns its last error. Only in real time does that include the start of the
// gateway's process, which takes seconds on a busy machine.
func attemptJoin(t *testing.T, cluster *localcluster.Cluster, role auth.Role) (err error) {
	if !isRealtime {
		gateway := cluster.Config.GetNodes(config.RoleGateway)[0]
		waitUntil(t, "the gateway listens", func() bool { return probeTCP(gateway.HTTPAddress) == nil })
	}
	token := requireValue(cluster.IssueToken(className, role, "joiner", ""))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var joined *client.Client
		if joined, err = client.Join(ctx, cluster.GetGatewayURL(""), token, client.Options{}); err == nil {
			joined.Close()
			break
		}
	}
	return err
}
