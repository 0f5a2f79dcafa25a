package class

import (
	"math"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// Receipt is a node's signed statement of when a written question first reached the cluster. The student's client gets it with
// OutcomePending and presents it to any later node, so that a wait for a quorum does not make two questions exceed the student's rate.
// The zero value is no receipt.
type Receipt struct {
	Time      timeline.ClassTime
	Signature uint64
}

// HasReceipt reports whether a request of this kind gets a Receipt.
func (k RequestKind) HasReceipt() bool { return k == RequestAskQuestion }

func appendReceipt(dst []byte, receipt Receipt) []byte {
	return codec.AppendUint(codec.AppendUint(dst, receipt.Time), receipt.Signature)
}

func readReceipt(reader *codec.Reader) Receipt {
	receipt := Receipt{Time: readStamp(reader), Signature: reader.ReadUint(math.MaxUint64)}
	if receipt.Time == 0 {
		reader.Fail()
	}
	return receipt
}
