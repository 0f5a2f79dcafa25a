package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
)

// lateVisitDirectory has one attendance page with students.
type lateVisitDirectory struct {
	fakeDirectory
	students       []report.StudentRecord
	quizzes        []quizzes.Record
	isEndUnstamped bool
}

func (d *lateVisitDirectory) ReadFile(context.Context, link.ClassRoute, floor.FileID) ([]byte, error) {
	return floor.EncodeBody(report.Page{PageCount: 1, Students: d.students, Quizzes: d.quizzes, IsEndUnstamped: d.isEndUnstamped}), nil
}

func TestRankingGainsAVisitThatIsReportedAfterTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &lateVisitDirectory{}
		g := &Gateway{config: Config{Directory: shard}, notes: newReadCache(maxNotesCacheSize), exports: newExportLimits()}
		notes := &classNotes{record: directory.ClassRecord{Ended: true, Milestones: directory.MilestoneEnded}, state: &class.State{}}
		notes.state.Ended = true
		for _, user := range []class.UserID{"a", "b"} {
			shard.students = append(shard.students, report.StudentRecord{User: user})
			if count := requireValue(g.loadScores(t.Context(), notes)).ranking.StudentCount; count != len(shard.students) {
				t.Errorf("the ranking has %d students, expected %d", count, len(shard.students))
			}
			time.Sleep(runningScoresLifetime + time.Second)
		}
	})
}

// Floor control scores an answer that arrives before the end's stamp, so no student may read the result until then.
func TestScoresHideAnOpenQuizUntilTheEndHasItsStamp(t *testing.T) {
	for _, test := range []struct {
		name                    string
		known                   class.QuizState
		isEndUnstamped, isFinal bool
		isPending               bool
	}{
		{name: "open", known: class.QuizState{ID: 5, Phase: class.QuizOpen}, isEndUnstamped: true, isPending: true},
		{name: "closed", known: class.QuizState{ID: 5, Phase: class.QuizClosed}, isEndUnstamped: true, isPending: true},
		{name: "newer than the notes", known: class.QuizState{ID: 4, Phase: class.QuizRevealed}, isEndUnstamped: true, isPending: true},
		{name: "revealed", known: class.QuizState{ID: 5, Phase: class.QuizRevealed}, isEndUnstamped: true},
		{name: "stamped", known: class.QuizState{ID: 5, Phase: class.QuizOpen}},
		{name: "archived", known: class.QuizState{ID: 5, Phase: class.QuizOpen}, isEndUnstamped: true, isFinal: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			shard := &lateVisitDirectory{quizzes: []quizzes.Record{{ID: 5}}, isEndUnstamped: test.isEndUnstamped}
			g := &Gateway{config: Config{Directory: shard}, notes: newReadCache(maxNotesCacheSize), exports: newExportLimits()}
			notes := &classNotes{state: &class.State{}}
			notes.state.Prompts.Quiz = test.known
			if test.isFinal {
				notes.record.Milestones = directory.MilestoneAttendanceFinal
			}
			if _, err := g.loadScores(t.Context(), notes); (err != nil) != test.isPending {
				t.Errorf("%s: the error is %v, expected one: %v", test.name, err, test.isPending)
			}
		})
	}
}
