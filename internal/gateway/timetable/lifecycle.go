package timetable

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
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

const (
	// InfoLifetime makes the polls of any number of waiting students cost one log entry a second.
	InfoLifetime = time.Second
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
		if time.Since(entry.readAt) < InfoLifetime {
			return entry, nil
		}
		entry.info, entry.err = read()
		entry.readAt = time.Now()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		maps.DeleteFunc(c.entries, func(_ string, old infoEntry) bool { return time.Since(old.readAt) >= InfoLifetime })
		c.entries[key] = entry
		return entry, nil
	})
	entry, _ := value.(infoEntry)
	return entry.info, entry.err
}

// GetClassInfo returns the state of a class and its teacher. Any number of waiting students share one read a second.
func (s *Service) GetClassInfo(ctx context.Context, request *http.Request) (any, error) {
	name := request.PathValue("name")
	id, err := httpapi.ParseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return nil, err
	}
	info, err := s.infos.loadInfo(fmt.Sprint(s.store.GetRecordVersion(), id, "/", name), func() (api.ClassInfo, error) {
		// Other requests wait for this one's read.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), httpapi.DirectoryTimeout)
		defer cancel()
		if running, isListed := s.store.Classes.GetSnapshot().Classes[name]; isListed && (id == 0 || class.ID(id) == running.ID) {
			return s.readClassInfo(ctx, running, false), nil
		}
		record, err := s.store.FindReportedClass(ctx, request)
		if err != nil {
			return api.ClassInfo{}, err
		}
		described := s.readClassInfo(ctx, store.ConvertRecord(record), record.Ended)
		described.IsCanceled = described.IsCanceled || s.isCanceled(ctx, &record)
		described.IsRecordingDeleted = store.GetRecordingState(&record) == api.RecordingDeleted
		if record.EndUnixSeconds != 0 {
			described.EndedAt = time.Unix(int64(record.EndUnixSeconds), 0).UTC()
		}
		return described, nil
	})
	if info.Teacher != nil && httpapi.GetActor(ctx).Role == string(auth.RoleStudent) {
		info.Teacher = &api.Teacher{Name: info.Teacher.Name}
	}
	if claims := httpapi.GetClaims(ctx); info.HasViewerCode {
		info.ViewerCode = info.ViewerCodeKey.ComputeCode(claims.Role, claims.User)
	}
	return info, err
}

func (s *Service) readClassInfo(ctx context.Context, described api.Class, hasEnded bool) api.ClassInfo {
	info, _ := s.ReadClassInfoWithReport(ctx, described, hasEnded)
	return info
}

// ReadClassInfoWithReport also returns the shard's report, which is zero unless the class runs and its shard has answered.
func (s *Service) ReadClassInfoWithReport(ctx context.Context, described api.Class, hasEnded bool) (api.ClassInfo, floor.LifecycleReport) {
	info := api.ClassInfo{Name: described.Name, ID: described.ID, Schedule: described.Schedule, State: api.StateEnded}
	info.AwayTimeoutSeconds, info.ViewerCodeKey = uint32(described.GetAwayTimeout().Seconds()), described.ViewerCodeKey
	if hasEnded {
		return info, floor.LifecycleReport{}
	}
	var (
		report floor.LifecycleReport
		err    error
	)
	// Nothing has happened in a class without cores, and a read would create it in its shard.
	if described.IsPlaced() {
		report, err = s.store.ReadLifecycle(ctx, described)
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
	case s.store.Clock.GetTime().Before(described.ScheduledStart):
		info.State = api.StateScheduled
	default:
		info.State = api.StateWaiting
	}
	info.IsRecordingInterrupted = s.recordings.IsInterrupted(described.ID)
	if report.Lifecycle.HasTeacher {
		info.Teacher = &api.Teacher{User: report.Teacher, Name: report.Lifecycle.TeacherName}
	}
	return info, report
}

// isCanceled returns api.ClassInfo.IsCanceled.
func (s *Service) isCanceled(ctx context.Context, record *directory.ClassRecord) bool {
	switch {
	case !record.Ended || record.Schedule.StartUnixSeconds == 0 || record.Succession.SuccessorID != 0:
		return false
	case record.Milestones != 0:
		return store.HasEndedWithoutStart(record)
	default:
		return !record.MayHaveRun() || s.readClassInfo(ctx, store.ConvertRecord(*record), false).IsCanceled
	}
}

// DeleteClass ends a running class. Its reports stay.
func (s *Service) DeleteClass(ctx context.Context, request *http.Request) (any, error) {
	id, err := httpapi.ParseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return nil, err
	}
	actor := httpapi.GetActor(ctx)
	actor.Session, err = httpapi.ParseSession(request)
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.endClass(httpapi.WithActor(ctx, actor), request.PathValue("name"), class.ID(id))
}
