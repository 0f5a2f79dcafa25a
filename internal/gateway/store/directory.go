package store

import (
	"context"
	"errors"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

// Directory is the replicated list of running classes. An error means that floor control did not
// answer, so a change may or may not have been made. GetActor(ctx) goes into the audit record of a change.
type Directory interface {
	// CreateClass stores record under the first free ID from that of its route, or returns the running class that has its name.
	CreateClass(ctx context.Context, record directory.ClassRecord) (api.Class, error)
	ListClasses(ctx context.Context) ([]api.Class, error)
	// PlaceClass gives the class with name and route.ID the cores and the start of route, unless it has cores or has ended.
	PlaceClass(ctx context.Context, name string, route link.ClassRoute) (directory.ClassRecord, error)
	// EndClass selects the class as LookupClass does.
	EndClass(ctx context.Context, name string, id class.ID) (found bool, err error)
	// EndAbandonedClass ends a class only if it still has lifecycle, and the start and the timeouts of running.
	EndAbandonedClass(ctx context.Context, running api.Class, lifecycle class.Lifecycle) error
	// CancelPendingEnds makes the shard refuse each end that had begun when record was read, unless it has ended the class.
	CancelPendingEnds(ctx context.Context, record directory.ClassRecord) error
	// SubmitRequest commits a removal, a ban, its end or class.RequestSchedule in the class's shard.
	SubmitRequest(ctx context.Context, route link.ClassRoute, request class.Request) error
	// LookupClass returns the class with name and id, which may have ended, or floorclient.ErrClassNotFound. An id
	// of 0 selects the newest.
	LookupClass(ctx context.Context, name string, id class.ID) (directory.ClassRecord, error)
	// ListEndedClasses returns one page, the newest first.
	ListEndedClasses(ctx context.Context, query directory.EndedQuery) ([]directory.ClassRecord, error)
	// DeleteClass deletes the slides, board and attendance of an ended class, or returns ErrRefused.
	DeleteClass(ctx context.Context, record directory.ClassRecord) error
	// SetRecording stores record.Recording if its revision follows the stored one, and returns the stored record.
	SetRecording(ctx context.Context, record directory.ClassRecord) (directory.ClassRecord, error)
	// ReleaseEvents unsets floor.LifecycleReport.KeepsEvents.
	ReleaseEvents(ctx context.Context, route link.ClassRoute) error
	// RunCommand commits a command of the directory that needs no other step.
	RunCommand(ctx context.Context, command directory.Command) (directory.Result, error)
	// CommitErasure returns floorclient.ErrRefused if the class's files have changed since they were read.
	CommitErasure(ctx context.Context, route link.ClassRoute, erasure floor.Erasure) error
	// EndPredecessor ends a class in its shard alone. keepsEvents is as in floor.Command.
	EndPredecessor(ctx context.Context, route link.ClassRoute, keepsEvents bool) error
	// CommitInheritance gives a successor a part of its content. A refusal is a floorclient.RefusedError.
	CommitInheritance(ctx context.Context, route link.ClassRoute, inheritance floor.Inheritance) (floor.SlideProgress, error)
	// ReadFile makes a floor.FileRead, or returns floorclient.ErrNoFile.
	ReadFile(ctx context.Context, route link.ClassRoute, file floor.FileID) ([]byte, error)
	ReadLifecycle(ctx context.Context, route link.ClassRoute) (floor.LifecycleReport, error)
	// WriteQuizzes commits a chunk of the prepared quizzes, and returns the next offset. A refusal is a floorclient.RefusedError.
	WriteQuizzes(ctx context.Context, route link.ClassRoute, write floor.QuizzesWrite) (int, error)
	// WriteSlide commits a chunk of a slide in the class's shard. A refusal is a floorclient.RefusedError.
	WriteSlide(ctx context.Context, route link.ClassRoute, write floor.SlideWrite) (floor.SlideProgress, error)
}

// ErrRefused is the error of Directory.SubmitRequest for a request that floor control refused.
var ErrRefused = errors.New("floor control refused the request")
