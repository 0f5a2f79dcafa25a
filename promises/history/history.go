// Package history defines the record of one run: what clients sent, what they got back, and which faults were injected.
package history

import (
	"math"
	"time"

	"zuhra.academy/classroom/client"
)

// Time is the recorder's monotonic time since History.Origin.
type Time = time.Duration

// Never is later than every recorded time, and small enough to add margins to.
const Never Time = math.MaxInt64 / 2

// History is the record of one recorder process.
type History struct {
	Seed    uint64
	Origin  time.Time
	Classes []*Class
	Faults  []Fault
	// Webhooks is nil unless the cluster sent them to this process.
	Webhooks *Webhooks
	// TimerLag describes the recorder's timers, and PacketLag the packets that it delayed on emulated links.
	TimerLag, PacketLag Lag
}

// Class is the record of one class.
type Class struct {
	Name string
	// Sessions is indexed by Session.ID.
	Sessions []*Session
	Requests []Request
	// AuditIndex is the index of a stroke that was acknowledged after all faults and requests, or 0 if it timed out.
	AuditIndex client.EventIndex
	// AuditStrokes maps each stroke ID on the append-only pages of a joiner after AuditIndex to its digest.
	AuditStrokes map[uint64]uint32
	// AuditPages has that joiner's pages in their order.
	AuditPages []uint16
	// AuditVisits and AttendanceGaps are from the final attendance report.
	AuditVisits    map[client.UserID]Visits
	AttendanceGaps []AttendanceGap
	// Erasure is nil unless this process has the cluster to itself.
	Erasure *Erasure
	// AuditAnswers maps each quiz and student of the final attendance report to the recorded choice.
	AuditAnswers map[client.EventIndex]map[client.UserID]client.Choice
	// AuditLateAnswers is the same for the report's late answers, and has no zero choices.
	AuditLateAnswers map[client.EventIndex]map[client.UserID]client.Choice
	// Acceptances holds the HTTP requests that accept all late answers to a quiz. Each has its times, outcome and the quiz's Index.
	Acceptances []Request
	// HTTPLogs holds the writes that were sent to one gateway during this class.
	HTTPLogs []*HTTPLog
	// PreparedQuizzes has each appended quiz's text as an action, and the final list as its audit records.
	PreparedQuizzes HTTPLog
	// AuditScores and AuditQuestions are from the final reports.
	AuditScores    map[client.UserID]Score
	AuditQuestions []Question
	StudentReports []StudentReport
	// Recording is nil if the class was not recorded.
	Recording *Recording
}

// Roles of a Session.
const (
	Teacher   = "teacher"
	Moderator = "moderator"
	Student   = "student"
)

// Session is everything that one client put out.
type Session struct {
	ID int32
	// Number is the session number that the gateway assigned.
	Number  uint64
	User    client.UserID
	Role    string
	IsLossy bool
	// Requested and Joined are the start and the end of the join request. Ended is the time of Close or of the dismissal.
	Requested, Joined, Ended Time
	Dismissal                client.Dismissal
	// Failure is the error with which the client stopped by itself.
	Failure  string
	Events   []Event
	Frames   []Frame
	Speech   []Speech
	Mutes    []Mutes
	Statuses []Status
	// Final is nil for a session that ended before the audit.
	Final *FinalState
}

// Stage holds the occupant of each slot.
type Stage [client.SlotCount]Occupant

// Occupant is a student with the indexes of their invitation and grant.
type Occupant struct {
	User              client.UserID
	Invitation, Grant client.EventIndex
}

// Event is one call of OnEvent, or of OnSnapshot if Snapshot is set.
type Event struct {
	At       Time
	Index    client.EventIndex
	Stamp    client.ClassTime
	Snapshot *Stage
	// LeaksResults is set if the results of a quiz were present before its reveal.
	LeaksResults bool
	Content
}

// Content is the part of an event that must be equal at every client. A new epoch may change the stamp.
type Content struct {
	Kind       client.EventKind
	Slot       client.Slot
	User       client.UserID
	Reason     client.ReleaseReason
	Holder     uint64
	FinalIndex client.EventIndex
	// StrokeID is set only for a draw. Digest covers the whole board operation or quiz.
	StrokeID uint64
	Digest   uint32
}

// Frame is one call of OnAudio or OnVideo.
type Frame struct {
	Payload
	At      Time
	Capture client.ClassTime
	// AppliedIndex is the index of the listener's last event or snapshot before this frame.
	Grant, Mark, AppliedIndex client.EventIndex
	Rate                      float32
	Slot                      client.Slot
	// IsMuted is the last OnMutes value for Slot, and IsOnStage is true in the listener's PhaseOnStage.
	IsShown, IsCorrupt, IsMuted, IsOnStage bool
}

// AudioTrack is the Payload.Track of audio. Video has its layer plus one.
const AudioTrack = 0

// Payload is the header that the publisher wrote into a frame's payload, which the product treats as opaque.
type Payload struct {
	Captured  Time
	Publisher int32
	Track     uint32
	// Number counts the frames of a track from 1. Reference is the Number on which a video frame depends, or 0.
	Number, Reference uint32
}

// Speech is an audio frame that is not silent and that was passed to PublishAudio.
type Speech struct {
	Captured Time
	Number   uint32
}

// Mutes is one call of OnMutes.
type Mutes struct {
	At           Time
	AppliedIndex client.EventIndex
	IsMuted      [client.SlotCount]bool
}

// Status is a change of what the client reports about itself. It serves diagnosis, and no rule depends on it.
type Status struct {
	At        Time
	Node      uint16
	Phase     client.Phase
	HasQuorum bool
}

// FinalState is a session's state at the audit.
type FinalState struct {
	Index            client.EventIndex
	BoardDigest      uint32
	MissingPageCount int
}
