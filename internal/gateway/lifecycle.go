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
	"zuhra.academy/classroom/internal/floor/directory"
)

const (
	classPath = api.ClassesPath + "/{name}"
	// infoLifetime makes the polls of any number of waiting students cost one log entry a second.
	infoLifetime = time.Second
	// lifecycleTimeout bounds the wait for a shard, because a teacher's join follows the reply.
	lifecycleTimeout = time.Second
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
	info, err := g.infos.loadInfo(fmt.Sprint(g.recordChangeCount.Load(), id, "/", name), func() (api.ClassInfo, error) {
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
		described := g.readClassInfo(ctx, ConvertRecord(record), record.Ended)
		described.IsCanceled = described.IsCanceled || g.isCanceled(ctx, &record)
		described.IsRecordingDeleted = getRecordingState(&record) == api.RecordingDeleted
		if record.EndUnixSeconds != 0 {
			described.EndedAt = time.Unix(int64(record.EndUnixSeconds), 0).UTC()
		}
		return described, nil
	})
	if info.Teacher != nil && GetActor(ctx).Role == string(auth.RoleStudent) {
		info.Teacher = &api.Teacher{Name: info.Teacher.Name}
	}
	return info, err
}

// readLifecycle also reports the start of the class to the event log. checkAbsence calls it even if nobody else does.
func (g *Gateway) readLifecycle(ctx context.Context, running api.Class) (floor.LifecycleReport, error) {
	ctx, cancel := context.WithTimeout(ctx, lifecycleTimeout)
	defer cancel()
	report, err := g.config.Directory.ReadLifecycle(ctx, running.GetRoute())
	if report.Lifecycle.HasStarted && !running.HasStarted {
		go func() { _ = g.addMilestones(context.WithoutCancel(ctx), running.ID, directory.MilestoneStarted) }()
	}
	return report, err
}

func (g *Gateway) readClassInfo(ctx context.Context, described api.Class, hasEnded bool) api.ClassInfo {
	info, _ := g.readClassInfoWithReport(ctx, described, hasEnded)
	return info
}

// readClassInfoWithReport also returns the shard's report, which is zero unless the class runs and its shard has answered.
func (g *Gateway) readClassInfoWithReport(ctx context.Context, described api.Class, hasEnded bool) (api.ClassInfo, floor.LifecycleReport) {
	info := api.ClassInfo{Name: described.Name, ID: described.ID, Schedule: described.Schedule, State: api.StateEnded}
	info.AwayTimeoutSeconds = uint32(described.GetAwayTimeout().Seconds())
	if hasEnded {
		return info, floor.LifecycleReport{}
	}
	var (
		report floor.LifecycleReport
		err    error
	)
	// Nothing has happened in a class without cores, and a read would create it in its shard.
	if described.IsPlaced() {
		report, err = g.readLifecycle(ctx, described)
	}
	switch lifecycle := &report.Lifecycle; {
	case err != nil:
		info.State = api.StateUnknown
	case report.HasEnded:
		info.IsCanceled = !described.ScheduledStart.IsZero() && !described.HasStarted && !lifecycle.HasStarted && !report.IsArchived
		return info, floor.LifecycleReport{}
	case lifecycle.IsAway():
		info.State = api.StateAway
	case lifecycle.HasStarted:
		info.State = api.StateLive
	case g.config.Clock.GetTime().Before(described.ScheduledStart):
		info.State = api.StateScheduled
	default:
		info.State = api.StateWaiting
	}
	info.IsRecordingInterrupted = g.recordings.isInterrupted(described.ID)
	if report.Lifecycle.HasTeacher {
		info.Teacher = &api.Teacher{User: report.Teacher, Name: report.Lifecycle.TeacherName}
	}
	return info, report
}

// hasEndedWithoutStart is false until the end of the class has its milestone. After a restore, only its recording may prove a start.
func hasEndedWithoutStart(record *directory.ClassRecord) bool {
	return record.Milestones != 0 && record.Milestones&(directory.MilestoneStarted|directory.MilestoneRecordingReady) == 0
}

// isCanceled returns api.ClassInfo.IsCanceled.
func (g *Gateway) isCanceled(ctx context.Context, record *directory.ClassRecord) bool {
	switch {
	case !record.Ended || record.Schedule.StartUnixSeconds == 0 || record.Succession.SuccessorID != 0:
		return false
	case record.Milestones != 0:
		return hasEndedWithoutStart(record)
	default:
		return !record.MayHaveRun() || g.readClassInfo(ctx, ConvertRecord(*record), false).IsCanceled
	}
}

func (g *Gateway) deleteClass(ctx context.Context, request *http.Request) (any, error) {
	id, err := parseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return nil, err
	}
	actor := GetActor(ctx)
	actor.Session, err = parseSession(request)
	if err != nil {
		return nil, err
	}
	return struct{}{}, g.endClass(context.WithValue(ctx, actorKey{}, actor), request.PathValue("name"), class.ID(id))
}

func parseSession(request *http.Request) (uint64, error) {
	return parseParameter(request, "session", 64, "the session of a join reply")
}
