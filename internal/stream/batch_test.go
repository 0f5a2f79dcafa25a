package stream

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

// tickMedia is one block of each of videoSizes, and audioCount audio frames in audioQueue.
type tickMedia struct {
	videoSizes []int
	audioCount int
	audioQueue QueueID
	// bundleSize, if positive, makes the link one that gets large blocks, and its audio in bundles of that many frames.
	bundleSize int
}

// flushMedia returns the sizes of the datagrams, and the number of audio frames in the first. It checks that every frame arrives and
// that the estimator is charged for every byte.
func flushMedia(t *testing.T, capacity congestion.Rate, media tickMedia) (sizes []int, leadingAudioCount int) {
	t.Helper()
	p := newPair(cleanLink, Policy{Delay: audienceDelay, Tick: 80 * time.Millisecond}, 1)
	session, frameCount := &p.sender.session, 0
	session.Path.AssumeCapacity(capacity)
	p.receiver.handle = func(*wire.Chunk) { frameCount++ }
	session.mtu.isLarge = media.bundleSize > 0
	for index := 0; index < media.audioCount; index += max(media.bundleSize, 1) {
		chunk := wire.AppendFrame(nil, &wire.Frame{Payload: makePayload(0, 80)})
		if media.bundleSize == 0 {
			session.QueueChunk(media.audioQueue, chunk, p.sender.getNow())
		} else {
			bundle := bytes.Repeat(chunk, min(media.bundleSize, media.audioCount-index))
			session.QueueAudioBundle(media.audioQueue, bundle, p.sender.getNow())
		}
	}
	for _, size := range media.videoSizes {
		p.queueVideo(0, size)
	}
	session.Flush(p.sender.getNow(), Annotations{})
	var expectedDelay time.Duration
	for _, sent := range p.sender.inFlight {
		sizes = append(sizes, len(sent.datagram))
		expectedDelay += session.Path.GetCapacity().GetTransmissionTime(len(sent.datagram) + congestion.PacketOverhead)
	}
	if delay := session.Path.GetQueueDelay(p.sender.getNow()); (delay - expectedDelay).Abs() > 50*time.Microsecond {
		t.Errorf("modelled queue = %v, expected %v for datagrams of %v bytes", delay, expectedDelay, sizes)
	}
	var audio wire.AudioContext
	_, reader, _ := wire.ReadHeader(p.sender.inFlight[0].datagram)
	for chunk := (wire.Chunk{}); reader.Len() > 0 && reader.Err() == nil; {
		if audio.ReadChunk(&reader, &chunk); chunk.Kind == wire.ChunkFrame {
			leadingAudioCount++
		}
	}
	if p.runFor(cleanLink.Delay+time.Millisecond, nil); frameCount != len(media.videoSizes)+media.audioCount {
		t.Errorf("%d frames arrived, expected %d", frameCount, len(media.videoSizes)+media.audioCount)
	}
	return sizes, leadingAudioCount
}

// isOneSegmentedSend reports whether sizes are equal, except that the last may be smaller.
func isOneSegmentedSend(sizes []int) bool {
	last := len(sizes) - 1
	return sizes[last] <= sizes[0] && !slices.ContainsFunc(sizes[:last], func(size int) bool { return size != sizes[0] })
}

// largeTicks have more than maxLeadingShardCount shards, and smallTicks do not.
var (
	largeTicks = []tickMedia{
		{videoSizes: []int{4000}, audioCount: 4}, {videoSizes: []int{4000}, audioCount: 24},
		{videoSizes: []int{700, 3300, 1900}, audioCount: 8}, {videoSizes: []int{2100, 500, 450}, audioCount: 12},
	}
	smallTicks = []tickMedia{{videoSizes: []int{300}, audioCount: 4}, {videoSizes: []int{900}, audioCount: 8}, {audioCount: 24}}
)

func TestTickTakesOneSegmentedSend(t *testing.T) {
	ticks := slices.Clone(smallTicks)
	for _, media := range slices.Concat(largeTicks, smallTicks) {
		media.audioQueue = StageAudioQueue
		ticks = append(ticks, media)
	}
	for _, media := range ticks {
		if sizes, _ := flushMedia(t, 5000*congestion.Kbps, media); !isOneSegmentedSend(sizes) {
			t.Errorf("%+v: datagram sizes = %v, expected equal ones", media, sizes)
		}
	}
}

func TestTickTakesOneSegmentedSendAfterItsLeadingAudio(t *testing.T) {
	const maxAudioChunkSize = 90
	for _, media := range largeTicks {
		sizes, audioCount := flushMedia(t, 5000*congestion.Kbps, media)
		// The leading datagram has all the teacher's audio that fits, and is padded to the shards' size only if it is full.
		hasRoom := audioCount < media.audioCount && sizes[0]+maxAudioChunkSize <= sizes[1]
		isPaddedEarly := audioCount == media.audioCount && sizes[0] == sizes[1]
		if audioCount == 0 || hasRoom || isPaddedEarly || sizes[0] > sizes[1] || sizes[0] > maxAudioChunkSize*media.audioCount {
			t.Errorf("%+v: datagram sizes = %v, with %d audio frames in the first, expected the audio first", media, sizes, audioCount)
		}
		if !isOneSegmentedSend(sizes[1:]) {
			t.Errorf("%+v: datagram sizes = %v, expected equal ones after the first", media, sizes)
		}
	}
}

func TestCleanTickTakesOneSendThatStartsWithItsAudio(t *testing.T) {
	for audioCount := 1; audioCount <= 20; audioCount++ {
		for videoSize := 3000; videoSize < 4500; videoSize += 97 {
			media := tickMedia{videoSizes: []int{videoSize}, audioCount: audioCount, bundleSize: 4}
			sizes, leadingAudioCount := flushMedia(t, 5000*congestion.Kbps, media)
			totalSize := 0
			for _, size := range sizes {
				totalSize += size
			}
			if maxSize := videoSize + 85*audioCount + 16*len(sizes); !isOneSegmentedSend(sizes) ||
				leadingAudioCount < min(audioCount, 8) || totalSize > maxSize {
				t.Errorf("%+v: datagram sizes = %v, with %d audio frames in the first, expected one send of at most %d bytes",
					media, sizes, leadingAudioCount, maxSize)
			}
		}
	}
}

func TestNarrowLinkGetsAudioFirstAndNoPadding(t *testing.T) {
	sizes, _ := flushMedia(t, 600*congestion.Kbps, tickMedia{videoSizes: []int{1100, 900}, audioCount: 2})
	if len(sizes) != 3 || sizes[0] > 200 || sizes[2] >= sizes[1] {
		t.Errorf("datagram sizes = %v, expected the audio, then the unpadded shards", sizes)
	}
}
