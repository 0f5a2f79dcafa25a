package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// directoryTimeout bounds each step of a directory operation.
	directoryTimeout = 5 * time.Second
	// maxDirectoryCallCount bounds the steps in progress.
	maxDirectoryCallCount = 4096
)

// Errors of directory operations.
var (
	ErrClassNotFound = errors.New("no class has this name")
	ErrClassExists   = errors.New("a class that has not ended has this name")
	ErrClassName     = fmt.Errorf("class name must have 1 to %d bytes", directory.MaxClassNameSize)
	ErrShard         = errors.New("class route names a shard that is not configured")
	ErrOverloaded    = fmt.Errorf("%d directory operations are already in progress", maxDirectoryCallCount)
	ErrFull          = errors.New("floor control is out of memory or disk space")
	// ErrTimeout leaves the outcome of a change unknown.
	ErrTimeout = fmt.Errorf("floor control did not answer within %v", directoryTimeout)
)

// Directory is a gateway's client of the class directory. Call Advance after any other method. Each
// operation calls done exactly once, on the caller's goroutine and possibly before it returns.
type Directory struct {
	*directoryState
	caller Caller
}

// directoryState is shared by the views that WithCaller returns.
type directoryState struct {
	// trackers holds the shards by index, then the directory group.
	trackers  []*leaderTracker
	lastToken uint64
	calls     []*directoryCall
	// running is the last result of ListClasses that had changed.
	running directory.Result
	// listFence is that of the last result of ListClasses, which arrived at listedAt. It saves a creation one commit.
	listFence fence.Fence
	listedAt  timeline.Instant
	// sessionTime is the highest that MergeSessionTime or the directory has given.
	sessionTime time.Duration
	// sessionClock is the argument of the last SetSessionClock.
	sessionClock time.Duration
	// completions holds the classes for which startCompletions has a call in progress.
	completions      map[class.ID]bool
	followsLogEpochs bool
	isReadOnly       bool
	inventoryChecks  []inventoryCheck
}

// directoryCall is an unanswered proposal to the directory, or the end of a class in its shard.
type directoryCall struct {
	tracker                    *leaderTracker
	token                      uint64
	proposal                   any
	startedAt, retryAt, expiry timeline.Instant
	caller                     Caller
	done                       func(now timeline.Instant, result *directory.Result, err error)
	// shardResult is set before done is called with a shard's answer.
	shardResult floor.Result
}

// NewDirectory returns a client whose idempotency keys count from incarnation, which the caller draws
// at random for each process.
func NewDirectory(config Config, mesh link.Mesh, incarnation uint64) *Directory {
	directory := &Directory{directoryState: &directoryState{lastToken: incarnation, completions: map[class.ID]bool{}}}
	for index, replicas := range config.Shards {
		directory.trackers = append(directory.trackers, &leaderTracker{group: floor.Group(index), replicas: replicas, mesh: mesh})
	}
	directory.trackers = append(directory.trackers, &leaderTracker{group: floor.DirectoryGroup, replicas: config.Directory, mesh: mesh})
	directory.inventoryChecks = make([]inventoryCheck, len(config.Shards))
	return directory
}

// CreateClass binds name to route under a new class ID. With ErrClassExists, done gets the live class.
func (d *Directory) CreateClass(now timeline.Instant, name string, route link.ClassRoute, done func(directory.ClassRecord, error)) {
	d.CreateRecord(now, directory.ClassRecord{Name: name, Route: route}, done)
}

// CreateRecord is CreateClass with the Name, Route, Schedule and Creator of record.
func (d *Directory) CreateRecord(now timeline.Instant, record directory.ClassRecord, done func(directory.ClassRecord, error)) {
	if int(record.Route.Shard) >= d.getShardCount() {
		done(directory.ClassRecord{}, ErrShard)
		return
	}
	command := directory.Command{Operation: directory.OperationCreate, Name: record.Name, Route: record.Route, Schedule: record.Schedule}
	command.Creator, command.TeacherRegion, command.IsNameFolded = record.Creator, record.TeacherRegion, true
	command.Fence = new(d.listFence)
	d.limitFence(now, d.listedAt, command.Fence)
	d.proposeForClass(now, command, func(now timeline.Instant, existing directory.ClassRecord, err error) {
		if !errors.Is(err, ErrClassExists) {
			done(existing, err)
			return
		}
		// A delayed end must not follow the reply that the class is running.
		d.CancelPendingEnds(now, existing, func(now timeline.Instant, err error) {
			if err != nil {
				done(existing, err)
				return
			}
			d.completeChange(now, existing, func(now timeline.Instant, existing directory.ClassRecord, err error) {
				if existing.Ended {
					d.CreateRecord(now, record, done)
				} else {
					done(existing, cmp.Or(err, ErrClassExists))
				}
			})
		})
	})
}

