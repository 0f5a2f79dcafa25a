package system

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/dev/demo"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

// tally counts occurrences by name.
type tally struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (c *tally) addCount(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	c.counts[name]++
}

func (c *tally) getCount(name string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts[name]
}

func (c *tally) waitForCount(t *testing.T, name string, expected int) {
	t.Helper()
	waitUntil(t, "the count of "+name+" is "+strconv.Itoa(expected), func() bool { return c.getCount(name) >= expected })
}

// recordingChecker counts the demo recording's frames as "audio" or by layer. It counts as "corrupt" any
// other payload, and video whose reference did not precede it.
type recordingChecker struct {
	tally
	frames map[string]demo.RecordedFrame
	// references maps each video payload to that of its reference.
	references map[string]string
	received   sync.Map
}

func newRecordingChecker(t *testing.T) *recordingChecker {
	c := &recordingChecker{frames: map[string]demo.RecordedFrame{}, references: map[string]string{}}
	lastReferences := map[int]string{}
	for _, frame := range requireValue(demo.LoadRecording()) {
		payload := string(frame.Payload)
		c.frames[payload] = frame
		if frame.Layer != demo.AudioLayer && !bitstream.IsVP8Keyframe(frame.Payload) {
			c.references[payload] = lastReferences[frame.Layer]
		}
		if !frame.Discardable {
			lastReferences[frame.Layer] = payload
		}
	}
	t.Cleanup(func() {
		if count := c.getCount("corrupt"); count > 0 {
			t.Errorf("%d frames were corrupt or lacked their reference", count)
		}
	})
	return c
}

func (c *recordingChecker) checkFrame(payload []byte) {
	frame, isKnown := c.frames[string(payload)]
	c.received.Store(string(payload), true)
	reference, needsReference := c.references[string(payload)]
	_, hasReference := c.received.Load(reference)
	switch {
	case !isKnown || needsReference && !hasReference:
		c.addCount("corrupt")
	case frame.Layer == demo.AudioLayer:
		c.addCount("audio")
	default:
		c.addCount("layer " + strconv.Itoa(frame.Layer))
	}
}

// lossInterceptor drops every 13th video packet that a peer sends, retransmissions included.
type lossInterceptor struct{ interceptor.NoOp }

func (l *lossInterceptor) NewInterceptor(string) (interceptor.Interceptor, error) { return l, nil }

func (*lossInterceptor) BindLocalStream(info *interceptor.StreamInfo, writer interceptor.RTPWriter) interceptor.RTPWriter {
	var count atomic.Uint32
	return interceptor.RTPWriterFunc(func(header *rtp.Header, payload []byte, attributes interceptor.Attributes) (int, error) {
		if info.MimeType == webrtc.MimeTypeVP8 && count.Add(1)%13 == 0 {
			return len(payload), nil
		}
		return writer.Write(header, payload, attributes)
	})
}

func newStockPeer(t *testing.T) *webrtc.PeerConnection { return newPeer(t, &lossInterceptor{}) }

func newPeer(t *testing.T, factories ...interceptor.Factory) *webrtc.PeerConnection {
	return newConfiguredPeer(t, webrtc.SettingEngine{}, factories...)
}

func newConfiguredPeer(t *testing.T, settings webrtc.SettingEngine, factories ...interceptor.Factory) *webrtc.PeerConnection {
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	var media webrtc.MediaEngine
	var interceptors interceptor.Registry
	for _, factory := range factories {
		interceptors.Add(factory)
	}
	// No RTX: pion labels a simulcast layer's retransmissions as the layer itself.
	opus, vp8 := webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: 48000, Channels: 2},
		webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8, ClockRate: 90000}
	requireSuccess(t, media.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: opus, PayloadType: 109}, webrtc.RTPCodecTypeAudio))
	requireSuccess(t, media.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: vp8, PayloadType: 120}, webrtc.RTPCodecTypeVideo))
	requireSuccess(t, webrtc.RegisterDefaultInterceptors(&media, &interceptors))
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(&media), webrtc.WithInterceptorRegistry(&interceptors))
	peer := requireValue(api.NewPeerConnection(webrtc.Configuration{}))
	t.Cleanup(func() { _ = peer.Close() })
	return peer
}

func createOffer(t *testing.T, peer *webrtc.PeerConnection) string {
	offer := requireValue(peer.CreateOffer(nil))
	requireSuccess(t, peer.SetLocalDescription(offer))
	return offer.SDP
}

