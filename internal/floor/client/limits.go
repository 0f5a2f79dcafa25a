package client

import (
	"time"

	"golang.org/x/time/rate"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Request rates of one student or of one connection of a teacher, per second, and their bursts.
const (
	studentRate, studentBurst = 10, 30
	teacherRate, teacherBurst = 2000, 2048
	// limitLifetime exceeds the time in which any bucket refills, so an idle bucket can be discarded.
	limitLifetime = 10 * time.Second
)

type limitDecision uint8

const (
	limitPassed limitDecision = iota
	limitRefuse
	limitDrop
)

// limitKey has no connection for a student, so that more connections give no more requests.
type limitKey struct {
	role   link.Role
	class  class.ID
	user   class.UserID
	origin link.ConnID
}

// connectionLimit holds the token buckets of one limitKey. Refusals have their own, because each
// takes a cache entry. A teacher gets none: a dropped stroke is repeated, and a refused one is lost.
type connectionLimit struct {
	requests, refusals *rate.Limiter
}

// connectionLimits keeps the buckets of the connections that have made a request recently, in two
// generations, so that it needs no notice of closed connections.
type connectionLimits struct {
	current, previous map[limitKey]connectionLimit
	nextRotation      timeline.Instant
}

// admitRequest charges a student's copy of a known request as a refusal. A congested link causes many copies, which
// must not get the student's next request refused.
func (l *connectionLimits) admitRequest(now timeline.Instant, origin link.ConnID, author *link.Identity, isCopy bool) limitDecision {
	if author.Role == link.RoleNode {
		return limitPassed
	}
	key := limitKey{class: author.Class.ID, user: author.User, role: author.Role}
	if author.Role == link.RoleTeacher || author.Role == link.RoleTablet {
		key.origin = origin
	}
	if now >= l.nextRotation {
		l.previous, l.current = l.current, make(map[limitKey]connectionLimit)
		l.nextRotation = now.Add(limitLifetime)
	}
	limit, isFound := l.current[key]
	if !isFound {
		if limit, isFound = l.previous[key]; !isFound {
			limit = newConnectionLimit(author.Role)
		}
		l.current[key] = limit
	}
	switch instant := time.UnixMicro(int64(now)); {
	case isCopy && limit.refusals != nil:
		if limit.refusals.AllowN(instant, 1) {
			return limitPassed
		}
		return limitDrop
	case limit.requests.AllowN(instant, 1):
		return limitPassed
	case limit.refusals != nil && limit.refusals.AllowN(instant, 1):
		return limitRefuse
	default:
		return limitDrop
	}
}

func newConnectionLimit(role link.Role) connectionLimit {
	if role.IsStaff() {
		return connectionLimit{requests: rate.NewLimiter(teacherRate, teacherBurst)}
	}
	return connectionLimit{requests: rate.NewLimiter(studentRate, studentBurst), refusals: rate.NewLimiter(studentRate, studentBurst)}
}
