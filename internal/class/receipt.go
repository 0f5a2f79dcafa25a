package class

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// RevealDelay is the least class time from a quiz's close to its reveal. It covers the longest playout delay, one
// repetition of an answer, and an election.
const RevealDelay = 3 * time.Second

// Receipt is a node's signed statement of when a question or an answer to a quiz first reached the cluster. The student's client
// gets it with OutcomePending and presents it to any later node, so the wait for a quorum does not change that time.
// The zero value is no receipt.
type Receipt struct {
	Time      timeline.ClassTime
	Signature uint64
	// Signer identifies the node's recorder of visits, or is 0. Each names itself in only one receipt for a student and a quiz.
	Signer uint64
}

// HasReceipt reports whether a request of this kind gets a Receipt.
func (k RequestKind) HasReceipt() bool { return k == RequestAnswerQuiz || k == RequestAskQuestion }

// appendReceipt omits a Signer of 0, so a receipt must be the last field of an encoding.
func appendReceipt(dst []byte, receipt Receipt) []byte {
	dst = codec.AppendUint(codec.AppendUint(dst, receipt.Time), receipt.Signature)
	if receipt.Signer == 0 {
		return dst
	}
	return codec.AppendUint(dst, receipt.Signer)
}

func readReceipt(reader *codec.Reader) Receipt {
	receipt := Receipt{Time: readStamp(reader), Signature: reader.ReadUint(math.MaxUint64)}
	hasSigner := reader.Len() > 0
	if hasSigner {
		receipt.Signer = reader.ReadUint(math.MaxUint64)
	}
	if receipt.Time == 0 || hasSigner && receipt.Signer == 0 {
		reader.Fail()
	}
	return receipt
}
