package system

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestTeacherDisconnectsFromARevokedCore(t *testing.T) {
	t.Parallel()
	_, cluster, teacher := startClass(t)
	student := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	student.waitForAudio(t, teacherAuthor)
	revoked, edited := cluster.Config.GetNode(requireValue(teacher.GetStatus()).Node), *cluster.Config
	edited.Nodes = slices.DeleteFunc(slices.Clone(edited.Nodes), func(node config.Node) bool { return node.ID == revoked.ID })
	requireSuccess(t, edited.Save(cluster.ConfigPath))
	for index := range edited.Nodes {
		requireSuccess(t, cluster.ReloadNode(edited.Nodes[index].ID))
	}
	// A relay that reloads during the last flight of a handshake cannot send close_notify, so the core counts that connection until
	// its idle timeout of 30 s. A peer that keeps a connection sends a ping at least every 2 s.
	const minSilence = 5 * time.Second
	datagramCount, receivedAt := 0.0, time.Now()
	waitUntil(t, "no peer has a connection to the core", func() bool {
		if count := readMetric(t, revoked, "classroom_core_received_datagrams_total"); count != datagramCount {
			datagramCount, receivedAt = count, time.Now()
		}
		return readMetric(t, revoked, "classroom_core_connection_count") == 0 || datagramCount > 0 && time.Since(receivedAt) > minSilence
	})
	student.waitForAudio(t, teacherAuthor)
}
