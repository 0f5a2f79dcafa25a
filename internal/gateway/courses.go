package gateway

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
)

// This file serves tokens that name a course in place of a class. Such a token has its role in every class of that course.

const (
	coursePath = api.CoursesPath + "/{course}"
	// courseLifetime makes the requests of all students of a course cost one read of the directory.
	courseLifetime = 2 * time.Second
	// maxEarlierLessonCount bounds api.Course.Earlier. It holds three years of daily lessons.
	maxEarlierLessonCount = 1000
)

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

// selectCurrentLesson returns the class of running whose start is nearest to now, and prefers those that have started. It returns the
// zero value if all start more than placementLeadTime later.
func selectCurrentLesson(running []api.Class, now time.Time) (current api.Class) {
	getDistance := func(lesson api.Class) time.Duration { return lesson.GetPlannedStart().Sub(now).Abs() }
	for _, lesson := range running {
		switch {
		case !lesson.HasStarted && (current.HasStarted || lesson.ScheduledStart.Sub(now) > placementLeadTime):
		case current.ID == 0 || lesson.HasStarted != current.HasStarted || getDistance(lesson) <= getDistance(current):
			current = lesson
		}
	}
	return current
}

// selectJoinedClass sets claims.Class to the class that a token of a course joins: the one named requestedName, or else the current one.
func (g *Gateway) selectJoinedClass(ctx context.Context, claims *auth.Claims, requestedName string) error {
	if claims.Course == "" {
		if requestedName != "" && requestedName != claims.Class {
			return newError(http.StatusForbidden, api.CodeForbidden, `field "class" is %q, but the token is for class %q`,
				requestedName, claims.Class)
		}
		return nil
	}
	if requestedName != "" {
		running, err := g.classes.findClass(ctx, requestedName)
		claims.Class = requestedName
		return cmp.Or(err, checkCourse(claims, running))
	}
	current := selectCurrentLesson(g.classes.getSnapshot().courses[claims.Course], time.Now())
	if current.ID == 0 {
		if _, err := g.classes.refreshClasses(ctx); err != nil {
			return err
		}
		current = selectCurrentLesson(g.classes.getSnapshot().courses[claims.Course], time.Now())
	}
	if current.ID == 0 {
		return newError(http.StatusNotFound, api.CodeNotFound, "no class of course %q is running or starts within %v", claims.Course,
			placementLeadTime)
	}
	claims.Class = current.Name
	return nil
}

// checkCourse returns a 403 error if claims names a course that described is not in.
func checkCourse(claims *auth.Claims, described api.Class) error {
	if !claims.AllowsCourse(described.Course) {
		return newError(http.StatusForbidden, api.CodeForbidden, "class %q is not in the token's course %q", described.Name, claims.Course)
	}
	return nil
}

func newLesson(described api.Class) api.Lesson {
	return api.Lesson{Name: described.Name, ID: described.ID, Title: described.GetTitle(), Start: described.GetPlannedStart()}
}

func (g *Gateway) getCourse(ctx context.Context, request *http.Request) (any, error) {
	claims, name := getClaims(ctx), request.PathValue("course")
	if !claims.Role.ManagesClasses() && claims.Course != name {
		return nil, newError(http.StatusForbidden, api.CodeForbidden, `token has the claim "course" %q, expected %q`, claims.Course, name)
	}
	return loadCached(ctx, g.notes, fmt.Sprint("course/", g.recordChangeCount.Load(), "/", name), directoryTimeout,
		func(ctx context.Context) (readResult[api.Course], error) {
			return readResult[api.Course]{value: g.readCourse(ctx, name), lifetime: courseLifetime}, nil
		})
}

// readCourse lists the running classes also without floor control, so that their people can still join.
func (g *Gateway) readCourse(ctx context.Context, name string) api.Course {
	ctx, cancel := context.WithTimeout(ctx, lifecycleTimeout)
	defer cancel()
	course, endedIDs := api.Course{Upcoming: []api.Lesson{}, Earlier: []api.Lesson{}}, map[class.ID]bool{}
	for record, err := range g.iterateEndedClasses(ctx, directory.EndedQuery{Filter: directory.Filter{Course: name}}) {
		if err != nil || len(course.Earlier) == maxEarlierLessonCount {
			course.IsIncomplete = true
			break
		}
		endedIDs[record.Route.ID] = true
		// A class that has ended without a start or a recording was canceled.
		isCanceled := record.Milestones != 0 && record.Milestones&(directory.MilestoneStarted|directory.MilestoneRecordingReady) == 0
		if !record.IsDeleted && !isCanceled {
			lesson := newLesson(ConvertRecord(record))
			lesson.Recording = getRecordingState(&record)
			course.Earlier = append(course.Earlier, lesson)
		}
	}
	slices.SortStableFunc(course.Earlier, func(a, b api.Lesson) int { return b.Start.Compare(a.Start) })
	running := slices.DeleteFunc(slices.Clone(g.classes.getSnapshot().courses[name]),
		func(cached api.Class) bool { return endedIDs[cached.ID] })
	current := selectCurrentLesson(running, time.Now())
	for _, entry := range running {
		if entry.ID == current.ID {
			course.Current = new(newLesson(entry))
		} else {
			course.Upcoming = append(course.Upcoming, newLesson(entry))
		}
	}
	return course
}
