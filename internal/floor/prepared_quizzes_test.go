package floor

import (
	"crypto/sha256"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/quizzes"
)

func TestPreparedQuizzesAreReplacedWholeAndOnce(t *testing.T) {
	s := newTestShard(t)
	newWrite := func(text string, start, end int, revision uint32) QuizzesWrite {
		return QuizzesWrite{
			Class: testRoute.ID, Cores: testRoute.Cores, Upload: quizzes.Upload{Digest: sha256.Sum256([]byte(text)), Size: len(text)},
			Token: s.lastIndex + 1, Offset: start, Data: []byte(text[start:end]), ExpectedRevision: revision,
		}
	}
	applyWrite := func(write QuizzesWrite, expectedFile string) Result {
		t.Helper()
		result := s.applyBatch(20, Batch{Quizzes: &write})[0]
		if file := s.classes[testRoute.ID].preparedQuizzes.File; string(file.Data) != expectedFile {
			t.Fatalf("after %+v the file is %q, expected %q", write, file.Data, expectedFile)
		}
		return result
	}
	commitWrite := func(write QuizzesWrite, previousFile, expectedFile string, expected class.Refusal) QuizzesWrite {
		t.Helper()
		write.Fence, write.Offset, write.Data = *applyWrite(write, previousFile).Fence, 0, nil
		write.Fence.LifetimeSeconds = 1
		if answer := applyWrite(write, expectedFile).Answer; answer == nil || answer.Refusal != expected {
			t.Fatalf("answer = %+v, expected refusal %d", answer, expected)
		}
		return write
	}
	// The second is a repetition, the third skips a byte, and the fourth belongs to another upload.
	for index, write := range []QuizzesWrite{
		newWrite("first", 0, 2, 0), newWrite("first", 0, 2, 0), newWrite("first", 3, 5, 0), newWrite("other", 2, 5, 0),
	} {
		if result, expected := applyWrite(write, ""), []int{2, 2, 2, 0}[index]; result.NextOffset != expected || result.Fence != nil {
			t.Errorf("write %d has the result %+v, expected the next offset %d", index, result, expected)
		}
	}
	first := commitWrite(newWrite("first", 2, 5, 0), "", "first", 0)
	commitWrite(newWrite("stale", 0, 5, 0), "first", "first", class.RefusalInvalid)
	commitWrite(newWrite("second", 0, 6, 1), "first", "second", 0)
	if answer := applyWrite(first, "second").Answer; answer == nil || answer.Outcome != class.OutcomeAccepted {
		t.Errorf("a late copy has the answer %+v, expected the first one", answer)
	}
	s.applyRequest(core, class.Request{Kind: class.RequestEnd})
	s.applyBatch(20, Batch{Archivals: []class.ID{testRoute.ID}})
	var archived quizzes.PreparedFile
	err := DecodeBody(s.readFile(PreparedQuizzesFile), &archived)
	if err != nil || string(archived.Data) != "second" || len(s.classes) > 0 {
		t.Errorf("the archived file is %+v with error %v, expected the second", archived, err)
	}
}
