package system

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/recording"
)

// No recorder ever asks the first processes of the cores, so only the teacher's ticket says that the class is recorded.
func TestAudioThatNoRecorderHasReadSurvivesARestartOfEveryCore(t *testing.T) {
	t.Parallel()
	cluster := startRecordingCluster(t, binaryPath)
	c := &recordedClass{
		cluster: cluster, recorders: cluster.Config.GetNodes(config.RoleRecorder), published: map[recording.Track][][]byte{},
	}
	for _, node := range c.recorders {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	requireValue(runCommand(t, filepath.Dir(cluster.ConfigPath), "class create --record "+className))
	c.teacher = joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, c.teacher.WaitForPhase(t.Context(), client.PhaseOnStage))
	c.startPublishing(t)
	c.joinViewer(t).waitForAudio(t, teacherAuthor)
	c.stopPublishing()
	requireSuccess(t, c.teacher.EndClass(t.Context()))
	cores := cluster.Config.GetNodes(config.RoleCore)
	waitUntil(t, "a core has written every frame", func() bool {
		return slices.ContainsFunc(cores, func(node *config.Node) bool {
			return c.hasAllAudio(readStoredFragments(cluster.Config.GetDataDirectory(node) + ".backlog"))
		})
	})
	for _, node := range cores {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	for _, node := range slices.Concat(c.recorders, cores) {
		requireSuccess(t, cluster.StartNode(node.ID))
	}
	waitUntil(t, "the audio is stored", func() bool { return c.hasAllAudio(c.readObjects(t, 0)) })
	c.verifyCopies(t, recording.TrackAudio)
}

func readStoredFragments(directory string) []recording.Object {
	var fragments []recording.Object
	for _, path := range requireValue(filepath.Glob(filepath.Join(directory, "*"))) {
		fragments = append(fragments, recording.DecodeFragments(requireValue(os.ReadFile(path)))...)
	}
	return recording.JoinFragments(fragments)
}
