package floor

import (
	"fmt"
	"iter"
	"math"
	"runtime"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
)

// largeClass drives one class whose students are spread over relays, in entries of entryLength requests.
type largeClass struct {
	*Shard
	tb           testing.TB
	studentCount int
	lastIndex    uint64
	seconds      int
	// sequence counts the rounds of requests, and so is a new sequence number for every author.
	sequence uint32
	// total and longest are the time that the shard's goroutine has spent in all entries, and in the slowest.
	total, longest time.Duration
}

const entryLength, largeClassRelayCount = 500, 50

func (c *largeClass) measureStep(step func()) {
	start := time.Now()
	step()
	elapsed := time.Since(start)
	c.total, c.longest = c.total+elapsed, max(c.longest, elapsed)
}

func (c *largeClass) applyBatch(origin link.NodeID, batch Batch) []Result {
	var output recordedOutput
	entry := encodeEntry(&batch)
	c.lastIndex++
	c.measureStep(func() {
		if err := c.Apply(c.lastIndex, link.Address{Node: origin}, entry, &output); err != nil {
			c.tb.Fatal(err)
		}
	})
	for _, result := range output.results {
		if result.Answer != nil && result.Answer.Outcome != class.OutcomeAccepted {
			c.tb.Fatalf("request %+v has the answer %+v, expected it to be accepted", result.Key, result.Answer)
		}
	}
	return output.results
}

func (c *largeClass) applyRequest(author link.Identity, request class.Request) []Result {
	c.sequence++
	request.Sequence, request.Oldest = c.sequence, c.sequence
	return c.applyBatch(11, Batch{Commands: []Command{NewCommand(&author, &request)}})
}

// listEntries yields the relay and the students of each entry. With a stride above 1, the order differs from that of the joins.
func (c *largeClass) listEntries(stride int) iter.Seq2[link.NodeID, []link.Identity] {
	return func(yield func(link.NodeID, []link.Identity) bool) {
		for first := 0; first < c.studentCount; first += entryLength {
			var students []link.Identity
			for index := first; index < min(first+entryLength, c.studentCount); index++ {
				students = append(students, newStudent(fmt.Sprint("student-", index*stride%c.studentCount)))
			}
			if !yield(link.NodeID(100+first/entryLength%largeClassRelayCount), students) {
				return
			}
		}
	}
}

func (c *largeClass) reportVisits(newChange func(class.UserID, uint64, int) attendance.VisitChange) {
	for relay, students := range c.listEntries(1) {
		var changes []attendance.VisitChange
		for _, student := range students {
			changes = append(changes, newChange(student.User, student.Session, c.seconds))
		}
		c.sequence++
		c.applyBatch(relay, newVisitBatch(c.sequence, c.seconds, changes...))
	}
}

func (c *largeClass) reportCheckpoints() {
	c.seconds, c.sequence = c.seconds+10, c.sequence+1
	for relay := range link.NodeID(largeClassRelayCount) {
		c.applyBatch(100+relay, newVisitBatch(c.sequence, c.seconds))
	}
}

func (c *largeClass) applyStudentRequests(stride int, request class.Request) {
	c.sequence++
	request.Sequence = c.sequence
	for relay, students := range c.listEntries(stride) {
		var batch Batch
		for _, student := range students {
			student.Name = "Name of " + string(student.User)
			batch.Commands = append(batch.Commands, NewCommand(&student, &request))
		}
		c.applyBatch(relay, batch)
	}
}

// storeSnapshot returns the time that the encoding takes away from the shard's goroutine, and its size.
func (c *largeClass) storeSnapshot() (time.Duration, int) {
	var (
		part     Part
		encoding Encoding
	)
	c.measureStep(func() { part, encoding = c.PreparePart(PartID(testRoute.ID)) })
	start := time.Now()
	data := encoding.Encode()
	elapsed := time.Since(start)
	// The class has no board, so an empty stored part serves, and the data does not count as memory.
	c.LoadPart = func(PartID) []byte { return class.AppendState(EncodeBody(struct{}{}), &class.State{}) }
	c.ReleaseBoard(&part)
	return elapsed, len(data)
}

