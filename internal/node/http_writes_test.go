package node

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

// writeRequest has {name} in place of a class's name.
type writeRequest struct{ target, body string }

// writeCase describes the route that is write.target. later restores the state after setup where it can, so that it changes nothing
// unless write has taken effect.
type writeCase struct {
	setup        []writeRequest
	write, later writeRequest
}

const classPath = api.ClassesPath + "/{name}"

// unfencedRoutes holds the routes that need no writeCase, with the reason.
var unfencedRoutes = map[string]string{
	"POST /v1/join":                          "it only places and wakes a class, which no write reverts",
	"POST /v1/tokens":                        "it stores nothing",
	"POST /v1/ticket-status":                 "it stores nothing",
	"POST /v1/nodes/{name}/drain":            "it stores nothing, and no write reverts it",
	"POST " + classPath + "/recording/views": "recorders keep the maximum",
	"POST " + classPath + "/quality":         "gateways keep the longest measurement of each minute",
	"DELETE /v1/students/{user}":             "no write reverts it, and each step is conditional on what it has read",
	"POST " + classPath + "/undeletion":      "it revokes only the deletions that it has read",
	"POST /v1/join-tokens":                   "it adds a token only if its random ID is unknown",
	"DELETE /v1/join-tokens/{name}":          "no write reverts it",
	"DELETE /v1/members/{name}":              "no write reverts it",
	"POST " + classPath + "/late-answers":    "no write reverts it; see TestAcceptedLateAnswerCountsOnce for its fence",
	"POST /v1/enrolments":                    "see TestLateCopyRevertsNoChangeOfTheMembership",
	"POST /v1/members/confirmation":          "see TestLateCopyRevertsNoChangeOfTheMembership",
}

func encodeSlide(width int) string {
	var file bytes.Buffer
	_ = png.Encode(&file, image.NewGray(image.Rect(0, 0, width, 16)))
	return file.String()
}

func listWriteCases() []writeCase {
	const quizzes, slide, ban = classPath + "/quizzes", classPath + "/pages/{page}/slide", classPath + "/people/{user}/ban"
	const creation = `{"name": "{name}", "scheduled_start": "2999-01-01T00:00:00Z", "is_recorded": true, "course": "{name}"}`
	const courseBan = api.CoursesPath + "/{course}/bans/{user}"
	const recording, captions = classPath + "/recording", "WEBVTT\n\n00:01.000 --> 00:04.000\n"
	var (
		create      = writeRequest{"POST " + api.ClassesPath, creation}
		end         = writeRequest{target: "DELETE " + classPath}
		putQuiz     = writeRequest{"PUT " + quizzes, `[{"text": "A", "correct": 1}]`}
		putSlide    = writeRequest{"PUT " + slide, encodeSlide(16)}
		putBan      = writeRequest{target: "PUT " + ban}
		unban       = writeRequest{target: "DELETE " + ban}
		unpublish   = writeRequest{"PATCH " + recording, `{"state": "unpublished"}`}
		putCaptions = writeRequest{"PUT " + recording + "/captions", captions + "A\n"}
		deleteFiles = writeRequest{target: "DELETE " + classPath + "/attendance"}
	)
	restore := func(write, later writeRequest) writeCase { return writeCase{[]writeRequest{later}, write, later} }
	return []writeCase{
		{[]writeRequest{end}, create, end},
		{nil, end, create},
		restore(writeRequest{"PATCH " + classPath, `{"title": "B"}`}, writeRequest{"PATCH " + classPath, `{"title": "A"}`}),
		restore(writeRequest{"PUT " + quizzes, `[{"text": "B", "correct": 1}]`}, putQuiz),
		restore(writeRequest{"POST " + quizzes, `[{"text": "B", "correct": 1}]`}, putQuiz),
		restore(writeRequest{"PUT " + slide, encodeSlide(32)}, putSlide),
		restore(writeRequest{target: "DELETE " + slide}, putSlide),
		restore(putBan, unban),
		restore(unban, putBan),
		restore(writeRequest{target: "PUT " + courseBan}, writeRequest{target: "DELETE " + courseBan}),
		restore(writeRequest{target: "DELETE " + courseBan}, writeRequest{target: "PUT " + courseBan}),
		restore(writeRequest{target: "DELETE " + classPath + "/people/{user}"}, unban),
		restore(writeRequest{"PATCH " + recording, `{"state": "published"}`}, unpublish),
		restore(writeRequest{putCaptions.target, captions + "B\n"}, putCaptions),
		restore(writeRequest{target: "DELETE " + recording + "/captions"}, putCaptions),
		{[]writeRequest{end}, writeRequest{target: "DELETE " + recording + "/voices/{user}"}, unpublish},
		{[]writeRequest{end}, writeRequest{target: "DELETE " + recording}, unpublish},
		{[]writeRequest{end}, deleteFiles, deleteFiles},
	}
}

