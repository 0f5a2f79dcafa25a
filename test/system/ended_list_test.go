package system

import "testing"

func TestEndedClassesBeforeAnUnknownIDAreRefused(t *testing.T) {
	t.Parallel()
	cluster := startIdleCluster(t)
	requireOutput(t, cluster, "class create physics", "physics")
	requireOutput(t, cluster, "class end physics", "")
	requireOutput(t, cluster, "class ended", "physics")
	requireCommandFailure(t, cluster, "class ended --before 1", "no class has that ID")
}
