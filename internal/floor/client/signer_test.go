package client

import (
	"hash/crc32"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestNodeNamesItselfInOneReceiptForEachQuiz(t *testing.T) {
	const recorderID = 77
	s := newScriptedShard(t)
	s.sign = func(message []byte) []uint64 { return []uint64{uint64(crc32.ChecksumIEEE(message))} }
	s.visits.getOrCreateRecorder(student.Class, &timeline.Clock{}).id = recorderID
	submitAnswer := func(quiz class.EventIndex, choice class.Choice, presented class.Receipt, expectedSigner uint64) class.Receipt {
		t.Helper()
		s.submitRequest(student, class.Request{
			Sequence: uint32(len(s.answers) + 1), Kind: class.RequestAnswerQuiz, QuizID: quiz, Choice: choice,
			ArrivalTime: 100, Receipt: presented,
		})
		s.runFor(pendingTimeout + sweepInterval)
		receipt := s.answers[len(s.answers)-1].Receipt
		if receipt.Signer != expectedSigner {
			t.Errorf("Signer is %d, expected %d", receipt.Signer, expectedSigner)
		}
		return receipt
	}
	first, second := submitAnswer(2, 1, class.Receipt{}, recorderID), submitAnswer(2, 2, class.Receipt{}, 0)
	second.Signer = recorderID
	submitAnswer(2, 2, second, 0)
	submitAnswer(2, 2, first, 0)
	submitAnswer(2, 1, first, recorderID)
	submitAnswer(3, 2, class.Receipt{}, recorderID)
}
