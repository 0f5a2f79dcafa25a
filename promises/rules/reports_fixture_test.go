package rules

import (
	"maps"
	"net/http"
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// addReports lets the viewer ask a question at 24 s, which has a reply at 25 s, and adds what the audit reads after the class.
func (f fixture) addReports() {
	question := history.Question{User: "viewer", Text: "viewer 1", Reply: "reply"}
	f.addRequest(24, history.Request{Operation: history.AskQuestion, Session: viewerID, User: "viewer", Text: question.Text})
	f.addRequest(25, history.Request{Operation: history.Reply, User: "viewer", Text: question.Text, Reply: question.Reply})
	f.addRequest(26, history.Request{
		Operation: history.ListOwnQuestions, Session: viewerID, User: "viewer", Questions: []history.Question{question},
	})
	f.findRequest(15).Choice = 2
	f.AuditQuestions = []history.Question{question}
	f.AuditScores = map[client.UserID]history.Score{"viewer": {CorrectCount: 1, Rank: 1}, "joiner": {Rank: 2}}
	f.StudentReports = []history.StudentReport{
		{User: "viewer", Quizzes: []history.OwnAnswer{{Correct: 2, Answer: 2}}, Score: 1, Questions: []history.Question{question}},
		{User: "joiner", Quizzes: []history.OwnAnswer{{Correct: 2}}, ForbiddenStatuses: map[string]int{"/quizzes": http.StatusForbidden}},
	}
	f.AuditVisits = map[client.UserID]history.Visits{
		"speaker": {Attended: toTime(69)}, "viewer": {Attended: toTime(69)}, "banned": {Attended: toTime(20)},
		"joiner": {Attended: toTime(40), Uncertain: toTime(10)},
	}
	f.AttendanceGaps = []history.AttendanceGap{{Start: toTime(50), End: toTime(62)}}
	f.Erasure = &history.Erasure{
		User: "banned", Before: map[client.UserID]uint32{"banned": 1, "viewer": 2}, After: map[client.UserID]uint32{"viewer": 2},
	}
	f.HTTPLogs[0].FinalTitle, f.HTTPLogs[0].Updates = "second", []history.HTTPWrite{
		{AuditRecord: history.AuditRecord{Action: "first"}, Outcome: history.Unknown},
		{AuditRecord: history.AuditRecord{Action: "second"}, Outcome: history.Accepted},
	}
	prepared := history.AuditRecord{Action: "Prepared 0"}
	f.PreparedQuizzes.Writes = []history.HTTPWrite{{AuditRecord: prepared, Outcome: history.Accepted}}
	f.PreparedQuizzes.Audit = []history.AuditRecord{prepared}
	events := []history.Webhook{{ID: 1, Type: "class.started"}, {ID: 2, Type: "class.ended"}}
	f.record.Webhooks = &history.Webhooks{Listed: events, Delivered: []history.Webhook{events[0], events[1], events[0]}}
}

// addRecording records what the viewer has played.
func (f fixture) addRecording() {
	viewer := f.Sessions[viewerID]
	f.Recording = &history.Recording{
		IsFinal: true, HasDisks: true, ServedFrames: slices.Clone(viewer.Frames), StoredFrames: slices.Clone(viewer.Frames),
		StoredStamps: map[client.EventIndex]client.ClassTime{}, FinalStrokes: maps.Clone(f.AuditStrokes),
	}
	for _, event := range viewer.Events {
		f.Recording.StoredStamps[event.Index] = event.Stamp
	}
}

func appendSpeakerFrame(frames *[]history.Frame, publisher int32, track uint32, captureSeconds float64) {
	captured := toTime(captureSeconds)
	*frames = append(*frames, history.Frame{
		Payload: history.Payload{Publisher: publisher, Track: track, Captured: captured},
		Capture: toClassTime(captured), Slot: 1, Grant: grantIndex,
	})
}
