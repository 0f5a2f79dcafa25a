package rules

import (
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// Session IDs of the fixture.
const (
	teacherID = iota
	speakerID
	viewerID
	bannedID
	joinerID
)

// Event indexes of the fixture.
const (
	epochIndex = iota + 1
	strokeIndex
	inviteIndex
	grantIndex
	quizIndex
	banIndex
	releaseIndex
	auditIndex
)

const (
	fixtureDelay = 200 * time.Millisecond
	fixtureEnd   = 70 * time.Second
)

// fixture is a history in which every promise holds. A speaker is on stage from 12 s to 40 s and is muted from 30 s,
// a student is banned at 20 s, and the quorum is lost from 50 s to 55 s. Class time equals the recorder's time.
type fixture struct {
	*history.Class
	record *history.History
}

func toTime(seconds float64) history.Time { return history.Time(seconds * float64(time.Second)) }

func toClassTime(at history.Time) client.ClassTime { return client.ClassTime(at.Microseconds()) }

func newFixture() fixture {
	f := fixture{Class: &history.Class{
		AuditIndex: auditIndex, AuditStrokes: map[uint64]uint32{1: 101, 2: 102}, AuditPages: []uint16{0, 1, 2, 3},
		AuditAnswers: map[client.EventIndex]map[client.UserID]client.Choice{quizIndex: {"viewer": 2}},
	}}
	f.record = &history.History{
		Origin: time.Unix(0, 0), Classes: []*history.Class{f.Class},
		Faults: []history.Fault{{Name: "kill-majority", Impact: history.NoQuorum, Start: 50, Repair: 55, End: 55}},
	}
	for id, user := range []client.UserID{history.Teacher, "speaker", "viewer", "banned", "joiner"} {
		f.Sessions = append(f.Sessions, &history.Session{
			ID: int32(id), Number: uint64(id + 1), User: user, Role: history.Student, Ended: fixtureEnd,
			Final: &history.FinalState{Index: auditIndex, BoardDigest: 7},
			Mutes: []history.Mutes{{At: toTime(30), AppliedIndex: banIndex, IsMuted: [client.SlotCount]bool{1: true}}},
		})
	}
	f.Sessions[teacherID].Role = history.Teacher
	f.Sessions[joinerID].Joined = toTime(8)
	banned := f.Sessions[bannedID]
	banned.Ended, banned.Dismissal, banned.Final, banned.Mutes = toTime(20.1), client.DismissalBanned, nil, nil
	ban, unban := history.AuditRecord{Action: "ban"}, history.AuditRecord{Action: "unban"}
	f.HTTPLogs = []*history.HTTPLog{{Audit: []history.AuditRecord{ban, unban}, Writes: []history.HTTPWrite{
		{AuditRecord: ban, Outcome: history.Unknown}, {AuditRecord: unban, Outcome: history.Accepted},
	}}}
	f.addEvents()
	f.addRequests()
	f.addMedia(teacherID, toTime(1), fixtureEnd)
	f.addMedia(speakerID, toTime(12), toTime(30))
	f.addReports()
	f.addRecording()
	return f
}

func (f fixture) addEvents() {
	events := []history.Event{
		{At: toTime(0.5), Content: history.Content{Kind: client.EventEpoch, User: history.Teacher, Holder: 1}},
		{At: toTime(10), Content: history.Content{Kind: client.EventBoard, StrokeID: 1, Digest: 101}},
		{At: toTime(11), Content: history.Content{Kind: client.EventInvite, Slot: 1, User: "speaker"}},
		{At: toTime(12), Content: history.Content{Kind: client.EventGrant, Slot: 1, User: "speaker"}},
		{At: toTime(15), Content: history.Content{Kind: client.EventQuizOpen}},
		{At: toTime(20), Content: history.Content{Kind: client.EventBan, User: "banned"}},
		{At: toTime(40), Content: history.Content{Kind: client.EventRelease, Slot: 1, User: "speaker", Reason: client.ReleaseDemoted}},
		{At: toTime(65), Content: history.Content{Kind: client.EventBoard, StrokeID: 2, Digest: 102}},
	}
	for _, session := range f.Sessions {
		session.Events = []history.Event{{At: session.Joined, Snapshot: &history.Stage{}}}
		for index, event := range events {
			event.Index, event.Stamp, event.At = client.EventIndex(index+1), toClassTime(event.At), event.At+fixtureDelay
			if event.At < session.Ended {
				session.Events = append(session.Events, event)
			}
		}
	}
}

func (f fixture) addRequests() {
	f.addRequest(10, history.Request{Operation: history.UpdateBoard, StrokeID: 1, Digest: 101, Index: strokeIndex})
	f.addRequest(11, history.Request{Operation: history.Invite, User: "speaker"})
	f.addRequest(12, history.Request{Operation: history.Accept, Session: speakerID, User: "speaker"})
	f.addRequest(13, history.Request{Operation: history.Demote, User: "viewer", Refusal: client.RefusalNotOnStage})
	f.addRequest(15, history.Request{Operation: history.OpenQuiz, Index: quizIndex})
	f.addRequest(16, history.Request{
		Operation: history.AnswerQuiz, Session: viewerID, User: "viewer", Index: quizIndex, Choice: 2, Position: toClassTime(toTime(16)),
	})
	f.addRequest(20, history.Request{Operation: history.Ban, User: "banned"})
	f.addRequest(21, history.Request{Operation: history.RaiseHand, Session: viewerID, User: "viewer"})
	f.addRequest(22, history.Request{Operation: history.ListHands, Hands: []client.UserID{"viewer"}})
	f.addRequest(30, history.Request{Operation: history.Mute, User: "speaker", Index: inviteIndex}).End = toTime(40)
	f.addRequest(40, history.Request{Operation: history.Demote, User: "speaker"})
	f.addRequest(52, history.Request{Operation: history.Invite, User: "viewer", Refusal: client.RefusalNoQuorum})
	f.addRequest(65, history.Request{Operation: history.UpdateBoard, StrokeID: 2, Digest: 102, Index: auditIndex})
}

func (f fixture) addRequest(startSeconds float64, request history.Request) *history.Request {
	request.Start, request.End, request.Outcome = toTime(startSeconds), toTime(startSeconds+0.05), history.Accepted
	if request.Refusal != 0 {
		request.Outcome = history.Refused
	}
	f.Requests = append(f.Requests, request)
	return &f.Requests[len(f.Requests)-1]
}

// addMedia lets publisher capture ten frames a second, and everyone else play them.
func (f fixture) addMedia(publisher int32, from, to history.Time) {
	const interval = 100 * time.Millisecond
	for captured := from; captured < to; captured += interval {
		number := uint32(captured / interval)
		f.Sessions[publisher].Speech = append(f.Sessions[publisher].Speech, history.Speech{Captured: captured, Number: number})
		for _, listener := range f.Sessions {
			if listener.ID != publisher && captured >= listener.Joined && captured+fixtureDelay < listener.Ended {
				playFrames(listener, history.Payload{Captured: captured, Publisher: publisher, Number: number})
			}
		}
	}
}

// playFrames appends an audio frame with payload to listener, and for the teacher also a video frame.
func playFrames(listener *history.Session, payload history.Payload) {
	frame := history.Frame{Payload: payload, At: payload.Captured + fixtureDelay, Capture: toClassTime(payload.Captured), Rate: 1}
	for _, event := range listener.Events {
		if event.Stamp <= frame.Capture {
			frame.AppliedIndex = event.Index
		}
	}
	frame.IsOnStage = listener.ID == teacherID ||
		listener.ID == speakerID && frame.AppliedIndex >= grantIndex && frame.AppliedIndex < releaseIndex
	if payload.Publisher == speakerID {
		frame.Slot, frame.Grant = 1, grantIndex
	}
	listener.Frames = append(listener.Frames, frame)
	if payload.Publisher == teacherID {
		frame.Track, frame.Mark, frame.IsShown = 1, frame.AppliedIndex, true
		listener.Frames = append(listener.Frames, frame)
	}
}

func (f fixture) findRequest(startSeconds float64) *history.Request {
	return &f.Requests[slices.IndexFunc(f.Requests, func(request history.Request) bool { return request.Start == toTime(startSeconds) })]
}

func (f fixture) findFrame(listener, publisher int32, track uint32, captureSeconds float64) *history.Frame {
	frames := f.Sessions[listener].Frames
	return &frames[slices.IndexFunc(frames, func(frame history.Frame) bool {
		return frame.Publisher == publisher && frame.Track == track && frame.Captured >= toTime(captureSeconds)
	})]
}

func (f fixture) dropFrames(listener, publisher int32, track uint32, fromSeconds, toSeconds float64) {
	f.Sessions[listener].Frames = slices.DeleteFunc(f.Sessions[listener].Frames, func(frame history.Frame) bool {
		return frame.Publisher == publisher && frame.Track == track &&
			frame.Captured >= toTime(fromSeconds) && frame.Captured < toTime(toSeconds)
	})
}

// changeEvent applies change to the event with index in every session.
func (f fixture) changeEvent(index int, change func(*history.Event)) {
	for _, session := range f.Sessions {
		if index < len(session.Events) {
			change(&session.Events[index])
		}
	}
}
