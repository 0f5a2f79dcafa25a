package peers

import (
	"strings"
	"testing"
	"time"
)

func TestEveryCutOfAFrameNamesItsNumber(t *testing.T) {
	for _, expected := range []int{0, 127, 128, frameNumberCount - 1} {
		log := &frameLog{count: frameNumberCount + expected}
		payload := log.addFrame(keyframeHeader, 40, true)
		for end := len(keyframeHeader) + 2; end <= len(payload); end++ {
			if number, isValid := getFrameNumber(payload[:end]); !isValid || number != expected {
				t.Fatalf("the first %d bytes name frame %d (valid: %v), expected %d", end, number, isValid, expected)
			}
		}
	}
}

func TestDeliveryExcludesPartialAndLateFrames(t *testing.T) {
	log := new(frameLog)
	log.recordDelivery(0, len(log.addFrame(opusHeader, 81, false)))
	for number, missingSize := range []int{0, 0, 1, 0} {
		size := len(log.addFrame(interframeHeader, 4001, true))
		if number == 3 {
			log.frames[1+number].sentAt = time.Now().Add(-2 * maxDelay)
		}
		log.recordDelivery(1+number, size-missingSize)
	}
	if delivery := log.getDelivery(0, log.getCount(), 1); delivery != 0.5 {
		t.Fatalf("delivery is %v, expected 0.5", delivery)
	}
}

func TestRatioUsesTheFasterPeer(t *testing.T) {
	var output strings.Builder
	err := PrintResults(&output, []Result{
		{Server: MediaMTX, ViewerCount: 200, CPUCount: 1}, {Server: Janus, ViewerCount: 250, CPUCount: 1},
		{Server: WHEP, ViewerCount: 300, CPUCount: 1}, {Server: Stream, ViewerCount: 1000, CPUCount: 1},
	})
	if err != nil || !strings.HasSuffix(output.String(), ": 4.0\n") {
		t.Fatalf("output is %q with error %v, expected the ratio 4.0 at its end", output.String(), err)
	}
}
