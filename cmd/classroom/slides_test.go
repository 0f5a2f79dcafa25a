package main

import (
	"bytes"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/join"
)

// newSlideFile returns a PNG file of 90 KB.
func newSlideFile(t *testing.T, seed byte) []byte {
	noise := image.NewGray(image.Rect(0, 0, 400, 225))
	requireValue(rand.NewChaCha8([32]byte{seed}).Read(noise.Pix))
	var file bytes.Buffer
	requireSuccess(t, png.Encode(&file, noise))
	return file.Bytes()
}

func (p *person) waitForSlide(t *testing.T, page uint16, file []byte, strokeCount int) {
	t.Helper()
	p.waitForRecord(t, "shows the slide and its strokes", func() bool {
		board := &p.state.Board
		return board.CurrentPage == page && bytes.Equal(p.slides[board.GetSlide(page).ID], file) && len(slices.Collect(board.GetStrokes(page))) == strokeCount
	})
}

func TestSlidesReachStudentsAndSurviveInABackup(t *testing.T) {
	ctx, cluster, teacher := startClass(t)
	student := joinClass(t, cluster, "south", auth.RoleStudent, "student")
	first, second := newSlideFile(t, 1), newSlideFile(t, 2)
	_, err := student.SetSlide(ctx, 0, first)
	requireGatewayError(t, err, join.CodeForbidden)
	if slide := requireValue(teacher.SetSlide(ctx, 0, first)); slide != (client.Slide{ID: 1, Width: 400, Height: 225}) {
		t.Errorf("slide = %+v", slide)
	}
	requireValue(cluster.GetAdminClient().SetSlide(ctx, className, 1, second))
	requireValue(teacher.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardDraw, StrokeID: 1, Points: []client.Point{{X: 1}}}))
	student.waitForSlide(t, 0, first, 1)
	student.waitForRecord(t, "has the next slide before the turn", func() bool { return bytes.Equal(student.slides[2], second) })
	requireSuccess(t, teacher.RemoveSlide(ctx, 0))
	requireValue(teacher.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardShowPage, Page: 1}))
	student.waitForSlide(t, 1, second, 0)
	student.waitForRecord(t, "has no slide on page 0", func() bool { return student.state.Board.GetSlide(0) == client.Slide{} })

	// Every node loses its memory, and every disk is replaced by the backup.
	directory, floors := filepath.Dir(cluster.ConfigPath), cluster.Config.GetNodes(config.RoleFloor)
	requireValue(runCommand(t, directory, "replica backup floor-1 floor.backup"))
	teacher.Close()
	student.Close()
	for _, node := range cluster.Config.Nodes {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	for _, node := range floors {
		requireSuccess(t, os.RemoveAll(cluster.Config.GetDataDirectory(node)))
		requireValue(runCommand(t, directory, "replica restore "+node.Name+" floor.backup"))
	}
	requireSuccess(t, cluster.Start(ctx))
	joinClass(t, cluster, "north", auth.RoleStudent, "joiner").waitForSlide(t, 1, second, 0)
}
