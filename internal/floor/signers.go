package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// answerSigner names the only recorder whose class.Receipt proves a student's answer after the reveal of FirstQuiz or a later quiz.
// It is fixed before the result is public, and signs one choice for each quiz, so the student has nothing left to choose.
type answerSigner struct {
	_          struct{} `cbor:",toarray"`
	RecorderID uint64
	FirstQuiz  class.EventIndex
}

// selectSigners precedes a reveal. It gives each student without an answer the recorder of the newest visit that may hold one.
func (c *classState) selectSigners() {
	if !c.shard.conditions.HasRules(RulesOfFormat6) {
		return
	}
	quizIndex := len(c.quizzes) - 1
	quiz := &c.quizzes[quizIndex]
	deadline := quiz.Timing.getArrivalDeadline(c.getQuizClose(quizIndex))
	if c.shard.conditions.HasRules(RulesOfFormat7) {
		quiz.Timing.DefaultSigner = c.selectDefaultSigner(quiz.ID, deadline)
	}
	for _, student := range c.students {
		for _, visit := range slices.Backward(student.Visits.Open) {
			if student.getChoice(quizIndex) != 0 || c.lifecycle.hasForwardedAnswers(visit.RecorderIndex, deadline) {
				continue
			}
			if id := c.recorders[visit.RecorderIndex].ID; student.Signer == nil || student.Signer.RecorderID != id {
				student.Signer = &answerSigner{RecorderID: id, FirstQuiz: quiz.ID}
			}
			break
		}
	}
}

// selectDefaultSigner returns the relay's recorder that fell silent last before deadline, or nil. It may have had unreported visits.
func (c *classState) selectDefaultSigner(quizID class.EventIndex, deadline timeline.ClassTime) (signer *answerSigner) {
	var newest timeline.ClassTime
	for index, r := range c.recorders {
		isCore := slices.Contains(c.lifecycle.Outages.Cores[:], r.Origin.Node)
		if !isCore && !c.lifecycle.hasForwardedAnswers(index, deadline) && r.Through > newest {
			signer, newest = &answerSigner{RecorderID: r.ID, FirstQuiz: quizID}, r.Through
		}
	}
	return signer
}

// hasSigned is false for a nil signer.
func (s *answerSigner) hasSigned(request *class.Request) bool {
	return s != nil && request.Receipt.Signer != 0 && request.Receipt.Signer == s.RecorderID && request.QuizID >= s.FirstQuiz
}
