package floor

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func toClassTime(seconds int) timeline.ClassTime {
	return timeline.ClassTime(0).Add(time.Duration(seconds) * time.Second)
}

// newVisitStart returns the start of the one visit that user's session has at a recorder.
func newVisitStart(user class.UserID, session uint64, seconds int) attendance.VisitChange {
	return attendance.VisitChange{Visit: session, User: user, Name: "Name of " + string(user), Session: session, Time: toClassTime(seconds)}
}

func newVisitEnd(user class.UserID, session uint64, seconds int) attendance.VisitChange {
	return attendance.VisitChange{Visit: session, User: user, IsEnd: true, Time: toClassTime(seconds)}
}

func newVisitBatch(sequence uint32, throughSeconds int, changes ...attendance.VisitChange) Batch {
	command := NewCommand(&core, &class.Request{Kind: class.RequestRecordAttendance, Sequence: sequence})
	command.Visits = &attendance.VisitReport{Changes: changes, Through: toClassTime(throughSeconds)}
	return Batch{Commands: []Command{command}}
}

// readAttendance joins the pages of the report. It returns nil if there is none.
func (s *testShard) readAttendance() *report.Page {
	s.t.Helper()
	joined := &report.Page{PageCount: 1}
	for index := uint32(0); index < joined.PageCount; index++ {
		var page report.Page
		encoded := s.readFile(FirstAttendanceFile + FileID(index))
		if encoded == nil {
			return nil
		}
		if err := DecodeBody(encoded, &page); err != nil {
			s.t.Fatal(err)
		}
		joined.Gaps, joined.LateAnswers = append(joined.Gaps, page.Gaps...), append(joined.LateAnswers, page.LateAnswers...)
		joined.PageCount, joined.Quizzes, joined.Students = page.PageCount, append(joined.Quizzes, page.Quizzes...),
			append(joined.Students, page.Students...)
	}
	return joined
}

func (s *testShard) requireAttended(expected map[class.UserID]int) {
	s.t.Helper()
	attended := map[class.UserID]int{}
	for _, student := range s.readAttendance().Students {
		attended[student.User] = int(student.Attended.Seconds())
	}
	if !reflect.DeepEqual(attended, expected) {
		s.t.Errorf("seconds attended are %v, expected %v", attended, expected)
	}
}

func TestVisitsCountOnceWhateverIsRepeated(t *testing.T) {
	s := newTestShard(t)
	first := newVisitBatch(1, 20, newVisitStart("a", 1, 10), newVisitStart("b", 1, 15))
	s.applyBatch(21, first)
	s.requireAttended(map[class.UserID]int{"a": 10, "b": 5})
	// The second device of "a" overlaps the first, and "b" was last heard before the checkpoint.
	s.applyBatch(22, newVisitBatch(1, 40, newVisitStart("a", 2, 25)))
	s.applyBatch(21, newVisitBatch(2, 30, newVisitEnd("a", 1, 27), newVisitEnd("b", 1, 18)))
	s.applyBatch(21, first)
	s.applyBatch(21, newVisitBatch(3, 60, newVisitStart("b", 2, 50)))
	s.requireAttended(map[class.UserID]int{"a": 30, "b": 13})
	if b := s.readAttendance().Students[1]; b.Name != "Name of b" || b.JoinedAt != toClassTime(15) || b.LeftAt != toClassTime(60) {
		t.Errorf("the record is %+v, expected 15 s to 60 s", b)
	}
}

func TestVisitsOfADeadRelay(t *testing.T) {
	s := newTestShard(t)
	s.applyBatch(21, newVisitBatch(1, 20, newVisitStart("failed over", 1, 10), newVisitStart("reloaded", 1, 10),
		newVisitStart("gone", 1, 10), newVisitStart("offline", 1, 10)))
	s.applyBatch(22, newVisitBatch(1, 200, newVisitStart("failed over", 1, 28), newVisitStart("reloaded", 2, 50),
		newVisitStart("offline", 1, 150)))
	s.applyBatch(23, newVisitBatch(1, 200, newVisitStart("failed over", 1, 190)))
	s.requireAttended(map[class.UserID]int{"failed over": 190, "reloaded": 160, "gone": 10, "offline": 60})
	// The relay was only cut off from floor control.
	s.applyBatch(21, newVisitBatch(2, 200, newVisitEnd("failed over", 1, 23), newVisitEnd("reloaded", 1, 45),
		newVisitEnd("offline", 1, 25)))
	s.requireAttended(map[class.UserID]int{"failed over": 185, "reloaded": 185, "gone": 190, "offline": 65})
}

