package gateway

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/link"
)

// examShard serves the files of a real shard with one class.
type examShard struct {
	gatewaytest.SlideShard
	lastIndex  uint64
	lastResult floor.Result
	sequence   uint32
}

func (s *examShard) SendResult(_ link.Address, result floor.Result) { s.lastResult = result }

func (s *examShard) applyBatch(batch *floor.Batch) {
	s.lastIndex++
	entry := floor.AppendConditions(floor.EncodeBody(batch), floor.Conditions{RuleVersion: floor.CurrentRules})
	requireValue(0, s.Shard.Apply(s.lastIndex, link.Address{}, entry, s))
}

// revealQuiz closes the quiz id, stamps that event, and applies ticks until the reveal.
func (s *examShard) revealQuiz(id class.EventIndex) {
	closing := s.newCommand(link.RoleTeacher, "teacher", class.Request{Kind: class.RequestCloseQuiz, QuizID: id})
	s.applyBatch(&floor.Batch{Commands: []floor.Command{closing}})
	stamp := floor.StampReport{Class: 1, Index: id + 1, Stamp: 1}
	stamp.IsConfirmed = true
	s.applyBatch(&floor.Batch{Stamps: []floor.StampReport{stamp}})
	for range class.RevealDelay/time.Second + 1 {
		s.applyBatch(&floor.Batch{IsTick: true, AppliedIndex: s.lastIndex})
	}
}

func (s *examShard) newCommand(role link.Role, user string, request class.Request) floor.Command {
	s.sequence++
	request.Sequence = s.sequence
	author := link.Identity{Class: link.ClassRoute{ID: 1}, Role: role, User: class.UserID(user), Name: strings.ToUpper(user), Session: 1}
	return floor.NewCommand(&author, &request)
}

func (s *examShard) ReadFile(_ context.Context, _ link.ClassRoute, file floor.FileID) ([]byte, error) {
	s.Lock()
	defer s.Unlock()
	if s.applyBatch(&floor.Batch{Read: &floor.FileRead{Class: 1, File: file}}); s.lastResult.Source != nil {
		s.lastResult.Source.Complete(&s.lastResult)
	}
	if s.lastResult.Data == nil {
		return nil, floorclient.ErrNoFile
	}
	return s.lastResult.Data, nil
}

// examProblem draws an answer as a student types it. It knows by construction whether that is correct.
type examProblem struct {
	kind               class.QuizKind
	correct, tolerance string
	// gain and loss are in hundredths of a mark.
	gain, loss int
	drawAnswer func() (text string, isCorrect bool)
}

func listExamProblems(random *rand.Rand) []examProblem {
	drawFrom := func(correctCount int, texts ...string) func() (string, bool) {
		return func() (string, bool) {
			index := random.IntN(len(texts))
			return texts[index], index < correctCount
		}
	}
	return []examProblem{
		{class.QuizSingle, "B", "", 400, 100, drawFrom(1, "B", "A", "C", "D")},
		{class.QuizMultiple, "AC", "", 400, 200, drawFrom(2, "AC", "c,a", "A", "ACD", "BD")},
		{class.QuizNumeric, "9.81", "0.05", 310, 33, func() (string, bool) {
			hundredths := 970 + random.IntN(22)
			text := fmt.Sprintf("9%c%d", ".,"[random.IntN(2)], hundredths-900)
			return strings.ReplaceAll(text, "9", []string{"9", "٩", "९"}[random.IntN(3)]), hundredths >= 976 && hundredths <= 986
		}},
		{class.QuizPoll, "", "", 0, 0, drawFrom(0, "A", "B")},
		{class.QuizNumeric, "0.3", "0.1", 20, 10, drawFrom(2, "0.4", "2e-1", "0.400000000001", "-0.3")},
		{class.QuizNumeric, "0", "", 70, 0, drawFrom(2, "0", "-0,0", "1e-99")},
		{class.QuizSingle, "D", "", 100, 25, drawFrom(1, "D", "A", "B", "C")},
		{class.QuizMultiple, "B", "", 207, 1, drawFrom(1, "B", "A", "AB", "BC", "C", "D", "CD", "AD", "BD", "AC", "ABC", "BCD", "ABCD")},
		// This one stays open.
		{class.QuizSingle, "A", "", 900, 900, drawFrom(1, "A", "B")},
	}
}

