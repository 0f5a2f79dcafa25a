package floorclient

import (
	"time"

	"golang.org/x/time/rate"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Request rates of one connection, per second, and their bursts.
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

// connectionLimit holds the token buckets of one connection. Refusals have their own, because each
// takes a cache entry. A teacher gets none: a dropped stroke is repeated, and a refused one is lost.
type connectionLimit struct {
	requests, refusals *rate.Limiter
}

// connectionLimits keeps the buckets of the connections that have made a request recently, in two
// generations, so that it needs no notice of closed connections.
type connectionLimits struct {
	current, previous map[link.ConnID]connectionLimit
	nextRotation      timeline.Instant
}

func (l *connectionLimits) admitRequest(now timeline.Instant, origin link.ConnID, role link.Role) limitDecision {
	if role == link.RoleNode {
		return limitPassed
	}
	if now >= l.nextRotation {
		l.previous, l.current = l.current, make(map[link.ConnID]connectionLimit)
		l.nextRotation = now.Add(limitLifetime)
	}
	limit, isFound := l.current[origin]
	if !isFound {
		if limit, isFound = l.previous[origin]; !isFound {
			limit = newConnectionLimit(role)
		}
		l.current[origin] = limit
	}
	switch instant := time.UnixMicro(int64(now)); {
	case limit.requests.AllowN(instant, 1):
		return limitPassed
	case limit.refusals != nil && limit.refusals.AllowN(instant, 1):
		return limitRefuse
	default:
		return limitDrop
	}
}

func newConnectionLimit(role link.Role) connectionLimit {
	if role == link.RoleTeacher {
		return connectionLimit{requests: rate.NewLimiter(teacherRate, teacherBurst)}
	}
	return connectionLimit{requests: rate.NewLimiter(studentRate, studentBurst), refusals: rate.NewLimiter(studentRate, studentBurst)}
}
