package export

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/recording/captions"
)

// ffmpeg converts every subtitle format through ASS, which changes braces and spaces. So the export writes MP4's timed text
// (3GPP TS 26.245) itself, and ffmpeg copies that track.

// maxSampleTextSize exceeds what fits on a screen.
const maxSampleTextSize = 4096

// splitCues returns consecutive cues from 0, each with the texts of all that are shown during it. cues is in the order of its starts.
func splitCues(cues []captions.Cue) (samples []captions.Cue) {
	times := []time.Duration{0}
	for _, cue := range cues {
		times = append(times, cue.Start, cue.End)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	var shown []captions.Cue
	for index, start := range times[:len(times)-1] {
		for ; len(cues) > 0 && cues[0].Start <= start; cues = cues[1:] {
			shown = append(shown, cues[0])
		}
		shown = slices.DeleteFunc(shown, func(cue captions.Cue) bool { return cue.End <= start })
		text := ""
		for cueIndex := 0; cueIndex < len(shown) && len(text) < maxSampleTextSize; cueIndex++ {
			text += "\n" + shown[cueIndex].Text
		}
		text = strings.ToValidUTF8(strings.TrimPrefix(text[:min(len(text), maxSampleTextSize)], "\n"), "")
		samples = append(samples, captions.Cue{Start: start, End: times[index+1], Text: text})
	}
	return samples
}

// encodeBox takes fields of fixed size, and slices of them.
func encodeBox(boxType string, fields ...any) []byte {
	var content bytes.Buffer
	for _, field := range fields {
		// A bytes.Buffer does not fail.
		_ = binary.Write(&content, binary.BigEndian, field)
	}
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(8+content.Len())), []byte(boxType), content.Bytes())
}

// encodeTimedText returns an MP4 file whose only track has cues, in milliseconds.
func encodeTimedText(cues []captions.Cue) []byte {
	const timeScale, fontID, fontSize, white = 1000, 1, 18, 0xFFFFFFFF
	var data []byte
	var durations, sizes []uint32
	var duration uint32
	for _, sample := range splitCues(cues) {
		data = append(binary.BigEndian.AppendUint16(data, uint16(len(sample.Text))), sample.Text...)
		durations = append(durations, 1, uint32((sample.End - sample.Start).Milliseconds()))
		sizes, duration = append(sizes, uint32(2+len(sample.Text))), uint32(sample.End.Milliseconds())
	}
	fileType, count := encodeBox("ftyp", []byte("isom"), uint32(0)), uint32(len(sizes))
	// After the data reference come the display flags, centering at the bottom, the background, the text box and the default style.
	description := encodeBox("tx3g", [6]byte{}, uint16(1), uint32(0), []int8{1, -1}, uint32(0), [4]uint16{},
		[]uint16{0, 0, fontID}, []uint8{0, fontSize}, uint32(white), encodeBox("ftab", []uint16{1, fontID}, []byte("\x05Arial")))
	// Each of these starts with its version and flags. All samples form one chunk, which follows the header of the box "mdat".
	sampleTable := encodeBox("stbl", encodeBox("stsd", []uint32{0, 1}, description), encodeBox("stts", []uint32{0, count}, durations),
		encodeBox("stsc", []uint32{0, 1, 1, count, 1}), encodeBox("stsz", []uint32{0, 0, count}, sizes),
		encodeBox("stco", []uint32{0, 1, uint32(len(fileType) + 8)}))
	const undeterminedLanguage = 0x55C4 << 16
	media := encodeBox("mdia", encodeBox("mdhd", []uint32{0, 0, 0, timeScale, duration, undeterminedLanguage}),
		encodeBox("hdlr", []uint32{0, 0}, []byte("sbtl"), [13]byte{}), encodeBox("minf", sampleTable))
	return slices.Concat(fileType, encodeBox("mdat", data), encodeBox("moov", encodeBox("trak", media)))
}
