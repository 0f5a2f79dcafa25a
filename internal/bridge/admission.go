package bridge

import (
	"context"
	"net/http"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout/presence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant/playout"
)

const (
	indexPollInterval = 25 * time.Millisecond
	// After stampTimeout without a new event, no core can stamp the rest, so no node enforces them.
	stampTimeout = playout.MaxDelay + 3*time.Second
	// maxQuerySize keeps a query for sessions a small message of the mesh.
	sessionPollInterval, maxQuerySize = 2 * time.Second, 8 << 10
)

// findOfferedClass resolves the class of received. Its name can have passed to another course while the offer was read.
func (s *Server) findOfferedClass(ctx context.Context, received *offer) (api.Class, error) {
	running, err := s.config.Gateway.FindClass(ctx, received.claims.Class)
	if err == nil && !received.claims.AllowsCourse(running.Course) {
		err = newError(http.StatusForbidden, api.CodeForbidden, "class %q is not in the token's course %q", running.Name,
			received.claims.Course)
	}
	return running, err
}

// waitForLog returns once the feed knows every exclusion that was acknowledged before the call.
func (f *feed) waitForLog(ctx context.Context, running api.Class) error {
	// Without a quorum the indexes are 0, and viewers are admitted by what the feed knows.
	index, finalIndex, _ := f.server.config.Gateway.ReadEventIndexes(ctx, running)
	previousIndex, changedAt := int64(0), time.Now()
	for ticks := time.Tick(indexPollInterval); ; <-ticks {
		knownIndex := f.exclusionIndex.Load()
		if knownIndex != previousIndex {
			previousIndex, changedAt = knownIndex, time.Now()
		}
		if knownIndex >= int64(index) || knownIndex >= int64(finalIndex) && time.Since(changedAt) >= stampTimeout {
			return nil
		}
		if ctx.Err() != nil || f.ctx.Err() != nil {
			return newError(http.StatusServiceUnavailable, api.CodeUnavailable, "this gateway does not have event %d of class %q yet",
				index, f.key.className)
		}
	}
}

// pollNewestSessions announces the students' sessions to the class's cores, which end each student's older ones. It also ends the
// sessions that the gateway would now refuse. It runs until the feed ends.
func (f *feed) pollNewestSessions() {
	for ticks := time.Tick(sessionPollInterval); ; {
		select {
		case <-ticks:
		case <-f.ctx.Done():
			return
		}
		// After an error the class has no cores.
		running, _ := f.server.config.Gateway.FindClass(f.ctx, f.key.className)
		f.cancelRefusedViewers(&running)
		for _, query := range f.encodeSessionQueries() {
			for _, core := range running.Cores {
				if core != 0 {
					f.server.config.Mesh.Send(link.Address{Node: core}, slices.Clone(query))
				}
			}
		}
	}
}

func (f *feed) cancelRefusedViewers(running *api.Class) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for v := range f.viewers {
		if !v.isStudent || running.ID != f.key.classID {
			continue
		}
		if err := f.server.config.Gateway.CheckViewer(&auth.Claims{Role: auth.RoleStudent, User: v.owner.user}, running); err != nil {
			v.cancel(err)
		}
	}
}

// encodeSessionQueries leaves out a session whose peer has not connected, so that an abandoned offer replaces no other.
func (f *feed) encodeSessionQueries() (queries [][]byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for v := range f.viewers {
		if !v.isStudent || !v.hasConnected.Load() {
			continue
		}
		if len(queries) == 0 || len(queries[len(queries)-1]) > maxQuerySize {
			queries = append(queries, nil)
		}
		queries[len(queries)-1] = presence.AppendSession(queries[len(queries)-1], v.getPerson(), v.sessionNumber.Load())
	}
	return queries
}

// getPerson is only for a student.
func (v *viewer) getPerson() presence.Person {
	return presence.Person{Class: v.feed.source.Load().GetClass().ID, Role: link.RoleStudent, User: v.owner.user}
}

// HandleMessage reports whether message is a core's list of newest sessions, and if so ends the older ones.
func (s *Server) HandleMessage(message []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return presence.ReadSessions(message, func(person presence.Person, newest uint64) {
		for _, listed := range s.sessions {
			if v := listed.viewer; v != nil && v.isStudent && v.getPerson() == person && v.sessionNumber.Load() < newest {
				v.cancel(errReplaced)
			}
		}
	})
}

// speakerTable holds each slot's last two grants, because a released speaker's audio can trail the events.
type speakerTable [class.SlotCount][2]class.SlotState

func (t *speakerTable) recordGrant(slot class.Slot, grant class.EventIndex, user class.UserID) {
	if grant != 0 && grant != t[slot][0].Grant {
		t[slot] = [2]class.SlotState{{Grant: grant, User: user}, t[slot][0]}
	}
}

// findUser returns "" for the teacher.
func (t *speakerTable) findUser(slot class.Slot, grant class.EventIndex) class.UserID {
	for _, holder := range &t[slot] {
		if holder.Grant == grant {
			return holder.User
		}
	}
	return ""
}
