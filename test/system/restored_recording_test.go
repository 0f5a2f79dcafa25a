package system

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

// showPages turns to each of pages, and returns the manifest once its last chapter has the last page.
func (c *recordedClass) showPages(t *testing.T, pages ...uint16) (manifest api.Recording) {
	t.Helper()
	for _, page := range pages {
		requireValue(c.teacher.UpdateBoard(t.Context(), client.BoardOperation{Kind: client.BoardShowPage, Page: page}))
	}
	reader := c.newRecordingClient(auth.RoleTeacher, "teacher")
	waitUntil(t, "the recording has the last page turn", func() bool {
		manifest, _ = reader.GetManifest(t.Context())
		return slices.Contains(listChapterPages(manifest), pages[len(pages)-1])
	})
	return manifest
}

// listChapterPages returns the index of each chapter's page.
func listChapterPages(manifest api.Recording) (pages []uint16) {
	for _, chapter := range manifest.Chapters {
		pages = append(pages, uint16(chapter.Page-1))
	}
	return pages
}

func TestRestoreRecordsNoPartOfALessonTwice(t *testing.T) {
	t.Parallel()
	first, backupPath := startRecordedClass(t), filepath.Join(t.TempDir(), "backup")
	expected := listChapterPages(first.showPages(t, 1, 2, 3))
	first.stopPublishing()
	requireOutput(t, first.cluster, "replica backup floor-1 "+backupPath, "")

	restoredAt := time.Now()
	restoreFloorNodes(t.Context(), t, first.cluster, backupPath, func() {})
	successor := waitForSuccessor(t, first.cluster.GetAdminClient())
	second := &recordedClass{cluster: first.cluster, published: first.published}
	second.teacher = joinClass(t, first.cluster, "north", auth.RoleTeacher, "teacher")
	second.startPublishing(t)
	manifest := second.showPages(t, 4)
	second.stopPublishing()

	// The successor starts on the page that the backup shows.
	if pages := listChapterPages(manifest); !slices.Equal(pages, []uint16{4}) && !slices.Equal(pages, []uint16{3, 4}) {
		t.Errorf("the successor's chapters have the pages %v, expected only the turn to page 4", pages)
	}
	// A duration counts whole segments of 4 s, of which the first and the last can be partly empty.
	if limit := time.Since(restoredAt).Seconds() + 8; manifest.DurationSeconds > limit {
		t.Errorf("the successor's recording lasts %.0f s, expected at most %.0f s", manifest.DurationSeconds, limit)
	}
	reader := first.newRecordingClient(auth.RoleTeacher, "teacher")
	reader.ClassID = successor.PredecessorID
	waitUntil(t, "the predecessor has the chapters that it had before the restore", func() bool {
		manifest, _ = reader.GetManifest(t.Context())
		return slices.Equal(listChapterPages(manifest), expected)
	})
}
