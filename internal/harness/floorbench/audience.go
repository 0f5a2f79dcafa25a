package floorbench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	optionCount = 4
	// drainTimeout bounds the wait for the last answer of a load.
	drainTimeout = time.Minute
)

// audience holds the students of each worker.
type audience [][]*student

// addClass creates a class, and adds its students to members. The workers take the students in turn. The regions take the
// classes in turn, and each prefers the shards that it leads.
func (c *cluster) addClass(ctx context.Context, name string, studentCount int, members audience) (link.ClassRoute, error) {
	c.classCount++
	created, err := c.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: name, Region: getRegion(c.classCount)})
	if err != nil {
		return link.ClassRoute{}, fmt.Errorf("create class %s: %w", name, err)
	}
	proofKey, err := c.Config.LoadProofKey()
	if err != nil {
		return link.ClassRoute{}, err
	}
	route, clock, now := created.GetRoute(), &timeline.Clock{}, udp.Now()
	route.Proof = proofKey.RouteKey.ProveRoute(route)
	classTime := timeline.ClassOrigin.Add(time.Since(time.Unix(int64(route.StartUnixSeconds), 0)))
	clock.Adjust(now, timeline.Instant(classTime).Sub(now))
	for index, w := range c.workers {
		w.mutex.Lock()
		for number, ownClock := index, new(*clock); number < studentCount; number += len(c.workers) {
			user := fmt.Sprintf("student-%07d", number)
			added := &student{
				identity: link.Identity{
					Class: route, Role: link.RoleStudent, User: class.UserID(user), Name: "Name of " + user, Session: 1 << 60,
				},
				conn: link.ConnID(len(w.students) + 1), clock: ownClock, choice: class.Choice(1 + c.random.IntN(optionCount)),
			}
			added.identity.SessionProof = proofKey.ProveSession(added.identity.GetSessionClaim())
			added.requestKey = proofKey.DeriveRequestKey(&added.identity)
			w.students, members[index] = append(w.students, added), append(members[index], added)
		}
		// A relay does so when it hosts a class, so that no request includes the search.
		w.client.FindLeader(udp.Now(), route)
		w.mutex.Unlock()
		own := members[index]
		c.random.Shuffle(len(own), func(i, j int) { own[i], own[j] = own[j], own[i] })
	}
	return route, nil
}

// load holds one schedule of each worker that takes part.
type load map[*worker]*schedule

// startLoad starts a schedule for each worker's members, which configure completes.
func (c *cluster) startLoad(members audience, newRequest requestSource, configure func(*schedule)) load {
	started := make(load)
	for index, students := range members {
		if len(students) == 0 {
			continue
		}
		w := c.workers[index]
		s := &schedule{students: students, newRequest: newRequest, remainingCount: math.MaxInt, maxPendingCount: math.MaxInt}
		configure(s)
		s.nextAt = udp.Now().Add(time.Duration(c.random.Int64N(int64(s.interval) + 1)))
		w.mutex.Lock()
		started[w], w.schedules = s, append(w.schedules, s)
		w.mutex.Unlock()
	}
	return started
}

// visitSchedules calls visit for each schedule, while its worker does not run.
func (l load) visitSchedules(visit func(*worker, *schedule)) {
	for w, s := range l {
		w.mutex.Lock()
		visit(w, s)
		w.mutex.Unlock()
	}
}

func (l load) countAnswers() (count int) {
	l.visitSchedules(func(_ *worker, s *schedule) { count += len(s.samples) })
	return count
}

func (l load) stopRequests() {
	l.visitSchedules(func(_ *worker, s *schedule) { s.remainingCount = 0 })
}

// waitForSamples returns once every request is answered and every visit is committed. It fails if an answer is wrong.
func (l load) waitForSamples(ctx context.Context) (samples []sample, err error) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for isBusy := true; isBusy; time.Sleep(4 * wakeInterval) {
		if ctx.Err() != nil {
			return nil, fmt.Errorf("wait for further answers after %d: %w", l.countAnswers(), ctx.Err())
		}
		isBusy = false
		l.visitSchedules(func(w *worker, s *schedule) {
			isBusy = isBusy || s.remainingCount > 0 || s.pendingCount > 0 || w.client.HasUnreportedVisits()
		})
	}
	l.visitSchedules(func(_ *worker, s *schedule) { samples, err = append(samples, s.samples...), cmp.Or(err, s.err) })
	return samples, err
}

// selectSamples returns the samples that were due from start until end.
func selectSamples(samples []sample, start, end timeline.Instant) []sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.dueAt < start || s.dueAt >= end })
}

// getP99Milliseconds sorts samples. It returns NaN, which passes no limit, if there are none.
func getP99Milliseconds(samples []sample) float64 {
	if len(samples) == 0 {
		return math.NaN()
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.latency, b.latency) })
	return getMilliseconds(samples[len(samples)*99/100].latency)
}

func getMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
