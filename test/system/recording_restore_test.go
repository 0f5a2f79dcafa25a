package system

import (
	"bytes"
	"path/filepath"
	"testing"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/recording"
)

// A recorder reads slides, and the events that a watch no longer has, as files from floor control.
func TestRecordersReadFloorControlsFilesAfterARestore(t *testing.T) {
	t.Parallel()
	ctx, cluster, backupPath := t.Context(), startRecordingCluster(t, binaryPath), filepath.Join(t.TempDir(), "backup")
	requireOutput(t, cluster, "replica backup floor-2 "+backupPath, "")
	restoreFloorNodes(ctx, t, cluster, backupPath, func() {})
	requireOutput(t, cluster, "class create --record "+className, "")
	c := startRecordedTeacher(t, cluster)
	viewer := joinClass(t, cluster, "south", auth.RoleStudent, "viewer")
	viewer.waitForAudio(t, teacherAuthor)
	requireValue(c.teacher.SetSlide(ctx, 0, newSlideFile(1)))
	for _, node := range c.recorders {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	for id := range uint64(1100) {
		c.drawStroke(t, 0, id+1)
	}
	for _, node := range c.recorders {
		requireSuccess(t, cluster.StartNode(node.ID))
	}
	c.stopPublishing()
	requireSuccess(t, c.teacher.EndClass(ctx))
	var part *recording.Part
	waitUntil(t, "the slide and the end are stored", func() bool {
		for _, part = range requireValue(recording.MergeObjects(c.readObjects(t, 0))) {
			return part.BuildSummary().HasEnded && bytes.Equal(part.Slides[1], newSlideFile(1))
		}
		return false
	})
	requireEvents(t, part, viewer, 1)
}
