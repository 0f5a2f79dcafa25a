package wire

// Versions of an AttestationStart.
const (
	// StartAfterBoardChange follows an unanswered change of the board, such as the turn away from a secret slide. Only its
	// own session can commit it.
	StartAfterBoardChange uint32 = iota + 1
	// StartUnconditional may be committed by a core.
	StartUnconditional
)
