package system

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/dev/demo"
	"zuhra.academy/classroom/internal/dev/synth"
)

const className = "physics"

// person is a client and a record of what it presented.
type person struct {
	*client.Client
	mutex sync.Mutex
	// audioCounts and videoCounts count verified frames by synth.Origin.Author.
	audioCounts, videoCounts map[uint32]int
	receivedFrames           map[synth.Header]bool
	events                   []client.Event
	state                    client.State
	muted                    [client.SlotCount]bool
	slides                   map[client.SlideID][]byte
	prefetchedSlides         []client.SlideID
	screen                   screenRecord
}

func joinClass(t *testing.T, cluster *localcluster.Cluster, region string, role auth.Role, user client.UserID) *person {
	t.Helper()
	return joinClassWithClient(t, cluster, region, role, user, nil)
}

func joinClassWithClient(
	t *testing.T, cluster *localcluster.Cluster, region string, role auth.Role, user client.UserID, httpClient *http.Client,
) *person {
	t.Helper()
	return joinClassWithToken(t, cluster.GetGatewayURL(region), requireValue(cluster.IssueToken(className, role, user, "")), httpClient)
}

func joinClassWithToken(t *testing.T, gatewayURL, token string, httpClient *http.Client) *person {
	t.Helper()
	p := &person{
		audioCounts: make(map[uint32]int), videoCounts: make(map[uint32]int), receivedFrames: make(map[synth.Header]bool),
		slides: make(map[client.SlideID][]byte),
	}
	countFrame := func(counts map[uint32]int, frame *client.Frame) {
		header, err := synth.VerifyPayload(frame.Payload)
		if err != nil {
			t.Errorf("frame %d of stream %+v: %v", frame.Sequence, frame.Stream, err)
		}
		p.updateRecord(func() {
			counts[header.Author]++
			p.receivedFrames[header] = true
		})
	}
	var err error
	p.Client, err = client.Join(t.Context(), gatewayURL, token, client.Options{
		HTTPClient: httpClient,
		OnAudio:    func(frame *client.Frame, _ float64) { countFrame(p.audioCounts, frame) },
		OnVideo: func(frame *client.Frame, display bool) {
			if frame.IsScreen {
				p.updateRecord(func() { p.screen.recordFrame(frame, display) })
			} else {
				countFrame(p.videoCounts, frame)
			}
		},
		OnSnapshot: func(state *client.State) { p.updateRecord(func() { p.state = *state }) },
		OnMutes:    func(muted [client.SlotCount]bool) { p.updateRecord(func() { p.muted = muted }) },
		OnSlide:    func(id client.SlideID, image []byte) { p.updateRecord(func() { p.slides[id] = image }) },
		OnEncryptedSlide: func(id client.SlideID, _ []byte) {
			p.updateRecord(func() { p.prefetchedSlides = append(p.prefetchedSlides, id) })
		},
		OnPage: func(page *client.PageImage) {
			p.updateRecord(func() {
				if err := p.state.ApplyPage(page); err != nil {
					t.Errorf("page %d: %v", page.Page, err)
				}
			})
		},
		OnEvent: func(event *client.Event) {
			p.updateRecord(func() {
				// Whether a client gets the teacher's epoch as an event or in its snapshot depends on when it joins.
				if event.Kind != client.EventEpoch {
					p.events = append(p.events, *event)
				}
				p.state.Apply(event)
			})
		},
	})
	requireSuccess(t, err)
	t.Cleanup(func() {
		p.Close()
		<-p.Done()
	})
	return p
}

func (p *person) updateRecord(update func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update()
}

// waitForRecord waits until condition, which reads the record, holds.
func (p *person) waitForRecord(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waitUntil(t, string(p.GetIdentity().User)+" "+description, func() (holds bool) {
		p.updateRecord(func() { holds = condition() })
		return holds
	})
}

// waitForAudio waits for 25 more audio frames of author.
func (p *person) waitForAudio(t *testing.T, author uint32) {
	t.Helper()
	var initial int
	p.updateRecord(func() { initial = p.audioCounts[author] })
	p.waitForRecord(t, "plays audio", func() bool { return p.audioCounts[author] >= initial+25 })
}

// waitForVideo waits for 5 more video frames of author.
func (p *person) waitForVideo(t *testing.T, author uint32) {
	t.Helper()
	var initial int
	p.updateRecord(func() { initial = p.videoCounts[author] })
	p.waitForRecord(t, "plays video", func() bool { return p.videoCounts[author] >= initial+5 })
}

