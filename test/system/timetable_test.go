package system

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

func newClientWithClaims(cluster *localcluster.Cluster, claims auth.Claims) *api.Client {
	apiClient := *cluster.GetAdminClient()
	claims.Expiry = time.Now().Add(time.Hour)
	apiClient.AdminToken = requireValue(signToken(cluster.Config, claims))
	return &apiClient
}

func TestTimetableIsRescheduledAndFiltered(t *testing.T) {
	t.Parallel()
	ctx, cluster, start := t.Context(), startIdleCluster(t), time.Now().Add(48*time.Hour).Truncate(time.Second).UTC()
	academy := newClientWithClaims(cluster, auth.Claims{Role: auth.RoleIntegration, User: "academy"})
	for index, course := range []string{"maths", "maths", "art"} {
		requireOutput(t, cluster, fmt.Sprintf("class create l%d --course %s --external-id x%[1]d --title T --start %[3]s", index, course,
			start.Add(time.Duration(index)*time.Hour).Format(time.RFC3339)), course)
	}
	requireNames := func(filter api.ClassFilter, expected ...string) {
		t.Helper()
		classes := requireValue(academy.FindClasses(ctx, filter))
		if !slices.EqualFunc(classes, expected, func(c api.Class, name string) bool { return c.Name == name }) {
			t.Errorf("filter %+v selects %+v, expected %q", filter, classes, expected)
		}
	}
	requireNames(api.ClassFilter{Course: "maths"}, "l0", "l1")
	requireNames(api.ClassFilter{ExternalID: "x2"}, "l2")
	requireNames(api.ClassFilter{From: start.Add(time.Hour), Until: start.Add(2 * time.Hour)}, "l1")

	type patch = map[string]any
	var updates sync.WaitGroup
	for _, change := range []patch{{"title": nil}, {"external_id": "y"}, {"expected_viewer_count": 7}, {"max_video_layer": 0}} {
		updates.Go(func() { requireValue(academy.UpdateClass(ctx, "l1", 0, change)) })
	}
	updates.Wait()
	past := time.Now().Add(-time.Minute).UTC().Format(time.RFC3339)
	requireOutput(t, cluster, "class update l1 --start "+past, past)
	waitUntil(t, "the class that is now due has cores", func() bool {
		return requireValue(academy.FindClasses(ctx, api.ClassFilter{ExternalID: "y"}))[0].IsPlaced()
	})
	if info := requireValue(academy.GetClassInfo(ctx, "l1")); info.Title != "" || info.Course != "maths" || info.ExpectedViewerCount != 7 ||
		info.MaxVideoLayer == nil {
		t.Errorf("the class is %+v, expected all concurrent changes", info)
	}
	requireNames(api.ClassFilter{State: api.StateWaiting}, "l1")

	token := requireValue(academy.IssueToken(ctx, api.TokenRequest{Course: "maths", Role: auth.RoleTeacher, User: "teacher"}))
	teacher := joinClassWithToken(t, academy.GatewayURL, token, nil)
	requireSuccess(t, teacher.StartClass(ctx))
	requireNames(api.ClassFilter{State: api.StateLive}, "l1")
	for code, changes := range map[string][]patch{
		api.CodeRefused:        {{"scheduled_start": start}, {"scheduled_start": nil}, {"max_video_layer": 1}},
		api.CodeInvalidRequest: {{"name": "other"}, {"course": "a/b"}, {"title": 5}, {"is_recorded": true}},
	} {
		for _, change := range changes {
			_, err := academy.UpdateClass(ctx, "l1", 0, change)
			requireGatewayError(t, err, code)
		}
	}
	requireSuccess(t, teacher.EndClass(ctx))
	requireSuccess(t, academy.EndClass(ctx, "l2"))
	requireOutput(t, cluster, "class ended --course maths", `DELETED\nl1 .*\n?$`)
	waitForOutput(t, cluster, "class events", `(?s)class.started +l1.*class.ended +l1`)
	waitForOutput(t, cluster, "class events", `class.ended +l2`)
	if events := requireValue(academy.ListEvents(ctx, 0)).Events; len(events) != 3 {
		t.Errorf("the events are %+v, expected no start of the canceled class", events)
	}
}

func TestCourseTokenOpensOnlyTheClassesOfItsCourse(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startIdleCluster(t)
	admin := cluster.GetAdminClient()
	createLesson := func(name, course string) api.Class {
		return requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: name, Schedule: api.Schedule{Course: course}}))
	}
	earlier := createLesson("monday", "maths")
	requireSuccess(t, admin.EndClass(ctx, "monday"))
	foreign, current := createLesson("monday", "art"), createLesson("tuesday", "maths")
	createLesson("single", "")

	teacher := newClientWithClaims(cluster, auth.Claims{Course: "maths", Role: auth.RoleTeacher, User: "t"})
	request := api.Request{Token: teacher.AdminToken, Fingerprint: auth.Fingerprint{1}}
	reply := requireValue(teacher.Join(ctx, request))
	if listed := requireValue(teacher.GetCourse(ctx, "maths")).Current; reply.Class.ID != current.ID || listed.ID != current.ID {
		t.Errorf("the token joins class %d and lists %d, expected %d", reply.Class.ID, listed.ID, current.ID)
	}
	requireValue(teacher.GetAttendance(ctx, "monday", earlier.ID))
	_, err := client.Join(ctx, teacher.GatewayURL, teacher.AdminToken, client.Options{ClassName: "monday"})
	requireGatewayError(t, err, api.CodeForbidden)

	session := api.Client{GatewayURL: teacher.GatewayURL, HTTPClient: teacher.HTTPClient, AdminToken: reply.SessionToken}
	getError := func(_ any, err error) error { return err }
	refusals := []error{
		getError(teacher.GetAttendance(ctx, "monday", foreign.ID)), getError(teacher.GetCourse(ctx, "art")),
		getError(teacher.FindEndedClasses(ctx, "", 0, api.ClassFilter{Course: "art"})), getError(teacher.ListEvents(ctx, 0)),
		getError(session.GetAttendance(ctx, "monday", earlier.ID)), getError(session.GetCourse(ctx, "maths")),
	}
	for _, request.Class = range []string{"monday", "single"} {
		refusals = append(refusals, getError(teacher.Join(ctx, request)), getError(teacher.GetAttendance(ctx, request.Class, 0)),
			teacher.EndClass(ctx, request.Class))
	}
	for _, err := range refusals {
		requireGatewayError(t, err, api.CodeForbidden)
	}
	requireSuccess(t, admin.EndClass(ctx, "monday"))
	if ended := requireValue(teacher.ListEndedClasses(ctx, "monday", 0)).Classes; len(ended) != 1 || ended[0].ID != earlier.ID {
		t.Errorf("the token lists the ended classes %+v, expected only %d", ended, earlier.ID)
	}
}
