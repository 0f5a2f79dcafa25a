package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/link"
)

// testModerator claims a batch, lists it, and replies to each of its groups, without waiting for the other moderators.
type testModerator struct {
	*person
	pending *trackedRequest
	batch   []class.QuestionEntry
	isDone  bool
}

// advanceWork submits the next request once the previous one is answered. It counts the accepted replies in replyCounts.
func (m *testModerator) advanceWork(t *testing.T, replyCounts map[string]int) {
	next := class.Request{Kind: class.RequestClaimQuestions}
	switch previous := m.pending; {
	case previous == nil:
	case !previous.isCompleted || m.isDone:
		return
	case previous.answer.Outcome != class.OutcomeAccepted:
		t.Fatalf("request %+v has the answer %+v, expected acceptance", previous.request, previous.answer)
	case previous.request.Kind == class.RequestClaimQuestions:
		next = class.Request{Kind: class.RequestListQuestionGroups, View: class.ViewBatch}
	case previous.request.Kind == class.RequestListQuestionGroups:
		m.batch, m.isDone = previous.answer.QuestionList.Entries, previous.answer.QuestionList.WaitingCount == 0
	default:
		replyCounts[previous.request.Text]++
	}
	if len(m.batch) > 0 {
		next = class.Request{Kind: class.RequestReplyToGroup, Question: m.batch[0].Question.ID,
			Text: "Reply to " + m.batch[0].Question.Text}
		m.batch = m.batch[1:]
	}
	m.pending = m.submitRequest(next)
}

func TestThreeModeratorsAnswerEachQuestionOnceThroughALeadersDeath(t *testing.T) {
	t.Parallel()
	groupCount := questions.MaxCount / 4
	if testing.Short() {
		groupCount = 100
	}
	c := newTestCluster(t, 1, 3, 256<<10)
	var asked []*trackedRequest
	for index := range 4 * groupCount {
		student := c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("student", index)), c.cores[index%2])
		asked = append(asked, student.submitRequest(class.Request{Kind: class.RequestAskQuestion,
			Text: fmt.Sprint("Question ", index%groupCount)}))
	}
	c.waitUntil(5*time.Second, "all questions", func() bool {
		return !slices.ContainsFunc(asked, func(request *trackedRequest) bool { return request.answer.Outcome != class.OutcomeAccepted })
	})
	var moderators []*testModerator
	for index := range 3 {
		moderators = append(moderators,
			&testModerator{person: c.addPerson(link.RoleModerator, class.UserID(fmt.Sprint(index)), c.cores[index%2])})
	}
	replyCounts := map[string]int{}
	workUntil := func(replyCount int) {
		c.waitUntil(time.Minute, fmt.Sprint(replyCount, " replies"), func() bool {
			for _, moderator := range moderators {
				moderator.advanceWork(t, replyCounts)
			}
			return len(replyCounts) >= replyCount
		})
	}
	workUntil(groupCount / 3)
	leader := c.findLeader()
	c.killNode(leader)
	workUntil(2 * groupCount / 3)
	c.startNode(leader)
	workUntil(groupCount)

	for _, student := range c.people[:len(asked)] {
		student.submitRequest(class.Request{Kind: class.RequestListOwnQuestions})
	}
	c.kernel.RunFor(2 * time.Second)
	for _, student := range c.people[:len(asked)] {
		list, expected := student.requests[1].answer.QuestionList, "Reply to "+student.requests[0].request.Text
		if list == nil || len(list.Entries) != 1 || list.Entries[0].Reply != expected || replyCounts[expected] != 1 {
			t.Fatalf("%s has the questions %+v after %d replies, expected one reply %q", student.identity.User, list,
				replyCounts[expected], expected)
		}
	}
	c.requireEqualReplicas()
}
