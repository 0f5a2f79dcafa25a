package gateway

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

const (
	// refreshInterval bounds how long a gateway admits people to a class that another gateway ended.
	refreshInterval = time.Second
	// minRefreshGap bounds the rate at which joins for unknown classes reach floor control.
	minRefreshGap = 20 * time.Millisecond
	// directoryTimeout bounds the wait of an HTTP request for floor control.
	directoryTimeout = 5 * time.Second
)

// Directory is the replicated list of running classes. An error means that floor control did not
// answer, so a change may or may not have been made. GetActor(ctx) goes into the audit record of a change.
type Directory interface {
	// CreateClass stores record under the first free ID from that of its route, or returns the running class that has its name.
	CreateClass(ctx context.Context, record directory.ClassRecord) (api.Class, error)
	ListClasses(ctx context.Context) ([]api.Class, error)
	// PlaceClass gives the class with name and route.ID the cores and the start of route, unless it has cores or has ended.
	PlaceClass(ctx context.Context, name string, route link.ClassRoute) (directory.ClassRecord, error)
	// EndClass selects the class as LookupClass does.
	EndClass(ctx context.Context, name string, id class.ID) (found bool, err error)
	// EndAbandonedClass ends a class only if it still has lifecycle, and the start and the timeouts of running.
	EndAbandonedClass(ctx context.Context, running api.Class, lifecycle class.Lifecycle) error
	// CancelPendingEnds makes the shard refuse each end that had begun when record was read, unless it has ended the class.
	CancelPendingEnds(ctx context.Context, record directory.ClassRecord) error
	// SubmitRequest commits a removal, a ban, its end or class.RequestSchedule in the class's shard.
	SubmitRequest(ctx context.Context, route link.ClassRoute, request class.Request) error
	// LookupClass returns the class with name and id, which may have ended, or floorclient.ErrClassNotFound. An id
	// of 0 selects the newest.
	LookupClass(ctx context.Context, name string, id class.ID) (directory.ClassRecord, error)
	// ListEndedClasses returns one page, the newest first.
	ListEndedClasses(ctx context.Context, query directory.EndedQuery) ([]directory.ClassRecord, error)
	// DeleteClass deletes the slides, board and attendance of an ended class, or returns ErrRefused.
	DeleteClass(ctx context.Context, record directory.ClassRecord) error
	// SetRecording stores record.Recording if its revision follows the stored one, and returns the stored record.
	SetRecording(ctx context.Context, record directory.ClassRecord) (directory.ClassRecord, error)
	// ReleaseEvents unsets floor.LifecycleReport.KeepsEvents.
	ReleaseEvents(ctx context.Context, route link.ClassRoute) error
	// RunCommand commits a command of the directory that needs no other step.
	RunCommand(ctx context.Context, command directory.Command) (directory.Result, error)
	// CommitErasure returns floorclient.ErrRefused if the class's files have changed since they were read.
	CommitErasure(ctx context.Context, route link.ClassRoute, erasure floor.Erasure) error
	// EndPredecessor ends a class in its shard alone. keepsEvents is as in floor.Command.
	EndPredecessor(ctx context.Context, route link.ClassRoute, keepsEvents bool) error
	// CommitInheritance gives a successor a part of its content. A refusal is a floorclient.RefusedError.
	CommitInheritance(ctx context.Context, route link.ClassRoute, inheritance floor.Inheritance) (floor.SlideProgress, error)
	// ReadFile makes a floor.FileRead, or returns floorclient.ErrNoFile.
	ReadFile(ctx context.Context, route link.ClassRoute, file floor.FileID) ([]byte, error)
	ReadLifecycle(ctx context.Context, route link.ClassRoute) (floor.LifecycleReport, error)
	// WriteQuizzes commits a chunk of the prepared quizzes, and returns the next offset. A refusal is a floorclient.RefusedError.
	WriteQuizzes(ctx context.Context, route link.ClassRoute, write floor.QuizzesWrite) (int, error)
	// WriteSlide commits a chunk of a slide in the class's shard. A refusal is a floorclient.RefusedError.
	WriteSlide(ctx context.Context, route link.ClassRoute, write floor.SlideWrite) (floor.SlideProgress, error)
}

// directorySnapshot is the result of the latest refresh. It is never modified.
type directorySnapshot struct {
	// classes is the latest list that was read, or nil before the first.
	classes map[string]api.Class
	// courses holds the same classes by their course, the earliest first.
	courses map[string][]api.Class
	// err is set if the latest refresh failed.
	err error
}

// classCache is a copy of the directory that outlives a failure of floor control.
type classCache struct {
	directory Directory
	wake      chan struct{}

	mutex    sync.Mutex
	snapshot directorySnapshot
	// nextRefresh is closed at the end of the next refresh to start.
	nextRefresh chan struct{}
}