func (p *person) startPublishing(t *testing.T, author uint32, video synth.VideoConfig) {
	go func() {
		// PublishMedia ends with an error when the test ends.
		_ = demo.PublishMedia(t.Context(), p.Client, synth.GetReferenceMedia().Audio, video, synth.Origin{Author: author})
	}()
}

func requireRefusal(t *testing.T, err error, expected client.Refusal) {
	t.Helper()
	if refused, isRefusal := errors.AsType[*client.RefusedError](err); !isRefusal || refused.Refusal != expected {
		t.Fatalf("error = %v, expected %v", err, &client.RefusedError{Refusal: expected})
	}
}

const teacherAuthor, speakerAuthor = 1, 2

// startClass starts the development topology with two workers per relay, and a publishing teacher.
func startClass(t *testing.T) (context.Context, *localcluster.Cluster, *person) {
	return startClassOnNodes(t, localcluster.GetDefaultNodes())
}

func startClassOnNodes(t *testing.T, nodes []localcluster.NodeSpec) (context.Context, *localcluster.Cluster, *person) {
	for index := range nodes {
		if nodes[index].Role == config.RoleRelay {
			nodes[index].WorkerCount = 2
		}
	}
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Nodes: nodes}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	t.Cleanup(cancel)
	requireSuccess(t, cluster.Start(ctx))
	requireValue(cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: className}))
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	teacher.startPublishing(t, teacherAuthor, synth.GetReferenceMedia().TeacherVideo)
	return ctx, cluster, teacher
}

func TestLesson(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	speaker := joinClass(t, cluster, "north", auth.RoleStudent, "speaker")
	viewer := joinClass(t, cluster, "south", auth.RoleStudent, "viewer")
	for _, student := range []*person{speaker, viewer} {
		student.waitForAudio(t, teacherAuthor)
		student.waitForRecord(t, "plays video", func() bool { return student.videoCounts[teacherAuthor] > 10 })
	}

	stroke := client.BoardOperation{
		Kind: client.BoardDraw, StrokeID: 7, Color: 0x123456, Width: 3, Points: []client.Point{{X: 1, Y: 2}, {X: 300, Y: 400}},
	}
	_, err := viewer.UpdateBoard(ctx, stroke)
	requireRefusal(t, err, client.RefusalForbidden)
	requireRefusal(t, viewer.InviteStudent(ctx, "viewer"), client.RefusalForbidden)
	_, err = teacher.UpdateBoard(ctx, stroke)
	requireSuccess(t, err)

	requireSuccess(t, speaker.RaiseHand(ctx))
	if hands, count, err := teacher.ListHands(ctx, 0); err != nil || count != 1 || hands[0].User != "speaker" {
		t.Fatalf("ListHands = %v, %d, %v, expected the speaker's hand", hands, count, err)
	}
	requireSuccess(t, teacher.InviteStudent(ctx, "speaker"))
	requireSuccess(t, speaker.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, speaker.AcceptInvitation(ctx))
	speaker.startPublishing(t, speakerAuthor, synth.GetReferenceMedia().StudentVideo)
	teacher.waitForAudio(t, speakerAuthor)
	viewer.waitForAudio(t, speakerAuthor)
	speaker.waitForAudio(t, teacherAuthor)

	if err := viewer.SetMuted("speaker", true); !errors.Is(err, client.ErrNotTeacher) {
		t.Errorf("error of a student's SetMuted = %v", err)
	}
	requireSuccess(t, teacher.SetMuted("speaker", true))
	for _, p := range []*person{teacher, speaker, viewer} {
		p.waitForRecord(t, "has the mute, also from the log", func() bool { return p.muted[1] && p.state.Mutes[1].IsMuted })
	}
	if sent, err := speaker.PublishAudio(client.AudioInput{Capture: client.ReadClock(), Payload: []byte("x")}); sent || err != nil {
		t.Errorf("PublishAudio while muted = %v, %v, expected false", sent, err)
	}
	waitUntil(t, "the teacher counts both students", func() bool { return requireValue(teacher.GetStatus()).ViewerCount == 2 })

	requireSuccess(t, teacher.DemoteStudent(ctx, "speaker"))
	requireSuccess(t, speaker.WaitForPhase(ctx, client.PhaseAudience))
	if sent, err := speaker.PublishAudio(client.AudioInput{Capture: client.ReadClock(), Payload: []byte("x")}); sent || err != nil {
		t.Errorf("PublishAudio after the demotion = %v, %v, expected false", sent, err)
	}
	speaker.waitForAudio(t, teacherAuthor)

	lateJoiner := joinClass(t, cluster, "south", auth.RoleStudent, "late joiner")
	lateJoiner.waitForRecord(t, "has the stroke", func() bool {
		strokes := slices.Collect(lateJoiner.state.Board.GetStrokes(0))
		return len(strokes) == 1 && slices.Equal(strokes[0].Points, stroke.Points)
	})

	requireSuccess(t, cluster.GetAdminClient().EndClass(ctx, className))
	expected := []client.EventKind{
		client.EventBoard, client.EventInvite, client.EventGrant, client.EventMute, client.EventRelease, client.EventEnd,
	}
	for _, p := range []*person{teacher, speaker, viewer} {
		requireSuccess(t, p.WaitForPhase(ctx, client.PhaseEnded))
		p.waitForRecord(t, "applies the last event", func() bool { return p.state.Ended })
		if err := p.LowerHand(ctx); !errors.Is(err, client.ErrClassEnded) {
			t.Errorf("request after the end: error = %v, expected ErrClassEnded", err)
		}
		p.Close()
		<-p.Done()
		var kinds []client.EventKind
		for _, event := range p.events {
			kinds = append(kinds, event.Kind)
		}
		if !slices.Equal(kinds, expected) || !reflect.DeepEqual(p.events[0].Board, stroke) {
			t.Errorf("%s: events = %+v, expected the kinds %v and the stroke", p.GetIdentity().User, p.events, expected)
		}
	}
	if teacher.audioCounts[teacherAuthor] > 0 || speaker.audioCounts[speakerAuthor] > 0 {
		t.Error("a client played its own voice")
	}
}

