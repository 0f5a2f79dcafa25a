package join

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

// A course ban is stored in the directory, and gateways refuse the student's joins, replays and notes. A ticket outlasts that, so the
// student is also banned in each running lesson that has cores, whose nodes enforce it.

// maxLessonWriteCount bounds the concurrent writes to the lessons of one course.
const maxLessonWriteCount = 16

// NewCourseBanHandler returns the handler of operation, which is directory.OperationBanFromCourse or its reverse.
func (s *Service) NewCourseBanHandler(operation directory.Operation) httpapi.Handler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		course := request.PathValue("course")
		user, err := httpapi.ParseUser(request)
		if err != nil {
			return nil, err
		}
		if err := s.checkCourseExists(ctx, course); err != nil {
			return nil, err
		}
		ban := directory.NewCourseBan(course, user)
		ban.Actor = httpapi.GetActor(ctx)
		result, err := s.store.Directory.RunCommand(ctx, directory.Command{Operation: operation, CourseBan: ban})
		if err != nil {
			return nil, httpapi.NewUnavailableError(err)
		} else if result.IsConflict {
			return nil, httpapi.NewError(http.StatusConflict, api.CodeRefused, "the cluster has %d course bans already; end one first",
				directory.MaxCourseBanCount)
		}
		return struct{}{}, s.copyBanToLessons(ctx, course, user)
	}
}

// checkCourseExists returns a 404 error for a course without a class or a ban, whose name is probably mistyped.
func (s *Service) checkCourseExists(ctx context.Context, course string) error {
	if _, err := s.store.Classes.RefreshClasses(ctx); err != nil {
		return err
	}
	if len(s.store.Classes.GetSnapshot().Courses[course]) > 0 ||
		slices.ContainsFunc(s.store.GetCourseBans(), func(ban directory.CourseBan) bool { return ban.Course == course }) {
		return nil
	}
	for _, err := range s.store.IterateEndedClasses(ctx, directory.EndedQuery{Filter: directory.Filter{Course: course}}) {
		return err
	}
	return httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "no class has the course %.128q", course)
}

// copyBanToLessons gives the lessons of course that have cores the directory's state of user. It copies again if a concurrent request
// has changed that meanwhile, so that the lessons follow the last one.
func (s *Service) copyBanToLessons(ctx context.Context, course string, user class.UserID) error {
	for copied := class.RequestKind(0); ; {
		if _, err := s.store.Classes.RefreshClasses(ctx); err != nil {
			return err
		}
		request := class.Request{Kind: class.RequestUnban, User: user}
		if s.store.GetCourseBans().HasBan(course, user) {
			request.Kind = class.RequestBan
		}
		if request.Kind == copied {
			return nil
		}
		var writes errgroup.Group
		writes.SetLimit(maxLessonWriteCount)
		for _, lesson := range s.store.Classes.GetSnapshot().Courses[course] {
			if lesson.IsPlaced() {
				writes.Go(func() error { return s.excludeFromLesson(ctx, lesson, request) })
			}
		}
		if err := writes.Wait(); err != nil {
			return err
		}
		copied = request.Kind
	}
}

// excludeFromLesson succeeds also if lesson has ended meanwhile.
func (s *Service) excludeFromLesson(ctx context.Context, lesson api.Class, request class.Request) error {
	err := s.submitExclusion(ctx, lesson, request)
	if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && refusal.Code == api.CodeRefused {
		if report, readErr := s.store.ReadLifecycle(ctx, lesson); readErr == nil && report.HasEnded {
			return nil
		}
	}
	return err
}

// ListCourseBans returns the bans of the course that the request names, the newest first.
func (s *Service) ListCourseBans(ctx context.Context, request *http.Request) (any, error) {
	course, list := request.PathValue("course"), api.CourseBanList{Bans: []api.CourseBan{}}
	if err := s.checkCourseExists(ctx, course); err != nil {
		return nil, err
	}
	for _, ban := range s.store.GetCourseBans() {
		if ban.Course == course {
			list.Bans = append(list.Bans,
				api.CourseBan{Student: ban.User, Time: store.ConvertUnixSeconds(ban.UnixSeconds), User: ban.Actor.User})
		}
	}
	slices.SortStableFunc(list.Bans, func(a, b api.CourseBan) int { return b.Time.Compare(a.Time) })
	return list, nil
}