// LookupClass reads the newest class with name, which may have ended.
func (d *Directory) LookupClass(now timeline.Instant, name string, done func(directory.ClassRecord, error)) {
	d.proposeForClass(now, directory.Command{Operation: directory.OperationLookup, Name: name}, omitTime(done))
}

// EndClass commits the last event of the class with name, then marks the class as ended. In that
// order, an interrupted call leaves the class listed as live, and can be repeated.
func (d *Directory) EndClass(now timeline.Instant, name string, done func(directory.ClassRecord, error)) {
	d.EndClassByID(now, name, 0, floor.Actor{}, done)
}

// EndClassByID is EndClass, on behalf of actor, that spares a newer class with name. An id of 0 selects the newest.
func (d *Directory) EndClassByID(
	now timeline.Instant, name string, id class.ID, actor floor.Actor, done func(directory.ClassRecord, error),
) {
	lookup := directory.Command{Operation: directory.OperationLookup, Name: name, Route: link.ClassRoute{ID: id}}
	d.proposeForClass(now, lookup, func(now timeline.Instant, record directory.ClassRecord, err error) {
		switch {
		case err != nil:
			done(record, err)
		case record.Ended:
			// This changes no class, but a delayed creation must not follow it.
			d.proposeForClass(now, directory.Command{Operation: directory.OperationEnd, Name: name, Route: record.Route}, omitTime(done))
		default:
			d.endRunningClass(now, record, actor, func(ended directory.ClassRecord, err error) {
				if err == nil && id == 0 && ended.Succession.SuccessorID != 0 {
					// A successor has taken the name meanwhile.
					d.EndClassByID(now, name, id, actor, done)
				} else {
					done(ended, err)
				}
			})
		}
	})
}

// endRunningClass begins again if a concurrent write has called CancelPendingEnds.
func (d *Directory) endRunningClass(
	now timeline.Instant, record directory.ClassRecord, actor floor.Actor, done func(directory.ClassRecord, error),
) {
	command := newGatewayCommand(record.Route, actor, class.RequestEnd)
	d.submitThenPropose(now, record, command, func(now timeline.Instant, ended directory.ClassRecord, err error) {
		if errors.Is(err, RefusedError{class.RefusalInvalid}) {
			d.endRunningClass(now, record, actor, done)
		} else {
			done(ended, err)
		}
	})
}

// ChangeCores gives the class of record other cores, unless they have changed since record was read. done gets
// the newest record in either case.
func (d *Directory) ChangeCores(
	now timeline.Instant, record directory.ClassRecord, cores link.Cores, done func(directory.ClassRecord, error),
) {
	record.Route.Cores = cores
	command := directory.Command{
		Operation:  directory.OperationChangeCores,
		Name:       record.Name,
		Route:      record.Route,
		Generation: record.Generation,
	}
	d.proposeForClass(now, command, omitTime(done))
}

func omitTime(done func(directory.ClassRecord, error)) func(timeline.Instant, directory.ClassRecord, error) {
	return func(_ timeline.Instant, record directory.ClassRecord, err error) { done(record, err) }
}

func (d *Directory) getShardCount() int { return len(d.trackers) - 1 }

// proposeForClass proposes a command whose result is one record.
func (d *Directory) proposeForClass(
	now timeline.Instant,
	command directory.Command,
	done func(timeline.Instant, directory.ClassRecord, error),
) {
	if command.Name == "" || len(command.Name) > directory.MaxClassNameSize {
		done(now, directory.ClassRecord{}, ErrClassName)
		return
	}
	d.proposeCommand(now, command, func(now timeline.Instant, result *directory.Result, err error) {
		switch {
		case err != nil:
			done(now, directory.ClassRecord{}, err)
		case result.IsFull:
			done(now, directory.ClassRecord{}, ErrFull)
		case len(result.Records) == 0:
			done(now, directory.ClassRecord{}, ErrClassNotFound)
		case result.IsConflict && command.Operation == directory.OperationCreate:
			done(now, result.Records[0], ErrClassExists)
		default:
			done(now, result.Records[0], nil)
		}
	})
}

