package timetable

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/store"
)

// This file serves tokens that name a course in place of a class. Such a token has its role in every class of that course.

const (
	// courseLifetime makes the requests of all students of a course cost one read of the directory.
	courseLifetime = 2 * time.Second
	// maxEarlierLessonCount bounds api.Course.Earlier. It holds three years of daily lessons.
	maxEarlierLessonCount = 1000
	// canceledLessonLifetime is how long after its start a lesson stays in api.Course.Canceled.
	canceledLessonLifetime = 7 * 24 * time.Hour
)

// SelectJoinedClass sets claims.Class to the class that a token of a course joins: the one named requestedName, or else the current one.
func (s *Service) SelectJoinedClass(ctx context.Context, claims *auth.Claims, requestedName string) error {
	if claims.Course == "" {
		if requestedName != "" && requestedName != claims.Class {
			return httpapi.NewError(http.StatusForbidden, api.CodeForbidden, `field "class" is %q, but the token is for class %q`,
				requestedName, claims.Class)
		}
		return nil
	}
	if requestedName != "" {
		running, err := s.store.Classes.FindClass(ctx, requestedName)
		claims.Class = requestedName
		return cmp.Or(err, httpapi.CheckCourse(claims, running))
	}
	current, err := s.FindJoinedLesson(ctx, claims.Course, GetTeacherUser(*claims))
	if err == nil && current.ID == 0 {
		if _, err := s.store.Classes.RefreshClasses(ctx); err != nil {
			return err
		}
		current, err = s.FindJoinedLesson(ctx, claims.Course, GetTeacherUser(*claims))
	}
	if err != nil {
		return err
	}
	if current.ID == 0 {
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
			"no class of course %q is running or starts within %v", claims.Course,
			store.PlacementLeadTime)
	}
	claims.Class = current.Name
	return nil
}

func newLesson(described api.Class) api.Lesson {
	return api.Lesson{Name: described.Name, ID: described.ID, Title: described.GetTitle(), Start: described.GetPlannedStart()}
}

// GetCourse returns the lessons of a course, or with the parameter "view" only the current one.
func (s *Service) GetCourse(ctx context.Context, request *http.Request) (any, error) {
	claims, name := httpapi.GetClaims(ctx), request.PathValue("course")
	if !claims.Role.ManagesClasses() && claims.Course != name {
		return nil, httpapi.NewError(http.StatusForbidden, api.CodeForbidden,
			`token has the claim "course" %q, expected %q`, claims.Course, name)
	}
	view, read := request.URL.Query().Get("view"), s.ReadCourse
	if view == "current" {
		read = s.ReadCurrentLesson
	} else if view != "" {
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, `parameter "view" is %.40q, expected "current"`, view)
	}
	teacher := GetTeacherUser(claims)
	return readcache.Load(ctx, s.store.Reads, fmt.Sprintf("course/%d/%s/%q/%q", s.store.GetRecordVersion(), view, name, teacher),
		httpapi.DirectoryTimeout,
		func(ctx context.Context) (readcache.Result[api.Course], error) {
			return readcache.Result[api.Course]{Value: read(ctx, name, teacher), Lifetime: courseLifetime}, nil
		})
}

// ReadCurrentLesson returns the course with name without its lists.
func (s *Service) ReadCurrentLesson(ctx context.Context, name string, teacher class.UserID) api.Course {
	snapshot := s.store.Classes.GetSnapshot()
	states, now := s.loadLessonStates(ctx, snapshot, name), s.store.Clock.GetTime()
	course := api.Course{Upcoming: []api.Lesson{}, Earlier: []api.Lesson{}, IsProvisional: snapshot.Err != nil}
	for _, info := range states {
		course.IsProvisional = course.IsProvisional || info.State == api.StateUnknown
	}
	if current := selectOwnLesson(snapshot.Courses[name], states, teacher, now); current.ID != 0 {
		course.Current = new(newLesson(current))
		course.Current.IsLive = states[current.ID].State == api.StateLive
		course.IsUncertain = isSelectionUncertain(snapshot.ListActiveLessons(name, now), states, current, teacher, now)
	}
	live := slices.DeleteFunc(slices.Clone(snapshot.Courses[name]), func(lesson api.Class) bool {
		return states[lesson.ID].State != api.StateLive
	})
	if nearest := selectCurrentLesson(live, states, now); nearest.ID != 0 && !course.Current.IsLive {
		course.OtherLive = new(newLesson(nearest))
		course.OtherLive.IsLive = true
	}
	return course
}

// addEndedLesson adds record to the list of course in which it belongs, if any. A canceled lesson is left out if it has been
// created again under its name, because it has then only moved.
func (s *Service) addEndedLesson(course *api.Course, record *directory.ClassRecord) {
	lesson := newLesson(store.ConvertRecord(*record))
	hasName := func(other api.Lesson) bool { return other.Name == lesson.Name }
	switch {
	case record.IsDeleted || record.IsPlaceholder():
	case !store.HasEndedWithoutStart(record):
		lesson.Recording = store.GetRecordingState(record)
		course.Earlier = append(course.Earlier, lesson)
	case record.Schedule.StartUnixSeconds != 0 && s.store.Clock.GetTime().Sub(lesson.Start) < canceledLessonLifetime &&
		s.store.Classes.GetSnapshot().Classes[lesson.Name].ID == 0 &&
		!slices.ContainsFunc(course.Earlier, hasName) && !slices.ContainsFunc(course.Canceled, hasName):
		course.Canceled = append(course.Canceled, lesson)
	}
}

// ReadCourse lists the running classes also without floor control, so that their people can still join.
func (s *Service) ReadCourse(ctx context.Context, name string, teacher class.UserID) api.Course {
	course, endedIDs := s.ReadCurrentLesson(ctx, name, teacher), map[class.ID]bool{}
	ctx, cancel := context.WithTimeout(ctx, store.LifecycleTimeout)
	defer cancel()
	for record, err := range s.store.IterateEndedClasses(ctx, directory.EndedQuery{Filter: directory.Filter{Course: name}}) {
		if err != nil || len(course.Earlier) == maxEarlierLessonCount {
			course.IsIncomplete, course.IsProvisional = true, course.IsProvisional || len(endedIDs) == 0
			break
		}
		endedIDs[record.Route.ID] = true
		s.addEndedLesson(&course, &record)
	}
	slices.SortStableFunc(course.Canceled, func(a, b api.Lesson) int { return a.Start.Compare(b.Start) })
	slices.SortStableFunc(course.Earlier, func(a, b api.Lesson) int { return b.Start.Compare(a.Start) })
	if course.Current != nil && endedIDs[course.Current.ID] {
		// The cache of running classes is behind. The course has no current lesson if this refresh fails too.
		course.Current = nil
		if _, err := s.store.Classes.RefreshClasses(ctx); err == nil {
			refreshed := s.ReadCurrentLesson(ctx, name, teacher)
			course.Current, course.IsUncertain = refreshed.Current, refreshed.IsUncertain
		}
	}
	for _, entry := range s.store.Classes.GetSnapshot().Courses[name] {
		if !endedIDs[entry.ID] && (course.Current == nil || entry.ID != course.Current.ID) {
			course.Upcoming = append(course.Upcoming, newLesson(entry))
		}
	}
	return course
}
