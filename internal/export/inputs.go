package export

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/recording/captions"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// requestCount requests overlap.
	requestCount = 16
	// screenFlagSeconds is the time for which an audio frame says that a screen is shared.
	screenFlagSeconds = 0.2
)

// inputs is a recording in the formats that ffmpeg reads, in directory.
type inputs struct {
	manifest  *api.Recording
	directory string
	// audio and video are indexed by file name.
	audio   map[string]*audioFile
	video   map[string]*videoFile
	changes []boardChange
	// screenSpans lists when the teacher shares a screen.
	screenSpans []span
	// isScreenShared is what the teacher's last audio frame says, which is at teacherPosition.
	isScreenShared  bool
	teacherPosition float64
	hasCaptions     bool
}

// download is a file of the recording, and what is done with its content.
type download struct {
	name       string
	handleData func(data []byte) error
}

func downloadInputs(
	ctx context.Context, readFile ReadFile, manifest *api.Recording, directory string, reportProgress ReportProgress,
) (_ *inputs, err error) {
	in := &inputs{manifest: manifest, directory: directory, audio: map[string]*audioFile{}, video: map[string]*videoFile{}}
	defer func() {
		for _, file := range in.audio {
			err = errors.Join(err, file.finishFile())
		}
		for _, file := range in.video {
			err = errors.Join(err, file.file.Close())
		}
	}()
	// The output has sound even if the recording has none.
	if _, err := in.getAudioFile(class.TeacherSlot); err != nil {
		return nil, err
	}
	downloads, doneCount := in.listDownloads(), 0
	for batch := range slices.Chunk(downloads, requestCount) {
		var requests errgroup.Group
		contents := make([][]byte, len(batch))
		for index, file := range batch {
			requests.Go(func() (err error) {
				contents[index], err = readFile(ctx, file.name)
				return err
			})
		}
		if err := requests.Wait(); err != nil {
			return nil, err
		}
		for index, file := range batch {
			if err := file.handleData(contents[index]); err != nil {
				return nil, fmt.Errorf("convert file %s: %w", file.name, err)
			}
		}
		doneCount += len(batch)
		reportProgress("downloading", float64(doneCount)/float64(len(downloads)))
	}
	return in, nil
}

func (in *inputs) listDownloads() (downloads []download) {
	if in.manifest.HasCaptions {
		downloads = append(downloads, download{api.FileCaptions, in.addCaptions})
	}
	for _, name := range in.manifest.Slides {
		downloads = append(downloads, download{name, func(data []byte) error { return os.WriteFile(in.getPath(name), data, 0o600) }})
	}
	for index, segments := range in.manifest.Ranges {
		epoch := segments.LogEpoch
		if index == 0 || epoch != in.manifest.Ranges[index-1].LogEpoch {
			addState := func(data []byte) error { return in.addEvents(epoch, data) }
			downloads = append(downloads, download{api.GetRecordingFileName(epoch, segments.First, api.FileState), addState})
		}
		addMain := func(data []byte) error { return in.addMain(epoch, data) }
		addVideo := func(data []byte) error { return in.addVideo(epoch, data) }
		for number := segments.First; number < segments.First+segments.Count; number++ {
			// The lowest layer of a camera, and of a screen, has the size at which the output shows it.
			downloads = append(downloads, download{api.GetRecordingFileName(epoch, number, api.FileMain), addMain},
				download{api.GetRecordingFileName(epoch, number, string(recording.GetLayerTrack(0))), addVideo})
		}
	}
	return downloads
}

func (in *inputs) getPath(name string) string { return filepath.Join(in.directory, name) }

func (in *inputs) getAudioFile(slot class.Slot) (*audioFile, error) {
	name := fmt.Sprintf("slot%d.ogg", slot)
	if in.audio[name] == nil {
		file, err := createAudioFile(in.getPath(name))
		if err != nil {
			return nil, err
		}
		in.audio[name] = file
	}
	return in.audio[name], nil
}

