package stream

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

// flushMedia flushes one block of each videoSize and audioCount audio frames. It returns the sizes of the
// datagrams, and checks that every frame arrives and that the estimator is charged for every byte.
func flushMedia(t *testing.T, capacity congestion.Rate, videoSizes []int, audioCount int) (sizes []int) {
	t.Helper()
	p := newPair(cleanLink, Policy{Delay: audienceDelay, Tick: 80 * time.Millisecond}, 1)
	session, frameCount := &p.sender.session, 0
	session.Path.AssumeCapacity(capacity)
	p.receiver.handle = func(*wire.Chunk) { frameCount++ }
	for _, size := range videoSizes {
		p.queueVideo(0, size)
	}
	for range audioCount {
		session.QueueChunk(TeacherAudioQueue, wire.AppendFrame(nil, &wire.Frame{Payload: makePayload(0, 80)}), p.sender.getNow())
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
	if p.runFor(cleanLink.Delay+time.Millisecond, nil); frameCount != len(videoSizes)+audioCount {
		t.Errorf("%d frames arrived, expected %d", frameCount, len(videoSizes)+audioCount)
	}
	return sizes
}

func TestTickTakesOneSegmentedSendAfterItsLeadingAudio(t *testing.T) {
	for _, test := range []struct {
		videoSizes []int
		// leadingCount is 1 if the batch has more than maxLeadingShardCount shards.
		audioCount, leadingCount int
	}{
		{[]int{4000}, 4, 1}, {[]int{4000}, 24, 1}, {[]int{700, 3300, 1900}, 8, 1}, {[]int{2100, 500, 450}, 12, 1},
		{[]int{300}, 4, 0}, {[]int{900}, 8, 0}, {nil, 24, 0},
	} {
		sizes := flushMedia(t, 5000*congestion.Kbps, test.videoSizes, test.audioCount)
		// The leading datagram is not padded to the shards' size.
		if test.leadingCount == 1 && (sizes[0] >= sizes[1] || sizes[0] > 90*test.audioCount) {
			t.Errorf("video %v and %d audio frames: sizes = %v, expected only audio first", test.videoSizes, test.audioCount, sizes)
		}
		sizes = sizes[test.leadingCount:]
		last := len(sizes) - 1
		if sizes[last] > sizes[0] || slices.ContainsFunc(sizes[:last], func(size int) bool { return size != sizes[0] }) {
			t.Errorf("video %v and %d audio frames: datagram sizes = %v, expected equal ones", test.videoSizes, test.audioCount, sizes)
		}
	}
}

func TestNarrowLinkGetsAudioFirstAndNoPadding(t *testing.T) {
	sizes := flushMedia(t, 600*congestion.Kbps, []int{1100, 900}, 2)
	if len(sizes) != 3 || sizes[0] > 200 || sizes[2] >= sizes[1] {
		t.Errorf("datagram sizes = %v, expected the audio, then the unpadded shards", sizes)
	}
}
