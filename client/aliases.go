// The comments in this file are copied from the aliased types by: go test ./client -run Aliases -update

package client

import (
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/credential"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Instant is a reading of one process's monotonic clock, in microseconds. Its origin is arbitrary,
// so instants of different processes are not comparable. Drivers pass positive values.
//
//	type Instant int64
//	func (t Instant) Add(d time.Duration) Instant
//	func (t Instant) Sub(earlier Instant) time.Duration
type Instant = timeline.Instant

// ClassTime is a position on one class's media timeline, in microseconds. Capture times and event
// stamps use it.
//
//	type ClassTime int64
//	func (t ClassTime) Add(d time.Duration) ClassTime
//	func (t ClassTime) Sub(earlier ClassTime) time.Duration
type ClassTime = timeline.ClassTime

// Frame is one encoded audio or video frame.
//
//	type Frame struct {
//	    Stream   StreamID
//	    Sequence uint32
//	    // Capture is the time of the first sample. Only the publisher writes it.
//	    Capture timeline.ClassTime
//	    // EventIndex is, in the teacher's video, the mark: the last event stamped at or before Capture, or 0 without an epoch.
//	    EventIndex class.EventIndex
//	    // ReferenceDistance is Sequence minus the sequence number of the video frame that this one
//	    // depends on, or 0 in a keyframe.
//	    ReferenceDistance uint16
//	    // Discardable marks video of the upper temporal layer, on which no frame depends.
//	    Discardable bool
//	    // Silent marks audio without speech, which playout may trim.
//	    Silent bool
//	    // IsScreen marks the teacher's video of a shared screen, in which an empty Payload repeats the last
//	    // picture, and the teacher's audio while a screen is shared.
//	    IsScreen bool
//	    // PauseLength is, in a student's audio, the number of silent frames directly before this one. A listener does not
//	    // wait for those. It is MaxPauseLength after a longer pause, and until the stream's first speech.
//	    PauseLength uint8
//	    // LacksRedundancy marks a student's audio from an uplink without room for its copies, so that bursts of loss are
//	    // repaired late. It requires a PauseLength of 0.
//	    LacksRedundancy bool
//	    // IsPartial marks video whose picture goes on in the next frame, which depends on this one.
//	    IsPartial bool
//	    // LowSize is positive in audio that has both layers. The last LowSize bytes of Payload are then the low layer, which is a second
//	    // encoding of the same sound in fewer bytes. Only publishers and nodes send both layers, and only to nodes.
//	    LowSize uint8
//	    Payload []byte
//	}
//	func (f *Frame) GetFullLayer() Frame
//	func (f *Frame) GetLowLayer() Frame
//	func (f *Frame) IsAudio() bool
//	func (f *Frame) IsKeyframe() bool
//	func (f *Frame) IsSentOnce() bool
type Frame = wire.Frame

// StreamID identifies a sequence of frames on every path.
//
//	type StreamID struct {
//	    // Grant is the index of the event that granted Slot, or 0 for the teacher.
//	    Grant class.EventIndex
//	    // Incarnation distinguishes the runs of one publisher, such as a reloaded page.
//	    Incarnation uint32
//	    Slot        class.Slot
//	    Track       Track
//	}
type StreamID = wire.StreamID

// AudioInput is one encoded frame of wire.AudioFrameDuration from the microphone.
//
//	type AudioInput struct {
//	    // Capture is the local time of the first sample.
//	    Capture timeline.Instant
//	    Silent  bool
//	    Payload []byte
//	    // LowPayload, if set, is the same sound from a second encoder of about 12 kbit/s. Listeners on narrow or congested links
//	    // get it in place of Payload. It is ignored unless it is smaller than Payload, and has at most 255 bytes.
//	    LowPayload []byte
//	}
type AudioInput = participant.AudioInput

// VideoInput is one encoded frame of one spatial layer from the camera.
//
//	type VideoInput struct {
//	    Capture timeline.Instant
//	    Layer   int
//	    // A frame that is not a keyframe depends on the layer's previous frame that is not discardable.
//	    Keyframe, Discardable bool
//	    Payload               []byte
//	}
type VideoInput = participant.VideoInput

// VideoPreference limits the video that a participant receives.
//
//	type VideoPreference struct {
//	    // LayerCount is the number of the teacher's spatial layers that the screen can use, from 0 (no
//	    // video) to wire.LayerCount.
//	    LayerCount int
//	    // Students enables the speakers' video.
//	    Students bool
//	}
type VideoPreference = participant.VideoPreference

// Dismissal is the reason why a node serves a session no longer.
//
//	type Dismissal uint8
type Dismissal = wire.Dismissal

// Phase is a participant's position in the handoff cycle.
//
//	type Phase uint8
type Phase = participant.Phase

// Status describes a participant for display.
//
//	type Status struct {
//	    Phase Phase
//	    // Dismissal is set if PhaseEnded is the end of this session, and not of the class.
//	    Dismissal wire.Dismissal
//	    // Delay is the time from capture to playout.
//	    Delay time.Duration
//	    // Position is the class time being played, or 0 before playout has started.
//	    Position timeline.ClassTime
//	    // RoundTripTime and LossRate describe the connection that carries the teacher's audio, and Node
//	    // is its far end.
//	    RoundTripTime time.Duration
//	    LossRate      float64
//	    Node          link.NodeID
//	    // MissedAudio is the teacher's audio that playout has passed over. It counts a gap at its end.
//	    MissedAudio time.Duration
//	    HandCount   uint32
//	    // ViewerCount is the number of students in the class, and OnTimeCount the number of those who
//	    // missed at most 1% of the teacher's audio in the last seconds. Only the teacher gets them.
//	    ViewerCount, OnTimeCount uint32
//	    Lifecycle                Lifecycle
//	    // HasQuorum reports that requests have lately had a path to a quorum of floor control.
//	    HasQuorum bool
//	    // HasGrant is set while the class has the student as a speaker. In PhaseInvited, Accept then continues an earlier session's turn.
//	    HasGrant bool
//	    // IsMuted is set while the teacher has muted this student.
//	    IsMuted bool
//	    // PendingMutes holds the teacher's mutes and unmutes that no core has confirmed. The other elements are zero.
//	    PendingMutes class.Mutes
//	    // UnsavedMutes holds the mutes and unmutes that a core enforces, and that floor control is not known to have stored.
//	    // A restart of every node and client can lose them. The other elements are zero.
//	    UnsavedMutes class.Mutes
//	    // MissingPageCount is the number of the board's pages that are still loading.
//	    MissingPageCount int
//	}
type Status = participant.Status

// UserID is the academy's identifier of a person, of 1 to MaxUserIDSize bytes.
//
//	type UserID string
type UserID = class.UserID

// Slot identifies a publisher: TeacherSlot, or a student slot from 1 to StudentSlotCount.
//
//	type Slot uint8
type Slot = class.Slot

// State is the result of a prefix of a class's events. The zero value is a new class. A copy of a
// State shares its Board's memory, so only one of the two may be used afterwards.
//
//	type State struct {
//	    // Index is the index of the last applied event, and Stamp the highest stamp so far.
//	    Index EventIndex
//	    Stamp timeline.ClassTime
//	    Ended bool
//	    Epoch Epoch
//	    Stage Stage
//	    Mutes Mutes
//	    Board Board
//
//	    Lifecycle Lifecycle
//	    // Exclusions is part of every snapshot, so that a node also refuses a student who was banned while offline.
//	    Exclusions Exclusions
//	    Prompts    Prompts
//	    // contains filtered or unexported fields
//	}
//	func (s *State) AppendPage(dst []byte, pageIndex uint16) []byte
//	func (s *State) Apply(event *Event)
//	func (s *State) ApplyPage(image *PageImage) error
//	func (s *State) IsLive() bool
//	func (s *State) ListUsers() []UserID
type State = class.State

// Event is one broadcast decision of floor control.
//
//	type Event struct {
//	    Index EventIndex
//	    // Stamp is the event's position on the timeline, or 0 before the holder of the epoch has stamped it.
//	    Stamp  timeline.ClassTime
//	    Kind   EventKind
//	    Slot   Slot
//	    User   UserID
//	    Name   string
//	    Reason ReleaseReason
//	    Board  BoardOperation
//	    // DiscardsHistories marks a draw that needs the capacity that the undo histories take. A board
//	    // with missing pages cannot tell that by itself.
//	    DiscardsHistories bool
//	    Mute              Mute
//	    // Holder and FinalIndex belong to EventEpoch.
//	    Holder     uint64
//	    FinalIndex EventIndex
//	    // The remaining fields belong to the kinds that change Prompts. Nobody modifies their values.
//	    Quiz     *Quiz
//	    Results  *QuizResults
//	    Question *Question
//	    Settings *QuestionSettings
//	    Counts   *[MaxOptionCount]uint32
//	    ClosesAt timeline.ClassTime
//	    QuizID   EventIndex
//	}
//	func (e *Event) Clone() Event
//	func (e *Event) ListUsers() []UserID
type Event = class.Event

// PageImage is one page, with its undo history, after the event with Index. It completes a state that
// was decoded from a header at or before Index.
//
//	type PageImage struct {
//	    Page  uint16
//	    Index EventIndex
//	    // Data is the result of State.AppendPage. Nobody modifies it, so it may be retained.
//	    Data []byte
//	    // contains filtered or unexported fields
//	}
//	func (p *PageImage) Decode() *PageImage
type PageImage = class.PageImage

// EventIndex is an event's position in its class's gapless sequence, from 1.
//
//	type EventIndex uint32
type EventIndex = class.EventIndex

// EventKind discriminates Event.
//
//	type EventKind uint8
//	func (k EventKind) EndsGrant() bool
//	func (k EventKind) GetExtraPage() (page uint16, hasPage bool)
//	func (k EventKind) IsExclusion() bool
//	func (k EventKind) IsPrompt() bool
type EventKind = class.EventKind

// ReleaseReason says why a slot became free.
//
//	type ReleaseReason uint8
type ReleaseReason = class.ReleaseReason

// BoardOperation is one change to the whiteboard.
//
//	type BoardOperation struct {
//	    Kind     BoardOperationKind
//	    Page     uint16
//	    StrokeID uint64
//	    // Color is 0xRRGGBB.
//	    Color  uint32
//	    Width  uint8
//	    Slide  Slide
//	    Points []Point
//	    // ExtendsSweep joins an erase to the page's newest undo step, if that is an erase too.
//	    ExtendsSweep bool
//	    // IsHighlight makes a draw's stroke translucent, and puts it under the other strokes.
//	    IsHighlight bool
//	    // IsInsertion makes a BoardShowPage create Page directly behind AfterPage. It gets RefusalPageTaken if Page exists, so
//	    // operations on the new page must wait for its answer.
//	    IsInsertion bool
//	    AfterPage   uint16
//	}
type BoardOperation = class.BoardOperation

// BoardOperationKind discriminates BoardOperation.
//
//	type BoardOperationKind uint8
//	func (k BoardOperationKind) ChangesPageImage() bool
type BoardOperationKind = class.BoardOperationKind

// Stroke is one line on a page. Its first draw sets Color, Width and IsHighlight.
//
//	type Stroke struct {
//	    ID          uint64
//	    Color       uint32
//	    Width       uint8
//	    IsHighlight bool
//	    Points      []Point
//	    // contains filtered or unexported fields
//	}
type Stroke = class.Stroke

// Point is a pen sample. X and Y span the page from 0 to 65535.
//
//	type Point struct {
//	    X, Y     uint16
//	    Pressure uint8
//	}
type Point = class.Point

// Hand is one entry of the hand queue.
//
//	type Hand struct {
//	    User UserID
//	    Name string
//	}
//	func (h *Hand) GetEncodedSize() int
type Hand = class.Hand

// Refusal is the cause of OutcomeRefused.
//
//	type Refusal uint8
//	func (r Refusal) IsLocal() bool
type Refusal = class.Refusal

// Class is a class's name and route.
//
//	type Class struct {
//	    Name  string
//	    ID    class.ID
//	    Shard uint8
//	    // Cores is empty until the class is placed, which is shortly before its scheduled start or at its first join.
//	    Cores link.Cores
//	    // StartUnixSeconds is the origin of the class clock: the time of the placement, or of the creation before that.
//	    StartUnixSeconds uint32
//	    // CreatedUnixSeconds is set if it differs from StartUnixSeconds.
//	    CreatedUnixSeconds uint32
//	    // Region is CreateClassRequest.Region until the class is placed.
//	    Region string
//	    // LogEpoch is that of the class's shard at its creation. A restore or a forced recovery starts another, and so ends the class.
//	    LogEpoch uint32
//	    Succession
//	    // SourceID is internal to gateways. It is set while the class is inheriting the content of that class.
//	    SourceID class.ID
//	    // HasStarted is set with EventClassStarted.
//	    HasStarted bool
//	    // IsDormant is internal to gateways.
//	    IsDormant bool
//	    // ViewerCodeKey is a secret of the gateways.
//	    ViewerCodeKey ViewerCodeKey
//	    Schedule
//	}
//	func (c Class) GetCreationTime() time.Time
//	func (c Class) GetOriginID() class.ID
//	func (c Class) GetPlannedStart() time.Time
//	func (c Class) GetRoute() link.ClassRoute
//	func (c Class) GetTitle() string
//	func (c Class) IsPlaced() bool
type Class = api.Class

// Identity is the person that a token names.
//
//	type Identity struct {
//	    Role credential.Role
//	    User class.UserID
//	    Name string
//	    // Session is a decimal string in JSON, because it exceeds the precision of a JavaScript number.
//	    Session uint64
//	}
type Identity = api.Identity

// Fingerprint is the SHA-256 digest of a DER-encoded certificate. Its text form is that of SDP:
// hexadecimal bytes separated by colons.
//
//	type Fingerprint [sha256.Size]byte
//	func (f Fingerprint) GetPrefix() FingerprintPrefix
//	func (f Fingerprint) MarshalText() ([]byte, error)
//	func (f Fingerprint) String() string
//	func (f *Fingerprint) UnmarshalText(text []byte) error
type Fingerprint = credential.Fingerprint

// JoinReply is everything that a client needs to connect to any listed node.
//
//	type Reply struct {
//	    Class    Class
//	    Identity Identity
//	    // Ticket is the node's ICE username fragment, and ICEPassword its ICE password.
//	    Ticket      string
//	    ICEPassword string
//	    // SessionToken replaces a teacher's or moderator's token in requests that name Class.ID, also after that token has
//	    // expired. It cannot join. A student's only plays the recording and reports quality.
//	    SessionToken string
//	    // ViewerCode is set for a student of a class with HasViewerCode. A page shows it over the board and the video.
//	    ViewerCode string
//	    // RequestKey signs a student's requests. See link.SignRequest.
//	    RequestKey string
//	    // RejoinProof is for Request.RejoinProof. Unlike the ticket, it reaches no relay.
//	    RejoinProof string
//	    // Relays lists the active relay, the standby, then further candidates. A teacher uses them only to
//	    // learn the replacements of cores that are all lost.
//	    Relays []Endpoint
//	    // Cores lists the primary core first.
//	    Cores []Endpoint
//	    // TURNURLs lists TURN servers for a client that reaches no node directly, the nearest first. Their username is Ticket, and their
//	    // credential ICEPassword.
//	    TURNURLs []string
//	    // IsProvisional is set if the gateway does not reach the class's shard, so that Class.LogEpoch may be outdated.
//	    IsProvisional bool
//	    // GatewayURLs has the first of Health.GatewayURLs, for a client that knows no gateway to ask for its TicketStatus.
//	    GatewayURLs []string
//	    // contains filtered or unexported fields
//	}
//	func (r *Reply) FindEndpoint(node link.NodeID) (Endpoint, bool)
//	func (r *Reply) FindTCPAddress(udpAddress netip.AddrPort) netip.AddrPort
//	func (r *Reply) GetIdentity() link.Identity
type JoinReply = api.Reply

// GatewayError is the body of every reply whose status is not 2xx.
//
//	type Error struct {
//	    Status  int
//	    Code    string
//	    Message string
//	}
//	func (e *Error) Error() string
//	func (e *Error) SetHeaders(header http.Header)
type GatewayError = api.Error

// Quiz is what students see of a question.
//
//	type Quiz struct {
//	    Text    string
//	    Options []string
//	    // Duration is the time to answer, which a device counts from when it shows the quiz. It is 0 if only a request
//	    // closes the quiz.
//	    Duration time.Duration
//	    Kind     QuizKind
//	    // A correct answer gains Marks, or OneMark if that is 0. A wrong answer loses Penalty, and a missing one loses nothing.
//	    Marks, Penalty Marks
//	}
//	func (q *Quiz) AcceptsChoice(choice Choice) bool
//	func (q *Quiz) Clone() *Quiz
//	func (q *Quiz) GetMarks() Marks
type Quiz = class.Quiz

// QuizState is the newest quiz of a class. The zero value means that there has been none.
//
//	type QuizState struct {
//	    // ID is the index of the EventQuizOpen.
//	    ID    EventIndex
//	    Quiz  Quiz
//	    Phase QuizPhase
//	    // ClosesAt is the stamp of the opening plus the duration, or that of an earlier close, or 0. It decides nothing: a replay, and a
//	    // device that has missed the opening, estimate the remaining time from it.
//	    ClosesAt timeline.ClassTime
//	    Results  QuizResults
//	}
//	func (s *QuizState) Apply(event *Event)
//	func (s *QuizState) IsInProgress() bool
type QuizState = class.QuizState

// QuizPhase is a quiz's position in its life cycle.
//
//	type QuizPhase uint8
type QuizPhase = class.QuizPhase

// QuizResults is what students must not see while they can answer.
//
//	type QuizResults struct {
//	    // Correct is Ungraded in a poll.
//	    Correct Choice
//	    // Counts holds the number of students who chose each option. Choice 1 is at index 0.
//	    Counts [MaxOptionCount]uint32
//	    // Tolerance is 0, or the number by which a correct answer to a QuizNumeric can differ from Correct.
//	    Tolerance Choice
//	    // Totals is set only for a QuizMultiple or a QuizNumeric. GetTotals serves every kind.
//	    Totals QuizTotals
//	}
//	func (r *QuizResults) GetTotals() (totals QuizTotals)
//	func (r *QuizResults) HasTotals() bool
//	func (r *QuizResults) IsCorrect(choice Choice) bool
type QuizResults = class.QuizResults

// Choice is an answer to a quiz: the number of an option from 1, a result of SelectOptions, or a result of ParseNumber.
// 0 means none. Equal answers have equal values.
//
//	type Choice uint64
//	func (c Choice) FormatText() (text string)
//	func (c Choice) GetDecimal() (mantissa int64, exponent int)
//	func (c Choice) HasOption(option int) bool
//	func (c Choice) IsNumber() bool
//	func (c Choice) IsOption() bool
//	func (c Choice) IsSelection() bool
type Choice = class.Choice

// Question is a student's written question.
//
//	type Question struct {
//	    ID   QuestionID
//	    User UserID
//	    Name string
//	    Text string
//	}
//	func (q *Question) Apply(event *Event)
//	func (q *Question) GetEncodedSize() int
type Question = class.Question

// QuestionID numbers a class's written questions from 1, in the order of their log entries.
//
//	type QuestionID uint32
type QuestionID = class.QuestionID

// QuestionPage answers RequestListQuestions.
//
//	type QuestionPage struct {
//	    // WaitingCount is the number of questions that are neither published nor dismissed, and LastID the ID of
//	    // the newest question ever asked. While both are unchanged, so is the list.
//	    WaitingCount uint32
//	    LastID       QuestionID
//	    // Questions is in ascending order of ID.
//	    Questions []Question
//	}
type QuestionPage = class.QuestionPage

// ClassID identifies a class. It is random, unique in the directory, and not 0.
//
//	type ID uint32
type ClassID = class.ID

// Attendance is the reply to GET /v1/classes/NAME/attendance.
//
//	type Attendance struct {
//	    Class    Class
//	    HasEnded bool
//	    // IsIncomplete reports that visits may be missing during Gaps, so that a time attended can be too short.
//	    IsIncomplete bool
//	    Gaps         []AttendanceGap
//	    // IsReplayIncomplete reports that a recorder has not answered, so that a time replayed can be too short.
//	    IsReplayIncomplete bool
//	    // Quizzes is in order of opening. It omits a quiz that can still be answered.
//	    Quizzes []QuizSummary
//	    // Students is in order of user ID.
//	    Students []StudentAttendance
//	}
//	func (a *Attendance) CountScoredQuizzes() (count int)
//	func (a *Attendance) WriteCSV(output io.Writer, separator rune) error
type Attendance = api.Attendance

// QuizSummary is a quiz and its results. Options are numbered from 1.
//
//	type QuizSummary struct {
//	    ID      class.EventIndex
//	    Text    string
//	    Options []string
//	    // Correct is -1 unless exactly one option can be chosen and is correct.
//	    Correct int
//	    QuizScoring
//	    // Counts holds the number of students who chose each option.
//	    Counts []uint32
//	}
type QuizSummary = api.QuizSummary

// StudentAttendance is what one student did in a class.
//
//	type StudentAttendance struct {
//	    User class.UserID
//	    Name string
//	    // FirstJoined and LastSeen are zero until a node has reported the student.
//	    FirstJoined     time.Time
//	    LastSeen        time.Time
//	    AttendedSeconds int
//	    // UncertainSeconds is the most by which AttendedSeconds can be wrong because a node has died.
//	    UncertainSeconds int
//	    // ReplaySeconds is the length of what the student has played of the recording.
//	    ReplaySeconds int
//	    // Answers holds the chosen option of each of Attendance.Quizzes, or 0.
//	    Answers []int
//	    // AnswerTexts is set if the student has answered with a selection or a number, which Answers cannot hold. Use GetAnswerText.
//	    AnswerTexts []string
//	    // LateQuizzes holds the IDs of the quizzes whose answer was committed after the reveal. They are not scored, and Answers has
//	    // 0 for them, until the teacher accepts them.
//	    LateQuizzes []class.EventIndex
//	    // LateTexts holds the answer to each of LateQuizzes in the form of GetAnswerText, or "" if an early release did not store it.
//	    LateTexts []string
//	    // Score is the number of correct answers.
//	    Score         int
//	    QuestionCount int
//	    // Marks is the sum of the marks and penalties.
//	    // Rank is 1 plus the number of students with more, or 0 for one who has only replayed.
//	    Marks float64
//	    Rank  int
//	}
//	func (s *StudentAttendance) GetAnswerText(index int) string
type StudentAttendance = api.StudentAttendance

// Slide is the image under the strokes of a page, which takes its aspect ratio. The zero value is no image.
//
//	type Slide struct {
//	    ID            SlideID
//	    Width, Height uint16
//	}
//	func (s Slide) HasValidSize() bool
type Slide = class.Slide

// SlideID numbers the images of a class from 1. The content of an ID never changes.
//
//	type SlideID uint16
type SlideID = class.SlideID

// ClassState is what a person can expect of the class now.
//
//	type ClassState uint8
type ClassState = participant.ClassState

// Board is the whiteboard. The zero value is empty and shows page 0. The cost of an operation does
// not depend on the number of strokes that it leaves unchanged.
//
//	type Board struct {
//	    CurrentPage uint16
//	    // contains filtered or unexported fields
//	}
//	func (b *Board) Apply(operation *BoardOperation)
//	func (b *Board) FindVisibleStroke(pageIndex uint16, id uint64) *Stroke
//	func (b *Board) GetInsertedPageCount() int
//	func (b *Board) GetMissingPages() PageSet
//	func (b *Board) GetPageCount() int
//	func (b *Board) GetPageNumber(pageIndex uint16) uint16
//	func (b *Board) GetSize() int
//	func (b *Board) GetSlide(pageIndex uint16) Slide
//	func (b *Board) GetStrokes(pageIndex uint16) iter.Seq[*Stroke]
//	func (b *Board) HasCapacity(operation *BoardOperation) bool
//	func (b *Board) HasGrid(pageIndex uint16) bool
//	func (b *Board) IsPageDeleted(pageIndex uint16) bool
//	func (b *Board) IsPageInserted(pageIndex uint16) bool
//	func (b *Board) IsPageMissing(pageIndex uint16) bool
//	func (b *Board) ListPages() []uint16
//	func (b *Board) NeedsHistoryCapacity(operation *BoardOperation) bool
//	func (b *Board) OmitPoints()
type Board = class.Board

// SlotState is the occupant of one student slot. A free slot has only Since.
//
//	type SlotState struct {
//	    User UserID
//	    Name string
//	    // Invitation is the index of the EventInvite, and Grant that of the EventGrant or 0 before it.
//	    Invitation, Grant EventIndex
//	    // Since is the stamp of the newer of those two events, or the end of the slot's last grant if that is later.
//	    Since timeline.ClassTime
//	}
//	func (s *SlotState) GetFence() EventIndex
type SlotState = class.SlotState

// Prompts is the text that a class shows beside the board: the newest quiz, the published question and the announcement.
// It travels as PromptsPage.
//
//	type Prompts struct {
//	    Quiz QuizState
//	    // Question is zero while none is published.
//	    Question Question
//	    Settings QuestionSettings
//	}
//	func (p *Prompts) Apply(event *Event)
type Prompts = class.Prompts

// Lifecycle describes the class for display.
//
//	type Lifecycle struct {
//	    State ClassState
//	    // NeedsStart is set until the teacher starts a class that has a scheduled start.
//	    NeedsStart bool
//	    // TeacherName is that of the newest teacher.
//	    TeacherName string
//	    // IsExclusionPending is set while nodes withhold the class for a removal or ban, and cannot learn whether it still applies.
//	    IsExclusionPending bool
//	    // RevealIndex withholds the board of a scheduled class until playout reaches this event or class.EventStart.
//	    // It is 0 for the teacher.
//	    RevealIndex class.EventIndex
//	    // FirstPage replaces the board's current page until playout reaches class.EventStart. It is the page that the start names or,
//	    // before the start, the one that this device is browsing.
//	    FirstPage class.FirstPage
//	}
type Lifecycle = participant.Lifecycle

// Stage is the occupancy of the slots, indexed by Slot. The teacher's element stays zero.
//
//	type Stage [SlotCount]SlotState
//	func (s *Stage) Apply(event *Event)
//	func (s *Stage) FindUser(user UserID) (Slot, bool)
type Stage = class.Stage

// Epoch is the result of the EventEpoch events so far. The zero value has no holder.
//
//	type Epoch struct {
//	    // Index, Stamp and FinalIndex are those of the newest.
//	    Index      EventIndex
//	    Stamp      timeline.ClassTime
//	    FinalIndex EventIndex
//	    // Holder identifies a session of a teacher or a process of a core, and Teacher the last such session.
//	    Holder, Teacher uint64
//	    // TeacherStamp is the stamp of the last epoch of Teacher.
//	    TeacherStamp timeline.ClassTime
//	}
//	func (e *Epoch) Apply(event *Event)
//	func (e *Epoch) IsHeldByTeacher() bool
type Epoch = class.Epoch

// Mutes holds the newest Mute of each slot. The teacher's element stays zero.
//
//	type Mutes [SlotCount]Mute
//	func (m *Mutes) Apply(event *Event) (hasChanged bool)
//	func (m *Mutes) HasNewerThan(other *Mutes) bool
//	func (m *Mutes) Includes(other *Mutes) bool
//	func (m *Mutes) Merge(other *Mutes) (hasChanged bool)
//	func (m *Mutes) MergeEnforced(other *Mutes) (hasChanged bool)
type Mutes = class.Mutes

// Mute is the teacher's newest decision on the audio of one slot. Copies merge in any order, so it
// takes effect without floor control.
//
//	type Mute struct {
//	    // Invitation is the index of the slot's EventInvite. The mute does not apply to a later occupant.
//	    Invitation EventIndex
//	    // Version is the class time of the decision, so that a reloaded teacher's page continues the order.
//	    Version timeline.ClassTime
//	    IsMuted bool
//	    // TeacherStamp is the Epoch.TeacherStamp that the deciding session knew, so a replaced one never overrides its successor.
//	    TeacherStamp timeline.ClassTime
//	    // JoinedAt is, in an unmute, the start of a deciding session that had no epoch. Otherwise, and in events, it is 0.
//	    JoinedAt timeline.ClassTime
//	}
//	func (m Mute) IsNewerThan(other Mute) bool
//	func (m Mute) Silences(invitation EventIndex) bool
type Mute = class.Mute

// Exclusions holds the students whom relays and cores refuse. The zero value is empty.
//
//	type Exclusions map[UserID]Exclusion
//	func (e *Exclusions) Apply(event *Event)
type Exclusions = class.Exclusions

// Exclusion is a removal or a ban that is in force.
//
//	type Exclusion struct {
//	    // Since is the stamp of the event.
//	    Since timeline.ClassTime
//	    IsBan bool
//	}
type Exclusion = class.Exclusion

// Track is a publisher's audio or one spatial layer of its video.
//
//	type Track uint8
//	func (t Track) GetLayer() int
type Track = wire.Track

// Endpoint is a media node as clients reach it.
//
//	type Endpoint struct {
//	    Node   link.NodeID
//	    Region string
//	    // Domain is the failure domain of a relay. A client keeps its standby in another.
//	    Domain  link.Domain
//	    Address netip.AddrPort
//	    // SecondAddress, if valid, accepts UDP and ICE-TCP too, normally in the other IP family.
//	    SecondAddress netip.AddrPort
//	    // TCPAddress accepts ICE-TCP, for networks that block UDP.
//	    TCPAddress  netip.AddrPort
//	    Fingerprint credential.Fingerprint
//	}
type Endpoint = api.Endpoint

// QuestionView selects groups of questions.
//
//	type QuestionView uint8
type QuestionView = class.QuestionView

// QuestionOrder sorts groups of questions.
//
//	type QuestionOrder uint8
type QuestionOrder = class.QuestionOrder

// QuestionStatus says what has become of a question. The values are part of the wire and disk formats.
//
//	type QuestionStatus uint8
type QuestionStatus = class.QuestionStatus

// QuestionList answers RequestListQuestionGroups and RequestListOwnQuestions.
//
//	type QuestionList struct {
//	    // WaitingCount is the number of the class's waiting questions, and ShortlistCount that of its shortlisted groups. Students get 0.
//	    WaitingCount, ShortlistCount uint32
//	    // LastID is that of the newest question ever asked. Students get 0.
//	    LastID QuestionID
//	    // RemainingCount is the number of requested entries that follow Entries.
//	    RemainingCount uint32
//	    Entries        []QuestionEntry
//	}
type QuestionList = class.QuestionList

// QuestionEntry is a group by its oldest question, or one of a student's own questions.
//
//	type QuestionEntry struct {
//	    // Question has no User and Name in a student's own list, where a long Reply can also shorten its Text.
//	    Question Question
//	    // PageNumber is the present number, from 1, of the page on which the question arrived. It is 0 for an unknown or deleted page.
//	    PageNumber uint16
//	    // Count is the number of questions in the group, or 0 in a student's own list.
//	    Count  uint16
//	    Status QuestionStatus
//	    // IsHeldByOther is set for a group in the batch of another moderator than the reader. Only the teacher can decide it.
//	    IsHeldByOther bool
//	    Reply         string
//	}
//	func (e *QuestionEntry) GetEncodedSize() int
type QuestionEntry = class.QuestionEntry

// QuestionSettings is what the teacher and moderators have told the whole class about questions.
//
//	type QuestionSettings struct {
//	    Announcement string
//	    IsPaused     bool
//	}
type QuestionSettings = class.QuestionSettings

// HandDetail helps the teacher choose among raised hands.
//
//	type HandDetail struct {
//	    // LinkQuality is that of the student's connection when the hand was raised.
//	    LinkQuality LinkQuality
//	    // TurnCount is the number of times that the student has been on stage in this class, up to 255.
//	    TurnCount uint8
//	}
type HandDetail = class.HandDetail

// LinkQuality rates a student's connection by its packet loss. The values are part of the wire and disk formats.
//
//	type LinkQuality uint8
type LinkQuality = class.LinkQuality

// QuestionRecord is a written question and what has become of it.
//
//	type QuestionRecord struct {
//	    ID   class.QuestionID
//	    User class.UserID
//	    Name string
//	    Text string
//	    // PageNumber is that of the board's current page when the question arrived, from 1, or 0 if it is unknown.
//	    PageNumber int
//	    // Status is "waiting", "shortlisted", "answered", "published" or "dismissed".
//	    Status string
//	    Reply  string
//	}
type QuestionRecord = api.QuestionRecord

// QuizKind says what answers a quiz.
//
//	type QuizKind uint8
type QuizKind = class.QuizKind

// QuizTotals counts the students who have answered a quiz.
//
//	type QuizTotals struct{ AnswerCount, CorrectCount uint32 }
type QuizTotals = class.QuizTotals

// Marks counts hundredths of a mark.
//
//	type Marks int64
//	func (m Marks) ToFloat() float64
type Marks = class.Marks

// QuizScoring says how the answers to a quiz are scored.
//
//	type QuizScoring struct {
//	    // Kind is one of class.QuizKindNames.
//	    Kind string
//	    // CorrectText has the form "B", "AC" or "9.81", and is empty in a poll. Tolerance is a number, or empty.
//	    CorrectText string
//	    Tolerance   string
//	    // A correct answer gains Marks, and a wrong one loses Penalty.
//	    Marks   float64
//	    Penalty float64
//	}
//	func (s *QuizScoring) IsPoll() bool
type QuizScoring = api.QuizScoring

// LateAnswers is the reply to GET /v1/classes/NAME/late-answers.
//
//	type LateAnswers struct {
//	    // Quizzes holds the quizzes that have late answers, in order of opening.
//	    Quizzes []LateQuiz
//	}
type LateAnswers = api.LateAnswers

// LateQuiz describes the answers to one quiz that were committed after its reveal, and have not been accepted.
//
//	type LateQuiz struct {
//	    ID  class.EventIndex
//	    // Number is the quiz's position among the class's quizzes, from 1.
//	    Number int
//	    Text   string
//	    // CorrectCount of the AnswerCount late answers are correct.
//	    AnswerCount  int
//	    CorrectCount int
//	    // Answers holds the first MaxListedLateAnswerCount of them, in order of user ID.
//	    Answers []LateAnswer
//	}
type LateQuiz = api.LateQuiz

// LateAnswer is one student's late answer.
//
//	type LateAnswer struct {
//	    User class.UserID
//	    Name string
//	    // Text has the form of StudentAttendance.GetAnswerText.
//	    Text      string
//	    IsCorrect bool
//	}
type LateAnswer = api.LateAnswer

// LateAnswerAcceptance is the body of POST /v1/classes/NAME/late-answers. It has either User or IsForAll.
//
//	type LateAnswerAcceptance struct {
//	    QuizID   class.EventIndex
//	    User     class.UserID
//	    IsForAll bool
//	}
type LateAnswerAcceptance = api.LateAnswerAcceptance

// FirstPage is the page that a class shows when it starts. Before the start, the current page is known only to the teacher's
// device. The zero value stands for Board.CurrentPage, which until then is the first page or the newest inserted one.
//
//	type FirstPage struct {
//	    IsNamed bool
//	    Index   uint16
//	}
//	func (f FirstPage) FindPage(board *Board) (pageIndex uint16, isFound bool)
//	func (f FirstPage) GetTurn(board *Board) BoardOperation
type FirstPage = class.FirstPage
