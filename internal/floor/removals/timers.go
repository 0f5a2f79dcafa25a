// Package removals times the removals of one class. A removed student stays listed in the class's exclusions, and so is refused by every
// node, until class.RemovalDuration of log time has passed. An event then ends the removal.
package removals

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/logtime"
)

// Removal is a removal that is in force.
type Removal struct {
	_     struct{} `cbor:",toarray"`
	User  class.UserID
	Timer logtime.Timer
}

// Timers holds the removals in the order of their starts.
type Timers []Removal

// StartRemoval gives user the whole duration after the stamp of event, or from now if event is 0.
func (t *Timers) StartRemoval(user class.UserID, event class.EventIndex) {
	t.CancelRemoval(user)
	*t = append(*t, Removal{User: user, Timer: logtime.StartTimer(event, class.RemovalDuration)})
}

// CancelRemoval forgets the removal of user, if there is one.
func (t *Timers) CancelRemoval(user class.UserID) {
	*t = slices.DeleteFunc(*t, func(removal Removal) bool { return removal.User == user })
}

// ApplyTick is logtime.Timer.ApplyTick for all removals. It forgets those that expire, and returns their students.
func (t *Timers) ApplyTick(finalIndex class.EventIndex) (expired []class.UserID) {
	for index := range *t {
		if removal := &(*t)[index]; removal.Timer.ApplyTick(finalIndex) {
			expired = append(expired, removal.User)
		}
	}
	*t = slices.DeleteFunc(*t, func(removal Removal) bool { return !removal.Timer.IsRunning() })
	return expired
}
