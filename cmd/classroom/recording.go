package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/export"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/recording"
)

// progressStepPercent separates two lines about an export's progress.
const progressStepPercent = 5

type recordingCommand struct {
	configFlag
	List      listRecordingsCommand  `cmd:"" help:"List the recorded classes, the newest first."`
	Export    exportRecordingCommand `cmd:"" help:"Write a recording as an MP4 file. Needs ffmpeg."`
	Captions  captionsCommand        `cmd:"" help:"Set or remove a recording's WebVTT captions. Pass either --file or --remove."`
	Unpublish unpublishCommand       `cmd:"" help:"Close a recording to students."`
	Publish   publishCommand         `cmd:"" help:"Open an unpublished recording to students."`
	Erase     eraseVoiceCommand      `cmd:"" help:"Remove one student's voice from a recording, for good."`
	Delete    deleteRecordingCommand `cmd:"" help:"Delete the recording of an ended class, and keep its board and attendance."`
}

func (c *recordingCommand) callRecording(selector classSelector, call func(api.RecordingClient) error) error {
	return c.callGateway(func(apiClient *api.Client) error {
		apiClient.HTTPClient.Timeout += replay.ReadTimeout
		return call(api.RecordingClient{Client: apiClient, ClassName: selector.Name, ClassID: selector.ID})
	})
}

type listRecordingsCommand struct {
	Name string `arg:"" optional:"" help:"List only the classes with this name."`
}

func (c *listRecordingsCommand) Run(ctx context.Context, parent *recordingCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error {
		rows := []string{"NAME\tID\tCREATED\tENDED\tSTATE\tTITLE"}
		addRow := func(listed api.Class, endedAt time.Time, state api.RecordingState) {
			var createdAt time.Time
			if listed.StartUnixSeconds != 0 {
				createdAt = time.Unix(int64(listed.StartUnixSeconds), 0)
			}
			if listed.IsRecorded && (c.Name == "" || c.Name == listed.Name) {
				rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%s", listed.Name, listed.ID,
					formatInstant(createdAt), formatInstant(endedAt), state, formatText(listed.Title)))
			}
		}
		running, err := apiClient.ListClasses(ctx)
		for _, listed := range running {
			addRow(listed, time.Time{}, "running")
		}
		for page, isFirst := (api.EndedClassPage{}), true; err == nil && (isFirst || page.NextBefore != 0); isFirst = false {
			page, err = apiClient.ListEndedClasses(ctx, c.Name, page.NextBefore)
			for _, ended := range page.Classes {
				addRow(ended.Class, ended.EndedAt, ended.Recording)
			}
		}
		if err != nil {
			return err
		}
		return printTable(rows)
	})
}

type exportRecordingCommand struct {
	classSelector
	Output string `arg:"" help:"Path of the new MP4 file."`
}

func (c *exportRecordingCommand) Run(ctx context.Context, parent *recordingCommand) error {
	var lastLine string
	printProgress := func(step string, share float64) {
		if line := fmt.Sprintf("%s: %d%%", step, int(100*share)/progressStepPercent*progressStepPercent); line != lastLine {
			fmt.Fprintln(os.Stderr, line)
			lastLine = line
		}
	}
	return parent.callRecording(c.classSelector, func(source api.RecordingClient) error {
		manifest, err := source.GetManifest(ctx)
		if err != nil {
			return err
		}
		if !manifest.IsFinal {
			fmt.Fprintf(
				os.Stderr,
				"warning: the recording can still grow, and the file will have its first %.0f s\n",
				manifest.DurationSeconds,
			)
		}
		for _, gap := range manifest.Gaps {
			if gap.Track == string(recording.TrackCoverage) {
				fmt.Fprintf(os.Stderr, "warning: at %.0f s, no recorder was receiving for %.2f s\n", gap.StartSeconds, gap.MissingSeconds)
			} else if gap.Track == string(recording.TrackStrokes) {
				fmt.Fprintf(os.Stderr, "warning: from %.0f s to %.0f s, the board may lack long strokes\n",
					gap.StartSeconds, gap.EndSeconds)
			} else if gap.Track == string(recording.TrackSlides) {
				fmt.Fprintf(os.Stderr, "warning: the slide that is first shown at %.0f s is missing\n", gap.StartSeconds)
			} else {
				fmt.Fprintf(os.Stderr, "warning: at %.0f s, track %s lacks %.2f s\n", gap.StartSeconds, gap.Track, gap.MissingSeconds)
			}
		}
		source.ClassID = manifest.ID
		return export.WriteMP4(ctx, &manifest, source.ReadFile, c.Output, printProgress)
	})
}

type captionsCommand struct {
	classSelector
	File   string `xor:"action" required:"" type:"existingfile" help:"A WebVTT file whose times are those of the player and the export."`
	Remove bool   `xor:"action" required:"" help:"Remove the captions."`
}

func (c *captionsCommand) Run(ctx context.Context, parent *recordingCommand) error {
	if c.Remove {
		return parent.callRecording(c.classSelector, func(target api.RecordingClient) error { return target.DeleteCaptions(ctx) })
	}
	file, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	return parent.callRecording(c.classSelector, func(target api.RecordingClient) error { return target.SetCaptions(ctx, file) })
}

type unpublishCommand struct{ classSelector }

func (c *unpublishCommand) Run(ctx context.Context, parent *recordingCommand) error {
	return parent.callRecording(
		c.classSelector,
		func(target api.RecordingClient) error { return target.SetState(ctx, api.RecordingUnpublished) },
	)
}

type publishCommand struct{ classSelector }

func (c *publishCommand) Run(ctx context.Context, parent *recordingCommand) error {
	return parent.callRecording(
		c.classSelector,
		func(target api.RecordingClient) error { return target.SetState(ctx, api.RecordingPublished) },
	)
}

type eraseVoiceCommand struct {
	classSelector
	User class.UserID `arg:"" help:"The student's ID."`
}

func (c *eraseVoiceCommand) Run(ctx context.Context, parent *recordingCommand) error {
	return parent.callRecording(c.classSelector, func(target api.RecordingClient) error {
		return printRemoval(target.EraseVoice(ctx, c.User))
	})
}

type deleteRecordingCommand struct{ classSelector }

func (c *deleteRecordingCommand) Run(ctx context.Context, parent *recordingCommand) error {
	return parent.callRecording(c.classSelector, func(target api.RecordingClient) error {
		return printRemoval(target.DeleteRecording(ctx))
	})
}