func sendEndpointRequest(t *testing.T, method, url, token, contentType, body string) (status int, location, reply string) {
	t.Helper()
	request := requireValue(http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body)))
	request.Header.Set("Content-Type", contentType)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	return response.StatusCode, requireValue(request.URL.Parse(response.Header.Get("Location"))).String(),
		string(requireValue(io.ReadAll(response.Body)))
}

// negotiateSession returns the session's URL.
func negotiateSession(t *testing.T, peer *webrtc.PeerConnection, url, token string) string {
	t.Helper()
	status, location, answer := sendEndpointRequest(t, http.MethodPost, url, token, "application/sdp", createOffer(t, peer))
	if status != http.StatusCreated {
		t.Fatalf("POST %s: status %d, %s", url, status, answer)
	}
	if strings.Count(answer, "a=rtcp-mux-only") != strings.Count(answer, "\nm=") {
		t.Errorf("a section of the answer lacks a=rtcp-mux-only: %s", answer)
	}
	requireSuccess(t, peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
	return location
}

func newPlayerPeer(t *testing.T) *webrtc.PeerConnection {
	peer := newStockPeer(t)
	for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeVideo, webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeAudio} {
		requireValue(peer.AddTransceiverFromKind(kind, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
	}
	return peer
}

// startPlayer watches by WHEP. Its checker also counts "speaker" frames, and events by their start.
func startPlayer(t *testing.T, url, token string) (checker *recordingChecker, location string) {
	checker, peer := newRecordingChecker(t), newPlayerPeer(t)
	peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		var frame []byte
		for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
			switch {
			case track.StreamID() != "teacher":
				if header, err := synth.VerifyPayload(packet.Payload); err == nil && header.Author == speakerAuthor {
					checker.addCount("speaker")
				}
			case track.Kind() == webrtc.RTPCodecTypeAudio:
				checker.checkFrame(packet.Payload)
			default:
				if frame = append(frame, requireValue(new(codecs.VP8Packet).Unmarshal(packet.Payload))...); packet.Marker {
					checker.checkFrame(frame)
					frame = nil
				}
			}
		}
	})
	location = negotiateSession(t, peer, url, token)
	request := requireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, location+"/events", nil))
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The goroutine closes it.
	requireSuccess(t, err)
	go func() {
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			for _, part := range []string{
				`"type":"stage"`, `"type":"draw"`, `"id":"7"`, `"reason":"banned"`, `"reason":"replaced"`, `"reason":"classEnded"`,
				`"type":"end"`,
			} {
				if strings.HasPrefix(lines.Text(), "data: {") && strings.Contains(lines.Text(), part) {
					checker.addCount(part)
				}
			}
		}
	}()
	return checker, location
}

// startEmptyClass starts one node of each role and a class without a teacher.
func startEmptyClass(t *testing.T) (ctx context.Context, cluster *localcluster.Cluster, issueToken func(auth.Role, client.UserID) string) {
	var nodes []localcluster.NodeSpec
	for _, role := range []config.Role{config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleRelay} {
		nodes = append(nodes, localcluster.NodeSpec{Role: role, Region: "north"})
	}
	cluster = requireValue(localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Nodes: nodes}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	t.Cleanup(cancel)
	requireSuccess(t, cluster.Start(ctx))
	requireValue(cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: className}))
	return ctx, cluster, func(role auth.Role, user client.UserID) string {
		return requireValue(cluster.IssueToken(className, role, user, ""))
	}
}

