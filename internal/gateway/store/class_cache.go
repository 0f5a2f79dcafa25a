package store

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

const (
	// RefreshInterval bounds how long a gateway admits people to a class that another gateway ended.
	RefreshInterval = time.Second
	// minRefreshGap bounds the rate at which joins for unknown classes reach floor control.
	minRefreshGap = 20 * time.Millisecond
	// PlacementLeadTime is how long before its scheduled start a class gets its cores. It can thus start during an outage of floor
	// control that began within this time.
	PlacementLeadTime = directory.PlacementLeadTime
)

// firstReadTimeout outlasts a new process's handshakes and an election, so that an inherited list serves only in an outage.
const firstReadTimeout = 2 * time.Second

// readOrInheritList reads the directory once. If that fails, the cache starts with inherited, and the waiting requests get the error.
func (c *ClassCache) readOrInheritList(ctx context.Context, inherited []api.Class) {
	ctx, cancel := context.WithTimeout(ctx, firstReadTimeout)
	defer cancel()
	c.ReadDirectory(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.snapshot.Classes == nil {
		c.snapshot.setClasses(inherited)
		close(c.nextRefresh)
		c.nextRefresh = make(chan struct{})
	}
}

// Snapshot is the result of the latest refresh. It is never modified.
type Snapshot struct {
	// classes is the latest list that was read, or nil before the first.
	Classes map[string]api.Class
	// courses holds the same classes by their course, the earliest first.
	Courses map[string][]api.Class
	// err is set if the latest refresh failed.
	Err error
}

// ClassCache is a copy of the directory that outlives a failure of floor control.
type ClassCache struct {
	directory Directory
	wake      chan struct{}

	mutex    sync.Mutex
	snapshot Snapshot
	// nextRefresh is closed at the end of the next refresh to start.
	nextRefresh chan struct{}
}

func newClassCache(directory Directory) *ClassCache {
	return &ClassCache{directory: directory, wake: make(chan struct{}, 1), nextRefresh: make(chan struct{})}
}

// Run refreshes the cache every RefreshInterval and on request, until ctx is canceled.
func (c *ClassCache) Run(ctx context.Context) {
	for {
		earliestRefresh := time.After(minRefreshGap)
		c.ReadDirectory(ctx)
		select {
		case <-time.After(RefreshInterval):
		case <-c.wake:
			select {
			case <-earliestRefresh:
			case <-ctx.Done():
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// ReadDirectory refreshes the cache once. It keeps the last list if that fails.
func (c *ClassCache) ReadDirectory(ctx context.Context) {
	c.mutex.Lock()
	defer close(c.nextRefresh)
	c.nextRefresh = make(chan struct{})
	c.mutex.Unlock()

	list, err := c.directory.ListClasses(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.snapshot.Err = err
	if err == nil {
		c.snapshot.setClasses(list)
	}
}

func (s *Snapshot) setClasses(list []api.Class) {
	s.Classes, s.Courses = make(map[string]api.Class, len(list)), indexCourses(list)
	for _, entry := range list {
		s.Classes[entry.Name] = entry
	}
}

// GetSnapshot returns the result of the latest refresh.
func (c *ClassCache) GetSnapshot() Snapshot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.snapshot
}

// RefreshClasses returns a list that was read after the call began. Concurrent callers share one read.
func (c *ClassCache) RefreshClasses(ctx context.Context) (map[string]api.Class, error) {
	c.mutex.Lock()
	done := c.nextRefresh
	c.mutex.Unlock()
	select {
	case c.wake <- struct{}{}:
	default:
	}
	select {
	case <-done:
	case <-ctx.Done():
		return nil, httpapi.NewUnavailableError(ctx.Err())
	}
	snapshot := c.GetSnapshot()
	if snapshot.Err != nil {
		return nil, httpapi.NewUnavailableError(snapshot.Err)
	}
	return snapshot.Classes, nil
}

// FindClass returns the running class with name. It asks floor control only if the cache lacks that name.
func (c *ClassCache) FindClass(ctx context.Context, name string) (api.Class, error) {
	if entry, exists := c.GetSnapshot().Classes[name]; exists {
		return entry, nil
	}
	classes, err := c.RefreshClasses(ctx)
	entry, exists := classes[name]
	if err == nil && !exists {
		err = describeMissingClass(name, classes)
	}
	return entry, err
}

// FindChangedClass returns the running class that the request's path and its parameter "id" name. Unlike the cache, it never
// returns the predecessor of a class that was created before the call.
func (s *Store) FindChangedClass(ctx context.Context, request *http.Request) (api.Class, error) {
	running, err := s.findRequestedClass(ctx, request)
	if err != nil || running.SourceID == 0 {
		// A successor inherits every change that its predecessor has accepted.
		return running, err
	}
	return s.WaitForSuccessor(ctx, running)
}

func (s *Store) findRequestedClass(ctx context.Context, request *http.Request) (api.Class, error) {
	name := request.PathValue("name")
	id, err := httpapi.ParseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return api.Class{}, err
	}
	if cached, isCached := s.Classes.GetSnapshot().Classes[name]; isCached && cached.ID == class.ID(id) {
		return cached, nil
	} else if isCached && cached.IsPlaced() && id == 0 {
		if report, err := s.Directory.ReadLifecycle(ctx, cached.GetRoute()); err != nil {
			return api.Class{}, httpapi.NewUnavailableError(err)
		} else if !report.HasEnded {
			return cached, nil
		}
	}
	classes, err := s.Classes.RefreshClasses(ctx)
	switch running, exists := classes[name]; {
	case err != nil:
		return api.Class{}, err
	case !exists:
		return api.Class{}, describeMissingClass(name, classes)
	case id != 0 && running.ID != class.ID(id):
		return api.Class{}, httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
			"no running class has the name %q and the ID %d", name, id)
	default:
		return running, nil
	}
}

func indexCourses(running []api.Class) map[string][]api.Class {
	courses := map[string][]api.Class{}
	for _, entry := range running {
		if entry.Course != "" {
			courses[entry.Course] = append(courses[entry.Course], entry)
		}
	}
	for _, classes := range courses {
		slices.SortStableFunc(classes, func(a, b api.Class) int { return a.GetPlannedStart().Compare(b.GetPlannedStart()) })
	}
	return courses
}

// ListActiveLessons returns the lessons of course that can have a teacher.
func (s Snapshot) ListActiveLessons(course string, now time.Time) []api.Class {
	return slices.DeleteFunc(slices.Clone(s.Courses[course]), func(lesson api.Class) bool { return !isActive(&lesson, now) })
}

// IsPlacementDue reports whether a class with scheduledStart should have its cores at now.
func IsPlacementDue(scheduledStart, now time.Time) bool {
	return scheduledStart.Sub(now) <= PlacementLeadTime
}

// isActive reports whether running has cores and can have a teacher at now. Without a quorum, IsDormant stays set once it is due.
func isActive(running *api.Class, now time.Time) bool {
	return running.IsPlaced() && (!running.IsDormant || IsPlacementDue(running.ScheduledStart, now))
}

// ListPlacedClasses returns the running classes that have cores, except the dormant ones.
func (s Snapshot) ListPlacedClasses(now time.Time) (placed []api.Class) {
	for _, running := range s.Classes {
		if isActive(&running, now) {
			placed = append(placed, running)
		}
	}
	return placed
}
