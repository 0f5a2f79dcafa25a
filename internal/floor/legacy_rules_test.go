package floor

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
)

// findUnverifiedAnswer returns a student's first unverified answer that has its choice.
func findUnverifiedAnswer(c *classState) (member roster.Index, id class.EventIndex, choice class.Choice) {
	for member := range roster.Index(c.members.GetCount()) {
		for _, answer := range c.legacyQuizzes.Sheets.Get(member).UnverifiedChoices {
			return member, answer.QuizID, answer.Choice
		}
	}
	return 0, 0, 0
}

// conversionCounts counts what the conversions of one test have covered.
type conversionCounts struct{ quizzes, removals, answers int }

// checkConversion applies ticks of the current rules to c after the entry with index.
func (counts *conversionCounts) checkConversion(t *testing.T, c *classState, index uint64) {
	member, id, choice := findUnverifiedAnswer(c)
	quiz, exclusionCount := c.head.Prompts.Quiz, len(c.head.Exclusions)
	c.finalizeEvents(c.head.Index, testStamp, &recordedOutput{})
	for range removalTickCount + int(quiz.Quiz.Duration/time.Second) {
		index++
		tick := encodeEntry(&Batch{IsTick: true, AppliedIndex: index - 1})
		if err := c.shard.Apply(index, link.Address{}, tick, &recordedOutput{}); err != nil {
			t.Fatal(err)
		}
	}
	expectedPhase := quiz.Phase
	if quiz.Phase == class.QuizClosed || quiz.Phase == class.QuizOpen && quiz.Quiz.Duration != 0 {
		expectedPhase = class.QuizRevealed
		counts.quizzes++
	}
	if phase := c.head.Prompts.Quiz.Phase; phase != expectedPhase {
		t.Errorf("the quiz %+v has phase %d after its duration, expected %d", quiz, phase, expectedPhase)
	}
	for user, exclusion := range c.head.Exclusions {
		if !exclusion.IsBan {
			t.Errorf("the removal of %s has not ended", user)
		}
	}
	counts.removals += exclusionCount - len(c.head.Exclusions)
	if choice != 0 {
		counts.answers++
		if status, _ := c.quizzes.ReadAnswer(member, id); status != (class.QuizStatus{Choice: choice, IsLate: true}) {
			t.Errorf("the unverified choice %d has the status %+v, expected a late one", choice, status)
		}
	}
}

// Each sample log is continued by the current rules from its middle and from its end.
func TestStateOfFormat9ContinuesInLogTime(t *testing.T) {
	var counts conversionCounts
	for _, log := range readSampleLogs(t, "testdata/logs-version-9.cbor.gz") {
		for _, entryCount := range []int{len(log.Entries) / 2, len(log.Entries)} {
			s := NewShard()
			for index, entry := range log.Entries[:entryCount] {
				// The logs include malformed entries, and those of directories.
				_ = s.Apply(uint64(index+1), entry.Origin, entry.Data, &recordedOutput{})
			}
			for _, c := range s.classes {
				if !log.IsDirectory && len(s.classes) == 1 && !c.head.Ended && c.version.ChangedIndex != 0 {
					counts.checkConversion(t, c, uint64(entryCount))
				}
			}
		}
	}
	if min(counts.quizzes, counts.removals, counts.answers) == 0 {
		t.Errorf("the conversions have covered %+v, expected some of each", counts)
	}
}
