package bridge

import (
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
)

func TestViewersAreAdmittedByLoad(t *testing.T) {
	for _, test := range []struct {
		name                             string
		coreCount, baseCores, viewerCost float64
		lateCount, minCount, maxCount    int
	}{
		{"class that has not started", 1, 0, 0, 0, 205, 210},
		{"four cores", 4, 0, viewerCoreShare, 0, 830, 840},
		{"expensive viewers", 1, 0, 2 * viewerCoreShare, 0, 100, 115},
		{"other work", 1, 0.5, viewerCoreShare, 0, 55, 62},
		{"saturated socket", 32, 0, 0, 500, 0, 0},
	} {
		meter, count := loadMeter{coreCount: test.coreCount}, 0
		// Two viewers ask to join in each second.
		for second := range 1000 {
			meter.addSample(test.baseCores+float64(count)*test.viewerCost, count, test.lateCount)
			for range 2 {
				if second > 10 && meter.admitViewer(count) == nil {
					count++
				}
			}
		}
		if count < test.minCount || count > test.maxCount {
			t.Errorf("%s: %d viewers were admitted, expected %d to %d", test.name, count, test.minCount, test.maxCount)
		}
	}
}

func TestLateVideoIsDroppedUntilAKeyframeAndLateAudioIsReported(t *testing.T) {
	v, late := &viewer{}, origin.Add(-2*maxQueueDelay)
	for index, step := range []struct {
		frame          packetizedFrame
		isSent, isLate bool
	}{
		{packetizedFrame{codec: webrtc.MimeTypeVP8, queuedAt: late, isKeyframe: true}, false, false},
		{packetizedFrame{codec: webrtc.MimeTypeVP8, queuedAt: origin}, false, false},
		{packetizedFrame{codec: webrtc.MimeTypeOpus, queuedAt: late}, true, true},
		{packetizedFrame{codec: webrtc.MimeTypeVP8, queuedAt: origin, isKeyframe: true}, true, true},
	} {
		if isSent := v.admitFrame(origin, &step.frame); isSent != step.isSent || v.isLate(origin) != step.isLate {
			t.Errorf("step %d: isSent = %t, isLate = %t", index, isSent, v.isLate(origin))
		}
	}
	if v.isLate(origin.Add(latenessLifetime)) {
		t.Error("the viewer stays late")
	}
}

func TestAudioPassesWhileTheBoardIsDecoded(t *testing.T) {
	f := (&Server{ctx: t.Context()}).newFeed(feedKey{})
	v := &viewer{session: &session{}, frames: make(chan *packetizedFrame, 1)}
	f.viewers[v] = struct{}{}
	f.queueUpdate(func() {
		go func() {
			f.queueUpdate(func() {})
			f.forwardAudio(&client.Frame{Payload: []byte{0xfc}})
		}()
		select {
		case <-v.frames:
		case <-time.After(time.Minute):
			t.Error("the audio waits for the board")
		}
	})
	(<-f.updates)()
}
