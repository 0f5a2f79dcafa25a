package recorder

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

// muteLog turns the mutes of the stream and of floor control, which name an invitation, into those of a recording, which name a grant.
type muteLog struct {
	// grants is indexed by invitation.
	grants   map[class.EventIndex]class.EventIndex
	isStored map[recording.Mute]bool
}

func newMuteLog() muteLog {
	return muteLog{map[class.EventIndex]class.EventIndex{}, map[recording.Mute]bool{}}
}

func (l muteLog) addGrants(stage *class.Stage) {
	for _, holder := range stage {
		if holder.Grant != 0 && holder.Invitation != 0 {
			l.grants[holder.Invitation] = holder.Grant
		}
	}
}

// takeUnstored returns those of decisions whose grant is known, and that it has not returned before.
func (l muteLog) takeUnstored(decisions *class.Mutes) (unstored []recording.Mute) {
	for _, decision := range decisions {
		if mute := (recording.Mute{Grant: l.grants[decision.Invitation], Decision: decision}); mute.Grant != 0 && !l.isStored[mute] {
			l.isStored[mute], unstored = true, append(unstored, mute)
		}
	}
	return unstored
}
