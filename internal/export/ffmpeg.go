package export

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"

	"zuhra.academy/classroom/internal/api"
)

const (
	outputName, metadataName, captionsName = "output.mp4", "metadata.txt", "captions.mp4"
	// The camera is to the right of the board, which a shared screen covers.
	boardWidth, cameraWidth, outputHeight = 1280, 320, 900
	frameRate                             = 15
	// maxLogSize bounds the end of ffmpeg's log that an error repeats.
	maxLogSize = 2000
	// maxSpanCount keeps the filters within Linux's limit of 128 KiB for one argument.
	maxSpanCount = 300
)

var metadataEscaper = strings.NewReplacer(`\`, `\\`, "=", `\=`, ";", `\;`, "#", `\#`, "\n", " ", "\r", " ")

// encodeMetadata returns the title and the chapters in ffmpeg's format. Its parser takes the line break after an escaped backslash for
// escaped too, so a space follows each text that ends with one.
func encodeMetadata(manifest *api.Recording) []byte {
	escapeText := func(text string) string {
		if strings.HasSuffix(text, `\`) {
			text += " "
		}
		return metadataEscaper.Replace(text)
	}
	data, chapters := fmt.Appendf(nil, ";FFMETADATA1\ntitle=%s\n", escapeText(manifest.Title)), manifest.Chapters
	if len(chapters) > 0 && chapters[0].StartSeconds > 0 {
		chapters = slices.Concat([]api.Chapter{{}}, chapters)
	}
	for index, chapter := range chapters {
		title, end := "Start", manifest.DurationSeconds
		if chapter.Quiz != "" {
			title = "Quiz: " + chapter.Quiz
		} else if chapter.Page != 0 {
			title = fmt.Sprint("Page ", chapter.Page)
		}
		if index+1 < len(chapters) {
			end = max(chapters[index+1].StartSeconds, chapter.StartSeconds)
		}
		data = fmt.Appendf(data, "[CHAPTER]\nTIMEBASE=1/1000\nSTART=%.0f\nEND=%.0f\ntitle=%s\n", chapter.StartSeconds*1000, end*1000,
			escapeText(title))
	}
	return data
}

// formatSpans returns an expression that is true within spans. Beyond maxSpanCount, it also covers the shortest breaks between them.
func formatSpans(spans []span) string {
	for minBreakSeconds := 1.0; len(spans) > maxSpanCount; minBreakSeconds *= 2 {
		var joined []span
		for _, s := range spans {
			if last := len(joined) - 1; last >= 0 && s.start-joined[last].end < minBreakSeconds {
				s.start = joined[last].end
			}
			joined = addSpan(joined, s)
		}
		spans = joined
	}
	// A binary search keeps the expression within the depth that ffmpeg parses.
	switch middle := len(spans) / 2; len(spans) {
	case 0:
		return "0"
	case 1:
		return fmt.Sprintf("between(t,%.3f,%.3f)", spans[0].start, spans[0].end)
	default:
		return fmt.Sprintf("if(lt(t,%.3f),%s,%s)", spans[middle].start, formatSpans(spans[:middle]), formatSpans(spans[middle:]))
	}
}

// listArguments returns ffmpeg's arguments. The board is its standard input.
func (in *inputs) listArguments() []string {
	arguments := strings.Fields("-v error -nostats -progress pipe:1 -f ivf -c:v rawvideo -i pipe:0 -f ffmetadata -i " + metadataName)
	index, screenSpans := 2, formatSpans(in.screenSpans)
	var graph, voices strings.Builder
	fmt.Fprintf(&graph, "[0]format=yuv420p,pad=%d:ih,fps=%d,drawbox=t=fill:c=black:enable='%s'[v1];", boardWidth+cameraWidth, frameRate,
		screenSpans)
	for _, name := range slices.Sorted(maps.Keys(in.video)) {
		width, placement := cameraWidth, fmt.Sprintf("%d:(H-h)/2:enable='%s'", boardWidth, formatSpans(in.video[name].spans))
		if in.video[name].isScreen {
			width, placement = boardWidth, fmt.Sprintf(
				"(%d-w)/2:(H-h)/2:enable='%s*%s'",
				boardWidth,
				formatSpans(in.video[name].spans),
				screenSpans,
			)
		}
		// A new picture size would otherwise restart every filter.
		arguments = append(arguments, "-reinit_filter", "0", "-i", name)
		fmt.Fprintf(&graph, "[%[1]d]scale=%[2]d:%[3]d:force_original_aspect_ratio=decrease:force_divisible_by=2:eval=frame[p%[1]d];"+
			"[v%[4]d][p%[1]d]overlay=%[5]s[v%[1]d];", index, width, outputHeight, index-1, placement)
		index++
	}
	selections, names := []string{"-map", fmt.Sprintf("[v%d]", index-1), "-map", "[a]"}, slices.Sorted(maps.Keys(in.audio))
	for _, name := range names {
		arguments = append(arguments, "-i", name)
		fmt.Fprintf(&graph, "[%[1]d]aresample=async=1:first_pts=0[a%[1]d];", index)
		fmt.Fprintf(&voices, "[a%d]", index)
		index++
	}
	fmt.Fprintf(&graph, "%samix=inputs=%d:normalize=0,apad[a]", &voices, len(names))
	if in.hasCaptions {
		arguments, selections = append(arguments, "-i", captionsName), append(selections, "-map", strconv.Itoa(index))
	}
	// Without -copyts, ffmpeg would move the first picture of each file to the start.
	return slices.Concat(arguments, []string{"-filter_complex", graph.String()}, selections, strings.Fields(fmt.Sprintf(
		"-copyts -map_metadata 1 -map_chapters 1 -t %.3f -c:v libx264 -preset veryfast -crf 26 -c:a aac -b:a 64k -c:s copy "+
			"-movflags +faststart %s", in.manifest.DurationSeconds, outputName)))
}

func encodeOutput(ctx context.Context, in *inputs, reportProgress ReportProgress) error {
	if err := os.WriteFile(in.getPath(metadataName), encodeMetadata(in.manifest), 0o600); err != nil {
		return err
	}
	var log bytes.Buffer
	command := exec.CommandContext(ctx, "ffmpeg", in.listArguments()...)
	command.Dir, command.Stderr = in.directory, &log
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	progress, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	var renderer sync.WaitGroup
	defer renderer.Wait()
	renderer.Go(func() {
		// A write fails only after ffmpeg has stopped reading, and its exit status says why.
		_ = writeBoard(input, in)
		_ = input.Close()
	})
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		var microseconds float64
		if _, err := fmt.Sscanf(lines.Text(), "out_time_us=%f", &microseconds); err == nil {
			reportProgress("encoding", min(max(microseconds/1e6/in.manifest.DurationSeconds, 0), 1))
		}
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("ffmpeg failed: %w: %s", err, log.Bytes()[max(log.Len()-maxLogSize, 0):])
	}
	reportProgress("encoding", 1)
	return nil
}
