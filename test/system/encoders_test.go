package system

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/wire"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

func createKeyframe(size int) []byte {
	return append([]byte("\x10\x02\x00\x9d\x01\x2a\x80\x07\x38\x04"), bytes.Repeat([]byte("0123456789abcde"), size/15)...)
}

func TestWHIPPlaysLargeFramesAndReportsLargerOnes(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	gatewayURL, teacherToken, peer := cluster.GetGatewayURL(""), issueToken(auth.RoleTeacher, "teacher"), newPeer(t)
	addTrack := func(mimeType string) *webrtc.TrackLocalStaticSample {
		track := requireValue(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: mimeType}, mimeType, "teacher"))
		requireValue(peer.AddTrack(track))
		return track
	}
	audio, video := addTrack(webrtc.MimeTypeOpus), addTrack(webrtc.MimeTypeVP8)
	negotiateSession(t, peer, gatewayURL+api.WHIPPath, teacherToken)
	// The largest Opus frame, of 20 ms, exceeds a datagram.
	packet, slide := append([]byte{0xfc}, bytes.Repeat([]byte{0x55}, 1275)...), createKeyframe(384_000)
	var keyframe atomic.Pointer[[]byte]
	keyframe.Store(&slide)
	go func() {
		for index, ticks := 0, time.Tick(client.AudioFrameDuration); t.Context().Err() == nil; index++ {
			<-ticks
			picture := []byte{0x11, 1, 2, 3}
			if index%100 == 0 {
				picture = *keyframe.Load()
			}
			// A write fails only when the test has ended.
			_ = audio.WriteSample(media.Sample{Data: packet, Duration: client.AudioFrameDuration})
			_ = video.WriteSample(media.Sample{Data: picture, Duration: client.AudioFrameDuration})
		}
	}()
	var counts tally
	student := requireValue(client.Join(ctx, gatewayURL, issueToken(auth.RoleStudent, "student"), client.Options{
		OnAudio: func(frame *client.Frame, _ float64) {
			counts.addCount(fmt.Sprint("audio ", bytes.Equal(frame.Payload, packet)))
		},
		OnVideo: func(frame *client.Frame, _ bool) {
			counts.addCount(fmt.Sprint("video ", bytes.Equal(frame.Payload, slide) == frame.IsKeyframe()))
		},
	}))
	defer student.Close()
	counts.waitForCount(t, "audio true", 100)
	counts.waitForCount(t, "video true", 150)
	admin := cluster.GetAdminClient()
	waitUntil(t, "the student is on time", func() bool { return requireValue(admin.GetStatus(ctx)).Classes[0].OnTimeCount == 1 })

	keyframe.Store(new(createKeyframe(wire.MaxPictureSize + 100)))
	const expected = "a video frame exceeds 1048576 bytes"
	waitUntil(t, "the operator sees the problem", func() bool {
		status := requireValue(admin.GetStatus(ctx))
		return status.Classes[0].OnTimeCount == 0 && strings.Contains(fmt.Sprint(status.Problems), expected)
	})
	_, _, reply := sendEndpointRequest(t, http.MethodGet, gatewayURL+api.ClassesPath+"/physics/encoder", teacherToken, "", "")
	if !strings.Contains(reply, expected) {
		t.Errorf("the teacher is told %s, expected %q", reply, expected)
	}
	counts.waitForCount(t, "audio true", counts.getCount("audio true")+50)
	if count := counts.getCount("audio false") + counts.getCount("video false"); count > 0 {
		t.Errorf("%d frames are corrupt", count)
	}
}

func TestWHEPBehindAReverseProxyFollowsRFC9725AndCountsEachViewer(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	forwarder := httputil.NewSingleHostReverseProxy(requireValue(url.Parse(cluster.GetGatewayURL(""))))
	proxy := httptest.NewServer(http.StripPrefix("/live", http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		request.Header.Set("X-Forwarded-Prefix", "/live/")
		forwarder.ServeHTTP(w, request)
	})))
	t.Cleanup(proxy.Close)
	endpoint := proxy.URL + "/live" + api.WHEPPath
	publishSimulcast(t, proxy.URL+"/live"+api.WHIPPath, issueToken(auth.RoleTeacher, "teacher"))
	var location string
	for _, user := range []client.UserID{"first", "second", "third"} {
		var player *recordingChecker
		player, location = startPlayer(t, endpoint, issueToken(auth.RoleStudent, user))
		player.waitForCount(t, `"type":"stage"`, 1)
	}
	waitUntil(t, "the status has three viewers on time", func() bool {
		audience := requireValue(cluster.GetAdminClient().GetStatus(ctx)).Classes[0]
		return audience.ViewerCount == 3 && audience.OnTimeCount == 3
	})
	const fragmentType, candidates = "application/trickle-ice-sdpfrag", "a=end-of-candidates\r\n"
	for _, step := range []struct {
		method, url, contentType, condition, body string
		status                                    int
		header, value                             string
	}{
		{"POST", endpoint, "application/sdp", "", "", 401, "WWW-Authenticate", `Bearer realm="classroom"`},
		{"GET", location + "/events", "", "", "", 200, "X-Accel-Buffering", "no"},
		{"PATCH", location, fragmentType, `"1"`, candidates, 204, "", ""},
		{"PATCH", location, fragmentType, `"0", W/"1"`, candidates, 204, "", ""},
		{"PATCH", location, fragmentType, "", candidates, 428, "", ""},
		{"PATCH", location, fragmentType, `"2"`, candidates, 412, "", ""},
		{"PATCH", location, "text/plain", `"1"`, candidates, 415, "", ""},
		{"PATCH", location, fragmentType, "*", "a=ice-ufrag:restart\r\n", 422, "", ""},
		{"DELETE", location, "", `"2"`, "", 200, "", ""},
	} {
		request := requireValue(http.NewRequestWithContext(ctx, step.method, step.url, strings.NewReader(step.body)))
		request.Header = http.Header{"Content-Type": {step.contentType}, "If-Match": {step.condition}}
		response, err := http.DefaultClient.Do(request)
		requireSuccess(t, err)
		requireSuccess(t, response.Body.Close())
		if response.StatusCode != step.status || response.Header.Get(step.header) != step.value {
			t.Errorf("step %+v: status %d, headers %v", step, response.StatusCode, response.Header)
		}
	}
}

