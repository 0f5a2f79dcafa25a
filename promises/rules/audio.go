package rules

import (
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

const (
	stageDeadline = 300 * time.Millisecond
	handoffTime   = 5 * time.Second
	// stageRecoveryTime is the time in which the clients of a failed core must have caught up.
	stageRecoveryTime = 6 * time.Second
)

type audioID struct {
	publisher int32
	number    uint32
}

// collectTimelyAudio returns the audio frames that listener played within playoutDeadline of their capture.
func collectTimelyAudio(listener *history.Session) map[audioID]bool {
	timely := map[audioID]bool{}
	for _, frame := range listener.Frames {
		if frame.Track == history.AudioTrack && !frame.IsCorrupt && frame.At-frame.Captured <= playoutDeadline {
			timely[audioID{frame.Publisher, frame.Number}] = true
		}
	}
	return timely
}

// owedSpeech is speech of one publisher, in one group, that every present listener must play.
type owedSpeech struct {
	publisher *history.Session
	groupName string
	frames    []history.Speech
}

// groupSpeech returns the speech of publisher outside of exemptions, by group.
func (c *class) groupSpeech(publisher *history.Session, exemptions intervals) (owed []owedSpeech) {
	for _, frame := range publisher.Speech {
		if exemptions.containsTime(frame.Captured) {
			continue
		}
		if name := c.findGroup(frame.Captured); len(owed) == 0 || owed[len(owed)-1].groupName != name {
			owed = append(owed, owedSpeech{publisher: publisher, groupName: name})
		}
		owed[len(owed)-1].frames = append(owed[len(owed)-1].frames, frame)
	}
	return owed
}

// expectSpeech counts each frame of owed once for each listener who is present and has a path.
func (c *class) expectSpeech(r *result, owed []owedSpeech) {
	for _, listener := range c.Sessions {
		timely := collectTimelyAudio(listener)
		exemptions := slices.Concat(c.listAbsences(listener), c.listFaults(history.Outage, getRecoveryTime(listener)))
		for _, speech := range owed {
			if speech.publisher.User == listener.User {
				continue
			}
			searches := c.listPathSearches(speech.publisher, listener)
			frameCount, missed := findMissedSpeech(speech, timely, slices.Concat(exemptions, searches))
			r.addSamples(speech.groupName, frameCount, len(missed), func() string {
				return fmt.Sprintf("%v missed %d frames of %v, captured from %v to %v",
					sessionLabel{listener}, len(missed), sessionLabel{speech.publisher}, missed[0], missed[len(missed)-1])
			})
		}
	}
}

// findMissedSpeech returns the number of frames outside of exemptions, and the capture times of those that are not in timely.
func findMissedSpeech(speech owedSpeech, timely map[audioID]bool, exemptions intervals) (frameCount int, missed []history.Time) {
	for _, frame := range speech.frames {
		if !exemptions.containsTime(frame.Captured) {
			frameCount++
			if !timely[audioID{speech.publisher.ID, frame.Number}] {
				missed = append(missed, frame.Captured)
			}
		}
	}
	return frameCount, missed
}

func (c *class) listTeacherSpeech() (owed []owedSpeech) {
	for _, session := range c.Sessions {
		if session.Role == history.Teacher {
			owed = append(owed, c.groupSpeech(session, c.listAbsences(session))...)
		}
	}
	return owed
}

func checkTeacherAudio(c *class, r *result) { c.expectSpeech(r, c.listTeacherSpeech()) }

// checkSpeakerAudio expects each speaker from 1 s after the grant until any request that can end or mute the turn.
func checkSpeakerAudio(c *class, r *result) {
	var owed []owedSpeech
	for _, accept := range c.selectRequests(history.Accept) {
		if accept.Outcome != history.Accepted {
			continue
		}
		speaker, end := c.Sessions[accept.Session], history.Never
		for _, request := range c.selectEffective(speaker.User, history.Demote, history.Leave, history.Mute) {
			if request.GetLatestEffect() >= accept.Start-handoffTime {
				end = min(end, request.Start)
			}
		}
		owed = append(owed, c.groupSpeech(speaker, slices.Concat(
			intervals{{0, accept.End + playoutDeadline}, {end - playoutDeadline, history.Never}}, c.listAbsences(speaker),
			c.teacherChanges, c.listFailovers(playoutDeadline), c.listFaults(history.AudioOnly, getRecoveryTime(speaker))))...)
	}
	c.expectSpeech(r, owed)
}

func checkStageDelay(c *class, r *result) {
	exemptions := slices.Concat(c.teacherChanges, c.listDisturbances(history.AudioOnly, stageRecoveryTime))
	for listener, frame := range c.iterateFrames() {
		isClean := !listener.IsLossy && !c.Sessions[frame.Publisher].IsLossy
		// A speaker who reloads is on stage at once, and reaches the stage's delay like any handoff.
		isSettled := frame.IsOnStage && frame.At > listener.Joined+handoffTime
		if isSettled && frame.Track == history.AudioTrack && isClean && !exemptions.containsTime(frame.Captured) {
			r.expectTrue(frame.At-frame.Captured <= stageDeadline, "%v played %+v", sessionLabel{listener}, frame)
		}
	}
}

// checkHandoffs takes the handoffTime after each invitation and release of a student on a clean link as one sample.
func checkHandoffs(c *class, r *result) {
	teacherSpeech, faults := c.listTeacherSpeech(), c.listFaults(history.AnyPath, recoveryTime)
	for _, listener := range c.Sessions {
		timely, absences := collectTimelyAudio(listener), c.listAbsences(listener)
		for _, event := range listener.Events {
			if listener.IsLossy || event.User != listener.User || event.Kind != client.EventInvite && event.Kind != client.EventRelease {
				continue
			}
			outside := intervals{{0, event.At - playoutDeadline}, {event.At + handoffTime, history.Never}}
			exemptions := slices.Concat(outside, absences, faults)
			var totalCount, missedCount int
			for _, speech := range teacherSpeech {
				frameCount, missed := findMissedSpeech(speech, timely, exemptions)
				totalCount, missedCount = totalCount+frameCount, missedCount+len(missed)
			}
			if totalCount > 0 {
				r.expectTrue(missedCount == 0, "%v missed %d frames in the handoff at %v", sessionLabel{listener}, missedCount, event.At)
			}
		}
	}
}

func checkJoinLatency(c *class, r *result) {
	for _, session := range c.Sessions {
		deadline := session.Joined + playoutDeadline
		if session.IsLossy {
			deadline = session.Joined + recoveryTime
		}
		exemptions := slices.Concat(c.teacherChanges, c.listFaults(history.AudioOnly, recoveryTime), c.listPossibleBans(session.User))
		if session.Role == history.Teacher || session.Ended < deadline || exemptions.overlapsRange(session.Joined, deadline) {
			continue
		}
		r.expectTrue(slices.ContainsFunc(session.Frames, func(frame history.Frame) bool {
			return frame.Slot == client.TeacherSlot && frame.Track == history.AudioTrack && frame.At <= deadline
		}), "%v joined at %v and played no teacher audio until %v", sessionLabel{session}, session.Joined, deadline)
	}
}
