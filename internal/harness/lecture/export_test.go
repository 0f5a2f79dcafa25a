package lecture

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/export"
)

func runTool(t *testing.T, commandLine string) []byte {
	words := strings.Fields(commandLine)
	command := exec.CommandContext(t.Context(), words[0], append([]string{"-v", "error"}, words[1:]...)...)
	command.Stderr = t.Output()
	return requireValue(command.Output())
}

func TestExportHasTheBoardTheTeacherAllVoicesAndChapters(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); testing.Short() || err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs ffmpeg, and no -short")
	}
	t.Parallel()
	c, path := StartCluster(t, generateLecture(24*time.Second)), filepath.Join(t.TempDir(), "lecture.mp4")
	manifest := &api.Recording{Title: "Forces", HasCaptions: true, RecordingTimeline: c.readTimeline(t)}
	readFile := func(ctx context.Context, name string) ([]byte, error) {
		if name == api.FileCaptions {
			return []byte("WEBVTT\n\n00:01.000 --> 00:02.000\nHello\n"), nil
		}
		return c.ReadFile(ctx, name)
	}
	progress := map[string]float64{}
	requireValue(0, export.WriteMP4(t.Context(), manifest, readFile, path, func(step string, share float64) { progress[step] = share }))
	if err := export.WriteMP4(t.Context(), manifest, readFile, path, nil); err == nil ||
		len(requireValue(os.ReadDir(filepath.Dir(path)))) != 1 {
		t.Errorf("a second export has error %v, expected a refusal that leaves only the first file", err)
	}
	described := string(runTool(t, "ffprobe -of csv -show_entries stream=codec_name:chapter=start_time:chapter_tags:format=duration "+path))
	for _, expected := range []string{"h264", "aac", "mov_text", "0.000000,Page 1", "22.000000,Quiz: " + QuizText, "format,24.0"} {
		if !strings.Contains(described, expected) || progress["downloading"] != 1 || progress["encoding"] != 1 {
			t.Errorf("progress is %v, and ffprobe prints %s, expected %q", progress, described, expected)
		}
	}

	const markX, cameraX, middleY = 117, 1440, 450
	slide := GetSlideColor(0)
	for _, test := range []struct {
		seconds  float64
		x        int
		expected string
	}{
		{14.8, markX, "slide"}, {15.2, markX, "black"}, {17, 640, "slide"}, {20, 640, "other"}, {23, 640, "slide"}, {1, cameraX, "other"},
	} {
		pixel := runTool(t, fmt.Sprintf("ffmpeg -ss %f -i %s -frames:v 1 -vf format=rgb24,crop=1:1:%d:%d -f rawvideo -", test.seconds, path,
			test.x, middleY+25))
		actual := "other"
		if max(pixel[0], pixel[1], pixel[2]) < 20 {
			actual = "black"
		} else if pixel[0] < 20 && pixel[1]-slide.G+10 < 20 && pixel[2] > 235 {
			actual = "slide"
		}
		if actual != test.expected {
			t.Errorf("at %.1f s and x = %d, the pixel is %v, expected %s", test.seconds, test.x, pixel, test.expected)
		}
	}

	// The speaker repeats the teacher's first words, exactly SpeakerStart later.
	samples := runTool(t, "ffmpeg -i "+path+" -ar 8000 -f u8 -")
	isLoud := func(sample byte) bool { return sample > 140 }
	teacherOnset, speakerOnset := slices.IndexFunc(samples, isLoud), slices.IndexFunc(samples[8*SpeakerStart.Milliseconds():], isLoud)
	sourceOnset := slices.IndexFunc(runTool(t, "ffmpeg -i ../../dev/demo/sample/speech.ogg -ar 8000 -f u8 -"), isLoud)
	if onsets := []int{sourceOnset, teacherOnset, speakerOnset}; slices.Min(onsets) < 0 || slices.Max(onsets)-slices.Min(onsets) > 8*45 {
		t.Errorf("the source, the teacher and the speaker start at samples %v, expected them within 45 ms", onsets)
	}
}
