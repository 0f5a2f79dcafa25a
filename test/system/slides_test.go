package system

import (
	"bytes"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

// newSlideFile returns a PNG file of 90 KB.
func newSlideFile(seed uint16) []byte {
	noise := image.NewGray(image.Rect(0, 0, 400, 225))
	requireValue(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(noise.Pix))
	var file bytes.Buffer
	requireValue(0, png.Encode(&file, noise))
	return file.Bytes()
}

func (p *person) waitForSlide(t *testing.T, page uint16, file []byte, strokeCount int) {
	t.Helper()
	p.waitForRecord(t, "shows the slide and its strokes", func() bool {
		board := &p.state.Board
		return board.CurrentPage == page && bytes.Equal(p.slides[board.GetSlide(page).ID], file) &&
			len(slices.Collect(board.GetStrokes(page))) == strokeCount
	})
}

func TestSlidesReachStudentsAndSurviveInABackup(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	student := joinClass(t, cluster, "south", auth.RoleStudent, "student")
	first, second := newSlideFile(1), newSlideFile(2)
	_, err := student.SetSlide(ctx, 0, first)
	requireGatewayError(t, err, api.CodeForbidden)
	if slide := requireValue(teacher.SetSlide(ctx, 0, first)); slide != (client.Slide{ID: 1, Width: 400, Height: 225}) {
		t.Errorf("slide = %+v", slide)
	}
	requireValue(cluster.GetAdminClient().SetSlide(ctx, className, 1, second))
	requireValue(teacher.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardDraw, StrokeID: 1, Points: []client.Point{{X: 1}}}))
	student.waitForSlide(t, 0, first, 1)
	student.waitForRecord(t, "has the next slide, but not its key", func() bool {
		return slices.Contains(student.prefetchedSlides, 2) && student.slides[2] == nil
	})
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

// screenRecord is what a person has received of a shared screen.
type screenRecord struct {
	decoded, shown         []byte
	wholeCount, emptyCount int
}

func (r *screenRecord) recordFrame(frame *client.Frame, display bool) {
	if len(frame.Payload) > 0 {
		r.decoded = frame.Payload
		r.wholeCount++
	} else {
		r.emptyCount++
	}
	if display {
		r.shown = r.decoded
	}
}

func TestStillScreenReachesEachGoClientOnce(t *testing.T) {
	t.Parallel()
	ctx, cluster, replaced := startClass(t)
	replaced.Close()
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	picture := bytes.Repeat([]byte("screen"), 2000)
	go func() {
		for index := 0; ctx.Err() == nil; index++ {
			input := client.VideoInput{Capture: client.ReadClock(), Keyframe: index%5 == 0}
			if input.Keyframe {
				input.Payload = picture
			}
			// An error ends the test through its timeout.
			_, _ = teacher.PublishScreen(input)
			time.Sleep(200 * time.Millisecond)
		}
	}()
	for _, user := range []client.UserID{"first", "joiner"} {
		student := joinClass(t, cluster, "south", auth.RoleStudent, user)
		student.waitForRecord(t, "shows the screen, and gets an empty frame in place of a repeated keyframe", func() bool {
			return bytes.Equal(student.screen.shown, picture) && student.screen.emptyCount > 4*student.screen.wholeCount+4
		})
	}
}

// BenchmarkStrokesDuringUploads times one class's strokes alone, and while four other classes each upload
// 50 MB as fast as they can. Run it with -benchtime 1x.
func BenchmarkStrokesDuringUploads(b *testing.B) {
	const classCount, pageCount = 4, 550
	cluster := requireValue(localcluster.Create(localcluster.Options{
		Directory: b.TempDir(), Binary: binaryPath, Nodes: localcluster.GetDefaultNodes(),
	}))
	b.Cleanup(func() { requireValue(0, cluster.Stop()) })
	requireValue(0, cluster.Start(b.Context()))
	admin := cluster.GetAdminClient()
	requireValue(admin.CreateClass(b.Context(), api.CreateClassRequest{Name: className}))
	token := requireValue(cluster.IssueToken(className, auth.RoleTeacher, "teacher", ""))
	teacher := requireValue(client.Join(b.Context(), cluster.GetGatewayURL("north"), token, client.Options{}))
	defer teacher.Close()
	requireValue(0, teacher.WaitForPhase(b.Context(), client.PhaseOnStage))
	measureStrokes := func(name string, runLoad func()) {
		done := make(chan struct{})
		var latencies []time.Duration
		go func() {
			defer close(done)
			runLoad()
		}()
		for isRunning := true; isRunning; {
			start := time.Now()
			requireValue(teacher.UpdateBoard(b.Context(),
				client.BoardOperation{Kind: client.BoardDraw, StrokeID: 1, Points: []client.Point{{}}}))
			latencies = append(latencies, time.Since(start))
			select {
			case <-done:
				isRunning = false
			case <-time.After(10 * time.Millisecond):
			}
		}
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-p99-ms")
		b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, name+"-max-ms")
	}
	for b.Loop() {
		measureStrokes("alone", func() { time.Sleep(5 * time.Second) })
		start := time.Now()
		measureStrokes("uploads", func() {
			var uploads sync.WaitGroup
			for index := range classCount {
				name := requireValue(admin.CreateClass(b.Context(), api.CreateClassRequest{Name: strconv.Itoa(index)})).Name
				uploads.Go(func() {
					for page := range uint16(pageCount) {
						requireValue(admin.SetSlide(b.Context(), name, page, newSlideFile(page)))
					}
				})
			}
			uploads.Wait()
		})
		b.ReportMetric(classCount*pageCount/time.Since(start).Seconds(), "slides/s")
	}
}
