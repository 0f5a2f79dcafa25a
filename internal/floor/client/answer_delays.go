package client

import (
	"slices"
	"time"
)

// AnswerDelayBounds are the inclusive upper bounds of the buckets of AnswerDelays.
var AnswerDelayBounds = [...]time.Duration{
	25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond, 200 * time.Millisecond,
	250 * time.Millisecond, 300 * time.Millisecond, 400 * time.Millisecond, 500 * time.Millisecond, 750 * time.Millisecond,
	time.Second, 2 * time.Second, 5 * time.Second,
}

// AnswerDelays is a histogram of the time from the arrival of a student's request until floor control answered it. The last bucket has
// no upper bound, and also counts the requests that were abandoned without an answer.
type AnswerDelays [len(AnswerDelayBounds) + 1]uint64

func (h *AnswerDelays) addAnswer(delay time.Duration) {
	index, _ := slices.BinarySearch(AnswerDelayBounds[:], delay)
	h[index]++
}

func (h *AnswerDelays) addAbandonedRequest() { h[len(h)-1]++ }
