package gateway

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

const (
	classPath = api.ClassesPath + "/{name}"
	// infoLifetime makes the polls of any number of waiting students cost one log entry a second.
	infoLifetime = time.Second
	// lifecycleTimeout bounds the wait for a shard, because a teacher's join follows the reply.
	lifecycleTimeout = time.Second
	// awayCheckCount is the number of times that a gateway reads a class's lifecycle within its away timeout.
	awayCheckCount = 30
)

type infoEntry struct {
	info   api.ClassInfo
	err    error
	readAt time.Time
}

// infoCache shares the reads of a class's information. It is safe for concurrent use.
type infoCache struct {
	reads   singleflight.Group
	mutex   sync.Mutex
	entries map[string]infoEntry
}

func (c *infoCache) loadInfo(key string, read func() (api.ClassInfo, error)) (api.ClassInfo, error) {
	value, _, _ := c.reads.Do(key, func() (any, error) {
		c.mutex.Lock()
		entry := c.entries[key]
		c.mutex.Unlock()
		if time.Since(entry.readAt) < infoLifetime {
			return entry, nil
		}
		entry.info, entry.err = read()
		entry.readAt = time.Now()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		maps.DeleteFunc(c.entries, func(_ string, old infoEntry) bool { return time.Since(old.readAt) >= infoLifetime })
		c.entries[key] = entry
		return entry, nil
	})
	entry, _ := value.(infoEntry)
	return entry.info, entry.err
}

func (g *Gateway) getClassInfo(ctx context.Context, request *http.Request) (any, error) {
	name := request.PathValue("name")
	id, err := parseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return nil, err
	}
	info, err := g.infos.loadInfo(fmt.Sprint(id, "/", name), func() (api.ClassInfo, error) {
		// Other requests wait for this one's read.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), directoryTimeout)
		defer cancel()
		if running, isListed := g.classes.getSnapshot().classes[name]; isListed && (id == 0 || class.ID(id) == running.ID) {
			return g.readClassInfo(ctx, running, false), nil
		}
		record, err := g.findReportedClass(ctx, request)
		if err != nil {
			return api.ClassInfo{}, err
		}
		return g.readClassInfo(ctx, ConvertRecord(record), record.Ended), nil
	})
	if info.Teacher != nil && GetActor(ctx).Role == string(auth.RoleStudent) {
		info.Teacher = &api.Teacher{Name: info.Teacher.Name}
	}
	return info, err
}

func (g *Gateway) readLifecycle(ctx context.Context, running api.Class) (floor.LifecycleReport, error) {
	ctx, cancel := context.WithTimeout(ctx, lifecycleTimeout)
	defer cancel()
	return g.config.Directory.ReadLifecycle(ctx, running.GetRoute())
}

func (g *Gateway) readClassInfo(ctx context.Context, described api.Class, hasEnded bool) api.ClassInfo {
	info := api.ClassInfo{Name: described.Name, ID: described.ID, Schedule: described.Schedule, State: api.StateEnded}
	info.AwayTimeoutSeconds = uint32(described.GetAwayTimeout().Seconds())
	if hasEnded {
		return info
	}
	report, err := g.readLifecycle(ctx, described)
	switch lifecycle := &report.Lifecycle; {
	case err != nil:
		info.State = api.StateUnknown
	case report.HasEnded:
		return info
	case lifecycle.IsAway():
		info.State = api.StateAway
	case lifecycle.HasStarted:
		info.State = api.StateLive
	case time.Now().Before(described.ScheduledStart):
		info.State = api.StateScheduled
	default:
		info.State = api.StateWaiting
	}
	if report.Lifecycle.HasTeacher {
		info.Teacher = &api.Teacher{User: report.Teacher, Name: report.Lifecycle.TeacherName}
	}
	return info
}

func (g *Gateway) deleteClass(ctx context.Context, request *http.Request) (any, error) {
	id, err := parseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return nil, err
	}
	return struct{}{}, g.endClass(ctx, request.PathValue("name"), class.ID(id))
}

// awayWatch is one gateway's observation of a class. It measures the absence on its own monotonic clock, so no wall clock
// can end a class.
type awayWatch struct {
	checkAt time.Time
	// departure is the class.Lifecycle.DepartureIndex of the absence that was first seen at seenAt, or 0.
	departure class.EventIndex
	seenAt    time.Time
}

// endAbandonedClasses runs until ctx is canceled. Every gateway does so, because ending a class twice is harmless.
func (g *Gateway) endAbandonedClasses(ctx context.Context) {
	watches := map[class.ID]awayWatch{}
	for ticks := time.Tick(refreshInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		previous := watches
		watches = map[class.ID]awayWatch{}
		for _, running := range g.classes.getSnapshot().classes {
			watches[running.ID] = g.checkAbsence(ctx, running, previous[running.ID])
		}
	}
}

// checkAbsence also completes an end that reached the class's shard and not the directory. The next check repeats what fails.
func (g *Gateway) checkAbsence(ctx context.Context, running api.Class, watch awayWatch) awayWatch {
	if time.Now().Before(watch.checkAt) {
		return watch
	}
	watch.checkAt = time.Now().Add(running.GetAwayTimeout() / awayCheckCount)
	report, err := g.readLifecycle(ctx, running)
	if err != nil {
		// Without a quorum the teacher cannot return, so the timeout starts again.
		watch.departure = 0
		return watch
	}
	if !report.Lifecycle.IsAway() {
		watch.departure = 0
	} else if watch.departure != report.Lifecycle.DepartureIndex {
		watch.departure, watch.seenAt = report.Lifecycle.DepartureIndex, time.Now()
	}
	if report.HasEnded || watch.departure != 0 && time.Since(watch.seenAt) >= running.GetAwayTimeout() {
		_ = g.endClass(context.WithValue(ctx, actorKey{}, floor.Actor{Role: "away_timeout"}), running.Name, running.ID)
	}
	return watch
}
