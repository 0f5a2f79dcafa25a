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
	current, err := g.findJoinedLesson(ctx, claims.Course, getTeacherUser(*claims))
	if err == nil && current.ID == 0 {
		if _, err := g.classes.refreshClasses(ctx); err != nil {
			return err
		}
		current, err = g.findJoinedLesson(ctx, claims.Course, getTeacherUser(*claims))
	}
	if err != nil {
		return err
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
	view, read := request.URL.Query().Get("view"), g.readCourse
	if view == "current" {
		read = g.readCurrentLesson
	} else if view != "" {
		return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest, `parameter "view" is %.40q, expected "current"`, view)
	}
	teacher := getTeacherUser(claims)
	return loadCached(ctx, g.notes, fmt.Sprintf("course/%d/%s/%q/%q", g.recordChangeCount.Load(), view, name, teacher), directoryTimeout,
		func(ctx context.Context) (readResult[api.Course], error) {
			return readResult[api.Course]{value: read(ctx, name, teacher), lifetime: courseLifetime}, nil
		})
}

// readCurrentLesson returns the course with name without its lists.
func (g *Gateway) readCurrentLesson(ctx context.Context, name string, teacher class.UserID) api.Course {
	snapshot := g.classes.getSnapshot()
	states, now := g.loadLessonStates(ctx, snapshot, name), g.config.Clock.GetTime()
	course := api.Course{Upcoming: []api.Lesson{}, Earlier: []api.Lesson{}, IsProvisional: snapshot.err != nil}
	for _, info := range states {
		course.IsProvisional = course.IsProvisional || info.State == api.StateUnknown
	}
	if current := selectOwnLesson(snapshot.courses[name], states, teacher, now); current.ID != 0 {
		course.Current = new(newLesson(current))
		course.Current.IsLive = states[current.ID].State == api.StateLive
		course.IsUncertain = isSelectionUncertain(snapshot.listActiveLessons(name, now), states, current, teacher, now)
	}
	live := slices.DeleteFunc(slices.Clone(snapshot.courses[name]), func(lesson api.Class) bool {
		return states[lesson.ID].State != api.StateLive
	})
	if nearest := selectCurrentLesson(live, states, now); nearest.ID != 0 && !course.Current.IsLive {
		course.OtherLive = new(newLesson(nearest))
		course.OtherLive.IsLive = true
	}
	return course
}

// readCourse lists the running classes also without floor control, so that their people can still join.
func (g *Gateway) readCourse(ctx context.Context, name string, teacher class.UserID) api.Course {
	course, endedIDs := g.readCurrentLesson(ctx, name, teacher), map[class.ID]bool{}
	ctx, cancel := context.WithTimeout(ctx, lifecycleTimeout)
	defer cancel()
	for record, err := range g.iterateEndedClasses(ctx, directory.EndedQuery{Filter: directory.Filter{Course: name}}) {
		if err != nil || len(course.Earlier) == maxEarlierLessonCount {
			course.IsIncomplete, course.IsProvisional = true, course.IsProvisional || len(endedIDs) == 0
			break
		}
		endedIDs[record.Route.ID] = true
		if !record.IsDeleted && !hasEndedWithoutStart(&record) && !record.IsPlaceholder() {
			lesson := newLesson(ConvertRecord(record))
			lesson.Recording = getRecordingState(&record)
			course.Earlier = append(course.Earlier, lesson)
		}
	}
	slices.SortStableFunc(course.Earlier, func(a, b api.Lesson) int { return b.Start.Compare(a.Start) })
	if course.Current != nil && endedIDs[course.Current.ID] {
		// The cache of running classes is behind. The course has no current lesson if this refresh fails too.
		course.Current = nil
		if _, err := g.classes.refreshClasses(ctx); err == nil {
			refreshed := g.readCurrentLesson(ctx, name, teacher)
			course.Current, course.IsUncertain = refreshed.Current, refreshed.IsUncertain
		}
	}
	for _, entry := range g.classes.getSnapshot().courses[name] {
		if !endedIDs[entry.ID] && (course.Current == nil || entry.ID != course.Current.ID) {
			course.Upcoming = append(course.Upcoming, newLesson(entry))
		}
	}
	return course
}
