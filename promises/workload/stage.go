package workload

import (
	"context"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// concurrentTurnCount exceeds the six slots, so that invitations compete for the last one.
const concurrentTurnCount = 8

// runTurns invites one student after another, sometimes mutes them, and demotes them.
func (c *class) runTurns(ctx context.Context, random generator) {
	for random.sleepBetween(ctx, 300*time.Millisecond, 4*time.Second) {
		user := c.students[random.IntN(len(c.students))]
		if _, isReserved := c.reservedStudents.LoadOrStore(user, true); isReserved {
			continue
		}
		if c.pickAuthor(random).submitRequest(history.Invite, user).Outcome != history.Refused {
			c.runTurn(ctx, random, user)
		}
		c.reservedStudents.Delete(user)
	}
}

func (c *class) runTurn(ctx context.Context, random generator, user client.UserID) {
	if random.drawPercent(85) {
		random.sleepBetween(ctx, time.Second, 10*time.Second)
	}
	if random.drawPercent(30) {
		c.runMute(ctx, random, user)
	}
	for c.pickAuthor(random).submitRequest(history.Demote, user).Outcome == history.Unknown {
		if !sleepFor(ctx, retryInterval) {
			return
		}
	}
}

func (c *class) runMute(ctx context.Context, random generator, user client.UserID) {
	teacher := c.teacher.Load()
	mute := history.Request{
		Operation: history.Mute, Session: teacher.record.ID, User: user, Outcome: history.Accepted, Index: teacher.findInvitation(user),
	}
	if mute.Index == 0 || teacher.SetMuted(user, true) != nil {
		return
	}
	mute.Start = c.readClock()
	random.sleepBetween(ctx, 2*time.Second, 12*time.Second)
	mute.End = c.readClock()
	c.addRequest(mute)
	if random.drawPercent(50) && c.teacher.Load().SetMuted(user, false) == nil {
		random.sleepBetween(ctx, time.Second, 3*time.Second)
	}
}

// findInvitation returns the index of the invitation by which user holds a slot in the session's state, or 0.
func (s *session) findInvitation(user client.UserID) client.EventIndex {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, occupant := range s.state.Stage {
		if occupant.User == user {
			return occupant.Invitation
		}
	}
	return 0
}
