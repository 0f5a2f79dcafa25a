package system

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/erasure"
)

// killGroupLeader kills the leader of group, and returns that node.
func killGroupLeader(t *testing.T, cluster *localcluster.Cluster, group floor.Group) (leader *config.Node) {
	t.Helper()
	waitUntil(t, "the group has a leader", func() bool {
		for _, node := range requireValue(cluster.GetAdminClient().GetStatus(t.Context())).Nodes {
			for index := 0; node.Report != nil && index < len(node.Report.Replicas); index++ {
				if replica := node.Report.Replicas[index]; floor.Group(replica.Group) == group && replica.Leader == node.ID {
					leader = cluster.Config.GetNode(node.ID)
				}
			}
		}
		return leader != nil
	})
	requireSuccess(t, cluster.KillNode(leader.ID))
	return leader
}

// The backup is from just after the end of the class, so the cores and floor control could have it recorded again.
func TestDeletionOutlastsARestoreAndALeadersDeathUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	c, _ := startErasureClass(t)
	ctx, admin := t.Context(), c.cluster.GetAdminClient()
	requireOutput(t, c.cluster, "replica backup floor-1 ended.backup", "")
	leader := killGroupLeader(t, c.cluster, floor.DirectoryGroup)
	waitForOutput(t, c.cluster, "class delete "+className, "Pending: "+leader.Name+" does not answer")
	requireSuccess(t, c.cluster.StartNode(leader.ID))

	// Only the gateways still have the tombstone.
	restoreFloorNodes(ctx, t, c.cluster, "ended.backup", func() {
		for _, node := range c.cluster.Config.GetNodes(config.RoleFloor) {
			requireSuccess(t, os.Remove(c.cluster.Config.GetDataDirectory(node)+erasure.CopySuffix))
		}
	})
	requireNotFound := func(description string, read func() error) {
		t.Helper()
		var refusal *api.Error
		waitUntil(t, description+" is answered", func() bool {
			refusal = &api.Error{Status: http.StatusOK}
			return !errors.As(read(), &refusal) || refusal.Status != http.StatusServiceUnavailable
		})
		if refusal.Status != http.StatusNotFound {
			t.Errorf("%s has the status %d, expected 404", description, refusal.Status)
		}
	}
	readManifest := func() error {
		_, err := c.newRecordingClient(auth.RoleTeacher, "teacher").GetManifest(ctx)
		return err
	}
	requireNotFound("the manifest", readManifest)
	requireNotFound("the attendance", func() error {
		_, err := admin.GetAttendance(ctx, className, 0)
		return err
	})
	waitUntil(t, "no disk has a student of the class", func() bool {
		return !strings.Contains(c.readDiskText(t, config.RoleFloor)+c.readDiskText(t, config.RoleRecorder), "kept-")
	})

	requireOutput(t, c.cluster, "class undelete "+className, "restore a backup")
	restoreFloorNodes(ctx, t, c.cluster, "ended.backup", func() {})
	killGroupLeader(t, c.cluster, floor.DirectoryGroup)
	waitForOutput(t, c.cluster, "class attendance "+className, "kept-student")
	requireNotFound("the manifest after the undeletion", readManifest)
}
