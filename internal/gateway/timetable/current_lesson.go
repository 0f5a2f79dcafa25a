package timetable

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/store"
)

// This file selects the lesson that a token of a course joins. The directory learns of a start seconds late, and never of a teacher's
// presence, so the selection asks the lessons' shards.

// reconnectionTimeout is the absence after which a teacher no longer counts as present in a lesson.
const reconnectionTimeout = 2 * time.Minute

// handoverLeadTime is how early a lesson is taken for the next teacher's while a colleague is in another. Before that, a
// teacher's token is more likely a substitute's or an encoder's.
const handoverLeadTime = 15 * time.Minute

type lessonState struct {
	api.ClassInfo
	// departedTeacher is the lesson's last teacher if that one left under reconnectionTimeout ago, and otherwise empty.
	departedTeacher class.UserID
	// lastTeacher is the newest teacher, who can have left long ago.
	lastTeacher class.UserID
}

func newLessonState(info api.ClassInfo, report floor.LifecycleReport) lessonState {
	state := lessonState{ClassInfo: info, lastTeacher: report.Teacher}
	absence := time.Duration(int64(report.UnixSeconds)-int64(report.DepartureUnixSeconds)) * time.Second
	if !report.Lifecycle.HasTeacher && report.DepartureUnixSeconds != 0 && absence < reconnectionTimeout {
		state.departedTeacher = report.Teacher
	}
	return state
}

// lessonStates holds the information of the lessons that can have a teacher.
type lessonStates map[class.ID]lessonState

// getTeacher returns the teacher who is in the lesson id, or is reconnecting to it: has just left, and is in no other lesson.
// A reconnection therefore never changes the current lesson.
func (s lessonStates) getTeacher(id class.ID) (user class.UserID, exists bool) {
	if present := s[id].Teacher; present != nil {
		return present.User, true
	}
	departed := s[id].departedTeacher
	for _, other := range s {
		if other.Teacher != nil && other.Teacher.User == departed {
			return "", false
		}
	}
	return departed, departed != ""
}

// selectOwnLesson returns the lesson that teacher is in, or else the current one. In place of a colleague's, it returns one that
// starts nearer to now and that no colleague has entered, or else started. teacher is empty for the other roles.
func selectOwnLesson(running []api.Class, states lessonStates, teacher class.UserID, now time.Time) api.Class {
	own := slices.DeleteFunc(slices.Clone(running), func(lesson api.Class) bool {
		user, exists := states.getTeacher(lesson.ID)
		return !exists || user != teacher
	})
	if current := selectCurrentLesson(own, states, now); current.ID != 0 {
		return current
	}
	current := selectCurrentLesson(running, states, now)
	isColleagues := func(lesson api.Class) bool {
		return !slices.Contains([]class.UserID{"", teacher}, states[lesson.ID].lastTeacher)
	}
	if teacher == "" || !isColleagues(current) {
		return current
	}
	_, hasColleague := states.getTeacher(current.ID)
	// The user who has prepared a lesson can be teacher's assistant, or the person whose encoder teacher is.
	isTaught := func(lesson api.Class) bool {
		state := states[lesson.ID].State
		return lesson.ID == current.ID || isColleagues(lesson) && (lesson.HasStarted || state == api.StateLive || state == api.StateAway)
	}
	for _, isExcluded := range []func(api.Class) bool{isColleagues, isTaught} {
		next := selectCurrentLesson(slices.DeleteFunc(slices.Clone(running), isExcluded), states, now)
		lead := next.GetPlannedStart().Sub(now)
		if next.ID != 0 && lead.Abs() < current.GetPlannedStart().Sub(now).Abs() && (!hasColleague || lead <= handoverLeadTime) {
			return next
		}
	}
	return current
}

// GetTeacherUser returns the user of a teacher's token, and otherwise "".
func GetTeacherUser(claims auth.Claims) class.UserID {
	if claims.Role == auth.RoleTeacher {
		return claims.User
	}
	return ""
}

