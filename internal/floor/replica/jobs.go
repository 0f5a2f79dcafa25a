package replica

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// jobStart runs on the node's goroutine. It returns work, which may run on any other, and finish, which follows on the
// node's. Both may be nil.
type jobStart func(now timeline.Instant) (work func(), finish func(now timeline.Instant))

// job is work that would block the node's goroutine: it reads the disk, or its duration grows with the size of a class.
type job struct {
	group *group
	// owner is the only class whose files the job uses. If it is 0, the job follows all earlier ones of its group.
	owner class.ID
	// isBulk is set if the job may call runBulkWrite.
	isBulk bool
	start  jobStart
}

// jobQueue runs its jobs one at a time, in order. During a bulk write, it skips the jobs that must follow that write.
type jobQueue struct {
	waiting   []job
	isRunning bool
	// bulk, unless it is zero, is the scope of the bulk write in progress. There is at most one, because its data is in memory.
	bulk jobScope
}

type jobScope struct {
	group *group
	owner class.ID
}

func (q *jobQueue) addJob(added job) { q.waiting = append(q.waiting, added) }

func (q *jobQueue) canStartJob() bool { return q.findStartableJob() >= 0 }

// findStartableJob returns an index of waiting, or -1.
func (q *jobQueue) findStartableJob() int {
	if q.isRunning || len(q.waiting) == 0 {
		return -1
	}
	if q.bulk.group == nil {
		return 0
	}
	isBlocked := map[jobScope]bool{q.bulk: true, {q.bulk.group, 0}: true}
	for index, next := range q.waiting {
		scope := jobScope{next.group, next.owner}
		if !next.isBulk && !isBlocked[scope] {
			return index
		}
		isBlocked[scope], isBlocked[jobScope{next.group, 0}] = true, true
	}
	return -1
}

// runBulkWrite ends a job of fileJobs that has isBulk. It calls putNext once for each write to the disk, until that returns false.
func (g *group) runBulkWrite(owner class.ID, putNext func() (hasMore bool)) {
	g.node.fileJobs.bulk = jobScope{}
	if !g.isDiscarded.Load() && putNext() {
		g.node.fileJobs.bulk = jobScope{g, owner}
		g.node.storage.runWhenDurable(func(timeline.Instant) { g.runBulkWrite(owner, putNext) })
	}
}

// queueJob queues the encoding or decoding of parts and snapshots.
func (g *group) queueJob(start jobStart) { g.node.jobs.addJob(job{group: g, start: start}) }

// startJobs reports whether it started any. It drops the jobs of a group that resetGroup has replaced.
func (n *Node) startJobs(now timeline.Instant, q *jobQueue) (hasStarted bool) {
	for index := q.findStartableJob(); index >= 0; index = q.findStartableJob() {
		next := q.waiting[index]
		copy(q.waiting[1:], q.waiting[:index])
		q.waiting[0], q.waiting = job{}, q.waiting[1:]
		if !slices.Contains(n.groups, next.group) {
			continue
		}
		work, finish := next.start(now)
		if hasStarted = true; work == nil {
			continue
		}
		q.isRunning = true
		finishJob := func(now timeline.Instant) {
			q.isRunning = false
			if slices.Contains(n.groups, next.group) {
				finish(now)
			}
		}
		if n.config.RunJob == nil {
			work()
			finishJob(now)
		} else {
			n.config.RunJob(work, finishJob)
		}
	}
	return hasStarted
}
