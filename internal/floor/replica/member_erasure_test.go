package replica

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func (g *testGateway) commitErasure(erasure floor.Erasure) error {
	_, err := runOperation(g, func(now timeline.Instant, done func(struct{}, error)) {
		g.CommitErasure(now, testRoute, erasure, func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (g *testGateway) prepareErasure(user class.UserID) (floor.Erasure, error) {
	lifecycle, err := runOperation(g, func(now timeline.Instant, done func(floor.LifecycleReport, error)) {
		g.ReadLifecycle(now, testRoute, done)
	})
	erasure := floor.Erasure{Member: floor.ComputeUserDigest(testRoute.ID, user), Cutoff: lifecycle.ErasureCutoff}
	preparation := erasure
	preparation.IsPreparation = true
	return erasure, errors.Join(err, g.commitErasure(preparation))
}

func (g *testGateway) eraseMember(user class.UserID) error {
	erasure, err := g.prepareErasure(user)
	if err != nil {
		return err
	}
	return g.commitErasure(erasure)
}

func TestErasureFromAFutureLessonReachesEveryDiskAndSparesTheRest(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1<<20)
	gateway := c.addGateway(100)
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestSchedule})
	teacher, students := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]), map[class.UserID]*person{}
	gateway.uploadSlide(testRoute, 0, func() {})
	for _, user := range []class.UserID{"first", "graduate", "last"} {
		students[user] = c.addPerson(link.RoleStudent, user, c.cores[0])
		recordVisit(c, &students[user].identity, 3*time.Second)
		students[user].requireAccepted(class.Request{Kind: class.RequestAskQuestion, Text: "Question of " + string(user)})
	}
	for _, user := range []class.UserID{"last", "graduate", "first"} {
		students[user].requireAccepted(class.Request{Kind: class.RequestRaiseHand})
	}
	board, _ := gateway.readFile(testRoute, floor.BoardFile)
	c.killNode(3)
	c.kernel.RunFor(3 * time.Second)
	if err := errors.Join(gateway.eraseMember("graduate"), gateway.eraseMember("graduate")); err != nil {
		t.Fatal(err)
	}
	if count := students["first"].requireAccepted(class.Request{Kind: class.RequestRaiseHand}).answer.HandCount; count != 2 {
		t.Errorf("%d hands are raised, expected 2", count)
	}
	c.kernel.RunFor(time.Minute)
	c.startNode(3)
	c.requireEqualFiles()
	c.kernel.RunFor(2 * time.Minute)
	for id, disk := range c.disks {
		for key, value := range disk.Pairs {
			if bytes.Contains(value, []byte("graduate")) {
				t.Errorf("node %d still names the student under the key %x", id, key)
			}
		}
	}
	var page report.Page
	var export questions.Export
	pageData, _ := gateway.readFile(testRoute, floor.FirstAttendanceFile)
	exportData, _ := gateway.readFile(testRoute, floor.QuestionsFile)
	err := errors.Join(floor.DecodeBody(pageData, &page), floor.DecodeBody(exportData, &export))
	var users []class.UserID
	for _, row := range page.Students {
		users = append(users, row.User)
	}
	for _, question := range export.Questions {
		users = append(users, question.User)
	}
	if expected := []class.UserID{"first", "last", "first", "last"}; !slices.Equal(users, expected) || err != nil {
		t.Errorf("the rows and questions are of %q, with the error %v; expected %q", users, err, expected)
	}
	if later, err := gateway.readFile(testRoute, floor.BoardFile); len(board) == 0 || !bytes.Equal(later, board) {
		t.Errorf("the board has changed from %x to %x, with the error %v", board, later, err)
	}
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestStart})
	teacher.requireAccepted(newDraw(2))
}

func TestErasureFromALessonIsRefusedWhileOtherNodesCanNameTheStudent(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testCluster, *testGateway, *person){
		"started": func(_ *testCluster, gateway *testGateway, _ *person) {
			gateway.commitRequest(testRoute, class.Request{Kind: class.RequestStart})
		},
		"open visit": func(c *testCluster, _ *testGateway, student *person) {
			var clock timeline.Clock
			clock.Adjust(0, 0)
			c.cores[0].host.Call(func(now timeline.Instant) { c.cores[0].StartVisit(now, 2, &student.identity, &clock) })
			c.kernel.RunFor(15 * time.Second)
		},
	} {
		c := newTestCluster(t, 3, 3, 1<<20)
		gateway := c.addGateway(100)
		gateway.commitRequest(testRoute, class.Request{Kind: class.RequestSchedule})
		student := c.addPerson(link.RoleStudent, "graduate", c.cores[0])
		recordVisit(c, &student.identity, 3*time.Second)
		prepare(c, gateway, student)
		if err := gateway.eraseMember("graduate"); !errors.Is(err, floorclient.ErrRefused) {
			t.Errorf("%s: the erasure has the error %v, expected a refusal", name, err)
		}
	}
}

func TestStudentIsErasedFromAFutureLessonWhoseEventsNameThem(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1<<20)
	gateway := c.addGateway(100)
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestSchedule})
	c.addPerson(link.RoleStudent, "graduate", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestAskQuestion, Text: "Why?"})
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestPublishQuestion, Question: 1})
	err := gateway.eraseMember("graduate")
	if board, _ := gateway.readFile(testRoute, floor.BoardFile); err == nil && bytes.Contains(board, []byte("graduate")) {
		t.Fatal("the erasure is accepted, but the board names the student")
	}
	knownbug.ExpectFailure(t, "K112", err)
}
