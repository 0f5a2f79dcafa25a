package replica

import (
	"slices"

	"zuhra.academy/classroom/internal/timeline"
)

// job is work whose duration grows with the size of a board. It starts on the node's goroutine, and returns
// work, which may run on any other, and finish, which follows on the node's. Both may be nil.
type job struct {
	group *group
	start func(now timeline.Instant) (work func(), finish func(now timeline.Instant))
}

// jobQueue runs one job at a time, because a board is frozen for one reader at a time.
type jobQueue struct {
	waiting   []job
	isRunning bool
}

func (g *group) queueJob(start func(now timeline.Instant) (work func(), finish func(now timeline.Instant))) {
	g.node.jobs.waiting = append(g.node.jobs.waiting, job{g, start})
}

// startJobs reports whether it started any. It drops the jobs of a group that resetGroup has replaced.
func (n *Node) startJobs(now timeline.Instant) (hasStarted bool) {
	for q := &n.jobs; !q.isRunning && len(q.waiting) > 0; {
		next := q.waiting[0]
		if q.waiting = slices.Delete(q.waiting, 0, 1); !slices.Contains(n.groups, next.group) {
			continue
		}
		work, finish := next.start(now)
		if hasStarted = true; work == nil {
			continue
		}
		q.isRunning = true
		finishJob := func(now timeline.Instant) {
			if q.isRunning = false; slices.Contains(n.groups, next.group) {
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