func TestWHEPPlaysMediaSpeakersAndBoard(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	url := cluster.GetGatewayURL("") + api.WHEPPath
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	go func() { _ = demo.PublishRecording(t.Context(), teacher.Client) }() // It ends with an error when the test ends.
	requireValue(teacher.UpdateBoard(ctx,
		client.BoardOperation{Kind: client.BoardDraw, StrokeID: 7, Width: 3, Points: []client.Point{{X: 1, Y: 2}}}))

	best, _ := startPlayer(t, url, issueToken(auth.RoleStudent, "best"))
	banned, _ := startPlayer(t, url, issueToken(auth.RoleStudent, "banned"))
	lowest, lowestLocation := startPlayer(t, url+"?layer=0", issueToken(auth.RoleStudent, "lowest"))
	best.waitForCount(t, "layer 2", 30)
	best.waitForCount(t, "audio", 50)
	best.waitForCount(t, `"id":"7"`, 1)
	lowest.waitForCount(t, "layer 0", 15)
	if count := lowest.getCount("layer 1") + lowest.getCount("layer 2"); count > 0 {
		t.Errorf("the player of layer 0 received %d frames of higher layers", count)
	}
	gateway := cluster.Config.GetNode(1)
	if count := readMetric(t, gateway, "classroom_bridge_feed_count"); count != 2 {
		t.Errorf("three players of two layers use %v feeds, expected 2", count)
	}

	drawCount := best.getCount(`"type":"draw"`)
	requireValue(teacher.UpdateBoard(ctx,
		client.BoardOperation{Kind: client.BoardDraw, StrokeID: 8, Width: 3, Points: []client.Point{{X: 3, Y: 4}}}))
	best.waitForCount(t, `"type":"draw"`, drawCount+1)
	speaker := requireValue(client.Join(ctx, cluster.GetGatewayURL(""), issueToken(auth.RoleStudent, "speaker"), client.Options{}))
	defer speaker.Close()
	requireSuccess(t, teacher.InviteStudent(ctx, "speaker"))
	requireSuccess(t, speaker.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, speaker.AcceptInvitation(ctx))
	(&person{Client: speaker}).startPublishing(t, speakerAuthor, synth.GetReferenceMedia().StudentVideo)
	best.waitForCount(t, "speaker", 25)
	best.waitForCount(t, `"type":"stage"`, 3)

	requireSuccess(t, teacher.BanStudent(ctx, "banned"))
	banned.waitForCount(t, `"reason":"banned"`, 1)
	// Layer 1 has no feed yet, so the ban must come from a snapshot.
	if status, _, reply := sendEndpointRequest(t, http.MethodPost, url+"?layer=1", issueToken(auth.RoleStudent, "banned"),
		"application/sdp", createOffer(t, newPlayerPeer(t))); status != http.StatusForbidden {
		t.Errorf("a banned student got status %d, %s", status, reply)
	}
	for _, expected := range []int{http.StatusOK, http.StatusNotFound} {
		if status, _, _ := sendEndpointRequest(t, http.MethodDelete, lowestLocation, "", "", ""); status != expected {
			t.Errorf("DELETE: status %d, expected %d", status, expected)
		}
	}
	second, _ := startPlayer(t, url, issueToken(auth.RoleStudent, "best"))
	best.waitForCount(t, `"reason":"replaced"`, 1)
	requireSuccess(t, cluster.GetAdminClient().EndClass(ctx, className))
	second.waitForCount(t, `"reason":"classEnded"`, 1)
	waitUntil(t, "the gateway has no feed", func() bool { return readMetric(t, gateway, "classroom_bridge_feed_count") == 0 })
	waitUntil(t, "the players, and no feed, have attended", func() bool {
		students := requireValue(cluster.GetAdminClient().GetAttendance(ctx, className, 0)).Students
		return slices.EqualFunc(students, []client.UserID{"banned", "best", "lowest", "speaker"},
			func(student api.StudentAttendance, user client.UserID) bool {
				return student.User == user && student.AttendedSeconds > 0 && student.LastSeen.Sub(student.FirstJoined) < 3*testTimeout
			})
	})
}

// publishSimulcast sends the demo recording by WHIP, with the highest layer first in the offer.
func publishSimulcast(t *testing.T, url, token string) (keyframeRequests *tally) {
	peer, rids := newStockPeer(t), []string{"low", "middle", "high"}
	tracks, packetizers := map[int]*webrtc.TrackLocalStaticRTP{}, map[int]rtp.Packetizer{}
	tracks[demo.AudioLayer] = requireValue(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus},
		"audio", "teacher"))
	packetizers[demo.AudioLayer] = rtp.NewPacketizer(1100, 0, 0, &codecs.OpusPayloader{}, rtp.NewRandomSequencer(), 48000)
	requireValue(peer.AddTrack(tracks[demo.AudioLayer]))
	var sender *webrtc.RTPSender
	for layer, rid := range slices.Backward(rids) {
		tracks[layer] = requireValue(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8}, "video",
			"teacher", webrtc.WithRTPStreamID(rid)))
		packetizers[layer] = rtp.NewPacketizer(1100, 0, 0, &codecs.VP8Payloader{}, rtp.NewRandomSequencer(), 90000)
		if sender == nil {
			sender = requireValue(peer.AddTrack(tracks[layer]))
		} else {
			requireSuccess(t, sender.AddEncoding(tracks[layer]))
		}
	}
	negotiateSession(t, peer, url+"?layers="+strings.Join(rids, ","), token)
	keyframeRequests = &tally{}
	for _, rid := range rids {
		go func() {
			for packets, _, err := sender.ReadSimulcastRTCP(rid); err == nil; packets, _, err = sender.ReadSimulcastRTCP(rid) {
				if _, isRequest := packets[0].(*rtcp.PictureLossIndication); isRequest {
					keyframeRequests.addCount(rid)
				}
			}
		}()
	}
	extensionIDs := map[string]uint8{}
	for _, extension := range sender.GetParameters().HeaderExtensions {
		extensionIDs[extension.URI] = uint8(extension.ID)
	}
	frames := requireValue(demo.LoadRecording())
	go func() {
		for start, loopStart := time.Now(), time.Duration(0); t.Context().Err() == nil; loopStart += demo.RecordingDuration {
			for _, frame := range frames {
				time.Sleep(time.Until(start.Add(loopStart + frame.Offset)))
				for _, packet := range packetizers[frame.Layer].Packetize(frame.Payload, 0) {
					packet.Timestamp = uint32((loopStart + frame.Offset).Milliseconds() * 48)
					if frame.Layer != demo.AudioLayer {
						packet.Timestamp = uint32((loopStart + frame.Offset).Milliseconds() * 90)
						_ = packet.SetExtension(extensionIDs[sdp.SDESMidURI], []byte("1"))
						_ = packet.SetExtension(extensionIDs[sdp.SDESRTPStreamIDURI], []byte(rids[frame.Layer]))
					}
					if t.Context().Err() != nil || tracks[frame.Layer].WriteRTP(packet) != nil {
						return
					}
				}
			}
		}
	}()
	return keyframeRequests
}

