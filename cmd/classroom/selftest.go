package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/dev/demo"
	"zuhra.academy/classroom/internal/dev/synth"
)

type selftestCommand struct {
	configFlag
}

// Run holds a short class, probes every media port, and has a student take part through each gateway in turn.
func (c *selftestCommand) Run(ctx context.Context) (err error) {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	var admin *api.Client
	name := "selftest-" + rand.Text()[:8]
	if err := c.callGateway(func(apiClient *api.Client) error {
		admin = apiClient
		_, err := apiClient.CreateClass(ctx, api.CreateClassRequest{Name: name})
		return err
	}); err != nil {
		return fmt.Errorf("create a class: %w", err)
	}
	defer func() { err = errors.Join(err, admin.EndClass(context.WithoutCancel(ctx), name)) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	portErr := probeMediaPorts(ctx, cluster, admin, name)
	defer func() { err = errors.Join(err, portErr) }()
	teacher, err := joinSelftest(ctx, admin, name, auth.RoleTeacher, "teacher")
	if err != nil {
		return err
	}
	defer teacher.Close()
	if err := teacher.startPublishing(ctx); err != nil {
		return fmt.Errorf("connect the teacher to a core: %w", err)
	}
	rows, failures := []string{"GATEWAY\tRELAY\tFIRST AUDIO\tDELAY\tSTROKE\tPROMOTION\tRESULT"}, []error{}
	for index, gateway := range cluster.GetNodes(config.RoleGateway) {
		result, err := testGateway(ctx, cluster, gateway, name, teacher, uint64(index+1))
		if err != nil {
			failures, result = append(failures, fmt.Errorf("%s: %w", gateway.Name, err)), "-\t-\t-\t-\t-\tfailed"
		}
		rows = append(rows, gateway.Name+"\t"+result)
	}
	return errors.Join(append(failures, printTable(rows))...)
}

// testGateway returns the columns of one row.
func testGateway(
	ctx context.Context, cluster *config.Cluster, gateway *config.Node, name string, teacher *selftestPerson, strokeID uint64,
) (string, error) {
	apiClient, err := newAdminClient(cluster, gateway)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, selftestTimeout)
	defer cancel()
	if gateway.WebRTCAddress.IsValid() {
		if err := probeWebRTC(ctx, gateway, apiClient, name); err != nil {
			return "", fmt.Errorf("connect to webrtc_address %s: %w", gateway.WebRTCAddress, err)
		}
	}
	user, startedAt := client.UserID(fmt.Sprint("student-", strokeID)), time.Now()
	student, err := joinSelftest(ctx, apiClient, name, auth.RoleStudent, user)
	if err != nil {
		return "", err
	}
	defer student.Close()
	var durations []any
	var viewing client.Status
	for _, step := range []struct {
		description string
		run         func() error
	}{
		{"hear the teacher through a relay", func() error { return student.waitUntil(ctx, student.hasAudio.Load) }},
		{"see the teacher", func() (err error) {
			if err = student.waitUntil(ctx, student.hasVideo.Load); err == nil {
				viewing, err = student.GetStatus()
			}
			return err
		}},
		{"see a stroke", func() error {
			_, err := teacher.UpdateBoard(ctx, client.BoardOperation{
				Kind: client.BoardDraw, StrokeID: strokeID, Width: 1, Points: []client.Point{{}},
			})
			if err != nil {
				return err
			}
			return student.waitUntil(ctx, func() bool { return student.lastStrokeID.Load() == strokeID })
		}},
		{"speak to the teacher", func() error { return speakToTeacher(ctx, teacher, student, user) }},
	} {
		if err := step.run(); err != nil {
			return "", fmt.Errorf("the student did not %s: %w", step.description, err)
		}
		durations, startedAt = append(durations, time.Since(startedAt).Round(time.Millisecond)), time.Now()
	}
	relay := config.GetEnrolledName(config.RoleRelay, viewing.Node)
	if node := cluster.GetNode(viewing.Node); node != nil {
		relay = node.Name
	}
	return fmt.Sprintf("%s\t%v\t%v\t%v\t%v\tpassed", relay, durations[0], viewing.Delay.Round(time.Millisecond), durations[2],
		durations[3]), nil
}

func speakToTeacher(ctx context.Context, teacher, student *selftestPerson, user client.UserID) error {
	if err := teacher.InviteStudent(ctx, user); err != nil {
		return err
	}
	if err := student.WaitForPhase(ctx, client.PhaseInvited); err != nil {
		return err
	}
	if err := student.AcceptInvitation(ctx); err != nil {
		return err
	}
	previousGrant := teacher.lastGrant.Load()
	if err := student.startPublishing(ctx); err != nil {
		return err
	}
	if err := teacher.waitUntil(ctx, func() bool { return teacher.lastGrant.Load() > previousGrant }); err != nil {
		return err
	}
	return teacher.DemoteStudent(ctx, user)
}

// selftestTimeout bounds the teacher's start, and each student's part.
const selftestTimeout = 15 * time.Second

// selftestPerson is a client that remembers what it has last played.
type selftestPerson struct {
	*client.Client
	hasAudio, hasVideo atomic.Bool
	lastGrant          atomic.Uint32
	lastStrokeID       atomic.Uint64
}

func joinSelftest(ctx context.Context, apiClient *api.Client, name string, role auth.Role, user client.UserID) (*selftestPerson, error) {
	token, err := apiClient.IssueToken(ctx, api.TokenRequest{Class: name, Role: role, User: user})
	if err != nil {
		return nil, err
	}
	p := &selftestPerson{}
	p.Client, err = client.Join(ctx, apiClient.GatewayURL, token, client.Options{
		HTTPClient: apiClient.HTTPClient,
		OnAudio: func(frame *client.Frame, _ float64) {
			p.hasAudio.Store(true)
			p.lastGrant.Store(max(p.lastGrant.Load(), uint32(frame.Stream.Grant)))
		},
		OnVideo: func(*client.Frame, bool) { p.hasVideo.Store(true) },
		OnEvent: func(event *client.Event) { p.lastStrokeID.Store(max(p.lastStrokeID.Load(), event.Board.StrokeID)) },
	})
	return p, err
}

func (p *selftestPerson) waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		select {
		case <-time.After(time.Millisecond):
		case <-p.Done():
			return p.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// startPublishing sends synthetic media until ctx is canceled.
func (p *selftestPerson) startPublishing(ctx context.Context) error {
	waitContext, cancel := context.WithTimeout(ctx, selftestTimeout)
	defer cancel()
	if err := p.WaitForPhase(waitContext, client.PhaseOnStage); err != nil {
		return err
	}
	media := synth.GetReferenceMedia()
	// A failure shows as the silence that the listener then reports.
	go func() { _ = demo.PublishMedia(ctx, p.Client, media.Audio, media.StudentVideo, synth.Origin{}) }()
	return nil
}