// lessonPriority orders the lessons of a course. One with priorityNone is never current.
type lessonPriority int

const (
	priorityNone lessonPriority = iota
	// priorityDue is for a lesson that starts within PlacementLeadTime, and priorityPrepared for such a one with its teacher.
	priorityDue
	priorityPrepared
	// priorityStarted lets a teacher return to the same lesson after a longer absence.
	priorityStarted
	// priorityOverdue is for a lesson whose teacher is present after its scheduled start, and has not started it.
	priorityOverdue
	priorityLive
)

// getLessonPriority accepts states that lack the lesson.
func getLessonPriority(lesson *api.Class, states lessonStates, now time.Time) lessonPriority {
	info := states[lesson.ID]
	_, hasTeacher := states.getTeacher(lesson.ID)
	switch {
	case info.State == api.StateEnded:
		return priorityNone
	case info.State == api.StateLive || info.State == api.StateAway && hasTeacher:
		return priorityLive
	case info.State == api.StateWaiting && hasTeacher:
		return priorityOverdue
	case info.State == api.StateAway || lesson.HasStarted:
		return priorityStarted
	case lesson.ScheduledStart.Sub(now) > store.PlacementLeadTime:
		return priorityNone
	case hasTeacher:
		return priorityPrepared
	default:
		return priorityDue
	}
}

// selectCurrentLesson returns the class of running with the highest priority, and of several the one whose start is nearest to now.
// It returns the zero value if none has a priority.
func selectCurrentLesson(running []api.Class, states lessonStates, now time.Time) (current api.Class) {
	getDistance := func(lesson api.Class) time.Duration { return lesson.GetPlannedStart().Sub(now).Abs() }
	highest := priorityNone
	for _, lesson := range running {
		priority := getLessonPriority(&lesson, states, now)
		if priority > highest || priority != priorityNone && priority == highest && getDistance(lesson) <= getDistance(current) {
			current, highest = lesson, priority
		}
	}
	return current
}

// loadLessonStates shares each read among the concurrent calls. It returns nil while the directory does not answer.
func (s *Service) loadLessonStates(ctx context.Context, snapshot store.Snapshot, course string) lessonStates {
	lessons := snapshot.ListActiveLessons(course, s.store.Clock.GetTime())
	if snapshot.Err != nil || len(lessons) == 0 {
		return nil
	}
	// This fails only once ctx is canceled.
	states, _ := readcache.Load(ctx, s.store.Reads,
		"lessons/"+course, store.LifecycleTimeout, func(ctx context.Context) (readcache.Result[lessonStates], error) {
			infos := make([]lessonState, len(lessons))
			var reads sync.WaitGroup
			for index, lesson := range lessons {
				reads.Go(func() { infos[index] = newLessonState(s.ReadClassInfoWithReport(ctx, lesson, false)) })
			}
			reads.Wait()
			states := lessonStates{}
			for _, info := range infos {
				states[info.ID] = info
			}
			return readcache.Result[lessonStates]{Value: states}, nil
		})
	return states
}

// listRivalLessons returns the lessons of active, other than selected, that have started or start within handoverLeadTime.
func listRivalLessons(active []api.Class, selected api.Class, now time.Time) []api.Class {
	return slices.DeleteFunc(slices.Clone(active), func(other api.Class) bool {
		return other.ID == selected.ID || !other.HasStarted && other.ScheduledStart.Sub(now) > handoverLeadTime
	})
}

// isSelectionUncertain reports whether teacher's lesson can be a rival of selected, because a state is unknown.
func isSelectionUncertain(active []api.Class, states lessonStates, selected api.Class, teacher class.UserID, now time.Time) bool {
	if user, _ := states.getTeacher(selected.ID); teacher == "" || user == teacher {
		return false
	}
	isUnknown := func(id class.ID) bool {
		state, exists := states[id]
		return !exists || state.State == api.StateUnknown
	}
	return slices.ContainsFunc(listRivalLessons(active, selected, now), func(rival api.Class) bool {
		return states[rival.ID].State != api.StateEnded && (isUnknown(rival.ID) || isUnknown(selected.ID))
	})
}

