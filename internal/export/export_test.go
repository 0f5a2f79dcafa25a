package export

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"image"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// encodeInputs runs ffmpeg on inputs without frames that prepareInputs has changed, and returns the output's path.
func encodeInputs(t *testing.T, durationSeconds float64, prepareInputs func(*inputs)) string {
	if _, err := exec.LookPath("ffmpeg"); testing.Short() || err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs ffmpeg, and no -short")
	}
	manifest := &api.Recording{RecordingTimeline: api.RecordingTimeline{DurationSeconds: durationSeconds}}
	in := requireValue(downloadInputs(t.Context(), nil, manifest, t.TempDir(), nil))
	prepareInputs(in)
	requireValue(0, encodeOutput(t.Context(), in, func(string, float64) {}))
	return in.getPath(outputName)
}

func readTimedText(path string) (samples []string) {
	var probe struct {
		Packets []struct {
			Seconds float64 `json:"pts_time,string"`
			Offset  int     `json:"pos,string"`
		}
	}
	command := exec.Command("ffprobe", "-v", "error", "-select_streams", "s", "-of", "json", "-show_entries", "packet=pts_time,pos", path)
	requireValue(0, json.Unmarshal(requireValue(command.Output()), &probe))
	data := requireValue(os.ReadFile(path))
	for _, packet := range probe.Packets {
		if text := data[packet.Offset+2:][:binary.BigEndian.Uint16(data[packet.Offset:])]; len(text) > 0 {
			samples = append(samples, fmt.Sprintf("%.1f %s", packet.Seconds, text))
		}
	}
	return samples
}

func TestCaptionsKeepTheirTextsAndTimes(t *testing.T) {
	const file = "WEBVTT\n\nSTYLE\n::cue {}\n\n00:00.500 --> 00:02.000\n{1, 2}&nbsp;\\N &lt;b>\n \n00:01.000 --> 00:01.500\nit&#39;s\n\n" +
		"40:00.000 --> 40:01.000\nLate\n"
	path := encodeInputs(t, 3, func(in *inputs) { requireValue(0, in.addCaptions([]byte(file))) })
	const first = "{1, 2}\u00a0\\N <b>"
	expected := []string{"0.5 " + first, "1.0 " + first + "\nit's", "1.5 " + first, "2400.0 Late"}
	if actual := readTimedText(path); !slices.Equal(actual, expected[:3]) {
		t.Errorf("the export has the samples %q, expected %q", actual, expected[:3])
	}
	// Encoding 40 minutes of pictures would take too long, so the pause is checked on a copy of the track alone.
	long := &inputs{manifest: &api.Recording{RecordingTimeline: api.RecordingTimeline{DurationSeconds: 2500}}, directory: t.TempDir()}
	requireValue(0, long.addCaptions([]byte(file)))
	trackPath, copyPath := long.getPath(captionsName), long.getPath("copy.mp4")
	requireValue(0, exec.Command("ffmpeg", "-i", trackPath, "-map", "0", "-c:s", "copy", copyPath).Run())
	if actual := readTimedText(copyPath); !slices.Equal(actual, expected) {
		t.Errorf("the copy has the samples %q, expected %q", actual, expected)
	}
}

func TestCaptionsDoNotLengthenTheExport(t *testing.T) {
	const early = "00:00.200 --> 00:00.400\nEarly\n\n"
	for cues, expected := range map[string][]string{
		early + "10:00.000 --> 10:03.000\nLate\n": {"0.2 Early"},
		early + "00:00.500 --> 00:59.000\nLong\n": {"0.2 Early", "0.5 Long"},
		"00:01.000 --> 00:59.000\nAt the end\n":   nil,
	} {
		path := encodeInputs(t, 1, func(in *inputs) { requireValue(0, in.addCaptions([]byte("WEBVTT\n\n"+cues))) })
		if actual := readTimedText(path); !slices.Equal(actual, expected) {
			t.Errorf("the export of %q has the samples %q, expected %q", cues, actual, expected)
		}
		// The movie's header has its time scale and its duration 16 bytes after the box's type.
		data := requireValue(os.ReadFile(path))
		fields := data[bytes.Index(data, []byte("mvhd"))+16:]
		if seconds := float64(binary.BigEndian.Uint32(fields[4:])) / float64(binary.BigEndian.Uint32(fields)); seconds > 1.2 {
			t.Errorf("the export of %q lasts %.1f s, expected 1 s", cues, seconds)
		}
	}
}

func TestAnyNumberOfScreenSharesCanBeExported(t *testing.T) {
	for _, count := range []int{150, 10_000} {
		encodeInputs(t, 1, func(in *inputs) {
			for index := range count {
				in.screenSpans = append(in.screenSpans, span{float64(3 * index), float64(3*index + 1)})
			}
		})
	}
}

func TestAudioFileFollowsPositionsWhateverPacketsAreMissing(t *testing.T) {
	// This is a SILK packet of 60 ms. Two empty frames should follow each, but one or both are missing here.
	packet, path := []byte{3 << 3, 0}, filepath.Join(t.TempDir(), "audio.ogg")
	file := requireValue(createAudioFile(path))
	for index := range 1000 {
		requireValue(0, file.addFrame(0.06*float64(index), packet))
		if index%2 == 0 {
			requireValue(0, file.addFrame(0.06*float64(index)+0.02, nil))
		}
	}
	requireValue(0, file.finishFile())
	// The last page has the number of samples so far, 6 bytes after its start.
	data := requireValue(os.ReadFile(path))
	lastPage := len(data) - 27 - 1 - len(opusSilence)
	for string(data[lastPage:lastPage+4]) != "OggS" {
		lastPage--
	}
	if seconds := float64(binary.LittleEndian.Uint64(data[lastPage+6:])) / sampleRate; seconds < 60.95 || seconds > 61.2 {
		t.Errorf("the file has %.2f s, expected 60 s and a second of silence", seconds)
	}
}

func TestWhiteWebPSlideIsWhite(t *testing.T) {
	in, bounds := &inputs{directory: t.TempDir()}, image.Rect(0, 0, boardWidth, outputHeight)
	file := requireValue(base64.StdEncoding.DecodeString("UklGRiQAAABXRUJQVlA4IBgAAAAwAQCdASoQABAAAgA0JaQAA3AA/vuUAAA="))
	requireValue(0, os.WriteFile(in.getPath("slide"), file, 0o600))
	renderer := &boardRenderer{in: in, picture: image.NewRGBA(bounds), background: image.NewRGBA(bounds)}
	renderer.drawBackground("slide", slide{ID: 1, Width: 16, Height: 16})
	if pixel := renderer.background.RGBAAt(boardWidth/2, outputHeight/2); pixel.R < 250 {
		t.Errorf("the slide has the color %v, expected white", pixel)
	}
}