func (r writeRequest) send(ctx context.Context, g *gatewayFixture, className string) *httptest.ResponseRecorder {
	fill := strings.NewReplacer("{name}", className, "{course}", className, "{page}", "0", "{user}", "student").Replace
	return g.sendRequest(ctx, "", fill(r.target), strings.NewReader(fill(r.body)))
}

// describeClass returns what floor control stores about the newest class with name.
func describeClass(ctx context.Context, g *gatewayFixture, name string) string {
	record := mustSucceed(g.driver.LookupClass(ctx, name, 0))
	description := fmt.Sprintf("%d %v %v %+v %+v", record.Route.ID, record.Ended, record.IsDeleted, record.Schedule, record.Recording)
	list := mustSucceed(g.driver.RunCommand(ctx, directory.Command{Operation: directory.OperationList}))
	description += fmt.Sprint(" ", list.CourseBans.HasBan(name, "student"))
	for _, file := range []floor.FileID{floor.BoardFile, floor.PreparedQuizzesFile, floor.FirstAuditFile} {
		data, _ := g.driver.ReadFile(ctx, record.Route, file)
		description += fmt.Sprintf(" %q", data)
	}
	return description
}

// runInterruptedWrite interrupts the write at its proposal number step, makes the later write at another gateway, and then delivers all
// copies of the first. If losesReply is set, that proposal arrives and the client keeps waiting. Otherwise it is delayed and the client
// gives up. The result is false if the write has fewer proposals.
func runInterruptedWrite(t *testing.T, first, second *gatewayFixture, test writeCase, step int, losesReply bool) bool {
	name := fmt.Sprint("class-", first.address.Node, "-", step, "-", losesReply)
	created := second.createClass(t, name,
		api.Schedule{ScheduledStart: time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC), IsRecorded: true, Course: name})
	if strings.Contains(test.write.target, "/voices/") {
		// No recorder has a voice, so only a repeated erasure passes the validation.
		erased := directory.RecordingSettings{Revision: 1, ErasedUsers: []class.UserID{"student"}}
		mustSucceed(second.driver.RunCommand(t.Context(),
			directory.Command{Operation: directory.OperationSetRecording, Route: created.GetRoute(), Recording: erased}))
	}
	for _, request := range test.setup {
		if response := request.send(t.Context(), second, name); response.Code != http.StatusOK {
			t.Fatalf("%s has status %d, expected 200: %s", request.target, response.Code, response.Body)
		}
	}
	var copies [][]byte
	initial := describeClass(t.Context(), second, name)
	interrupted, unreachable := make(chan struct{}), link.Address{Node: firstGatewayID - 2}
	first.setInterceptor(func(data []byte) bool {
		if !slices.ContainsFunc(copies, func(other []byte) bool { return bytes.Equal(other, data) }) {
			if copies = append(copies, data); len(copies) == step+1 {
				if losesReply {
					first.floor.getServer(floorNodeID).Deliver(unreachable, data)
				}
				close(interrupted)
			}
		}
		return len(copies) > step
	})
	defer first.setInterceptor(nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	responses := make(chan *httptest.ResponseRecorder, 1)
	go func() { responses <- test.write.send(ctx, first, name) }()
	select {
	case response := <-responses:
		if response.Code != http.StatusOK || step == 0 {
			t.Fatalf("the write has status %d after %d proposals, expected 200 after at least 1: %s", response.Code, step, response.Body)
		}
		return false
	case <-interrupted:
	}
	if !losesReply {
		cancel()
		<-responses
	} else if describeClass(t.Context(), second, name) == initial {
		// A write that has had no effect yet, and whose client still waits, may follow any other.
		cancel()
		<-responses
		return true
	}
	// Only a deleted recording refuses the later write.
	if response := test.later.send(t.Context(), second, name); response.Code != http.StatusOK &&
		test.write.target != "DELETE "+classPath+"/recording" {
		t.Fatalf("%s has status %d, expected 200: %s", test.later.target, response.Code, response.Body)
	}
	expected := describeClass(t.Context(), second, name)
	first.setInterceptor(nil)
	for _, data := range copies {
		first.floor.getServer(floorNodeID).Deliver(unreachable, data)
	}
	if losesReply {
		if response := <-responses; response.Code != http.StatusOK {
			t.Errorf("step %d: the write has taken effect and has status %d, expected 200: %s", step, response.Code, response.Body)
		}
	}
	if actual := describeClass(t.Context(), second, name); actual != expected {
		t.Errorf("step %d, losesReply %v: the state is\n%s, expected\n%s", step, losesReply, actual, expected)
	}
	return true
}