// FindJoinedLesson returns the current lesson of course. It reads no shard if that cannot change the result. A teacher's join replaces
// the lesson's teacher, so it gets a 503 error instead of a guess.
func (s *Service) FindJoinedLesson(ctx context.Context, course string, teacher class.UserID) (api.Class, error) {
	snapshot, now := s.store.Classes.GetSnapshot(), s.store.Clock.GetTime()
	current := selectCurrentLesson(snapshot.Courses[course], nil, now)
	active := snapshot.ListActiveLessons(course, now)
	if !slices.ContainsFunc(active, func(other api.Class) bool { return other.ID != current.ID }) {
		return current, nil
	}
	states := s.loadLessonStates(ctx, snapshot, course)
	current = selectOwnLesson(snapshot.Courses[course], states, teacher, now)
	if isSelectionUncertain(active, states, current, teacher, now) {
		return api.Class{}, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			`floor control does not say which lesson of course %q is this teacher's; try again, or name it in "class"`, course)
	}
	return current, nil
}

// isEncoderAmbiguous reports whether an encoder of teacher can be meant for rival instead of selected. One that returns to a lesson
// after an outage makes the same request as one that is started for the next lesson.
func isEncoderAmbiguous(states lessonStates, selected, rival api.Class, teacher class.UserID, now time.Time) bool {
	selectedState, rivalState := states[selected.ID], states[rival.ID]
	if rivalState.State == api.StateAway {
		hasStarted := selectedState.State == api.StateLive || selectedState.State == api.StateAway
		return rivalState.lastTeacher == teacher && (!hasStarted || selectedState.lastTeacher != teacher)
	}
	_, hasTeacher := states.getTeacher(selected.ID)
	isAbandoned := selectedState.State == api.StateAway && !hasTeacher
	isNearer := rival.GetPlannedStart().Sub(now).Abs() < selected.GetPlannedStart().Sub(now).Abs()
	return isAbandoned && isNearer && (rivalState.State == api.StateScheduled || rivalState.State == api.StateWaiting)
}

// CheckEncoderLesson returns a 409 error if an encoder of teacher must name lesson, which its course's token has selected. An encoder
// shows nobody the lesson before it replaces the teacher and starts the class.
func (s *Service) CheckEncoderLesson(ctx context.Context, lesson api.Class, teacher class.UserID) error {
	snapshot, now := s.store.Classes.GetSnapshot(), s.store.Clock.GetTime()
	if rivals := listRivalLessons(snapshot.ListActiveLessons(lesson.Course, now), lesson, now); len(rivals) > 0 {
		states := s.loadLessonStates(ctx, snapshot, lesson.Course)
		for _, rival := range rivals {
			if isEncoderAmbiguous(states, lesson, rival, teacher, now) {
				return httpapi.NewError(http.StatusConflict, api.CodeRefused,
					`the encoder can be meant for lesson %q or %q; name one in the parameter "class", or end the other`,
					lesson.Name, rival.Name)
			}
		}
	}
	return s.checkEarlyStart(ctx, lesson, teacher)
}

// checkEarlyStart returns a 409 error if an encoder of teacher would start lesson over handoverLeadTime early, while teacher is not
// in it. An encoder that reconnects after the end of its lesson would otherwise start the course's next one.
func (s *Service) checkEarlyStart(ctx context.Context, lesson api.Class, teacher class.UserID) error {
	if lesson.HasStarted || lesson.ScheduledStart.Sub(s.store.Clock.GetTime()) <= handoverLeadTime {
		return nil
	}
	info := s.readClassInfo(ctx, lesson, false)
	if info.State == api.StateLive || info.State == api.StateAway || info.Teacher != nil && info.Teacher.User == teacher {
		return nil
	}
	return httpapi.NewError(http.StatusConflict, api.CodeRefused,
		`lesson %q starts in over %v; to start it now, name it in the parameter "class"`, lesson.Name, handoverLeadTime)
}
