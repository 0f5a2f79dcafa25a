//go:build faults

package system

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/namespace"
)

func TestFaultClassThatEndsWithoutACoreGetsAnother(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	spareCores := slices.Repeat([]localcluster.NodeSpec{{Role: config.RoleCore, Region: "north"}}, 2)
	ctx, cluster, teacher := startClassOnNodes(t, append(localcluster.GetDefaultNodes(), spareCores...))
	student := joinClass(t, cluster, "south", auth.RoleStudent, "student")
	student.waitForAudio(t, teacherAuthor)
	for _, core := range teacher.GetClass().Cores {
		requireSuccess(t, cluster.KillNode(core))
	}
	requireSuccess(t, cluster.GetAdminClient().EndClass(ctx, className))
	for _, ended := range []*person{student, teacher} {
		waitUntil(t, "the end reaches "+string(ended.GetIdentity().User), func() bool {
			return requireValue(ended.GetStatus()).Phase == client.PhaseEnded
		})
	}
}
