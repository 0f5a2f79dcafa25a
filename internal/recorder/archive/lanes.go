package archive

import "sync"

// lanes runs tasks in the order of their arrival, and at most workerCount of those with one Key at once. Tasks with different keys never
// wait for each other.
type lanes[Key comparable] struct {
	workerCount int
	workers     sync.WaitGroup

	mutex sync.Mutex
	// active has the keys with a running task.
	active map[Key]*lane
}

type lane struct {
	runningCount int
	waiting      []func()
}

func newLanes[Key comparable](workerCount int) *lanes[Key] {
	return &lanes[Key]{workerCount: workerCount, active: map[Key]*lane{}}
}

// addTask never blocks.
func (l *lanes[Key]) addTask(key Key, task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.active[key] == nil {
		l.active[key] = &lane{}
	}
	current := l.active[key]
	if current.runningCount == l.workerCount {
		current.waiting = append(current.waiting, task)
		return
	}
	current.runningCount++
	l.workers.Go(func() {
		for ; task != nil; task = l.takeNextTask(key) {
			task()
		}
	})
}

// takeNextTask returns nil, and counts the caller as stopped, if no task waits.
func (l *lanes[Key]) takeNextTask(key Key) (task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.active[key]
	if len(current.waiting) > 0 {
		task, current.waiting[0], current.waiting = current.waiting[0], nil, current.waiting[1:]
		return task
	}
	current.runningCount--
	if current.runningCount == 0 {
		delete(l.active, key)
	}
	return nil
}
