package bridge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const pictureInterval = 100 * time.Millisecond

func createWatchedFeed(t *testing.T) (*feed, *viewer) {
	server := &Server{ctx: t.Context()}
	f := server.newFeed(feedKey{})
	v := &viewer{
		session: &session{owner: owner{user: "student"}}, feed: f, isStudent: true, video: &outputTrack{},
		frames: make(chan *packetizedFrame, frameQueueLength),
	}
	v.ctx, v.cancel = context.WithCancelCause(t.Context())
	v.hasConnected.Store(true)
	v.viewer, f.viewers[v], server.sessions, server.mux = v, struct{}{}, map[string]*session{"id": v.session}, server.newMux()
	return f, v
}

// createPicture takes the kind 'K' for a keyframe, 'D' for a dependent frame, or 'R' for the repeat of a screen.
func createPicture(kind rune, layer, number int) *client.Frame {
	frame := &client.Frame{
		Stream: client.StreamID{Track: wire.GetVideoTrack(layer)}, IsScreen: kind == 'R',
		Capture: timeline.ClassOrigin.Add(time.Duration(number) * pictureInterval),
	}
	if kind != 'K' {
		frame.ReferenceDistance = 1
	}
	if kind != 'R' {
		frame.Payload = fmt.Appendf(nil, "%c%d", kind, layer)
	}
	return frame
}

func TestViewerGetsEachPictureOnceAndNoneThatIsHidden(t *testing.T) {
	// A frame is its kind, layer and picture number, then '+' if it is displayed. Those between two commas play in one instant.
	for name, scenario := range map[string]struct{ played, expected string }{
		"the page is missing": {"K0:1-, D0:2-, K0:3-, D0:4-", ""},
		"the page arrives":    {"K0:1-, D0:2-, K0:3-, D0:4-, D0:5+", "K0:3 D0:4 D0:5"},
		"a long wait":         {"K0:1- D0:2- D0:3- D0:4- D0:5- D0:6- D0:7- D0:8- D0:9- D0:10-, D0:11+, K0:12+", "K0:12"},
		"a late frame":        {"K0:1+, D0:2-, D0:3+, D0:4-", "K0:1 D0:2 D0:3"},
		"a lower layer":       {"K1:1+, D1:2+, K0:1- D0:2- D0:3+, K0:4+, D0:5+", "K1:1 D1:2 K0:4 D0:5"},
		"a short dip":         {"K1:1+, D0:2+, K0:3+ K1:3-, D1:4+", "K1:1 K1:3 D1:4"},
		"the reverse order":   {"K1:1+, D0:2+, K1:3+ K0:3-, D1:4+", "K1:1 K1:3 D1:4"},
		"aligned keyframes":   {"K1:1+, D1:2+, K0:3+ K1:3-, D0:4+", "K1:1 D1:2 K0:3 D0:4"},
		"a higher layer":      {"K0:1+, D0:2+ K1:2-, D0:3+ D1:3-, D1:4+", "K0:1 K1:2 D1:3 D1:4"},
		"a still screen":      {"K0:1-, R0:2+, R0:21+, R0:22+, K1:1- R1:23+", "K0:2 K0:22 K1:23"},
		"a clock step":        {"K0:90+, K0:1+, D0:2+", "K0:90 K0:1 D0:2"},
	} {
		f, v := createWatchedFeed(t)
		for instant := range strings.SplitSeq(scenario.played, ",") {
			for text := range strings.FieldsSeq(instant) {
				var kind, display rune
				var layer, number int
				requireValue(fmt.Sscanf(text, "%c%d:%d%c", &kind, &layer, &number, &display))
				f.queueVideo(createPicture(kind, layer, number), display == '+')
			}
			f.forwardVideo()
		}
		var sent []string
		for len(v.frames) > 0 {
			frame := <-v.frames
			payload := frame.payloads[0]
			sent = append(sent, fmt.Sprintf("%s:%d", payload[len(payload)-2:], frame.capture.Sub(timeline.ClassOrigin)/pictureInterval))
		}
		if actual := strings.Join(sent, " "); actual != scenario.expected {
			t.Errorf("%s: the viewer got %q, expected %q", name, actual, scenario.expected)
		}
	}
}

func TestVideoWaitsForTheViewersEvents(t *testing.T) {
	f, v := createWatchedFeed(t)
	f.queueUpdate(func() {
		if len(v.frames) > 0 {
			t.Error("a frame overtook the change of the board before it")
		}
	})
	sendKeyframe := func(number, expectedCount int) {
		t.Helper()
		f.queueVideo(createPicture('K', 0, number), true)
		if f.forwardVideo(); len(v.frames) != expectedCount {
			t.Errorf("after keyframe %d the viewer has %d frames, expected %d", number, len(v.frames), expectedCount)
		}
	}
	sendKeyframe(1, 1)
	stream := f.subscribeEvents(v)
	sendKeyframe(2, 1)
	stream.deliveredCount.Store(stream.queuedCount.Load())
	f.broadcastEvent([]byte("{}"))
	sendKeyframe(3, 2)
	f.unsubscribeEvents(v, stream)
	sendKeyframe(4, 3)
}

// openEventStream returns once the viewer's first events are written. Nothing reads them.
func openEventStream(t *testing.T, v *viewer) (hasEnded <-chan struct{}) {
	ended := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		defer close(ended)
		v.feed.server.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	response := requireValue(http.Get(server.URL + api.WHEPPath + "/id/events")) //nolint:bodyclose // The cleanup closes it.
	t.Cleanup(func() { response.Body.Close() })
	waitUntil(t, "the events are written", func() bool { return v.stream.queuedSize.Load() == 0 })
	return ended
}

