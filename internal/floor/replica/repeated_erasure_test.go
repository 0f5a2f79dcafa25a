package replica

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// readStudentData returns the rows and the texts of the questions of the class testRoute.
func (g *testGateway) readStudentData(t *testing.T) (rows []report.StudentRecord, texts []string) {
	var page report.Page
	var export questions.Export
	pageData, _ := g.readFile(testRoute, floor.FirstAttendanceFile)
	exportData, _ := g.readFile(testRoute, floor.QuestionsFile)
	requireSuccess(t, errors.Join(floor.DecodeBody(pageData, &page), floor.DecodeBody(exportData, &export)))
	for _, question := range export.Questions {
		texts = append(texts, question.Text)
	}
	return page.Students, texts
}

func TestRepeatedErasureRemovesTheEarlierDataAndSparesTheLater(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isBackupLater, returnsAfterRestore, startsAfterRestore bool }{
		"open visit in the backup":     {},
		"start before the repetition":  {startsAfterRestore: true},
		"return before the backup":     {isBackupLater: true},
		"return before the repetition": {returnsAfterRestore: true},
		"return to the started lesson": {returnsAfterRestore: true, startsAfterRestore: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 3, 1<<20)
			gateway := c.addGateway(100)
			gateway.commitRequest(testRoute, class.Request{Kind: class.RequestSchedule})
			var backup []byte
			visitLesson := func(text string, takesBackup bool) {
				student, relay := c.addPerson(link.RoleStudent, "graduate", c.cores[0]), c.cores[0]
				student.identity.Session = uint64(len(c.people))
				var clock timeline.Clock
				clock.Adjust(0, 0)
				relay.host.Call(func(now timeline.Instant) { relay.StartVisit(now, 1, &student.identity, &clock) })
				c.kernel.RunFor(15 * time.Second)
				askedAt := clock.GetClassTime(student.getNow())
				student.requireAccepted(class.Request{Kind: class.RequestAskQuestion, Text: text, Time: askedAt})
				if c.kernel.RunFor(time.Second); takesBackup {
					backup = c.takeBackup(c.findLeader())
				}
				relay.host.Call(func(now timeline.Instant) { relay.EndVisit(now, 1, &student.identity, now) })
				c.kernel.RunFor(15 * time.Second)
			}
			visitLesson("earlier", true)
			erasure, err := gateway.prepareErasure("graduate")
			requireSuccess(t, errors.Join(err, gateway.commitErasure(erasure)))
			if test.isBackupLater {
				visitLesson("later", true)
			}
			c.restoreNodes(backup, 1, 2, 3)
			if c.enterNewLogEpoch(); test.startsAfterRestore {
				gateway.commitRequest(c.getRoute(), class.Request{Kind: class.RequestStart})
			}
			if test.returnsAfterRestore {
				visitLesson("later", false)
			}
			// Each gateway repeats it.
			requireSuccess(t, errors.Join(gateway.commitErasure(erasure), gateway.commitErasure(erasure)))
			rows, texts := gateway.readStudentData(t)
			if !test.isBackupLater && !test.returnsAfterRestore {
				if len(rows)+len(texts) > 0 {
					t.Errorf("the lesson has the rows %v and the questions %q, expected none", rows, texts)
				}
			} else if !slices.Equal(texts, []string{"later"}) || len(rows) != 1 || rows[0].QuestionCount != 1 ||
				rows[0].JoinedAt <= erasure.Cutoff.VisitsThrough {
				t.Errorf("the lesson has the rows %+v and the questions %q, expected only the later visit and question", rows, texts)
			}
			c.requireEqualReplicas()
		})
	}
}

func TestRepeatedErasureFromARunningClassSparesItsQuizAndTheOtherStudents(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1<<20)
	gateway, teacher := c.addGateway(100), c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	quiz := addVersion2State(c, gateway)
	answerQuiz := func(user class.UserID) {
		student := c.addPerson(link.RoleStudent, user, c.cores[0])
		student.requireAccepted(class.Request{Kind: class.RequestAskQuestion, Text: string(user)})
		student.requireAccepted(class.Request{Kind: class.RequestAnswerQuiz, QuizID: quiz, Choice: 1})
	}
	teacher.identity.Session = 2
	answerQuiz("erased")
	answerQuiz("kept")
	rowsBefore, textsBefore := gateway.readStudentData(t)
	requireSuccess(t, gateway.commitErasure(floor.Erasure{Member: floor.ComputeUserDigest(testRoute.ID, "erased")}))
	rows, texts := gateway.readStudentData(t)
	expectedRows := slices.DeleteFunc(slices.Clone(rowsBefore), func(row report.StudentRecord) bool { return row.User == "erased" })
	if len(rows) != len(rowsBefore)-1 || !reflect.DeepEqual(rows, expectedRows) ||
		len(texts) != len(textsBefore)-1 || slices.Contains(texts, "erased") {
		t.Errorf("the rows %+v and the questions %q have become %+v and %q", rowsBefore, textsBefore, rows, texts)
	}
	answerQuiz("late")
	teacher.requireAccepted(newDraw(99))
	c.requireEqualReplicas()
}

func TestRepeatedErasureSparesALaterMemberWhoseClassTimesPrecedeItsCutoff(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1<<20)
	gateway := c.addGateway(100)
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestSchedule})
	erasure, err := gateway.prepareErasure("graduate")
	erasure.Cutoff.VisitsThrough = class.MaxStamp
	recordVisit(c, &c.addPerson(link.RoleStudent, "graduate", c.cores[0]).identity, 3*time.Second)
	requireSuccess(t, errors.Join(err, gateway.commitErasure(erasure)))
	if rows, _ := gateway.readStudentData(t); len(rows) != 1 || rows[0].JoinedAt == 0 {
		t.Errorf("the rows are %+v, expected the visit", rows)
	}
}

func TestRepeatedErasureIsRefusedIfTheShardNoLongerHasEveryEvent(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1<<20)
	gateway, teacher := c.addGateway(100), c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	c.addPerson(link.RoleStudent, "graduate", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestRaiseHand})
	for id := range uint64(3 * floor.EventFileLength) {
		teacher.requireAccepted(newDraw(id + 1))
	}
	if err := gateway.commitErasure(floor.Erasure{Member: floor.ComputeUserDigest(testRoute.ID, "graduate")}); err == nil {
		t.Error("the erasure is accepted, although an early event can name the student")
	}
}
