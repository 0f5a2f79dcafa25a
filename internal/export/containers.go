package export

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4/pkg/media/oggwriter"

	"zuhra.academy/classroom/internal/wire"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

const (
	sampleRate = 48000
	// preSkipDuration is what oggwriter declares.
	preSkipDuration = 80 * time.Millisecond
	// Frames follow each other without a break until they are maxDriftSeconds from their positions.
	maxDriftSeconds = 0.03
	// maxFreezeSeconds is the time for which a picture stays. A still screen has one every 3 s.
	maxFreezeSeconds = 4
)

var opusSilence = []byte{0xf8, 0xff, 0xfe}

// audioFile is the Ogg Opus file of one slot. It has silence wherever the recording has no frame.
type audioFile struct {
	writer *oggwriter.OggWriter
	// duration is the length of the file without the pre-skip.
	duration time.Duration
}

func createAudioFile(path string) (*audioFile, error) {
	writer, err := oggwriter.New(path, sampleRate, 1)
	return &audioFile{writer: writer, duration: -preSkipDuration}, err
}

func (f *audioFile) getEndPosition() float64 { return f.duration.Seconds() }

// writePacket counts the packet's own duration, as oggwriter does.
func (f *audioFile) writePacket(packet []byte) error {
	f.duration += bitstream.GetOpusDuration(packet)
	return f.writer.WriteRTP(&rtp.Packet{Payload: packet})
}

// addFrame ignores a payload without a duration. An empty one stands for the rest of a longer packet.
func (f *audioFile) addFrame(position float64, payload []byte) (err error) {
	for position-f.getEndPosition() > maxDriftSeconds && err == nil {
		err = f.writePacket(opusSilence)
	}
	if err != nil || f.getEndPosition()-position > maxDriftSeconds || bitstream.GetOpusDuration(payload) == 0 {
		return err
	}
	return f.writePacket(payload)
}

// finishFile appends a second of silence, so that no file is empty.
func (f *audioFile) finishFile() error {
	return errors.Join(f.addFrame(f.getEndPosition()+1, opusSilence), f.writer.Close())
}

// detectFourCC tells H.264, which has Annex B start codes, from VP8.
func detectFourCC(payload []byte) string {
	if bytes.HasPrefix(payload, []byte{0, 0, 0, 1}) {
		return "H264"
	}
	return "VP80"
}

// writeIVFHeader starts a stream whose timestamps are in milliseconds. A decoder finds the size of compressed pictures by itself.
func writeIVFHeader(output io.Writer, fourCC string, width, height uint16) error {
	return binary.Write(output, binary.LittleEndian, struct {
		Signature                       [4]byte
		Version, HeaderSize             uint16
		FourCC                          [4]byte
		Width, Height                   uint16
		Rate, Scale, FrameCount, Unused uint32
	}{[4]byte([]byte("DKIF")), 0, 32, [4]byte([]byte(fourCC)), width, height, 1000, 1, 0, 0})
}

func writeIVFFrame(output io.Writer, position float64, payload []byte) error {
	_, err := output.Write(
		binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), uint64(position*1000)),
	)
	if err == nil {
		_, err = output.Write(payload)
	}
	return err
}

// span is an interval of positions.
type span struct{ start, end float64 }

// addSpan appends added, or joins it to the last of spans if they overlap.
func addSpan(spans []span, added span) []span {
	if last := len(spans) - 1; last >= 0 && added.start <= spans[last].end {
		spans, added.start = spans[:last], spans[last].start
	}
	return append(spans, added)
}

// videoFile is the IVF file of the teacher's camera, or screen, in one codec.
type videoFile struct {
	file     *os.File
	isScreen bool
	// spans lists when its pictures are current.
	spans []span
}

func createVideoFile(path string, keyframe *wire.Frame) (*videoFile, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &videoFile{file: file, isScreen: keyframe.IsScreen}, writeIVFHeader(file, detectFourCC(keyframe.Payload), 0, 0)
}

func (f *videoFile) addPicture(position float64, payload []byte) error {
	f.spans = addSpan(f.spans, span{position, position + maxFreezeSeconds})
	return writeIVFFrame(f.file, position, payload)
}
