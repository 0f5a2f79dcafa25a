// Package rules lists the promises of the brief and the documentation, and checks a history against each.
package rules

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"zuhra.academy/classroom/promises/history"
)

// maxExampleCount limits the failed samples that are described for one group.
const maxExampleCount = 4

// rule is one promise and its check.
type rule struct {
	name, promise string
	// share is the share of samples that must pass in each group. It is 1 for a safety rule.
	share float64
	// isTimed marks a rule that an overloaded recorder can fail.
	isTimed bool
	check   func(*class, *result)
}

var allRules = []rule{
	{"one-order", "every client applies one gapless sequence of events, or a snapshot and what follows it", 1, false, checkOrder},
	{"six-speakers", "each of six slots has one student at a time, in the log, in snapshots and in media", 1, false, checkSlots},
	{"only-speakers", "a student is played only within their grant, or 1.5 s longer without the release", 1, false, checkGrants},
	{"consent", "a session is played only after it accepted that invitation", 1, false, checkConsent},
	{"durable-strokes", "an acknowledged stroke is in the log and on the final board once, a refused one never", 1, false, checkStrokes},
	{"pages", "an inserted page is in its position until it is deleted", 1, false, checkPages},
	{"durable-changes", "an acknowledged stage change or ban has one event, a refused one none", 1, false, checkChanges},
	{"http-writes", "an HTTP write acts once if accepted, never if refused, and never after a later one", 1, false, checkHTTPWrites},
	{"true-refusals", "the cause of a refusal held at some time during the request", 1, false, checkRefusals},
	{"events-before-frames", "no teacher video at or after an event's final stamp is shown without the event", 1, false, checkStamps},
	{"intact-media", "no frame is corrupt, repeated, reordered, undecodable, an echo, or off 0.8 to 1.25x", 1, false, checkFrames},
	{"hands", "a listing has each hand that stayed raised, once, and none that stayed lowered", 1, false, checkHands},
	{"mutes", "a muted student is not played, also after reconnects", 1, false, checkMutes},
	{"bans", "a banned student gets no media and cannot raise a hand or be invited", 1, false, checkBans},
	{"quizzes", "the first answer counts until the reveal, is late until accepted, and no result leaks", 1, false, checkQuizzes},
	{"results", "scores and ranks are right, and a student reads only their own results", 1, false, checkResults},
	{"attendance", "time attended is at least the time heard and at most the time joined, or marked", 1, false, checkAttendance},
	{"erasure", "an erasure removes its student's row or is pending, and changes no other", 1, false, checkErasure},
	{"questions", "an accepted question or reply is kept once, and no other student reads it", 1, false, checkQuestions},
	{"recording", "a recording has every event, and marks all played audio that it lacks", 1, false, checkRecording},
	{"replayed-board", "the replay's last page has the strokes of the live one, whatever their length", 1, false, checkReplayedBoard},
	{"recorded-audio", "a recording has all of the teacher's played audio", 1, false, checkRecordedAudio},
	{"recorded-speech", "no muted or released speech and no student's video is served or stored", 1, false, checkRecordedSpeech},
	{"webhooks", "each start and end has one event, and all events arrive signed and in order", 1, false, checkWebhooks},
	{"sessions", "one session of each person remains, and no session or epoch ends without a cause", 1, false, checkSessions},
	{"convergence", "after the faults, every client and a fresh joiner have the same board", 1, false, checkConvergence},
	{"no-quorum-no-writes", "nothing is acknowledged without a quorum", 1, false, checkWritesWithoutQuorum},
	{"no-quorum-refusals", "after 1 s without a quorum, an invitation is refused within 500 ms", 1, true, checkPromotionRefusals},
	{"teacher-audio", "the teacher's speech plays within 1 s while a path exists", 0.999, true, checkTeacherAudio},
	{"teacher-video", "the teacher's video is shown in each second, from 3 s after a fault", 0.99, true, checkTeacherVideo},
	{"speakers-stay-on", "speakers play within 1 s, from 1 s after a fault and without a quorum", 0.999, true, checkSpeakerAudio},
	{"stage-delay", "speech between clean links on stage plays within 300 ms", 0.999, true, checkStageDelay},
	{"handoff", "a handoff on a clean link skips none of the teacher's speech", 1, true, checkHandoffs},
	{"hand-latency", "a hand is answered within 500 ms", 0.99, true, checkHandLatency},
	{"write-latency", "with a quorum, a request is answered within 3 s", 1, true, checkWriteLatency},
	{"join-latency", "a joiner hears the teacher within 1 s, or 3 s on a lossy link", 0.99, true, checkJoinLatency},
}

// result collects the samples of one rule. Each group is judged by itself, so that no average hides one fault's effect.
type result struct {
	rule
	className string
	groups    map[string]*group
}

type group struct {
	sampleCount, failureCount int
	examples                  []string
}

// addSamples counts samples in the group groupName. describe is called only for the first failures.
func (r *result) addSamples(groupName string, sampleCount, failureCount int, describe func() string) {
	samples := r.groups[groupName]
	if samples == nil {
		samples = &group{}
		r.groups[groupName] = samples
	}
	samples.sampleCount += sampleCount
	samples.failureCount += failureCount
	if failureCount > 0 && len(samples.examples) < maxExampleCount {
		samples.examples = append(samples.examples, r.className+": "+describe())
	}
}

// expectIn counts one sample in the group groupName. format and arguments describe its failure.
func (r *result) expectIn(groupName string, isPassed bool, format string, arguments ...any) {
	failureCount := 1
	if isPassed {
		failureCount = 0
	}
	r.addSamples(groupName, 1, failureCount, func() string { return fmt.Sprintf(format, arguments...) })
}

// expectTrue counts one sample of a rule without groups.
func (r *result) expectTrue(isPassed bool, format string, arguments ...any) {
	r.expectIn("whole run", isPassed, format, arguments...)
}

func (r *result) listFailedGroups() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.groups)), func(name string) bool {
		return float64(r.groups[name].failureCount) <= (1-r.share)*float64(r.groups[name].sampleCount)
	})
}

func (r *result) countSamples() (sampleCount, failureCount int) {
	for _, samples := range r.groups {
		sampleCount += samples.sampleCount
		failureCount += samples.failureCount
	}
	return sampleCount, failureCount
}

// checkHistory returns the result of each of allRules.
func checkHistory(record *history.History) (results []*result) {
	var classes []*class
	for _, recorded := range record.Classes {
		classes = append(classes, newClass(record, recorded))
	}
	var checks sync.WaitGroup
	for _, rule := range allRules {
		current := &result{rule: rule, groups: map[string]*group{}}
		results = append(results, current)
		checks.Go(func() {
			for _, class := range classes {
				current.className = class.Name
				rule.check(class, current)
			}
		})
	}
	checks.Wait()
	return results
}