// runExam returns each student's marks in hundredths and number of correct answers, which it counts without the product's code.
func (s *examShard) runExam(users []string, random *rand.Rand) (totals, scores []int) {
	totals, scores = make([]int, len(users)), make([]int, len(users))
	problems := listExamProblems(random)
	for problemIndex, problem := range problems {
		quiz := class.Quiz{Text: "?", Kind: problem.kind, Marks: class.Marks(problem.gain), Penalty: class.Marks(problem.loss)}
		if quiz.Kind != class.QuizNumeric {
			quiz.Options = []string{"w", "x", "y", "z"}
		}
		opening, id := class.Request{Kind: class.RequestOpenQuiz, Quiz: &quiz}, class.EventIndex(1+3*problemIndex)
		opening.Choice, _ = class.ParseChoice(quiz.Kind, problem.correct)
		opening.Tolerance, _ = class.ParseNumber(problem.tolerance)
		commands, isRevealed := []floor.Command{s.newCommand(link.RoleTeacher, "teacher", opening)}, problemIndex < len(problems)-1
		for index, user := range users {
			if problemIndex > 0 && random.IntN(10) == 0 {
				continue
			}
			text, isCorrect := problem.drawAnswer()
			answer := class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: requireValue(class.ParseChoice(quiz.Kind, text))}
			if commands = append(commands, s.newCommand(link.RoleStudent, user, answer)); isRevealed && isCorrect {
				totals[index], scores[index] = totals[index]+problem.gain, scores[index]+1
			} else if isRevealed {
				totals[index] -= problem.loss
			}
		}
		if s.applyBatch(&floor.Batch{Commands: commands}); isRevealed {
			s.revealQuiz(id)
		}
	}
	restored := floor.NewShard()
	for _, id := range s.Shard.ListParts(0) {
		requireValue(restored.RestorePart(new(s.Shard.EncodePart(id))))
	}
	s.Shard = restored
	return totals, scores
}

func TestThirtyThousandScoresAndRanksMatchAnIndependentCalculation(t *testing.T) {
	f, users := newFixture(t), make([]string, 30_000)
	for index := range users {
		users[index] = fmt.Sprintf("s%05d", index)
	}
	shard, gatewayConfig := &examShard{SlideShard: gatewaytest.SlideShard{Directory: f.directory, Shard: floor.NewShard()}}, f.config
	totals, scores := shard.runExam(users, rand.New(rand.NewPCG(1, 0)))
	gatewayConfig.Directory = shard
	g := New(gatewayConfig)
	readFile := func(role auth.Role, user, name string) []byte {
		return sendGetRequest(t, g, role, class.UserID(user), api.ClassesPath+"/physics/"+name).Body.Bytes()
	}
	countsByTotal, ranksByTotal := map[int]int{}, map[int]int{}
	for _, total := range totals {
		countsByTotal[total]++
	}
	for total, lowest, rank := slices.Max(totals), slices.Min(totals), 1; total >= lowest; total-- {
		ranksByTotal[total], rank = rank, rank+countsByTotal[total]
	}
	var report api.Attendance
	requireValue(0, json.Unmarshal(readFile(auth.RoleTeacher, "teacher", "attendance"), &report))
	rows := requireValue(csv.NewReader(strings.NewReader(string(readFile(auth.RoleTeacher, "teacher", "attendance.csv")))).ReadAll())
	expected := make([]api.RankedStudent, len(users))
	for index, total := range totals {
		expected[index] = api.RankedStudent{Rank: ranksByTotal[total], Name: strings.ToUpper(users[index]), Marks: float64(total) / 100}
		student, row := report.Students[index], rows[index+1]
		if (api.RankedStudent{Rank: student.Rank, Name: student.Name, Marks: student.Marks}) != expected[index] ||
			student.Score != scores[index] ||
			strings.Join(row[len(row)-2:], " ") != fmt.Sprint(expected[index].Marks, expected[index].Rank) {
			t.Fatalf("student = %+v and row = %q, expected %+v and the score %d", student, row, expected[index], scores[index])
		}
	}
	expectedTop := slices.SortedStableFunc(slices.Values(expected), func(a, b api.RankedStudent) int {
		return cmp.Compare(b.Marks, a.Marks)
	})
	firstIndex := shard.lastIndex
	for index := 0; index < len(users); index += 100 {
		var ranking api.Ranking
		body := readFile(auth.RoleStudent, users[index], "ranking")
		if json.Unmarshal(body, &ranking) != nil || ranking.Own == nil || *ranking.Own != expected[index] || ranking.MaxMarks != 15.07 ||
			!slices.Equal(ranking.Top, expectedTop[:10]) || ranking.QuizCount != 7 || ranking.StudentCount != len(users) {
			t.Fatalf("ranking = %s, expected %+v and the top ten %+v", body, expected[index], expectedTop[:10])
		}
	}
	if readCount := shard.lastIndex - firstIndex; readCount >= 300 {
		t.Errorf("300 rankings caused %d reads of floor control, expected that they share them", readCount)
	}
}