func TestClassSurvivesBadInputAndFloorOutage(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	viewer := joinClass(t, cluster, "north", auth.RoleStudent, "viewer")
	viewer.waitForAudio(t, teacherAuthor)

	token := requireValue(cluster.IssueToken(className, auth.RoleStudent, "intruder", ""))
	_, err := client.Join(ctx, cluster.GetGatewayURL(""), token[:len(token)-8]+"AAAAAAAA", client.Options{})
	if refusal, isRefusal := errors.AsType[*client.GatewayError](err); !isRefusal ||
		!strings.Contains(refusal.Message, "signature is invalid") {
		t.Errorf("Join with a modified token: error = %v, expected an invalid signature", err)
	}

	random := rand.NewChaCha8([32]byte{})
	for _, node := range cluster.Config.Nodes {
		sendRandomData(t, random, "tcp", node.ControlAddress.String(), 1)
		waitUntil(t, node.Name+" rejects the connection", func() bool {
			return readMetric(t, &node, "classroom_mesh_rejected_connections_total") > 0
		})
		if node.MediaAddress.IsValid() {
			sendRandomData(t, random, "udp", node.MediaAddress.String(), 256)
			waitUntil(t, node.Name+" drops datagrams", func() bool {
				return readMetric(t, &node, `classroom_transport_drops_total{reason="malformed"}`) > 0
			})
		}
	}
	viewer.waitForAudio(t, teacherAuthor)

	// A gateway admits viewers during the outage only to classes that it knew before.
	waitUntil(t, "the second gateway lists the class", func() bool {
		apiClient := cluster.GetAdminClient()
		apiClient.GatewayURL = cluster.GetGatewayURL("south")
		classes, _ := apiClient.ListClasses(ctx)
		return len(classes) == 1
	})
	requireSuccess(t, viewer.RaiseHand(ctx))
	floorNodes := cluster.Config.GetNodes(config.RoleFloor)
	for _, node := range floorNodes {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	joinClass(t, cluster, "south", auth.RoleStudent, "late joiner").waitForAudio(t, teacherAuthor)
	for _, node := range floorNodes {
		requireSuccess(t, cluster.StartNode(node.ID))
	}
	waitUntil(t, "floor control lists the acknowledged hand", func() bool {
		_, count, err := teacher.ListHands(ctx, 0)
		return err == nil && count == 1
	})
}

// sendRandomData sends count writes of random bytes. Their first bytes count up from 0, and so cover the
// ranges of STUN, DTLS and RTP.
func sendRandomData(t *testing.T, random *rand.ChaCha8, network, address string, count int) {
	connection := requireValue(net.Dial(network, address))
	defer connection.Close()
	for index := range count {
		data := make([]byte, 1+random.Uint64()%1400)
		requireValue(random.Read(data))
		data[0] = byte(index)
		_, err := connection.Write(data)
		requireSuccess(t, err)
	}
}
