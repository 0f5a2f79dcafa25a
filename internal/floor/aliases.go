package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/hands"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/report"
)

// ClassRecord and the others are the types of the components that the users of floor control need.
//
//nolint:revive // The aliased types have the comments.
type (
	ClassRecord       = directory.ClassRecord
	Schedule          = directory.Schedule
	EndedQuery        = directory.EndedQuery
	Inventory         = directory.Inventory
	RecordingSettings = directory.RecordingSettings
	DirectoryCommand  = directory.Command
	DirectoryResult   = directory.Result
	WriteFence        = fence.Fence
	Gap               = attendance.Gap
	ClockStep         = attendance.ClockStep
	NodePeriod        = attendance.NodePeriod
	VisitReport       = attendance.VisitReport
	VisitChange       = attendance.VisitChange
	CoreStatus        = availability.CoreStatus
	CoreQuery         = availability.CoreQuery
	Outage            = availability.Outage
	AttendancePage    = report.Page
	StudentRecord     = report.StudentRecord
	UnverifiedAnswer  = report.UnverifiedAnswer
	QuizRecord        = quizzes.Record
	CommandTiming     = quizzes.CommandTiming
	SlideImage        = board.SlideImage
	ShownPages        = board.ShownPages
)

// Constants of the components that the users of floor control need.
const (
	MaxClassNameSize         = directory.MaxClassNameSize
	EndedPageLength          = directory.EndedPageLength
	DirectoryCreate          = directory.OperationCreate
	DirectoryLookup          = directory.OperationLookup
	DirectoryList            = directory.OperationList
	DirectoryEnd             = directory.OperationEnd
	DirectoryChangeCores     = directory.OperationChangeCores
	DirectoryListEnded       = directory.OperationListEnded
	DirectoryMarkDeleted     = directory.OperationMarkDeleted
	DirectoryPrepareEnd      = directory.OperationPrepareEnd
	DirectoryPrepareDeletion = directory.OperationPrepareDeletion
	DirectorySetLogEpoch     = directory.OperationSetLogEpoch
	DirectoryAdopt           = directory.OperationAdopt
	DirectoryMatchLink       = directory.OperationMatchLink
	DirectorySetRecording    = directory.OperationSetRecording
	DirectoryMembership      = directory.OperationMembership
	MaxReportDelay           = attendance.MaxReportDelay
	VisitCheckpointInterval  = attendance.VisitCheckpointInterval
	MaxRevealWait            = attendance.MaxRevealWait
	TeacherNode              = attendance.TeacherNode
	MaxWallClockSkew         = attendance.MaxWallClockSkew
	ConfirmingReportCount    = availability.ConfirmingReportCount
	TickInterval             = availability.TickInterval
	MaxUnnoticedOutage       = availability.MaxUnnoticedOutage
	ReceiptTimeout           = quizzes.ReceiptTimeout
	HandExpiryDuration       = hands.ExpiryDuration
	QuestionInterval         = class.QuestionInterval
)

// Functions of the components that the users of floor control need.
var (
	FoldClassName        = directory.FoldClassName
	NewClassID           = directory.NewClassID
	DecodeAttendancePage = report.DecodePage
)
