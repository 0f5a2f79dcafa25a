package rules

import (
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func checkBans(c *class, r *result) {
	for _, ban := range c.selectRequests(history.Ban) {
		if ban.Outcome != history.Accepted {
			continue
		}
		end := history.Never
		for _, unban := range c.selectEffective(ban.User, history.Unban) {
			if unban.GetLatestEffect() >= ban.Start {
				end = min(end, unban.Start)
			}
		}
		for _, request := range c.selectRequests(history.RaiseHand, history.Invite) {
			if request.User == ban.User && request.Start > ban.End && request.End < end {
				r.expectTrue(request.Outcome != history.Accepted, "%+v follows the ban at %v", request, ban.End)
			}
		}
		checkMediaOfBan(c, r, ban, end)
	}
}

// checkMediaOfBan checks the frames that the banned user played until end. A ban acts when it reaches a node, so one that is
// acknowledged during a fault binds after the repair. The teacher's audio is open to anyone while no node has the bans.
func checkMediaOfBan(c *class, r *result, ban *history.Request, end history.Time) {
	start := ban.End + playoutDeadline
	for _, fault := range c.listDisturbances(history.AudioOnly, recoveryTime) {
		if fault.from <= ban.End {
			start = max(start, fault.to)
		}
	}
	outages := c.listFaults(history.Outage, recoveryTime)
	for _, session := range c.Sessions {
		if session.User != ban.User || session.Ended < ban.Start || session.Joined > end {
			continue
		}
		leaked := slices.DeleteFunc(slices.Clone(session.Frames), func(frame history.Frame) bool {
			isOpenAudio := frame.Slot == client.TeacherSlot && frame.Track == history.AudioTrack && outages.containsTime(frame.Captured)
			return frame.Captured < start || frame.At > end || isOpenAudio
		})
		r.expectTrue(len(leaked) == 0,
			"%v, banned at %v, played %d frames from %+v", sessionLabel{session}, ban.End, len(leaked), leaked[:min(1, len(leaked))])
	}
}
