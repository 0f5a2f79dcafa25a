package rules

import (
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

const (
	audio = history.AudioTrack
	video = 1
)

// plantedViolations maps each rule to changes of the fixture that it must report.
var plantedViolations = map[string]map[string]func(fixture){
	"one-order": {
		"gap":               func(f fixture) { f.Sessions[viewerID].Events = slices.Delete(f.Sessions[viewerID].Events, 2, 3) },
		"different content": func(f fixture) { f.Sessions[viewerID].Events[inviteIndex].User = "viewer" },
		"older snapshot":    func(f fixture) { f.Sessions[viewerID].Events[auditIndex] = f.Sessions[viewerID].Events[0] },
	},
	"http-writes": {
		"lost prepared quiz": func(f fixture) { f.PreparedQuizzes.Audit = nil },
		"late update":        func(f fixture) { f.HTTPLogs[0].FinalTitle = "first" },
		"repeated":           func(f fixture) { f.HTTPLogs[0].Audit[0] = f.HTTPLogs[0].Audit[1] },
		"lost":               func(f fixture) { f.HTTPLogs[0].Audit = nil },
		"after a later one":  func(f fixture) { slices.Reverse(f.HTTPLogs[0].Audit) },
		"refused":            func(f fixture) { f.HTTPLogs[0].Writes[0].Outcome = history.Refused },
	},
	"six-speakers": {
		"seventh slot":   func(f fixture) { f.changeEvent(inviteIndex, func(event *history.Event) { event.Slot = 7 }) },
		"wrong snapshot": func(f fixture) { f.Sessions[viewerID].Events[0].Snapshot[2].User = "viewer" },
		"occupied slot": func(f fixture) {
			f.changeEvent(quizIndex, func(event *history.Event) { event.Kind, event.Slot, event.User = client.EventInvite, 1, "viewer" })
		},
		"overlap in media": func(f fixture) {
			f.changeEvent(quizIndex, func(event *history.Event) { event.Kind, event.Slot, event.User = client.EventRelease, 1, "speaker" })
			f.changeEvent(banIndex, func(event *history.Event) { event.Kind, event.Slot, event.User = client.EventInvite, 1, "speaker" })
			f.changeEvent(releaseIndex, func(event *history.Event) { event.Kind = client.EventGrant })
			f.findFrame(viewerID, speakerID, audio, 25).Grant = releaseIndex
		},
	},
	"only-speakers": {
		"another student":       func(f fixture) { f.findFrame(viewerID, speakerID, audio, 15).Publisher = joinerID },
		"before the grant":      func(f fixture) { f.findFrame(viewerID, speakerID, audio, 12).Capture-- },
		"after the release":     func(f fixture) { f.addMedia(speakerID, toTime(40), toTime(40.1)) },
		"1.5 s without release": func(f fixture) { f.findFrame(viewerID, speakerID, audio, 29).Capture = toClassTime(toTime(41.5)) },
		"student in the slot 0": func(f fixture) { f.findFrame(viewerID, teacherID, audio, 15).Publisher = joinerID },
	},
	"consent": {
		"other session accepted": func(f fixture) { f.findRequest(12).Session = viewerID },
		"accepted later":         func(f fixture) { f.findRequest(12).LastPublished = toTime(12) },
	},
	"durable-strokes": {
		"lost":                 func(f fixture) { delete(f.AuditStrokes, 1) },
		"changed":              func(f fixture) { f.changeEvent(strokeIndex, func(event *history.Event) { event.Digest++ }) },
		"never submitted":      func(f fixture) { f.AuditStrokes[9] = 109 },
		"changed on the board": func(f fixture) { f.AuditStrokes[1]++ },
		"lost second draw": func(f fixture) {
			f.addRequest(66, history.Request{Operation: history.UpdateBoard, StrokeID: 2, StrokeDigest: 202, Index: auditIndex + 1})
		},
		"refused":   func(f fixture) { f.findRequest(10).Outcome = history.Refused },
		"reordered": func(f fixture) { f.findRequest(10).Start = toTime(66) },
		"doubled": func(f fixture) {
			f.changeEvent(quizIndex, func(event *history.Event) { event.Kind, event.StrokeID = client.EventBoard, 1 })
		},
	},
	"pages": {
		"lost": func(f fixture) {
			f.addRequest(66, history.Request{Operation: history.UpdateBoard, IsInsertion: true, Page: 4})
		},
		"never inserted": func(f fixture) { f.AuditPages = []uint16{0, 1, 4, 2, 3} },
		"appended": func(f fixture) {
			f.addRequest(66, history.Request{Operation: history.UpdateBoard, IsInsertion: true, Page: 4})
			f.AuditPages = []uint16{0, 1, 2, 3, 4}
		},
		"not deleted": func(f fixture) {
			f.addRequest(66, history.Request{Operation: history.UpdateBoard, IsInsertion: true, Page: 4})
			f.addRequest(67, history.Request{Operation: history.UpdateBoard, Kind: client.BoardDeletePage, Page: 4})
			f.AuditPages = []uint16{0, 1, 4, 2, 3}
		},
	},
	"replayed-board": {
		"lost":            func(f fixture) { delete(f.Recording.FinalStrokes, 1) },
		"truncated":       func(f fixture) { f.Recording.FinalStrokes[1]++ },
		"on another page": func(f fixture) { f.findRequest(10).Page = 1 },
	},
	"attendance": {
		"too short": func(f fixture) { f.AuditVisits["viewer"] = history.Visits{Attended: toTime(50)} },
		"too long":  func(f fixture) { f.AuditVisits["banned"] = history.Visits{Attended: toTime(45)} },
		"no row":    func(f fixture) { delete(f.AuditVisits, "viewer") },
		"unmarked":  func(f fixture) { f.AttendanceGaps = nil },
	},
	"erasure": {
		"still listed":        func(f fixture) { f.Erasure.After["banned"] = 1 },
		"changes another row": func(f fixture) { f.Erasure.After["viewer"]++ },
		"removes another row": func(f fixture) { delete(f.Erasure.After, "viewer") },
	},
	"durable-changes": {
		"lost":                  func(f fixture) { f.addRequest(45, history.Request{Operation: history.Invite, User: "speaker"}) },
		"lost ban":              func(f fixture) { f.addRequest(45, history.Request{Operation: history.Ban, User: "viewer"}) },
		"refused with an event": func(f fixture) { f.findRequest(11).Outcome = history.Refused },
		"event before request":  func(f fixture) { f.findRequest(40).Start = toTime(66) },
	},
	"true-refusals": {"stage not full": func(f fixture) { f.findRequest(52).Refusal = client.RefusalStageFull }},
	"events-before-frames": {
		"mark not applied": func(f fixture) { f.findFrame(viewerID, teacherID, video, 9).Mark = strokeIndex },
		"two stamps":       func(f fixture) { f.Sessions[viewerID].Events[strokeIndex].Stamp++ },
		"replaced session": func(f fixture) { f.Sessions[teacherID].Number++ },
		"frame at the stamp": func(f fixture) {
			frame := f.findFrame(viewerID, teacherID, video, 10)
			frame.Mark, frame.AppliedIndex = epochIndex, epochIndex
		},
		"frame after the acknowledgement": func(f fixture) { f.findFrame(viewerID, teacherID, video, 9).Captured = toTime(10.5) },
	},
	"intact-media": {
		"corrupt":           func(f fixture) { f.findFrame(viewerID, teacherID, audio, 9).IsCorrupt = true },
		"echo":              func(f fixture) { f.findFrame(speakerID, teacherID, audio, 15).Publisher = speakerID },
		"repeated":          func(f fixture) { f.findFrame(viewerID, teacherID, audio, 9).Number-- },
		"missing reference": func(f fixture) { f.findFrame(viewerID, teacherID, video, 9).Reference = 1 },
		"rate":              func(f fixture) { f.findFrame(viewerID, teacherID, audio, 9).Rate = 1.3 },
	},
	"hands": {
		"lost":         func(f fixture) { f.findRequest(22).Hands = nil },
		"doubled":      func(f fixture) { f.findRequest(22).Hands = []client.UserID{"viewer", "viewer"} },
		"never raised": func(f fixture) { f.findRequest(22).Hands = []client.UserID{"viewer", "joiner"} },
		"lowered":      func(f fixture) { f.addRequest(21.5, history.Request{Operation: history.LowerAllHands}) },
	},
	"mutes": {
		"known to the listener": func(f fixture) { f.findFrame(viewerID, speakerID, audio, 29).IsMuted = true },
		"lost":                  func(f fixture) { f.addMedia(speakerID, toTime(35), toTime(35.1)) },
	},
	"bans": {
		"media": func(f fixture) { playFrames(f.Sessions[bannedID], history.Payload{Captured: toTime(22), Number: 220}) },
		"hand": func(f fixture) {
			f.addRequest(23, history.Request{Operation: history.RaiseHand, Session: bannedID, User: "banned"})
		},
	},
	"quizzes": {
		"early results":    func(f fixture) { f.Sessions[viewerID].Events[quizIndex].LeaksResults = true },
		"lost answer":      func(f fixture) { f.AuditAnswers[quizIndex]["viewer"] = 0 },
		"never submitted":  func(f fixture) { f.AuditAnswers[quizIndex]["joiner"] = 1 },
		"late in time":     func(f fixture) { f.addLateAnswer(17, 2) },
		"lost late answer": func(f fixture) { f.addLateAnswer(30, 0) },
		"late answer that counts": func(f fixture) {
			f.addLateAnswer(30, 0)
			f.AuditAnswers[quizIndex]["joiner"] = 2
		},
		"accepted answer that stays late": func(f fixture) {
			f.addLateAnswer(30, 2)
			f.Acceptances = []history.Request{{Index: quizIndex, Start: toTime(32), End: toTime(33), Outcome: history.Accepted}}
		},
		"counted answer that is late": func(f fixture) {
			f.AuditLateAnswers = map[client.EventIndex]map[client.UserID]client.Choice{quizIndex: {"viewer": 2}}
		},
		"counted after the reveal": func(f fixture) {
			reveal := history.Event{At: toTime(15), Index: quizIndex + 1, Content: history.Content{Kind: client.EventQuizReveal}}
			f.Sessions[viewerID].Events = append(f.Sessions[viewerID].Events, reveal)
		},
	},
	"results": {
		"another student's answer":  func(f fixture) { f.StudentReports[1].Quizzes = f.StudentReports[0].Quizzes },
		"wrong correct option":      func(f fixture) { f.findRequest(15).Choice = 3 },
		"wrong score":               func(f fixture) { f.StudentReports[0].Score = 0 },
		"wrong rank":                func(f fixture) { f.AuditScores["joiner"] = history.Score{Rank: 1} },
		"lost quiz":                 func(f fixture) { f.AuditAnswers, f.StudentReports = nil, nil },
		"readable prepared quizzes": func(f fixture) { f.StudentReports[1].ForbiddenStatuses["/quizzes"] = 0 },
	},
	"questions": {
		"lost":                func(f fixture) { f.AuditQuestions = nil },
		"doubled":             func(f fixture) { f.AuditQuestions = slices.Repeat(f.AuditQuestions, 2) },
		"wrong author":        func(f fixture) { f.AuditQuestions[0].User = "joiner" },
		"refused question":    func(f fixture) { f.findRequest(24).Outcome = history.Refused },
		"refused reply":       func(f fixture) { f.findRequest(25).Outcome = history.Refused },
		"stale list":          func(f fixture) { f.findRequest(26).Questions[0].Reply = "" },
		"leaked in the class": func(f fixture) { f.findRequest(26).User = "joiner" },
		"leaked in a report":  func(f fixture) { f.StudentReports[1].Questions = f.AuditQuestions },
	},
	"recording": {
		"not final":   func(f fixture) { f.Recording.IsFinal = false },
		"lost event":  func(f fixture) { delete(f.Recording.StoredStamps, strokeIndex) },
		"wrong stamp": func(f fixture) { f.Recording.StoredStamps[strokeIndex]++ },
		"unmarked gap in an outage": func(f fixture) {
			f.Recording.ServedFrames, f.record.Faults[0] = nil, history.Fault{Impact: history.Outage, End: 70}
		},
	},
	"recorded-audio": {
		"marked gap in an outage that kills a core": func(f fixture) {
			f.Recording.ServedFrames, f.Recording.Gaps = nil, []history.Gap{{End: toClassTime(fixtureEnd)}}
			f.record.Faults[0] = history.Fault{Impact: history.Outage, End: 70, Targets: []string{"kill:core-1", "kill:relay-1"}}
		},
		"marked gap without a fault": func(f fixture) {
			f.Recording.ServedFrames = slices.Delete(f.Recording.ServedFrames, 200, 202)
			f.Recording.Gaps = []history.Gap{{End: toClassTime(fixtureEnd)}}
		},
	},
	"recorded-speech": {
		"stored after the release": func(f fixture) { appendSpeakerFrame(&f.Recording.StoredFrames, speakerID, audio, 40) },
		"served after the release": func(f fixture) { appendSpeakerFrame(&f.Recording.ServedFrames, speakerID, audio, 40) },
		"muted":                    func(f fixture) { appendSpeakerFrame(&f.Recording.StoredFrames, speakerID, audio, 30.2) },
		"student's video":          func(f fixture) { appendSpeakerFrame(&f.Recording.StoredFrames, speakerID, video, 20) },
		"another student":          func(f fixture) { appendSpeakerFrame(&f.Recording.StoredFrames, joinerID, audio, 20) },
		"corrupt":                  func(f fixture) { f.Recording.ServedFrames[0].IsCorrupt = true },
	},
	"webhooks": {
		"not delivered":        func(f fixture) { f.record.Webhooks.Delivered = f.record.Webhooks.Delivered[:1] },
		"reordered":            func(f fixture) { f.record.Webhooks.Delivered = f.record.Webhooks.Delivered[1:] },
		"end without an event": func(f fixture) { f.record.Webhooks.Listed = f.record.Webhooks.Listed[:1] },
		"doubled":              func(f fixture) { f.record.Webhooks.Listed = slices.Repeat(f.record.Webhooks.Listed, 2) },
	},
	"sessions": {
		"two remain":            func(f fixture) { f.Sessions[joinerID].User = "viewer" },
		"replaced by nobody":    func(f fixture) { f.Sessions[teacherID].Dismissal = client.DismissalReplaced },
		"dismissed without ban": func(f fixture) { f.Sessions[viewerID].Dismissal = client.DismissalBanned },
		"client error":          func(f fixture) { f.Sessions[viewerID].Failure = "socket error" },
		"epoch without cause": func(f fixture) {
			f.changeEvent(quizIndex, func(event *history.Event) { event.Kind = client.EventEpoch })
		},
	},
	"convergence": {
		"different board":    func(f fixture) { f.Sessions[viewerID].Final.BoardDigest++ },
		"behind":             func(f fixture) { f.Sessions[viewerID].Final.Index-- },
		"no acknowledgement": func(f fixture) { f.AuditIndex = 0 },
	},
	"no-quorum-no-writes": {"acknowledged": func(f fixture) { f.findRequest(52).Outcome = history.Accepted }},
	"no-quorum-refusals":  {"late": func(f fixture) { f.findRequest(52).End = toTime(52.6) }},
	"teacher-audio": {
		"late":    func(f fixture) { f.findFrame(viewerID, teacherID, audio, 52).At = toTime(53.1) },
		"missing": func(f fixture) { f.dropFrames(viewerID, teacherID, audio, 25, 26) },
	},
	"teacher-video":    {"frozen": func(f fixture) { f.dropFrames(viewerID, teacherID, video, 25, 29) }},
	"speakers-stay-on": {"missing": func(f fixture) { f.dropFrames(teacherID, speakerID, audio, 25, 25.2) }},
	"stage-delay":      {"late": func(f fixture) { f.findFrame(teacherID, speakerID, audio, 25).At = toTime(25.35) }},
	"handoff":          {"skipped speech": func(f fixture) { f.dropFrames(speakerID, teacherID, audio, 12, 12.1) }},
	"hand-latency":     {"late": func(f fixture) { f.findRequest(21).End = toTime(21.6) }},
	"write-latency":    {"late": func(f fixture) { f.findRequest(10).End = toTime(13.1) }},
	"join-latency":     {"late": func(f fixture) { f.dropFrames(joinerID, teacherID, audio, 8, 9) }},
}

func TestEveryRuleHasSamplesAndHoldsInACorrectHistory(t *testing.T) {
	var report strings.Builder
	if err := WriteReport(&report, newFixture().record); err != nil || strings.Count(report.String(), "\nheld ") != len(allRules) {
		t.Fatalf("WriteReport returned %v: expected %d rules that held\n%s", err, len(allRules), report.String())
	}
}

func TestEveryRuleReportsPlantedViolations(t *testing.T) {
	for _, rule := range allRules {
		if len(plantedViolations[rule.name]) == 0 {
			t.Errorf("plantedViolations has no entry for rule %s", rule.name)
		}
		for name, plantViolation := range plantedViolations[rule.name] {
			t.Run(rule.name+"/"+name, func(t *testing.T) {
				f := newFixture()
				plantViolation(f)
				current := &result{rule: rule, groups: map[string]*group{}}
				rule.check(newClass(f.record, f.Class), current)
				if len(current.listFailedGroups()) == 0 {
					t.Error("the rule held: expected a failure")
				}
			})
		}
	}
}

func TestToleratedFaultAndLossyLinkExcuseNoViolation(t *testing.T) {
	violations := map[string]string{
		"bans": "media", "stage-delay": "late", "handoff": "skipped speech", "hand-latency": "late", "write-latency": "late",
		"join-latency": "late",
	}
	for name, violation := range violations {
		f := newFixture()
		f.record.Faults = slices.Insert(f.record.Faults, 0, history.Fault{Impact: history.Tolerated, Start: 2, Repair: 30, End: 30})
		f.Sessions[viewerID].IsLossy, f.Sessions[teacherID].IsLossy = true, name == "write-latency"
		plantedViolations[name][violation](f)
		current := &result{groups: map[string]*group{}}
		current.rule = allRules[slices.IndexFunc(allRules, func(r rule) bool { return r.name == name })]
		current.check(newClass(f.record, f.Class), current)
		if len(current.listFailedGroups()) == 0 {
			t.Errorf("the rule %s held: expected a failure", name)
		}
	}
}

func TestLateRecorderMakesOnlyTimedFailuresInconclusive(t *testing.T) {
	f := newFixture()
	f.record.TimerLag = history.Lag{Count: 1000, LateCount: 2}
	plantedViolations["hands"]["lost"](f)
	plantedViolations["hand-latency"]["late"](f)
	var report strings.Builder
	err := WriteReport(&report, f.record)
	verdicts := strings.Join(strings.Fields(report.String()), " ")
	if err == nil || !strings.Contains(verdicts, "FAILED hands") || !strings.Contains(verdicts, "INCONCLUSIVE hand-latency") {
		t.Fatalf("WriteReport returned %v: expected hands to fail and hand-latency to be inconclusive\n%s", err, report.String())
	}
}

func TestOpenSessionPassesItsEpochOnOnlyWithoutAQuorum(t *testing.T) {
	f := newFixture()
	c, epoch := &class{Class: f.Class, faults: convertFaults(f.record)}, &history.Event{Index: 1, Content: history.Content{Holder: 1}}
	for _, test := range []struct {
		seconds   float64
		nextEpoch client.EventIndex
		expected  bool
	}{{52, 9, true}, {52, 1, false}, {45, 9, false}, {60, 9, false}} {
		frame := new(history.Frame)
		frame.Publisher, frame.Captured = joinerID, toTime(test.seconds)
		if c.isFromHolder(frame, epoch, stamps{epoch: test.nextEpoch}) != test.expected {
			t.Errorf("isFromHolder is %t for %+v", !test.expected, test)
		}
	}
}

func TestRefusalsAreDueASecondAfterTheDisksHaveStalled(t *testing.T) {
	for _, scenario := range []struct {
		stallDelay           time.Duration
		startSeconds         float64
		expectedFailureCount int
	}{{0, 51.1, 1}, {200 * time.Millisecond, 51.1, 0}, {200 * time.Millisecond, 51.3, 1}, {time.Second, 51.6, 1}} {
		f := newFixture()
		f.record.Faults[0].StallDelay = scenario.stallDelay
		f.addRequest(scenario.startSeconds, history.Request{Operation: history.Invite, User: "viewer"}).End = toTime(56)
		r := result{groups: map[string]*group{}}
		checkPromotionRefusals(newClass(f.record, f.Class), &r)
		if _, failureCount := r.countSamples(); failureCount != scenario.expectedFailureCount {
			t.Errorf("%+v: failureCount = %d", scenario, failureCount)
		}
	}
}

// addLateAnswer adds the joiner's choice 2, which was stored as late. The report has it as the late choice reported.
func (f fixture) addLateAnswer(seconds float64, reported client.Choice) {
	f.addRequest(seconds, history.Request{
		Operation: history.AnswerQuiz, User: "joiner", Index: quizIndex, Choice: 2, IsLate: true, Position: toClassTime(toTime(seconds)),
	})
	f.AuditLateAnswers = map[client.EventIndex]map[client.UserID]client.Choice{quizIndex: {"joiner": reported}}
}
