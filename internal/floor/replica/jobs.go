package replica

import (
	"slices"

	"zuhra.academy/classroom/internal/timeline"
)

// jobStart runs on the node's goroutine. It returns work, which may run on any other, and finish, which follows on the
// node's. Both may be nil.
type jobStart func(now timeline.Instant) (work func(), finish func(now timeline.Instant))

// job is work that would block the node's goroutine: it reads the disk, or its duration grows with the size of a class.
type job struct {
	group *group
	start jobStart
}

// jobQueue runs its jobs one at a time, in order.
type jobQueue struct {
	waiting   []job
	isRunning bool
}

func (q *jobQueue) addJob(g *group, start jobStart) { q.waiting = append(q.waiting, job{g, start}) }

func (q *jobQueue) canStartJob() bool { return !q.isRunning && len(q.waiting) > 0 }

// queueJob queues the encoding or decoding of parts and snapshots.
func (g *group) queueJob(start jobStart) { g.node.jobs.addJob(g, start) }

// startJobs reports whether it started any. It drops the jobs of a group that resetGroup has replaced.
func (n *Node) startJobs(now timeline.Instant, q *jobQueue) (hasStarted bool) {
	for q.canStartJob() {
		next := q.waiting[0]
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