func TestEveryHTTPWriteIsDecidedOnce(t *testing.T) {
	f, cases := startFloorFixture(t, 1), listWriteCases()
	description := f.startGateway(t.Context()).requireRequest(t, "GET "+api.OpenAPIPath, "")
	// A test of package gateway compares the description with the route table.
	for path, item := range mustSucceed(openapi3.NewLoader().LoadFromData(description)).Paths.Map() {
		for method := range item.Operations() {
			route := method + " " + path
			if method != http.MethodGet && !strings.HasPrefix(path, api.WHIPPath) && !strings.HasPrefix(path, api.WHEPPath) &&
				unfencedRoutes[route] == "" && !slices.ContainsFunc(cases, func(c writeCase) bool { return c.write.target == route }) {
				t.Errorf("%s has no writeCase, and is not in unfencedRoutes", route)
			}
		}
	}
	for _, test := range cases {
		t.Run(test.write.target, func(t *testing.T) {
			t.Parallel()
			first, second := f.startGateway(t.Context()), f.startGateway(t.Context())
			for _, losesReply := range []bool{false, true} {
				for step := 0; runInterruptedWrite(t, first, second, test, step, losesReply); step++ {
				}
			}
		})
	}
}

func TestNoHTTPWriteGivesAFutureClassItsCores(t *testing.T) {
	g := startFloorFixture(t, 1).startGateway(t.Context())
	for index, test := range listWriteCases() {
		name := fmt.Sprint("class-", index)
		g.createClass(t, name, api.Schedule{ScheduledStart: time.Now().Add(48 * time.Hour), IsRecorded: true, Course: name})
		writeRequest{test.write.target, "invalid"}.send(t.Context(), g, name)
		test.write.send(t.Context(), g, name)
		if record := mustSucceed(g.driver.LookupClass(t.Context(), name, 0)); record.IsPlaced() {
			t.Errorf("after %s the class has the cores %v, expected none", test.write.target, record.Route.Cores)
		}
	}
}

func TestCourseTokenWritesToTheNewestClassWithTheName(t *testing.T) {
	f, schedule := startFloorFixture(t, 1), api.Schedule{Course: "physics"}
	first, second := f.startGateway(t.Context()), f.startGateway(t.Context())
	second.createClass(t, "lesson", schedule)
	first.requireRequest(t, "DELETE /v1/classes/lesson", "")
	first.createClass(t, "lesson", schedule)
	token := f.signToken(auth.Claims{Role: auth.RoleTeacher, Course: "physics"})
	response := second.sendRequest(t.Context(), token, "DELETE /v1/classes/lesson", nil)
	if record := mustSucceed(first.driver.LookupClass(t.Context(), "lesson", 0)); response.Code != http.StatusOK || !record.Ended {
		t.Errorf("the end has status %d, and Ended is %v, expected 200 and true", response.Code, record.Ended)
	}
}