func newClassCache(directory Directory) *classCache {
	return &classCache{directory: directory, wake: make(chan struct{}, 1), nextRefresh: make(chan struct{})}
}

func (c *classCache) run(ctx context.Context) {
	for {
		earliestRefresh := time.After(minRefreshGap)
		c.readDirectory(ctx)
		select {
		case <-time.After(refreshInterval):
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

func (c *classCache) readDirectory(ctx context.Context) {
	c.mutex.Lock()
	defer close(c.nextRefresh)
	c.nextRefresh = make(chan struct{})
	c.mutex.Unlock()

	list, err := c.directory.ListClasses(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.snapshot.err = err
	if err == nil {
		c.snapshot.setClasses(list)
	}
}

func (s *directorySnapshot) setClasses(list []api.Class) {
	s.classes, s.courses = make(map[string]api.Class, len(list)), indexCourses(list)
	for _, entry := range list {
		s.classes[entry.Name] = entry
	}
}

func (c *classCache) getSnapshot() directorySnapshot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.snapshot
}

// refreshClasses returns a list that was read after the call began. Concurrent callers share one read.
func (c *classCache) refreshClasses(ctx context.Context) (map[string]api.Class, error) {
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
		return nil, newUnavailableError(ctx.Err())
	}
	snapshot := c.getSnapshot()
	if snapshot.err != nil {
		return nil, newUnavailableError(snapshot.err)
	}
	return snapshot.classes, nil
}

func (c *classCache) findClass(ctx context.Context, name string) (api.Class, error) {
	if entry, exists := c.getSnapshot().classes[name]; exists {
		return entry, nil
	}
	classes, err := c.refreshClasses(ctx)
	entry, exists := classes[name]
	if err == nil && !exists {
		err = describeMissingClass(name, classes)
	}
	return entry, err
}

// findChangedClass returns the running class that the request's path and its parameter "id" name. Unlike the cache, it never
// returns the predecessor of a class that was created before the call.
func (g *Gateway) findChangedClass(ctx context.Context, request *http.Request) (api.Class, error) {
	running, err := g.findRequestedClass(ctx, request)
	if err != nil || running.SourceID == 0 {
		// A successor inherits every change that its predecessor has accepted.
		return running, err
	}
	return g.waitForSuccessor(ctx, running)
}

func (g *Gateway) findRequestedClass(ctx context.Context, request *http.Request) (api.Class, error) {
	name := request.PathValue("name")
	id, err := parseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return api.Class{}, err
	}
	if cached, isCached := g.classes.getSnapshot().classes[name]; isCached && cached.ID == class.ID(id) {
		return cached, nil
	} else if isCached && cached.IsPlaced() && id == 0 {
		if report, err := g.config.Directory.ReadLifecycle(ctx, cached.GetRoute()); err != nil {
			return api.Class{}, newUnavailableError(err)
		} else if !report.HasEnded {
			return cached, nil
		}
	}
	classes, err := g.classes.refreshClasses(ctx)
	switch running, exists := classes[name]; {
	case err != nil:
		return api.Class{}, err
	case !exists:
		return api.Class{}, describeMissingClass(name, classes)
	case id != 0 && running.ID != class.ID(id):
		return api.Class{}, newError(http.StatusNotFound, api.CodeNotFound, "no running class has the name %q and the ID %d", name, id)
	default:
		return running, nil
	}
}

const foldedDifferences = "letter case, spaces, apostrophes or the form of a character"

func describeMissingClass(name string, running map[string]api.Class) error {
	folded := directory.FoldClassName(name)
	for other := range running {
		if directory.FoldClassName(other) == folded {
			return newError(http.StatusNotFound, api.CodeNotFound,
				"no running class has the name %q; class %q differs from it only in %s", name, other, foldedDifferences)
		}
	}
	return newClassNotFoundError(name)
}

// validateName keeps the name in field usable as one segment of a URL path, also behind a proxy that decodes it.
func validateName(field, name string) error {
	isForbidden := func(char rune) bool { return !unicode.IsGraphic(char) || char == '/' || char == '\\' }
	var expected string
	switch {
	case len(name) > directory.MaxClassNameSize:
		return newError(http.StatusBadRequest, api.CodeInvalidRequest, `field %q has %d bytes, expected at most %d`,
			field, len(name), directory.MaxClassNameSize)
	case strings.TrimSpace(name) != name:
		expected = "no space at its start or end"
	case strings.ContainsFunc(name, isForbidden):
		expected = "no slash, backslash or invisible character"
	case !strings.ContainsFunc(name, func(char rune) bool { return unicode.In(char, unicode.L, unicode.N) }):
		expected = "at least one letter or digit"
	default:
		return nil
	}
	return newError(http.StatusBadRequest, api.CodeInvalidRequest, `field %q is %q, expected %s`, field, name, expected)
}

func (g *Gateway) createClass(ctx context.Context, request api.CreateClassRequest) (api.Class, error) {
	defer g.recordChangeCount.Add(1)
	if err := validateName("name", request.Name); err != nil {
		return api.Class{}, err
	}
	if err := g.validateRegion(request.Region); err != nil {
		return api.Class{}, err
	}
	if err := g.checkRecorders(request.Schedule); err != nil {
		return api.Class{}, err
	}
	schedule, err := parseSchedule(request.Schedule)
	if err != nil {
		return api.Class{}, err
	}
	record := directory.ClassRecord{Name: request.Name, Schedule: schedule, Creator: GetActor(ctx)}
	if !isPlacementDue(request.ScheduledStart, g.config.Clock.GetTime()) {
		record.TeacherRegion = request.Region
		record.Route.Shard = g.futureShards.chooseShard(g.getPlacementTopology(), g.classes.getSnapshot(), ConvertRecord(record))
		return g.storeClass(ctx, record)
	}
	return g.commitPlacement(ctx, request.Region, request.ScheduledStart, func(shard uint8, cores link.Cores) (api.Class, error) {
		record.Route.Shard, record.Route.Cores = shard, cores
		return g.storeClass(ctx, record)
	})
}

// storeClass completes the route of record, and adds record to the directory unless an equal class is running.
func (g *Gateway) storeClass(ctx context.Context, record directory.ClassRecord) (api.Class, error) {
	record.Route.ID, record.Route.StartUnixSeconds = directory.NewClassID(rand.Uint64()), uint32(time.Now().Unix())
	record.Route.LogEpoch, _ = g.getLogEpoch(record.Route.Shard)
	created, err := g.config.Directory.CreateClass(ctx, record)
	if errors.Is(err, floorclient.ErrFull) {
		return api.Class{}, newStorageFullError()
	} else if err != nil {
		return api.Class{}, newUnavailableError(err)
	}
	if created.Name != record.Name {
		return api.Class{}, newError(http.StatusConflict, api.CodeRefused,
			"class %q is running, and %q differs from it only in %s; use that name, or another",
			created.Name, record.Name, foldedDifferences)
	}
	if err := checkSameSettings(created, ConvertRecord(record).Schedule); err != nil {
		return api.Class{}, err
	}
	if cached, isCached := g.classes.getSnapshot().classes[created.Name]; isCached && cached.ID != created.ID {
		// A missing name causes a refresh by itself, but an ended predecessor would be served until the periodic one.
		_, _ = g.classes.refreshClasses(ctx)
	}
	return created, nil
}

func (g *Gateway) listClasses(ctx context.Context) (api.ClassList, error) {
	classes, err := g.classes.refreshClasses(ctx)
	list := slices.AppendSeq([]api.Class{}, maps.Values(classes))
	slices.SortFunc(list, func(a, b api.Class) int { return strings.Compare(a.Name, b.Name) })
	return api.ClassList{Classes: list}, err
}

func (g *Gateway) endClass(ctx context.Context, name string, id class.ID) error {
	defer g.recordChangeCount.Add(1)
	found, err := g.config.Directory.EndClass(ctx, name, id)
	if errors.Is(err, floorclient.RefusedError{Refusal: class.RefusalForbidden}) {
		return describeWriteError(name, err)
	}
	if err != nil {
		return newUnavailableError(err)
	}
	if !found {
		return newClassNotFoundError(name)
	}
	// The class has ended even if this refresh fails.
	_, _ = g.classes.refreshClasses(ctx)
	return nil
}

// endAbandonedClass ends a class that still has lifecycle. The caller's next check repeats what fails.
func (g *Gateway) endAbandonedClass(ctx context.Context, running api.Class, lifecycle class.Lifecycle) {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	if g.config.Directory.EndAbandonedClass(ctx, running, lifecycle) == nil {
		_, _ = g.classes.refreshClasses(ctx)
	}
}

func newUnavailableError(cause error) error {
	return newError(http.StatusServiceUnavailable, api.CodeUnavailable, "floor control did not answer; repeat the request: %s", cause)
}

func newStorageFullError() error {
	return newError(http.StatusInsufficientStorage, api.CodeRefused,
		"%s, and accepts no new class or slide; end or delete classes, or give the floor nodes more", floorclient.ErrFull)
}

func newClassNotFoundError(name string) error {
	return newError(http.StatusNotFound, api.CodeNotFound, "no running class has the name %q", name)
}