func TestAttendedTimeEqualsTheUnionOfRandomVisits(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 1)), newTestShard(t)
	var isPresent [10_000]bool
	// As at a real relay, a visit overlaps only recent ones.
	for sequence, start := uint32(1), 0; start < len(isPresent)-100; sequence, start = sequence+1, start+random.IntN(60) {
		end := start + random.IntN(40)
		s.applyBatch(link.NodeID(21+random.IntN(3)), newVisitBatch(sequence, end, newVisitStart("a", 1, start), newVisitEnd("a", 1, end)))
		for second := start; second < end; second++ {
			isPresent[second] = true
		}
	}
	s.requireAttended(map[class.UserID]int{"a": len(slices.DeleteFunc(isPresent[:], func(isSet bool) bool { return !isSet }))})
	student := s.classes[testRoute.ID].register.GetStudent(s.findMember("a"))
	if count := len(student.Visits.Intervals); count != attendance.MaxIntervalCount {
		t.Errorf("%d intervals are kept, expected %d", count, attendance.MaxIntervalCount)
	}
}

func TestAttendanceOutlivesTheClass(t *testing.T) {
	s, expected := newTestShard(t), map[class.UserID]int{"dead relay": 10, "stayed": 90, "closed late": 90}
	var starts []attendance.VisitChange
	for index := range 2 * report.PageLength {
		starts = append(starts, newVisitStart(class.UserID(fmt.Sprint(index)), 1, 40))
		expected[starts[index].User] = 60
	}
	id := s.requireAnswer(teacher, newOpenQuiz(0, 2), 0).Index
	s.applyBatch(21, newVisitBatch(1, 20, newVisitStart("dead relay", 1, 10)))
	s.applyBatch(22, newVisitBatch(1, 92, append(starts, newVisitStart("stayed", 1, 10), newVisitStart("closed late", 1, 10))...))
	s.requireUnstampedAnswer(newStudent("0"), newQuizAnswer(id, 2))
	s.requireAnswer(core, class.Request{Kind: class.RequestDeleteAttendance}, class.RefusalInvalid)
	s.applyRequest(core, class.Request{Kind: class.RequestEnd})
	s.reportStamp(11, id+1, toClassTime(100), true)
	s.requireAttended(expected)
	s.applyBatch(22, newVisitBatch(2, 102, newVisitEnd("closed late", 1, 101)))
	s.requireAttended(expected)
	report := s.readAttendance()
	if len(report.Quizzes) != 1 || report.Quizzes[0].Correct != 2 || !slices.Equal(report.Students[1].Choices, []class.Choice{2}) {
		t.Errorf("quizzes are %+v and the second student is %+v, expected the quiz that the end closed", report.Quizzes, report.Students[1])
	}

	for range 2 {
		s.applyBatch(1, Batch{Archivals: []class.ID{testRoute.ID}})
		if archived := s.readAttendance(); !reflect.DeepEqual(archived, report) {
			t.Fatal("the report differs after the archival")
		}
	}
	s.applyRequest(core, class.Request{Kind: class.RequestDeleteAttendance})
	if s.readAttendance() != nil {
		t.Error("the report is readable after its deletion")
	}
}

// BenchmarkAttendance measures what a class of 30,000 adds to the goroutine of all groups.
func BenchmarkAttendance(b *testing.B) {
	const studentCount, reportLength = 30_000, 500
	var proposals [][]byte
	for sequence := range uint32(studentCount / reportLength) {
		changes := make([]attendance.VisitChange, reportLength)
		for index := range changes {
			changes[index] = newVisitStart(class.UserID(fmt.Sprintf("student-%d-%d", sequence, index)), 1<<62, 3600)
		}
		proposals = append(proposals, EncodeBody(new(newVisitBatch(sequence+1, 3600, changes...))))
	}
	var shard *Shard
	b.Run("Join", func(b *testing.B) {
		for b.Loop() {
			shard = NewShard()
			for index, proposal := range proposals {
				_ = shard.Apply(uint64(index+1), link.Address{}, proposal, &recordedOutput{})
			}
		}
		b.ReportMetric(float64(len(proposals[0]))/reportLength, "log-bytes/join")
		b.ReportMetric(float64(len(EncodeBody(new(newVisitBatch(1, 3600))))), "log-bytes/checkpoint")
	})
	b.Run("ReadPage", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(shard.classes[testRoute.ID].getReportSource().EncodePage(0)))/report.PageLength, "bytes/student")
		}
	})
	b.Run("EncodePart", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(shard.EncodePart(PartID(testRoute.ID)).Data))/studentCount, "bytes/student")
		}
	})
}