// -re sends the first half second at once.
func TestWHIPFromFFmpegKeepsItsInitialBurst(t *testing.T) {
	t.Parallel()
	skipUnlessRealtime(t)
	ctx, cluster, issueToken := startEmptyClass(t)
	var playedCount int
	student := requireValue(client.Join(ctx, cluster.GetGatewayURL(""), issueToken(auth.RoleStudent, "student"), client.Options{
		OnAudio: func(*client.Frame, float64) { playedCount++ },
	}))
	defer student.Close()
	arguments := strings.Fields("-loglevel warning -re -f lavfi -t 14 -i testsrc=size=320x180:rate=15[out0];anoisesrc=r=48000[out1] " +
		"-c:v libx264 -tune zerolatency -pix_fmt yuv420p -g 30 -c:a libopus -ac 2 -f whip")
	arguments = append(arguments, "-authorization", issueToken(auth.RoleTeacher, "teacher"), cluster.GetGatewayURL("")+api.WHIPPath)
	if output, err := exec.CommandContext(ctx, "ffmpeg", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg: %v\n%s", err, output)
	}
	// The student plays the last frames after ffmpeg has ended.
	time.Sleep(2 * time.Second)
	student.Close()
	<-student.Done()
	// The end of a session discards the frames in flight.
	if expected := 14*50 - 12; playedCount < expected {
		t.Errorf("%d audio frames were played, expected at least %d", playedCount, expected)
	}
	t.Logf("%d audio frames were played", playedCount)
}

func TestWHIPFromFFmpegWithOrdinarySettings(t *testing.T) {
	t.Parallel()
	skipUnlessRealtime(t)
	// Still noise has the keyframes of a slide full of text.
	const slide = "color=gray:size=1920x1080:rate=30,noise=c0s=6:c0f=p,trim=end_frame=1,loop=-1:1,setpts=N/30/TB[out0];"
	for _, options := range []string{
		"-b:a 128k", "-b:a 128k -frame_duration 10", "-b:a 128k -frame_duration 40", "-b:a 96k -frame_duration 60",
		"-b:a 12k -application voip -frame_duration 60",
	} {
		t.Run(options, func(t *testing.T) {
			ctx, cluster, issueToken := startEmptyClass(t)
			// These belong to the callbacks until the client is done.
			var captures []client.ClassTime
			var packets, pictures [][]byte
			student := requireValue(client.Join(ctx, cluster.GetGatewayURL(""), issueToken(auth.RoleStudent, "student"), client.Options{
				OnAudio: func(frame *client.Frame, _ float64) {
					captures, packets = append(captures, frame.Capture), append(packets, frame.Payload)
				},
				OnVideo: func(frame *client.Frame, _ bool) { pictures = append(pictures, frame.Payload) },
			}))
			defer student.Close()
			// The gateway absorbs a burst at 5% of real time, which would outlast the stream. A camera sends none.
			const pacing = "-re -readrate_initial_burst 0.001 -readrate_catchup 1"
			arguments := strings.Fields("-loglevel warning " + pacing + " -f lavfi -t 8 -i " + slide + "anoisesrc=r=48000:c=pink[out1] " +
				"-c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -g 60 -c:a libopus -ac 2 " + options + " -f whip")
			arguments = append(arguments, "-authorization", issueToken(auth.RoleTeacher, "teacher"), cluster.GetGatewayURL("")+api.WHIPPath)
			if output, err := exec.CommandContext(ctx, "ffmpeg", arguments...).CombinedOutput(); err != nil {
				t.Fatalf("ffmpeg: %v\n%s", err, output)
			}
			student.Close()
			<-student.Done()
			if len(captures) < 200 || len(pictures) < 90 {
				t.Fatalf("%d audio and %d video frames were played", len(captures), len(pictures))
			}
			compareSizes := func(a, b []byte) int { return len(a) - len(b) }
			// The encoders start with a delay, so only the last 3 s count.
			span, sound := captures[len(captures)-1].Sub(captures[len(captures)-151]), time.Duration(0)
			for _, packet := range packets[len(packets)-150:] {
				sound += bitstream.GetOpusDuration(packet)
			}
			t.Logf("%v of sound in %v, in packets of up to %d bytes; %d pictures of up to %d bytes",
				sound, span, len(slices.MaxFunc(packets, compareSizes)), len(pictures), len(slices.MaxFunc(pictures, compareSizes)))
			decoder := exec.CommandContext(ctx, "ffmpeg", strings.Fields("-loglevel error -xerror -f h264 -i - -f null -")...)
			decoder.Stdin = bytes.NewReader(slices.Concat(pictures...))
			if output, err := decoder.CombinedOutput(); err != nil || len(output) > 0 || (span-sound).Abs() > span/50 {
				t.Errorf("%v of sound in %v; decoding the video gave %v, %s", sound, span, err, output)
			}
		})
	}
}
