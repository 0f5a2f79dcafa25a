package main

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestTeacherDisconnectsFromARevokedCore(t *testing.T) {
	_, cluster, teacher := startClass(t)
	student := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	student.waitForAudio(t, teacherAuthor)
	revoked, edited := cluster.Config.GetNode(requireValue(teacher.GetStatus()).Node), *cluster.Config
	edited.Nodes = slices.DeleteFunc(slices.Clone(edited.Nodes), func(node config.Node) bool { return node.ID == revoked.ID })
	requireSuccess(t, edited.Save(cluster.ConfigPath))
	for index := range edited.Nodes {
		requireSuccess(t, cluster.ReloadNode(edited.Nodes[index].ID))
	}
	waitUntil(t, "the core has no connection", func() bool { return readMetric(t, revoked, "classroom_core_connection_count") == 0 })
	student.waitForAudio(t, teacherAuthor)
}