func TestWHIPPublishesSimulcastThroughLoss(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	started := time.Now()
	keyframeRequests := publishSimulcast(t, cluster.GetGatewayURL("")+api.WHIPPath, issueToken(auth.RoleTeacher, "teacher"))
	var checkers []*recordingChecker
	for layer := range client.LayerCount {
		checker := newRecordingChecker(t)
		student := requireValue(client.Join(ctx, cluster.GetGatewayURL(""),
			issueToken(auth.RoleStudent, client.UserID(strconv.Itoa(layer))), client.Options{
				Video:   &client.VideoPreference{LayerCount: layer + 1},
				OnAudio: func(frame *client.Frame, _ float64) { checker.checkFrame(frame.Payload) },
				OnVideo: func(frame *client.Frame, _ bool) {
					checker.checkFrame(frame.Payload)
					// Without retransmissions, no frame this far behind a keyframe would have its references.
					if recorded := checker.frames[string(frame.Payload)]; recorded.Layer == layer &&
						recorded.Offset%(2*time.Second) > 1500*time.Millisecond {
						checker.addCount("late in its group")
					}
				},
			}))
		defer student.Close()
		checkers = append(checkers, checker)
	}
	for _, checker := range checkers {
		checker.waitForCount(t, "audio", 50)
		checker.waitForCount(t, "late in its group", 5)
	}
	// The publisher's first keyframe was sent before it had connected.
	if count := keyframeRequests.getCount("high"); count == 0 || count > 1+int(time.Since(started).Seconds()) {
		t.Errorf("%d keyframe requests in %v, expected at least one and at most one a second", count, time.Since(started))
	}
}

func TestWHIPStartsAScheduledClass(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startEmptyClass(t)
	admin, schedule := cluster.GetAdminClient(), api.Schedule{ScheduledStart: time.Now().Add(time.Hour)}
	requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: "scheduled", Schedule: schedule}))
	token := requireValue(cluster.IssueToken("scheduled", auth.RoleTeacher, "teacher", ""))
	publishSimulcast(t, cluster.GetGatewayURL("")+api.WHIPPath, token)
	waitUntil(t, "the class is live", func() bool { return requireValue(admin.GetClassInfo(ctx, "scheduled")).State == api.StateLive })
}

