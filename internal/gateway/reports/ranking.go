package reports

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/store"
)

const (
	topLength = 10
	// runningScoresLifetime bounds the time for which a ranking lacks new students and recounted answers. A reveal replaces it sooner.
	runningScoresLifetime = 10 * time.Second
	// studentRowSize estimates the memory of a row of an attendance report without its answers, which have answerSize each.
	studentRowSize, answerSize = 256, 32
)

func summarizeQuiz(quiz *quizzes.Record) api.QuizSummary {
	summary := api.QuizSummary{
		ID: quiz.ID, Text: quiz.Text, Options: append([]string{}, quiz.Options...), Correct: -1, Counts: quiz.Counts[:len(quiz.Options)],
		QuizScoring: api.QuizScoring{
			Kind: class.QuizKindNames[quiz.Kind], CorrectText: quiz.Correct.FormatText(), Tolerance: quiz.Tolerance.FormatText(),
			Marks: quiz.GetQuiz().GetMarks().ToFloat(), Penalty: quiz.Penalty.ToFloat(),
		},
	}
	if quiz.Correct.IsOption() {
		summary.Correct = int(quiz.Correct)
	}
	return summary
}

// scoreStudent sets the answers, the score and the marks of row. choices can exceed records, if a quiz was revealed between two pages.
func scoreStudent(row *api.StudentAttendance, choices []class.Choice, records []quizzes.Record) {
	var total class.Marks
	for index, choice := range choices[:min(len(choices), len(records))] {
		if choice.IsOption() {
			row.Answers[index] = int(choice)
		} else if choice != 0 && row.AnswerTexts == nil {
			row.AnswerTexts = make([]string, len(records))
		}
		marks := records[index].ScoreChoice(choice)
		if total += marks; marks > 0 {
			row.Score++
		}
	}
	for index := range min(len(choices), len(row.AnswerTexts)) {
		row.AnswerTexts[index] = choices[index].FormatText()
	}
	row.Marks = total.ToFloat()
}

// rankStudents gives each student 1 plus the number of students with more marks.
func rankStudents(students []api.StudentAttendance) {
	negated := make([]float64, len(students))
	for index := range students {
		negated[index] = -students[index].Marks
	}
	slices.Sort(negated)
	for index := range students {
		betterCount, _ := slices.BinarySearch(negated, -students[index].Marks)
		students[index].Rank = betterCount + 1
	}
}

// classScores is an attendance report with its ranking, which lacks Own. Requests share it, and must not modify it.
type classScores struct {
	report  *api.Attendance
	records []quizzes.Record
	ranking api.Ranking
}

func newRanking(report *api.Attendance, records []quizzes.Record) api.Ranking {
	ranking, maxMarks := api.Ranking{QuizCount: report.CountScoredQuizzes(), StudentCount: len(report.Students)}, class.Marks(0)
	for index := range records {
		maxMarks += records[index].GetQuiz().GetMarks()
	}
	top := []api.RankedStudent{}
	for index := range report.Students {
		if student := &report.Students[index]; student.Rank <= topLength && student.Marks > 0 {
			top = append(top, api.RankedStudent{Rank: student.Rank, Name: student.Name, Marks: student.Marks})
		}
	}
	slices.SortStableFunc(top, func(a, b api.RankedStudent) int { return a.Rank - b.Rank })
	ranking.MaxMarks, ranking.Top = maxMarks.ToFloat(), slices.Clone(top[:min(len(top), topLength)])
	return ranking
}

// findStudent gives a student who never joined a row without answers and without a rank.
func (s *classScores) findStudent(user class.UserID) *api.StudentAttendance {
	compareUser := func(student api.StudentAttendance, user class.UserID) int { return cmp.Compare(student.User, user) }
	if index, isListed := slices.BinarySearchFunc(s.report.Students, user, compareUser); isListed {
		return &s.report.Students[index]
	}
	return &api.StudentAttendance{Answers: make([]int, len(s.records))}
}

// loadScores shares one read of the attendance among all students of the class of notes.
func (s *Service) loadScores(ctx context.Context, notes *classNotes) (*classScores, error) {
	quiz, lifetime := &notes.state.Prompts.Quiz, runningScoresLifetime
	// Relays report visits for minutes after the end.
	if notes.record.Milestones&directory.MilestoneAttendanceFinal != 0 {
		lifetime = store.FinalNotesLifetime
	}
	auditCount, err := s.loadAuditCount(ctx, notes)
	if err != nil {
		return nil, err
	}
	key := s.store.GetCacheKey(notes.record, "scores", quiz.ID, quiz.IsInProgress(), notes.state.Ended, auditCount)
	return readcache.Load(ctx, s.store.Reads, key, AttendanceTimeout,
		func(ctx context.Context) (result readcache.Result[*classScores], err error) {
			merged, err := s.readMergedPages(ctx, notes.record)
			if err != nil {
				return result, err
			}
			report := newAttendance(notes.record, &merged)
			size := len(report.Students) * (studentRowSize + answerSize*len(report.Quizzes))
			return readcache.Result[*classScores]{Value: &classScores{report, merged.Quizzes, newRanking(report, merged.Quizzes)},
				Size: size, Lifetime: lifetime}, nil
		})
}

// GetRanking returns the best students of a class, and a student's own rank.
func (s *Service) GetRanking(ctx context.Context, request *http.Request) (any, error) {
	notes, err := s.loadNotes(ctx, request)
	if err != nil {
		return nil, err
	}
	scores, err := s.loadScores(ctx, notes)
	if err != nil {
		return nil, err
	}
	ranking, actor := scores.ranking, httpapi.GetActor(ctx)
	if own := scores.findStudent(actor.User); own.Rank != 0 && actor.Role == string(auth.RoleStudent) {
		ranking.Own = &api.RankedStudent{Rank: own.Rank, Name: own.Name, Marks: own.Marks}
	}
	if actor.Role != string(auth.RoleStudent) {
		ranking.Quizzes = scores.report.Quizzes
	}
	return ranking, nil
}
