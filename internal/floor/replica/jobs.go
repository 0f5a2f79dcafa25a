package replica

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// job is work that would block the node's or the state machine's goroutine: it reads the disk, or its duration grows with the size
// of a class. Its three steps run in order, and each may be nil.
type job struct {
	// owner is the only class whose files the job uses. If it is 0, the job follows all earlier ones of its queue.
	owner class.ID
	// isBulk is set if the job may call runBulkWrite.
	isBulk bool
	// prepare runs on the state machine's goroutine, work on any other, and finish on the node's.
	prepare, work func()
	finish        func(now timeline.Instant)
}

// jobQueue runs one group's jobs one at a time, in order. During a bulk write, it skips the jobs that must follow that write.
type jobQueue struct {
	waiting   []job
	isRunning bool
	// bulkOwner is the owner of the bulk write in progress. There is at most one, because its data is in memory.
	bulkOwner    class.ID
	hasBulkWrite bool
}

func (q *jobQueue) addJob(added job) { q.waiting = append(q.waiting, added) }

// findStartableJob returns an index of waiting, or -1.
func (q *jobQueue) findStartableJob() int {
	if q.isRunning || len(q.waiting) == 0 {
		return -1
	}
	if !q.hasBulkWrite {
		return 0
	}
	isBlocked := map[class.ID]bool{q.bulkOwner: true, 0: true}
	for index, next := range q.waiting {
		if !next.isBulk && !isBlocked[next.owner] {
			return index
		}
		isBlocked[next.owner] = true
	}
	return -1
}

// runBulkWrite ends a job of fileJobs that has isBulk. It calls putNext once for each write to the disk, until that returns false.
func (g *group) runBulkWrite(owner class.ID, putNext func() (hasMore bool)) {
	g.fileJobs.bulkOwner, g.fileJobs.hasBulkWrite = owner, !g.isDiscarded.Load() && putNext()
	if g.fileJobs.hasBulkWrite {
		g.node.storage.runWhenDurable(func(timeline.Instant) { g.runBulkWrite(owner, putNext) })
	}
}

// startJobs reports whether it started any.
func (g *group) startJobs(now timeline.Instant, q *jobQueue) (hasStarted bool) {
	for index := q.findStartableJob(); index >= 0; index = q.findStartableJob() {
		next := q.waiting[index]
		copy(q.waiting[1:], q.waiting[:index])
		q.waiting[0], q.waiting, q.isRunning, hasStarted = job{}, q.waiting[1:], true, true
		if next.prepare == nil {
			g.runPreparedJob(now, q, &next)
			continue
		}
		g.runOnMachine(func(timeline.Instant) {
			next.prepare()
			g.runOnNode(func(now timeline.Instant) { g.runPreparedJob(now, q, &next) })
		})
	}
	return hasStarted
}

// runPreparedJob does not finish the job of a group that resetGroup has replaced.
func (g *group) runPreparedJob(now timeline.Instant, q *jobQueue, prepared *job) {
	finish := func(now timeline.Instant) {
		q.isRunning = false
		if prepared.finish != nil && !g.isDiscarded.Load() {
			prepared.finish(now)
		}
	}
	switch {
	case prepared.work == nil:
		finish(now)
	case g.node.config.RunJob == nil:
		prepared.work()
		finish(now)
	default:
		g.node.config.RunJob(prepared.work, finish)
	}
}