// BenchmarkLargeClass prints what each phase of a lesson costs the shard's goroutine. Run it with -benchtime 1x.
func BenchmarkLargeClass(b *testing.B) {
	for _, studentCount := range []int{25_000, 250_000, 1_000_000} {
		b.Run(fmt.Sprint(studentCount), func(b *testing.B) {
			for b.Loop() {
				measureLesson(b, studentCount)
			}
		})
	}
}

func measureLesson(b *testing.B, studentCount int) {
	const scatteringStride = 7919
	heapSize, c := measureLiveHeap(), &largeClass{Shard: NewShard(), tb: b, studentCount: studentCount, seconds: 1}
	measurePhase := func(name string, run func()) {
		runtime.GC()
		c.total, c.longest = 0, 0
		run()
		fmt.Printf("%8d %-24s total %9.3f ms, longest entry %8.3f ms\n", studentCount, name, c.total.Seconds()*1e3, c.longest.Seconds()*1e3)
	}
	measureSnapshot := func(name string) {
		measurePhase(name+" snapshot", func() {
			elapsed, size := c.storeSnapshot()
			b.ReportMetric(elapsed.Seconds()*1e3, name+"-encoding-ms")
			b.ReportMetric(float64(size)/1e6, "part-MB")
		})
	}
	raise := class.Request{Kind: class.RequestRaiseHand, LowersWhenAbsent: true}
	measurePhase("join", func() { c.reportVisits(newVisitStart) })
	measurePhase("raise hands", func() { c.applyStudentRequests(scatteringStride, raise) })
	measurePhase("check for absent hands", c.reportCheckpoints)
	measureSnapshot("full")
	measurePhase("list hands", func() { c.applyRequest(teacher, class.Request{Kind: class.RequestListHands}) })
	measureSnapshot("next")
	b.ReportMetric(float64(measureLiveHeap()-heapSize)/1e6, "heap-MB")
	measurePhase("lower hands", func() { c.applyStudentRequests(scatteringStride, class.Request{Kind: class.RequestLowerHand}) })
	c.applyStudentRequests(scatteringStride, raise)
	measurePhase("lower all hands", func() { c.applyRequest(teacher, class.Request{Kind: class.RequestLowerAllHands}) })
	measurePhase("search", func() { c.applyRequest(teacher, class.Request{Kind: class.RequestFindStudents, Text: "nobody"}) })
	answerQuiz := func() class.EventIndex {
		c.applyRequest(teacher, newOpenQuiz(0, 1))
		id := c.readClass(testRoute.ID).head.Index
		c.applyStudentRequests(scatteringStride, newQuizAnswer(id, 1))
		return id
	}
	id := answerQuiz()
	measurePhase("cancel a quiz", func() { c.applyRequest(teacher, class.Request{Kind: class.RequestCancelQuiz, QuizID: id}) })
	measurePhase("answer a quiz", func() { id = answerQuiz() })
	c.applyRequest(teacher, class.Request{Kind: class.RequestCloseQuiz, QuizID: id})
	measurePhase("reveal a quiz", func() {
		head := c.readClass(testRoute.ID).head
		c.applyBatch(11, Batch{Claims: []EpochClaim{{Class: testRoute.ID, Previous: head.Epoch.Index, Holder: 11, Time: 1}}})
		for range revealTickCount {
			c.applyBatch(1, Batch{IsTick: true, AppliedIndex: math.MaxUint64})
		}
	})
	measurePhase("read the first page", func() { c.applyBatch(1, Batch{Read: &FileRead{Class: testRoute.ID, File: FirstAttendanceFile}}) })
	measurePhase("leave", func() { c.reportVisits(newVisitEnd) })
	c.applyStudentRequests(scatteringStride, raise)
	measurePhase("end and archive", func() {
		c.applyRequest(core, class.Request{Kind: class.RequestEnd})
		c.applyBatch(1, Batch{Archivals: []class.ID{testRoute.ID}})
	})
}