// The timeout's proposals from each step on arrive only after a PATCH has postponed the class.
func TestTimeoutNeverEndsAPostponedClass(t *testing.T) {
	f := startFloorFixture(t, 1)
	first, second := f.startGateway(t.Context()), f.startGateway(t.Context())
	for step := range 3 {
		name := fmt.Sprint("class-", step)
		waiting := second.createClass(t, name, api.Schedule{ScheduledStart: time.Now().Add(-time.Hour)})
		lifecycle := mustSucceed(first.driver.ReadLifecycle(t.Context(), waiting.GetRoute())).Lifecycle
		var count int
		interrupted, result := make(chan struct{}), make(chan error)
		first.setInterceptor(func([]byte) bool {
			if count++; count == step+1 {
				close(interrupted)
			}
			return count > step
		})
		go func() { result <- first.driver.EndAbandonedClass(t.Context(), waiting, lifecycle) }()
		<-interrupted
		second.requireRequest(t, "PATCH /v1/classes/"+name, `{"scheduled_start": "2999-01-01T00:00:00Z"}`)
		first.setInterceptor(nil)
		if err := <-result; err == nil || mustSucceed(second.driver.ReadLifecycle(t.Context(), waiting.GetRoute())).HasEnded {
			t.Errorf("step %d: the timeout has ended the class, with error %v", step, err)
		}
		postponed := store.ConvertRecord(mustSucceed(first.driver.LookupClass(t.Context(), name, 0)))
		if err := first.driver.EndAbandonedClass(t.Context(), postponed, lifecycle); err != nil {
			t.Errorf("step %d: the timeout of the new schedule has error %v, expected none", step, err)
		}
	}
}

func TestConcurrentAdditionsOfQuizzesAllSucceed(t *testing.T) {
	const count = 6
	f := startFloorFixture(t, 1)
	gateways := []*gatewayFixture{f.startGateway(t.Context()), f.startGateway(t.Context())}
	gateways[0].createClass(t, "lesson", api.Schedule{})
	statuses := make(chan int)
	for index := range count {
		request := writeRequest{"POST " + classPath + "/quizzes", fmt.Sprintf(`[{"text": "quiz %d", "correct": 1}]`, index)}
		go func() { statuses <- request.send(t.Context(), gateways[index%2], "lesson").Code }()
	}
	for range count {
		if status := <-statuses; status != http.StatusOK {
			t.Errorf("an addition has status %d, expected 200", status)
		}
	}
	if list := gateways[0].requireRequest(t, "GET /v1/classes/lesson/quizzes", ""); bytes.Count(list, []byte("quiz ")) != count {
		t.Errorf("the list is %s, expected %d quizzes", list, count)
	}
}

func TestSettingsThatAnEarlyStudentWasToldStayInEffect(t *testing.T) {
	g := startFloorFixture(t, 1).startGateway(t.Context())
	for index, test := range []struct {
		field, value string
		isRecorded   bool
	}{{"is_recorded", "true", false}, {"is_recorded", "false", true}, {"max_video_layer", "0", false}} {
		joined, other := fmt.Sprint("joined-", index), fmt.Sprint("other-", index)
		schedule := api.Schedule{ScheduledStart: time.Now().Add(48 * time.Hour), IsRecorded: test.isRecorded, Course: "physics"}
		g.createClass(t, joined, schedule)
		g.createClass(t, other, schedule)
		readSchedule := func(name string) directory.Schedule {
			return mustSucceed(g.driver.LookupClass(t.Context(), name, 0)).Schedule
		}
		initial := readSchedule(joined)
		if g.joinClass(t, joined, auth.RoleStudent).IsRecorded != test.isRecorded {
			t.Errorf("%+v: the reply to the join has another is_recorded", test)
		}
		patch := writeRequest{"PATCH " + classPath, fmt.Sprintf(`{"title": "B", %q: %s}`, test.field, test.value)}
		response := patch.send(t.Context(), g, joined)
		if response.Code != http.StatusConflict || !strings.Contains(response.Body.String(), test.field) {
			t.Errorf("%+v: the change has status %d, expected 409 with the field's name: %s", test, response.Code, response.Body)
		}
		if stored := readSchedule(joined); stored != initial {
			t.Errorf("%+v: after the refusal the schedule is %+v, expected %+v", test, stored, initial)
		}
		if response := patch.send(t.Context(), g, other); response.Code != http.StatusOK {
			t.Errorf("%+v: the change of the course's other lesson has status %d, expected 200: %s", test, response.Code, response.Body)
		}
	}
}
