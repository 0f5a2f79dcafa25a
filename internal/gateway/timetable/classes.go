package timetable

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

// validateName keeps the name in field usable as one segment of a URL path, also behind a proxy that decodes it.
func validateName(field, name string) error {
	isForbidden := func(char rune) bool { return !unicode.IsGraphic(char) || char == '/' || char == '\\' }
	var expected string
	switch {
	case len(name) > directory.MaxClassNameSize:
		return httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, `field %q has %d bytes, expected at most %d`,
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
	return httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, `field %q is %q, expected %s`, field, name, expected)
}

// CreateClass adds a class, and gives it cores if it is due. A repeated request returns the same class.
func (s *Service) CreateClass(ctx context.Context, request api.CreateClassRequest) (api.Class, error) {
	defer s.store.InvalidateRecords()
	if err := validateName("name", request.Name); err != nil {
		return api.Class{}, err
	}
	if err := s.fleet.ValidateRegion(request.Region); err != nil {
		return api.Class{}, err
	}
	if err := s.checkRecorders(request.Schedule); err != nil {
		return api.Class{}, err
	}
	schedule, err := parseSchedule(request.Schedule)
	if err != nil {
		return api.Class{}, err
	}
	record := directory.ClassRecord{Name: request.Name, Schedule: schedule, Creator: httpapi.GetActor(ctx)}
	if !store.IsPlacementDue(request.ScheduledStart, s.store.Clock.GetTime()) {
		record.TeacherRegion = request.Region
		record.Route.Shard = s.futureShards.chooseShard(s.getPlacementTopology(), s.store.Classes.GetSnapshot(),
			store.ConvertRecord(record))
		return s.storeClass(ctx, record)
	}
	return s.commitPlacement(ctx, request.Region, request.ScheduledStart, func(shard uint8, cores link.Cores) (api.Class, error) {
		record.Route.Shard, record.Route.Cores = shard, cores
		return s.storeClass(ctx, record)
	})
}

// storeClass completes the route of record, and adds record to the directory unless an equal class is running.
func (s *Service) storeClass(ctx context.Context, record directory.ClassRecord) (api.Class, error) {
	record.Route.ID, record.Route.StartUnixSeconds = directory.NewClassID(rand.Uint64()), uint32(time.Now().Unix())
	record.Route.LogEpoch, _ = s.store.GetLogEpoch(record.Route.Shard)
	created, err := s.store.Directory.CreateClass(ctx, record)
	if errors.Is(err, floorclient.ErrFull) {
		return api.Class{}, store.NewStorageFullError()
	} else if err != nil {
		return api.Class{}, httpapi.NewUnavailableError(err)
	}
	if created.Name != record.Name {
		return api.Class{}, httpapi.NewError(http.StatusConflict, api.CodeRefused,
			"class %q is running, and %q differs from it only in %s; use that name, or another",
			created.Name, record.Name, store.FoldedDifferences)
	}
	if err := checkSameSettings(created, store.ConvertRecord(record).Schedule); err != nil {
		return api.Class{}, err
	}
	if cached, isCached := s.store.Classes.GetSnapshot().Classes[created.Name]; isCached && cached.ID != created.ID {
		// A missing name causes a refresh by itself, but an ended predecessor would be served until the periodic one.
		_, _ = s.store.Classes.RefreshClasses(ctx)
	}
	return created, nil
}

func (s *Service) listClasses(ctx context.Context) (api.ClassList, error) {
	classes, err := s.store.Classes.RefreshClasses(ctx)
	list := slices.AppendSeq([]api.Class{}, maps.Values(classes))
	slices.SortFunc(list, func(a, b api.Class) int { return strings.Compare(a.Name, b.Name) })
	return api.ClassList{Classes: list}, err
}

func (s *Service) endClass(ctx context.Context, name string, id class.ID) error {
	defer s.store.InvalidateRecords()
	found, err := s.store.Directory.EndClass(ctx, name, id)
	if errors.Is(err, floorclient.RefusedError{Refusal: class.RefusalForbidden}) {
		return store.DescribeWriteError(name, err)
	}
	if err != nil {
		return httpapi.NewUnavailableError(err)
	}
	if !found {
		return store.NewClassNotFoundError(name)
	}
	// The class has ended even if this refresh fails.
	_, _ = s.store.Classes.RefreshClasses(ctx)
	return nil
}

// endAbandonedClass ends a class that still has lifecycle. The caller's next check repeats what fails.
func (s *Service) endAbandonedClass(ctx context.Context, running api.Class, lifecycle class.Lifecycle) {
	ctx, cancel := context.WithTimeout(ctx, httpapi.DirectoryTimeout)
	defer cancel()
	if s.store.Directory.EndAbandonedClass(ctx, running, lifecycle) == nil {
		_, _ = s.store.Classes.RefreshClasses(ctx)
	}
}
