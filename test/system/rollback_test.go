package system

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

func (p *person) drawStrokesWithIDs(ctx context.Context, t *testing.T, ids ...uint64) {
	t.Helper()
	for _, id := range ids {
		_, err := p.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardDraw, StrokeID: id, Points: make([]client.Point, 2)})
		requireSuccess(t, err)
	}
}

func (p *person) waitForStrokeIDs(t *testing.T, expected ...uint64) {
	t.Helper()
	p.waitForRecord(t, "has the expected strokes", func() bool {
		var ids []uint64
		for stroke := range p.state.Board.GetStrokes(0) {
			ids = append(ids, stroke.ID)
		}
		return slices.Equal(ids, expected)
	})
}

// restoreFloorNodes leaves the other nodes running, so that they hold the events that the backup lacks.
func restoreFloorNodes(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, backupPath string, beforeStart func()) {
	t.Helper()
	floors := cluster.Config.GetNodes(config.RoleFloor)
	for _, restored := range floors {
		requireSuccess(t, cluster.KillNode(restored.ID))
		requireSuccess(t, os.RemoveAll(cluster.Config.GetDataDirectory(restored)))
		requireOutput(t, cluster, "replica restore "+restored.Name+" "+backupPath, "")
	}
	beforeStart()
	for _, restored := range floors {
		requireSuccess(t, cluster.StartNode(restored.ID))
	}
	for _, restored := range floors {
		requireSuccess(t, cluster.WaitUntilReady(ctx, restored.ID))
	}
}

func TestOpenClientsFollowTwoRestoresOfOneBackup(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	admin, backupPath := cluster.GetAdminClient(), filepath.Join(t.TempDir(), "backup")
	student := joinClass(t, cluster, "south", auth.RoleStudent, "student")
	teacher.drawStrokesWithIDs(ctx, t, 1)
	requireOutput(t, cluster, "replica backup floor-2 "+backupPath, "")
	teacher.drawStrokesWithIDs(ctx, t, 2, 3, 4)
	student.waitForStrokeIDs(t, 1, 2, 3, 4)

	lostIDs := map[client.ClassID]bool{}
	for _, newStrokeID := range []uint64{5, 6} {
		lost := requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: "lost"}))
		if lostIDs[lost.ID] {
			t.Errorf("a new class has the ID %d of a lost one", lost.ID)
		}
		lostIDs[lost.ID] = true
		token := requireValue(cluster.IssueToken("lost", auth.RoleStudent, "orphan", ""))
		orphan := joinClassWithToken(t, admin.GatewayURL, token, nil)
		requireSuccess(t, orphan.WaitForPhase(ctx, client.PhaseAudience))

		restoreFloorNodes(ctx, t, cluster, backupPath, func() {})
		for _, dismissed := range []*person{teacher, orphan} {
			waitUntil(t, "the dismissal of "+string(dismissed.GetIdentity().User), func() bool {
				return requireValue(dismissed.GetStatus()).Dismissal == client.DismissalRolledBack
			})
		}
		student.waitForStrokeIDs(t, 1)
		teacher = joinClass(t, cluster, "south", auth.RoleTeacher, "teacher")
		teacher.drawStrokesWithIDs(ctx, t, newStrokeID)
		student.waitForStrokeIDs(t, 1, newStrokeID)
		requireSuccess(t, student.RaiseHand(ctx))
	}
	requireSuccess(t, admin.BanStudent(ctx, className, "student"))
	waitUntil(t, "the ban", func() bool { return requireValue(student.GetStatus()).Dismissal == client.DismissalBanned })
}

func TestRejoinInterruptsRequestsAndOutranksNoLaterSession(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClass(t)
	backupPath := filepath.Join(t.TempDir(), "backup")
	student := joinClass(t, cluster, "south", auth.RoleStudent, "student")
	requireSuccess(t, student.RaiseHand(ctx))
	firstSession := student.GetIdentity().Session
	laterSession := joinClass(t, cluster, "south", auth.RoleStudent, "other").GetIdentity().Session
	requireOutput(t, cluster, "replica backup floor-2 "+backupPath, "")
	results := make(chan error, 1)
	restoreFloorNodes(ctx, t, cluster, backupPath, func() {
		go func() { results <- student.LowerHand(ctx) }()
	})
	if err := <-results; !errors.Is(err, client.ErrRejoining) {
		t.Errorf("the pending request's error is %v, expected ErrRejoining", err)
	}
	waitUntil(t, "the rejoin", func() bool { return student.GetIdentity().Session != firstSession })
	if session := student.GetIdentity().Session; session <= firstSession || session >= laterSession {
		t.Errorf("the new session is %d, expected one between %d and %d", session, firstSession, laterSession)
	}
}

func TestStudentWhoseTokenHasExpiredRejoinsAfterARestore(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClass(t)
	backupPath := filepath.Join(t.TempDir(), "backup")
	// Gateways accept a token for 30 s after its expiry.
	refusedAt := time.Now().Add(4 * time.Second)
	claims := auth.Claims{Class: className, Role: auth.RoleStudent, User: "student", Expiry: refusedAt.Add(-30 * time.Second)}
	token := requireValue(auth.SignToken(requireValue(cluster.Config.LoadTokenSigningKey()), claims))
	student := joinClassWithToken(t, cluster.GetAdminClient().GatewayURL, token, nil)
	firstSession := student.GetIdentity().Session
	requireOutput(t, cluster, "replica backup floor-2 "+backupPath, "")
	restoreFloorNodes(ctx, t, cluster, backupPath, func() { time.Sleep(time.Until(refusedAt)) })
	waitUntil(t, "the result of the rejoin", func() bool {
		return student.GetIdentity().Session != firstSession || requireValue(student.GetStatus()).Phase == client.PhaseEnded
	})
	requireSuccess(t, student.RaiseHand(ctx))
}