func TestEndpointsRefuseBadRequestsWithoutReplacingTheTeacher(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	teacherToken, studentToken := issueToken(auth.RoleTeacher, "teacher"), issueToken(auth.RoleStudent, "student")
	playOffer := createOffer(t, newPlayerPeer(t))
	publisher := newStockPeer(t)
	requireValue(publisher.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio,
		webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	publishOffer := createOffer(t, publisher)
	admin, schedule := cluster.GetAdminClient(), api.Schedule{Course: "maths", ScheduledStart: time.Now().Add(50 * time.Minute)}
	requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: "next", Schedule: schedule}))
	courseToken := requireValue(admin.IssueToken(ctx, api.TokenRequest{Course: "maths", Role: auth.RoleTeacher, User: "teacher"}))
	for _, step := range []struct {
		path, token, contentType, body string
		expectedStatus                 int
		expectedText                   string
	}{
		{api.WHIPPath, "", "application/sdp", publishOffer, 401, "Bearer"},
		{api.WHEPPath, "forged", "application/sdp", playOffer, 401, "invalid token"},
		{api.WHIPPath, studentToken, "application/sdp", publishOffer, 403, "expected teacher"},
		{api.WHIPPath, teacherToken, "text/plain", publishOffer, 415, "text/plain"},
		{api.WHIPPath, teacherToken, "application/sdp", "not SDP", 400, "invalid SDP"},
		{api.WHIPPath, teacherToken, "application/sdp", strings.Repeat("a", 65<<10), 413, "exceeds"},
		{api.WHIPPath, teacherToken, "application/sdp", playOffer, 422, "2 audio"},
		{api.WHIPPath, teacherToken, "application/sdp", strings.ReplaceAll(publishOffer, "opus", "speex"), 422, "OPUS"},
		{api.WHIPPath, teacherToken, "application/sdp", strings.ReplaceAll(publishOffer, "a=ice-pwd", "a=other"), 400, "ice-pwd"},
		{api.WHIPPath + "?layers=low", teacherToken, "application/sdp", publishOffer, 422, "RIDs"},
		{api.WHIPPath, courseToken, "application/sdp", publishOffer, 409, "starts in over"},
		{api.WHEPPath, studentToken, "application/sdp", publishOffer, 422, "sendonly"},
		{api.WHEPPath + "?layer=3", studentToken, "application/sdp", playOffer, 400, "expected 0 to 2"},
		{
			api.WHEPPath, requireValue(cluster.IssueToken("unknown", auth.RoleStudent, "student", "")), "application/sdp", playOffer,
			404, "unknown",
		},
	} {
		status, _, reply := sendEndpointRequest(t, http.MethodPost, cluster.GetGatewayURL("")+step.path, step.token,
			step.contentType, step.body)
		if status != step.expectedStatus || !strings.Contains(reply, step.expectedText) {
			t.Errorf("POST %s: status %d, %.200s; expected %d and %q", step.path, status, reply, step.expectedStatus, step.expectedText)
		}
	}
	requireSuccess(t, teacher.LowerAllHands(ctx))
}

func TestWHIPFromFFmpeg(t *testing.T) {
	t.Parallel()
	skipUnlessRealtime(t)
	ctx, cluster, issueToken := startEmptyClass(t)
	var counts tally
	// The source starts a tone at each keyframe. These belong to the callbacks until the client is done.
	var toneStarts, keyframes []client.ClassTime
	wasSilent := false
	student := requireValue(client.Join(ctx, cluster.GetGatewayURL(""), issueToken(auth.RoleStudent, "student"), client.Options{
		OnAudio: func(frame *client.Frame, _ float64) {
			counts.addCount(bitstream.GetOpusDuration(frame.Payload).String())
			if wasSilent && !frame.Silent {
				toneStarts = append(toneStarts, frame.Capture)
			}
			wasSilent = frame.Silent
		},
		OnVideo: func(frame *client.Frame, _ bool) {
			if !frame.IsKeyframe() {
				counts.addCount("other frames")
			} else if bitstream.IsH264Start(frame.Payload) {
				counts.addCount("keyframes")
				keyframes = append(keyframes, frame.Capture)
			}
		},
	}))
	defer student.Close()
	arguments := strings.Fields(`-loglevel warning -re -f lavfi -t 7
		-i testsrc2=size=640x360:rate=30[out0];aevalsrc='sin(2000*t)*lt(mod(t,2),1)':s=48000:n=960[out1]
		-c:v libx264 -preset ultrafast -tune zerolatency -g 60 -b:v 600k -c:a libopus -application lowdelay -ac 2 -f whip -authorization`)
	output, err := exec.CommandContext(ctx, "ffmpeg",
		append(arguments, issueToken(auth.RoleTeacher, "teacher"), cluster.GetGatewayURL("")+api.WHIPPath)...).CombinedOutput()
	if err != nil {
		t.Fatalf("ffmpeg: %v\n%s", err, output)
	}
	counts.waitForCount(t, "20ms", 100)
	counts.waitForCount(t, "keyframes", 1)
	counts.waitForCount(t, "other frames", 30)
	waitUntil(t, "the session has ended", func() bool {
		return readMetric(t, cluster.Config.GetNode(1), "classroom_bridge_publisher_count") == 0
	})
	student.Close()
	<-student.Done()
	for _, start := range toneStarts {
		nearest := slices.MinFunc(keyframes, func(a, b client.ClassTime) int { return int(a.Sub(start).Abs() - b.Sub(start).Abs()) })
		t.Logf("a keyframe's capture time is %v after its tone's", nearest.Sub(start))
	}
}
