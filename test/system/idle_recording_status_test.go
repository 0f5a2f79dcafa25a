package system

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

func TestStatusPassesForARecordedClassWithoutATeacherAfterACoresDrain(t *testing.T) {
	t.Parallel()
	nodes := append(localcluster.GetDefaultNodes(), localcluster.GetRecorderNodes()...)
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Nodes: nodes}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(t.Context()))
	requireOutput(t, cluster, "drain "+cluster.Config.GetNodes(config.RoleCore)[1].Name, "has drained and stopped")
	requireOutput(t, cluster, "class create --record "+className+" --start "+time.Now().Add(30*time.Minute).Format(time.RFC3339), className)
	var err error
	for deadline := time.Now().Add(testTimeout); err == nil && time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		problems := requireValue(cluster.GetAdminClient().GetStatus(t.Context())).Problems
		if index := slices.IndexFunc(problems, func(text string) bool { return strings.Contains(text, "not being recorded") }); index >= 0 {
			err = errors.New(problems[index])
		}
	}
	requireSuccess(t, err)
}
