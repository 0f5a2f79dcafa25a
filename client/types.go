package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/transport/udp"
	"zuhra.academy/classroom/internal/wire"
)

// Constants of the media formats.
const (
	AudioFrameDuration = wire.AudioFrameDuration
	LayerCount         = wire.LayerCount
	TeacherSlot        = class.TeacherSlot
	SlotCount          = class.SlotCount
)

// Values of Phase.
const (
	PhaseConnecting = participant.PhaseConnecting
	PhaseAudience   = participant.PhaseAudience
	PhaseInvited    = participant.PhaseInvited
	PhaseOnStage    = participant.PhaseOnStage
	PhaseReturning  = participant.PhaseReturning
	PhaseEnded      = participant.PhaseEnded
)

// Values of Dismissal, which Status has in PhaseEnded.
const (
	DismissalReplaced = wire.DismissalReplaced
	DismissalRemoved  = wire.DismissalRemoved
	DismissalBanned   = wire.DismissalBanned
	// DismissalRolledBack follows a restore or a forced recovery of floor control, which may have removed events. Join again.
	DismissalRolledBack = wire.DismissalRolledBack
	// DismissalRevoked follows the replacement of the cluster's ticket key. Join again.
	DismissalRevoked = wire.DismissalRevoked
)

// Values of EventKind.
const (
	EventRemove  = class.EventRemove
	EventBan     = class.EventBan
	EventUnban   = class.EventUnban
	EventInvite  = class.EventInvite
	EventGrant   = class.EventGrant
	EventRelease = class.EventRelease
	EventBoard   = class.EventBoard
	EventEnd     = class.EventEnd
	EventMute    = class.EventMute
	// EventEpoch makes the teacher Name, or a server if User is empty, the one who stamps later events. A teacher's User is "*".
	EventEpoch = class.EventEpoch

	EventQuizOpen         = class.EventQuizOpen
	EventQuizClose        = class.EventQuizClose
	EventQuizReveal       = class.EventQuizReveal
	EventQuestionPublish  = class.EventQuestionPublish
	EventQuestionSettings = class.EventQuestionSettings
	EventQuestionHide     = class.EventQuestionHide
)

// Values of ReleaseReason.
const (
	ReleaseDemoted      = class.ReleaseDemoted
	ReleaseLeft         = class.ReleaseLeft
	ReleaseExpired      = class.ReleaseExpired
	ReleaseDisconnected = class.ReleaseDisconnected
)

// Values of BoardOperationKind.
const (
	BoardDraw       = class.BoardDraw
	BoardErase      = class.BoardErase
	BoardUndo       = class.BoardUndo
	BoardClear      = class.BoardClear
	BoardShowPage   = class.BoardShowPage
	BoardDeletePage = class.BoardDeletePage
	BoardShowGrid   = class.BoardShowGrid
	BoardHideGrid   = class.BoardHideGrid
	BoardPoint      = class.BoardPoint
)

// Values of Refusal.
const (
	RefusalForbidden      = class.RefusalForbidden
	RefusalInvalid        = class.RefusalInvalid
	RefusalStageFull      = class.RefusalStageFull
	RefusalAlreadyOnStage = class.RefusalAlreadyOnStage
	RefusalNotOnStage     = class.RefusalNotOnStage
	RefusalNoQuorum       = class.RefusalNoQuorum
	RefusalClassEnded     = class.RefusalClassEnded
	RefusalRateLimited    = class.RefusalRateLimited
	RefusalBoardFull      = class.RefusalBoardFull
	RefusalStorageFull    = class.RefusalStorageFull

	RefusalQuizInProgress   = class.RefusalQuizInProgress
	RefusalQuestionsPaused  = class.RefusalQuestionsPaused
	RefusalQuestionTaken    = class.RefusalQuestionTaken
	RefusalPageTaken        = class.RefusalPageTaken
	RefusalPageNotShown     = class.RefusalPageNotShown
	RefusalClassFull        = class.RefusalClassFull
	RefusalAlreadyAnswered  = class.RefusalAlreadyAnswered
	RefusalTooManyQuestions = class.RefusalTooManyQuestions
	RefusalLimitReached     = class.RefusalLimitReached
)

// ReadClock returns the current time on the clock of AudioInput.Capture and VideoInput.Capture.
func ReadClock() Instant { return udp.Now() }