// proposeCommand proposes a fenced write again with each fence that the directory returns.
func (d *Directory) proposeCommand(
	now timeline.Instant,
	command directory.Command,
	done func(timeline.Instant, *directory.Result, error),
) {
	d.lastToken++
	command.Token = d.lastToken
	if command.Fence == nil && command.NeedsFence() {
		command.Fence = &fence.Fence{}
	}
	call := &directoryCall{tracker: d.trackers[d.getShardCount()], token: command.Token, proposal: new(command)}
	call.done = func(now timeline.Instant, result *directory.Result, err error) {
		switch {
		case result.IsOutcomeUnknown:
			done(now, result, ErrOutcomeUnknown)
		case command.Fence == nil || result.Fence == nil:
			done(now, result, err)
		case d.limitFence(now, now, result.Fence):
			command.Fence = result.Fence
			d.proposeCommand(now, command, done)
		default:
			done(now, result, ErrTimeout)
		}
	}
	d.startCall(now, call)
}

func (d *Directory) startCall(now timeline.Instant, started *directoryCall) {
	if len(d.calls) >= maxDirectoryCallCount {
		started.done(now, &directory.Result{}, ErrOverloaded)
		return
	}
	started.startedAt, started.expiry, started.caller = now, now.Add(directoryTimeout), d.caller
	d.calls = append(d.calls, started)
}

func (d *Directory) finishCall(now timeline.Instant, result *directory.Result, err error) {
	index := slices.IndexFunc(d.calls, func(c *directoryCall) bool { return c.token == result.Token })
	if index >= 0 {
		finished := d.calls[index]
		d.calls = slices.Delete(d.calls, index, index+1)
		finished.done(now, result, err)
	}
}

// HandleMessage implements link.MessageHandler.
func (d *Directory) HandleMessage(now timeline.Instant, from link.Address, message []byte) {
	group, reply, isValid := decodeReply(message)
	index := slices.IndexFunc(d.trackers, func(t *leaderTracker) bool { return t.group == group })
	if !isValid || index < 0 || !d.trackers[index].isReplica(from.Node) {
		return
	}
	if tracker := d.trackers[index]; tracker.handleReply(now, from.Node, reply) {
		for _, unanswered := range d.calls {
			if unanswered.tracker == tracker {
				unanswered.retryAt = now
			}
		}
	}
	for i := range reply.Directory {
		d.finishCall(now, &reply.Directory[i], nil)
	}
	for _, result := range reply.Results {
		for _, answered := range d.calls {
			if answered.token == result.Key.Session {
				answered.shardResult = result
			}
		}
		d.finishCall(now, &directory.Result{Token: result.Key.Session}, nil)
	}
}

// Advance implements link.Timer. Its deadline is the next probe, which also paces retries and timeouts.
func (d *Directory) Advance(now timeline.Instant) timeline.Instant {
	isExpired := func(c *directoryCall) bool { return now >= c.expiry }
	for index := slices.IndexFunc(d.calls, isExpired); index >= 0; index = slices.IndexFunc(d.calls, isExpired) {
		d.finishCall(now, &directory.Result{Token: d.calls[index].token}, ErrTimeout)
	}
	for _, unanswered := range d.calls {
		if now >= unanswered.retryAt && unanswered.tracker.leader != 0 && unanswered.caller.isWaiting(now) {
			unanswered.tracker.sendProposal(now, floor.MessageProposal, unanswered.proposal)
			unanswered.retryAt = now.Add(retryInterval)
			if elapsed := now.Sub(unanswered.startedAt); elapsed >= directoryTimeout {
				// A large reply is probably on its way, and each repetition can queue another copy.
				unanswered.retryAt = now.Add(2 * elapsed)
			}
		}
	}
	deadline := timeline.Never
	for _, tracker := range d.trackers {
		isFollowed := d.followsLogEpochs && tracker.group != floor.DirectoryGroup
		tracker.isIdle = !slices.ContainsFunc(d.calls, func(c *directoryCall) bool { return c.tracker == tracker })
		tracker.setActive(now, isFollowed || !tracker.isIdle)
		deadline = min(deadline, tracker.sendProbe(now, func(timeline.Instant) floor.Probe { return floor.Probe{} }))
	}
	return deadline
}
