package transport

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// journal/handshake-cost.md has the measurements behind these values.
const (
	// A loop that has done all its other work computes handshakes for computeSlice, which is what they can add to its lag.
	computeSlice = 4 * time.Millisecond
	// A loop is behind if a machine has more work at once, or if an iteration has taken maxIterationDuration. It then computes for
	// 1/minComputeDivisor of the time of its other work, because only a connection can tell a student to wait or to move.
	maxIterationDuration = 10 * time.Millisecond
	minComputeDivisor    = 8
)

// computeQueue holds the handshakes whose public-key operations are due. They run on the loop's goroutine when it has nothing else to
// do. On another thread they would take half of a shared CPU from the media.
type computeQueue struct {
	// connections may contain closed ones. Students follow all others.
	connections []*connection
	// credit is the time for which the loop may compute. It is negative after an operation that took longer.
	credit time.Duration
	// totalTime is the sum of all computations.
	totalTime time.Duration
}

func (q *computeQueue) addConnection(c *connection) {
	index := len(q.connections)
	for !c.isStudentInSetup() && index > 0 && (q.connections[index-1].setup == nil || q.connections[index-1].isStudentInSetup()) {
		index--
	}
	q.connections = slices.Insert(q.connections, index, c)
}

func (c *connection) isStudentInSetup() bool {
	return c.setup.identity != nil && c.setup.identity.IsStudentDevice()
}

// computeHandshakes follows an iteration of the loop that began at start, and whose machines have more work if hasDueWork is true.
func (l *Loop) computeHandshakes(start timeline.Instant, hasDueWork bool) {
	q := &l.computeQueue
	if len(q.connections) == 0 {
		return
	}
	earned := computeSlice
	if duration := l.readClock().Sub(start); hasDueWork || duration >= maxIterationDuration {
		earned = duration / minComputeDivisor
	}
	for q.credit = min(q.credit, 0) + earned; q.credit > 0 && len(q.connections) > 0; {
		c, startedAt := q.connections[0], l.now
		q.connections[0], q.connections = nil, q.connections[1:]
		if c.state == stateHandshaking {
			l.computeFlight(c)
		}
		duration := l.readClock().Sub(startedAt)
		q.credit, q.totalTime = q.credit-duration, q.totalTime+duration
	}
	l.flushBatch()
}