func (in *inputs) addCaptions(file []byte) error {
	// An earlier release can have stored a file with defects, of which the player shows the same cues.
	cues, _ := captions.Parse(file)
	// ffmpeg copies whole each sample that starts before the output's end, including the pause before a later cue.
	end := time.Duration(in.manifest.DurationSeconds * float64(time.Second))
	cues = slices.DeleteFunc(cues, func(cue captions.Cue) bool { return cue.Start >= end })
	for index := range cues {
		cues[index].End = min(cues[index].End, end)
	}
	in.hasCaptions = len(cues) > 0
	return os.WriteFile(in.getPath(captionsName), encodeTimedText(cues), 0o600)
}

// addTeacherFrame keeps a screen shared through a dropout of the audio, and ends it at the first frame that says so.
func (in *inputs) addTeacherFrame(position float64, isScreenShared bool) {
	last := len(in.screenSpans) - 1
	switch {
	case isScreenShared && in.isScreenShared:
		in.screenSpans = addSpan(in.screenSpans, span{in.teacherPosition, position + screenFlagSeconds})
	case isScreenShared:
		in.screenSpans = addSpan(in.screenSpans, span{position, position + screenFlagSeconds})
	case last >= 0:
		in.screenSpans[last].end = min(in.screenSpans[last].end, position+screenFlagSeconds)
	}
	in.isScreenShared, in.teacherPosition = isScreenShared, position
}

func (in *inputs) addEvents(epoch link.LogEpoch, data []byte) error {
	var events []json.RawMessage
	if err := json.Unmarshal(data, &events); err != nil {
		return err
	}
	for _, encoded := range events {
		var stamp timeline.ClassTime
		change := boardChange{logEpoch: epoch}
		if err := json.Unmarshal(encoded, &[]any{&stamp, &change}); err != nil {
			return err
		}
		change.position = in.manifest.GetPosition(epoch, stamp)
		if slices.Contains(boardChangeTypes, change.Type) {
			in.changes = append(in.changes, change)
		}
	}
	return nil
}

func (in *inputs) addMain(epoch link.LogEpoch, data []byte) error {
	reader := codec.NewReader(data)
	if err := in.addEvents(epoch, reader.ReadBytes(len(data))); err != nil {
		return err
	}
	frames, err := recording.DecodeFrames(data[len(data)-reader.Len():])
	for index := 0; index < len(frames) && err == nil; index++ {
		frame, position := &frames[index], in.manifest.GetPosition(epoch, frames[index].Capture)
		if frame.Stream.Slot == class.TeacherSlot {
			in.addTeacherFrame(position, frame.IsScreen)
		}
		var file *audioFile
		if file, err = in.getAudioFile(frame.Stream.Slot); err == nil {
			err = file.addFrame(position, frame.Payload)
		}
	}
	return err
}

func (in *inputs) addVideo(epoch link.LogEpoch, data []byte) error {
	frames, err := recording.DecodeFrames(data)
	for index := 0; index < len(frames) && err == nil; index++ {
		frame := &frames[index]
		position := in.manifest.GetPosition(epoch, frame.Capture)
		if frame.IsScreen && position > in.teacherPosition+screenFlagSeconds {
			// The teacher shares a screen without a microphone.
			in.screenSpans = addSpan(in.screenSpans, span{position, position + maxFreezeSeconds})
		}
		name := fmt.Sprintf("%s-%t.ivf", detectFourCC(frame.Payload), frame.IsScreen)
		if in.video[name] == nil && frame.IsKeyframe() {
			file, err := createVideoFile(in.getPath(name), frame)
			if err != nil {
				return err
			}
			in.video[name] = file
		}
		if file := in.video[name]; file != nil {
			in.endOtherCodecs(file, position)
			err = file.addPicture(position, frame.Payload)
		}
	}
	return err
}

// endOtherCodecs ends at position the last picture that the source of current, a camera or a screen, has in another codec.
func (in *inputs) endOtherCodecs(current *videoFile, position float64) {
	for _, file := range in.video {
		if last := len(file.spans) - 1; file != current && file.isScreen == current.isScreen && last >= 0 {
			file.spans[last].end = min(file.spans[last].end, position)
		}
	}
}