// The socket stands for a reverse proxy, which acknowledges the events before the viewer has them.
// A reader of /events acknowledges nothing itself, so the gateway can wait only for TCP.
// forwardFrameAfterUnreadEvents returns the number of frames that a viewer gets whose socket has acknowledged events that it has not
// read. The socket stands for a reverse proxy.
func forwardFrameAfterUnreadEvents(t *testing.T) int {
	f, v := createWatchedFeed(t)
	openEventStream(t, v)
	waitUntil(t, "TCP has delivered the events", func() bool { return v.stream.deliveredCount.Load() == v.stream.queuedCount.Load() })
	f.queueVideo(createPicture('K', 0, 1), true)
	f.forwardVideo()
	return len(v.frames)
}

func TestVideoFollowsEventsThatTCPHasAcknowledged(t *testing.T) {
	if frameCount := forwardFrameAfterUnreadEvents(t); frameCount != 1 {
		t.Errorf("the viewer has %d frames, expected 1", frameCount)
	}
}

func TestVideoWaitsForEventsThatTheNetworkDelays(t *testing.T) {
	var err error
	if forwardFrameAfterUnreadEvents(t) > 0 {
		err = errors.New("a frame was sent before the viewer had read the events before it")
	}
	knownbug.ExpectFailure(t, "K145", err)
}

func TestEventStreamThatIsNotReadRetainsLittle(t *testing.T) {
	f, v := createWatchedFeed(t)
	hasEnded, page := openEventStream(t, v), make([]byte, 2*maxEventQueueSize)
	f.mutex.Lock()
	queuedCount := 0
	for f.broadcastMessage(page); v.events != nil; f.broadcastMessage(page) {
		queuedCount++
	}
	f.mutex.Unlock()
	if expected := maxEventQueueSize / maxChargedSize; queuedCount != expected {
		t.Errorf("the stream took %d large pages, expected %d", queuedCount, expected)
	}
	f.subscribeEvents(v)
	select {
	case <-hasEnded:
	case <-time.After(10 * time.Second):
		t.Error("a replaced stream keeps its request and its queue")
	}
}

func TestViewerGetsEveryParameterSet(t *testing.T) {
	f, v := createWatchedFeed(t)
	frame := createPicture('K', 0, 1)
	frame.Payload = []byte(strings.Join([]string{"", "\x67sps", "\x68\x80", "\x68\x40", "\x65\x80"}, "\x00\x00\x00\x01"))
	f.broadcastVideo(frame)
	var received []byte
	for _, payload := range (<-v.frames).payloads {
		received = append(received, requireValue(new(codecs.H264Packet).Unmarshal(payload))...)
	}
	if string(received) != string(frame.Payload) {
		t.Errorf("the viewer got %q, expected %q", received, frame.Payload)
	}
}

func TestVideoTimestampsContinueAfterAClockStep(t *testing.T) {
	track := outputTrack{kind: webrtc.RTPCodecTypeVideo}
	for _, offset := range []time.Duration{time.Hour, 0, time.Second} {
		track.advanceTimestamp(timeline.ClassOrigin.Add(offset))
	}
	if expected := uint32(2 + videoClockRate); track.timestamp != expected {
		t.Errorf("timestamp = %d, expected %d", track.timestamp, expected)
	}
}

func TestStudentGetsOnlyOthersVoices(t *testing.T) {
	f, v := createWatchedFeed(t)
	f.speakers.recordGrant(1, 10, v.owner.user)
	f.speakers.recordGrant(1, 20, "other")
	for stream, expectedCount := range map[client.StreamID]int{{}: 1, {Slot: 1, Grant: 10}: 0, {Slot: 1, Grant: 20}: 1} {
		previousCount := len(v.frames)
		if f.forwardAudio(&client.Frame{Stream: stream, Payload: []byte{0xfc}}); len(v.frames)-previousCount != expectedCount {
			t.Errorf("the viewer got %d frames of stream %+v, expected %d", len(v.frames)-previousCount, stream, expectedCount)
		}
	}
}

type fixedLog struct {
	Gateway
	index, finalIndex class.EventIndex
}

func (l fixedLog) ReadEventIndexes(context.Context, api.Class) (index, finalIndex class.EventIndex, err error) {
	if l.index == 0 {
		err = context.DeadlineExceeded
	}
	return l.index, l.finalIndex, err
}

func TestAdmissionWaitsForAcknowledgedBans(t *testing.T) {
	const banIndex = 7
	for name, scenario := range map[string]struct {
		log fixedLog
		// One event arrives each second.
		eventCount   class.EventIndex
		expectedCode string
	}{
		"a backlog":         {fixedLog{index: banIndex}, banIndex, api.CodeBanned},
		"a stalled feed":    {fixedLog{index: banIndex, finalIndex: banIndex}, 1, api.CodeUnavailable},
		"no core can stamp": {fixedLog{index: 2, finalIndex: 1}, 1, ""},
		"no quorum":         {fixedLog{}, 1, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, v := createWatchedFeed(t)
			f.server.config.Gateway = scenario.log
			f.source.Store(&client.Client{})
			for index := class.EventIndex(1); index <= scenario.eventCount; index++ {
				event := &class.Event{Index: index, Kind: class.EventBan, User: "other"}
				if index == banIndex {
					event.User = v.owner.user
				}
				time.AfterFunc(time.Duration(index)*time.Second, func() { f.updateModel(func() { f.model.ApplyEvent(event) }) })
			}
			ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
			defer cancel()
			refusal := &api.Error{}
			if err := f.addViewer(ctx, v); err != nil && !errors.As(err, &refusal) || refusal.Code != scenario.expectedCode {
				t.Errorf("%s: the error is %v, expected the code %q", name, err, scenario.expectedCode)
			}
		})
	}
}
